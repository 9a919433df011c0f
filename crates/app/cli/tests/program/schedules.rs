//! `snapshot schedule`: snapshots come and go by themselves, and nobody else's go with them.

use std::collections::BTreeSet;

use pactfs_cluster::ClusterShape;
use pactfs_types::config::Layout;
use pactfs_types::op::USER_NOTE_BYTES_MAX;
use serde_json::json;

use crate::last_copy::{await_advice, has_flushed};
use crate::namenode_disks::SmallDisks;
use crate::namenode_room::{add_junk, await_refusal, leave_free};
use crate::restores::lose_namenodes;
use crate::support::{Cluster, eventually, random_bytes, small};

/// Those that this schedule has made, or with `None` those that somebody has. Oldest first.
fn made_by(cluster: &Cluster, schedule: Option<&str>) -> Vec<String> {
    let mut all = cluster.json("snapshot list").as_array().unwrap().clone();
    all.retain(|it| it["schedule"].as_str() == schedule);
    all.sort_by_key(|it| it["position"].as_u64());
    all.iter().map(|it| it["name"].as_str().unwrap().to_owned()).collect()
}

/// Waits for so many snapshots that were not there before, and gives the most that there were at once.
fn await_new(cluster: &Cluster, schedule: &str, count: usize) -> usize {
    let mut seen = BTreeSet::from_iter(made_by(cluster, Some(schedule)));
    let (wanted, mut most) = (seen.len() + count, 0);
    eventually("more snapshots are made", || {
        let now = made_by(cluster, Some(schedule));
        most = most.max(now.len());
        seen.extend(now);
        seen.len() >= wanted
    });
    most
}

/// Makes one scheduled snapshot now, and no more for decades.
fn make_once(cluster: &Cluster, schedule: &str) {
    cluster.sh(&format!("pactfs snapshot schedule set {schedule} --every 100years --keep 5"));
    eventually("its first is made", || made_by(cluster, Some(schedule)).len() == 1);
}

#[test]
fn a_schedule_keeps_its_newest_through_a_failover_and_deletes_no_other() {
    let cluster = Cluster::new();
    assert_eq!(cluster.json("snapshot schedule list"), json!([]));
    cluster.sh("echo kept | pactfs put - /file; pactfs snapshot create often-2001-01-01-000000");
    make_once(&cluster, "seldom");
    cluster.sh("pactfs snapshot schedule set often --every 1s --keep 2");
    assert_eq!(await_new(&cluster, "often", 3), 2);
    cluster.sh("pactfs admin wait-safe");
    cluster.kill(cluster.json("status")["coordinator"].as_str().unwrap()).unwrap();
    assert_eq!(await_new(&cluster, "often", 3), 2);

    cluster.sh("pactfs snapshot schedule remove often");
    let left = made_by(&cluster, Some("often"));
    cluster.sh("pactfs rm /file; pactfs snapshot schedule set clock --every 1s --keep 1");
    assert_eq!(await_new(&cluster, "clock", 3), 1);
    assert_eq!((made_by(&cluster, Some("often")), made_by(&cluster, Some("seldom")).len()), (left.clone(), 1));
    assert_eq!(made_by(&cluster, None), ["often-2001-01-01-000000"]);
    assert_eq!(cluster.sh(&format!("pactfs cat --at {} /file", left[0])), "kept\n");
    assert_eq!(cluster.json("df")["snapshots"], json!({"all": 5, "scheduled": 4}));
}

#[test]
fn its_first_snapshot_is_there_when_setting_it_returns() {
    let cluster = Cluster::new();
    for schedule in ["a", "b", "c", "d", "e"] {
        cluster.sh(&format!(
            "echo kept | pactfs put - /file; pactfs snapshot schedule set {schedule} --every 100years --keep 1; pactfs rm /file"
        ));
        eventually("its first is made", || !made_by(&cluster, Some(schedule)).is_empty());
        assert_eq!(cluster.sh(&format!("pactfs cat --at {} /file", made_by(&cluster, Some(schedule))[0])), "kept\n");
    }
}

/// A removed file is taken apart up to 0.1 s later, and the pauses put some of the snapshots within that time.
#[test]
fn one_keeps_no_bytes_of_a_file_that_was_removed_just_before() {
    let cluster = Cluster::new();
    for nth in 0..50 {
        cluster.sh(&format!("head -c 100K /dev/urandom | pactfs put - /file; sleep 0.{:02}; pactfs rm /file", nth / 2));
        make_once(&cluster, &format!("s{nth}"));
        cluster.sh(&format!("pactfs snapshot schedule remove s{nth}"));
    }
    assert_eq!(cluster.json("df")["snapshots"]["all"], 50);
    eventually("nothing is pinned", || cluster.json("df")["pinned_bytes"] == 0);
}

#[test]
fn only_an_administrator_sets_one_and_only_within_the_limits() {
    let cluster = Cluster::new();
    let ada = format!("pactfs --cluster {:?}", cluster.add_user("ada", "lab"));
    cluster.sh(&format!("echo mine | {ada} put - /file; {ada} chmod 600 /file"));
    make_once(&cluster, "seldom");
    let (set, name) = ("snapshot schedule set", &made_by(&cluster, Some("seldom"))[0]);
    for (command, words) in [
        (format!("{ada} {set} mine --every 1h --keep 1"), "only an administrator"),
        (format!("{ada} snapshot schedule remove seldom"), "only an administrator"),
        (format!("{ada} snapshot delete {name}"), "or an administrator"),
        (format!("pactfs {set} fast --every 999ms --keep 1"), "at least a second"),
        (format!("pactfs {set} none --every 1h --keep 0"), "must keep a snapshot"),
        (format!("pactfs {set} many --every 1h --keep 996"), "at most 1000"),
        (format!("pactfs {set} .job --every 1h --keep 1"), "no dot"),
        ("pactfs snapshot schedule remove other".to_owned(), "no schedule is named other"),
    ] {
        cluster.try_sh(&command).failed(1, words);
    }
    assert!(cluster.sh(&format!("{ada} snapshot schedule list")).contains(name));
    assert_eq!(cluster.sh(&format!("{ada} rm /file; {ada} cp --at {name} /file /file; {ada} cat /file")), "mine\n");
}

#[test]
fn full_datanodes_cost_the_oldest_but_never_the_newest_nor_one_that_somebody_made() {
    let shape = ClusterShape { datanodes: 2, layout: Layout { copies: 2, ..small().layout }, ..small() };
    let Some(SmallDisks(cluster)) = &SmallDisks::around(|| Cluster::stopped(shape)) else { return };
    cluster
        .sh("for disk in cluster/dn{1,2}; do mkdir -p $disk; mount -t tmpfs -o size=128m,mode=700 small $disk; done");
    cluster.up().unwrap();
    cluster.put("/by-hand", &random_bytes(4 << 20));
    cluster.sh("pactfs snapshot create by-hand; pactfs rm /by-hand");
    for schedule in ["first", "second", "third"] {
        cluster.put("/file", &random_bytes(1 << 20));
        make_once(cluster, schedule);
    }
    // It takes the room again as fast as that is made.
    eventually("two snapshots are shed", || {
        cluster.sh("for disk in cluster/dn{1,2}; do cat /dev/zero >> $disk/filler 2> /dev/null || true; done");
        made_by(cluster, Some("second")).is_empty()
    });
    await_advice(cluster, "the oldest scheduled snapshots were deleted early");
    assert_eq!(cluster.json("df")["snapshots"], json!({"all": 2, "scheduled": 1}));
    assert_eq!((made_by(cluster, Some("third")).len(), made_by(cluster, None)), (1, vec!["by-hand".to_owned()]));
    cluster.sh("pactfs cluster down --dir cluster; umount --lazy cluster/dn{1,2}");
}

#[test]
fn a_dead_datanode_whose_room_would_not_help_keeps_no_coordinator_from_shedding() {
    check_shedding_beside_a_dead_datanode(false);
}

#[test]
fn a_full_datanode_that_dies_with_its_coordinator_does_not_stop_shedding() {
    check_shedding_beside_a_dead_datanode(true);
}

fn check_shedding_beside_a_dead_datanode(dies_with_coordinator: bool) {
    let shape = ClusterShape { datanodes: 3, layout: Layout { copies: 2, ..small().layout }, ..small() };
    let Some(SmallDisks(cluster)) = &SmallDisks::around(|| Cluster::stopped(shape)) else { return };
    cluster.sh(
        r#"for disk in cluster/dn{1,2,3}; do mkdir -p $disk; mount -t tmpfs -o size=128m,mode=700 small $disk; done
        sed -i '/^repair_grace/d' cluster/cluster.toml
        grep -q '^.timeouts' cluster/cluster.toml || echo '[timeouts]' >> cluster/cluster.toml
        sed -i '/^.timeouts/a repair_grace = "5s"' cluster/cluster.toml; pactfs node rewrite --dir cluster"#,
    );
    cluster.up().unwrap();
    cluster.put("/file", &random_bytes(8 << 20));
    make_once(cluster, "first");
    cluster.sh("pactfs admin wait-safe");
    let fill = |disks: &str| {
        cluster
            .sh(&format!("for disk in cluster/dn{disks}; do cat /dev/zero >> $disk/filler 2> /dev/null || true; done"))
    };
    eventually("the third says that it is full", || {
        fill("3");
        cluster.json("df")["datanodes"][2]["free_bytes"].as_u64().unwrap() < 1 << 20
    });
    if dies_with_coordinator {
        cluster.sh("pactfs admin wait-safe; sleep 2; for name in nn{1,2,3} dn3; do pactfs cluster kill --dir cluster $name; done
            for name in nn{1,2,3}; do pactfs cluster start --dir cluster $name; done");
    } else {
        cluster.kill("dn3").unwrap();
    }
    eventually("it is written off", || !cluster.sh("pactfs blocks /file").contains("dn3"));
    cluster.sh("pactfs admin wait-safe; pactfs rm /file");
    make_once(cluster, "second");
    cluster.sh(
        "for verb in kill start; do for name in nn{1,2,3}; do pactfs cluster $verb --dir cluster $name; done; done",
    );
    eventually("the first is shed", || {
        fill("[12]");
        made_by(cluster, Some("first")).is_empty()
    });
    cluster.sh("pactfs cluster down --dir cluster; umount --lazy cluster/dn{1,2,3}");
}

/// Makes the snapshots `first` and `second`, of which only the first keeps so many MiB of rows.
async fn keep_rows(cluster: &Cluster, mib: usize) {
    add_junk(cluster, mib).await;
    let last = (1 << 20) / USER_NOTE_BYTES_MAX - 1;
    remove_between_snapshots(cluster, (0..mib).map(|nth| format!("pactfs rm /junk/{nth}/{{0..{last}}}")));
}

fn remove_between_snapshots(cluster: &Cluster, removals: impl IntoIterator<Item = String>) {
    make_once(cluster, "first");
    removals.into_iter().for_each(|removal| _ = cluster.sh(&removal));
    make_once(cluster, "second");
    cluster.sh("pactfs mkdir /made-after-the-second");
    eventually("all is flushed", || {
        ["nn1", "nn2", "nn3"].iter().all(|it| has_flushed(cluster, it, "made-after-the-second"))
    });
}

#[tokio::test]
async fn so_do_full_namenodes() {
    let Some(SmallDisks(cluster)) = &SmallDisks::new(small()) else { return };
    keep_rows(cluster, 8).await;
    leave_free(cluster, "nn?", 24);
    await_refusal(cluster);
    await_advice(cluster, "the oldest scheduled snapshots were deleted early");
    assert_eq!([Some("first"), Some("second")].map(|it| made_by(cluster, it).len()), [0, 1]);
    eventually("writes go on", || cluster.sh("pactfs mkdir /after 2> /dev/null || echo refused").is_empty());
}

async fn check_namenodes_spare_first(kept_mib: usize, free_mib: u32) {
    let Some(SmallDisks(cluster)) = &SmallDisks::new(small()) else { return };
    keep_rows(cluster, kept_mib).await;
    check_first_outlasts_full_namenodes(cluster, free_mib);
}

/// The namenodes stay full for three times the coordinator's pause between looks.
fn check_first_outlasts_full_namenodes(cluster: &Cluster, free_mib: u32) {
    leave_free(cluster, "nn?", free_mib);
    await_refusal(cluster);
    // It also takes the room that trimming the log makes.
    cluster.sh(&format!(
        "for look in $(seq 16); do for disk in cluster/nn?; do
            fallocate -l $(( $(df --output=avail -m $disk | tail -1) - {free_mib} ))M $disk/filler$look || true
        done; sleep 1; done; rm cluster/nn?/filler*"
    ));
    assert_eq!(made_by(cluster, Some("first")).len(), 1);
}

#[tokio::test]
async fn full_namenodes_shed_none_that_keeps_few_rows() {
    check_namenodes_spare_first(0, 28).await;
}

#[tokio::test]
async fn full_namenodes_shed_none_that_keeps_less_than_they_lack() {
    check_namenodes_spare_first(6, 18).await;
}

#[test]
fn full_namenodes_shed_none_whose_rows_compress_to_less_than_they_lack() {
    let Some(SmallDisks(cluster)) = &SmallDisks::new(small()) else { return };
    cluster.sh("mkdir shards; cd shards; seq -f %0250g 25000 | xargs touch; cd ..; pactfs put -r shards /shards");
    remove_between_snapshots(cluster, ["seq -f /shards/%0250g 25000 | xargs pactfs rm".to_owned()]);
    check_first_outlasts_full_namenodes(cluster, 20);
}

#[tokio::test]
async fn full_namenodes_shed_none_if_no_rows_would_be_enough() {
    check_namenodes_spare_first(10, 7).await;
}

#[test]
fn none_is_made_or_deleted_while_a_restore_is_unfinished() {
    let cluster = Cluster::new();
    cluster.sh("echo kept | pactfs put - /file; pactfs snapshot schedule set often --every 1s --keep 1");
    await_new(&cluster, "often", 1);
    let backed_up_ms = cluster.json("admin backup monday")["created_ms"].as_u64().unwrap();
    await_new(&cluster, "often", 2);
    lose_namenodes(&cluster, "old");
    cluster.sh("pactfs --timeout 5m admin restore monday; sleep 1");
    let all = cluster.json("snapshot list");
    assert!(
        matches!(&all.as_array().unwrap()[..], [only] if only["created_ms"].as_u64() <= Some(backed_up_ms)),
        "{all}"
    );
    cluster.sh("pactfs --timeout 5m admin restore --finish");
    assert_eq!(await_new(&cluster, "often", 2), 1);
    assert_eq!(made_by(&cluster, None).len(), 1, "the backup's own snapshot stays");
}

#[test]
fn an_upgraded_cluster_has_none_and_can_have_one_once_it_is_finalized() {
    let cluster = Cluster::stopped(small());
    cluster.sh("PACTFS_NEWEST_FORMAT=3 pactfs cluster up --dir cluster");
    cluster.sh("pactfs cluster down --dir cluster; pactfs cluster up --dir cluster");
    cluster.try_sh("pactfs snapshot schedule set hourly --every 1h --keep 24").failed(1, "finalize");
    cluster.sh("pactfs admin upgrade finalize");
    assert_eq!(cluster.json("snapshot schedule list"), json!([]));
    make_once(&cluster, "seldom");
}

/// Fills the disks of dn1 and dn2 for three times the coordinator's pause between looks, and demands that `first` stays.
fn check_first_is_spared(datanodes: u32, before: &str, after: &str) {
    let shape = ClusterShape { datanodes, layout: Layout { copies: 2, ..small().layout }, ..small() };
    check_first_is_spared_in(shape, before, after);
}

fn check_first_is_spared_in(shape: ClusterShape, before: &str, after: &str) {
    let Some(SmallDisks(cluster)) = &SmallDisks::around(|| Cluster::stopped(shape)) else { return };
    cluster
        .sh("for disk in cluster/dn{1,2}; do mkdir -p $disk; mount -t tmpfs -o size=128m,mode=700 small $disk; done");
    cluster.up().unwrap();
    cluster.put("/file", &random_bytes(4 << 20));
    cluster.sh(before);
    make_once(cluster, "first");
    cluster.sh("pactfs rm /file");
    make_once(cluster, "second");
    cluster.sh(&format!(
        "{after}; for look in $(seq 16); do for disk in cluster/dn[12]; do cat /dev/zero >> $disk/filler || true; done; sleep 1; done"
    ));
    let left = made_by(cluster, Some("first")).len();
    cluster.sh("pactfs cluster down --dir cluster; umount --lazy cluster/dn{1,2}");
    assert_eq!(left, 1);
}

#[test]
fn none_is_shed_while_the_datanodes_with_room_are_only_down() {
    // They are written off after 30 s.
    check_first_is_spared(4, "true", "for name in dn3 dn4; do pactfs cluster kill --dir cluster $name; done; sleep 33");
}

#[test]
fn none_of_a_removed_schedule_is_shed() {
    check_first_is_spared(2, "true", "pactfs snapshot schedule remove first");
}

#[test]
fn none_is_shed_for_bytes_that_another_snapshot_keeps() {
    check_first_is_spared(2, "pactfs snapshot create by-hand", "true");
}

#[test]
fn none_is_shed_for_bytes_that_compress_to_nothing() {
    let shape = ClusterShape { datanodes: 2, layout: Layout { copies: 2, block_bytes: 1 << 20 }, ..small() };
    check_first_is_spared_in(shape, "head -c 24M /dev/zero | tr '\\0' N | pactfs put - /file", "true");
}

#[test]
fn none_is_shed_for_bytes_that_a_reader_keeps() {
    let reader = "pactfs run -- sh -c 'pactfs cat /file; touch read; while mountpoint cluster/dn1; do sleep 1; done'";
    check_first_is_spared(2, &format!("{reader} &> /dev/null & until [ -e read ]; do sleep 0.1; done"), "true");
}

#[test]
fn none_is_shed_for_bytes_that_only_later_ones_show() {
    let scratch = "head -c 4M /dev/urandom | pactfs put - /scratch
        for name in third fourth; do pactfs snapshot schedule set $name --every 1000d --keep 1
            until pactfs snapshot list | grep $name; do sleep 0.1; done; pactfs truncate --size 0 /scratch; done";
    check_first_is_spared(2, "echo precious | pactfs put - /file", scratch);
}

#[test]
fn a_job_over_other_files_does_not_stop_shedding() {
    let shape = ClusterShape { datanodes: 2, schedulers: 1, layout: Layout { copies: 2, ..small().layout }, ..small() };
    let Some(SmallDisks(cluster)) = &SmallDisks::around(|| Cluster::stopped(shape)) else { return };
    cluster
        .sh("for disk in cluster/dn{1,2}; do mkdir -p $disk; mount -t tmpfs -o size=128m,mode=700 small $disk; done");
    cluster.up().unwrap();
    cluster.put("/file", &random_bytes(4 << 20));
    let spec = "name = 'waits'\ninput = ['/in']\noutput = '/out'\nmap.command = 'cat'\n";
    std::fs::write(cluster.scratch().join("job.toml"), spec).unwrap();
    cluster.sh("echo x | pactfs put - /in; pactfs job submit job.toml");
    make_once(cluster, "first");
    cluster.sh("pactfs rm /file");
    make_once(cluster, "second");
    eventually("a snapshot is shed", || {
        cluster.sh("for disk in cluster/dn{1,2}; do cat /dev/zero >> $disk/filler 2> /dev/null || true; done");
        made_by(cluster, Some("first")).is_empty()
    });
    cluster.sh("pactfs cluster down --dir cluster; umount --lazy cluster/dn{1,2}");
}

const SKEWED_CLOCK: &str = r#"
    #include <stdlib.h>
    #include <sys/syscall.h>
    #include <time.h>
    #include <unistd.h>
    int clock_gettime(clockid_t clock, struct timespec *now) {
        int failed = syscall(SYS_clock_gettime, clock, now);
        if (clock == CLOCK_REALTIME) now->tv_sec += 3600 * atol(getenv("HOURS"));
        return failed;
    }"#;

#[test]
fn coordinators_whose_clocks_differ_do_not_use_up_a_schedule_or_stop_it() {
    let cluster = Cluster::new();
    let skewed = crate::exiting::preload(&cluster, SKEWED_CLOCK);
    // A new schedule's first snapshot shows that this coordinator has looked at them all.
    let hand_over = |nth: usize, hours: u32| {
        cluster.sh(&format!(
            "for name in nn{{1,2,3}}; do pactfs cluster kill --dir cluster $name; done
            for name in nn{{1,2,3}}; do HOURS={hours} {skewed} pactfs cluster start --dir cluster $name; done
            pactfs snapshot schedule set probe{nth} --every 1000d --keep 1"
        ))
    };
    cluster.sh("pactfs snapshot schedule set hourly --every 1h --keep 4");
    let first = made_by(&cluster, Some("hourly")).remove(0);
    [5, 0, 5, 0, 5].into_iter().enumerate().for_each(|(nth, hours)| _ = hand_over(nth, hours));
    assert_eq!(made_by(&cluster, Some("hourly"))[0], first);

    cluster.sh("pactfs snapshot schedule set often --every 1s --keep 1");
    hand_over(5, 0);
    let last = made_by(&cluster, Some("often"));
    eventually("it follows the clock back", || made_by(&cluster, Some("often")) != last);
}

#[test]
fn short_reigns_add_up_until_a_schedule_follows_the_clock_back() {
    let cluster = Cluster::new();
    let skewed = crate::exiting::preload(&cluster, SKEWED_CLOCK);
    let restart = |hours: u32| {
        cluster.sh(&format!(
            "for name in nn{{1,2,3}}; do pactfs cluster kill --dir cluster $name; done
            for name in nn{{1,2,3}}; do HOURS={hours} {skewed} pactfs cluster start --dir cluster $name; done
            pactfs mkdir -p /writable"
        ))
    };
    restart(5);
    cluster.sh("pactfs snapshot schedule set often --every 4s --keep 1");
    restart(0);
    let last = made_by(&cluster, Some("often"));
    let has_followed = |_| {
        // Each reign is to be well short of two periods.
        cluster.sh("sleep 3");
        restart(0);
        made_by(&cluster, Some("often")) != last
    };
    assert!((0..20).any(has_followed), "no snapshot was made in twenty reigns");
}
