//! The filesystem as a folder, through FUSE. docs/guides/mount.md says what programs may expect of it.
//!
//! One implementation serves both [`Scope`]s, since a `Files` is either a client or a transaction. The kernel names
//! files by number and the cluster by path, so every step begins with an `Op::Expect` that its path still leads to the
//! file that is meant. What we remember of names can therefore be out of date, but never misdirect a change.
//!
//! | module | owns |
//! |---|---|
//! | `session`, `isolation`, `janitor` | mounting, and leaving nothing mounted |
//! | `dispatch` | which thread answers a request |
//! | `kernel`, `transfers`, `listings` | FUSE's requests, handles, and what the kernel may cache |
//! | `page_cache` | keeping the kernel's pages and size of a file true while others change it |
//! | `write_order` | keeping a transaction's pages from being filled without its writes |
//! | `tenure` | keeping others from changing a file while its pages may be stored to |
//! | `delivery`, `calls` | reads into a mapping, and finding out what call a thread is making |
//! | `tree`, `nodes` | names, and the numbers by which the kernel knows them |
//! | `file`, `draft`, `stores`, `spill`, `read_ahead` | open files: what they read, and what they have yet to commit |
//! | `reservations` | following a path that others keep changing |
//! | `data` | a second, read-only filesystem, which a worker serves to its tasks |
//! | `attributes`, `fault` | stats, owners and errors as POSIX has them |

mod attributes;
mod calls;
mod data;
mod delivery;
mod dispatch;
mod draft;
mod fault;
mod file;
mod isolation;
mod janitor;
mod kernel;
mod listings;
mod nodes;
mod page_cache;
mod read_ahead;
mod reservations;
mod session;
mod spill;
mod stores;
mod tenure;
mod transfers;
mod tree;
mod write_order;

use pactfs_client::{Client, Files};

pub use crate::data::{DataMount, DataView, Viewer};
pub use crate::isolation::isolate_mounts;
pub use crate::session::Mount;

/// What a mount shows.
pub enum Scope {
    /// The filesystem as it is. Each change of names commits at once, and a file's writes when it is closed.
    Everyday(Client),
    /// The filesystem as one transaction sees it. Committing that is up to its owner.
    Transaction(Files),
}
