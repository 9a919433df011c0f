//! Maps that change nothing commit nothing, and one seal records them all. Each map must still count exactly once.

use pactfs_types::Role;

use super::full_disks::RigWithRoom;
use super::rig::{FAILPOINT, Rig, succeeded};
use crate::support::eventually;

/// The job's one map prints its attempt's number, and leaves a mark only at its first. That one is about to commit when its
/// worker is paused, and wakes when the scheduler, which has heard from the second, has reached `failpoint`.
///
/// `expected` is what the reduce reads, and the marks.
fn wake_a_map_that_changed_something_at(failpoint: &str, expected: (&str, &str)) {
    let rig = Rig::new(2, 1);
    let [worker, spare] = rig.nodes(Role::Worker).try_into().unwrap();
    rig.kill(&spare).unwrap();
    // Another that took over would seal the job without stopping at the failpoint.
    let [scheduler, other] = rig.nodes(Role::Scheduler).try_into().unwrap();
    rig.kill(&other).unwrap();
    rig.put("/in", "x\n");
    rig.sh("pactfs mkdir /marks");
    let stages = "max_attempts = 1\nduplicates = false\nreduce.command = 'cat'\n\
        map.command = '[ $PACTFS_ATTEMPT != 0 ] || echo | pactfs put - /marks/first; echo $PACTFS_ATTEMPT'";
    rig.arm("task-committing");
    rig.arm(failpoint);
    rig.sh(&format!("pactfs job submit {}", rig.spec("race", "/in", stages)));
    rig.reach("task-committing");
    rig.pause(&worker).unwrap();
    rig.restart(&spare);
    rig.reach(failpoint);

    // With no scheduler, nobody can tell the attempt to stop.
    rig.pause(&scheduler).unwrap();
    rig.release("task-committing");
    rig.resume(&worker).unwrap();
    let folders = format!("find cluster/{worker}/tasks/jobs -mindepth 2 2>/dev/null || true");
    eventually("the attempt ended", || rig.sh(&folders).is_empty());
    rig.release(failpoint);
    rig.resume(&scheduler).unwrap();
    rig.sh("pactfs job wait race");
    assert_eq!((&*rig.output("race"), &*rig.sh("pactfs ls /marks")), expected);
}

#[test]
fn a_map_that_commits_while_its_job_is_being_sealed_is_the_one_that_counts() {
    wake_a_map_that_changed_something_at("sealing", ("0\n", "first\n"));
}

#[test]
fn no_map_can_commit_once_its_job_is_sealed() {
    wake_a_map_that_changed_something_at("sealed", ("1\n", ""));
}

/// The first `count` tasks that run this wait for each other, so that as many workers of one slot each run one.
fn muster(count: usize) -> String {
    format!("echo >> $LOCAL/begun; until [ $(wc -l < $LOCAL/begun) -ge {count} ]; do sleep 0.1; done")
}

/// All of the job's maps were once done again.
#[test]
fn a_lost_worker_costs_only_its_own_maps_though_they_print_something_else_each_time() {
    let rig = Rig::new(4, 1);
    rig.put("/in", "x\n".repeat(4));
    let stages = format!(
        "split = 2\nmax_attempts = 1\nduplicates = false\nreduce = {{ command = 'cat', tasks = 2 }}\n\
         map.command = '{}; echo $PACTFS_TASK $RANDOM$RANDOM$RANDOM'",
        muster(4)
    );
    rig.arm("sealed");
    let submitter = rig.spawn(&format!("pactfs job run {}", rig.spec("job", "/in", &stages)));
    rig.reach("sealed");
    rig.kill("worker1").unwrap();
    rig.release("sealed");
    succeeded(submitter);
    assert_eq!((rig.output("job").lines().count(), rig.sh("cat local/begun").lines().count()), (4, 5));
}

/// The split points are so long that the seal is too large for a note, and a new scheduler must read it.
#[test]
fn a_wide_shuffle_through_relays_survives_the_loss_of_a_worker_and_of_the_scheduler() {
    const WORKERS: usize = 36;
    const KEYS: usize = 300;
    let rig = Rig::without_accounts(WORKERS as u32, 1);
    rig.put("/in", "x\n".repeat(WORKERS));
    let stages = format!(
        "split = 2\nmax_attempts = 1\nduplicates = false\n\
         map.command = '''{}; printf \"%0120d\\t$PACTFS_TASK\\n\" $(seq {KEYS})'''\n\
         reduce = {{ command = '''{FAILPOINT}; failpoint reducing; cat''', tasks = {KEYS}, partition = 'range' }}",
        muster(WORKERS)
    );
    rig.arm("reducing");
    let submitter = rig.spawn(&format!("pactfs job run {}", rig.spec("wide", "/in", &stages)));
    rig.reach("reducing");
    rig.kill("worker2").unwrap();
    rig.kill(&rig.holder_of("scheduler")).unwrap();
    rig.release("reducing");
    succeeded(submitter);
    let expected = (1..=KEYS).flat_map(|key| (0..WORKERS).map(move |map| format!("{key:0120}\t{map}\n")));
    assert!(rig.sh("pactfs cat $(pactfs ls /out/wide | sed 's,^,/out/wide/,')") == String::from_iter(expected));
}

#[test]
fn a_run_that_is_far_larger_than_its_workers_memory_stays_on_that_worker() {
    let Some(own_disk) = RigWithRoom::new(1, 64 << 20) else { return };
    let RigWithRoom(rig) = &own_disk;
    rig.put("/in", "x\n");
    let stages = format!(
        "duplicates = false\nmap.command = 'seq -f %0999.0f 540000 -1 1'\n\
         reduce = {{ command = '''{FAILPOINT}; failpoint reducing; cksum''', tasks = 1, partition = 'range' }}"
    );
    rig.arm("reducing");
    let submitter = rig.spawn(&format!("pactfs job run {}", rig.spec("large", "/in", &stages)));
    rig.reach("reducing");
    assert!(!rig.sh("pactfs ls -R /.pactfs/jobs/active").contains("map-"));
    rig.release("reducing");
    succeeded(submitter);
    assert_eq!(rig.output("large"), rig.sh("seq -f %0999.0f 540000 | cksum"));
}

/// The worker has room for a few indexes on its shelf, and for as few in its cache.
#[test]
fn runs_whose_indexes_do_not_fit_in_memory_are_saved_and_read_all_the_same() {
    let rig = Rig::with(pactfs_cluster::ClusterShape { memory_bytes: Some(1 << 20), ..Rig::settings(1, 4) });
    rig.put("/in", String::from_iter((0..160).map(|map| format!("{map:03}\n"))));
    let expected = Vec::from_iter((0..50).flat_map(|key| (0..160).map(move |map| format!("{key:02}\t{map:03}"))));
    for partition in ["range", "hash"] {
        let stages = format!(
            "format = 'each-line'\nduplicates = false\nmap.command = 'seq -f \"%02.0f\t$PACTFS_LINE\" 0 49'\n\
             reduce = {{ command = '''{}; failpoint reducing; cat''', tasks = 5, partition = '{partition}' }}",
            super::rig::FAILPOINT
        );
        rig.arm("reducing");
        rig.sh(&format!("pactfs job submit {}", rig.spec(partition, "/in", &stages)));
        rig.reach("reducing");
        let records = rig.sh("pactfs ls -R /.pactfs/jobs/active");
        assert!(records.matches("map-").count() > 128, "{records}");
        rig.release("reducing");
        rig.sh(&format!("pactfs job wait {partition}"));
        let output = rig.output(partition);
        let mut lines = Vec::from_iter(output.lines());
        if partition == "hash" {
            lines.sort_by_key(|line| &line[..2]);
        }
        assert!(lines == expected);
        rig.await_tidiness();
    }
}

/// Each run fills a chunk, of which a reduce wants a few lines. All those chunks are 156 MiB.
#[test]
fn a_reduce_keeps_no_more_of_saved_runs_than_its_own_lines() {
    let rig = Rig::with(pactfs_cluster::ClusterShape { memory_bytes: Some(1 << 20), ..Rig::settings(1, 4) });
    rig.put("/in", "x\n".repeat(5000));
    let stages = "format = 'each-line'\nduplicates = false\nmap.command = 'seq -f %099.0f 330'\n\
                  reduce = { command = 'touch $LOCAL/fed; sleep 1000', tasks = 50, cores = 4 }";
    rig.arm("sealing");
    rig.sh(&format!("pactfs job submit {}", rig.spec("job", "/in", stages)));
    for done in (100..=5000).step_by(100) {
        crate::support::eventually("more maps are done", || rig.status("job").tasks_done >= done);
    }
    rig.reach("sealing");
    let before_mib = rig.peak_memory_mib("worker1");
    rig.release("sealing");
    crate::support::eventually("a reduce has its input", || rig.local.join("fed").exists());
    let grown_mib = rig.peak_memory_mib("worker1").saturating_sub(before_mib);
    assert!(grown_mib < 110, "{grown_mib} MiB");
}

/// A transaction may read a million rows, which is less than the records of the largest job. One that had read this record
/// would conflict, and come to the armed failpoint again.
#[test]
fn the_transaction_that_seals_a_job_reads_no_maps_record() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    let stages = "map.command = 'pactfs mkdir /mark; cat'\nreduce.command = 'cat'";
    rig.arm("sealing");
    rig.sh(&format!("pactfs job submit {}", rig.spec("job", "/in", stages)));
    rig.reach("sealing");
    let work = format!("/.pactfs/jobs/active/{}/work", rig.status("job").id);
    rig.sh(&format!("pactfs chmod 640 {work}/$(pactfs ls {work} | grep -e '-0/*$')/map-00000"));
    rig.arm("sealing");
    rig.release("sealing");
    eventually("the job ended", || rig.status("job").state.is_final());
    assert_eq!(rig.output("job"), "x\n");
}
