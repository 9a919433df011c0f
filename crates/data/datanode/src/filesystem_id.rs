//! The filesystem id on a datanode's disk, which fences the disk against any other cluster.
//!
//! Namenodes that start on empty disks make a new filesystem, in which every old copy is an orphan that they would have
//! deleted. So a datanode records the id of the first filesystem that it hears of, before it stores anything, and obeys
//! no other. It also records each restore's era, and from then on obeys no namenode from before that restore.

use std::io;

use pactfs_host::{Disk, replace_file};
use pactfs_types::{Era, FilesystemId};

const FILE: &str = "filesystem";
/// The file has the same line over several sectors, so that rot in some leaves others.
const LINES: usize = 64;
const LINE_BYTES: usize = 35;

/// A filesystem, and the latest of its eras in which the disk has served.
pub type Binding = (FilesystemId, Era);

fn line((FilesystemId(id), Era(era)): Binding) -> String {
    let fields = format!("{id:016x} {era:08x}");
    format!("{fields} {:08x}\n", crc32fast::hash(fields.as_bytes()))
}

/// A crash in here leaves the disk as it was, or with the id recorded.
pub fn record(disk: &dyn Disk, filesystem: Binding) -> io::Result<()> {
    replace_file(disk, FILE, line(filesystem).repeat(LINES).as_bytes())
}

pub fn recover(disk: &dyn Disk, holds_copies: bool) -> io::Result<Option<Binding>> {
    let content = match disk.open(FILE) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        file => file?.read_all()?,
    };
    let intact = content.chunks_exact(LINE_BYTES).find_map(|found| {
        let number = |digits| u64::from_str_radix(str::from_utf8(digits).ok()?, 16).ok();
        let filesystem = (FilesystemId(number(&found[..16])?), Era(number(&found[17..25])?));
        (line(filesystem).as_bytes() == found).then_some(filesystem)
    });
    match intact {
        Some(filesystem) if content != line(filesystem).repeat(LINES).as_bytes() => record(disk, filesystem)?,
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
