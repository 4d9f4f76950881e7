//! Reads an input as a series of steps, since most bugs need some state to be built up first.

/// Steps are separated rather than counted, so that a mutation which adds a byte disturbs only one of them.
const SEPARATOR: &[u8] = b"\n--\n";

/// Each step's first byte, which says what to do, and the bytes to do it with.
pub fn steps(mut input: &[u8]) -> impl Iterator<Item = (u8, &[u8])> {
    std::iter::from_fn(move || {
        let (&choice, rest) = input.split_first()?;
        let len = rest.windows(SEPARATOR.len()).position(|window| window == SEPARATOR).unwrap_or(rest.len());
        input = rest.get(len + SEPARATOR.len()..).unwrap_or_default();
        Some((choice, &rest[..len]))
    })
}

/// The input that has these steps.
pub fn script(steps: impl IntoIterator<Item = (u8, Vec<u8>)>) -> Vec<u8> {
    let steps: Vec<_> = steps.into_iter().map(|(choice, bytes)| [vec![choice], bytes].concat()).collect();
    steps.join(SEPARATOR)
}

/// The first `N` bytes, with zeros for any that are missing.
pub fn padded<const N: usize>(bytes: &[u8]) -> [u8; N] {
    std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0))
}
