//! Fencing between exports from several machines to one shared folder, which cannot see each other's [turns](crate::turn).
//!
//! An export renames a file only below a token of its own that is older than its snapshot, and it checks that token after
//! writing the draft. It also removes others' tokens in the folders above and below. So once an export has removed another's
//! token and then a folder's drafts, the other can put no file there, however long it was paused.
//!
//! One token in the top covers all. If the top is closed to us, a first pass changes nothing, and puts tokens where they
//! will be needed. The next pass takes a new snapshot.
//!
//! A token in a top says where its export has its turn. If we have a turn there too, that export has ended, and its token
//! may be passed over. Of any other, nobody can tell whether it was killed or is paused.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Read, Write};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustix::fs::{self, AtFlags, Mode, OFlags, Timespec, Timestamps};
use rustix::io::Errno;

use crate::drafts::{PRIVATE, close_draft, create_draft, draft_name, remove_draft};
use crate::local::{CAUTIOUS, LocalTree};
use crate::tree::split;
use crate::turn::place_of_turns;

/// It is a draft's name, so an export removes those below its top as it does other leftovers.
const TOKEN_NAME: &str = ".pactfs-draft-0000000000000000";
const TAKEN_OVER: &str =
    "an export from another machine has taken over this folder; run this again once that has ended";

pub struct Fence {
    tree: LocalTree,
    top_path: PathBuf,
    state: Mutex<FenceState>,
}

#[derive(Default)]
struct FenceState {
    /// By the path of their folders.
    tokens: BTreeMap<String, TokenId>,
    /// Whether one of them is newer than the snapshot.
    has_grown: bool,
}

impl FenceState {
    fn covering<'a>(&self, folder: &'a str) -> Option<(&'a str, TokenId)> {
        upwards(folder).find_map(|path| Some((path, *self.tokens.get(path)?)))
    }
}

/// The inode's number alone could be given to a later token.
#[derive(Clone, Copy, PartialEq, Eq)]
struct TokenId {
    inode: u64,
    made: std::time::SystemTime,
}

impl Fence {
    pub fn raise(tree: &LocalTree, top_path: &Path) -> Result<Self> {
        let fence = Self { tree: tree.clone(), top_path: top_path.canonicalize()?, state: Mutex::default() };
        fence.extend_to("")?;
        Ok(fence)
    }

    /// Comes before each snapshot.
    pub fn begin_pass(&self) -> Result<()> {
        self.state.lock().has_grown = false;
        self.top_path.ancestors().skip(1).try_for_each(|above| self.stop_export_to(above))
    }

    /// Whether this pass must change nothing more, and be followed by another.
    pub fn has_grown(&self) -> bool {
        self.state.lock().has_grown
    }

    /// Sees that a token covers the folder, unless we may not write there.
    pub fn extend_to(&self, folder: &str) -> Result<()> {
        let mut state = self.state.lock();
        if state.covering(folder).is_some() {
            return Ok(());
        }
        // The highest covers most. One in another's folder would change its time for good, so that must be the very folder.
        for path in Vec::from_iter(upwards(folder)).into_iter().rev() {
            let opened = self.tree.open_folder(path)?;
            let is_ours = fs::fstat(&opened)?.st_uid == rustix::process::geteuid().as_raw();
            if (is_ours || path == folder)
                && let Some(token) =
                    unless_denied(keeping_attributes(&opened, || TokenId::plant(&opened, path.is_empty())))?
            {
                state.tokens.insert(path.to_owned(), token);
                state.has_grown = true;
                break;
            }
        }
        Ok(())
    }

    /// Whether it is a token of ours, or one in the top that we could not replace, and need not.
    pub fn may_stay(&self, folder: &str, name: &str) -> bool {
        let has_ended = || folder.is_empty() && self.tree.open_folder("").is_ok_and(|top| has_ended(&top));
        name == TOKEN_NAME && (self.state.lock().tokens.contains_key(folder) || has_ended())
    }

    /// Fails if the folder's token has gone.
    pub fn check(&self, folder: &str) -> Result<()> {
        let Some((path, token)) = self.state.lock().covering(folder) else { return Ok(()) };
        ensure!(TokenId::of(&self.tree.reach_folder(path)?, TOKEN_NAME)? == Some(token), TAKEN_OVER);
        Ok(())
    }

    /// Also fails if it has none.
    pub fn check_for_rename(&self, folder: &str) -> Result<()> {
        let is_covered = self.state.lock().covering(folder).is_some();
        ensure!(is_covered, "another user's export has a {TOKEN_NAME} in its folder; once that has ended, remove it");
        self.check(folder)
    }

    /// Fails if it has not stood until now.
    pub fn lower(&self) -> Result<()> {
        let remove = |path: &String| {
            // By now it has its original's mode, which may keep us out.
            let folder = self.tree.reach_folder(path)?;
            keeping_attributes(&folder, || self.check(path).and_then(|()| remove_draft(&folder, TOKEN_NAME)))
        };
        let paths = Vec::from_iter(self.state.lock().tokens.keys().cloned());
        Vec::from_iter(paths.iter().map(remove)).into_iter().collect()
    }

    /// Removes the token of a folder above the top.
    fn stop_export_to(&self, above: &Path) -> Result<()> {
        let token = above.join(TOKEN_NAME);
        // NFS answers a `stat` from its cache, so the removal is always tried.
        let by_path = fs::open(above, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        if unless_denied(remove_draft(&by_path, TOKEN_NAME))?.is_some() {
            return Ok(());
        }
        let Ok(theirs) = token.symlink_metadata() else { return Ok(()) };
        if let Ok(folder) = File::open(above).map(OwnedFd::from)
            && (unless_denied(keeping_attributes(&folder, || remove_draft(&folder, TOKEN_NAME)))?.is_some()
                || has_ended(&folder))
        {
            return Ok(());
        }
        let top = fs::fstat(self.tree.open_folder("")?)?;
        // Anybody can make such a file in /tmp, so it counts only if its owner could write in the top.
        let could_write = [0, top.st_uid].contains(&theirs.uid()) || top.st_mode & 0o022 != 0;
        ensure!(
            !could_write,
            "another user's export to {} runs on another machine, or was killed, and could undo this one; once it has \
             ended, have them run it again or remove {}",
            above.display(),
            token.display()
        );
        Ok(())
    }
}

/// Whether the token in this folder, which is our top or above it, is of an export that would have kept us from our turn.
fn has_ended(folder: &OwnedFd) -> bool {
    let read = |place: String| {
        let (token, mut said) = (File::from(fs::openat(folder, TOKEN_NAME, CAUTIOUS, Mode::empty())?), String::new());
        token.take(place.len() as u64 + 1).read_to_string(&mut said)?;
        anyhow::Ok(said == place)
    };
    place_of_turns(folder).and_then(read).unwrap_or(false)
}

/// A folder's path, and then those above it as far as the top.
fn upwards(folder: &str) -> impl Iterator<Item = &str> {
    std::iter::successors(Some(folder), |path| (!path.is_empty()).then(|| split(path).0))
}

impl TokenId {
    fn plant(folder: &OwnedFd, is_top: bool) -> Result<Self> {
        let mut file = create_draft(folder, TOKEN_NAME)?;
        // It fences as well if it is empty or private, as on a full disk.
        if is_top && let Ok(place) = place_of_turns(folder) {
            _ = file.write_all(place.as_bytes());
            _ = fs::fchmod(&file, PRIVATE | Mode::RGRP | Mode::ROTH);
        }
        _ = close_draft(file);
        let draft = draft_name(TOKEN_NAME);
        let token = Self::of(folder, &draft)?.context(TAKEN_OVER)?;
        fs::renameat(folder, &draft, folder, TOKEN_NAME).inspect_err(|_| _ = remove_draft(folder, &draft))?;
        Ok(token)
    }

    /// It opens the file, since NFS answers a `stat` from its cache. Another user's token may be closed to us.
    fn of(folder: &OwnedFd, name: &str) -> Result<Option<Self>> {
        let about = match fs::openat(folder, name, CAUTIOUS, Mode::empty()) {
            Err(Errno::NOENT | Errno::ACCESS | Errno::STALE) => return Ok(None),
            opened => File::from(opened?).metadata()?,
        };
        Ok(Some(Self { inode: about.ino(), made: about.modified()? }))
    }
}

/// Changes a folder's names whatever its mode, and leaves its mode and time as they were, if it is ours.
fn keeping_attributes<T>(folder: &impl AsFd, change: impl FnOnce() -> Result<T>) -> Result<T> {
    let before = fs::fstat(folder)?;
    let mode = Mode::from_raw_mode(before.st_mode);
    // The descriptor may be one of `O_PATH`.
    let itself = format!("/proc/self/fd/{}", folder.as_fd().as_raw_fd());
    let is_opened = !mode.contains(Mode::RWXU) && fs::chmod(&itself, mode | Mode::RWXU).is_ok();
    let changed = change();
    if is_opened {
        fs::chmod(&itself, mode)?;
    }
    let times = Timestamps {
        last_access: Timespec { tv_sec: 0, tv_nsec: fs::UTIME_OMIT },
        last_modification: Timespec { tv_sec: before.st_mtime, tv_nsec: before.st_mtime_nsec as i64 },
    };
    unless_denied(fs::utimensat(fs::CWD, &itself, &times, AtFlags::empty()).map_err(Into::into))?;
    changed
}

fn unless_denied<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if matches!(error.downcast_ref(), Some(&(Errno::ACCESS | Errno::PERM | Errno::ROFS))) => Ok(None),
        result => result.map(Some),
    }
}
