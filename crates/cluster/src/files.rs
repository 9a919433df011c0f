//! Reading and writing files that hold keys.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, anyhow};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn read_toml<T: DeserializeOwned>(file: &Path) -> Result<T> {
    let text = fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
    // The error's own display quotes the offending line, which may hold a key.
    toml::from_str(&text).map_err(|error| anyhow!("{} is not valid: {}", file.display(), error.message()))
}

/// Replaces `file` with one that only its owner can read. A crash leaves the old file or the new.
/// The new name is durable once [`sync_folder`] has returned.
pub fn write_toml(file: &Path, value: &impl Serialize) -> Result<()> {
    let write = || -> Result<()> {
        let folder = file.parent().context("it is in no folder")?;
        fs::create_dir_all(folder)?;
        let mut draft = tempfile::NamedTempFile::new_in(folder)?;
        draft.write_all(toml::to_string(value)?.as_bytes())?;
        draft.as_file().sync_data()?;
        draft.persist(file)?;
        Ok(())
    };
    write().with_context(|| format!("cannot write {}", file.display()))
}

pub fn sync_folder(folder: &Path) -> Result<()> {
    File::open(folder).and_then(|opened| opened.sync_all()).with_context(|| format!("cannot sync {}", folder.display()))
}
