//! Telling a signal to `srun` alone from one to its whole group, which the step has had too. The kernel does not say which it was.
//!
//! So we keep an idle child that blocks the same signals, and look at what is pending there. The kernel and the worker both
//! signal a child before its parent.

use std::io;
use std::process::{Child, Command, Stdio};

use nix::sys::signal::Signal;

pub struct Witness {
    process: Child,
    /// A bit for each signal that earlier children have had, and that we have yet to ask about.
    had: u64,
}

impl Witness {
    /// The signals must be blocked already. It ends with us, since its stdin then closes.
    pub fn start() -> io::Result<Self> {
        let process =
            Command::new("/bin/cat").stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        Ok(Self { process, had: 0 })
    }

    /// Since this was last asked about that signal.
    pub fn has_had(&mut self, signal: Signal) -> io::Result<bool> {
        let pending = crate::step::signal_set(self.process.id(), "ShdPnd:");
        let (had, bit) = (self.had | pending.unwrap_or(0), 1 << (signal as u32 - 1));
        if pending != Some(0) {
            *self = Self::start()?;
        }
        self.had = had & !bit;
        Ok(had & bit != 0)
    }
}

impl Drop for Witness {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
