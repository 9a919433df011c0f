//! Whoever can change a cluster's folder holds its keys, and can run jobs as whoever starts its nodes.

use std::fs;
use std::fs::DirBuilder;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};

const WRITABLE_BY_ALL: u32 = 0o002;
const ADVICE: &str = "who could have planted a cluster there; give --dir a folder that only you can change";

/// Makes a folder for keys, unless it exists, and refuses one that another account may have prepared.
pub fn make_own_folder(dir: &Path) -> Result<()> {
    let made = DirBuilder::new().recursive(true).mode(0o755).create(dir);
    made.with_context(|| format!("cannot make {}", dir.display()))?;
    check_own(dir)
}

/// `path` must be ours alone, and the way to it must have no stranger's link or folder in a place such as `/tmp`.
pub(crate) fn check_own(path: &Path) -> Result<()> {
    let (me, unreadable) = (rustix::process::geteuid().as_raw(), || format!("cannot look at {}", path.display()));
    let own = fs::metadata(path).with_context(unreadable)?;
    ensure!(own.uid() == me, "{} belongs to user {}, {ADVICE}", path.display(), own.uid());
    ensure!(own.mode() & WRITABLE_BY_ALL == 0, "{} can be written by anybody, {ADVICE}", path.display());
    for way in [std::path::absolute(path)?, path.canonicalize().with_context(unreadable)?] {
        for (step, folder) in way.ancestors().zip(way.ancestors().skip(1)) {
            let owner = fs::symlink_metadata(step).with_context(unreadable)?.uid();
            let folder = fs::metadata(folder).with_context(unreadable)?;
            let is_trusted = folder.mode() & WRITABLE_BY_ALL == 0 || [me, 0, folder.uid()].contains(&owner);
            ensure!(is_trusted, "{} belongs to user {owner}, {ADVICE}", step.display());
        }
    }
    Ok(())
}
