//! The names of the processes that take part, and the protocol's timeouts. No guarantee depends on any of these times.

use std::time::Duration;

use pactfs_types::NodeName;
use pactfs_types::config::Address;
use pactfs_types::namenodes::NamenodeList;

/// The roster, without its addresses.
#[derive(Clone, Debug, Default)]
pub struct Names {
    pub namenodes: Vec<NodeName>,
    pub arbiters: Vec<NodeName>,
    /// As in [`NamenodeList`].
    pub version: u64,
    pub barred: Vec<NodeName>,
}

impl Names {
    pub fn of(list: &NamenodeList, arbiters: &[Address]) -> Self {
        Self {
            namenodes: list.names().collect(),
            arbiters: arbiters.iter().map(|arbiter| arbiter.name).collect(),
            version: list.version,
            barred: list.barred.clone(),
        }
    }

    pub fn may_be_member(&self, name: NodeName) -> bool {
        self.namenodes.contains(&name) && !self.barred.contains(&name)
    }

    pub fn all(&self) -> impl Iterator<Item = NodeName> + use<'_> {
        self.namenodes.iter().chain(&self.arbiters).copied()
    }
}

#[derive(Clone, Debug)]
pub struct Settings {
    /// How often the driver sends [`crate::Event::Tick`].
    pub tick: Duration,
    pub heartbeat: Duration,
    /// A peer that is silent for this long is given up.
    pub silence: Duration,
    /// The same, if all miss it and heartbeats have been punctual. It is most of the stall when a process is paused.
    pub calm_silence: Option<Duration>,
    /// An unanswered message is sent again after this long.
    pub resend: Duration,
    /// Each namenode gives those before it this long to take over.
    pub stagger: Duration,
    /// For the next answer to SEAL or INSTALL, from a process that we could do without. It doubles while rounds time out.
    pub round_timeout: Duration,
    /// A view or a round that has waited this long for disks that it cannot do without is given up anyway.
    pub vote_timeout: Duration,
    /// A member that lacks what two others have held for this long is evicted, unless they have been slow themselves.
    pub stall: Duration,
    /// A member is behind once it lacks a batch that two others have held for this long.
    pub lag_grace: Duration,
    /// A member that has been behind for this much longer than it has not is evicted as slow.
    pub lag_limit: Duration,
    /// How long a namenode must stay reachable after its second recent eviction. Each further one doubles it.
    pub readmission: Duration,
    pub readmission_max: Duration,
    /// How often the coordinator works out how far to slow down for a namenode that is catching up.
    pub yield_round: Duration,
    /// The longest that it holds a batch back for that.
    pub yield_max: Duration,
    /// Prepared batches that are not yet decided. One batch may always be.
    pub in_flight_bytes: usize,
    /// Decided batches kept in memory. A namenode that lacks no more than half of them can be admitted.
    pub recent_bytes: usize,
    /// Blank namenodes hear from all of these before they make a filesystem.
    /// With `None` they do not listen for any.
    pub datanodes: Option<Vec<NodeName>>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            tick: Duration::from_millis(10),
            heartbeat: Duration::from_millis(50),
            silence: Duration::from_millis(600),
            calm_silence: Some(Duration::from_millis(250)),
            resend: Duration::from_millis(200),
            stagger: Duration::from_millis(100),
            round_timeout: Duration::from_secs(2),
            vote_timeout: Duration::from_secs(30),
            stall: Duration::from_millis(500),
            lag_grace: Duration::from_millis(100),
            lag_limit: Duration::from_secs(5),
            readmission: Duration::from_millis(100),
            readmission_max: Duration::from_secs(30),
            yield_round: Duration::from_secs(1),
            yield_max: Duration::from_millis(500),
            in_flight_bytes: 16 << 20,
            recent_bytes: 8 << 20,
            datanodes: None,
        }
    }
}
