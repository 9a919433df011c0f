//! Starting a FUSE session, and clearing away one whose process has died.
//!
//! This process must never use its own mount. If it were killed during such a call, it would wait for its own answer
//! for ever.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, anyhow, bail};
use fuser::{Config, Filesystem, MountOption, Session};

use super::janitor::Janitor;

const DEVICE: &str = "/dev/fuse";

/// It blocks. The janitor unmounts if we are killed.
pub fn mount<F: Filesystem>(filesystem: F, folder: &Path, mut config: Config) -> Result<(Session<F>, Janitor)> {
    check_device()?;
    let janitor = Janitor::to_unmount(folder).context("cannot start sh")?;
    config.mount_options.extend([MountOption::FSName("pactfs".into()), MountOption::NoAtime]);
    config.mount_options.extend([MountOption::NoSuid, MountOption::NoDev]);
    let session = Session::new(filesystem, folder, &config).map_err(|error| {
        let advice = "mounting takes a folder of your own, and root or fusermount3 (the package is fuse3)";
        anyhow!("cannot mount {}: {}; {advice}", folder.display(), error.to_string().trim())
    })?;
    Ok((session, janitor))
}

/// For a folder on which only we ever mount, in case a janitor was killed along with its process.
pub fn clear_dead_mount(folder: &Path) {
    if rustix::fs::statfs(folder).err() == Some(rustix::io::Errno::NOTCONN) {
        let script = r#"fusermount3 -uz "$1" || umount -l "$1""#;
        _ = Command::new("sh").args(["-c", script, "sh"]).arg(folder).stdin(Stdio::null()).output();
    }
}

fn check_device() -> Result<()> {
    let Err(error) = fs::File::options().read(true).write(true).open(DEVICE) else { return Ok(()) };
    let advice = match error.kind() {
        ErrorKind::PermissionDenied => "ask this machine's administrator to let you use it",
        _ => "load the kernel's module with `modprobe fuse`, or start the container with `--device /dev/fuse`",
    };
    bail!("a mount needs {DEVICE}: {error}; {advice}. `pactfs get` and `pactfs put` work without it")
}
