//! Backing up and restoring the metadata: what a backup holds, and the administrator's requests. Each is safe to repeat.
//!
//! A backup is a [`BackupManifest`] and every version of every row at one position.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::batch::{RowKey, RowValue};
use crate::op::Step;
use crate::{FilesystemId, Format, NodeName, Position};

/// Begins the name of the snapshot that keeps a backup's blocks.
pub const BACKUP_SNAPSHOT_PREFIX: &str = ".metadata-";

/// What a backup is of. Since format 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupManifest {
    /// That of its rows.
    pub format: Format,
    pub name: String,
    pub filesystem: FilesystemId,
    pub position: Position,
    pub created_ms: u64,
    pub files: u64,
}

impl BackupManifest {
    /// It has the position, so what a killed command has left is never in the way of the next.
    pub fn snapshot_name(&self) -> String {
        format!("{BACKUP_SNAPSHOT_PREFIX}{}@{}", self.name, self.position)
    }
}

/// The backup whose blocks this snapshot keeps, if it is one of those.
pub fn backup_of(snapshot: &str) -> Option<&str> {
    Some(snapshot.strip_prefix(BACKUP_SNAPSHOT_PREFIX)?.rsplit_once('@')?.0)
}

/// One version of a row. Current ones come first, by key, and then superseded ones, by their end and key. Since format 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupRow {
    pub key: RowKey,
    pub written: Position,
    pub end: BackupRowEnd,
    pub value: RowValue,
}

/// Since format 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackupRowEnd {
    Current,
    /// It is current, and its table keeps no history.
    Unversioned,
    SupersededAt(Position),
}

/// The caller draws each `id` at random. Since format 4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BackupRequest {
    /// Freezes the rows, for as long as they are asked for. Answered by `Begun`.
    Begin { id: u64, name: String },
    /// Answered by `Rows`, with none at the end. It is refused as expired after a failover or a long pause.
    Rows { id: u64, after: Option<(RowKey, BackupRowEnd)> },
    /// Makes the backup's snapshot. Answered by `Done`.
    Keep { id: u64, manifest: BackupManifest },
    /// Takes a step in the search for what an unfinished restore, or a pending rollback, lacks. Answered by `Losses` or `Waiting`.
    FindLosses { cursor: Option<Bytes> },
    /// Ends the restore of this backup, and commits `first` before any other write. Answered by `Done`.
    Finish { manifest: BackupManifest, first: Step },
    /// As the block manager's request of that name, and commits `first` before any other write. Since format 6.
    AcceptRollback { generation: u32, first: Step },
}

/// Loading a backup into a blank namenode. Since format 4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LoadRequest {
    /// Answered by `Holding`. The others are answered by `Done`.
    Inspect,
    /// Takes the place of any other load.
    Begin { id: u64, manifest: BackupManifest },
    /// They are numbered from 0.
    Rows { id: u64, number: u64, rows: Vec<BackupRow> },
    /// Nothing has changed before this. `count` is how many `Rows` there were.
    Commit { id: u64, count: u64 },
}

/// Since format 4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BackupResponse {
    Done,
    Begun(BackupManifest),
    Rows(Vec<BackupRow>),
    Waiting(String),
    Losses { found: RestoreLosses, next: Option<Bytes> },
    Holding(NamenodeHolding),
}

/// What one namenode has, and has heard. Since format 4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NamenodeHolding {
    /// Every namenode is running, and none has or has had a commit.
    pub are_all_blank: bool,
    /// The datanodes that have told it that their disks belong to a filesystem.
    pub datanodes: Vec<NodeName>,
    pub last_restore: Option<Restore>,
}

/// Since format 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    pub manifest: BackupManifest,
    pub stage: RestoreStage,
}

/// Since format 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreStage {
    /// No coordinator has served it.
    Loaded,
    /// It can be read. Writes wait, and no block is deleted.
    Unfinished,
    Finished,
}

/// What one step has found. A block is lost if the datanodes that are up cannot supply it. Since format 4.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RestoreLosses {
    /// The paths of files that have a lost block. The next step may begin with the last again.
    pub files: Vec<String>,
    /// Named snapshots that have a lost block. A later step may name one again.
    pub snapshots: Vec<String>,
    pub datanodes_down: Vec<NodeName>,
}
