//! Sets the linker options that make a station smaller and faster. See `journal/listener-cost.md`.

use std::env;
use std::process::Command;

/// The first glibc whose loader reads packed relocations.
const MIN_GLIBC_VERSION: (u32, u32) = (2, 36);

fn read_glibc_version() -> Option<(u32, u32)> {
    let output = Command::new("getconf").arg("GNU_LIBC_VERSION").output();
    let text = String::from_utf8(output.ok()?.stdout).ok()?;
    let mut numbers = text.trim().strip_prefix("glibc ")?.split('.');
    Some((numbers.next()?.parse().ok()?, numbers.next()?.parse().ok()?))
}

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    if env::var("HOST") == env::var("TARGET") && read_glibc_version() >= Some(MIN_GLIBC_VERSION) {
        println!("cargo::rustc-link-arg-bins=-Wl,-z,pack-relative-relocs");
    }
}
