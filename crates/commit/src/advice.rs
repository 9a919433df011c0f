//! What a namenode tells an operator: who serves, what is missing, and what to do. `docs/runbooks.md` says more.

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_types::NodeName;

use crate::message::{DiskReport, Fitness};
use crate::{MEMBERS_MIN, Namenode, Process, View};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    pub coordinator: Option<NodeName>,
    pub members: Vec<NodeName>,
    pub arbiter: Option<NodeName>,
    pub writable: bool,
    /// This is the coordinator, and its view would stand the loss of any one of its processes.
    pub is_steady: bool,
    /// Prepared and not yet decided, as far as this namenode knows.
    pub in_doubt_batches: u64,
    /// What is missing and what to do about it, a sentence each.
    pub advice: Vec<String>,
}

impl Namenode {
    pub fn status(&self) -> Status {
        let heard = self.detector.heard().filter_map(|heard| heard.report.serving.as_ref());
        let writable = self.serving().or(heard.max_by_key(|view| view.epoch));
        let view = writable.or(self.coordinator.as_ref().map(|coordinator| coordinator.view()));
        let log = self.member.stored();
        Status {
            coordinator: view.map(|view| view.coordinator),
            members: view.map(View::member_names).unwrap_or_default(),
            arbiter: view.and_then(|view| view.arbiter).filter(|it| self.hears(it.name)).map(|it| it.name),
            writable: writable.is_some(),
            is_steady: self.is_steady(),
            in_doubt_batches: match &self.coordinator {
                Some(coordinator) => coordinator.in_doubt_batches(),
                None => log.length().0 - log.decided().0,
            },
            advice: self.advice(writable),
        }
    }

    /// For how long each member has owed this coordinator a vote, as sampled at each tick of the reign.
    pub fn votes_awaited(&self) -> BTreeMap<NodeName, Duration> {
        self.coordinator.as_ref().map(|coordinator| coordinator.votes_awaited()).unwrap_or_default()
    }

    fn is_steady(&self) -> bool {
        let (Some(view), Some(coordinator)) = (self.serving(), &self.coordinator) else { return false };
        let is_present = |&process: &Process| process == self.cx.me || self.detector.absence_of(process).is_none();
        coordinator.is_view_known_to_all()
            && view.arbiter.as_ref().is_some_and(is_present)
            && view.members.iter().all(is_present)
    }

    fn disk_of(&self, name: NodeName) -> Option<DiskReport> {
        if name == self.cx.me.name { self.report().disk } else { self.detector.reach(name)?.report.disk }
    }

    fn advice(&self, writable: Option<&View>) -> Vec<String> {
        let names = &self.cx.names;
        let is_missing = |name: &NodeName| *name != self.cx.me.name && self.detector.reach(*name).is_none();
        let missing: Vec<_> = names.namenodes.iter().copied().filter(is_missing).collect();
        let mut advice = Vec::new();
        match writable {
            None => advice.push(self.why_writes_wait(&missing, names.arbiters.iter().any(is_missing))),
            Some(view) if view.arbiter.is_none_or(|arbiter| is_missing(&arbiter.name)) => advice.push(
                "The view has no arbiter, so writes would wait if a name-replica failed now: start an arbiter.".into(),
            ),
            Some(_) => {}
        }
        for name in names.all().filter(is_missing) {
            advice.push(format!(
                "{name} is down, paused or cut off from {}: start it again, or mend the network.",
                self.cx.me.name
            ));
        }
        advice.extend(names.namenodes.iter().filter_map(|name| self.trouble_with(*name, writable)));
        advice.extend(self.declared_lost.map(|lost| {
            format!("{lost} is declared lost, until it is a member again or `pactfs admin declare-lost --withdraw`.")
        }));
        advice
    }

    fn why_writes_wait(&self, missing: &[NodeName], lacks_arbiter: bool) -> String {
        let disks = self.cx.names.namenodes.iter().filter_map(|name| self.disk_of(*name));
        let can_write = disks.filter(|disk| disk.fitness.can_write()).count();
        match missing {
            _ if can_write < MEMBERS_MIN => {
                format!("Writes wait: they need {MEMBERS_MIN} namenodes that can write, and there is {can_write}.")
            }
            [] => "Writes wait while a view forms; every namenode is here, so that should take a moment.".into(),
            [lost] if self.declared_lost == Some(*lost) && lacks_arbiter => {
                format!("Writes wait: going on without {lost} needs every arbiter to be running.")
            }
            [lost] => format!(
                "Writes wait: {lost} may hold commits that the others lack. Start it, with an empty folder if its disk \
                 is gone; or, if no other namenode's disk was lost or restored, `pactfs admin declare-lost {lost}`."
            ),
            _ => format!("Writes wait: {missing:?} may hold commits that the others lack. Start them."),
        }
    }

    fn trouble_with(&self, name: NodeName, writable: Option<&View>) -> Option<String> {
        let disk = self.disk_of(name)?;
        let is_outside = writable.is_some_and(|view| !view.member_names().contains(&name));
        let behind = self.member.stored().decided().0.saturating_sub(disk.standing.decided.position.0);
        match disk.fitness {
            Fitness::Full => Some(format!("{name} has a full disk: free some space, and it rejoins by itself.")),
            Fitness::Slow => Some(format!("{name} is much slower than the others, or losing packets: see its log.")),
            _ if is_outside && disk.write_time > self.planner(None).stall_limit / 2 => Some(format!(
                "{name} is not a member, because its disk takes {} ms over a write. It rejoins when that is mended.",
                disk.write_time.as_millis()
            )),
            _ if is_outside => Some(format!(
                "{name} is not a member, and is {behind} batches behind. It rejoins by itself once it has caught up \
                 and stayed reachable; if it keeps leaving, look at its disk and network."
            )),
            _ => None,
        }
    }
}
