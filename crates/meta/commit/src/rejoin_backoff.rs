//! Exponential back-off for namenodes that keep being evicted from the view. Each eviction stalls writers, so a node
//! that flaps must wait longer each time before it may rejoin.
//!
//! The first eviction costs nothing, so that a node that was merely restarted comes straight back. The record is the
//! coordinator's own, and a new coordinator starts with a clean one.

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_types::{Backoff, NodeName};

use crate::context::MachineContext;
use crate::outliers::Slowness;

#[derive(Default)]
pub struct RejoinBackoff {
    records: BTreeMap<NodeName, Evictions>,
}

#[derive(Default)]
struct Evictions {
    strikes: u32,
    struck_at: Duration,
    /// Zero again once it has been readmitted.
    wait: Duration,
}

impl RejoinBackoff {
    pub fn evicted(&mut self, name: NodeName, cx: &MachineContext) {
        self.strike(name, 1, cx);
    }

    /// The longer it held writers up before it was found out, the longer it waits.
    pub fn found_sick(&mut self, name: NodeName, sickness: Slowness, cx: &MachineContext) {
        let strikes = match sickness {
            Slowness::Stalled => 5,
            Slowness::Slow => 8,
        };
        self.strike(name, strikes, cx);
    }

    fn strike(&mut self, name: NodeName, strikes: u32, cx: &MachineContext) {
        let record = self.records.entry(name).or_default();
        let is_forgiven = cx.since(record.struck_at) > 2 * cx.settings.readmission_max;
        record.strikes = if is_forgiven { strikes } else { record.strikes.saturating_add(strikes) };
        record.struck_at = cx.now;
        let backoff = Backoff { first: cx.settings.readmission, max: cx.settings.readmission_max };
        record.wait = record.strikes.checked_sub(2).map_or(Duration::ZERO, |doublings| backoff.delay(doublings));
    }

    pub fn admitted(&mut self, name: NodeName) {
        if let Some(record) = self.records.get_mut(&name) {
            record.wait = Duration::ZERO;
        }
    }

    pub fn admits(&self, name: NodeName, reachable_since: Duration, cx: &MachineContext) -> bool {
        self.records.get(&name).is_none_or(|record| cx.since(record.struck_at.max(reachable_since)) >= record.wait)
    }
}
