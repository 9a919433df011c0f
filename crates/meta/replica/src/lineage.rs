//! Fencing by lineage, which keeps apart namenodes whose logs have no common history.
//!
//! Every message between namenodes and arbiters says which filesystem its sender holds, and in which [`Era`]. Only those
//! of the receiver's own lineage reach the protocol, to which that is a partition that never heals. Otherwise the later
//! log would win, and overwrite the other:
//!
//! - Namenodes that were all started on empty disks would destroy a real disk that turns up afterwards.
//! - Restored namenodes would destroy the only record of what was committed after the backup. And two old ones could pick
//!   up the new epochs, and pass for the new coordinator's successors.
//!
//! A process that holds nothing, which is an arbiter or a namenode on an empty disk, joins the latest era that it hears
//! of. Any other namenode of an earlier era learns that it has been superseded.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Once, OnceLock};

use pactfs_commit::{Epoch, LogWrite, Mark, Splice, Tail};
use pactfs_host::Disk;
use pactfs_types::{Era, FilesystemId, Incarnation, NodeName, Position};
use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;

use crate::Config;
use crate::log::DiskLog;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Lineage {
    era: Era,
    /// `None` from an arbiter, and from a namenode that has applied nothing yet.
    filesystem: Option<FilesystemId>,
}

pub struct LineageFence {
    era: AtomicU64,
    filesystem: OnceLock<FilesystemId>,
    pub superseded_by: SetOnce<Era>,
    warning: Once,
}

impl LineageFence {
    pub fn new() -> Self {
        Self { era: 0.into(), filesystem: OnceLock::new(), superseded_by: SetOnce::new(), warning: Once::new() }
    }

    pub fn era(&self) -> Era {
        Era(self.era.load(Ordering::Relaxed))
    }

    pub fn lineage(&self) -> Lineage {
        Lineage { era: self.era(), filesystem: self.filesystem.get().copied() }
    }

    pub fn join(&self, era: Era) {
        self.era.fetch_max(era.0, Ordering::Relaxed);
    }

    /// Asks which filesystem the store holds, unless that is known.
    pub fn learn_filesystem(&self, ask: impl FnOnce() -> Option<FilesystemId>) {
        if self.filesystem.get().is_none()
            && let Some(filesystem) = ask()
        {
            _ = self.filesystem.set(filesystem);
        }
    }

    /// A namenode has spoken. An arbiter's word is not taken for a lineage.
    pub fn hear(&self, peer: NodeName, theirs: Lineage, is_blank: impl FnOnce() -> bool) {
        if theirs.era == self.era() && !self.admits(theirs) {
            self.warning.call_once(|| {
                tracing::error!(
                    %peer,
                    "ignoring a namenode that holds another filesystem; if one of us was started on an empty data \
                     folder by mistake, empty that folder again"
                );
            });
        } else if theirs.era > self.era() && is_blank() {
            tracing::info!(era = %theirs.era, "joining a filesystem that has been restored");
            self.join(theirs.era);
        } else if theirs.era > self.era() {
            _ = self.superseded_by.set(theirs.era);
        }
    }

    pub fn admits(&self, theirs: Lineage) -> bool {
        let ours = self.lineage();
        theirs.era == ours.era && theirs.filesystem.zip(ours.filesystem).is_none_or(|(theirs, ours)| theirs == ours)
    }
}

/// Writes the log of a store that a restore has left at `position`, as if a view had decided everything up to there.
/// Namenodes that are given the same `restore` have the same log, and can form a view without catching up. Blocks.
pub fn found_log(disk: Arc<dyn Disk>, position: Position, restore: u64) -> io::Result<()> {
    let epoch = Epoch { counter: position.era().start(), proposer: Incarnation(restore) };
    let tail = Tail { after: Mark { position, born: epoch }, entries: Vec::new() };
    let splice = Splice { log_epoch: epoch, tail, decided: position };
    DiskLog::open(disk, Position(0), &Config::default())?.write(&[LogWrite::Promise(epoch), LogWrite::Splice(splice)])
}
