//! Dominant resource fairness between users, and then between each user's jobs.
//!
//! A share is measured in whichever of cores and memory it holds the larger part of. Whoever has the smallest share is
//! served next. The jobs that have tasks to start are kept in that order, so choosing one scans nothing.

use std::collections::BTreeSet;
use std::sync::Arc;

use pactfs_host::Instant;
use rustc_hash::FxHashMap;

use crate::Resources;
use crate::job::JobId;

#[derive(Default)]
pub(super) struct Shares {
    /// What all workers have.
    total: Resources,
    users: FxHashMap<Arc<str>, UserShare>,
    jobs: FxHashMap<JobId, JobShare>,
    /// The users who have a job in their own `line`.
    line: BTreeSet<(Rank, Arc<str>)>,
    turns: u64,
}

/// The least goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    /// The dominant share, as that part of the cluster's slots.
    pub slots: u32,
    /// When it arrived, or last took or freed a slot. So equals take turns, and none starves.
    turn: u64,
}

/// How badly a job wants a slot, compared with its user's other jobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Want {
    /// To recompute lost runs, which its reduces wait for.
    Urgent,
    Ordinary,
}

/// A job that wants a slot.
#[derive(Clone, Copy)]
pub(super) struct Claim<'a> {
    pub job: JobId,
    pub job_rank: Rank,
    pub user: &'a str,
    pub user_rank: Rank,
}

#[derive(Default)]
pub(super) struct UserShare {
    /// Attempts that hold workers' slots.
    pub in_slots: u32,
    /// Attempts that run beyond them.
    pub in_spare_slots: u32,
    /// When `in_slots` last fell, or else when the user arrived.
    pub last_in_slot: Instant,
    share: Share,
    jobs: u32,
    line: BTreeSet<(Want, Rank, JobId)>,
}

struct JobShare {
    user: Arc<str>,
    share: Share,
    want: Option<Want>,
}

#[derive(Default)]
struct Share {
    held: Resources,
    rank: Rank,
}

impl Shares {
    pub fn admit(&mut self, id: JobId, user: &str, now: Instant) {
        self.turns += 1;
        let newcomer = || Share { rank: Rank { slots: 0, turn: self.turns }, ..Share::default() };
        let arrival = || UserShare { share: newcomer(), last_in_slot: now, ..UserShare::default() };
        self.users.entry(user.into()).or_insert_with(arrival).jobs += 1;
        self.jobs.insert(id, JobShare { user: user.into(), share: newcomer(), want: None });
    }

    /// The job must hold nothing.
    pub fn remove(&mut self, id: JobId) {
        self.set_want(id, None);
        let Some(JobShare { user: name, .. }) = self.jobs.remove(&id) else { return };
        let user = self.users.get_mut(&name).expect("admitted with the job");
        user.jobs -= 1;
        if user.jobs == 0 {
            self.users.remove(&name);
        }
    }

    pub fn set_total(&mut self, total: Resources) {
        if std::mem::replace(&mut self.total, total) != total {
            Vec::from_iter(self.jobs.keys().copied()).into_iter().for_each(|id| self.change(id, |_, _| {}));
        }
    }

    /// Returns whether it had wanted nothing until now.
    pub fn set_want(&mut self, id: JobId, want: Option<Want>) -> bool {
        let Some(former) = self.jobs.get(&id).map(|job| job.want).filter(|&former| former != want) else {
            return false;
        };
        self.change(id, |job, _| job.want = want);
        former.is_none()
    }

    /// An attempt has taken a slot.
    pub fn take(&mut self, id: JobId, allowance: Resources, spare: bool) {
        self.take_turn(id, |held| held + allowance, |user| *user.count(spare) += 1);
    }

    pub fn give_back(&mut self, id: JobId, allowance: Resources, spare: bool, now: Instant) {
        let count = |user: &mut UserShare| {
            *user.count(spare) -= 1;
            user.last_in_slot = if spare { user.last_in_slot } else { now };
        };
        self.take_turn(id, |held| held - allowance, count);
    }

    /// Changes what a job holds, as for a reservation, without costing it its turn.
    pub fn adjust(&mut self, id: JobId, adjust: impl Fn(Resources) -> Resources) {
        self.change(id, |job, user| {
            [&mut job.share, &mut user.share].into_iter().for_each(|it| it.held = adjust(it.held))
        });
    }

    pub fn held(&self, id: JobId) -> Resources {
        self.jobs[&id].share.held
    }

    pub fn user(&self, name: &str) -> &UserShare {
        &self.users[name]
    }

    /// The neediest first.
    pub fn claims(&self) -> impl Iterator<Item = Claim<'_>> {
        self.line.iter().flat_map(|(user_rank, user)| {
            self.users[user].line.iter().map(|&(_, job_rank, job)| Claim { job, job_rank, user, user_rank: *user_rank })
        })
    }

    fn take_turn(&mut self, id: JobId, adjust: impl Fn(Resources) -> Resources, count: impl FnOnce(&mut UserShare)) {
        self.turns += 1;
        let turn = self.turns;
        self.change(id, |job, user| {
            count(user);
            for share in [&mut job.share, &mut user.share] {
                (share.held, share.rank.turn) = (adjust(share.held), turn);
            }
        });
    }

    /// Takes a job and its user out of their lines, changes them, and puts them back where they then belong.
    fn change(&mut self, id: JobId, change: impl FnOnce(&mut JobShare, &mut UserShare)) {
        let job = self.jobs.get_mut(&id).expect("a job outlasts its attempts");
        let user = self.users.get_mut(&job.user).expect("admitted with the job");
        self.line.remove(&(user.share.rank, job.user.clone()));
        if let Some(want) = job.want {
            user.line.remove(&(want, job.share.rank, id));
        }
        change(job, user);
        for share in [&mut job.share, &mut user.share] {
            share.rank.slots = dominant_slots(share.held, self.total);
        }
        user.line.extend(job.want.map(|want| (want, job.share.rank, id)));
        if !user.line.is_empty() {
            self.line.insert((user.share.rank, job.user.clone()));
        }
    }
}

impl UserShare {
    fn count(&mut self, spare: bool) -> &mut u32 {
        if spare { &mut self.in_spare_slots } else { &mut self.in_slots }
    }
}

fn dominant_slots(held: Resources, total: Resources) -> u32 {
    let memory = (u128::from(held.memory_bytes) * u128::from(total.cores)).div_ceil(total.memory_bytes.max(1).into());
    held.cores.max(memory.try_into().unwrap_or(u32::MAX))
}
