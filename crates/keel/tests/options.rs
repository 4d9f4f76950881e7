//! Options as people type them.

use std::process::{Command, Output};

fn keel(words: &str) -> Output {
    Command::new(env!("CARGO_BIN_EXE_keel")).args(words.split(' ')).output().unwrap()
}

#[test]
fn every_option_that_takes_a_prefix_refuses_host_bits() {
    for option in [
        "flows --subscriber",
        "flows kill --yes --subscriber",
        "init --subscribers",
        "init --protect",
        "init --pool",
        "steer --subscribers",
    ] {
        let Output { status, stderr, .. } = keel(&format!("{option} 100.64.0.2/3"));
        let said = String::from_utf8_lossy(&stderr);
        assert!(status.code() == Some(2) && said.contains("96.0.0.0/3"), "{option}: {said}");
    }
}

#[test]
fn check_config_takes_a_file_as_apply_does() {
    let Output { status, stdout, .. } =
        keel("check-config ../../examples/keel.toml --other-machine --config nonesuch");
    assert!(status.success() && String::from_utf8_lossy(&stdout).contains("is valid"));
}

#[test]
fn every_command_that_ends_takes_json() {
    let help = |words: &str| String::from_utf8(keel(format!("{words} -h").trim()).stdout).unwrap();
    let (mut left, mut without) = (vec![String::new()], Vec::new());
    while let Some(words) = left.pop() {
        let text = help(&words);
        let listed = text.lines().skip_while(|line| *line != "Commands:").skip(1);
        let names = Vec::from_iter(listed.map_while(|line| line.split_whitespace().next()));
        left.extend(names.iter().filter(|name| **name != "help").map(|name| format!("{words} {name}")));
        if names.is_empty() && !text.contains("--json") {
            without.push(words.trim().to_owned());
        }
    }
    without.sort();
    assert_eq!(without, ["api", "etcd", "guard-etcd", "node", "snmp", "steer", "top"]);
}

#[test]
fn json_is_one_document_whether_the_command_succeeds_or_fails() {
    let run = |file| {
        let Output { status, stdout, .. } = keel(&format!("check-config {file} --other-machine --json"));
        (status.code(), serde_json::from_slice::<serde_json::Value>(&stdout).unwrap())
    };
    let (status, shown) = run("../../examples/keel.toml");
    assert!(status == Some(0) && shown["ok"] == true && shown["fixed_settings"]["cluster.shards"] == "48");
    let (status, shown) = run("nonesuch");
    assert!(status == Some(1) && shown["ok"] == false && shown["error"].to_string().contains("nonesuch"));
}

#[test]
fn a_time_that_is_in_doubt_is_a_wrong_argument() {
    let Output { status, stderr, .. } = keel("who 198.18.0.7:5000 --at 2027-01-08T09:43:50");
    assert!(status.code() == Some(2) && String::from_utf8_lossy(&stderr).contains("--zone"));
}

/// Many are given in running text, or with a name to fill in, so no lab can type them.
#[test]
fn every_command_and_option_in_the_pages_on_recovery_exists() {
    let mut seen = 0;
    for page in ["runbook", "upgrading", "etcd-recovery"] {
        let text =
            std::fs::read_to_string(format!("../../docs/operate/{page}.md")).unwrap().replace("```", "`");
        for line in text.split('`').skip(1).step_by(2).flat_map(str::lines) {
            let typed = line.split(" #").next().unwrap().trim_start_matches("runuser -u keel -- ");
            let Some((_, words)) =
                typed.split_once(' ').filter(|(it, _)| it.rsplit('/').next() == Some("keel"))
            else {
                continue;
            };
            let names = words.split(' ').take_while(|it| it.starts_with(char::is_lowercase));
            let help = keel(&Vec::from_iter(names.chain(["--help"])).join(" "));
            let is_known =
                |option| String::from_utf8_lossy(&help.stdout).split_whitespace().any(|it| it == option);
            let mut options = words.split(' ').filter(|it| it.starts_with("--"));
            assert!(help.status.success() && options.all(is_known), "docs/operate/{page}.md: {line}");
            seen += 1;
        }
    }
    assert!(seen > 100, "only {seen} commands were found");
}
