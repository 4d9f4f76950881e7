//! Tells the program which compiler built it, since counts from two compilers cannot be compared.

use std::env;
use std::process::Command;

fn main() {
    let version = Command::new(env::var("RUSTC").unwrap()).arg("--version").output().unwrap().stdout;
    let (version, target) = (String::from_utf8(version).unwrap(), env::var("TARGET").unwrap());
    println!("cargo::rustc-env=COMPILER={} for {target}", version.trim());
    println!("cargo::rerun-if-changed=build.rs");
}
