//! Queues: priorities, weights, caps, recent use and preemption; and counted resources.

use pactfs_job_api::Wait;
use pactfs_job_api::queues::Queue;

use super::*;

const GPU: &str = "map.resources.gpu = 1";

impl Scenario {
    /// With the queues `low`, `high` and `urgent`, of which the last preempts.
    fn with_queues(slots: &[u32]) -> Self {
        let mut scenario = Self::new(slots);
        for (name, priority) in [("low", -1), ("high", 5), ("urgent", 9)] {
            scenario.set_queue(name, Queue { priority, preempts: name == "urgent", ..Queue::default() });
        }
        scenario
    }

    fn set_queue(&mut self, name: &str, queue: Queue) {
        self.step(|board| board.shares.set_queue(name, queue));
    }

    fn submit_to(&mut self, queue: &str, number: u64, user: &str, maps: u32, needs: &str) {
        self.admit_stages(JobId(TERM, number), user, &format!("queue = '{queue}'\nmap.command = 'cat'\n{needs}"));
        self.plan(JobId(TERM, number), maps, &[]);
    }

    fn enrol_with_gpus(&mut self, name: &str, slots: u32, gpus: u32, held: Vec<Update>) {
        self.offered.set("gpu", gpus).unwrap();
        self.enrol(name, slots, held);
    }

    fn wait_of(&self, number: u64) -> Option<Wait> {
        self.board.jobs[&JobId(TERM, number)].status().wait
    }

    /// Ends those of `running` that were told to stop, one at a time, and returns what starts meanwhile.
    fn obey_stops(&mut self, running: &[Attempt]) -> Vec<Attempt> {
        let stopped = self.stopped.clone();
        let end = |attempt: &Attempt| {
            self.end(*attempt, AttemptVerdict::Stopped);
            self.pass(500, true)
        };
        running.iter().filter(|attempt| stopped.contains(&attempt.id)).flat_map(end).collect()
    }
}

fn counts<const N: usize>(attempts: &[Attempt]) -> [usize; N] {
    std::array::from_fn(|job| attempts.iter().filter(|attempt| attempt.job.1 == job as u64).count())
}

#[test]
fn a_larger_priority_goes_first_and_weights_share_the_rest() {
    let mut scenario = Scenario::with_queues(&[]);
    scenario.set_queue("heavy", Queue { weight: 3, ..Queue::default() });
    for (job, (queue, maps)) in (0..).zip([("low", 100), ("default", 100), ("heavy", 100), ("high", 4)]) {
        scenario.submit_to(queue, job, queue, maps, "");
    }
    scenario.enrol("w0", 20, vec![]);
    assert_eq!(counts(&scenario.pass(3000, true)), [0, 4, 12, 4], "nor does the low queue get a spare slot");
    assert_eq!([0, 1, 3].map(|job| scenario.wait_of(job)), [Some(Wait::Priority), Some(Wait::Resources), None]);
}

#[test]
fn a_task_does_not_wait_on_one_worker_while_another_gives_its_slot_to_a_lower_queue() {
    let mut scenario = Scenario::with_queues(&[1, 1]);
    scenario.submit_to("high", 0, "ann", 10, "");
    scenario.submit_to("low", 1, "ann", 10, "");
    let [mut quick, long] = scenario.poll()[..] else { panic!("there are two slots") };
    for _ in 0..7 {
        scenario.commit(quick);
        [quick] = scenario.poll().try_into().unwrap();
    }
    scenario.commit(long);
    assert_eq!(counts(&scenario.poll()), [1, 0]);
}

#[test]
fn narrow_tasks_of_a_lower_queue_keep_only_the_cores_that_wide_ones_cannot_use() {
    let mut scenario = Scenario::with_queues(&[10]);
    scenario.submit_to("low", 0, "ann", 100, "");
    let narrow = scenario.poll();
    scenario.submit_to("high", 1, "ann", 100, "map.cores = 4");
    let end = |attempt| {
        scenario.commit(attempt);
        scenario.pass(100, true)
    };
    assert_eq!(counts(&Vec::from_iter(narrow.into_iter().flat_map(end))), [2, 2]);
}

#[test]
fn a_full_queue_starts_no_task_or_duplicate_and_holds_up_no_other() {
    let mut scenario = Scenario::new(&[8]);
    scenario.set_queue("narrow", Queue { priority: 1, cores_max: Some(3), ..Queue::default() });
    scenario.submit_to("narrow", 0, "ann", 9, "map.cores = 2");
    let first = scenario.poll();
    scenario.report(first[0], AttemptProgress::Running { asleep: true, moved_bytes: 0, cpu_ms: 0 });
    scenario.submit_to("narrow", 1, "bob", 9, "map.cores = 2");
    scenario.submit(2, "cat", 4);
    assert_eq!((first.len(), counts(&scenario.pass(20_000, true))), (1, [0, 0, 4]));
    assert_eq!(scenario.wait_of(1), Some(Wait::QueueFull));

    scenario.set_queue("narrow", Queue::default());
    assert_eq!(counts(&scenario.pass(50, true)[..1]), [0, 1, 0]);
}

#[test]
fn narrow_tasks_do_not_starve_a_wide_one_at_a_cap() {
    let mut scenario = Scenario::new(&[8]);
    scenario.set_queue("default", Queue { cores_max: Some(2), ..Queue::default() });
    scenario.submit(0, "ann", 9);
    let narrow = scenario.poll();
    scenario.submit_to("default", 1, "bob", 1, "map.cores = 2");
    assert!(scenario.pass(1000, true).is_empty());
    scenario.commit(narrow[0]);
    assert!(scenario.pass(1000, true).is_empty());
    scenario.commit(narrow[1]);
    assert_eq!(counts(&scenario.poll()), [0, 1]);
}

#[test]
fn whoever_has_lately_had_the_cluster_gets_less_until_that_is_forgotten() {
    let shares_after = |idle_hours: u64| {
        let mut scenario = Scenario::new(&[100]);
        let leap = |scenario: &mut Scenario, hours: u64| {
            scenario.now.instant = scenario.now.instant + Duration::from_secs(hours * 3600);
            scenario.pass(50, true);
        };
        scenario.submit(0, "ann", 100);
        [0, 48].into_iter().for_each(|hours| leap(&mut scenario, hours));
        scenario.step(|board| board.remove(JobId(TERM, 0)));
        leap(&mut scenario, idle_hours);
        scenario.set_queue("default", Queue { cores_max: Some(0), ..Queue::default() });
        scenario.submit(1, "ann", 100);
        scenario.submit(2, "bob", 100);
        scenario.set_queue("default", Queue::default());
        counts::<3>(&scenario.pass(500, true))[1..].to_vec()
    };
    assert_eq!(shares_after(48), [50, 50]);
    assert!(matches!(shares_after(0)[..], [25, 75] | [26, 74]), "{:?}", shares_after(0));
}

#[test]
fn preemption_stops_the_lowest_and_newest_once_and_is_no_failure() {
    let mut scenario = Scenario::with_queues(&[3, 3]);
    let mut running = Vec::new();
    for (job, queue) in (0..).zip(["low", "low", "default"]) {
        scenario.submit_to(queue, job, "ann", 2, "");
        running.extend(scenario.pass(1000, true));
    }
    for round in 0..120 {
        scenario.submit_to("urgent", 3 + round, "ann", 2, "");
        assert!(scenario.pass(1000, true).is_empty());
        let victims = Vec::from_iter(running.extract_if(.., |attempt| scenario.stopped.contains(&attempt.id)));
        assert_eq!(counts(&victims), [0, 2, 0]);
        let urgent = scenario.obey_stops(&victims);
        assert_eq!(Vec::from_iter(urgent.iter().map(|attempt| attempt.job.1)), [3 + round; 2]);
        assert_eq!(std::mem::take(&mut scenario.stopped).len(), 2);
        urgent.into_iter().for_each(|attempt| scenario.commit(attempt));
        running.extend(scenario.pass(1000, true));
    }
    let counters = scenario.board.jobs[&JobId(TERM, 1)].counters;
    assert_eq!((counters.preempted_attempts, counters.failed_attempts, scenario.failure()), (240, 0, None));
}

#[test]
fn nothing_is_preempted_for_a_queue_that_may_not_or_for_a_task_that_could_not_start() {
    let mut scenario = Scenario::with_queues(&[4]);
    scenario.set_queue("capped", Queue { priority: 9, preempts: true, cores_max: Some(1), ..Queue::default() });
    scenario.submit_to("urgent", 0, "ann", 1, "");
    scenario.submit_to("low", 1, "ann", 9, "");
    scenario.submit_to("high", 2, "ann", 9, "");
    scenario.submit_to("urgent", 3, "ann", 1, "map.cores = 4");
    scenario.submit_to("urgent", 4, "ann", 1, GPU);
    scenario.pass(3000, true);
    assert_eq!((scenario.stopped.len(), scenario.wait_of(4)), (0, Some(Wait::NoSuchWorker)));
    scenario.submit_to("capped", 5, "ann", 9, "");
    scenario.pass(3000, true);
    assert_eq!(scenario.stopped.len(), 1);
}

#[test]
fn room_that_is_made_for_a_wide_task_is_on_one_worker_and_goes_to_that_task() {
    let mut scenario = Scenario::with_queues(&[4, 4, 4]);
    scenario.submit_to("low", 0, "ann", 100, "");
    let running = scenario.pass(1000, true);
    scenario.submit_to("urgent", 1, "ann", 1, "map.cores = 3");
    scenario.pass(1000, true);
    assert!(scenario.stopped.iter().all(|id| scenario.holders[id] == scenario.holders[&scenario.stopped[0]]));
    assert_eq!((counts(&scenario.obey_stops(&running)), scenario.stopped.len()), ([0, 1], 3));
}

#[test]
fn only_the_holder_of_a_gpu_is_preempted_for_it() {
    let mut scenario = Scenario::with_queues(&[]);
    scenario.enrol_with_gpus("w0", 4, 1, vec![]);
    scenario.submit_to("low", 0, "ann", 1, GPU);
    let holder = scenario.pass(1000, true);
    scenario.submit_to("low", 1, "ann", 9, "");
    scenario.submit_to("urgent", 2, "ann", 5, GPU);
    scenario.pass(1000, true);
    assert_eq!(counts(&scenario.obey_stops(&holder)), [0, 0, 1]);
    assert_eq!(scenario.stopped, [holder[0].id]);
}

#[test]
fn a_new_scheduler_counts_the_gpus_of_the_attempts_that_it_inherits() {
    let (mut scenario, job) = (Scenario::new(&[8]), JobId(Term(1), 0));
    scenario.admit_stages(job, "ann", &format!("map.command = 'cat'\n{GPU}"));
    let attempt = first_attempt(AttemptId(Term(1), 1), job, TaskId::map(0));
    scenario.enrol_with_gpus("gpus", 8, 2, vec![Update { attempt, progress: AttemptProgress::Waiting }]);
    scenario.plan(job, 9, &[]);
    let started = scenario.pass(2000, true);
    assert_eq!(Vec::from_iter(started.iter().map(|it| scenario.holders[&it.id].to_string())), ["gpus"]);
    scenario.submit_to("default", 1, "bob", 9, GPU);
    assert!(scenario.pass(2000, true).is_empty(), "a spare slot has no GPU");
    scenario.commit(attempt);
    assert_eq!(counts(&scenario.poll()), [0, 1]);
}

#[test]
fn tasks_of_one_gpu_do_not_starve_a_task_of_two() {
    let mut scenario = Scenario::new(&[]);
    scenario.enrol_with_gpus("w0", 8, 2, vec![]);
    scenario.submit_to("default", 0, "ann", 100, GPU);
    let running = scenario.poll();
    scenario.submit_to("default", 1, "bob", 1, "map.resources.gpu = 2");
    scenario.commit(running[0]);
    assert!(scenario.pass(2000, true).is_empty());
    scenario.commit(running[1]);
    assert_eq!(counts(&scenario.poll()), [0, 1]);
}

#[test]
fn a_large_cluster_is_preempted_in_one_review() {
    let mut scenario = Scenario::with_queues(&[24; 1000]);
    scenario.submit_to("low", 0, "ann", 24_000, "");
    scenario.pass(500, true);
    scenario.submit_to("urgent", 1, "ann", 1500, "map.cores = 8");
    scenario.pass(300, true);
    assert_eq!(scenario.stopped.len(), 12_000);
    scenario.pass(500, true);
    assert_eq!(scenario.stopped.len(), 12_000);
}

#[test]
fn a_job_keeps_to_its_queues_hosts_and_to_the_cores_of_each_user() {
    let mut scenario = Scenario::new(&[8, 8]);
    scenario.set_queue("lab", Queue { hosts: Some("!w0".into()), cores_each_user: Some(3), ..Queue::default() });
    for (job, user) in (0..).zip(["ann", "ann", "bob"]) {
        scenario.submit_to("lab", job, user, 100, "");
    }
    let [first, second, bobs] = counts(&scenario.pass(1000, true));
    assert_eq!((first + second, bobs, scenario.wait_of(2)), (3, 3, Some(Wait::QueueFull)));
    assert_eq!(Vec::from_iter(scenario.board.fleet.workers.values().map(|it| it.held.cores)), [0, 6]);
    scenario.set_queue("lab", Queue { hosts: Some("w7".into()), ..Queue::default() });
    assert_eq!((scenario.pass(1000, true).len(), scenario.wait_of(2)), (0, Some(Wait::NoSuchWorker)));
}
