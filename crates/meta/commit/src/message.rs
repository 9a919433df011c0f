//! The protocol's messages, which pass between namenodes and arbiters. Each arrives with the process that sent it.

use std::time::Duration;

use bytes::Bytes;
use pactfs_types::namenodes::NamenodeList;
use pactfs_types::{Incarnation, NodeName, Position};
use serde::{Deserialize, Serialize};

use crate::log::Past;
use crate::view::ViewHistory;
use crate::{Epoch, Standing, Tail, View};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// From everyone to everyone. A non-member's is also its request for admission.
    Heartbeat {
        sequence: u64,
        hears_you: bool,
        /// This is the copy that takes the connection for heartbeats alone.
        is_express: bool,
        report: Box<PeerReport>,
    },

    Prepare {
        epoch: Epoch,
        position: Position,
        batch: Bytes,
        decided: Position,
    },
    /// A vote for every position up to `through`.
    Yes {
        epoch: Epoch,
        through: Position,
    },
    /// The sender was sent a batch, but lacks one before it.
    Gap {
        epoch: Epoch,
    },
    /// The sender will not vote in this view, or cannot install its log.
    No {
        epoch: Epoch,
    },
    Commit {
        epoch: Epoch,
        through: Position,
        /// How far the coordinator's own reads see. It is `None` until the coordinator serves clients.
        readable: Option<Position>,
    },

    /// "Is your promise still `epoch`?"
    Confirm {
        epoch: Epoch,
        round: u64,
    },
    Confirmed {
        epoch: Epoch,
        round: u64,
    },

    /// "Would you seal?" It changes nothing.
    Probe {
        attempt: u64,
    },
    /// `None` refuses.
    Probed {
        attempt: u64,
        answer: Option<Box<ProbeReply>>,
    },
    /// `standing` is the proposer's, so that a better log can send just what it lacks.
    Seal {
        epoch: Epoch,
        standing: Standing,
    },
    Sealed {
        epoch: Epoch,
        reply: Box<SealReply>,
    },
    /// Answers a SEAL or INSTALL below the sender's promise.
    Refused {
        promise: Epoch,
    },
    /// `to` is the incarnation that replied to SEAL. Only members get a tail.
    Install {
        view: Box<View>,
        to: Incarnation,
        tail: Option<Tail>,
    },
    Accepted {
        epoch: Epoch,
    },
    Active {
        view: Box<View>,
    },
    HeardActive {
        epoch: Epoch,
    },

    /// A SEAL whose proposer's list of namenodes is not of version 0. Since format 4.
    SealUnderList {
        epoch: Epoch,
        standing: Standing,
        list_version: u64,
    },
    /// The sender's list, for the driver, which owns the addresses. Since format 4.
    Namenodes(Box<NamenodeList>),
}

impl Message {
    pub(crate) fn seal(epoch: Epoch, standing: Standing, list_version: u64) -> Self {
        match list_version {
            0 => Self::Seal { epoch, standing },
            _ => Self::SealUnderList { epoch, standing, list_version },
        }
    }

    /// What a process with this version of the list takes it for. A SEAL under an earlier list is nothing: its proposer
    /// might count every namenode present, and miss those that have the commits.
    pub(crate) fn heard_under(self, our_version: u64) -> Option<Self> {
        let (message, their_version) = match self {
            Self::SealUnderList { epoch, standing, list_version } => (Self::Seal { epoch, standing }, list_version),
            Self::Seal { .. } => (self, 0),
            _ => return Some(self),
        };
        (their_version >= our_version).then_some(message)
    }

    /// Heartbeats also take a connection of their own, where they never queue behind batches.
    pub fn is_heartbeat(&self) -> bool {
        matches!(self, Self::Heartbeat { .. })
    }

    /// The copy of a heartbeat that takes that connection.
    pub fn express_copy(&self) -> Option<Self> {
        let Self::Heartbeat { sequence, hears_you, report, .. } = self else { return None };
        Some(Self::Heartbeat { sequence: *sequence, hears_you: *hears_you, is_express: true, report: report.clone() })
    }

    /// An arbiter only ever answers, and has no log to speak of.
    pub fn may_come_from_arbiter(&self) -> bool {
        match self {
            Self::Heartbeat { report, .. } => report.disk.is_none(),
            Self::Probed { answer, .. } => answer.as_ref().is_none_or(|answer| answer.report.disk.is_none()),
            Self::Sealed { reply, .. } => reply.disk.is_none(),
            Self::Confirmed { .. } | Self::Refused { .. } | Self::Accepted { .. } | Self::HeardActive { .. } => true,
            _ => false,
        }
    }
}

/// How a process is doing. It guides timing and choice; safety never rests on it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PeerReport {
    pub promise: Epoch,
    /// It is committing or changing the view, and should be left to it.
    pub is_leading: bool,
    /// The view in which it is coordinator and can commit.
    pub serving: Option<View>,
    /// `None` from an arbiter.
    pub disk: Option<DiskReport>,
    pub declared_lost: Option<NodeName>,
    /// The weight of all the batches that this process has fetched to catch up.
    pub learned_bytes: u64,
    /// The peers whose heartbeats keep coming late, or that have just fallen silent.
    pub stuttering: Vec<NodeName>,
    /// How many datanodes have lately reported to it, or asked it who the coordinator is.
    pub datanodes_in_touch: u32,
    /// The share of its time for which it has lately been held up.
    pub starvation: f32,
    /// How many datanodes have polled it for revocations in the last quarter of a minute, as all do that can.
    #[serde(with = "pactfs_types::format::Since::<9>")]
    pub datanodes_in_reach: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DiskReport {
    pub standing: Standing,
    pub past: Past,
    /// Another namenode has decided other batches in the place of its last ones.
    pub is_apart: bool,
    pub fitness: Fitness,
    pub damage: Option<Damage>,
    /// The age of its oldest write that is not yet durable.
    pub busy_for: Duration,
    /// The longest that its writes have lately taken, that one included.
    pub write_time: Duration,
}

/// The worst comes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Damage {
    /// That part goes once the store has flushed it.
    Log,
    Store,
    /// Its files are no longer where the next process would look for them.
    Removed,
}

/// Whether a namenode would make a good member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fitness {
    Fit,
    /// Only if the view would otherwise be too small.
    Slow,
    Full,
    /// Its store is being replaced by a checkpoint.
    Importing,
}

impl Fitness {
    pub fn can_write(self) -> bool {
        matches!(self, Self::Fit | Self::Slow)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeReply {
    pub history: ViewHistory,
    pub report: PeerReport,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SealReply {
    pub history: ViewHistory,
    /// `None` from an arbiter.
    pub disk: Option<DiskReport>,
    /// What the proposer lacks, if this log outranks its own and the proposer is not too far behind.
    pub tail: Option<Tail>,
}
