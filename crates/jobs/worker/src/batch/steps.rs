//! The worker's verdict on each of a run's steps. A program's exit code does not prove that its writes were saved.
//!
//! A step fails if the run's mount has lost or refused anything while it ran. We cannot tell whose write that was, so the steps
//! beside it fail too, as the run itself will.
//!
//! A *visitor* is a step that was started from a login node. Its script never learns how it ended. So an atomic run commits only if
//! each visitor that has changed anything has succeeded. One that has only looked may end as it likes.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use pactfs_client::Sharing;
use pactfs_mount::{HostedMount, Oversight};
use pactfs_types::{Error, Result};
use parking_lot::Mutex;
use rustix::process::Pid;
use tokio::sync::SetOnce;

use crate::error::{AttemptError, AttemptResult};
use crate::supervisor::procfs;

/// Parents that were read at different times could form a loop.
const ANCESTORS_MAX: usize = 1024;
const SPOILED: &str = "a step from a login node had made changes, and then failed or was cut short";

#[derive(Default)]
pub(super) struct Steps {
    mount: OnceLock<Oversight>,
    /// Whether each has changed anything, by the process from which all of its others descend.
    visitors: Mutex<BTreeMap<i32, bool>>,
    is_spoiled: SetOnce<()>,
}

impl Steps {
    /// An atomic run also has its transaction's `sharing`.
    pub fn oversee(self: &Arc<Self>, mount: &HostedMount, sharing: Option<&Sharing>) {
        let mount = self.mount.get_or_init(|| mount.oversight());
        if let Some(sharing) = sharing {
            let steps = Arc::downgrade(self);
            let listener = move |thread| steps.upgrade().iter().for_each(|steps| steps.note_change(thread));
            mount.on_change(listener.clone());
            sharing.on_change(listener);
        }
    }

    /// Gives what [`end`](Self::end) needs.
    pub fn begin(&self, visitor: Option<i32>) -> u64 {
        self.visitors.lock().extend(visitor.map(|process| (process, false)));
        self.failures().0
    }

    pub async fn end(&self, process: Option<i32>, failures_before: u64, has_succeeded: bool) -> Result<()> {
        if let Some(mount) = self.mount.get().filter(|_| has_succeeded) {
            mount.commit_closed_files().await;
        }
        let (failures, last) = self.failures();
        let has_lost_writes = has_succeeded && failures > failures_before;
        let has_changed = process.and_then(|process| self.visitors.lock().remove(&process)) == Some(true);
        if has_changed && (has_lost_writes || !has_succeeded) {
            _ = self.is_spoiled.set(());
            return Err(Error::invalid("this step had made changes in its job's transaction, so that job fails too"));
        }
        if has_lost_writes { Err(Error::invalid(format!("the step's work may not be saved: {last}"))) } else { Ok(()) }
    }

    /// Resolves once the run can no longer commit.
    pub async fn spoiled(&self) -> AttemptError {
        self.is_spoiled.wait().await;
        AttemptError::Failed(SPOILED.to_owned())
    }

    /// Call it when the run's processes have gone. A visitor that never told of its end was killed.
    pub fn check_visitors(&self) -> AttemptResult<()> {
        let is_spoiled = self.is_spoiled.initialized() || self.visitors.lock().values().any(|&has_changed| has_changed);
        if is_spoiled { Err(AttemptError::Failed(SPOILED.to_owned())) } else { Ok(()) }
    }

    fn failures(&self) -> (u64, String) {
        self.mount.get().map(Oversight::failures).unwrap_or_default()
    }

    fn note_change(&self, thread: u32) {
        if self.visitors.lock().values().all(|&has_changed| has_changed) {
            return;
        }
        let parent = |&process: &i32| Some(procfs::stat(Pid::from_raw(process)?)?.parent);
        for ancestor in std::iter::successors(Some(thread as i32), parent).take(ANCESTORS_MAX) {
            self.visitors.lock().entry(ancestor).and_modify(|has_changed| *has_changed = true);
        }
    }
}
