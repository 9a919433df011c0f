//! The types that every part of pactfs shares: ids, paths, errors, tickets and messages. Nothing here does I/O.

#![forbid(unsafe_code)]

pub mod accounts;
pub mod acl;
mod answer;
pub mod audit;
mod backoff;
pub mod batch;
pub mod block_manager;
pub mod checksum;
pub mod coding;
pub mod config;
mod conflict;
pub mod coordinator;
pub mod datanode;
pub mod delegation;
pub mod drafts;
mod error;
pub mod figures;
pub mod file_map;
pub mod file_pins;
pub mod file_ranges;
pub mod folder_leases;
pub mod format;
mod grant;
pub mod history;
mod identity;
mod ids;
mod kind;
pub mod metadata_backup;
pub mod namenodes;
pub mod objects;
pub mod op;
pub mod open_files;
mod path;
pub mod quota;
pub mod routes;
pub mod schedules;
pub mod site;
mod small_bytes;
pub mod snapshots;
pub mod ticket;
pub mod tokens;
pub mod units;
pub mod used_rows;
pub mod wire;

pub use backoff::Backoff;
pub use conflict::{Conflict, Read, TaskLabel, Writer};
pub use error::{Error, ErrorKind, Result};
pub use format::{Format, Formats};
pub use identity::{Identity, KeyGeneration, Role, User};
pub use ids::{BlockId, CopyId, FilesystemId, Incarnation, InodeId, NodeName, Position, Reign, SessionId, TxnId};
pub use path::{FsPath, NAME_BYTES_MAX, PATH_BYTES_MAX, check_name};
pub use small_bytes::SmallBytes;
