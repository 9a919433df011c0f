//! What still works on namenodes whose small disks have little room left.

use std::time::Duration;

use pactfs_cluster::ClusterShape;
use pactfs_types::op::{AttributeChange, Op, Removal, USER_NOTE_BYTES_MAX};
use pactfs_types::{ErrorKind, FsPath};

use crate::last_copy::{await_advice, await_flush, follower, has_flushed, rot, start_all_but};
use crate::namenode_disks::{SmallDisks, add_notes, connect};
use crate::support::{Cluster, eventually, random_bytes, small};

/// The reserve is 32 MiB.
pub fn leave_free(cluster: &Cluster, namenodes: &str, mib: u32) {
    cluster.sh(&format!(
        "for disk in cluster/{namenodes}; do
            fallocate -l $(( $(df --output=avail -m $disk | tail -1) - {mib} ))M $disk/filler
        done"
    ));
}

pub fn await_refusal(cluster: &Cluster) {
    let is_refused = || cluster.try_sh("pactfs mkdir -p /probe/$RANDOM$RANDOM").stderr.contains("too full");
    eventually("the reserve is reached", is_refused);
}

/// Makes so many MiB of notes below `/junk`, and waits until the stores have flushed them.
pub async fn add_junk(cluster: &Cluster, mib: usize) {
    let eve = connect(cluster, "eve");
    for nth in 0..mib {
        // Until it is flushed, what was added counts several times.
        while let Err(error) = add_notes(&eve, &format!("/junk/{nth}"), USER_NOTE_BYTES_MAX).await {
            assert_eq!(error.kind, ErrorKind::NoSpace, "{error}");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
    eventually("it commits", || cluster.try_sh("pactfs mkdir -p /genome-of-a-patient").code == Some(0));
    await_flush(cluster);
}

#[tokio::test]
async fn removals_that_a_snapshot_makes_useless_leave_room_to_delete_it() {
    let Some(SmallDisks(cluster)) = &SmallDisks::new(small()) else { return };
    add_junk(cluster, 8).await;
    cluster.sh("pactfs snapshot create nightly; pactfs mkdir -p /newer/{1..9}");
    leave_free(cluster, "nn?", 15);
    await_refusal(cluster);

    let remove = "pactfs rm /junk/0/{0..99}";
    cluster.try_sh(remove).failed(1, "still sees these files");
    cluster.sh("pactfs rm /newer/{1..9}; pactfs snapshot delete nightly");
    eventually("the removal commits", || cluster.try_sh(remove).code == Some(0));
}

#[tokio::test]
async fn a_removal_of_pinned_files_is_not_refused_for_what_earlier_ones_might_have_taken() {
    let Some(SmallDisks(cluster)) = &SmallDisks::new(small()) else { return };
    cluster.sh("mkdir seed; touch seed/{1..3000}; pactfs put -r seed /junk/0; pactfs snapshot create nightly");
    add_junk(cluster, 0).await;
    leave_free(cluster, "nn?", 24);
    await_refusal(cluster);
    cluster.sh("seq -f /junk/0/%g 3000 | xargs -n 500 pactfs rm");
}

#[tokio::test]
async fn a_user_who_fills_the_namenodes_does_not_stop_another() {
    let Some(SmallDisks(cluster)) = &SmallDisks::new(small()) else { return };
    leave_free(cluster, "nn?", 40);
    // A coordinator measures the disks before it serves, and then each second. She must not start on figures from before the filler.
    cluster.down().unwrap();
    cluster.up().unwrap();
    let (eve, _) = (connect(cluster, "eve"), cluster.add_user("bob", "lab"));
    let add = |nth: u32| {
        let (path, note): (FsPath, _) =
            (format!("/junk-{nth}").parse().unwrap(), random_bytes(USER_NOTE_BYTES_MAX).into());
        vec![Op::Mkdir { path: path.clone(), parents: false, mode: None }, Op::WriteNote { path, note }]
    };
    let mut made = 0;
    // What is not flushed counts several times, so each flush lets her go on.
    for round in 0..3 {
        while eve.run(add(made)).await.inspect_err(|error| assert!(error.is_namenodes_full(), "{error}")).is_ok() {
            made += 1;
        }
        let path = format!("/bob-{round}");
        cluster.sh("mkdir -p seed; touch seed/{1..400}; echo data > seed/data");
        cluster.sh(&format!("pactfs --cluster bob.toml put -r seed {path}"));
        eventually("it is flushed", || ["nn1", "nn2", "nn3"].iter().all(|it| has_flushed(cluster, it, &path[1..])));
    }
}

#[test]
fn snapshots_do_not_let_a_user_fill_the_datanodes_past_his_quota() {
    check_hoarding(3, &[]);
}

#[test]
fn snapshots_do_not_let_a_user_fill_the_datanodes_while_one_is_dead() {
    check_hoarding(4, &["dn4"]);
}

#[test]
fn snapshots_do_not_let_a_user_fill_the_datanodes_while_a_larger_one_is_away() {
    let Some(SmallDisks(cluster)) = &SmallDisks::around(|| Cluster::stopped(ClusterShape { datanodes: 4, ..small() }))
    else {
        return;
    };
    cluster.sh(
        "for disk in cluster/dn{1,2,3,4}; do mkdir -p $disk; mount -t tmpfs -o size=160m,mode=700 small $disk; done
        mount -o remount,size=2g cluster/dn4",
    );
    cluster.up().unwrap();
    cluster.add_user("bob", "lab");
    cluster.sh("pactfs quota set --user bob --bytes 16MiB; head -c 8M /dev/urandom > piece; export PACTFS_CLUSTER=$PWD/bob.toml
        for n in {1..9}; do pactfs put piece /file; pactfs snapshot create kept-$n; pactfs rm /file; done");
    let write = || cluster.try_sh("echo more | pactfs --cluster bob.toml put - /small --timeout 2s");
    let await_stop = |words| eventually(words, || write().stderr.contains(words));
    // Wherever the copies went, the small ones are left with little room.
    cluster.sh("pactfs admin wait-safe; for disk in cluster/dn{1,2,3}; do
        fallocate -l $(($(df --output=avail -B1 $disk | tail -1) - 80 * 2**20)) $disk/filler || true; done");
    cluster.kill("dn4").unwrap();
    await_stop("the snapshots or open transactions of bob keep");
    cluster.start("dn4").unwrap();
    eventually("he may go on", || write().code == Some(0));

    // It still reports its room, but takes no copies.
    cluster.sh("pactfs admin drain dn4");
    await_stop("that bob has removed or overwritten");
    cluster.sh("pactfs admin undrain dn4");
    eventually("he may go on", || write().code == Some(0));

    cluster.sh("pactfs cluster down --dir cluster
        for name in arb{1,2} nn{1,2,3} dn{1,2,3}; do pactfs cluster start --dir cluster $name; done");
    await_stop("that bob has removed or overwritten");
    cluster.sh("pactfs put piece /anothers; pactfs cluster down --dir cluster; umount --lazy cluster/dn{1,2,3,4}");
}

fn check_hoarding(datanodes: u32, dead: &[&str]) {
    let shape = ClusterShape { datanodes, ..small() };
    let Some(SmallDisks(cluster)) = &SmallDisks::around(|| Cluster::stopped(shape)) else {
        return;
    };
    cluster.sh(
        "for disk in cluster/dn{1,2,3,4}; do mkdir -p $disk; mount -t tmpfs -o size=160m,mode=700 small $disk; done",
    );
    cluster.up().unwrap();
    dead.iter().for_each(|name| cluster.kill(name).unwrap());
    cluster.add_user("bob", "lab");
    cluster.sh("pactfs quota set --user bob --bytes 16MiB; head -c 8M /dev/urandom > piece");
    let as_bob = |script: &str| cluster.try_sh(&format!("export PACTFS_CLUSTER=$PWD/bob.toml; {script}"));
    for nth in 0..9 {
        as_bob(&format!("pactfs put piece /file && pactfs snapshot create kept-{nth} && pactfs rm /file"));
    }
    let write = || as_bob("echo more | pactfs put - /small");
    eventually("he is stopped", || write().stderr.contains("that bob has removed or overwritten"));
    cluster.sh("cat piece piece | pactfs put - /anothers");
    as_bob("for n in {0..8}; do pactfs snapshot delete kept-$n || true; done");
    eventually("he may go on", || write().code == Some(0));

    // He could not delete another's.
    for nth in 0..9 {
        eventually("he may write", || as_bob("pactfs put piece /file").code == Some(0));
        cluster.sh(&format!("pactfs snapshot create anothers-{nth}"));
    }
    assert_eq!(as_bob("for n in {1..10}; do echo more | pactfs put - /small || exit 1; sleep 0.2; done").code, Some(0));
    cluster.sh("pactfs cluster down --dir cluster; umount --lazy cluster/dn{1,2,3,4}");
}

#[test]
fn a_user_is_not_stopped_for_his_snapshots_while_the_datanodes_that_have_room_are_away() {
    let Some(SmallDisks(cluster)) = &SmallDisks::around(|| Cluster::stopped(ClusterShape { datanodes: 4, ..small() }))
    else {
        return;
    };
    cluster.sh("mkdir -p cluster/dn4; mount -t tmpfs -o size=64m,mode=700 small cluster/dn4");
    cluster.up().unwrap();
    cluster.add_user("bob", "lab");
    cluster.sh("pactfs quota set --user bob --bytes 16MiB; head -c 8M /dev/urandom > piece
        cat /dev/zero > cluster/dn4/filler || true; export PACTFS_CLUSTER=$PWD/bob.toml
        for n in 1 2 3; do pactfs put piece /file; pactfs snapshot create kept-$n; pactfs rm /file; done");
    eventually("it is pinned", || cluster.json("df")["pinned_bytes"].as_u64().unwrap() >= 24 << 20);
    let roomy = ["dn1", "dn2", "dn3"];
    roomy.iter().for_each(|name| cluster.kill(name).unwrap());
    eventually("they are missed", || cluster.json("df")["free_bytes"].as_u64().unwrap() < 8 << 20);
    let check_he_is_not_blamed = || {
        for _ in 0..3 {
            let refusal = cluster.try_sh("echo more | pactfs --cluster bob.toml put - /small --timeout 1s").stderr;
            assert!(!refusal.contains("removed or overwritten"), "{refusal}");
        }
    };
    check_he_is_not_blamed();
    let is_written_off = |name| cluster.try_sh(&format!("grep 'is written off.*={name}' cluster/logs/nn?.log")).code;
    eventually("they are written off", || roomy.iter().all(|name| is_written_off(name) == Some(0)));
    check_he_is_not_blamed();
    roomy.iter().for_each(|name| cluster.start(name).unwrap());
    cluster.sh("echo more | pactfs --cluster bob.toml put - /small");
    cluster.sh("pactfs cluster down --dir cluster; umount --lazy cluster/dn4");
}

#[tokio::test]
async fn taking_pinned_trees_apart_leaves_room_to_remove_more() {
    let Some(SmallDisks(cluster)) = &SmallDisks::new(small()) else { return };
    cluster.sh("mkdir seed; touch seed/{1..4000}; pactfs put -r seed /junk/0");
    cluster.sh("for n in {1..11}; do pactfs cp -r /junk/0 /junk/$n; done; pactfs snapshot create nightly");
    add_junk(cluster, 0).await;
    leave_free(cluster, "nn?", 22);
    await_refusal(cluster);
    // The pause lets each tree be taken apart, as far as the room allows.
    cluster.sh("for n in {0..11}; do pactfs rm -r /junk/$n; sleep 0.3; done");
}

#[tokio::test]
async fn a_truncation_may_set_its_time_within_the_reserve() {
    let Some(SmallDisks(cluster)) = &SmallDisks::new(small()) else { return };
    let eve = connect(cluster, "eve");
    cluster.sh("echo data | pactfs --cluster eve.toml put - /file");
    leave_free(cluster, "nn?", 24);
    await_refusal(cluster);
    let path: FsPath = "/file".parse().unwrap();
    let change = AttributeChange { mtime_ns: Some(1), ..AttributeChange::default() };
    let set_time = Op::SetAttributes { path: path.clone(), change };
    assert_eq!(eve.run(vec![set_time.clone()]).await.unwrap_err().kind, ErrorKind::NoSpace);
    eve.run(vec![Op::Truncate { path, size: 0 }, set_time]).await.unwrap();
}

#[tokio::test]
async fn a_namenode_with_no_room_for_two_stores_gives_up_its_own_while_the_others_serve() {
    let Some(SmallDisks(cluster)) = &SmallDisks::new(small()) else { return };
    add_junk(cluster, 12).await;
    cluster.sh("pactfs admin wait-safe");
    let name = follower(cluster, 1);
    leave_free(cluster, name, 9);
    assert!(rot(cluster, &format!("{name}/store/rows")));
    cluster.try_sh("pactfs fsck").failed(1, &format!("{name} are damaged"));
    cluster.sh("timeout 120 pactfs admin wait-safe; pactfs fsck");
    // It could have rejoined with everything in memory, and no room to flush it.
    cluster.sh("pactfs mkdir /made-after-it-rejoined");
    eventually("it flushes", || has_flushed(cluster, name, "made-after-it-rejoined"));
    cluster.sh("timeout 120 pactfs admin wait-safe");
    assert_ne!(cluster.sh(&format!("df --output=avail cluster/{name} | tail -1")).trim(), "0");
}

#[test]
fn attempts_that_end_while_there_is_no_room_are_in_the_jobs_logs_once_there_is() {
    let settings = ClusterShape { schedulers: 1, workers: 1, slots: Some(2), ..small() };
    let Some(SmallDisks(cluster)) = &SmallDisks::new(settings) else { return };
    // Its first five attempts fail once `go` is there, and the sixth waits for `end`.
    let command = "until [ -e $AT/go ]; do sleep 0.05; done; echo >> $AT/tries
        [ $(wc -l < $AT/tries) -gt 5 ] || { echo oops >&2; exit 1; }; until [ -e $AT/end ]; do sleep 0.05; done";
    let spec = format!(
        "name = 'flaky'\ninput = ['/list']\noutput = '/out'\nmax_attempts = 9\nmap.command = {command:?}\nenv.AT = {:?}",
        cluster.scratch()
    );
    std::fs::write(cluster.scratch().join("flaky.toml"), spec).unwrap();
    cluster.sh("echo 1 | pactfs put - /list; pactfs job submit flaky.toml");
    eventually("it runs", || cluster.json("job status flaky")["attempts"] != 0);
    leave_free(cluster, "nn?", 24);
    await_refusal(cluster);
    cluster.sh("touch go");
    eventually("five have failed", || cluster.try_sh("[ $(wc -l < tries) -gt 5 ]").code == Some(0));
    eventually("their lines were refused", || cluster.try_sh("grep -q 'too full' cluster/logs/sched*").code == Some(0));
    cluster.sh("rm cluster/nn?/filler; touch end; pactfs job wait flaky");
    assert_eq!(cluster.sh("pactfs job logs --failed flaky | grep -c oops || true"), "5\n");
}

#[test]
fn an_order_that_may_yet_commit_exits_3() {
    let cluster = Cluster::new();
    cluster.sh("pactfs admin wait-safe");
    let mut batch = cluster.batch();
    batch.ok(serde_json::json!({"op": "begin", "txn": "a"}));
    batch.ok(serde_json::json!({"op": "stat", "txn": "a", "path": "/"}));
    let listed = cluster.sh("pactfs txn list | grep -o '[0-9]*-[0-9]*' | tail -1");
    let coordinator = cluster.json("status")["coordinator"].clone();
    let followers = ["nn1", "nn2", "nn3"].into_iter().filter(|name| coordinator != *name);
    followers.for_each(|name| cluster.pause(name).unwrap());
    for order in ["admin drain dn1".to_owned(), format!("txn abort {}", listed.trim())] {
        // On a busy machine it may run out of time before it has sent anything.
        eventually(&order, || cluster.try_sh(&format!("pactfs {order} --timeout 1s")).code == Some(3));
    }
}

#[tokio::test]
async fn a_removal_that_is_held_back_is_a_shortage_that_mounts_and_jobs_wait_out() {
    let Some(SmallDisks(cluster)) = &SmallDisks::new(small()) else { return };
    add_junk(cluster, 8).await;
    let eve = connect(cluster, "eve");
    cluster.sh("pactfs snapshot create nightly");
    leave_free(cluster, "nn?", 15);
    await_refusal(cluster);
    let remove = |nth| Op::Remove { path: format!("/junk/0/{nth}").parse().unwrap(), what: Removal::FileOrEmptyFolder };
    let refusal = eve.run((0..100).map(remove).collect()).await.unwrap_err();
    assert!(refusal.message.contains("still sees these files") && refusal.is_namenodes_full(), "{refusal}");
}

fn fill_to_the_last_byte(cluster: &Cluster) {
    cluster.sh("for disk in cluster/nn?; do cat /dev/zero >> $disk/filler || true; done");
}

#[tokio::test]
async fn disks_that_something_else_has_filled_to_the_last_byte_still_take_removals() {
    let Some(SmallDisks(cluster)) = &SmallDisks::new(small()) else { return };
    add_junk(cluster, 2).await;
    cluster.sh("echo data | pactfs put - /junk/0/file; pactfs snapshot create nightly; pactfs admin wait-safe");
    // A start needs a new segment, for which there is no room.
    let restart_on_full_disks = || {
        cluster.down().unwrap();
        fill_to_the_last_byte(cluster);
        start_all_but(cluster, &[]);
    };
    restart_on_full_disks();
    cluster.sh("pactfs snapshot delete nightly --timeout 100s");
    await_refusal(cluster);

    // What they gave up is taken too, so the administrator gives up the rest.
    restart_on_full_disks();
    eventually("the administrator is told", || {
        let status = cluster.sh("pactfs status --json || true");
        let is_told = status.contains("remove the file `spare-room`");
        // If we were slow to look, they may all have made room by trimming their logs.
        if !is_told && serde_json::from_str::<serde_json::Value>(&status).is_ok_and(|it| it["writable"] == true) {
            restart_on_full_disks();
        }
        is_told
    });
    cluster.sh("rm cluster/nn?/spare-room; pactfs rm -r /junk --timeout 100s");
    eventually("the tree is taken apart", || {
        cluster.try_sh("pactfs fsck --json | grep -E 'files.: ?0'").code == Some(0)
    });

    cluster.sh("rm cluster/nn?/filler");
    eventually("there is ballast again", || cluster.try_sh("ls cluster/nn{1,2,3}/spare-room").code == Some(0));
}

#[test]
fn a_job_that_fails_and_is_resumed_cannot_use_up_the_reserve() {
    let settings = ClusterShape { schedulers: 1, workers: 1, slots: Some(4), ..small() };
    let Some(SmallDisks(cluster)) = &SmallDisks::new(settings) else { return };
    let spec = "name = 'loud'\ninput = ['/list']\noutput = '/out'\nformat = 'each-line'\nkeep_going = true\n\
                max_attempts = 3\nmap.command = 'while [ ! -e $GO ]; do sleep 0.05; done; cat $GO >&2; false'\n";
    let go = cluster.scratch().join("go");
    std::fs::write(cluster.scratch().join("loud.toml"), format!("{spec}env.GO = {go:?}")).unwrap();
    cluster.sh("seq 4 | pactfs put - /list; pactfs job submit loud.toml");
    eventually("it runs", || cluster.json("job status loud")["attempts"] != 0);
    leave_free(cluster, "nn?", 24);
    await_refusal(cluster);
    cluster.sh("head -c 6000 /dev/zero | tr '\\0' '#' > draft; mv draft go");
    cluster.try_sh("pactfs job wait loud").failed(1, "4 of 4 map tasks failed");

    cluster.try_sh("pactfs job resume loud").failed(1, "too full");
    let printed = cluster.sh("pactfs job logs --failed loud").matches('#').count();
    assert_eq!(printed, 0, "logs went into the reserve");
    assert_eq!(cluster.sh("pactfs job status --json loud").matches('#').count(), 2048);
    cluster.sh("rm cluster/nn?/filler");
    eventually("it is resumed", || !cluster.try_sh("pactfs job resume loud").stderr.contains("too full"));
}

#[test]
fn many_jobs_that_were_submitted_in_time_cannot_use_up_the_reserve() {
    let settings = ClusterShape { schedulers: 1, workers: 1, slots: Some(4), ..small() };
    let Some(SmallDisks(cluster)) = &SmallDisks::new(settings) else { return };
    let spec = "input = ['/list']\nmax_attempts = 1\nmap.command = 'while [ ! -e $GO ]; do sleep 0.05; done; cat $GO >&2; false'";
    let go = cluster.scratch().join("go");
    for nth in 0..200 {
        let spec = format!("name = 'loud-{nth}'\noutput = '/out-{nth}'\n{spec}\nenv.GO = {go:?}");
        std::fs::write(cluster.scratch().join(format!("loud-{nth}.toml")), spec).unwrap();
    }
    cluster.sh("echo 1 | pactfs put - /list; ls loud-*.toml | xargs -n 1 -P 4 pactfs job submit");
    leave_free(cluster, "nn?", 12);
    await_refusal(cluster);

    // Each of those bytes takes three in a note.
    std::fs::write(cluster.scratch().join("draft"), [0xff; 8 << 10]).unwrap();
    cluster.sh("mv draft go; for n in {0..199}; do timeout 100 pactfs job wait loud-$n || [ $? = 1 ]; done");
    cluster.sh("pactfs rm /list");
    let kept_bytes =
        cluster.sh("for n in {0..199}; do pactfs job logs --failed loud-$n; done").matches('\u{fffd}').count() * 3;
    assert_eq!(kept_bytes, 0, "logs went into the reserve");
    // Each job's status quotes the same.
    let statuses = cluster.sh("for n in {0..199}; do pactfs job status --json loud-$n; done");
    let quoted_bytes = statuses.matches('\u{fffd}').count() * 3;
    assert!(
        (200 * 2046..=200 * 2048).contains(&quoted_bytes),
        "{quoted_bytes} bytes went into the reserve with statuses"
    );
}

#[test]
fn jobs_that_find_no_room_for_their_seals_wait_for_it_and_can_be_cancelled() {
    let settings = ClusterShape { schedulers: 1, workers: 1, slots: Some(4), ..small() };
    let Some(SmallDisks(cluster)) = &SmallDisks::new(settings) else { return };
    let spec = "input = ['/list']\nmap.command = 'while [ ! -e $AT/go ]; do sleep 0.05; done; cat; echo >> $AT/maps'\n\
                reduce.command = 'cat'\nreduce.tasks = 1";
    for nth in 0..30 {
        let spec = format!("name = 'job-{nth}'\noutput = '/out-{nth}'\n{spec}\nenv.AT = {:?}", cluster.scratch());
        std::fs::write(cluster.scratch().join(format!("job-{nth}.toml")), spec).unwrap();
    }
    cluster.sh("echo 1 | pactfs put - /list; for n in {0..29}; do pactfs job submit job-$n.toml; done");
    leave_free(cluster, "nn?", 12);
    await_refusal(cluster);
    cluster.sh("touch go");
    eventually("the maps have run", || cluster.try_sh("[ $(wc -l < maps) -ge 30 ]").code == Some(0));
    cluster.sh("pactfs job cancel job-29");
    cluster.sh("rm cluster/nn?/filler; for n in {0..28}; do timeout 100 pactfs job wait job-$n; done");
    assert_eq!(cluster.sh("pactfs ls / | grep -c out-"), "29\n");
}

#[test]
fn status_says_what_keeps_new_files_out() {
    let Some(SmallDisks(cluster)) = &SmallDisks::new(small()) else { return };
    leave_free(cluster, "nn?", 24);
    await_advice(cluster, "too full for new files");
    cluster.sh("rm cluster/nn?/filler");
    eventually("there is room", || !cluster.sh("pactfs status").contains("too full"));
    let datanodes = cluster.ps().into_iter().filter(|node| node.name.starts_with("dn"));
    datanodes.skip(1).for_each(|node| _ = cluster.sh(&format!("pactfs cluster kill --dir cluster {}", node.name)));
    await_advice(cluster, "No data can be written");
}
