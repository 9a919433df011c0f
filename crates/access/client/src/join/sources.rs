//! The paths from which participants have read or copied bytes.

use std::collections::BTreeSet;

use pactfs_types::FsPath;
use pactfs_types::op::Op;
use parking_lot::Mutex;

use super::protocol::JoinAction;

/// Participants are not trusted with our memory. Beyond this, any file may have been read.
const PATHS_MAX: usize = 1024;

#[derive(Default)]
pub struct Sources(Mutex<BTreeSet<FsPath>>);

impl Sources {
    pub fn note(&self, action: &JoinAction) {
        let note_op = |op: &Op| {
            if let Op::Clone { from, .. } | Op::CloneRange { from, .. } = op {
                self.add(from);
            }
        };
        match action {
            JoinAction::Read(ranges) => ranges.iter().for_each(|range| self.add(&range.path)),
            JoinAction::Run(steps) => steps.iter().flatten().for_each(note_op),
            JoinAction::Apply { ops, .. } => ops.iter().for_each(note_op),
            _ => {}
        }
    }

    fn add(&self, path: &FsPath) {
        let mut paths = self.0.lock();
        if paths.len() < PATHS_MAX && !paths.contains(path) {
            paths.insert(path.clone());
        }
    }

    /// Nothing if there were too many.
    pub fn all(&self) -> Option<Vec<FsPath>> {
        Some(Vec::from_iter(self.0.lock().iter().cloned())).filter(|paths| paths.len() < PATHS_MAX)
    }
}
