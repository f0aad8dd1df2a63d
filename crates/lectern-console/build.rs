//! Rebuilds the crate when the embedded browser client changes.

fn main() {
    println!("cargo::rerun-if-changed=client");
}
