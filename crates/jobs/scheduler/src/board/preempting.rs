//! Preemption: a queue that may preempt stops work of lower priorities, the lowest and then the newest first.
//!
//! Each review plans on a copy of the workers' loads, from which what is already being stopped is gone. So a task that
//! has had room made for it asks for no more. A worker is offered to nobody until all its victims have ended, and so
//! the room for a wide task is not given away core by core.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use pactfs_host::Instant;
use pactfs_job_api::job::AttemptId;
use pactfs_job_api::scripts::{ScriptId, ScriptOrder};
use pactfs_job_api::{Counted, Resources};
use pactfs_types::NodeName;
use rustc_hash::FxHashMap;

use super::Board;
use super::demand::Demand;
use crate::fleet::EnrolledWorker;

/// A review ends after this many looks at workers and at what they run. The demands that come later wait for the next.
const LOOKS_MAX: usize = 100_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum OccupantId {
    Attempt(AttemptId),
    Script(ScriptId),
}

/// Something that holds room on a worker, and may be stopped.
struct Occupant<'a> {
    id: OccupantId,
    worker: NodeName,
    priority: i32,
    since: Instant,
    holds: Resources,
    counted: &'a Counted,
    is_preempted: bool,
}

/// What a worker would hold, if the plan so far were carried out.
#[derive(Clone)]
struct Load<'a> {
    worker: &'a EnrolledWorker,
    held: Resources,
    counted: Counted,
}

struct Plan<'a> {
    loads: BTreeMap<NodeName, Load<'a>>,
    /// In the order in which they are to be sacrificed.
    occupants: Vec<Occupant<'a>>,
    looks: usize,
}

impl Board {
    /// Call it while there are no reservations, since those hide what their owners want.
    pub(super) fn preempt(&mut self) {
        if !self.awaits_workers() && !self.congestion.is_jammed() {
            for (victim, queue) in self.choose_victims() {
                self.evict(victim, queue);
            }
            self.update_indexes();
        }
    }

    /// Each with the queue that it makes room for.
    fn choose_victims(&self) -> Vec<(OccupantId, String)> {
        let (mut plan, mut victims) = (None, Vec::new());
        let (mut cores_left, mut users_cores_left) = (FxHashMap::default(), FxHashMap::default());
        for claim in self.shares.preempting_claims().filter(|claim| self.hindrance(claim.claimant).is_none()) {
            let plan = plan.get_or_insert_with(|| Plan::new(self.fleet.healthy(self.now.instant), self.occupants()));
            let cores_left = cores_left.entry(claim.queue).or_insert_with(|| self.shares.cores_left(claim.claimant));
            let users_cores_left = users_cores_left
                .entry((claim.queue, claim.user))
                .or_insert_with(|| self.shares.users_cores_left(claim.claimant));
            for mut demand in self.demands(claim.claimant) {
                if plan.looks > LOOKS_MAX {
                    return victims;
                }
                let wanted = demand.count.min(u32::min(*cores_left, *users_cores_left) / demand.needs.cores);
                demand.count = wanted;
                plan.use_free_room(&mut demand);
                victims.extend(
                    plan.make_room(&mut demand, claim.priority).into_iter().map(|id| (id, claim.queue.to_owned())),
                );
                let cores = (wanted - demand.count) * demand.needs.cores;
                (*cores_left, *users_cores_left) = (*cores_left - cores, *users_cores_left - cores);
            }
        }
        victims
    }

    fn occupants(&self) -> impl Iterator<Item = Occupant<'_>> {
        let attempts = self.live.values().filter(|live| live.needs_slot).map(|live| Occupant {
            id: OccupantId::Attempt(live.attempt.id),
            worker: live.worker,
            priority: self.shares.priority(live.attempt.job),
            // When an inherited attempt began is not known, but their ids are in order.
            since: if live.attempt.id.0 == self.term { live.assigned } else { Instant::default() },
            holds: live.footprint(),
            counted: &live.counted,
            is_preempted: live.preempted_by.is_some(),
        });
        let scripts = self
            .scripts
            .placed
            .iter()
            .filter(|(id, run)| run.has_room && self.scripts.table.submission(**id).spec.requeue);
        attempts.chain(scripts.map(|(&id, run)| Occupant {
            id: OccupantId::Script(id),
            worker: run.worker,
            priority: self.shares.priority(run.line),
            since: run.since,
            holds: run.needs,
            counted: &self.scripts.lines.all[&run.line].shape.counted,
            is_preempted: run.is_preempted,
        }))
    }

    fn evict(&mut self, victim: OccupantId, queue: String) {
        match victim {
            OccupantId::Attempt(id) => {
                let live = self.live.get_mut(&id).expect("live");
                live.preempted_by = Some(queue);
                let worker = live.worker;
                self.worker(worker).victims += 1;
                self.stop(id);
            }
            OccupantId::Script(id) => {
                self.scripts.run(id).is_preempted = true;
                let worker = self.scripts.run(id).worker;
                self.worker(worker).victims += 1;
                self.order_script(worker, ScriptOrder::Stop(self.scripts.table.run_id(id)));
            }
        }
    }

    /// A victim has freed its room.
    pub(super) fn note_evicted(&mut self, name: NodeName) {
        self.worker(name).victims -= 1;
        // The preemptor may have reserved another worker meanwhile, and would not ask for this one.
        if self.worker(name).victims == 0 {
            self.lift_all_reservations();
        }
    }
}

impl<'a> Plan<'a> {
    fn new(workers: impl Iterator<Item = &'a EnrolledWorker>, all: impl Iterator<Item = Occupant<'a>>) -> Self {
        let load =
            |worker: &'a EnrolledWorker| Load { worker, held: worker.held, counted: worker.held_counted.clone() };
        let mut loads = BTreeMap::from_iter(workers.map(|worker| (worker.name(), load(worker))));
        let mut occupants = Vec::new();
        for occupant in all {
            match loads.get_mut(&occupant.worker) {
                Some(load) if occupant.is_preempted => load.remove(occupant.holds, occupant.counted),
                Some(_) => occupants.push(occupant),
                None => {}
            }
        }
        occupants.sort_unstable_by_key(|it| (it.priority, Reverse((it.since, it.id))));
        Self { loads, occupants, looks: 0 }
    }

    fn use_free_room(&mut self, demand: &mut Demand) {
        self.looks += self.loads.len();
        for (&name, load) in &mut self.loads {
            if load.has_room_for(demand) && (demand.suits)(name) {
                load.fill(demand);
            }
        }
    }

    /// Goes through the occupants in order, and stops some of a worker's only once they are enough for a task.
    fn make_room(&mut self, demand: &mut Demand, priority: i32) -> Vec<OccupantId> {
        let (mut victims, mut trials) = (Vec::new(), FxHashMap::default());
        for index in 0..self.occupants.partition_point(|it| it.priority < priority) {
            let Occupant { worker, holds, counted, is_preempted, .. } = self.occupants[index];
            if demand.count == 0 {
                break;
            } else if is_preempted {
                continue;
            }
            self.looks += 1;
            let begin = || (demand.suits)(worker).then(|| (self.loads[&worker].clone(), Vec::new()));
            let Some((trial, candidates)) = trials.entry(worker).or_insert_with(begin) else { continue };
            trial.remove(holds, counted);
            candidates.push(index);
            if !trial.has_room_for(demand) {
                continue;
            }
            // The last has made the room, and some of the others may not be needed, as when it alone holds a GPU.
            let mut load = trial.clone();
            for &candidate in candidates.iter().rev() {
                let occupant = &mut self.occupants[candidate];
                load.add(occupant.holds, occupant.counted);
                if !load.has_room_for(demand) {
                    load.remove(occupant.holds, occupant.counted);
                    occupant.is_preempted = true;
                    victims.push(occupant.id);
                }
            }
            candidates.retain(|&candidate| !self.occupants[candidate].is_preempted);
            (0..load.fill(demand)).for_each(|_| trial.add(demand.needs, demand.counted));
            self.loads.insert(worker, load);
        }
        victims
    }
}

impl Load<'_> {
    fn has_room_for(&self, Demand { needs, counted, .. }: &Demand) -> bool {
        (self.worker.capacity - self.held).holds(*needs) && self.worker.counted.holds_beside(counted, &self.counted)
    }

    /// Takes as many of the tasks as fit, and says how many.
    fn fill(&mut self, demand: &mut Demand) -> u32 {
        let before = demand.count;
        while demand.count > 0 && self.has_room_for(demand) {
            self.add(demand.needs, demand.counted);
            demand.count -= 1;
        }
        before - demand.count
    }

    fn add(&mut self, resources: Resources, counted: &Counted) {
        self.held = self.held + resources;
        self.counted += counted;
    }

    fn remove(&mut self, resources: Resources, counted: &Counted) {
        self.held = self.held - resources;
        self.counted -= counted;
    }
}
