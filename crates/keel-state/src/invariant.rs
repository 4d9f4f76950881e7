//! Checks that stay on in production.

/// Stops the node unless a condition holds whose breach would emit a wrong packet. The other copy then takes over.
///
/// The condition must depend on this node's own code alone. Input that could break it would also reach the node that
/// takes over, and stop that too, so bad input is counted and dropped instead. Check once for a batch, a new flow or a
/// change of role, never for each packet.
#[macro_export]
macro_rules! invariant {
    ($holds:expr, $($message:tt)+) => {
        assert!($holds, $($message)+)
    };
}
