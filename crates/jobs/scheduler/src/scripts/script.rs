//! The states of one script, or one task of an array, and the rule for what follows the end of a run.

use std::time::Duration;

use pactfs_job_api::scripts::{
    KEPT_SIGNALS_MAX, ScriptAction, ScriptEnding, ScriptExit, ScriptId, ScriptSignal, ScriptState, ScriptVerdict,
};
use pactfs_types::NodeName;
use pactfs_types::format::Since;
use serde::{Deserialize, Serialize};

use super::dependencies::Milestones;
use super::events::RunGrant;

/// A script that brings its machine down must not go round the cluster for ever.
pub(crate) const LOSSES_MAX: u32 = 10;
const CONFLICTS_MAX: u32 = 100;
/// The pause after a loss or a conflict doubles each time.
const PAUSE_MS_MIN: u64 = 250;
const PAUSE_MS_MAX: u64 = 30_000;

/// Since format 4.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ScriptRecord {
    pub submission: ScriptId,
    pub state: ScriptState,
    pub is_held: bool,
    /// While it is completing: whether it is to run again. Otherwise it has been cancelled.
    pub is_requeuing: bool,
    /// It is also the number of its current run, or of its next.
    pub restarts: u32,
    pub losses: u32,
    conflicts: u32,
    /// Where a run was last lost.
    pub lost_on: Option<NodeName>,
    pause_end_ms: u64,
    /// That of its current or last run. It has none while it is pending.
    pub grant: Option<RunGrant>,
    pub started_ms: Option<u64>,
    pub ended_ms: Option<u64>,
    /// Of the last run that has ended.
    pub ending: ScriptEnding,
    /// The last that were meant for its current run, each with the nonce of its request.
    #[serde(with = "Since::<7>")]
    pub signals: Vec<(u64, ScriptSignal)>,
    /// The time limit that has replaced its spec's.
    #[serde(with = "Since::<8>")]
    pub changed_limit: Option<Option<Duration>>,
}

impl ScriptRecord {
    pub(super) fn new(submission: ScriptId, is_held: bool) -> Self {
        Self { submission, is_held, ..Self::default() }
    }

    /// A clock that has been set back ends the pause.
    pub(super) fn pause_end_ms(&self, now_ms: u64) -> Option<u64> {
        Some(self.pause_end_ms).filter(|&end_ms| end_ms <= now_ms + PAUSE_MS_MAX)
    }

    /// Whether it has a run whose warrant is good.
    pub fn is_running(&self) -> bool {
        matches!(self.state, ScriptState::Running | ScriptState::Completing)
    }

    pub fn milestones(&self) -> Milestones {
        let has_ended = self.state.is_final();
        let has_begun = self.state != ScriptState::Pending || self.restarts > 0;
        Milestones { has_begun, has_ended, has_failed: has_ended && self.state != ScriptState::Completed }
    }

    pub fn message(&self) -> &str {
        match &self.ending.verdict {
            ScriptVerdict::Failed(why) | ScriptVerdict::Conflicted(why) | ScriptVerdict::Lost(why) => why,
            _ => &self.ending.note,
        }
    }

    pub(super) fn act(&mut self, action: ScriptAction, nonce: u64) {
        match (action, self.state) {
            (ScriptAction::Cancel, ScriptState::Pending) => self.state = ScriptState::Cancelled,
            (ScriptAction::Cancel, _) | (ScriptAction::Requeue, ScriptState::Running) => {
                (self.state, self.is_requeuing) = (ScriptState::Completing, action == ScriptAction::Requeue);
            }
            (ScriptAction::Hold | ScriptAction::Release, _) => self.is_held = action == ScriptAction::Hold,
            (ScriptAction::Limit(limit), _) => self.changed_limit = Some(limit),
            (ScriptAction::KeptSignal(signal), ScriptState::Running | ScriptState::Completing) => {
                self.signals.drain(..self.signals.len().saturating_sub(KEPT_SIGNALS_MAX - 1));
                self.signals.push((nonce, signal));
            }
            _ => {}
        }
    }

    pub(super) fn start(&mut self, grant: RunGrant, at_ms: u64) {
        assert_eq!(self.state, ScriptState::Pending, "only a pending script starts");
        (self.state, self.grant, self.started_ms) = (ScriptState::Running, Some(grant), Some(at_ms));
    }

    pub(super) fn end_run(&mut self, mut ending: ScriptEnding, has_won: bool, may_requeue: bool, at_ms: u64) {
        assert!(self.is_running(), "a run ends once");
        self.signals = Vec::new();
        if has_won {
            (ending.verdict, ending.exit) = (ScriptVerdict::Exited, ScriptExit::default());
        }
        match ending.verdict {
            ScriptVerdict::Lost(_) => (self.losses, self.lost_on) = (self.losses + 1, self.grant.map(|it| it.worker)),
            ScriptVerdict::Conflicted(_) => self.conflicts += 1,
            _ => {}
        }
        if let Some(doublings) = (self.losses + self.conflicts).checked_sub(1) {
            self.pause_end_ms = at_ms + PAUSE_MS_MAX.min(PAUSE_MS_MIN << doublings.min(16));
        }
        let was_stopped = self.state == ScriptState::Completing && !has_won;
        self.state = match ending.verdict {
            _ if was_stopped && self.is_requeuing => ScriptState::Pending,
            _ if was_stopped => ScriptState::Cancelled,
            ScriptVerdict::Exited if ending.exit == ScriptExit::default() => ScriptState::Completed,
            ScriptVerdict::Undelivered => ScriptState::Pending,
            ScriptVerdict::Conflicted(_) if self.conflicts < CONFLICTS_MAX => ScriptState::Pending,
            ScriptVerdict::Stopped | ScriptVerdict::Lost(_) if may_requeue && self.losses < LOSSES_MAX => {
                ScriptState::Pending
            }
            ScriptVerdict::Stopped | ScriptVerdict::Lost(_) => ScriptState::NodeFail,
            ScriptVerdict::Exited | ScriptVerdict::Failed(_) | ScriptVerdict::Conflicted(_) => ScriptState::Failed,
            ScriptVerdict::TimedOut => ScriptState::Timeout,
            ScriptVerdict::OutOfMemory => ScriptState::OutOfMemory,
        };
        if self.state == ScriptState::Pending {
            (self.restarts, self.grant, self.started_ms) = (self.restarts + 1, None, None);
            ending = ScriptEnding { verdict: ending.verdict, ..ScriptEnding::default() };
        }
        self.ending = ending;
    }
}
