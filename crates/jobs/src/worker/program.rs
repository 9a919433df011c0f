//! The `pactfs` that tasks find on their `PATH`. It is a [courier](pactfs_courier) where one can run. The whole program
//! lies in `whole/`: at first a link to ours, and on a busy worker a copy.
//!
//! Most of a short command's cost is mapping its program's pages, and unmapping them. A file that a linker or a package
//! manager wrote lies in the page cache as single pages; one written in large pieces lies there in large pieces, which
//! are mapped together. The copy is never synced, since a worker that starts makes the link anew.

use std::fs::{self, File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use pactfs_host::Host;

/// By then the copy would have paid for itself.
const USES_BEFORE_COPY: u64 = 32;
const PIECE_BYTES: usize = 2 << 20;
const BUSY_PAUSE: Duration = Duration::from_millis(10);
const BUSY_TRIES_MAX: u32 = 500;

pub(super) struct OwnProgram {
    host: Host,
    pub path: PathBuf,
    uses: AtomicU64,
}

impl OwnProgram {
    /// Other accounts may be unable to reach our own file, and then they get the copy at once.
    pub fn install(host: &Host, folder: &Path, for_other_accounts: bool) -> io::Result<Self> {
        let (path, on_path) = (folder.join("whole/pactfs"), folder.join("pactfs"));
        fs::create_dir(folder.join("whole"))?;
        fs::set_permissions(folder.join("whole"), Permissions::from_mode(0o711))?;
        let ours = std::env::current_exe()?;
        let is_copied = for_other_accounts && closed_to_others(&ours).is_some();
        if is_copied {
            write_copy(&path)?
        } else {
            symlink(ours, &path)?
        }
        if let Err(error) = write_courier(&on_path, &path).and_then(|()| try_out(&on_path)) {
            tracing::info!(%error, "tasks will start the whole program for each of their commands");
            _ = fs::remove_file(&on_path);
            symlink(&path, &on_path)?;
        }
        Ok(Self { host: host.clone(), path, uses: AtomicU64::new(if is_copied { USES_BEFORE_COPY + 1 } else { 0 }) })
    }

    /// Call this for each command that may call it.
    pub fn note_use(&self) {
        if self.uses.fetch_add(1, Ordering::Relaxed) != USES_BEFORE_COPY {
            return;
        }
        let (path, draft) = (self.path.clone(), self.path.with_extension("draft"));
        drop(self.host.blocking(move || {
            if let Err(error) = write_copy(&draft).and_then(|()| try_out(&draft)).and_then(|()| fs::rename(&draft, path))
            {
                tracing::info!(%error, "tasks go on using a link to this program, which starts a little later than a copy");
                _ = fs::remove_file(draft);
            }
        }));
    }
}

/// The first thing on the way to `path` that other accounts may not enter or run.
pub(super) fn closed_to_others(path: &Path) -> Option<&Path> {
    path.ancestors().filter(|step| fs::metadata(step).is_ok_and(|found| found.permissions().mode() & 1 == 0)).last()
}

fn write_courier(path: &Path, whole_program: &Path) -> io::Result<()> {
    fs::write(path, pactfs_courier::program(whole_program).ok_or(io::ErrorKind::Unsupported)?)?;
    fs::set_permissions(path, Permissions::from_mode(0o555))
}

fn write_copy(path: &Path) -> io::Result<()> {
    let mut program = File::open("/proc/self/exe")?.take(loaded_bytes());
    let (mut copy, mut piece) = (File::create(path)?, Vec::with_capacity(PIECE_BYTES));
    while program.by_ref().take(PIECE_BYTES as u64).read_to_end(&mut piece)? > 0 {
        copy.write_all(&piece)?;
        piece.clear();
    }
    copy.set_permissions(Permissions::from_mode(0o555))
}

/// It cannot run on a disk mounted `noexec`.
fn try_out(path: &Path) -> io::Result<()> {
    let mut tries = 0;
    let status = loop {
        tries += 1;
        match Command::new(path).arg("--version").stdin(Stdio::null()).stdout(Stdio::null()).status() {
            // A warden that is just being started has inherited our descriptor, and is about to close it.
            Err(error) if error.kind() == io::ErrorKind::ExecutableFileBusy && tries < BUSY_TRIES_MAX => {
                std::thread::sleep(BUSY_PAUSE)
            }
            status => break status?,
        }
    };
    status.success().then_some(()).ok_or_else(|| io::Error::other(format!("it ended with {status}")))
}

/// Where the last part of this program's file that is ever loaded ends. What follows is for debuggers, and far larger.
fn loaded_bytes() -> u64 {
    // SAFETY: the kernel maps that many program headers at that address, for the life of the process.
    let headers = unsafe {
        let (first, count) = (libc::getauxval(libc::AT_PHDR), libc::getauxval(libc::AT_PHNUM));
        std::slice::from_raw_parts(first as *const libc::Elf64_Phdr, count as usize)
    };
    headers.iter().map(|header| header.p_offset + header.p_filesz).max().unwrap_or(u64::MAX)
}
