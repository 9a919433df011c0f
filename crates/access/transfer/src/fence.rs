//! Fencing between exports from several machines to one shared folder, which cannot see each other's [turns](crate::turn).
//!
//! Each puts a token in its top before it takes its snapshot, and removes those in the folders above and below. It checks
//! its own token after writing a draft and before renaming that. So once an export has removed another's token and then
//! a folder's drafts, the other can put no file there, however long it was paused. A killed export holds nobody up.

use std::fs::File;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rustix::fs::{self, Mode, OFlags, Timespec, Timestamps};
use rustix::io::Errno;

use crate::drafts::{close_draft, create_draft, draft_name, remove_draft};

/// It is a draft's name, so an export removes those below its top as it does other leftovers.
pub const TOKEN_NAME: &str = ".pactfs-draft-0000000000000000";
const TAKEN_OVER: &str =
    "an export from another machine has taken over this folder; run this again once that has ended";

pub struct Fence {
    top: OwnedFd,
    /// None if we may not write in the top.
    token: Option<TokenId>,
}

/// The inode's number alone could be given to a later token.
#[derive(PartialEq, Eq)]
struct TokenId {
    inode: u64,
    made: std::time::SystemTime,
}

impl Fence {
    pub fn raise(top_path: &Path) -> Result<Self> {
        let top = OwnedFd::from(File::open(top_path)?);
        let token = unless_denied(keeping_attributes(&top, || {
            close_draft(create_draft(&top, TOKEN_NAME)?)?;
            let token = TokenId::of(&top, &draft_name(TOKEN_NAME))?.context(TAKEN_OVER)?;
            fs::renameat(&top, draft_name(TOKEN_NAME), &top, TOKEN_NAME)?;
            Ok(token)
        }))?;
        let fence = Self { top, token };
        for above in top_path.canonicalize()?.ancestors().skip(1) {
            unless_denied(remove_draft(&fs::open(above, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?, TOKEN_NAME))?;
        }
        Ok(fence)
    }

    pub fn check(&self) -> Result<()> {
        ensure!(self.token.is_none() || TokenId::of(&self.top, TOKEN_NAME)? == self.token, TAKEN_OVER);
        Ok(())
    }

    /// Fails if it has not stood until now.
    pub fn lower(&self) -> Result<()> {
        self.check()?;
        self.token.as_ref().map_or(Ok(()), |_| keeping_attributes(&self.top, || remove_draft(&self.top, TOKEN_NAME)))
    }
}

impl TokenId {
    /// It opens the file, since NFS answers a `stat` from its cache. Another user's token is closed to us.
    fn of(folder: &OwnedFd, name: &str) -> Result<Option<Self>> {
        let about = match fs::openat(folder, name, OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())
        {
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
    let is_opened = !mode.contains(Mode::RWXU) && fs::fchmod(folder, mode | Mode::RWXU).is_ok();
    let changed = change();
    if is_opened {
        fs::fchmod(folder, mode)?;
    }
    let times = Timestamps {
        last_access: Timespec { tv_sec: 0, tv_nsec: fs::UTIME_OMIT },
        last_modification: Timespec { tv_sec: before.st_mtime, tv_nsec: before.st_mtime_nsec as i64 },
    };
    unless_denied(fs::futimens(folder, &times).map_err(Into::into))?;
    changed
}

fn unless_denied<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if matches!(error.downcast_ref(), Some(&(Errno::ACCESS | Errno::PERM | Errno::ROFS))) => Ok(None),
        result => result.map(Some),
    }
}
