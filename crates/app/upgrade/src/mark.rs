//! The version mark of a data folder: a file that says which format the folder may hold. It is read before anything
//! else, so a program that refuses a folder leaves it untouched.

use std::path::Path;
use std::{fs, io};

use anyhow::{Context, Result, bail};
use pactfs_host::{Disk, LocalDisk, replace_file};
use pactfs_net::formats;
use pactfs_types::Format;

const FILE: &str = "format";
/// The file has the same line over several sectors, so that rot in some leaves others.
const LINES: usize = 128;
/// One of these is in every folder that was used before folders were marked.
const UNMARKED_CONTENT: [&str; 3] = ["log", "store", "segments"];

/// Takes a namenode's or a datanode's folder as [`LocalDisk::claim`] does, unless this program does not know its
/// format. That format is in force from then on.
pub fn claim_folder(folder: &Path, owner: &str) -> Result<LocalDisk> {
    let content = match fs::read(folder.join(FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        content => Some(content?),
    };
    let format = match &content {
        Some(content) => parse(content).with_context(|| {
            format!(
                "its file `{FILE}` is ruined; copy that file from another node of this cluster, or empty the folder"
            )
        })?,
        None if UNMARKED_CONTENT.iter().any(|name| folder.join(name).exists()) => bail!(
            "it has no file `{FILE}`, and so is older than the first stable format; run the pactfs that wrote it, and \
             copy the files to a new cluster"
        ),
        None => formats::known().oldest,
    };
    formats::known().check("the data folder", format).map_err(anyhow::Error::msg)?;
    let disk = LocalDisk::claim(folder, owner)?;
    if content.is_none_or(|content| content != line(format).repeat(LINES).as_bytes()) {
        write(&disk, format)?;
    }
    formats::raise_in_force(format);
    Ok(disk)
}

/// A crash leaves the old mark or the new.
pub(crate) fn write(disk: &dyn Disk, format: Format) -> io::Result<()> {
    replace_file(disk, FILE, line(format).repeat(LINES).as_bytes())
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
