//! The inputs that are kept in `corpus/`: one on each line, in hexadecimal, with comments after `#`.

use std::path::Path;

use crate::Target;

impl Target {
    /// Fresh seeds, the minimised corpus of an earlier run, and every input that ever found a bug.
    pub fn inputs(&self) -> Vec<Vec<u8>> {
        [(self.seeds)(), read(&format!("{}.hex", self.name)), read(&format!("{}.bugs.hex", self.name))]
            .concat()
    }
}

fn read(name: &str) -> Vec<Vec<u8>> {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(name);
    if !path.exists() {
        return Vec::new();
    }
    let text = std::fs::read_to_string(path).expect("the corpus can be read");
    let inputs = text.lines().filter(|line| !line.starts_with('#'));
    inputs.map(|line| hex::decode(line).expect("an input is in hexadecimal")).collect()
}
