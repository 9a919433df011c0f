//! The events that the log of scripts holds.

use std::ops::Range;
use std::sync::Arc;

use pactfs_job_api::scripts::{ArrayTask, ScriptAction, ScriptEnding, ScriptId, ScriptSpec};
use pactfs_types::delegation::{JobSecret, Warrant};
use pactfs_types::{Identity, NodeName};
use serde::{Deserialize, Serialize};

use super::dependencies::Awaited;

/// The events of one commit. Since format 4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ScriptBatch {
    pub at_ms: u64,
    pub events: Vec<ScriptEvent>,
}

/// Since format 4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ScriptEvent {
    /// `awaited` names only scripts that had not ended, so replaying it needs nothing that has been archived.
    Submitted {
        nonce: u64,
        submission: Arc<ScriptSubmission>,
        awaited: Awaited,
    },
    Acted {
        nonce: u64,
        action: ScriptAction,
        scripts: Vec<ScriptId>,
    },
    Started(ScriptId, RunGrant),
    /// `has_won` says that an atomic run's transaction has committed.
    Ended {
        script: ScriptId,
        ending: ScriptEnding,
        has_won: bool,
    },
    /// The ids up to this may have been given out in a history that a restore has undone.
    SkippedThrough(ScriptId),
}

/// One script, or one array of them. Only the place of its body ever changes. Since format 4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ScriptSubmission {
    /// That of its first script. The others follow on.
    pub id: ScriptId,
    pub submitter: Identity,
    pub spec: Arc<ScriptSpec>,
    /// Empty unless it is an array.
    pub indexes: Vec<u32>,
    pub body: BodyPlace,
    pub submitted_ms: u64,
    /// What each of its scripts counts towards the limits on the queue: 1, unless it is unusually large.
    pub weight: u64,
    /// A hash of the [shape](super::shape::Shape) of its scripts.
    pub shape: u64,
}

/// Where a script's body lies in the log. Since format 4.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct BodyPlace {
    pub segment: u64,
    pub offset: u64,
    pub bytes: u64,
}

/// To whom a run is given. Since format 4.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RunGrant {
    pub worker: NodeName,
    /// No other process of that worker is ever told to start it.
    pub process: u64,
    pub secret: JobSecret,
}

/// An event that is yet to commit.
pub(crate) struct DraftEvent {
    pub event: ScriptEvent,
    /// Set if it starts or ends a run.
    pub fence: Option<RunFence>,
}

pub(crate) struct RunFence {
    pub warrant: Warrant,
    pub is_atomic: bool,
}

impl From<ScriptEvent> for DraftEvent {
    fn from(event: ScriptEvent) -> Self {
        Self { event, fence: None }
    }
}

impl ScriptSubmission {
    pub fn is_called(&self, user: &str, name: &str) -> bool {
        self.submitter.name == user && self.spec.name == name
    }

    pub fn count(&self) -> u32 {
        self.indexes.len().max(1) as u32
    }

    pub fn range(&self) -> Range<ScriptId> {
        self.id..ScriptId(self.id.0 + u64::from(self.count()))
    }

    pub fn ids(&self) -> impl Iterator<Item = ScriptId> + use<> {
        (self.id.0..self.range().end.0).map(ScriptId)
    }

    pub fn task(&self, id: ScriptId) -> Option<ArrayTask> {
        let (&index_min, &index_max) = self.indexes.first().zip(self.indexes.last())?;
        let index = self.indexes[(id.0 - self.id.0) as usize];
        Some(ArrayTask { array: self.id, index, count: self.count(), index_min, index_max })
    }

    pub fn id_at(&self, index: u32) -> Option<ScriptId> {
        self.indexes.binary_search(&index).ok().map(|nth| ScriptId(self.id.0 + nth as u64))
    }
}
