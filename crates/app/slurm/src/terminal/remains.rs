//! The end of an atomic command on a terminal. As in an atomic script, all that it has started must end before it commits.
//!
//! The worker cannot see to that. A terminal has a session of its own, so the worker would kill its processes as daemons. And when
//! the command exits, the kernel hangs up those in the foreground, such as `>(gzip > out)`. So we wait for the others, and fail if
//! one was hung up.

use std::time::Duration;

use pactfs_worker::Descendants;
use rustix::process::Pid;

use super::HUNG_UP;
use crate::step::code_of;

pub const LOOK_GAP: Duration = Duration::from_millis(250);

/// The processes of a command's session.
pub struct Remains {
    command: Pid,
    code: Option<u8>,
    was_cut_short: bool,
    has_said_it_waits: bool,
}

impl Remains {
    pub fn of(command: Pid) -> Self {
        Self { command, code: None, was_cut_short: false, has_said_it_waits: false }
    }

    /// Whether the command itself has exited.
    pub fn is_waiting(&self) -> bool {
        self.code.is_some()
    }

    /// Gives the job's exit code, unless there is more to wait for.
    pub async fn look(&mut self, descendants: &Descendants, say: impl AsyncFn(String)) -> Option<u8> {
        let living = loop {
            let members = descendants.reap_session(self.command);
            // One that has exited may have left us children since they were listed.
            if members.iter().all(|(_, status)| status.is_none()) {
                break members;
            }
            for (pid, code) in members.into_iter().filter_map(|(pid, status)| Some((pid, code_of(status?)))) {
                match pid == self.command {
                    true => self.code = Some(code),
                    false => self.was_cut_short |= code == HUNG_UP,
                }
            }
        };
        if self.code? != 0 {
            return self.code;
        } else if self.was_cut_short {
            say("error: a process that the command left running was hung up; wait for it, or omit --pty".into()).await;
            return Some(1);
        } else if !living.is_empty() && !std::mem::replace(&mut self.has_said_it_waits, true) {
            let names = Descendants::awaited_in_session(&living);
            say(format!("waiting for {names} before committing; closing this terminal discards all")).await;
        }
        living.is_empty().then_some(0)
    }
}
