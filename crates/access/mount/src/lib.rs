//! The filesystem as a folder, through FUSE. docs/guides/mount.md says what programs may expect of it.
//!
//! **It never changes a file behind the kernel.** A reader's node stands for one version. A file's writers share one live node,
//! which moves on to another version only as the kernel's pages are dropped. So all I/O can use the page cache.
//! One implementation serves every [`Scope`], since a
//! `Files` is either a client or a transaction.
//!
//! | module | owns |
//! |---|---|
//! | `session`, `hosted`, `isolation`, `janitor` | mounting, and leaving nothing mounted |
//! | `dispatch`, `call`, `kernel`, `listings`, `threads`, `processes` | FUSE's requests, and what the kernel may cache |
//! | `tenants`, `removed` | whose rights a request has |
//! | `tree`, `nodes`, `state`, `stats` | what the mount holds, and the numbers by which the kernel knows it |
//! | `names`, `own_folders`, `paths`, `changes`, `site_links` | names and attributes. The client answers most questions about them from its cache of leased folders |
//! | `opening`, `from_memory`, `open_file`, `opener`, `base`, `reading`, `read_ahead`, `spill` | open files, and what they read |
//! | `writing`, `appends`, `layer`, `parking`, `commits`, `restamping`, `written_files`, `losses`, `headroom`, `withdrawing`, `copying`, `upkeep`, `logs`, `log_copies` | what has yet to commit, and committing it |
//! | `live`, `overwrites`, `pages`, `page_notes`, `leases`, `tenure`, `recall_polls`, `locks`, `lock_table`, `lock_users`, `retried_locks`, `fences`, `wal` | taking turns with other clients |
//! | `door`, `following`, `parted_readers`, `moving`, `reloading` | system calls on our own mount, and moving a node on to a newer version |
//! | `shared_pages`, `sharing` | one copy of a large read-only file for all of a user's batch scripts |
//! | `snapshots` | `/.snapshots`, which is read-only |
//! | `data` | a second, read-only filesystem, which a worker serves to its tasks |
//! | `attributes`, `groups`, `fault` | stats, owners and errors as POSIX has them |
//! | `oversight`, `change_listener` | what a worker asks of a script's mount, for each step |
//! | `trouble` | calls that have failed through no fault of their program's |

mod acls;
mod appends;
mod attributes;
mod base;
mod call;
mod change_listener;
mod changes;
mod commits;
mod copying;
mod data;
mod dispatch;
mod door;
mod fault;
mod fences;
mod following;
mod from_memory;
mod groups;
mod headroom;
mod hosted;
mod isolation;
mod janitor;
mod kernel;
mod layer;
mod leases;
mod listings;
mod live;
mod lock_table;
mod lock_users;
mod locks;
mod log_copies;
mod logs;
mod long_listing;
mod losses;
mod moving;
mod names;
mod nodes;
mod open_file;
mod opener;
mod opening;
mod oversight;
mod overwrites;
mod own_folders;
mod page_notes;
mod pages;
mod parking;
mod parted_readers;
mod paths;
mod pinning;
mod processes;
mod read_ahead;
mod reading;
mod recall_polls;
mod reloading;
mod removed;
mod restamping;
mod retried_locks;
mod session;
mod shared_pages;
mod sharing;
mod site_links;
mod snapshots;
mod spill;
mod state;
mod stats;
mod tenants;
mod tenure;
mod threads;
mod tree;
mod trouble;
mod upkeep;
mod wal;
mod withdrawing;
mod writing;
mod written_files;

use pactfs_client::{Client, Files};

pub use crate::data::{DataMount, DataView, LinkRules, Viewer};
pub use crate::groups::{STAND_INS, groups_of_task_account};
pub use crate::hosted::HostedMount;
pub use crate::isolation::{bind_mount, isolate_mounts};
pub use crate::log_copies::LogCopy;
pub use crate::logs::LOG_FLAGS;
pub use crate::oversight::Oversight;
pub use crate::session::Mount;

/// What an everyday mount may remember.
#[derive(Clone, Copy)]
pub struct Caching {
    /// Whether it answers from folders that it holds under leases.
    pub leases: bool,
    /// Whether the kernel may keep a folder's name for a moment.
    pub folder_names: bool,
    /// Whether it keeps what it has read lately of larger files, for the other mounts of this process.
    pub shared_pieces: bool,
}

impl Default for Caching {
    fn default() -> Self {
        Self { leases: true, folder_names: true, shared_pieces: false }
    }
}

/// What a mount shows.
pub enum Scope {
    /// The filesystem as it is. Each change of names commits at once, and a file's writes when it is closed.
    Everyday(Client),
    /// The same for every account of this machine, with the rights of the user of its name. The key must act for any user.
    AllUsers(Client),
    /// The filesystem as one transaction sees it. Committing that is up to its owner.
    Transaction(Files),
}
