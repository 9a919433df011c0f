//! The Rust client of pactfs, a distributed filesystem with ACID transactions.
//!
//! ```no_run
//! use pactfs_client::{Client, ClientConfig, Options};
//! use pactfs_types::{FsPath, Result};
//!
//! #[tokio::main]
//! async fn main() -> Result<()> {
//!     let client = Client::connect(&ClientConfig::load("client.toml")?, Options::default())?;
//!     let draft: &FsPath = &"/draft".parse()?;
//!     let report: &FsPath = &"/report".parse()?;
//!
//!     // A call on the client is a transaction of its own.
//!     client.put(draft, "all is well\n".into()).await?;
//!
//!     // These three calls commit together. After a conflict the closure runs again.
//!     client
//!         .transact(|txn| async move {
//!             let text = txn.read(draft).await?;
//!             txn.append(report, text).await?;
//!             txn.remove(draft).await
//!         })
//!         .await?;
//!
//!     client.close().await;
//!     Ok(())
//! }
//! ```
//!
//! # Where to start
//!
//! [`Files`] has every operation on files. There are three ways to get one, and the same code works with all three:
//!
//! - A [`Client`] is a `Files` on which each call is a transaction of its own, retried after a conflict.
//! - A [`Transaction`] is a `Files` that reads one snapshot, and whose changes appear together when it commits.
//! - [`Files::join`] takes part in a transaction that another process owns, as under `pactfs run` or in a task.
//!
//! To stream a large file, read it with [`Files::reader`] and write it with [`Change::stager`].
//!
//! Round trips are most of what a small transaction costs. [`Change`] puts many operations and their bytes into one
//! request, [`Transaction::commit_with`] adds the commit to that request, and [`Files::read_many`] reads many ranges at
//! once.
//!
//! # Failures
//!
//! A client rides out a failover by itself, and its open transactions carry on. Some errors [end the
//! transaction](pactfs_types::ErrorKind::ends_transaction). After those it has not committed, unless the error's kind
//! is `Unknown`. In that case, ask [`Client::outcome`].
//!
//! Any future of this library may be dropped at any time. Its operation then happens wholly or not at all.

// Only `join::protocol` and `join::descriptors` need it.
#![deny(unsafe_code)]

// The layers, from the top. Each imports only those after it, which tests/layers.rs checks.
//   api    the public types
//   join   several processes in one transaction
//   txn    sessions, transactions, and their replay after a failover
//   data   file bytes on their way to and from datanodes
//   link   connections, retries and failure detection
mod api;
mod config;
mod data;
mod join;
mod link;
mod sorting;
mod spool;
mod txn;

pub use api::backend::Answered;
pub use api::change::{Change, Staged, Stager};
pub use api::client::Client;
pub use api::diff::{Difference, Method, SnapshotDiff};
pub use api::file_pins::{FilePin, PinnedVersion};
pub use api::files::Files;
pub use api::lister::{ListedPage, Lister};
pub use api::looks::{Aspect, Look};
pub use api::open_files::LockHolder;
pub use api::pinned::PinnedFile;
pub use api::reader::Reader;
pub use api::tracked::{EarlierRound, Shown, TrackedSnapshot};
pub use api::transaction::{Commands, Transaction};
pub use config::{
    CLUSTER_VARIABLE, ClientConfig, Options, SCRIPT_CLUSTER_VARIABLE, SCRIPT_VARIABLE, TRANSACTION_CLUSTER_VARIABLE,
    TRANSACTION_VARIABLE,
};
pub use data::folder_view::opening::CachedFile;
pub use data::range::{FileRange, TO_THE_END};
pub use join::courier::Courier;
pub use join::protocol::JOIN_VERSION;
// For a worker's other socket, which also serves programs that it does not trust.
pub use join::settlers::Settler;
pub use join::sharing::Sharing;
#[doc(hidden)]
pub use join::{
    descriptors::WaryListener,
    protocol::{JoinConnection, ShortPath},
};
pub use sorting::{Sorted, Sorter};
pub use spool::{Spool, SpooledPage};
pub use txn::driver::CommitCheck;
pub use txn::file_pins::ChangedFiles;
pub use txn::named_cluster::{check_joinable, check_script_names_no_other_cluster};
pub use txn::run_fence::{RUN_VARIABLE, TROUBLE_VARIABLE, report_last_error, reported_trouble, run_fence};
pub use txn::waits::WaitMeter;
