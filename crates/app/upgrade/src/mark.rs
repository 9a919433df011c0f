//! The version mark of a data folder: a file that says which format the folder may hold. It is read before anything
//! else and written after all else has been checked, so a program that refuses a folder leaves it untouched.
//!
//! A folder with no mark is of the first format, since release 0.1.0 wrote none. That release does not read the mark
//! either, so a later format is also noted in the folder's label, which it does check.

use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Error, Result};
use pactfs_host::{Disk, LocalDisk, replace_file};
use pactfs_net::formats;
use pactfs_types::{Format, NodeName};

const FILE: &str = "format";
/// The file has the same line over several sectors, so that rot in some leaves others.
const LINES: usize = 128;
const BYTES_READ_MAX: u64 = 64 << 10;
const NOTE_IN_LABEL: &str = "finalized by a release after 0.1.0";

/// A namenode's or a datanode's folder, which this process has to itself.
pub struct DataFolder {
    disk: Arc<LocalDisk>,
}

impl DataFolder {
    /// What a node's folder is labelled with.
    pub fn owner(name: NodeName, cluster: &str) -> String {
        format!("{name} of cluster {cluster}")
    }

    /// The node that a folder's label names, whatever its cluster.
    pub fn name_of(folder: &Path) -> Option<NodeName> {
        LocalDisk::owner_of(folder)?.split(' ').next()?.parse().ok()
    }

    /// Takes the folder, unless its format is too new or `open` refuses it. That format is in force from then on.
    pub fn claim<T>(folder: &Path, owner: &str, open: impl FnOnce(&LocalDisk) -> Result<T>) -> Result<(Self, T)> {
        let disk = LocalDisk::reserve(folder, owner)?;
        let content = match read(&disk) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            content => content?,
        };
        // A ruined mark must not keep a node down. The namenodes will say which format is in force.
        let format = parse(&content).unwrap_or(Format::FIRST);
        formats::known().check("the data folder", format).map_err(Error::msg)?;
        let opened = open(&disk)?;
        if !disk.is_read_only() {
            disk.write_label()?;
        }
        let claimed = Self { disk: Arc::new(disk) };
        // What is there says as much as a new mark would, so a full disk need not keep a node down either.
        if let Err(error) = claimed.mark(format) {
            tracing::warn!(%error, %format, "cannot mark the data folder with its format");
        }
        formats::raise_in_force(format);
        Ok((claimed, opened))
    }

    pub fn disk(&self) -> Arc<LocalDisk> {
        self.disk.clone()
    }

    /// A crash leaves the old mark or the new. The label comes first, so no marked folder lacks the note.
    pub fn mark(&self, format: Format) -> io::Result<()> {
        if format > Format::FIRST {
            self.disk.note_in_label(NOTE_IN_LABEL)?;
        }
        let content = line(format).repeat(LINES).into_bytes();
        if read(&self.disk).is_ok_and(|found| found == content) {
            return Ok(());
        }
        replace_file(&*self.disk, FILE, &content)
    }
}

fn read(disk: &LocalDisk) -> io::Result<Vec<u8>> {
    let file = disk.open(FILE)?;
    let mut content = vec![0; file.size()?.min(BYTES_READ_MAX) as usize];
    file.read_at(0, &mut content).map(|()| content)
}

fn line(format: Format) -> String {
    format!("{format} {:08x}\n", crc32fast::hash(format.to_string().as_bytes()))
}

fn parse(content: &[u8]) -> Option<Format> {
    String::from_utf8_lossy(content).split_inclusive('\n').find_map(|found| {
        let format = Format(found.split_once(' ')?.0.parse().ok()?);
        (line(format) == found).then_some(format)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rot_is_never_taken_for_another_format() {
        let mut content = line(Format(2)).repeat(LINES).into_bytes();
        content[0] = b'3';
        content[20..512].fill(0xff);
        assert_eq!(parse(&content), Some(Format(2)));
        assert_eq!(parse(&content[..512]), None);
    }
}
