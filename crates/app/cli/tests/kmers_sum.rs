//! The k-mer example's counts are exact under every awk that this machine has.

use std::process::Command;

#[test]
fn large_counts_are_not_rounded() {
    let sum = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../examples/kmers/sum");
    let script = r#"for awk in $(command -v awk mawk gawk); do
        ln -sf $awk awk; printf 'A\t2000000000\nA\t2000000001\nC\t4000000001\n' | PATH=$PWD:$PATH "$0"
    done | sort -u"#;
    let folder = tempfile::tempdir().unwrap();
    let output = Command::new("bash").args(["-c", script, sum]).current_dir(&folder).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout), "A\t4000000001\nC\t4000000001\n");
}
