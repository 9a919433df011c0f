//! The filesystem id on a datanode's disk, which fences the disk against any other cluster.
//!
//! Namenodes that start on empty disks make a new filesystem, in which every old copy is an orphan that they would have
//! deleted. So a datanode records the id of the first filesystem that it hears of, before it stores anything, and obeys
//! no other.
//!
//! The file also gives the folder's format, which one that holds no copy could not otherwise tell.

use std::io;

use pactfs_host::{Disk, replace_file};
use pactfs_types::FilesystemId;

pub const FILE: &str = "filesystem";
/// The file has the same line over several sectors, so that rot in some leaves others.
const LINES: usize = 64;
const FORMAT: u32 = 2;

fn line(FilesystemId(id): FilesystemId) -> String {
    let said = format!("{id:016x} {FORMAT}");
    format!("{said} {:08x}\n", crc32fast::hash(said.as_bytes()))
}

/// The filesystem and the format, if the line is intact.
fn parse(line: &[u8]) -> Option<(FilesystemId, u32)> {
    let (said, sum) = str::from_utf8(line).ok()?.rsplit_once(' ')?;
    let id = u64::from_str_radix(said.get(..16)?, 16).ok()?;
    // The first format had no number, and its sum was of the id's bytes.
    let (format, summed) = match said.split_once(' ') {
        Some((_, format)) => (format.parse().ok()?, said.as_bytes()),
        None => (1, &id.to_le_bytes()[..]),
    };
    (u32::from_str_radix(sum, 16).ok()? == crc32fast::hash(summed)).then_some((FilesystemId(id), format))
}

/// It writes nothing, and refuses a folder of another format.
pub fn read(disk: &dyn Disk) -> io::Result<Option<FilesystemId>> {
    let content = match disk.open(FILE) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        file => file?.read_all()?,
    };
    match content.split(|&byte| byte == b'\n').find_map(parse) {
        Some((_, format)) if format != FORMAT => Err(io::Error::other(format!(
            "the data folder has format {format}, not {FORMAT}; run the pactfs that wrote it, or empty the folder"
        ))),
        found => Ok(found.map(|(filesystem, _)| filesystem)),
    }
}

/// What the file in this folder says, if it can be read.
pub fn filesystem_of(folder: &std::path::Path) -> Option<FilesystemId> {
    Some(std::fs::read(folder.join(FILE)).ok()?.split(|&byte| byte == b'\n').find_map(parse)?.0)
}

/// A crash in here leaves the disk as it was, or with the id recorded.
pub fn record(disk: &dyn Disk, filesystem: FilesystemId) -> io::Result<()> {
    replace_file(disk, FILE, line(filesystem).repeat(LINES).as_bytes())
}

/// Writes the file again if it has been damaged or removed, or the next start would be refused.
pub fn renew(disk: &dyn Disk, filesystem: FilesystemId) -> io::Result<()> {
    match disk.open(FILE).and_then(|file| file.read_all()) {
        Ok(content) if content == line(filesystem).repeat(LINES).as_bytes() => Ok(()),
        _ if disk.is_read_only() => Ok(()),
        _ => record(disk, filesystem),
    }
}

pub fn recover(disk: &dyn Disk, holds_copies: bool) -> io::Result<Option<FilesystemId>> {
    let intact = read(disk)?;
    match intact {
        Some(filesystem) => renew(disk, filesystem)?,
        None if holds_copies => {
            return Err(io::Error::other(format!(
                "the data folder holds copies, but its file `{FILE}` is missing or ruined; \
                 copy that file from another datanode of the same cluster, or empty the folder"
            )));
        }
        None if disk.is_read_only() => return Err(io::Error::other("the data folder is read-only, and holds nothing")),
        None => {}
    }
    Ok(intact)
}
