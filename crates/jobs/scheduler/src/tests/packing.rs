//! Cores and memory: packing, fair shares, wide tasks, spare slots, and the order of a job's tasks.

use super::lost_runs::JOB;
use super::*;

impl Scenario {
    fn submit_needing(&mut self, number: u64, user: &str, maps: u32, needs: &str) {
        let stages = format!("duplicates = false\n[map]\ncommand = 'cat'\n{needs}");
        self.admit_stages(JobId(TERM, number), user, &stages);
        self.plan(JobId(TERM, number), maps, &[]);
    }
}

fn count_by_job<const N: usize>(attempts: &[Attempt]) -> [usize; N] {
    std::array::from_fn(|job| attempts.iter().filter(|attempt| attempt.job.1 == job as u64).count())
}

#[test]
fn a_worker_is_given_no_more_cores_or_memory_than_it_has() {
    for (needs, at_once) in [("cores = 4", 2), ("memory = '2.5GiB'", 4), ("cores = 2\nmemory = '4GiB'", 2)] {
        let mut scenario = Scenario::new(&[6, 6]);
        scenario.submit_needing(0, "ann", 1000, needs);
        let mut running = scenario.poll();
        for _ in 0..100 {
            assert_eq!(running.len(), at_once, "{needs}");
            scenario.commit(running.remove(0));
            running.extend(scenario.pass(50, true));
        }
    }
}

#[test]
fn users_get_equal_shares_of_what_each_needs_most() {
    let mut scenario = Scenario::new(&[]);
    scenario.submit_needing(0, "ann", 100, "memory = '4GiB'");
    scenario.submit_needing(1, "bob", 100, "cores = 2\nmemory = '512MiB'");
    scenario.enrol("w0", 36, vec![]);
    assert_eq!(count_by_job(&scenario.poll()), [7, 14]);
}

#[test]
fn a_wide_task_is_not_starved_by_narrow_ones() {
    for (narrow_user, narrow, wide) in
        [("ann", "", "cores = 8"), ("bob", "", "cores = 8"), ("bob", "memory = '1GiB'", "memory = '7.5GiB'")]
    {
        let mut scenario = Scenario::new(&[8, 8]);
        scenario.submit_needing(0, narrow_user, 1000, narrow);
        scenario.submit_needing(1, "ann", 1, wide);
        let mut running = scenario.poll();
        let waited = (0..100).position(|_| {
            scenario.commit(running.remove(0));
            running.extend(scenario.pass(1000, true));
            count_by_job::<2>(&running)[1] == 1
        });
        assert!(waited.is_some_and(|endings| endings < 20), "{waited:?} for {wide}");
        assert!(running.iter().all(|attempt| attempt.job == JOB || !attempt.spare));
    }
}

#[test]
fn narrow_tasks_use_the_cores_that_wide_ones_leave() {
    let mut scenario = Scenario::new(&[12]);
    scenario.submit_needing(0, "ann", 100, "cores = 8");
    scenario.pass(1000, true);
    scenario.submit_needing(1, "bob", 100, "");
    assert_eq!(count_by_job(&scenario.poll()), [0, 4]);
}

#[test]
fn a_job_that_no_worker_can_hold_delays_nobody() {
    let mut scenario = Scenario::new(&[]);
    scenario.submit_needing(0, "ann", 1, "cores = 64");
    scenario.submit_needing(1, "bob", 100, "");
    scenario.enrol("w0", 4, vec![]);
    assert_eq!(count_by_job(&scenario.pass(2000, true)), [0, 4]);
    assert_eq!(scenario.board.jobs[&JOB].status().queued_for.unwrap(), "a worker with 64 cores");
    scenario.enrol("w1", 64, vec![]);
    assert_eq!(count_by_job(&scenario.poll()), [1, 0]);
}

#[test]
fn the_largest_inputs_start_first() {
    let mut scenario = Scenario::new(&[1]);
    scenario.admit(JOB, "ann");
    let maps = Vec::from_iter((0..).zip([10, 5000, 100, 700]).map(|(n, bytes)| map_task(n, bytes)));
    scenario.step(|board| board.change_job(JOB, |job| job.install_plan(maps, vec![], None, vec![])));
    let mut order = Vec::new();
    while let [attempt] = scenario.pass(1000, true)[..] {
        order.push(attempt.task.index);
        scenario.commit(attempt);
    }
    assert_eq!(order, [1, 3, 2, 0]);
}

#[test]
fn users_with_nothing_running_get_spare_slots_beside_a_job_that_keeps_all_of_its_own() {
    let mut scenario = Scenario::new(&[4, 4]);
    scenario.submit_needing(0, "ann", 100, "");
    assert_eq!(scenario.pass(5000, true).len(), 8);

    // Bob's tasks turn out to be long too, which must not shut out the next user.
    scenario.submit_needing(1, "bob", 100, "");
    assert!(count_by_job::<2>(&scenario.pass(60_000, true))[1] <= 4);
    scenario.submit_needing(2, "cat", 3, "");
    for _ in 0..25 {
        scenario.pass(50, true).into_iter().for_each(|attempt| scenario.commit(attempt));
    }
    assert!(matches!(scenario.actions[..], [DeferredAction::Publish]) && scenario.stopped.is_empty());
}
