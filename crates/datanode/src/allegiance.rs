//! Which filesystem the disk belongs to.
//!
//! Namenodes that start on empty disks make a new filesystem, in which every old copy is an orphan. So a datanode
//! writes down the first filesystem it hears of, before it stores anything, and obeys no other.

use std::io;

use pactfs_host::{Disk, replace_file};
use pactfs_types::FilesystemId;

const FILE: &str = "filesystem";
/// The file has the same line over several sectors, so that rot in some leaves others.
const LINES: usize = 64;
const LINE_BYTES: usize = 26;

fn line(FilesystemId(id): FilesystemId) -> String {
    format!("{id:016x} {:08x}\n", crc32fast::hash(&id.to_le_bytes()))
}

/// A crash in here leaves the disk as it was, or sworn.
pub fn swear(disk: &dyn Disk, filesystem: FilesystemId) -> io::Result<()> {
    replace_file(disk, FILE, line(filesystem).repeat(LINES).as_bytes())
}

/// Writes the file again if it has been damaged or removed, or the next start would be refused.
pub fn renew(disk: &dyn Disk, filesystem: FilesystemId) -> io::Result<()> {
    match disk.open(FILE).and_then(|file| file.read_all()) {
        Ok(content) if content == line(filesystem).repeat(LINES).as_bytes() => Ok(()),
        _ => swear(disk, filesystem),
    }
}

pub fn recover(disk: &dyn Disk, holds_copies: bool) -> io::Result<Option<FilesystemId>> {
    let content = match disk.open(FILE) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        file => file?.read_all()?,
    };
    let intact = content.chunks_exact(LINE_BYTES).find_map(|found| {
        let filesystem = FilesystemId(u64::from_str_radix(str::from_utf8(&found[..16]).ok()?, 16).ok()?);
        (line(filesystem).as_bytes() == found).then_some(filesystem)
    });
    match intact {
        Some(filesystem) if content != line(filesystem).repeat(LINES).as_bytes() => swear(disk, filesystem)?,
        None if holds_copies => {
            return Err(io::Error::other(format!(
                "the data folder holds copies, but its file `{FILE}` is missing or ruined; \
                 copy that file from another datanode of the same cluster, or empty the folder"
            )));
        }
        _ => {}
    }
    Ok(intact)
}
