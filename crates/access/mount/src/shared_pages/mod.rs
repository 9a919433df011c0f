//! One copy of a reference in memory, for all of a user's batch scripts on a worker.
//!
//! Each script has a mount of its own, so that its writes and locks have its own fence. The kernel caches by mount. So a worker also
//! serves a hidden, read-only mount with one file for each version, and a script's descriptor reads and maps that by *FUSE
//! passthrough*. The script still opens, pins and locks the file on its own mount, with its own rights.
//!
//! Such a descriptor cannot follow an append, be reloaded by a lock, or share a writer's pages. So only a large file that nobody may
//! write is opened so, and if that grows after all, a read at the end fails.
//! It takes Linux 6.9 and root, and otherwise each mount has its own pages.

mod hidden;
mod version;

use std::os::fd::OwnedFd;
use std::sync::{Arc, OnceLock};

use fuser::{BackingId, FileHandle, FopenFlags, ReplyOpen};
use tokio::sync::OnceCell;

pub use self::hidden::HiddenMount;
use self::version::SharedVersion;
pub use self::version::{Sharer, SharersMount};

/// What a mount needs in order to share.
pub struct Sharing {
    pub user: String,
    pub device: Arc<OnceLock<OwnedFd>>,
}

/// The kernel lets a node's open files all have pages of its own, or all pass through to one backing file. So its first reader decides.
pub type SharedPages = Arc<OnceCell<Option<Arc<Backing>>>>;

/// The kernel's number for a file of the hidden mount.
pub struct Backing {
    pub id: u32,
    /// It gives the number up when it is dropped.
    pub owner: OnceLock<BackingId>,
    pub version: Arc<SharedVersion>,
}

impl Drop for Backing {
    fn drop(&mut self) {
        self.version.forget_idle_sharers();
    }
}

pub fn send_opened(reply: ReplyOpen, handle: FileHandle, backing: &Backing) {
    // SAFETY: the number is of this connection, and has no other owner.
    let owner = backing.owner.get_or_init(|| unsafe { reply.wrap_backing(backing.id) });
    reply.opened_passthrough(handle, FopenFlags::empty(), owner);
}
