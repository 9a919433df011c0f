//! Confined access to a task's working folder, which guards against confused-deputy attacks and symlink races: the
//! worker reads it with the task's rights, and never leaves it.
//!
//! The worker may be root, and the same user's other tasks may still be changing the folder. So no path is checked and
//! then used. Each is opened by `openat2`, which refuses any link on the way, and then judged by its descriptor.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ffi::{OsStr, OsString};
use std::fs::{File, Metadata};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use pactfs_job_api::spec::{Glob, glob_parts};
use pactfs_transfer::LocalAccounts;
use pactfs_types::Error;
use pactfs_types::acl::{Acls, Permissions};
use pactfs_types::op::Kind;
use rustix::fs::{CWD, Dir, Mode, OFlags, ResolveFlags};

/// Each takes memory in the worker and in the coordinator until the commit.
const ENTRIES_MAX: usize = 100_000;

/// All of its functions block. An error that is the task's fault carries an [`Error`].
pub(crate) struct WorkingFolder {
    top: OwnedFd,
    pub account: Option<u32>,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum OutputEntry {
    Folder { mode: u16 },
    Link { target: String },
    File { bytes: u64 },
}

/// By path below the working folder, which puts each folder before what it holds.
pub(crate) type OutputEntries = BTreeMap<String, OutputEntry>;

impl WorkingFolder {
    pub fn open(path: &Path, account: Option<u32>) -> io::Result<Self> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let top = rustix::fs::openat(CWD, path, flags, Mode::empty()).map_err(|why| blame(".", why.into()))?;
        Ok(Self { top, account })
    }

    /// All that `outputs` names, with the folders above it and everything below it.
    pub fn find(&self, outputs: &[String]) -> io::Result<OutputEntries> {
        let _rights = self.account.map(AssumedAccount::assume).transpose()?;
        let mut entries = OutputEntries::new();
        for output in outputs {
            let mut unseen = self.expand(output)?.into_iter().map(into_text).collect::<io::Result<Vec<_>>>()?;
            if unseen.is_empty() {
                return Err(mistake(format!(
                    "`outputs` names {output}, and nothing in the working folder matches that"
                )));
            }
            for path in &unseen {
                path.match_indices('/').try_for_each(|(slash, _)| self.note(&path[..slash], &mut entries).map(drop))?;
            }
            while let Some(path) = unseen.pop() {
                if path.is_empty() || self.note(&path, &mut entries)? {
                    for name in self.list(path.as_ref())? {
                        unseen.push(into_text(Path::new(&path).join(name))?);
                    }
                }
            }
        }
        Ok(entries)
    }

    /// The files that `logs` name or that lie below what they name. It passes over whatever it cannot read, and stops once it has
    /// more than `files_max`.
    pub fn find_logs(&self, logs: &[String], files_max: usize) -> io::Result<BTreeSet<String>> {
        let _rights = self.account.map(AssumedAccount::assume).transpose()?;
        let mut unseen = VecDeque::from_iter(logs.iter().flat_map(|log| self.expand(log).unwrap_or_default()));
        let mut files = BTreeSet::new();
        for _ in 0..ENTRIES_MAX {
            let Some(path) = unseen.pop_front().filter(|_| files.len() <= files_max) else { break };
            match self.look(&path) {
                Ok(Some(found)) if found.is_file() => files.extend(into_text(path)),
                Ok(Some(found)) if found.is_dir() && unseen.len() < ENTRIES_MAX => {
                    unseen.extend(self.list(&path).into_iter().flatten().map(|name| path.join(name)));
                }
                _ => {}
            }
        }
        Ok(files)
    }

    pub fn open_file(&self, path: &str) -> io::Result<(File, Metadata)> {
        let _rights = self.account.map(AssumedAccount::assume).transpose()?;
        // It may have become a FIFO, and opening that must not wait.
        let file = self.open_below(path, OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY);
        let file = file.map_err(|why| blame(path, why))?;
        let metadata = file.metadata()?;
        if metadata.is_file() { Ok((file, metadata)) } else { Err(not_storable(path)) }
    }

    /// Whether it has the group that the task's new files get.
    pub fn has_usual_group(&self, found: &Metadata) -> io::Result<bool> {
        let own = self.account.unwrap_or_else(|| rustix::process::getegid().as_raw());
        Ok(found.gid() == own || found.gid() == rustix::fs::fstat(&self.top)?.st_gid)
    }

    /// Whether the folder has anything at this path, which must lead through no link.
    pub fn has(&self, path: &Path) -> bool {
        self.open_below(path, OFlags::PATH).is_ok()
    }

    /// Whether this absolute path leads, through no link, to a file that has not changed since that time of the wall clock.
    /// A folder's time says nothing of what lies below it.
    pub fn machine_had(&self, path: &Path, then: std::time::Duration) -> bool {
        let Ok(_rights) = self.account.map(AssumedAccount::assume).transpose() else { return false };
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let Ok(found) = rustix::fs::openat2(CWD, path, flags, Mode::empty(), ResolveFlags::NO_SYMLINKS) else {
            return false;
        };
        // Whole seconds allow for the kernel's coarse clock.
        File::from(found).metadata().is_ok_and(|found| !found.is_dir() && found.ctime() + 1 < then.as_secs() as i64)
    }

    /// The paths that one entry of `outputs` matches. As in a job's input, a name that exists means itself.
    fn expand(&self, output: &str) -> io::Result<Vec<PathBuf>> {
        let mut paths = vec![PathBuf::new()];
        for part in glob_parts(output) {
            let pattern = Glob::new(part).map_err(|why| mistake(format!("{output} is a mistaken glob: {why}")))?;
            let mut folders = std::mem::take(&mut paths);
            while let Some(folder) = folders.pop() {
                if !self.look(&folder)?.is_some_and(|found| found.is_dir()) {
                    continue;
                }
                if part != "**" && self.look(&folder.join(part))?.is_some() {
                    paths.push(folder.join(part));
                    continue;
                }
                let names = self.list(&folder)?.into_iter().filter(|name| pattern.matches(&name.to_string_lossy()));
                let matches = names.map(|name| folder.join(name));
                if part == "**" {
                    folders.extend(matches);
                    paths.push(folder);
                } else {
                    paths.extend(matches);
                }
            }
            paths.sort();
            paths.dedup();
        }
        if output.ends_with('/') || output.ends_with("/.") {
            // A link is never followed, and may stand for a folder.
            paths.retain(|path| !matches!(self.look(path), Ok(Some(found)) if !found.is_dir() && !found.is_symlink()));
        }
        Ok(paths)
    }

    /// Returns whether it is a folder.
    fn note(&self, path: &str, entries: &mut OutputEntries) -> io::Result<bool> {
        if let Some(known) = entries.get(path) {
            return Ok(matches!(known, OutputEntry::Folder { .. }));
        }
        if entries.len() == ENTRIES_MAX {
            return Err(mistake(format!("`outputs` match more than {ENTRIES_MAX} files; pack them with tar")));
        }
        let itself = self.open_below(path, OFlags::PATH).map_err(|why| blame(path, why))?;
        let entry = match itself.metadata()? {
            found if found.is_dir() => {
                // Other tasks may make the same folder, so it cannot be given an ACL afterwards.
                let read = LocalAccounts::by_number().acls_of(&itself, Kind::Dir, permissions(&found));
                let (mode, acls) = read.map_err(io::Error::other)?;
                let is_usual = self.has_usual_group(&found)?;
                OutputEntry::Folder {
                    mode: if is_usual { acls.plain_mode(mode) } else { mode_without_group(mode, &acls) },
                }
            }
            found if found.is_file() => OutputEntry::File { bytes: found.len() },
            found if found.is_symlink() => {
                let target = rustix::fs::readlinkat(&itself, c"", Vec::new())?.into_string();
                OutputEntry::Link { target: target.map_err(|_| mistake(format!("the link {path} is not in UTF-8")))? }
            }
            _ => return Err(not_storable(path)),
        };
        let is_folder = matches!(entry, OutputEntry::Folder { .. });
        entries.insert(path.to_owned(), entry);
        Ok(is_folder)
    }

    fn look(&self, path: &Path) -> io::Result<Option<Metadata>> {
        match self.open_below(path, OFlags::PATH) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            itself => itself.map_err(|why| blame(path, why))?.metadata().map(Some),
        }
    }

    fn list(&self, path: &Path) -> io::Result<Vec<OsString>> {
        let folder = self.open_below(path, OFlags::RDONLY | OFlags::DIRECTORY).map_err(|why| blame(path, why))?;
        let names = Dir::new(folder)?.map(|entry| Ok(OsStr::from_bytes(entry?.file_name().to_bytes()).to_owned()));
        names.filter(|name| !matches!(name, Ok(name) if name == "." || name == "..")).collect()
    }

    fn open_below(&self, path: impl AsRef<Path>, flags: OFlags) -> io::Result<File> {
        let (path, flags) = (or_dot(path.as_ref()), flags | OFlags::NOFOLLOW | OFlags::CLOEXEC);
        let confined = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
        Ok(rustix::fs::openat2(&self.top, path, flags, Mode::empty(), confined)?.into())
    }
}

/// Without the set-id and sticky bits.
pub(crate) fn permissions(metadata: &Metadata) -> u16 {
    (metadata.mode() & 0o777) as u16
}

/// For an output whose group cannot be stored.
pub(crate) fn mode_without_group(mode: u16, acls: &Acls) -> u16 {
    Permissions { owner: "", group: "", mode, acls }.mode_of_copy(None, &Acls::NONE)
}

/// While this lasts, one thread of a root process has only an account's rights to files. Only its filesystem ids
/// change, so the account still cannot signal it.
pub(crate) struct AssumedAccount;

impl AssumedAccount {
    pub fn assume(account: u32) -> io::Result<Self> {
        // Root needs no groups, so they are not given back.
        rustix::thread::set_thread_groups(&[])?;
        let rights = Self;
        // The second call says whether the first took effect.
        set_filesystem_ids(account);
        let is_assumed = set_filesystem_ids(account) == [account; 2];
        is_assumed.then_some(rights).ok_or_else(|| io::Error::other("cannot take a task's account"))
    }
}

impl Drop for AssumedAccount {
    fn drop(&mut self) {
        set_filesystem_ids(0);
    }
}

/// Returns the former ones.
fn set_filesystem_ids(id: u32) -> [u32; 2] {
    // SAFETY: these take an integer, and change only the calling thread.
    unsafe { [libc::setfsgid(id), libc::setfsuid(id)].map(|former| former as u32) }
}

fn or_dot(path: &Path) -> &Path {
    if path.as_os_str().is_empty() { Path::new(".") } else { path }
}

fn into_text(path: PathBuf) -> io::Result<String> {
    path.into_os_string().into_string().map_err(|path| mistake(format!("the name {} is not UTF-8", path.display())))
}

/// What a task can bring about is its own fault, and anything else is the worker's.
fn blame(path: impl AsRef<Path>, error: io::Error) -> io::Error {
    use libc::{EACCES, ELOOP, ENAMETOOLONG, ENOENT, ENOTDIR, ENXIO, EPERM, EWOULDBLOCK, EXDEV};
    match error.raw_os_error() {
        Some(EACCES | ELOOP | ENAMETOOLONG | ENOENT | ENOTDIR | ENXIO | EPERM | EWOULDBLOCK | EXDEV) => {
            mistake(format!("cannot collect {:.200} for `outputs`: {error}", or_dot(path.as_ref()).to_string_lossy()))
        }
        _ => error,
    }
}

fn not_storable(path: &str) -> io::Error {
    mistake(format!("{path} is a FIFO, a socket or a device, which `outputs` cannot store; remove it, or leave it out"))
}

fn mistake(message: String) -> io::Error {
    io::Error::other(Error::invalid(message))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn folder_made_by(script: &str) -> (tempfile::TempDir, WorkingFolder) {
        let dir = tempfile::tempdir().unwrap();
        assert!(std::process::Command::new("bash").args(["-ec", script]).current_dir(&dir).status().unwrap().success());
        let folder = WorkingFolder::open(dir.path(), None).unwrap();
        (dir, folder)
    }

    #[test]
    fn outputs_match_files_folders_and_globs_but_never_through_a_link() {
        let (_dir, folder) = folder_made_by(
            "mkdir -p a/b .cache odd; touch x.bam a/y.bam a/.rc a/b/z.bam .cache/w.bam '[1]' odd/$'\\xff'; ln -s a link; mkfifo pipe",
        );
        let find = |output: &str| match folder.find(&[output.to_owned()]) {
            Ok(entries) => Vec::from_iter(entries.into_keys()).join(" "),
            Err(error) => error.to_string(),
        };
        assert_eq!(find("*.bam"), "x.bam");
        assert_eq!(find("./a/"), "a a/.rc a/b a/b/z.bam a/y.bam");
        assert_eq!(find("*/*.bam"), "a a/y.bam");
        assert_eq!(find("**/*.bam"), "a a/b a/b/z.bam a/y.bam x.bam");
        assert_eq!(find("[1]"), "[1]");
        assert_eq!(find("link"), "link");
        for (output, says) in [("link/y.bam", "nothing"), ("*.vcf", "nothing"), ("p*", "FIFO"), ("odd", "UTF-8")] {
            assert!(find(output).contains(says), "{output}: {}", find(output));
        }
    }

    #[test]
    fn an_entry_with_a_final_slash_matches_no_file() {
        let (_dir, folder) = folder_made_by("mkdir a; touch a/x scratch; ln -s a link");
        assert_eq!(Vec::from_iter(folder.find(&["*/".to_owned()]).unwrap().into_keys()), ["a", "a/x", "link"]);
    }

    #[test]
    fn what_is_swapped_in_after_the_search_is_not_read() {
        let (_dir, folder) =
            folder_made_by("mkdir real; touch real/file; ln -s real folder; ln -s real/file file; mkfifo pipe");
        assert!(folder.open_file("real/file").is_ok());
        for swapped in ["folder/file", "file", "pipe", "../anything"] {
            assert!(folder.open_file(swapped).unwrap_err().downcast::<Error>().is_ok(), "{swapped}");
        }
    }
}
