//! A sliding window: the last hour of the cluster, as seen by asking the coordinator for its status twice a second.
//!
//! A scheduler keeps it rather than the coordinator, whose death is just what it must show. It is in memory only.

use std::collections::VecDeque;
use std::time::Duration;

use pactfs_types::NodeName;
use pactfs_types::coordinator::Status;
use serde::Serialize;

pub const SAMPLE_GAP: Duration = Duration::from_millis(500);
const SAMPLES_MAX: usize = 7200;
const EVENTS_MAX: usize = 200;

#[derive(Default)]
pub struct StatusHistory {
    samples: VecDeque<StatusSample>,
    pub events: VecDeque<ClusterEvent>,
    /// None while no namenode answers.
    pub status: Option<Status>,
    /// The last status that came from a coordinator, and when.
    reigning: Option<(u64, Status)>,
}

/// Rates and latencies are of the time since the sample before.
#[derive(Clone, Default, Serialize)]
pub struct StatusSample {
    at_ms: u64,
    writable: bool,
    commits_per_s: u64,
    conflicts_per_s: u64,
    p50_us: Option<u64>,
    p99_us: Option<u64>,
    open_transactions: Option<u64>,
    in_doubt_batches: Option<u64>,
    under_replicated_blocks: Option<u64>,
    lost_blocks: Option<u64>,
    blocks_one_loss_from_lost: Option<u64>,
}

#[derive(Clone, Serialize)]
pub struct ClusterEvent {
    at_ms: u64,
    kind: EventKind,
    text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum EventKind {
    Failover,
    Loss,
    Recovery,
}

impl StatusHistory {
    pub fn add(&mut self, at_ms: u64, status: Option<Status>) {
        let mut sample = StatusSample { at_ms, ..StatusSample::default() };
        // A member knows no figures. Nor does a deposed coordinator that has yet to hear of it.
        let is_reigning = |status: &&Status| {
            let latest = self.reigning.as_ref().map(|(_, before)| before.reign).unwrap_or_default();
            status.commits.is_some() && status.reign >= latest
        };
        if let Some(now) = status.as_ref().filter(is_reigning) {
            sample.writable = now.writable;
            sample.open_transactions = Some(now.open_transactions);
            sample.in_doubt_batches = Some(now.in_doubt_batches);
            sample.under_replicated_blocks = now.under_replicated_blocks;
            (sample.lost_blocks, sample.blocks_one_loss_from_lost) = (now.lost_blocks, now.blocks_one_loss_from_lost);
            if let Some((before_ms, before)) = self.reigning.replace((at_ms, now.clone())) {
                let counted = |status: &Status| *status.commits.clone().unwrap_or_default();
                let new = if now.reign == before.reign { counted(now).since(&counted(&before)) } else { counted(now) };
                let per_s = |count: u64| count.saturating_mul(1000) / at_ms.saturating_sub(before_ms).max(1);
                (sample.commits_per_s, sample.conflicts_per_s) = (per_s(new.committed()), per_s(new.conflicts));
                (sample.p50_us, sample.p99_us) = (new.quantile_us(0.5), new.quantile_us(0.99));
                for (kind, text) in changes(&before, now) {
                    push(&mut self.events, ClusterEvent { at_ms, kind, text }, EVENTS_MAX);
                }
            }
        }
        push(&mut self.samples, sample, SAMPLES_MAX);
        self.status = status;
    }

    pub fn samples_after(&self, after_ms: u64) -> Vec<StatusSample> {
        let count = self.samples.iter().rev().take_while(|sample| sample.at_ms > after_ms).count();
        self.samples.range(self.samples.len() - count..).cloned().collect()
    }
}

fn changes(before: &Status, now: &Status) -> Vec<(EventKind, String)> {
    use EventKind::{Failover, Loss, Recovery};
    let mut changes = Vec::new();
    if now.reign != before.reign {
        let from = if now.from == before.from { "again".to_owned() } else { format!("from {}", before.from) };
        changes.push((Failover, format!("{} took over {from}", now.from)));
    }
    let missing = |these: &Status, from: &Status| -> Vec<NodeName> {
        these.members.iter().filter(|member| !from.members.contains(member)).copied().collect()
    };
    changes.extend(missing(before, now).iter().map(|member| (Loss, format!("{member} left the view"))));
    changes.extend(missing(now, before).iter().map(|member| (Recovery, format!("{member} joined the view"))));
    match now.arbiter {
        same if same == before.arbiter => {}
        Some(arbiter) => changes.push((Recovery, format!("{arbiter} is the arbiter"))),
        None => changes.push((Loss, "no arbiter".to_owned())),
    }
    let all = now.datanodes_live + now.datanodes_dead;
    if now.datanodes_dead > before.datanodes_dead {
        changes.push((Loss, format!("{} of {all} datanodes dead", now.datanodes_dead)));
    } else if now.datanodes_dead < before.datanodes_dead && now.reign == before.reign {
        changes.push((Recovery, format!("{} of {all} datanodes live", now.datanodes_live)));
    }
    changes
}

fn push<T>(queue: &mut VecDeque<T>, item: T, most: usize) {
    if queue.len() == most {
        queue.pop_front();
    }
    queue.push_back(item);
}
