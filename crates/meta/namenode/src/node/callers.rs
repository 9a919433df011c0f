//! Detecting a partial partition: counting the datanodes that can reach this namenode.
//!
//! A datanode whose reports go unanswered asks every namenode who the coordinator is. So if the others hear from many
//! more than the coordinator does, it is cut off and should hand over. If the datanodes are gone, nobody hears them.
//!
//! What they say of their disks is noted too, since a restore must begin a later era than any of them has served in.

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_types::backup::DiskOrigin;
use pactfs_types::coordinator::Request;
use pactfs_types::{Era, Identity, NodeName, Role};
use parking_lot::Mutex;

/// Longer than the rest between two reports, or between two questions of a datanode that is looking for a coordinator.
const MEMORY: Duration = Duration::from_secs(2);
pub const COUNT_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Callers(Mutex<BTreeMap<NodeName, LastCall>>);

#[derive(Default)]
struct LastCall {
    at: Instant,
    origin: Option<DiskOrigin>,
}

impl Callers {
    pub fn note(&self, peer: &Identity, request: &Request, now: impl FnOnce() -> Instant) {
        if peer.role == Role::Datanode
            && let Ok(name) = peer.name.parse()
        {
            let mut callers = self.0.lock();
            let last = callers.entry(name).or_default();
            last.at = now();
            match request {
                Request::Report(report) => {
                    last.origin = Some(DiskOrigin { filesystem: report.filesystem, era: report.era });
                }
                // It looks only for a later reign than it has known, so it will never report to an empty filesystem.
                Request::AwaitReign { after, .. } if Era::of(after.0) > last.origin.unwrap_or_default().era => {
                    last.origin.get_or_insert_default().era = Era::of(after.0);
                }
                _ => {}
            }
        }
    }

    pub fn count(&self, now: Instant) -> u32 {
        self.0.lock().values().filter(|last| now - last.at < MEMORY).count() as u32
    }

    pub fn origins(&self) -> Vec<(NodeName, DiskOrigin)> {
        self.0.lock().iter().filter_map(|(&name, last)| Some((name, last.origin?))).collect()
    }
}
