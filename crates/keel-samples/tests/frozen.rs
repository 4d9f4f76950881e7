//! The samples of released formats stay as they are, also once no program makes them any more.

use std::fs;
use std::path::Path;

use keel_state::{Format, Formats};
use twox_hash::XxHash3_64;

const STORED: &str = "crates/keel-lab/tests/samples";

/// Of a file's bytes, or of the names and hashes of all that a folder has.
fn hash(path: &Path) -> u64 {
    if path.is_file() {
        return XxHash3_64::oneshot(&fs::read(path).unwrap());
    }
    let line =
        |entry: fs::DirEntry| format!("{} {:016x}\n", entry.file_name().display(), hash(&entry.path()));
    let entries = fs::read_dir(path).unwrap_or_else(|error| panic!("{}: {error}", path.display()));
    let mut lines = Vec::from_iter(entries.map(Result::unwrap).map(line));
    lines.sort();
    XxHash3_64::oneshot(lines.concat().as_bytes())
}

#[test]
fn each_released_format_has_its_samples_unchanged() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let listed = fs::read_to_string(root.join("formats/frozen.txt")).unwrap();
    let released =
        (Format::FIRST.runtime..Formats::RUNTIME.newest.runtime).map(|format| format!("formats/{format}"));
    let stored =
        (Format::FIRST.runtime..Formats::RUNTIME.newest.runtime).map(|format| format!("{STORED}/{format}"));
    let others = listed.lines().filter_map(|line| line.split(' ').next()).map(str::to_owned);
    let lines = released.chain(stored).chain(others).map(|it| format!("{it} {:016x}", hash(&root.join(&it))));
    let unlisted = Vec::from_iter(lines.filter(|line| listed.lines().all(|it| it != line)));
    assert!(
        unlisted.is_empty(),
        "formats/frozen.txt lacks {unlisted:#?}. Undo any change to a folder that it lists, and add the line of a new one"
    );
}
