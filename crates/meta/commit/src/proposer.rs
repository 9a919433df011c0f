//! The view change: one attempt to replace a view, in the phases PROBE, SEAL and INSTALL.
//!
//! 1. **PROBE** asks who would take part. It changes nothing, so a node that is cut off cannot disturb a healthy view.
//! 2. **SEAL** fences the old view. Each process that replies promises never again to vote or confirm in an earlier
//!    *epoch*, and tells what its log holds. The repliers are the *group*, which must [cover] the old
//!    view.
//! 3. **INSTALL** gives the new members the best log in the group: the one from the latest view, and of those the
//!    longest.
//! 4. Once the whole group has accepted, the view is *active*. All of that log is committed, and any other batch is
//!    aborted.
//!
//! # Example
//!
//! The view of epoch 7 has the members `a`, `b` and `c` and the arbiter `x`. Its coordinator `a` has decided batch 41,
//! and falls silent after its PREPARE of batch 42 has reached `c` alone.
//!
//! | phase | what happens |
//! |---|---|
//! | PROBE | `b` has heard no leader for a while. `c` and `x` say that they would seal. |
//! | SEAL(8) | `b`, `c` and `x` promise epoch 8. The arbiter and a member cover view 7. `b`'s log ends at 41, and `c`'s at 42. |
//! | INSTALL | `c`'s log is the best. `b` adds batch 42, and both sync the log under epoch 8. `x` remembers the view. |
//! | active | The members are `b` and `c`. Batch 42 is committed, and `b` gives the next batch position 43. |
//!
//! No acknowledged batch can be lost, because it is in the log of every old member, and the group holds one of them.
//! Had batch 42 reached neither `b` nor `c`, it would have been aborted, and nobody could have been told otherwise. If
//! `a` was only paused, it can do no harm when it wakes: `b` and `c` no longer vote in epoch 7, and neither they nor
//! `x` will confirm its reads.
//!
//! This file holds the state of an attempt and its choices. `namenode/election.rs` decides when to try, and drives it.
//! The steps that comments mention by number are those of `verify/model/PROTOCOL.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_types::NodeName;

use crate::context::MachineContext;
use crate::detector::Detector;
use crate::log::MemoryLog;
use crate::message::{ProbeReply, SealReply};
use crate::objection;
use crate::plan::ViewPlan;
use crate::view::newest_active;
use crate::{Epoch, MEMBERS_MIN, Message, Process, Standing, Tail, View, cover};

/// A namenode's record of its attempts to form a view, and the one that is under way.
#[derive(Default)]
pub struct Election {
    pub round: Option<Proposal>,
    pub attempts: u64,
    pub attempt_began: Duration,
    /// Attempts that have failed since a view was last seen to work, and how many of them timed out.
    pub failures: u32,
    pub timeouts: u32,
    pub not_before: Duration,
    /// When we last heard someone lead, sealed for another, or could not have led. Our place in line counts from then.
    pub stood_by_at: Duration,
    pub highest_refusal: Epoch,
    /// Whether those who answered our last PROBE knew of an active view. It is only for advice.
    pub has_heard_of_a_view: bool,
}

pub struct Proposal {
    pub phase: ProposalPhase,
    /// How many processes it is waiting for, and since when that has been so.
    pub awaiting: (usize, Duration),
    pub asked_at: Duration,
}

impl Election {
    /// The epoch that we have sealed for and are trying to make active.
    pub fn proposing(&self) -> Option<Epoch> {
        self.round.as_ref()?.phase.epoch()
    }

    pub fn phase(&mut self) -> Option<&mut ProposalPhase> {
        self.round.as_mut().map(|round| &mut round.phase)
    }
}

pub enum ProposalPhase {
    Probing(Probing),
    Sealing(Sealing),
    Installing(Installing),
}

pub struct Probing {
    pub attempt: u64,
    pub answers: BTreeMap<NodeName, (Process, ProbeReply)>,
}

pub struct Sealing {
    pub epoch: Epoch,
    pub plan: ViewPlan,
    pub standing: Standing,
    pub replies: BTreeMap<NodeName, (Process, SealReply)>,
}

pub struct Installing {
    pub view: View,
    pub group: Vec<NodeName>,
    /// The group's best log, which is the new view's.
    pub best: Standing,
    /// The last active view, if the group covers it. Otherwise the group goes on by its disks alone, which may be old.
    pub succeeds: Option<Epoch>,
    /// Those of the group that have not accepted, and for members what they lack of that log.
    pub awaited: BTreeMap<NodeName, (Process, Option<Tail>)>,
}

impl ProposalPhase {
    /// `None` while nothing has been sealed.
    pub fn epoch(&self) -> Option<Epoch> {
        match self {
            Self::Probing(_) => None,
            Self::Sealing(sealing) => Some(sealing.epoch),
            Self::Installing(installing) => Some(installing.view.epoch),
        }
    }

    /// Those who have sealed, while that is the phase.
    pub fn repliers(&self) -> impl Iterator<Item = Process> {
        let sealing = if let Self::Sealing(sealing) = self { Some(sealing) } else { None };
        sealing.into_iter().flat_map(|sealing| sealing.replies.values()).map(|(process, _)| *process)
    }

    /// Sends this phase's message to all who have not answered it.
    pub fn ask(&self, cx: &mut MachineContext) {
        let everyone: Vec<_> = cx.names.all().collect();
        for name in everyone {
            let message = match self {
                Self::Probing(Probing { attempt, answers }) if name != cx.me.name && !answers.contains_key(&name) => {
                    Message::Probe { attempt: *attempt }
                }
                Self::Sealing(Sealing { epoch, standing, replies, .. }) if !replies.contains_key(&name) => {
                    Message::seal(*epoch, *standing, cx.names.version)
                }
                Self::Installing(Installing { view, awaited, .. }) => {
                    let Some((process, tail)) = awaited.get(&name) else { continue };
                    Message::Install { view: Box::new(view.clone()), to: process.incarnation, tail: tail.clone() }
                }
                _ => continue,
            };
            cx.send(name, message);
        }
    }

    /// The processes that this phase cannot do without, and that have not answered.
    pub fn awaited(&self) -> Vec<Process> {
        match self {
            Self::Probing(_) => Vec::new(),
            Self::Sealing(Sealing { plan, replies, .. }) => {
                let planned = plan.members.iter().chain(&plan.arbiter).copied();
                planned.filter(|process| !replies.contains_key(&process.name)).collect()
            }
            Self::Installing(installing) => installing.awaited.values().map(|(process, _)| *process).collect(),
        }
    }

    /// The members that have not answered, although enough others have to form a view without them.
    pub fn laggards(&self) -> Vec<NodeName> {
        let members = match self {
            Self::Probing(_) => return Vec::new(),
            Self::Sealing(sealing) => &sealing.plan.members,
            Self::Installing(installing) => &installing.view.members,
        };
        let late = self.awaited().into_iter().filter(|process| members.contains(process));
        let late: Vec<_> = late.map(|process| process.name).collect();
        if members.len() - late.len() >= MEMBERS_MIN { late } else { Vec::new() }
    }
}

impl Sealing {
    pub fn has_heard_all(&self, detector: &Detector) -> bool {
        detector.reachable().all(|heard| self.replies.contains_key(&heard.process.name))
    }

    fn objectors(&self) -> Vec<NodeName> {
        objection::objectors(self.replies.iter().map(|(name, (_, reply))| (*name, &reply.history, reply.disk)))
    }

    /// Step 2. The group is everyone who has replied, and does not object.
    pub fn is_covered(&self, declared_lost: Option<NodeName>, cx: &MachineContext) -> bool {
        let objectors = self.objectors();
        let willing = self.replies.values().filter(|(process, _)| !objectors.contains(&process.name));
        let group: Vec<_> = willing.map(|(process, reply)| (*process, &reply.history)).collect();
        cover::may_go_on(&group, &cx.names, declared_lost)
    }

    /// Takes `unwanted` namenodes out of the group, since all of it must accept, unless the view or its cover needs them.
    pub fn leave_out(
        &mut self,
        unwanted: impl Fn(NodeName) -> bool,
        declared_lost: Option<NodeName>,
        cx: &MachineContext,
    ) {
        let is_spare = |name: &NodeName| unwanted(*name) && self.plan.members.iter().all(|it| it.name != *name);
        let spare: Vec<_> = self.replies.keys().copied().filter(is_spare).collect();
        let left_out: Vec<_> = spare.iter().filter_map(|name| self.replies.remove_entry(name)).collect();
        if !self.is_covered(declared_lost, cx) {
            self.replies.extend(left_out);
        }
        self.objectors().iter().for_each(|name| _ = self.replies.remove(name));
    }

    /// Steps 3 and 4, for a group that is covered. `own` is the log that we replied with.
    pub fn choose(&self, own: &MemoryLog, cx: &MachineContext) -> Result<Installing, &'static str> {
        let log = self.best_log(own).ok_or("we must catch up first")?;
        let best = log.standing();
        if best.log_epoch.counter >= self.epoch.counter {
            // A reign is its first epoch's counter, so that alone must exceed every earlier view's.
            return Err("another view has the same counter");
        }
        let tail = |planned: &Process| {
            let (process, reply) = self.replies.get(&planned.name)?;
            let disk = reply.disk.filter(|disk| disk.fitness.can_write())?;
            Some((*process, log.tail_for(&disk.standing)?))
        };
        let mut tails: BTreeMap<Process, Tail> = self.plan.members.iter().filter_map(tail).collect();
        if tails.len() < MEMBERS_MIN || !tails.contains_key(&cx.me) {
            return Err("too few namenodes can write and have caught up");
        }
        let arbiter = self.plan.arbiter.and_then(|planned| self.replies.get(&planned.name));
        let view = View {
            epoch: self.epoch,
            coordinator: cx.me.name,
            members: tails.keys().copied().collect(),
            arbiter: arbiter.map(|(process, _)| *process),
        };
        // The whole group must accept, members or not: whoever covered an earlier view must remember this one.
        let group = self.replies.values().map(|(process, _)| *process);
        let awaited = group.map(|process| (process.name, (process, tails.remove(&process)))).collect();
        let histories = Vec::from_iter(self.replies.values().map(|(process, reply)| (*process, &reply.history)));
        let last_view = newest_active(histories.iter().map(|(_, history)| *history));
        let succeeds = last_view.filter(|_| cover::covers_history(&histories)).map(|view| view.epoch);
        Ok(Installing { view, group: self.replies.keys().copied().collect(), best, succeeds, awaited })
    }

    /// `None` if the best log is too far ahead of ours to have come with its reply.
    fn best_log(&self, own: &MemoryLog) -> Option<MemoryLog> {
        let logs = self.replies.values().filter_map(|(_, reply)| Some((reply.disk?.standing, &reply.tail)));
        let (best, tail) = logs.max_by_key(|(standing, tail)| (standing.rank(), tail.is_some()))?;
        let mut log = own.clone();
        if best.rank() > own.standing().rank() {
            log.splice(best.log_epoch, &own.missing_part(tail.as_ref()?)?);
        }
        Some(log)
    }
}
