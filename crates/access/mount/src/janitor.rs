//! Shells that tidy up if this process is killed. Each is in a group of its own, and so is spared a signal to ours.

use std::ffi::OsStr;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use rustix::process::Pid;

/// Dropping it dismisses the shell.
pub struct Janitor(Child);

impl Janitor {
    pub fn process(&self) -> Pid {
        Pid::from_child(&self.0)
    }

    /// Unmounts the folder once we have died. It waits for its stdin to close, which the kernel then sees to.
    pub fn to_unmount(folder: &Path) -> io::Result<Self> {
        // A mount that answers is not ours.
        let script = r#"read -r _; stat -f "$1" || fusermount3 -uz "$1" || umount -l "$1""#;
        shell(script, [folder.as_os_str()]).spawn().map(Self)
    }
}

fn shell<'a>(script: &str, arguments: impl IntoIterator<Item = &'a OsStr>) -> Command {
    let mut shell = Command::new("sh");
    shell.args(["-c", script, "pactfs-janitor"]).args(arguments).current_dir("/").process_group(0);
    shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
    shell
}

impl Drop for Janitor {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}
