//! Reading and writing files that hold keys.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;

pub fn read_toml<T: DeserializeOwned>(file: &Path) -> Result<T> {
    let text = fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
    // The error's own display quotes the offending line, which may hold a key.
    toml::from_str(&text).map_err(|error| anyhow!("{} is not valid: {}", file.display(), error.message()))
}

/// As [`write_private`].
pub fn write_toml(file: &Path, value: &impl Serialize) -> Result<()> {
    write_private(file, &toml::to_string(value)?)
}

/// Durably replaces `file` with one that only its owner can read. A crash leaves the old file or the new.
pub fn write_private(file: &Path, text: &str) -> Result<()> {
    PrivateDraft::new(file, text)?.publish()
}

/// The two halves of [`write_private`], for a command that must know that it can write before it changes anything.
pub struct PrivateDraft {
    file: PathBuf,
    draft: NamedTempFile,
    /// How many of the folders above the file had to be made.
    new_folders: usize,
}

impl PrivateDraft {
    pub fn new(file: &Path, text: &str) -> Result<Self> {
        let make = || -> Result<Self> {
            let last = file.as_os_str().as_encoded_bytes().rsplit(|&byte| byte == b'/').next();
            ensure!(!matches!(last, Some(b"" | b"." | b"..")), "that is the name of a folder");
            let file = std::path::absolute(file)?;
            let folder = file.parent().context("it is in no folder")?;
            let new_folders = folder.ancestors().take_while(|folder| !folder.exists()).count();
            fs::create_dir_all(folder)?;
            match file.symlink_metadata() {
                Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error.into()),
                _ => Ok(Self { draft: NamedTempFile::new_in(folder)?, file, new_folders }),
            }
        };
        make().with_context(|| cannot_write(file))?.holding(text)
    }

    pub fn holding(self, text: &str) -> Result<Self> {
        let draft = self.draft.as_file();
        let written = draft.write_all_at(text.as_bytes(), 0).and_then(|()| draft.set_len(text.len() as u64));
        written.and_then(|()| draft.sync_data()).with_context(|| cannot_write(&self.file))?;
        Ok(self)
    }

    pub fn publish(self) -> Result<()> {
        let Self { file, draft, new_folders } = self;
        let named = draft.persist(&file).with_context(|| cannot_write(&file))?;
        let sync = |folder| match File::open(folder) {
            Ok(folder) => folder.sync_all(),
            // One may be allowed to write to a folder and not to open it.
            Err(_) => Ok(rustix::fs::syncfs(&named)?),
        };
        let synced = file.ancestors().skip(1).take(new_folders + 1).try_for_each(sync);
        synced.with_context(|| format!("cannot sync {}", file.display()))
    }
}

fn cannot_write(file: &Path) -> String {
    format!("cannot write {}", file.display())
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
