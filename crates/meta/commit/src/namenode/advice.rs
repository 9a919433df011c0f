//! Diagnostics for `pactfs status`: which view is serving, what is missing, and what the operator should do about it.
//!
//! `docs/operating/runbooks.md` has the longer procedures.

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_types::NodeName;

use crate::log::Past;
use crate::message::Damage;
use crate::message::{DiskReport, Fitness};
use crate::namenode::declaration::second_loss;
use crate::objection;
use crate::{MEMBERS_MIN, NamenodeMachine, Process, Standing, View};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReplicaStatus {
    pub coordinator: Option<NodeName>,
    pub members: Vec<NodeName>,
    pub arbiter: Option<NodeName>,
    pub writable: bool,
    /// This is the coordinator, and its view would stand the loss of any one of its processes.
    pub is_steady: bool,
    /// Prepared and not yet decided, as far as this namenode knows.
    pub in_doubt_batches: u64,
    /// The running namenodes that have found their own disks damaged.
    pub damaged: Vec<NodeName>,
    /// What is missing and what to do about it, a sentence each.
    pub advice: Vec<String>,
}

impl NamenodeMachine {
    pub fn status(&self) -> ReplicaStatus {
        let heard = self.detector.heard().filter_map(|heard| heard.report.serving.as_ref());
        let writable = self.serving().or(heard.max_by_key(|view| view.epoch));
        let view = writable.or(self.coordinator.as_ref().map(|coordinator| coordinator.view()));
        let log = self.member.stored();
        let is_damaged = |name: &NodeName| self.disk_of(*name).is_some_and(|disk| disk.damage.is_some());
        ReplicaStatus {
            coordinator: view.map(|view| view.coordinator),
            members: view.map(View::member_names).unwrap_or_default(),
            arbiter: view.and_then(|view| view.arbiter).filter(|it| self.hears(it.name)).map(|it| it.name),
            writable: writable.is_some(),
            is_steady: self.is_steady(),
            in_doubt_batches: match &self.coordinator {
                Some(coordinator) => coordinator.in_doubt_batches(),
                None => log.length().0 - log.decided().0,
            },
            damaged: self.cx.names.namenodes.iter().copied().filter(is_damaged).collect(),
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

    pub(super) fn disk_of(&self, name: NodeName) -> Option<DiskReport> {
        if name == self.cx.me.name { self.report().disk } else { self.detector.reach(name)?.report.disk }
    }

    fn advice(&self, writable: Option<&View>) -> Vec<String> {
        let names = &self.cx.names;
        if !names.namenodes.contains(&self.cx.me.name) {
            return vec![format!("{} has been retired. The namenodes are {:?}.", self.cx.me.name, names.namenodes)];
        }
        let is_missing = |name: &NodeName| *name != self.cx.me.name && self.detector.reach(*name).is_none();
        let missing: Vec<_> = names.namenodes.iter().copied().filter(is_missing).collect();
        let mut advice = Vec::from_iter(self.two_filesystems().or_else(|| self.commits_lacking(writable, &missing)));
        match writable {
            None if !advice.is_empty() => {}
            None => advice.push(self.why_writes_wait(&missing, names.arbiters.iter().any(is_missing))),
            Some(view) if view.arbiter.is_none_or(|arbiter| is_missing(&arbiter.name)) => advice.push(
                "The view has no arbiter, so writes would wait if a name-replica failed now: start an arbiter.".into(),
            ),
            Some(_) => {}
        }
        for name in names
            .all()
            .filter(is_missing)
            .filter(|name| !names.barred.contains(name) && self.pasts().all(|(heard, _)| heard != *name))
        {
            advice.push(format!(
                "{name} is down, paused or cut off from {}: start it again, or mend the network.",
                self.cx.me.name
            ));
        }
        advice.extend(names.namenodes.iter().filter_map(|name| self.trouble_with(*name, writable)));
        advice.extend(self.declared_lost().map(|lost| {
            format!(
                "{lost} is declared lost, until it is a member again, another namenode restarts, or \
                 `pactfs admin declare-lost --withdraw`."
            )
        }));
        advice
    }

    fn two_filesystems(&self) -> Option<String> {
        let pasts = self.pasts().filter(|(_, past)| self.pasts().any(|(_, other)| other.is_foreign_to(*past)));
        let describe = |(name, Past { origin, position }): (NodeName, Past)| {
            let hours = (self.cx.wall_clock.as_millis() as u64).saturating_sub(origin.counter) / 3_600_000;
            format!("{name} has {origin}, begun {hours} hours ago, up to batch {}", position.0)
        };
        let held: Vec<_> = pasts.map(describe).collect();
        (!held.is_empty()).then(|| {
            format!(
                "The namenodes hold different filesystems, and none joins another's: {}. Stop those that have the \
                 wrong one, move their folders away, and start them on the right folders or on empty ones.",
                held.join("; ")
            )
        })
    }

    fn commits_lacking(&self, writable: Option<&View>, missing: &[NodeName]) -> Option<String> {
        let disks = self.cx.names.namenodes.iter().filter_map(|name| Some((*name, self.disk_of(*name)?)));
        if writable.is_some() || !missing.is_empty() {
            return None;
        }
        let no_history = Default::default();
        match objection::objectors(disks.clone().map(|(name, disk)| (name, &no_history, Some(disk)))).as_slice() {
            [] if disks.clone().any(|(_, disk)| disk.standing != Standing::default()) => None,
            [] if self.election.has_heard_of_a_view => Some(
                "Writes wait: every namenode's folder is empty, but this cluster has had a filesystem. Stop them and \
                 put their folders back; if those are lost, use `pactfs admin restore`. See \"Every namenode is lost\" in \
                 docs/operating/runbooks.md."
                    .into(),
            ),
            [] => self.objection_to_founding(),
            objectors => Some(format!(
                "Writes wait: {objectors:?} had commits that no namenode can now supply, so more than one disk has been \
                 damaged or restored. Delete nothing; see \"More than one disk is damaged\" in docs/operating/runbooks.md."
            )),
        }
    }

    fn writers(&self) -> usize {
        let disks = self.cx.names.namenodes.iter().filter_map(|name| self.disk_of(*name));
        disks.filter(|disk| disk.fitness.can_write()).count()
    }

    /// Whether too few of the namenodes that we can reach can write, ourselves included.
    pub fn lacks_writers(&self) -> bool {
        self.writers() < MEMBERS_MIN
    }

    fn why_writes_wait(&self, missing: &[NodeName], lacks_arbiter: bool) -> String {
        let can_write = self.writers();
        match missing {
            _ if can_write < MEMBERS_MIN => {
                format!("Writes wait: they need {MEMBERS_MIN} namenodes that can write, and there is {can_write}.")
            }
            [] => "Writes wait while a view forms; every namenode is here, so that should take a moment.".into(),
            [lost] if self.declared_lost() == Some(*lost) && lacks_arbiter => {
                format!("Writes wait: going on without {lost} needs every arbiter to be running.")
            }
            [lost] => match self.emptied_namenode() {
                Some(name) => format!("Writes wait: {}", second_loss(name, *lost)),
                None => format!(
                    "Writes wait: {lost} may hold commits that the others lack. Start it, with an empty folder if its \
                     disk is gone; or, if no other namenode's disk was lost or restored, `pactfs admin declare-lost {lost}`."
                ),
            },
            _ => format!("Writes wait: {missing:?} may hold commits that the others lack. Start them."),
        }
    }

    fn trouble_with(&self, name: NodeName, writable: Option<&View>) -> Option<String> {
        if self.cx.names.barred.contains(&name) {
            return Some(format!(
                "{name} is being added or retired. If that was interrupted, run `pactfs node join` or \
                 `pactfs node retire` for it."
            ));
        }
        let disk = self.disk_of(name)?;
        let is_outside = writable.is_some_and(|view| !view.member_names().contains(&name));
        let behind = self.member.stored().decided().0.saturating_sub(disk.standing.decided.position.0);
        let is_ahead = self.serving().is_some() && disk.past.position > self.member.stored().length();
        match disk.fitness {
            _ if disk.damage == Some(Damage::Removed) => Some(format!(
                "{name}'s files have been removed, moved or cut short while it ran. It stops once the others can do \
                 without it: then start it again. Until then its process may hold the only copy, so do not stop it."
            )),
            _ if is_outside && (is_ahead || disk.is_apart) => Some(format!(
                "{name} had commits that the others lack, and does not join them. Delete nothing; see \"More than one \
                 disk is damaged\" in docs/operating/runbooks.md."
            )),
            _ if disk.damage.is_some() => Some(format!(
                "{name} has found damage on its disk. It mends that from the others, if they can do without it \
                 meanwhile; see its log, and look at the disk."
            )),
            Fitness::Full => Some(format!(
                "{name} has a full disk: free some space, and it rejoins by itself. If there is none to free, remove \
                 the file `spare-room` in its data folder, and any `store/*.kept` once you miss nothing."
            )),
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
