//! The product does not depend on its test bench.

use std::path::Path;
use std::process::Command;

/// Returns the lines of `cargo tree` that name a package in `lab/`.
fn list_lab_dependencies(arguments: &[&str]) -> Vec<String> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR"));
    let output = Command::new(env!("CARGO"))
        .args(["tree", "--offline", "--edges", "no-dev", "--prefix", "none"])
        .args(arguments)
        .current_dir(root)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let lab_prefix = format!("({}/", root.join("lab").display());
    let tree = String::from_utf8(output.stdout).unwrap();
    tree.lines()
        .filter(|line| line.contains(&lab_prefix))
        .map(String::from)
        .collect()
}

#[test]
fn only_the_lab_feature_of_the_binary_depends_on_the_lab() {
    let no_packages: [&str; 0] = [];
    assert_ne!(list_lab_dependencies(&[]), no_packages);
    assert_eq!(
        list_lab_dependencies(&["--no-default-features"]),
        no_packages
    );
    for entry in Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("crates")
        .read_dir()
        .unwrap()
    {
        let name = entry.unwrap().file_name().into_string().unwrap();
        assert_eq!(
            list_lab_dependencies(&["--all-features", "--package", &name]),
            no_packages,
            "{name}"
        );
    }
}
