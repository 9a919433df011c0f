//! Reading and writing files that hold keys.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn read_toml<T: DeserializeOwned>(file: &Path) -> Result<T> {
    let text = fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
    // The error's own display quotes the offending line, which may hold a key.
    toml::from_str(&text).map_err(|error| anyhow!("{} is not valid: {}", file.display(), error.message()))
}

/// As [`write_private`]. The new name is durable once its folder has been synced.
pub fn write_toml(file: &Path, value: &impl Serialize) -> Result<()> {
    write_private(file, &toml::to_string(value)?)
}

/// Replaces `file` with one that only its owner can read. A crash leaves the old file or the new.
pub fn write_private(file: &Path, text: &str) -> Result<()> {
    let write = || -> Result<()> {
        let folder = file.parent().context("it is in no folder")?;
        fs::create_dir_all(folder)?;
        let mut draft = tempfile::NamedTempFile::new_in(folder)?;
        draft.write_all(text.as_bytes())?;
        draft.as_file().sync_data()?;
        draft.persist(file)?;
        Ok(())
    };
    write().with_context(|| format!("cannot write {}", file.display()))
}

pub fn sync_folder(folder: &Path) -> Result<()> {
    File::open(folder).and_then(|opened| opened.sync_all()).with_context(|| format!("cannot sync {}", folder.display()))
}

/// Refuses unless `file` is missing, is empty, or holds a text that `can_be_made_again`. Other keys may be the only copy.
pub fn check_replaceable(file: &Path, can_be_made_again: impl FnOnce(&str) -> bool) -> Result<()> {
    let Ok(existing) = file.symlink_metadata() else { return Ok(()) };
    let text = existing.is_file().then(|| fs::read_to_string(file).ok()).flatten();
    ensure!(
        text.is_some_and(|text| text.is_empty() || can_be_made_again(&text)),
        "{} exists, and may hold keys that cannot be made again; choose another place, or move it away",
        file.display()
    );
    Ok(())
}

/// Keeps two commands from changing one cluster's files, or starting the same node, at once.
pub fn lock(dir: &Path) -> Result<File> {
    let locked = File::open(dir).and_then(|folder| folder.lock().map(|()| folder));
    locked.with_context(|| format!("cannot lock {}", dir.display()))
}
