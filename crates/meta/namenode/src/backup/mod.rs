//! Backing up the metadata and restoring it: a checkpoint of all rows, and a named snapshot that keeps its blocks.
//!
//! | module | runs on | owns |
//! |---|---|---|
//! | `exports` | the coordinator | the checkpoints that are being read into backups |
//! | `staging` | every namenode | loading a backup beside an empty filesystem, and changing over to it |
//! | `losses` | the coordinator | finding the files and snapshots whose blocks are gone |
//!
//! A restore begins a new [`Era`](pactfs_types::Era), which is what keeps old ids, tickets and namenodes out.

mod exports;
mod losses;
mod staging;

pub(crate) use exports::{Export, Exports};
pub(crate) use losses::find_losses;
pub(crate) use staging::Staging;
pub use staging::complete_restore;
