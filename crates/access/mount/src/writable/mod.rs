//! The read-write FUSE filesystem, which serves both an everyday mount and a mounted transaction.
//!
//! The kernel names files by number, and the cluster by path. So every step that we send begins with an `Op::Expect`,
//! which checks that its path still leads to the file that the kernel means. What we remember of names can therefore be
//! out of date, but it can never direct a change to the wrong file.
//!
//! A request passes down through these modules:
//!
//! | module | owns |
//! |---|---|
//! | `mount` | starting and ending the mount |
//! | `dispatch` | which thread answers a request |
//! | `all_users`, `tenants` | on a mount for all users: whose rights a request has, and so whose copy of the rest answers it |
//! | `kernel`, `transfers`, `listings` | FUSE's requests, its handles, and what the kernel may cache |
//! | `reservations` | opening a file that others keep replacing |
//! | `names` | looking up, making, moving and removing names |
//! | `xattrs` | extended attributes |
//! | `file` | opening, reading, writing and closing files |
//! | `tree`, `nodes` | the state of the whole mount, and the numbers by which the kernel knows files |
//! | `file_state`, `pending_writes`, `overlay` | the state of one file: the version that it reads, and what it has yet to commit |

pub mod all_users;
pub mod dispatch;
pub mod file;
pub mod file_state;
pub mod kernel;
pub mod listings;
pub mod mount;
pub mod names;
pub mod nodes;
pub mod overlay;
pub mod pending_writes;
pub mod reservations;
pub mod tenants;
pub mod transfers;
pub mod tree;
pub mod xattrs;
