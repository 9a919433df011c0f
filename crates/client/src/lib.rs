//! The client library of pactfs.
//!
//! [`Files`] has every operation on files. There are three ways to get one, and code written against it serves all:
//!
//! - a [`Client`] is a `Files` on which each call is a transaction of its own, run again after a conflict;
//! - a [`Transaction`] is a `Files` whose changes appear together when it commits;
//! - [`Files::join`] takes part in a transaction that another process owns, as under `pactfs run` or in a task.
//!
//! ```no_run
//! # async fn example() -> pactfs_types::Result<()> {
//! use pactfs_client::{Client, ClientConfig, Options};
//! use pactfs_types::FsPath;
//!
//! let client = Client::connect(&ClientConfig::load("client.toml")?, Options::default())?;
//! let (draft, report): (FsPath, FsPath) = ("/draft".parse()?, "/report".parse()?);
//! client.put(&draft, "all is well".into()).await?;
//!
//! let (draft, report) = (&draft, &report);
//! client
//!     .transact(|txn| async move {
//!         let text = txn.read(draft).await?;
//!         txn.append(report, text).await?;
//!         txn.remove(draft).await
//!     })
//!     .await?;
//! client.close().await;
//! # Ok(()) }
//! ```
//!
//! Round trips are most of what a small transaction costs. [`Change`] puts many operations and their bytes into one,
//! [`Transaction::commit_with`] adds the commit to it, and [`Files::read_many`] gathers many ranges at once.
//!
//! A client rides out a failover by itself, open transactions included. After an error whose kind
//! [ends the transaction](pactfs_types::ErrorKind::ends_transaction), only `Unknown` leaves it possible that it
//! committed; ask [`Client::outcome`]. Any future of this library may be dropped at any time: its operation then
//! happens wholly or not at all.

mod backend;
mod blocks;
mod change;
mod client;
mod cluster;
mod codec;
mod config;
mod datanodes;
mod driver;
mod fetch;
mod files;
mod footprint;
mod join;
mod paces;
mod pinned;
mod proven;
mod race;
mod read;
mod reader;
mod request_log;
mod session;
mod side_reads;
mod tickets;
mod transaction;
mod upload;
mod watcher;
mod window;

pub use change::{Change, Staged, Stager};
pub use client::Client;
pub use config::{
    CLUSTER_VARIABLE, ClientConfig, Options, TRANSACTION_CLUSTER_VARIABLE, TRANSACTION_VARIABLE, check_joinable,
};
pub use files::{FileRange, Files, TO_THE_END};
pub use footprint::{Aspect, Deed, Footprint, Look};
pub use join::{Commands, Courier, JOIN_VERSION, Settler, Sharing};
pub use pinned::PinnedFile;
pub use reader::Reader;
pub use transaction::Transaction;
