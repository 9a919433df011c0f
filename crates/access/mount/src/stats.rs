//! Asking the cluster what a path leads to, which every tree that a mount shows does alike.

use pactfs_types::op::{Answer, Fields, Op, Stat, Step, StepResult};
use pactfs_types::{ErrorKind, FsPath};

use crate::fault::{FuseError, Result};

pub const STICKY_AND_OPEN: u16 = 0o1002;

/// The kernel is told no version, so a transaction that looks a file up does not conflict with those that overwrite it.
pub fn stat_op(path: &FsPath) -> Op {
    Op::StatFields { path: path.clone(), follow: false, fields: Fields::Posix }
}

/// The kernel follows links itself, so it must not be shown one that the cluster would refuse to follow: a stranger's, in
/// a folder where anybody can plant one. These steps' results tell [`shows_planting`].
pub fn planting_probes(link: &FsPath) -> Vec<Step> {
    vec![
        vec![stat_op(&link.parent().unwrap_or_else(FsPath::root))],
        vec![Op::StatFields { path: link.clone(), follow: true, fields: Fields::Basic }],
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
