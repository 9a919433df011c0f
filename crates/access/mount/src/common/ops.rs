//! Helpers that build the operations which every kind of mount sends, and read their answers.

use pactfs_types::op::{Answer, Kind, Op, Stat, Step, StepResult};
use pactfs_types::{ErrorKind, FsPath, InodeId, Position, TxnId};

use super::error::{FuseError, Result};

pub const STICKY_AND_OPEN: u16 = 0o1002;

pub fn stat_op(path: &FsPath) -> Op {
    Op::Stat { path: path.clone(), follow: false }
}

/// The kernel follows links itself, so it must not be shown one that the cluster would refuse to follow: a stranger's,
/// in a folder where anybody can plant one. These steps' results tell [`shows_planting`].
pub fn planting_probes(link: &FsPath) -> Vec<Step> {
    vec![
        vec![stat_op(&link.parent().unwrap_or_else(FsPath::root))],
        vec![Op::Stat { path: link.clone(), follow: true }],
    ]
}

pub fn shows_planting(mut results: Vec<StepResult>) -> bool {
    let is_refused = matches!(results.pop(), Some(Err(error)) if error.kind == ErrorKind::Denied);
    let folder = results.pop().and_then(|answers| last_stat(answers.ok()?).ok());
    is_refused && folder.is_none_or(|folder| folder.mode & STICKY_AND_OPEN == STICKY_AND_OPEN)
}

pub fn last_stat(answers: Vec<Answer>) -> Result<Stat> {
    let mut stats =
        answers.into_iter().filter_map(|answer| if let Answer::Stat(stat) = answer { Some(stat) } else { None });
    stats.next_back().ok_or(FuseError::IO)
}

/// The kind of the new inode, if `op` makes one.
pub fn kind_made(op: &Op) -> Option<Kind> {
    match op {
        Op::Create { .. } => Some(Kind::File),
        Op::Mkdir { .. } => Some(Kind::Dir),
        Op::Symlink { .. } => Some(Kind::Symlink),
        Op::Mknod { kind, .. } => Some(*kind),
        _ => None,
    }
}

/// Stands for something that `txn` made, and that went before we had heard of it. No path leads to its inode, so every
/// use of it fails as stale.
pub fn vanished(txn: TxnId, kind: Kind) -> Stat {
    Stat {
        inode: InodeId { txn, index: u32::MAX },
        kind,
        size: 0,
        mode: 0,
        owner: String::new(),
        group: String::new(),
        copies: 0,
        target: None,
        mtime_ns: 0,
        ctime_ns: 0,
        atime_ns: 0,
        links: 1,
        has_later_times: false,
        changed: Position(0),
    }
}
