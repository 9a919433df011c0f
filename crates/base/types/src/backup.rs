//! The messages of backing up and restoring the metadata, which only an administrator may send. Each is safe to repeat.
//!
//! A backup is a [`Manifest`] and the pages of a checkpoint. Pages and cursors are only bytes to the administrator's
//! command, which carries them between the namenodes and a file.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::op::NamedSnapshot;
use crate::{Era, FilesystemId, Format, NodeName, Position};

/// What a backup is of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// That of its rows.
    pub format: Format,
    pub name: String,
    pub filesystem: FilesystemId,
    pub position: Position,
    pub created_ms: u64,
    pub files: u64,
    pub datanodes: Vec<NodeName>,
}

/// For the coordinator. The caller draws each `id` at random.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Takes a checkpoint, and holds it for as long as pages are asked for. Answered by `Begun`.
    Begin { id: u64, name: String },
    /// Answered by `Page`, or refused as expired after a failover or a long pause.
    Page { id: u64, cursor: Option<Bytes> },
    /// Keeps the checkpoint's blocks until `Delete`. Answered by `Done`.
    Keep { id: u64, manifest: Manifest },
    /// Answered by `Backups`.
    List,
    /// Answered by `Done`.
    Delete { name: String },
    /// Takes a step in the search for what a restored filesystem has lost. Answered by `Losses`.
    FindLosses { cursor: Option<Bytes> },
    /// Lets datanodes delete copies again. Answered by `Done`.
    FinishRestore,
}

/// For each namenode, coordinator or not. A restore is a two-phase commit of its own, which the caller coordinates.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RestoreRequest {
    /// Answered by `Holding`.
    Inspect,
    /// Begins to load a backup beside an empty filesystem, in place of any other that was being loaded.
    Begin { id: u64, manifest: Manifest, era: Era },
    /// Pages are numbered from 0.
    Page { id: u64, number: u64, page: Bytes },
    /// Makes the loaded backup durable, and ready to be served.
    Prepare { id: u64 },
    /// The namenode restarts on it. Others that are prepared do the same when they hear from that one.
    Commit { id: u64 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    Done,
    Begun(Manifest),
    Page { page: Bytes, next: Option<Bytes> },
    Backups(Vec<NamedSnapshot>),
    Losses { found: Losses, next: Option<Bytes> },
    Holding(Holding),
}

/// What one namenode has, and has heard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holding {
    pub filesystem: Option<FilesystemId>,
    pub era: Era,
    /// It has no file, and no block that a snapshot keeps.
    pub is_empty: bool,
    pub unfinished_restore: Option<Manifest>,
    /// The datanodes that have called since it started, whether or not they were refused.
    pub datanodes: Vec<(NodeName, DiskOrigin)>,
}

impl Holding {
    /// Whether this looks like a namenode of a cluster that has lost all of its metadata.
    pub fn awaits_restore(&self) -> bool {
        let is_foreign =
            |disk: &DiskOrigin| disk.era > self.era || disk.filesystem.or(self.filesystem) != self.filesystem;
        self.is_empty && self.era == Era(0) && self.datanodes.iter().any(|(_, disk)| is_foreign(disk))
    }
}

/// What is known of the filesystem to which a datanode's disk belongs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskOrigin {
    pub filesystem: Option<FilesystemId>,
    pub era: Era,
}

/// What one step has found. Blocks are lost if no datanode that is up has a copy.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Losses {
    /// The paths of files that have a lost block.
    pub files: Vec<String>,
    /// Named snapshots that have a lost block which no present file has. A later step may name one again.
    pub snapshots: Vec<String>,
}
