//! A whole program from a [`NetworkFunction`](keel_state::NetworkFunction) and one more trait. `docs/dev/tutorial.md` builds one.
//!
//! Its configuration has the runtime's sections, `[flows] max` for the size of its tables, and `[function]` for its own settings.

mod commands;
mod extension;
mod function;
mod guarded;
mod plan;
#[cfg(test)]
pub(crate) mod tests;

pub use serde_json::{Value, json};
#[doc(hidden)]
pub use strum;

pub use self::commands::main;
pub use self::function::{Column, Function, State};

/// Makes the program's `main`, for a type that implements [`Function`].
#[macro_export]
macro_rules! main {
    ($function:ty) => {
        #[global_allocator]
        static ALLOCATOR: $crate::cli::Allocator = $crate::cli::Allocator;

        fn main() -> ::std::process::ExitCode {
            $crate::simple::main::<$function>(env!("CARGO_PKG_VERSION"), env!("CARGO_PKG_DESCRIPTION"))
        }
    };
}

/// Makes an enum of reasons to drop a packet. `TableFull` is counted as `drop_table_full`.
#[macro_export]
macro_rules! reasons {
    ($(#[$attribute:meta])* $visibility:vis enum $name:ident $variants:tt) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, $crate::simple::strum::IntoStaticStr, $crate::simple::strum::VariantArray)]
        #[strum(crate = "keel_node::simple::strum", serialize_all = "snake_case")]
        $visibility enum $name $variants

        impl $crate::state::Reason for $name {
            fn index(self) -> usize {
                self as usize
            }
        }
    };
}
