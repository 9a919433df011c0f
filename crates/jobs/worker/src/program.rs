//! Installing the `pactfs` that tasks find on their `PATH`. It is a thin client, the [courier](pactfs_courier),
//! wherever one can run. The whole program lies in `whole/`, as a link to ours, or as a copy if task accounts could not
//! follow the link.

use std::fs::{self, File, Permissions};
use std::io::{self, Read};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

/// The benchmarks' tasks run this, if it is installed beside our program.
const BENCH: &str = "pactfs-bench";
/// Below the folder that is filled. Only batch scripts have it on their `PATH`.
pub(crate) const SLURM_FOLDER: &str = "slurm";

/// Fills `folder`, and returns where the whole program is. Call it before starting any process, which would inherit the
/// files that are being written, and so keep them from being run.
pub(crate) fn install(folder: &Path, for_other_accounts: bool, slurm_commands: &[&str]) -> io::Result<PathBuf> {
    let (whole, on_path) = (folder.join("whole/pactfs"), folder.join("pactfs"));
    fs::create_dir(folder.join("whole"))?;
    fs::set_permissions(folder.join("whole"), Permissions::from_mode(0o711))?;
    let ours = std::env::current_exe()?;
    let is_closed = for_other_accounts && closed_to_others(&ours).is_some();
    if is_closed {
        write_copy(&whole)?
    } else {
        symlink(&ours, &whole)?
    }
    fs::create_dir(folder.join(SLURM_FOLDER))?;
    fs::set_permissions(folder.join(SLURM_FOLDER), Permissions::from_mode(0o711))?;
    slurm_commands.iter().try_for_each(|name| symlink(&whole, folder.join(SLURM_FOLDER).join(name)))?;
    let (bench, bench_on_path) = (ours.with_file_name(BENCH), folder.join(BENCH));
    match bench.exists() {
        true if is_closed => _ = fs::copy(bench, bench_on_path)?,
        true => symlink(bench, bench_on_path)?,
        false => {}
    }
    if let Err(error) = write_courier(&on_path, &whole).and_then(|()| try_out(&on_path)) {
        tracing::info!(%error, "tasks will start the whole program for each of their commands");
        _ = fs::remove_file(&on_path);
        symlink(&whole, &on_path)?;
    }
    Ok(whole)
}

/// The first thing on the way to `path` that other accounts may not enter or run.
pub(crate) fn closed_to_others(path: &Path) -> Option<&Path> {
    path.ancestors().filter(|step| fs::metadata(step).is_ok_and(|found| found.permissions().mode() & 1 == 0)).last()
}

fn write_courier(path: &Path, whole_program: &Path) -> io::Result<()> {
    fs::write(path, pactfs_courier::program(whole_program).ok_or(io::ErrorKind::Unsupported)?)?;
    fs::set_permissions(path, Permissions::from_mode(0o555))
}

/// It is never synced, since a worker that starts makes it anew.
fn write_copy(path: &Path) -> io::Result<()> {
    let mut copy = File::create(path)?;
    io::copy(&mut File::open("/proc/self/exe")?.take(loaded_bytes()), &mut copy)?;
    copy.set_permissions(Permissions::from_mode(0o555))
}

/// It cannot run on a disk mounted `noexec`.
fn try_out(path: &Path) -> io::Result<()> {
    let status = Command::new(path).arg("--version").stdin(Stdio::null()).stdout(Stdio::null()).status()?;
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
