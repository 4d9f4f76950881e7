//! Mistakes with keys and certificates are named, and no key is quoted.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

const EXAMPLE: &str = include_str!("../../../examples/keel.toml");
const KEY: &str = "5c1e9b7a40d2f6835c1e9b7a40d2f6835c1e9b7a40d2f6835c1e9b7a40d2f683";
const PRIVATE: &str = "TopSecretTopSecretTopSecret";
const KEY_FILE: &str = r#"key_file = "/etc/keel/key""#;
/// As a plain `openssl x509 -req` makes. etcd's own tools accept it.
const VERSION_1_CERTIFICATE: &str = "\
-----BEGIN CERTIFICATE-----
MIIBFzCBvwIUdaAR5aZEoZlcroSJFT7NNPqa6VUwCgYIKoZIzj0EAwIwDzENMAsG
A1UEAwwEa2VlbDAeFw0yNzAxMDgxMjIyMzdaFw0yNzAxMDkxMjIyMzdaMA8xDTAL
BgNVBAMMBGtlZWwwWTATBgcqhkjOPQIBBggqhkjOPQMBBwNCAARFOlaGtjRmfxQS
c9sp4MPtwOahFW8mUUY1wancUxkeI+BpHBkhmglxQmzsTiufPfdYVMLqP4UmbIfu
e6s7XN1MMAoGCCqGSM49BAMCA0cAMEQCIHsrhreANt/U6Q21apJniUJebTyoAGDL
KmsjYXc6KT6CAiAwpOAOBt/uWS15Zw3gcFy/Jpj076wlh8xJvtzgLgy4cw==
-----END CERTIFICATE-----
";

fn folder(name: &str) -> PathBuf {
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join(name);
    fs::create_dir_all(&folder).unwrap();
    folder
}

/// Whether `keel check-config` accepts the two files, and its complaints.
fn check(folder: &Path, config: &str, key: &str, mode: u32) -> (bool, String) {
    fs::write(folder.join("keel.toml"), config.replace("/etc/keel/key", "key")).unwrap();
    fs::write(folder.join("key"), key).unwrap();
    fs::set_permissions(folder.join("key"), Permissions::from_mode(mode)).unwrap();
    let mut keel = Command::new(env!("CARGO_BIN_EXE_keel"));
    let output = keel.args(["check-config", "--config"]).arg(folder.join("keel.toml")).output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr.clone()].concat()).unwrap();
    assert!(!said.contains(&KEY[..12]) && !said.contains(PRIVATE), "{said}");
    (output.status.success(), String::from_utf8(output.stderr).unwrap())
}

#[test]
fn a_mistake_is_named_and_no_key_is_quoted() {
    let folder = folder("mistakes");
    let pem = |label| format!("-----BEGIN {label}-----\n{PRIVATE}A\n-----END {label}-----\n");
    fs::write(folder.join("some.pem"), pem("CERTIFICATE")).unwrap();
    fs::write(folder.join("broken.key"), pem("PRIVATE KEY").replace("A\n", "!\n")).unwrap();
    fs::write(folder.join("some.key"), pem("PRIVATE KEY")).unwrap();
    fs::write(folder.join("junk.pem"), pem("CERTIFICATE")).unwrap();
    fs::write(folder.join("old.pem"), VERSION_1_CERTIFICATE).unwrap();
    let https = EXAMPLE.replace("http://", "https://");
    let tls = |config: &str, files: &str| {
        config.replace(KEY_FILE, &format!("{KEY_FILE}\netcd_tls = {{ {files} }}"))
    };
    let client =
        |key: &str| tls(&https, &format!("ca_file = 'some.pem', cert_file = 'some.pem', key_file = {key}"));
    for (config, key, named) in [
        (KEY.to_owned(), KEY, "line 1"),
        (EXAMPLE.replace("/etc/keel/key", KEY), KEY, "cluster.key_file"),
        (EXAMPLE.replace(KEY_FILE, &format!("key = '{KEY}'")), KEY, "unknown field `key`"),
        (EXAMPLE.to_owned(), &KEY[..63], "64 hexadecimal digits"),
        (EXAMPLE.replace("http://", &format!("http://keel:{PRIVATE}@")), KEY, "cluster.etcd"),
        (https.clone(), KEY, "needs `cluster.etcd_tls.ca_file`"),
        (tls(EXAMPLE, "ca_file = 'some.pem'"), KEY, "would not use TLS"),
        (tls(&https, "ca_file = 'absent.pem'"), KEY, "absent.pem"),
        (tls(&https, "ca_file = 'key'"), KEY, "check `cluster.etcd_tls.ca_file`"),
        (tls(&https, "ca_file = 'some.pem', cert_file = 'some.pem'"), KEY, "takes both"),
        (
            client("'some.key'").replace("cert_file = 'some", "cert_file = 'junk"),
            KEY,
            "check `cluster.etcd_tls.cert_file`",
        ),
        (
            client("'some.key'").replace("cert_file = 'some", "cert_file = 'old"),
            KEY,
            "not of X.509 version 3",
        ),
        (client("'broken.key'"), KEY, "check `cluster.etcd_tls.key_file`"),
        (client(&format!("{:?}", pem("PRIVATE KEY"))), KEY, "a file of its own"),
    ] {
        let (accepted, complaints) = check(&folder, &config, key, 0o600);
        assert!(!accepted && complaints.contains(named), "{named}: {complaints}");
    }
}

#[test]
fn another_nodes_private_key_is_refused() {
    let folder = folder("another").join("files");
    _ = fs::remove_dir_all(&folder);
    let site = "--nodes n0=192.0.2.10,n1=192.0.2.11,n2=192.0.2.12 --pool 198.18.0.0/24 --max-subscribers 4000 \
        --grow-to 4000 --flows 100000 --mapping per-flow --vxlan 198.51.100.10 --no-log \
        --inside 203.0.113.10 --inside-routers 203.0.113.1@198.51.100.1 \
        --outside 203.0.113.138 --outside-routers 203.0.113.129@198.51.100.2";
    Command::new(env!("CARGO_BIN_EXE_keel")).arg("init").arg(&folder).args(site.split(' ')).output().unwrap();
    let config = fs::read_to_string(folder.join("n0.toml")).unwrap();
    assert!(check(&folder, &config, KEY, 0o600).0);
    let config = config.replace(r#"key_file = "n0.pem""#, r#"key_file = "n1.pem""#);
    let (accepted, complaints) = check(&folder, &config, KEY, 0o600);
    assert!(!accepted && complaints.contains("check `cluster.etcd_tls.key_file`"), "{complaints}");
}

#[test]
fn a_key_that_anyone_can_read_gets_a_warning() {
    let folder = folder("modes");
    assert_eq!(check(&folder, EXAMPLE, KEY, 0o640), (true, String::new()));
    let (accepted, complaints) = check(&folder, EXAMPLE, KEY, 0o644);
    assert!(accepted && complaints.contains("chmod o-rw"), "{complaints}");
}

#[test]
fn a_key_that_is_given_as_an_argument_is_not_quoted() {
    let option = format!("--{KEY}");
    for arguments in [&[KEY][..], &["status", KEY], &["status", &option], &["flows", "--limit", KEY]] {
        let output = Command::new(env!("CARGO_BIN_EXE_keel")).args(arguments).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(
            output.status.code() == Some(2) && said.contains("error") && !said.contains(&KEY[..12]),
            "{said}"
        );
    }
}
