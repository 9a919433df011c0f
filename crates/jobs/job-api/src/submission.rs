//! Packaging a job for submission: the text of its spec, and a *bundle* of the local files that it ships to its tasks.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::{fs, io};

use bytes::Bytes;
use pactfs_types::{Error, PATH_BYTES_MAX, Result, wire};
use serde::{Deserialize, Serialize};

use crate::spec::{Mistake, Spec};

/// A bundle travels in one request.
const BUNDLE_BYTES_MAX: u64 = 60 << 20;

/// Each attempt makes them all, which cannot be interrupted.
const BUNDLE_ENTRIES_MAX: usize = 20_000;
const BUNDLE_VALUES_MAX: usize = 16 * BUNDLE_ENTRIES_MAX;

/// Ends the name of an entry that only stands for its folder. Since format 7.
pub const EMPTY_FOLDER: &str = "/.pactfs-empty-folder";

/// A checked spec, with the local files that it ships.
pub struct Submission {
    name: String,
    /// What to call the spec in messages.
    origin: String,
    pub(crate) text: String,
    /// Empty if nothing is shipped.
    pub(crate) bundle: Bytes,
    pub(crate) again: bool,
}

/// Files by their path below a task's working folder.
pub type Bundle = BTreeMap<String, ShippedFile>;

#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub struct ShippedFile {
    pub executable: bool,
    pub content: Bytes,
}

/// Each comes before those within it. It is an error if the bundle has too much to be unpacked.
pub fn folders_of(bundle: &Bundle) -> Result<BTreeSet<&str>> {
    let mut folders = BTreeSet::new();
    for name in bundle.keys() {
        if name.len() > PATH_BYTES_MAX {
            return Err(Error::invalid(format!("cannot ship {name:.200}..., whose path is too long")));
        }
        _ = name.rmatch_indices('/').all(|(slash, _)| folders.insert(&name[..slash]));
        if bundle.len() + folders.len() > BUNDLE_ENTRIES_MAX {
            return Err(Error::invalid(format!(
                "a job ships at most {BUNDLE_ENTRIES_MAX} files and folders; pack them with tar"
            )));
        }
    }
    Ok(folders)
}

/// The encoded `bundle` as a release before format 7 would have packed it. If it is malformed, its job's workers will say so.
pub fn without_empty_folders(bundle: &Bytes) -> Bytes {
    let Ok((mut files, _)) = wire::decode_within::<Bundle>(bundle, BUNDLE_VALUES_MAX) else { return bundle.clone() };
    match files.extract_if(.., |name, _| name.ends_with(EMPTY_FOLDER)).count() {
        0 => bundle.clone(),
        _ if files.is_empty() => Bytes::new(),
        _ => wire::encode(&files),
    }
}

impl Submission {
    pub fn load(spec_file: &Path) -> Result<Self> {
        let origin = spec_file.display().to_string();
        let bytes = fs::read(spec_file).map_err(|why| Error::invalid(format!("cannot read {origin}: {why}")))?;
        let text = String::from_utf8(bytes).map_err(|error| {
            let before = &error.as_bytes()[..error.utf8_error().valid_up_to()];
            let line = before.split(|&byte| byte == b'\n').count() as u32;
            let message = "this is not UTF-8, but perhaps UTF-16 or Latin-1; save the spec as UTF-8".to_owned();
            explain(&origin, Mistake { line, message })
        })?;
        Self::new(origin, text, spec_file.parent().unwrap_or(Path::new(".")))
    }

    /// The spec's `files` are relative to `folder`.
    pub fn parse(text: &str, folder: &Path) -> Result<Self> {
        Self::new("the spec".to_owned(), text.to_owned(), folder)
    }

    /// With `again`, it makes a new job if the one that has its name has ended, however that was.
    pub fn again(self, again: bool) -> Self {
        Self { again, ..self }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    fn new(origin: String, text: String, folder: &Path) -> Result<Self> {
        let (spec, lines) = Spec::parse(&text).map_err(|mistake| explain(&origin, mistake))?;
        let mut packer = Packer::default();
        for (file, line) in lines.files {
            let path = folder.join(&file);
            let name = path.file_name().map(|name| name.to_string_lossy().into_owned());
            let packed =
                name.ok_or_else(|| io::Error::other("it has no name")).and_then(|name| packer.add(&path, name));
            packed.map_err(|why| explain(&origin, Mistake { line, message: format!("cannot ship {file}: {why}") }))?;
        }
        folders_of(&packer.bundle).map_err(|why| Error::invalid(format!("{origin}: {why}")))?;
        let bundle = if packer.bundle.is_empty() { Bytes::new() } else { wire::encode(&packer.bundle) };
        Ok(Self { name: spec.name, origin, text, bundle, again: false })
    }

    pub(crate) fn explain(&self, mistake: Mistake) -> Error {
        explain(&self.origin, mistake)
    }
}

fn explain(origin: &str, mistake: Mistake) -> Error {
    Error::invalid(format!("{origin}, line {}: {}", mistake.line, mistake.message))
}

#[derive(Default)]
struct Packer {
    bundle: Bundle,
    bytes: u64,
}

impl Packer {
    /// Adds a file, or a folder with all that it holds.
    fn add(&mut self, path: &Path, name: String) -> io::Result<()> {
        let metadata = fs::metadata(path)?;
        if metadata.is_dir() {
            let entries = fs::read_dir(path)?.collect::<io::Result<Vec<_>>>()?;
            if entries.is_empty() {
                self.bundle
                    .insert(format!("{name}{EMPTY_FOLDER}"), ShippedFile { executable: false, content: Bytes::new() });
            }
            return entries.into_iter().try_for_each(|entry| match entry.file_name().to_str() {
                Some(below) => self.add(&entry.path(), format!("{name}/{below}")),
                None => Err(io::Error::other(format!("the name of {:?} is not UTF-8; pack it with tar", entry.path()))),
            });
        }
        if !self.bundle.contains_key(&name) {
            self.bytes += metadata.len() + name.len() as u64;
        }
        if self.bytes > BUNDLE_BYTES_MAX {
            return Err(io::Error::other(
                "a job ships at most 60MiB; `pactfs put` it, and have the task `pactfs get` it",
            ));
        }
        let file =
            ShippedFile { executable: metadata.permissions().mode() & 0o100 != 0, content: fs::read(path)?.into() };
        if self.bundle.get(&name).is_some_and(|other| *other != file) {
            return Err(io::Error::other(format!("a different file is also called {name}")));
        }
        self.bundle.insert(name, file);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn submission(folder: &Path, files: &str) -> Result<Submission> {
        Submission::parse(&format!("name='a'\ninput=['/a']\noutput='/b'\n[map]\ncommand='x'\nfiles={files}"), folder)
    }

    #[test]
    fn a_spec_in_utf16_is_named_as_such() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, b"\xff\xfen\0").unwrap();
        let message = Submission::load(file.path()).err().unwrap().message;
        assert!(message.contains("line 1") && message.contains("UTF-16"), "{message}");
    }

    #[test]
    fn files_and_folders_are_shipped_under_their_last_name() {
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir_all(folder.path().join("src/lib")).unwrap();
        for (file, content) in [("src/run", "1"), ("src/lib/util", "2"), ("run", "3")] {
            fs::write(folder.path().join(file), content).unwrap();
        }
        let shipped = submission(folder.path(), "['src/run', 'src/lib', 'src/run']").unwrap();
        assert!(wire::decode::<Bundle>(&shipped.bundle).unwrap().keys().eq(["lib/util", "run"]));

        for (files, says) in [("['run', 'src/run']", "also called run"), ("['gone']", "cannot ship gone")] {
            let message = submission(folder.path(), files).err().unwrap().message;
            assert!(message.contains("line 6") && message.contains(says), "{message}");
        }
    }
}
