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

/// The limit on file locks that all of one step's processes have.
pub type StepMark = u64;

pub struct DeadMansSwitch(Option<(Child, StepMark)>);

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
        let shell = unmarked_shell(SWITCH).args(marks).arg(limit.to_string()).stdin(Stdio::piped()).spawn()?;
        Ok(Self(Some((shell, limit))))
    }

    pub fn mark(&self) -> Option<StepMark> {
        self.0.as_ref().map(|(_, mark)| *mark)
    }

    /// The step's first process dies with us, so its group could not be found afterwards.
    pub fn note_started(&mut self, step: &Child) {
        if let Some(shell) = self.0.as_mut().and_then(|(shell, _)| shell.stdin.as_mut()) {
            _ = shell.write_all(format!("{}\n", step.id()).as_bytes());
        }
    }

    pub fn disarm(&mut self) {
        if let Some((mut shell, _)) = self.0.take() {
            _ = shell.kill().and_then(|()| shell.wait());
        }
    }
}

/// A shell that outlives our group, and an outer step.
pub fn unmarked_shell(script: &str) -> Command {
    let mut shell = Command::new("/bin/sh");
    limit_locks(&mut shell, None);
    shell.args(["-c", script, "srun"]).env_clear().env("PATH", "/usr/bin:/bin").current_dir("/");
    shell.process_group(0).stdout(Stdio::null()).stderr(Stdio::null());
    shell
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
