//! `pactfs bench`.

use std::process::Command;

#[test]
fn a_bare_night_runs_whatever_the_program_is_called() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let program = folder.path().join("candidate");
    std::fs::hard_link(env!("CARGO_BIN_EXE_pactfs"), &program).unwrap();
    let night = "bench night --bare --kinds words --jobs 1 --scale 0.001 --seed 1";
    let output = Command::new(program).args(night.split(' ')).env("PATH", "/usr/bin:/bin").output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
