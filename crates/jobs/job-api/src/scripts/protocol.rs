//! What users ask the scheduler about scripts. Every request may be repeated.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::spec::{ScriptBody, ScriptId, ScriptRef, ScriptSignal, ScriptSpec};
use super::status::{ScriptFilter, ScriptStatus};
use super::terminal::{Exchange, Exchanged};
use crate::report::SchedulerStatus;

/// A `nonce` tells a repeat from a new request. Since format 4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ScriptRequest {
    /// Answered by `Submitted`, once that is durable.
    Submit { spec: Box<ScriptSpec>, body: ScriptBody, nonce: u64 },
    /// Answered by `Listed`.
    List { filter: ScriptFilter, page: Option<ScriptPage> },
    /// Answered by `Acted`, once that is durable.
    Act { filter: ScriptFilter, action: ScriptAction, nonce: u64 },
    /// About a script that has not ended. Answered by `Body`.
    Body(ScriptRef),
    /// Answered by `Overview`.
    Overview,
    /// Answered by `Listed`: a few that run, that wait, that have just ended, and that have lately failed.
    Sample,
    /// Only from the script's owner, or from its run. Answered by `Exchanged`. Since format 8.
    Exchange(Exchange),
}

/// Since format 4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ScriptResponse {
    Submitted(ScriptId),
    /// A script may come again on a later page, which is then the newer.
    Listed {
        scripts: Vec<ScriptStatus>,
        next: Option<ScriptPage>,
    },
    /// How many scripts passed the filter, ended ones too.
    Acted(u64),
    Body(ScriptBody),
    Overview(Box<SchedulerStatus>),
    /// Since format 8.
    Exchanged(Exchanged),
}

/// It leaves alone a script in whose state it means nothing. Since format 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScriptAction {
    Cancel,
    /// Before format 7 it is sent only once, and is lost if the scheduler loses touch with the worker just then.
    Signal(ScriptSignal),
    Hold,
    Release,
    /// Stops a running script, and runs it again.
    Requeue,
    /// What the scheduler makes of `Signal`. It is kept with the run, and sent again whenever its worker enrols. Since format 7.
    KeptSignal(ScriptSignal),
    /// Gives it another time limit, or none. Since format 8.
    Limit(Option<Duration>),
}

/// Where a listing goes on. Since format 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScriptPage {
    /// Among the scripts that the scheduler has in memory, from this one.
    Recent(ScriptId),
    /// In the history, from this segment.
    History(u64),
}
