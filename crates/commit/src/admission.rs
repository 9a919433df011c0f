//! Back-off for namenodes that keep being evicted: each eviction stalls writers, so a flapping node must wait.
//!
//! The first eviction costs nothing, so that a node that was merely restarted comes straight back. The record is the
//! coordinator's own, and a new coordinator starts with a clean one.

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_types::NodeName;

use crate::context::Context;
use crate::pace::Sickness;

#[derive(Default)]
pub struct Admission {
    records: BTreeMap<NodeName, Record>,
}

#[derive(Default)]
struct Record {
    strikes: u32,
    struck_at: Duration,
    /// Zero again once it has been readmitted.
    wait: Duration,
}

impl Admission {
    pub fn evicted(&mut self, name: NodeName, cx: &Context) {
        self.strike(name, 1, cx);
    }

    /// The longer it held writers up before it was found out, the longer it waits.
    pub fn found_sick(&mut self, name: NodeName, sickness: Sickness, cx: &Context) {
        let strikes = match sickness {
            Sickness::Stalled => 5,
            Sickness::Slow => 8,
        };
        self.strike(name, strikes, cx);
    }

    fn strike(&mut self, name: NodeName, strikes: u32, cx: &Context) {
        let record = self.records.entry(name).or_default();
        let is_forgiven = cx.since(record.struck_at) > 2 * cx.settings.readmission_max;
        record.strikes = if is_forgiven { strikes } else { record.strikes.saturating_add(strikes) };
        record.struck_at = cx.now;
        record.wait = match record.strikes.checked_sub(2) {
            None => Duration::ZERO,
            Some(doublings) => (cx.settings.readmission * (1 << doublings.min(20))).min(cx.settings.readmission_max),
        };
    }

    pub fn admitted(&mut self, name: NodeName) {
        if let Some(record) = self.records.get_mut(&name) {
            record.wait = Duration::ZERO;
        }
    }

    pub fn admits(&self, name: NodeName, reachable_since: Duration, cx: &Context) -> bool {
        self.records.get(&name).is_none_or(|record| cx.since(record.struck_at.max(reachable_since)) >= record.wait)
    }
}
