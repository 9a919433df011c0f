//! One attempt at a view change, phase by phase: PROBE, SEAL, INSTALL. [`crate::election`] decides when to try.

use std::collections::BTreeMap;

use pactfs_types::NodeName;

use crate::context::Context;
use crate::detector::Detector;
use crate::log::Log;
use crate::message::{Answer, SealReply};
use crate::plan::Plan;
use crate::{Epoch, MEMBERS_MIN, Message, Process, Standing, Tail, View, cover, past};

pub enum Phase {
    Probing(Probing),
    Sealing(Sealing),
    Installing(Installing),
}

pub struct Probing {
    pub attempt: u64,
    pub answers: BTreeMap<NodeName, (Process, Answer)>,
}

pub struct Sealing {
    pub epoch: Epoch,
    pub plan: Plan,
    pub standing: Standing,
    pub replies: BTreeMap<NodeName, (Process, SealReply)>,
}

pub struct Installing {
    pub view: View,
    pub group: Vec<NodeName>,
    /// The group's best log, which is the new view's.
    pub best: Standing,
    /// Those of the group that have not accepted, and for members what they lack of that log.
    pub awaited: BTreeMap<NodeName, (Process, Option<Tail>)>,
}

impl Phase {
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
    pub fn ask(&self, cx: &mut Context) {
        let everyone: Vec<_> = cx.names.all().collect();
        for name in everyone {
            let message = match self {
                Self::Probing(Probing { attempt, answers }) if name != cx.me.name && !answers.contains_key(&name) => {
                    Message::Probe { attempt: *attempt }
                }
                Self::Sealing(Sealing { epoch, standing, replies, .. }) if !replies.contains_key(&name) => {
                    Message::Seal { epoch: *epoch, standing: *standing }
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
        past::objectors(self.replies.iter().map(|(name, (_, reply))| (*name, &reply.history, reply.disk)))
    }

    /// Step 2. The group is everyone who has replied, and does not object.
    pub fn is_covered(&self, declared_lost: Option<NodeName>, cx: &Context) -> bool {
        let objectors = self.objectors();
        let willing = self.replies.values().filter(|(process, _)| !objectors.contains(&process.name));
        let group: Vec<_> = willing.map(|(process, reply)| (*process, &reply.history)).collect();
        cover::may_go_on(&group, &cx.names, declared_lost)
    }

    /// Takes `unwanted` namenodes out of the group, since all of it must accept, unless the view or its cover needs them.
    pub fn leave_out(&mut self, unwanted: impl Fn(NodeName) -> bool, declared_lost: Option<NodeName>, cx: &Context) {
        let is_spare = |name: &NodeName| unwanted(*name) && self.plan.members.iter().all(|it| it.name != *name);
        let spare: Vec<_> = self.replies.keys().copied().filter(is_spare).collect();
        let left_out: Vec<_> = spare.iter().filter_map(|name| self.replies.remove_entry(name)).collect();
        if !self.is_covered(declared_lost, cx) {
            self.replies.extend(left_out);
        }
        self.objectors().iter().for_each(|name| _ = self.replies.remove(name));
    }

    /// Steps 3 and 4, for a group that is covered. `own` is the log that we replied with.
    pub fn choose(&self, own: &Log, cx: &Context) -> Result<Installing, &'static str> {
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
        Ok(Installing { view, group: self.replies.keys().copied().collect(), best, awaited })
    }

    /// `None` if the best log is too far ahead of ours to have come with its reply.
    fn best_log(&self, own: &Log) -> Option<Log> {
        let logs = self.replies.values().filter_map(|(_, reply)| Some((reply.disk?.standing, &reply.tail)));
        let (best, tail) = logs.max_by_key(|(standing, tail)| (standing.rank(), tail.is_some()))?;
        let mut log = own.clone();
        if best.rank() > own.standing().rank() {
            log.splice(best.log_epoch, &own.missing_part(tail.as_ref()?)?);
        }
        Some(log)
    }
}
