//! What today's permissions let participants do at the paths that they read in named snapshots.
//!
//! A snapshot never changes, but who may read in it does. Each path is probed before its first use, so a change that comes
//! later shows when the same probe is repeated.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_types::op::{Detail, Op, Rights, Step, StepResult};
use pactfs_types::used_rows::{ReadRow, USED_ROWS_BYTES_MAX, digest};
use pactfs_types::{FsPath, Result};
use parking_lot::Mutex;

use super::protocol::JoinAction;
use crate::data::pending_step::PendingStep;
use crate::txn::owned::OwnedTxn;

const PATHS_AT_ONCE: usize = 48;
const PROBE_STEPS: usize = 5;

/// The steps that tell what may be done at `path`, and at what it leads to if it is a link.
pub fn rights_probe(path: &FsPath) -> [Step; PROBE_STEPS] {
    let check = |read, execute| Op::CheckRights {
        path: path.clone(),
        rights: Rights { read, write: false, execute, own: false },
    };
    let stat = Op::Stat { path: path.clone(), follow: false };
    let read = Op::Locate { path: path.clone(), offset: 0, length: 0 };
    let list = Op::List { path: path.clone(), after: None, limit: 1, detail: Detail::Names };
    [stat, check(true, false), check(false, true), read, list].map(|op| vec![op])
}

/// Sums up the answers to a [`rights_probe`].
pub fn rights_digest(answers: &[StepResult]) -> Result<u64> {
    match answers.iter().filter_map(|it| it.as_ref().err()).find(|error| error.kind.ends_transaction()) {
        Some(error) => Err(error.clone()),
        None => Ok(digest(&Vec::from_iter(answers.iter().map(|it| it.as_ref().err().map(|error| error.kind))))),
    }
}

#[derive(Default)]
pub struct SnapshotRights(Mutex<Record>);

#[derive(Default)]
struct Record {
    rights: BTreeMap<(String, FsPath), u64>,
    bytes: usize,
}

impl SnapshotRights {
    /// Call it before `action` is run in `txn`, which reads that snapshot.
    pub async fn note(&self, snapshot: &str, txn: &OwnedTxn, action: &JoinAction) -> Result<()> {
        let paths = match action {
            JoinAction::Read(ranges) => BTreeSet::from_iter(ranges.iter().map(|range| &range.path)),
            JoinAction::Run(steps) => steps.iter().flatten().filter_map(path_read).collect(),
            _ => return Ok(()),
        };
        let mut keys = Vec::from_iter(paths.into_iter().map(|path| (snapshot.to_owned(), path.clone())));
        {
            let record = self.0.lock();
            keys.retain(|key| record.bytes <= USED_ROWS_BYTES_MAX && !record.rights.contains_key(key));
        }
        for keys in keys.chunks(PATHS_AT_ONCE) {
            let steps = keys.iter().flat_map(|(_, path)| rights_probe(path)).map(PendingStep::from).collect();
            let answers = txn.driver.results(txn.driver.queue(steps).await?).await?;
            let mut record = self.0.lock();
            for (key, answers) in keys.iter().zip(answers.chunks(PROBE_STEPS)) {
                record.bytes += size_of::<ReadRow>() + key.0.len() + key.1.as_str().len();
                record.rights.entry(key.clone()).or_insert(rights_digest(answers)?);
            }
        }
        Ok(())
    }

    /// Nothing if they were too many.
    pub fn rows(&self) -> Option<Vec<ReadRow>> {
        let record = self.0.lock();
        let rows = record.rights.iter().map(|((snapshot, path), &rights)| ReadRow::SnapshotRights {
            snapshot: snapshot.clone(),
            path: path.clone(),
            rights,
        });
        (record.bytes <= USED_ROWS_BYTES_MAX).then(|| rows.collect())
    }
}

fn path_read(op: &Op) -> Option<&FsPath> {
    match op {
        Op::Stat { path, .. }
        | Op::StatFields { path, .. }
        | Op::List { path, .. }
        | Op::Locate { path, .. }
        | Op::ReadNote { path }
        | Op::ReadXattrs { path }
        | Op::CheckRights { path, .. }
        | Op::Hold { path }
        | Op::HoldFolder { path }
        | Op::DeadEnd { path }
        | Op::Totals { path } => Some(path),
        _ => None,
    }
}
