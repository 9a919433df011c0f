//! Daemons and their pid files: processes that outlive the command that started them, and can be found again.
//!
//! A pid alone may have been reused, so the file also holds when the process started, and in which boot. A copy of the file
//! must not pass for it, so it holds its own path too.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, WaitOptions};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DetachedProcess {
    pid: Pid,
    birth: String,
}

/// A process that has yet to say that it has started.
pub struct Starting {
    pub process: DetachedProcess,
    stdout: UnixStream,
}

/// The same for every way to reach `file`, which need not exist.
fn real_path(file: &Path) -> io::Result<PathBuf> {
    let (folder, name) = file.parent().zip(file.file_name()).ok_or(io::ErrorKind::InvalidInput)?;
    Ok(folder.canonicalize()?.join(name))
}

impl DetachedProcess {
    /// Starts `command` in a session of its own, holding nothing of ours open, and notes it in `pid_file`.
    pub fn spawn(mut command: Command, log: File, pid_file: &Path) -> io::Result<Starting> {
        let (stdout, their_stdout) = UnixStream::pair()?;
        command.stdin(Stdio::null()).stdout(OwnedFd::from(their_stdout)).stderr(log).current_dir("/");
        // SAFETY: the closure makes two system calls, both safe between fork and exec, and touches no memory.
        unsafe {
            command.pre_exec(|| {
                libc::syscall(libc::SYS_close_range, 3, libc::c_uint::MAX, libc::CLOSE_RANGE_CLOEXEC);
                rustix::process::setsid().map(drop).map_err(io::Error::from)
            })
        };
        let mut child = command.spawn()?;
        let process = Self::note(Pid::from_child(&child), pid_file).inspect_err(|_| {
            // Nobody could find it again to stop it.
            _ = child.kill();
            _ = child.wait();
        })?;
        Ok(Starting { process, stdout })
    }

    pub fn note(pid: Pid, pid_file: &Path) -> io::Result<DetachedProcess> {
        let process = DetachedProcess { pid, birth: birth_of(pid).unwrap_or_default() };
        let head = format!("{}\n{}\n", process.pid(), process.birth);
        fs::write(pid_file, [head.as_bytes(), real_path(pid_file)?.as_os_str().as_bytes()].concat()).map(|()| process)
    }

    /// The process noted in `pid_file`, if it is still running.
    pub fn find(pid_file: &Path) -> Option<DetachedProcess> {
        let text = fs::read(pid_file).ok()?;
        let mut lines = text.splitn(3, |&byte| byte == b'\n');
        let (pid, birth) = (str::from_utf8(lines.next()?).ok()?, str::from_utf8(lines.next()?).ok()?);
        // If the original is gone, the folder was moved, and its nodes are still its own.
        let original = Path::new(OsStr::from_bytes(lines.next().unwrap_or_default()));
        if real_path(original).ok() != real_path(pid_file).ok() && fs::read(original).is_ok_and(|same| same == text) {
            return None;
        }
        let pid = Pid::from_raw(pid.parse().ok().filter(|&pid| pid > 0)?)?;
        Some(DetachedProcess { pid, birth: birth.to_owned() }).filter(DetachedProcess::is_running)
    }

    pub fn pid(&self) -> u32 {
        self.pid.as_raw_nonzero().get().unsigned_abs()
    }

    pub fn is_running(&self) -> bool {
        birth_of(self.pid).is_some_and(|birth| birth == self.birth)
    }

    /// Whether it has been sent `SIGKILL`, after which it takes a moment to end.
    pub fn is_killed(&self) -> bool {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid())).unwrap_or_default();
        let pending =
            status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("ShdPnd:")?.trim(), 16).ok());
        pending.is_some_and(|signals| signals & (1 << (libc::SIGKILL - 1)) != 0)
    }

    pub fn signal(&self, signal: Signal) -> io::Result<()> {
        match rustix::process::kill_process(self.pid, signal) {
            Err(rustix::io::Errno::SRCH) => Ok(()),
            sent => Ok(sent?),
        }
    }

    /// Waits until the process has let go of its ports and its data folder.
    pub fn wait_for_end(&self, deadline: Instant) -> io::Result<()> {
        while self.is_running() {
            if Instant::now() > deadline {
                return Err(io::Error::other(format!("process {} does not end; is its disk stuck?", self.pid())));
            }
            std::thread::sleep(Duration::from_millis(2));
        }
        // If this program started it, as a test or a benchmark does, it would otherwise stay a zombie.
        _ = rustix::process::waitpid(Some(self.pid), WaitOptions::NOHANG);
        Ok(())
    }
}

impl Starting {
    /// Whether the process printed a line, as a node does once it is listening, before it ended or time ran out.
    pub fn has_started(&self, patience: Duration) -> bool {
        let read = || BufReader::new(&self.stdout).read_line(&mut String::new());
        self.stdout.set_read_timeout(Some(patience)).and_then(|()| read()).is_ok_and(|bytes| bytes > 0)
    }
}

/// What tells this process from all others that have had its pid. None if it has ended.
fn birth_of(pid: Pid) -> Option<String> {
    let stat = fs::read_to_string(format!("/proc/{}/stat", pid.as_raw_nonzero())).ok()?;
    // proc(5) numbers the fields from 1, and the third follows the program's name.
    let fields: Vec<&str> = stat.rsplit_once(')')?.1.split_whitespace().collect();
    let (state, threads, start_ticks) = (*fields.first()?, *fields.get(20 - 3)?, fields.get(22 - 3)?);
    // The first thread is a zombie while the others, which still hold the files, are on their way out.
    let ended = matches!(state, "Z" | "X") && matches!(threads, "0" | "1");
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    (!ended).then(|| format!("{} {start_ticks}", boot.trim()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_zombie_nor_a_stranger_with_the_same_pid_is_running() {
        let dir = tempfile::tempdir().unwrap();
        let (pid_file, stale_file) = (dir.path().join("pid"), dir.path().join("stale"));
        let mut command = Command::new("sh");
        command.args(["-c", "echo started; exec sleep 60"]);
        let starting = DetachedProcess::spawn(command, tempfile::tempfile().unwrap(), &pid_file).unwrap();
        assert!(starting.has_started(Duration::from_secs(60)));
        let process = DetachedProcess::find(&pid_file).unwrap();

        fs::write(&stale_file, format!("{}\n{}0\n", process.pid(), process.birth)).unwrap();
        assert_eq!(DetachedProcess::find(&stale_file), None);

        process.signal(Signal::KILL).unwrap();
        let zombie_left = rustix::process::WaitIdOptions::EXITED | rustix::process::WaitIdOptions::NOWAIT;
        rustix::process::waitid(rustix::process::WaitId::Pid(process.pid), zombie_left).unwrap();
        assert_eq!(DetachedProcess::find(&pid_file), None);
    }
}
