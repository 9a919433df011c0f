//! A worker is lost with all of a job's runs, when two of its four reduces have committed. Whatever the maps print, the
//! output must be that of exactly one run of each.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Child;

use pactfs_job_api::{AttemptOutcome, Stage};
use pactfs_types::Role;

use super::full_disks::RigWithRoom;
use super::rig::{FAILPOINT, Rig, succeeded};
use crate::support::eventually;

const MAPS: usize = 3;
const KEYS: usize = 40;
const STEADY: &str = "stamp=$PACTFS_ATTEMPT";
const RANDOM: &str = "stamp=$RANDOM$RANDOM$RANDOM";
/// A second commit would leave a second file.
const MARK: &str = "echo | pactfs put - /marks/$PACTFS_TASK-$RANDOM$RANDOM";

struct Story {
    rig: Rig,
    /// Runs the job until it is lost.
    holder: String,
    spare: String,
    submitter: Child,
}

impl Story {
    /// Returns when the third reduce is running. Each map prints every key, with the `$stamp` that `map` sets.
    fn begin(map: &str, reduce: &str, partition: &str) -> Self {
        let rig = Rig::new(2, 1);
        let [holder, spare] = rig.nodes(Role::Worker).try_into().unwrap();
        rig.kill(&spare).unwrap();
        (0..MAPS).for_each(|map| rig.put(&format!("/in/{map}"), "x\n"));
        let stages = format!(
            "max_attempts = 1\nduplicates = false\n\
             map.command = '''set -e; echo $PACTFS_TASK >> $LOCAL/maps-run; {map}
                 for key in $(seq {KEYS}); do printf '%s\\t%s %s\\n' $key $PACTFS_TASK $stamp; done'''\n\
             [reduce]\ntasks = 4\npartition = '{partition}'\n\
             command = '''set -e; {FAILPOINT}; {reduce}
                 [ $(echo >> $LOCAL/reduces-run; wc -l < $LOCAL/reduces-run) -lt 3 ] || failpoint reducing; cat'''"
        );
        rig.sh("pactfs mkdir /marks");
        rig.arm("reducing");
        let submitter = rig.spawn(&format!("pactfs job run {}", rig.spec("job", "/in", &stages)));
        rig.reach("reducing");
        eventually("two reduces had committed", || rig.status("job").tasks_done == MAPS as u64 + 2);
        Self { rig, holder, spare, submitter }
    }

    fn lose_holder(&self) {
        self.rig.kill(&self.holder).unwrap();
        self.rig.restart(&self.spare);
    }

    #[track_caller]
    fn end(self) -> Rig {
        succeeded(self.submitter);
        let (output, mut printed) = (self.rig.output("job"), BTreeMap::<_, BTreeSet<_>>::new());
        for (key, map_and_stamp) in output.lines().map(|line| line.split_once('\t').unwrap()) {
            printed.entry(map_and_stamp).or_default().insert(key);
        }
        assert_eq!(output.lines().count(), MAPS * KEYS, "{output}");
        assert!(printed.values().all(|keys| keys.len() == KEYS), "runs are mixed: {printed:?}");
        let maps = printed.keys().map(|map_and_stamp| map_and_stamp.split_once(' ').unwrap().0);
        assert_eq!(Vec::from_iter(maps), ["0", "1", "2"]);
        self.rig
    }
}

fn times_maps_ran(rig: &Rig) -> usize {
    rig.sh("cat local/maps-run").lines().count()
}

fn marks(rig: &Rig) -> String {
    rig.sh("pactfs ls /marks | cut -d- -f1")
}

#[test]
fn lost_runs_are_recomputed_and_committed_reduces_stand() {
    let story = Story::begin(STEADY, "", "range");
    story.lose_holder();
    let rig = story.end();
    assert_eq!((times_maps_ran(&rig), rig.status("job").counters.recomputed_maps), (2 * MAPS, MAPS as u64));
    let commits = rig.attempts("job").into_iter().filter(|attempt| attempt.outcome == AttemptOutcome::Committed);
    assert_eq!(commits.filter(|attempt| attempt.stage == Stage::Reduce).count(), 4);
}

#[test]
fn a_recomputation_commits_nothing() {
    let story = Story::begin(&format!("[ ! -e $LOCAL/reduces-run ] || {MARK}; {STEADY}"), "", "hash");
    story.lose_holder();
    let rig = story.end();
    assert_eq!((times_maps_ran(&rig), marks(&rig)), (2 * MAPS, String::new()));
}

#[test]
fn a_map_that_prints_random_numbers_has_its_reduces_redone() {
    for partition in ["hash", "range"] {
        let story = Story::begin(RANDOM, "", partition);
        story.lose_holder();
        let rig = story.end();
        rig.restart("worker1");
        rig.await_tidiness();
    }
}

#[test]
fn only_the_attempts_that_made_the_output_are_shown_as_committed() {
    let story = Story::begin("stamp=$RANDOM$RANDOM$RANDOM; echo $stamp >&2", "", "hash");
    story.lose_holder();
    let rig = story.end();
    let check = || {
        let mut shown = rig.attempts("job");
        shown.retain(|attempt| attempt.outcome == AttemptOutcome::Committed);
        shown.sort_by_key(|attempt| (attempt.stage, attempt.task));
        let (maps, reduces) = shown.split_at(shown.partition_point(|attempt| attempt.stage == Stage::Map));
        let output = rig.output("job");
        let stamps = BTreeSet::from_iter(output.lines().map(|line| line.split_once('\t').unwrap().1.to_owned()));
        let logged = maps.iter().map(|map| format!("{} {}", map.task, map.stderr.trim()));
        // An attempt that ends just as its job falls back has no stderr.
        let is_right = maps.len() == MAPS && logged.zip(&stamps).all(|(logged, stamp)| stamp.starts_with(&logged));
        assert!(is_right, "{stamps:?} {shown:#?}");
        assert_eq!(Vec::from_iter(reduces.iter().map(|reduce| reduce.task)), [0, 1, 2, 3], "{shown:#?}");
    };
    check();
    rig.restart("worker1");
    rig.await_tidiness();
    check();
}

#[test]
fn a_recomputation_that_fails_does_not_fail_the_job() {
    let story = Story::begin("[ $PACTFS_ATTEMPT != 0 ] || [ ! -e $LOCAL/reduces-run ]; stamp=0", "", "hash");
    story.lose_holder();
    story.end();
}

#[test]
fn a_map_that_used_its_transaction_never_runs_again() {
    let story = Story::begin(&format!("{MARK}; {RANDOM}"), "", "hash");
    story.lose_holder();
    let rig = story.end();
    assert_eq!((times_maps_ran(&rig), &marks(&rig)[..]), (MAPS, "0\n1\n2\n"));
}

#[test]
fn a_reduce_that_used_its_transaction_is_never_redone() {
    let story = Story::begin(RANDOM, MARK, "range");
    story.lose_holder();
    let rig = story.end();
    assert_eq!((times_maps_ran(&rig), &marks(&rig)[..]), (MAPS, "0\n1\n2\n3\n"));
}

#[test]
fn the_scheduler_may_die_while_a_job_falls_back() {
    for failpoint in ["falling-back", "fell-back"] {
        let story = Story::begin(RANDOM, "", "range");
        let scheduler = story.rig.holder_of("scheduler");
        story.rig.arm(failpoint);
        story.lose_holder();
        story.rig.reach(failpoint);
        story.rig.kill(&scheduler).unwrap();
        story.end();
    }
}

#[test]
fn a_reduce_from_before_the_job_fell_back_cannot_commit() {
    let story = Story::begin(RANDOM, "", "hash");
    let (rig, schedulers) = (&story.rig, story.rig.nodes(Role::Scheduler));
    rig.arm("task-committing");
    rig.release("reducing");
    rig.reach("task-committing");
    // Pausing a worker leaves its commands running, and the next failpoint is meant for a reduce on the spare.
    eventually("the last reduce had committed", || rig.status("job").tasks_done == MAPS as u64 + 3);
    rig.pause(&story.holder).unwrap();
    rig.arm("reducing");
    rig.restart(&story.spare);
    rig.reach("reducing");

    // With no scheduler, nobody can tell the attempt to stop.
    schedulers.iter().for_each(|scheduler| rig.kill(scheduler).unwrap());
    rig.release("task-committing");
    rig.resume(&story.holder).unwrap();
    let folders = format!("find cluster/{}/tasks/jobs -mindepth 2 2>/dev/null || true", story.holder);
    eventually("the attempt ended", || rig.sh(&folders).is_empty());
    assert_eq!(rig.sh("pactfs ls /.pactfs/jobs/active/$(pactfs ls /.pactfs/jobs/active)/work/out"), "");
    rig.release("reducing");
    rig.restart(&schedulers[0]);
    story.end();
}

#[test]
fn a_new_scheduler_learns_where_the_runs_are() {
    let story = Story::begin(RANDOM, "", "hash");
    let scheduler = story.rig.holder_of("scheduler");
    story.rig.kill(&scheduler).unwrap();
    eventually("another took over", || story.rig.holder_of("scheduler") != scheduler);
    story.rig.release("reducing");
    assert_eq!(times_maps_ran(&story.end()), MAPS);
}

#[test]
fn a_worker_with_much_memory_keeps_a_large_run_there() {
    let rig = Rig::with(pactfs_cluster::ClusterShape { memory_bytes: Some(4 << 30), ..Rig::settings(1, 1) });
    rig.put("/in", "x\n");
    let files = "ls $LOCAL/../cluster/worker1/tasks/runs | wc -l";
    let stages = format!("map.command = 'seq -f %0999g 40000'\nreduce = {{ command = 'wc -l; {files}', tasks = 1 }}");
    assert_eq!(rig.run("large", "/in", &format!("duplicates = false\n{stages}")), "40000\n0\n");
}

#[test]
fn runs_that_rot_on_a_workers_disk_are_recomputed() {
    // Such a worker has 32 MiB for runs.
    let Some(own_disk) = RigWithRoom::new(1, 256 << 20) else { return };
    let RigWithRoom(rig) = &own_disk;
    (0..2).for_each(|map| rig.put(&format!("/in/{map}"), "x\n"));
    // The first run is too large for the worker's memory, and the second map damages it.
    let stages = "max_attempts = 1\nduplicates = false\n\
        map.command = '''if mkdir $LOCAL/first || [ $PACTFS_ATTEMPT$PACTFS_TASK = $(cat $LOCAL/first/id) ]
            then echo $PACTFS_ATTEMPT$PACTFS_TASK > $LOCAL/first/id; head -c 40000000 /dev/zero | tr '\\0' a | fold -w 1000
            else until [ -s $(echo $LOCAL/../cluster/*/tasks/runs)/0 ]; do sleep 0.02; done
                printf b | dd of=$(echo $LOCAL/../cluster/*/tasks/runs)/0 conv=notrunc; fi'''\n\
        reduce = { command = \"tr -d 'a\\n' | wc -c\", tasks = 1 }";
    assert_eq!(rig.run("rot", "/in", stages), "0\n");
    assert_eq!(rig.status("rot").counters.recomputed_maps, 1);
    rig.await_tidiness();
}
