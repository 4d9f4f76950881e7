//! `[etcd]`, as `keel etcd` reads it.

use std::io::Write;
use std::process::{Command, Stdio};

const FILE: &str = r#"
node = { name = "a", address = "10.0.0.1" }
cluster = { etcd = ["http://10.0.0.1:3379", "http://10.0.0.2:3379"], key_file = "none" }
[etcd]
founders = { a = "10.0.0.1", b = "10.0.0.2" }
"#;

fn dry_run(text: &str) -> Result<String, String> {
    let mut keel = Command::new(env!("CARGO_BIN_EXE_keel"));
    keel.args(["etcd", "--dry-run", "--config", "/dev/stdin"]);
    let mut keel = keel.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    keel.stdin.take().unwrap().write_all(text.as_bytes()).unwrap();
    let done = keel.wait_with_output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if done.status.success() { Ok(text(done.stdout)) } else { Err(text(done.stderr)) }
}

#[test]
fn etcds_command_line_follows_from_the_file() {
    let words = dry_run(&format!("{FILE}data_dir = '/srv/e'\nheartbeat_ms = 12")).unwrap();
    for word in [
        "--data-dir=/srv/e",
        "--heartbeat-interval=12",
        "--election-timeout=60",
        "--listen-peer-urls=http://10.0.0.1:3380",
    ] {
        assert!(words.lines().any(|it| it == word), "{word} is not in {words}");
    }
}

#[test]
fn a_mistake_is_named() {
    for (right, wrong, named) in [
        ("[etcd]", "[other]", "keel guard-etcd"),
        ("[etcd]", "[etcd]\nmax_members = 4", "etcd.max_members"),
        ("[etcd]", "[etcd]\nremove_after_s = 0", "etcd.remove_after_s"),
        (", b = \"10.0.0.2\"", "", "etcd.founders"),
        ("b = \"10.0.0.2\"", "b = \"10.0.0.3\"", "lacks b"),
        ("{ a = ", "{ c = ", "this is a at"),
        ("10.0.0.2:3379", "10.0.0.2:2379", "one scheme and port"),
        ("10.0.0.2:3379", "b.example:3379", "by a node's address"),
    ] {
        let error = dry_run(&FILE.replace(right, wrong)).expect_err(wrong);
        assert!(error.contains(named), "{wrong}: {error}");
    }
}
