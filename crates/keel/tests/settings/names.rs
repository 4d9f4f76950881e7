//! Compares the settings that the parser knows with `tested_by.txt`.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use crate::parse;

const TESTED_BY: &str = include_str!("tested_by.txt");

#[test]
fn every_setting_names_a_test_that_exists() {
    let mut tested = BTreeSet::new();
    for line in TESTED_BY.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
        let [setting, file, test] = line.split_whitespace().collect::<Vec<_>>()[..] else {
            panic!("write {line:?} as a setting, a file and a test");
        };
        let source = fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(file));
        assert!(source.expect(file).contains(&format!("#[test]\nfn {test}(")), "{file} has no test {test}");
        tested.insert(setting.to_owned());
    }
    let known = every_setting();
    let (untested, unknown): (Vec<_>, Vec<_>) =
        (known.difference(&tested).collect(), tested.difference(&known).collect());
    assert!(
        untested.is_empty(),
        "write a test that fails if {untested:?} is ignored, and add it to tested_by.txt"
    );
    assert!(unknown.is_empty(), "{unknown:?} is no setting; take it out of tested_by.txt");
}

pub fn every_setting() -> BTreeSet<String> {
    settings_in("", &str::to_owned).into_iter().collect()
}

/// All that may be set in the table called `name`, or nothing if that is no table. `file_with` makes a file in which
/// the table has one given key and value.
///
/// It asks the parser, whose complaint about an unknown key lists the known ones. So a new setting cannot be missed.
fn settings_in(name: &str, file_with: &dyn Fn(&str) -> String) -> Vec<String> {
    let complaint = format!("{:#}", parse(&file_with("nonesuch = 0")).err().expect("it is no whole file"));
    let Some((_, keys)) = complaint.split_once("unknown field `nonesuch`, expected") else {
        return Vec::new();
    };
    let settings_at = |key: &str| {
        let name = format!("{name}.{key}").trim_start_matches('.').to_owned();
        let table = settings_in(&name, &|pair| file_with(&format!("{key} = {{ {pair} }}")));
        let tables = || settings_in(&name, &|pair| file_with(&format!("{key} = [{{ {pair} }}]")));
        match if table.is_empty() { tables() } else { table } {
            within if within.is_empty() => vec![name],
            within => within,
        }
    };
    keys.lines().next().unwrap_or_default().split('`').skip(1).step_by(2).flat_map(settings_at).collect()
}
