//! The words that every part of pactfs shares: ids, paths, errors, tickets and messages. Nothing here does I/O.

pub mod batch;
pub mod checksum;
pub mod config;
mod conflict;
pub mod coordinator;
pub mod datanode;
mod error;
pub mod figures;
mod identity;
mod ids;
pub mod keeper;
pub mod op;
mod path;
mod small_bytes;
pub mod ticket;
pub mod wire;

pub use conflict::{Conflict, Read, TaskLabel, Writer};
pub use error::{Error, ErrorKind, Result};
pub use identity::{Identity, Role, User};
pub use ids::{BlockId, CopyId, FilesystemId, Incarnation, InodeId, NodeName, Position, Reign, SessionId, TxnId};
pub use path::{FsPath, NAME_BYTES_MAX, PATH_BYTES_MAX, check_name};
pub use small_bytes::SmallBytes;
