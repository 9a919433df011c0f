//! Exports whose destinations overlap take turns, or an older one could put its files over those of a newer one.
//!
//! Each marks its top and the folders above it with shared record locks, which end with the process, and then looks for
//! another's marks. `flock` would wait for ever under `flock FOLDER pactfs export`. Other machines do not see the marks,
//! and are [fenced](crate::fence) instead.

use std::fs::File;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;

#[derive(Clone, Copy)]
enum Mark {
    IsTop,
    IsAboveTop,
}

pub struct ExportTurn {
    top: File,
    above: Vec<File>,
}

impl ExportTurn {
    /// Calls `on_wait` if it has to wait, and fails after `patience`.
    pub async fn take(top: &Path, patience: Duration, on_wait: impl FnOnce()) -> Result<Self> {
        let (top, mut on_wait, began) = (top.canonicalize()?, Some(on_wait), Instant::now());
        loop {
            let above = top.ancestors().skip(1).filter_map(|folder| File::open(folder).ok()).collect();
            let turn = Self { top: File::open(&top)?, above };
            if turn.claim()? {
                return Ok(turn);
            }
            drop(turn);
            ensure!(
                began.elapsed() < patience,
                "another export still writes to it, or to a folder above or below it; end that, or give a longer --timeout"
            );
            if let Some(on_wait) = on_wait.take() {
                on_wait();
            }
            // Two may have seen each other's marks.
            tokio::time::sleep(Duration::from_millis(rand::random_range(20..200))).await;
        }
    }

    fn claim(&self) -> nix::Result<bool> {
        fcntl(&self.top, FcntlArg::F_OFD_SETLK(&lock(Mark::IsTop, libc::F_RDLCK)))?;
        for folder in &self.above {
            fcntl(folder, FcntlArg::F_OFD_SETLK(&lock(Mark::IsAboveTop, libc::F_RDLCK)))?;
            if has_anothers(folder, Mark::IsTop)? {
                return Ok(false);
            }
        }
        Ok(!has_anothers(&self.top, Mark::IsTop)? && !has_anothers(&self.top, Mark::IsAboveTop)?)
    }
}

/// Text that is the same for two processes only if each sees the other's marks on this folder.
pub fn place_of_turns(folder: &OwnedFd) -> Result<String> {
    let (boot, about) = (std::fs::read_to_string("/proc/sys/kernel/random/boot_id")?, rustix::fs::fstat(folder)?);
    ensure!(!boot.trim().is_empty(), "this machine does not tell one boot from another");
    Ok(format!("{} {} {}\n", boot.trim(), about.st_dev, about.st_ino))
}

fn has_anothers(folder: &File, mark: Mark) -> nix::Result<bool> {
    let mut found = lock(mark, libc::F_WRLCK);
    fcntl(folder, FcntlArg::F_OFD_GETLK(&mut found))?;
    Ok(found.l_type != libc::F_UNLCK as i16)
}

fn lock(mark: Mark, kind: libc::c_int) -> libc::flock {
    libc::flock { l_type: kind as i16, l_whence: libc::SEEK_SET as i16, l_start: mark as i64, l_len: 1, l_pid: 0 }
}
