//! A dead man's switch: if `srun` dies before its step has ended, all of that step's processes are killed.
//!
//! `KILL` cannot be passed on, and a step's processes may have left our group, as those of `timeout` do. So a shell in a group of
//! its own waits for its stdin to close, and then finds them by their environment, and by the groups that they lead.
//!
//! A process may have neither. So a step is also marked by a random limit on file locks, which all of its descendants inherit,
//! and which Linux has not enforced since 2.4.

use std::ffi::OsStr;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use pactfs_job_api::scripts::STEPS_VARIABLE;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const STEP_VARIABLE: &str = "SLURM_STEP_ID";
/// It looks again until none is left, since they may be forking.
const SWITCH: &str = r#"read step; read _; kill -KILL "-$step"; cd /proc
while found=$(grep -lszxF "$1" [0-9]*/environ | xargs -r grep -lszxF "$2"; grep -ls "^Max file locks  *$3 " [0-9]*/limits); [ "$found" ]; do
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
        let limit = RandomState::new().hash_one(std::process::id()) >> 2;
        limit_locks(step, Some(limit));
        let mut shell = Command::new("/bin/sh");
        // It must outlive an outer step.
        limit_locks(&mut shell, None);
        shell
            .args(["-c", SWITCH, "srun"])
            .args(marks)
            .arg(limit.to_string())
            .env_clear()
            .env("PATH", "/usr/bin:/bin")
            .current_dir("/");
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

/// It leaves the limit alone if that cannot be so high.
fn limit_locks(command: &mut Command, current: Option<u64>) {
    let limit = Rlimit { current, ..getrlimit(Resource::Locks) };
    #[expect(unsafe_code, reason = "the child must set this for itself")]
    // SAFETY: it is a bare system call.
    unsafe {
        command.pre_exec(move || setrlimit(Resource::Locks, limit).or(Ok(())));
    }
}
