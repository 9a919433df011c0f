//! Finding the data folders, and telling a new disk from the mount point of one that is not mounted.
//!
//! Both are blank. To take the latter would fill the system's disk with copies that vanish under the next mount.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pactfs_types::NodeName;
use pactfs_upgrade::DataFolder;

/// An operator makes this file in a folder, to say that it is a new disk.
pub const NEW_DISK_FILE: &str = "new-disk";
/// A new filesystem may have this folder.
const LOST_AND_FOUND: &str = "lost+found";

pub struct Folders {
    pub named: Vec<PathBuf>,
    /// Each folder in this is one too.
    pub parent: Option<PathBuf>,
}

impl Folders {
    /// It touches none of them, since any may hang.
    pub fn list(&self) -> Result<BTreeSet<PathBuf>> {
        let mut paths = BTreeSet::from_iter(self.named.iter().cloned());
        if let Some(parent) = &self.parent {
            for entry in fs::read_dir(parent).with_context(|| format!("cannot list {}", parent.display()))? {
                let entry = entry?;
                if entry.file_name() != LOST_AND_FOUND && !entry.file_type().is_ok_and(|kind| kind.is_file()) {
                    paths.insert(entry.path());
                }
            }
        }
        Ok(paths)
    }

    /// The device of the deepest folder that has them all below it. Their mount points lie there.
    pub(crate) fn base_device(&self) -> Option<u64> {
        let named = self.named.iter().filter_map(|path| Some(std::path::absolute(path).ok()?.parent()?.to_owned()));
        let parents = Vec::from_iter(named.chain(self.parent.iter().flat_map(std::path::absolute)));
        device_of(parents.first()?.ancestors().find(|above| parents.iter().all(|it| it.starts_with(above)))?)
    }
}

/// If the folder is missing, where it would be made.
fn device_of(path: &Path) -> Option<u64> {
    std::path::absolute(path).ok()?.ancestors().find_map(|above| Some(fs::metadata(above).ok()?.dev()))
}

pub(crate) fn identity_of(path: &Path) -> Option<(u64, u64)> {
    fs::metadata(path).ok().map(|it| (it.dev(), it.ino()))
}

fn is_blank(path: &Path) -> bool {
    match fs::read_dir(path) {
        Ok(mut entries) => entries.all(|entry| entry.is_ok_and(|it| it.file_name() == LOST_AND_FOUND)),
        Err(error) => error.kind() == std::io::ErrorKind::NotFound,
    }
}

/// A folder as the process found it when it started.
pub struct Found {
    pub path: PathBuf,
    /// From before anything was read.
    pub identity: Option<(u64, u64)>,
    name: Option<NodeName>,
    is_blank: bool,
    device: Option<u64>,
    pub has_filesystem: bool,
    pub filesystem: Option<pactfs_types::FilesystemId>,
}

impl Found {
    pub fn at(path: PathBuf) -> Self {
        let identity = identity_of(&path);
        let (name, has_filesystem) = (DataFolder::name_of(&path), pactfs_datanode::has_filesystem(&path));
        Self {
            identity,
            name,
            is_blank: is_blank(&path),
            device: device_of(&path),
            has_filesystem,
            filesystem: pactfs_datanode::filesystem_of(&path),
            path,
        }
    }
}

/// The blank folders that the process was started with, unless a disk that the cluster `knows` is missing. Where others have a
/// disk mounted, one that has none is left out too.
pub fn expected_new(
    found: &[Found],
    mut knows: impl Iterator<Item = NodeName>,
    base_device: Option<u64>,
) -> BTreeSet<PathBuf> {
    let are_all_here = knows.all(|name| found.iter().any(|folder| folder.name == Some(name)));
    let is_mounted = |folder: &Found| folder.device != base_device;
    let is_new =
        |folder: &&Found| are_all_here && folder.is_blank && (is_mounted(folder) || !found.iter().any(is_mounted));
    found.iter().filter(is_new).map(|folder| folder.path.clone()).collect()
}

/// For any other folder that has no label.
pub fn check_is_new(path: &Path) -> Result<()> {
    if path.join(NEW_DISK_FILE).exists() {
        return Ok(());
    }
    let advice = format!("to take it as a new disk, make the file `{NEW_DISK_FILE}` in it");
    ensure!(is_blank(path), "its file `owner` is missing or cannot be read, and it is not empty; {advice}");
    let is_mount_point = path.exists() && device_of(path) != device_of(&path.join(".."));
    ensure!(is_mount_point, "no disk is mounted on it; {advice}");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each folder is a label or none, and a device. The base is device 0.
    fn taken(folders: &[(&str, u64)], known: &str) -> String {
        let found = Vec::from_iter(folders.iter().zip('a'..).map(|(&(label, device), path)| Found {
            path: path.to_string().into(),
            identity: None,
            name: label.parse().ok(),
            is_blank: label.is_empty(),
            device: Some(device),
            has_filesystem: !label.is_empty(),
            filesystem: None,
        }));
        let new = expected_new(&found, known.split_whitespace().map(|name| name.parse().unwrap()), Some(0));
        new.iter().map(|path| path.to_string_lossy()).collect()
    }

    #[test]
    fn a_blank_folder_is_taken_at_the_start_only_if_it_can_be_no_disks_mount_point() {
        assert_eq!(taken(&[("", 1), ("", 2)], ""), "ab");
        assert_eq!(taken(&[("", 0), ("", 0)], ""), "ab");
        assert_eq!(taken(&[("dn1", 1), ("", 2)], "dn1"), "b");
        assert_eq!(taken(&[("", 1), ("", 0)], ""), "a");
        assert_eq!(taken(&[("dn1", 1), ("", 0)], "dn1"), "");
        assert_eq!(taken(&[("dn1", 0), ("", 0)], "dn1 dn1.aaaa"), "");
        assert_eq!(taken(&[("", 0), ("", 0)], "dn1 dn1.aaaa"), "");
    }
}
