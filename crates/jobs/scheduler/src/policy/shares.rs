//! Dominant resource fairness between users, and then between each user's jobs.
//!
//! A share is measured in whichever of cores and memory it holds the larger part of. Whoever has the smallest share is
//! served next. The jobs that have tasks to start are kept in that order, so choosing one scans nothing.
//!
//! For example, the cluster has 100 cores and 400 GiB. Ann holds 10 cores and 200 GiB, which is half of the memory and
//! so counts as 50 slots. Bob holds 30 cores and 30 GiB, which counts as 30. Bob is served next, though he has more
//! cores.

use std::collections::BTreeSet;
use std::sync::Arc;

use pactfs_host::Instant;
use pactfs_job_api::Resources;
use pactfs_job_api::job::JobId;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(crate) struct Shares {
    /// What all workers have.
    total: Resources,
    users: FxHashMap<Arc<str>, UserShare>,
    jobs: FxHashMap<JobId, JobShare>,
    /// The users who have a job in their own `line`.
    line: BTreeSet<(ShareRank, Arc<str>)>,
    turns: u64,
}

/// A place in the line for slots. The least goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ShareRank {
    /// The dominant share, as that part of the cluster's slots.
    pub slots: u32,
    /// When it arrived, or last took or freed a slot. So equals take turns, and none starves.
    turn: u64,
}

/// How badly a job wants a slot, compared with its user's other jobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// To recompute lost runs, which its reduces wait for.
    Urgent,
    Ordinary,
}

/// A job that wants a slot.
#[derive(Clone, Copy)]
pub(crate) struct SlotClaim<'a> {
    pub job: JobId,
    pub job_rank: ShareRank,
    pub user: &'a str,
    pub user_rank: ShareRank,
}

#[derive(Default)]
pub(crate) struct UserShare {
    /// Attempts that hold workers' slots.
    pub in_slots: u32,
    /// Attempts that run beyond them.
    pub in_spare_slots: u32,
    /// When `in_slots` last fell, or else when the user arrived.
    pub last_in_slot: Instant,
    share: ResourceShare,
    jobs: u32,
    line: BTreeSet<(Urgency, ShareRank, JobId)>,
}

struct JobShare {
    user: Arc<str>,
    share: ResourceShare,
    want: Option<Urgency>,
}

#[derive(Default)]
struct ResourceShare {
    held: Resources,
    rank: ShareRank,
}

impl Shares {
    pub fn admit(&mut self, id: JobId, user: &str, now: Instant) {
        self.turns += 1;
        let newcomer = || ResourceShare { rank: ShareRank { slots: 0, turn: self.turns }, ..ResourceShare::default() };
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
    pub fn set_want(&mut self, id: JobId, want: Option<Urgency>) -> bool {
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

    /// The jobs that want a slot, in the order in which they are to be served.
    pub fn claims(&self) -> impl Iterator<Item = SlotClaim<'_>> {
        self.line.iter().flat_map(|(user_rank, user)| {
            self.users[user].line.iter().map(|&(_, job_rank, job)| SlotClaim {
                job,
                job_rank,
                user,
                user_rank: *user_rank,
            })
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
