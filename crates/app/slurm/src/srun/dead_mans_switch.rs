//! A dead man's switch: if `srun` dies before its step has ended, all of that step's processes are killed.
//!
//! `KILL` cannot be passed on, and a step's processes may have left our group, as those of `timeout` do. So a shell in a group of
//! its own waits for its stdin to close, and then finds them by their environment, and by the groups that they lead.

use std::ffi::OsStr;
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use pactfs_job_api::scripts::STEPS_VARIABLE;

const STEP_VARIABLE: &str = "SLURM_STEP_ID";
/// It looks again until none is left, since they may be forking.
const SWITCH: &str = r#"read step; read _; kill -KILL "-$step"; cd /proc
while found=$(grep -lszxF "$1" [0-9]*/environ | xargs -r grep -lszxF "$2"); [ "$found" ]; do
    for file in $found; do kill -KILL "-${file%/*}" "${file%/*}"; done; sleep 0.01
done"#;

pub struct DeadMansSwitch(Option<Child>);

impl DeadMansSwitch {
    /// Call this before `step` is started. Outside a batch script nothing tells one step from another, and it does nothing.
    pub fn arm(step: &mut Command) -> io::Result<Self> {
        let number = step.get_envs().find_map(|(name, value)| value.filter(|_| name == STEP_VARIABLE));
        let Some((run, number)) = std::env::var_os(STEPS_VARIABLE).zip(number) else { return Ok(Self(None)) };
        let marks = [(STEPS_VARIABLE, &*run), (STEP_VARIABLE, number)]
            .map(|(name, value)| [OsStr::new(name), value].join(OsStr::new("=")));
        step.env(STEPS_VARIABLE, run);
        let mut shell = Command::new("/bin/sh");
        shell.args(["-c", SWITCH, "srun"]).args(marks).env_clear().env("PATH", "/usr/bin:/bin").current_dir("/");
        shell.process_group(0).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        shell.spawn().map(|shell| Self(Some(shell)))
    }

    /// The step's first process dies with us, so its group could not be found afterwards.
    pub fn note_started(&mut self, step: &Child) {
        if let Some(shell) = self.0.as_mut().and_then(|shell| shell.stdin.as_mut()) {
            _ = shell.write_all(format!("{}\n", step.id()).as_bytes());
        }
    }

    pub fn disarm(&mut self) {
        if let Some(mut shell) = self.0.take() {
            _ = shell.kill().and_then(|()| shell.wait());
        }
    }
}
