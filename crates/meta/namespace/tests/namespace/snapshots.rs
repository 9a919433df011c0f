//! Who may read what in a named snapshot. Here `ann` and `amy` are in group `a`, and `bob` is in group `b`.

use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, Ordering};

use pactfs_namespace::{Key, Snapshot, Table, hoarded_bytes};
use pactfs_types::file_ranges::FileRanges;
use pactfs_types::op::Op;

use crate::script::Script;

const BEFORE: &str = "
    now/ann mkdirs /d/e; put /d/e/f data; note /d/e/f n; put /secret x; chmod /secret 600
    now/ann mkdir /open; mkdir /closed; chmod /closed 700
    now/bob snapshot s
";

/// Plays ann's `changes`, and then `reads` before and after what she removed has been taken apart.
#[track_caller]
pub fn check(changes: &str, reads: &str) {
    let mut script = Script::new();
    script.play(BEFORE);
    changes.split(',').for_each(|step| _ = script.play(&format!("now/ann {step}")));
    script.play(reads).fs.fail_over();
    // Deleting another snapshot must not make this one's tombstones be forgotten.
    script.play("now snapshot later \n now unsnapshot later").tidy().play(reads);
    script.play("now unsnapshot s").tidy();
    assert_eq!(script.fs.view().rows(Key::new(Table::Tombstone).all()).count(), 0);
}

#[test]
fn what_has_been_closed_is_refused_however_it_was_closed_and_its_owner_can_restore_it() {
    for changes in [
        "chmod /d/e/f 600",
        "chmod /d/e/f 600, rm /d/e/f",
        "chmod /d/e/f 600; rm /d/e/f",
        "chmod /d/e/f 600, rm-r /d",
        "chmod /d/e/f 600, put /new x; mv /new /d/e/f",
        "chmod /d 700",
        "chmod /d/e 700, rm-r /d",
        "chmod /d 700, rm /d/e/f, chmod /d 755",
        "chmod /d 700, rm-r /d/e; chmod /d 755",
        "mv /d/e/f /closed/f",
        "mv /d/e /closed/e",
        "mv /d/e/f /closed/f, rm /closed/f",
        "mv /d/e/f /open/f, chmod /open 700",
        "mv /d/e/f /open/f, mv /open /closed/open",
        "mkdirs /new/er; mv /d/e /new/er/e, chmod /new/er 700, rm-r /new",
        "ln /d/e/f /closed/f, chmod /d 700, rm /d/e/f, chmod /d 755",
        "ln /d/e/f /open/f, rm /d/e/f, chmod /open/f 600",
        "ln /d/e/f /closed/f, rm /d/e/f",
        "mv /d/e/f /closed/f, ln /closed/f /open/f, rm-r /open",
        "ln /d/e/f /open/f, mv /d/e/f /closed/f, rm /open/f",
        "ln /d/e/f /open/f, mv /d/e/f /closed/f, rm-r /open",
        "mv /d/e/f /closed/f, ln /closed/f /open/f, rm /open/f",
        "ln /d/e/f /open/f; mv /d/e/f /closed/f; rm /open/f",
    ] {
        println!("{changes}");
        check(changes, "@s/bob cat /d/e/f => denied \n @s/bob note /d/e/f => denied \n @s/ann cat /d/e/f => data");
    }
}

#[test]
fn what_is_open_or_was_until_its_removal_can_be_read() {
    for changes in [
        "put /d/e/f other",
        "rm /d/e/f",
        "rm-r /d",
        "mv /d/e/f /d/e/g",
        "mv /d /open/d",
        "mv /d/e/f /open/f, rm-r /open",
        "chmod /d/e/f 600, chmod /d/e/f 644",
        "ln /d/e/f /closed/f",
        "ln /d/e/f /d/e/g, rm /d/e/f",
        "mv /d/e/f /d/e/g, ln /d/e/g /d/e/h, rm /d/e/h",
        "mv /d/e/f /d/e/g; ln /d/e/g /d/e/h; rm /d/e/h",
        "mv /d/e/f /d/e/g, ln /d/e/g /open/f, rm-r /open",
        "mv /d/e/f /d/e/g, ln /d/e/g /closed/f",
        "ln /d/e/f /closed/f, mv /d/e/f /open/f, rm /closed/f",
    ] {
        println!("{changes}");
        check(changes, "@s/bob cat /d/e/f => data \n @s/bob ls /d/e => f");
    }
}

#[test]
fn anothers_link_does_not_keep_an_owner_from_restoring_her_file() {
    for link_and_snapshot in ["now/amy ln /f /hers/f \n now snapshot s", "now snapshot s \n now/amy ln /f /hers/f"] {
        let (mut script, restore) = (Script::new(), "@s/ann cat /f => data");
        script
            .play("now/ann put /f data; chmod /f 664 \n now/amy mkdir /hers; chmod /hers 700")
            .play(link_and_snapshot);
        script.play("now/ann rm /f").play(restore).play("now/amy rm-r /hers").play(restore).tidy().play(restore);
    }
}

#[test]
fn opening_a_file_later_does_not_open_its_past() {
    check("chmod /secret 644", "@s/bob cat /secret => denied");
}

#[test]
fn a_closed_folder_shows_no_names() {
    check("chmod /d/e 711", "@s/bob ls /d/e => denied \n @s/bob cat /d/e/f => data");
    check("chmod /d/e 700, rm-r /d", "@s/bob stat /d/e/f => denied \n @s/bob stat /d/e/missing => denied");
}

#[test]
fn what_was_removed_while_a_snapshot_was_being_made_is_only_for_its_owner() {
    Script::new()
        .play("now/ann put /f data \n t/bob snapshot s \n now/ann chmod /f 600; rm /f")
        .tidy()
        .play("t commit \n @s/bob cat /f => denied \n @s/ann cat /f => data");
}

#[test]
fn an_ordinary_users_snapshot_expires() {
    let mut script = Script::new();
    let fs = &mut script.play("now/ann snapshot hers \n now snapshot kept \n t snapshots; create /f").fs;
    let expired: Vec<_> = fs.view().named_pins().filter(|pin| pin.has_expired(8 * 24 * 3600 * 1000)).collect();
    assert!(!expired[0].has_expired(6 * 24 * 3600 * 1000));
    expired.into_iter().for_each(|pin| _ = fs.draft().expire_snapshot(pin));
    script.play("now snapshots => kept \n t commit => conflict");
}

#[test]
fn a_tree_can_be_read_while_its_removal_is_being_applied() {
    let mut script = Script::new();
    let files = Vec::from_iter((0..2000).map(|number| format!("create /d/{number}")));
    script.play(&format!("now/ann mkdir /d; {} \n now snapshot s", files.join(";")));
    let position = script.fs.view().named_pin("s").unwrap().position;
    let mut reader = script.fs.begin_at("bob", position).rechecking_rights(true);
    let read = [Op::ReadNote { path: "/d/0".parse().unwrap() }];
    let (store, started, is_done) = (script.fs.store.clone(), Barrier::new(2), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            started.wait();
            while !is_done.load(Ordering::Relaxed) {
                reader.judge_by(Snapshot::new(store.clone(), store.applied()));
                reader.run(&read).unwrap();
            }
        });
        started.wait();
        script.play("now/ann rm-r /d");
        // As the namenode does, this pins whatever the reader may be judged by.
        script.fs.tidy(&[position.next(), store.applied()]);
        is_done.store(true, Ordering::Relaxed);
    });
}

#[test]
fn fates_are_forgotten_though_a_failover_follows_a_deletion_during_their_sweep() {
    let mut script = Script::new();
    script.play("now put /a x; put /b x; put /c x \n now snapshot one \n now snapshot two \n now rm /a; rm /b; rm /c");
    script.tidy().play("now unsnapshot one").fs.draft().do_deferred_work(1);
    script.play("now unsnapshot two").fs.fail_over();
    assert_eq!(script.tidy().fs.view().rows(Key::new(Table::Tombstone).all()).count(), 0);
}

/// The snapshot `s` shows 20 links of 4,000 bytes, whose folder has been removed but is not yet taken apart.
fn with_long_links_removed() -> Script {
    let mut script = Script::new();
    let fs = &mut script.play("now mkdir /d").fs;
    let mut txn = fs.begin("admin");
    for n in 0..20 {
        txn.run(&[Op::Symlink { target: "x/".repeat(2000), path: format!("/d/{n}").parse().unwrap() }]).unwrap();
    }
    fs.commit(&txn).unwrap();
    fs.decide_all();
    script.play("now snapshot s \n now rm-r /d");
    script
}

fn rounds_of_upkeep(script: &mut Script, budget: usize) -> usize {
    let mut rounds = 0;
    while script.fs.draft().has_deferred_work() {
        script.fs.draft().do_deferred_work(budget);
        script.fs.decide_all();
        rounds += 1;
    }
    rounds
}

#[test]
fn a_tombstone_holds_no_copy_of_a_links_target() {
    let mut script = with_long_links_removed();
    let tombstones = script.tidy().fs.view().rows(Key::new(Table::Tombstone).all());
    let sizes = Vec::from_iter(tombstones.map(|(_, row)| row.value.len()));
    assert!(sizes.len() == 21 && sizes.iter().all(|&bytes| bytes < 200), "{sizes:?}");
}

#[test]
fn taking_a_tree_apart_counts_each_kib_of_a_links_target_as_a_row() {
    let mut script = with_long_links_removed();
    script.fs.draft().do_deferred_work(21);
    let rounds = rounds_of_upkeep(&mut script, 4);
    assert!(rounds >= 20, "{rounds} rounds took 20 links of 4,000 bytes");
}

/// Release 0.6.0 stored such tombstones for long links.
#[test]
fn forgetting_tombstones_counts_each_kib_of_them_as_a_row() {
    let mut script = with_long_links_removed();
    let keys = Vec::from_iter(script.tidy().fs.view().rows(Key::new(Table::Tombstone).all()).map(|(key, _)| key));
    keys.into_iter().for_each(|key| script.fs.draft().set(key, &[1u8; 4000][..]));
    script.fs.decide_all();
    let rounds = rounds_of_upkeep(script.play("now unsnapshot s"), 4);
    assert!(rounds >= 21, "{rounds} rounds took 21 tombstones of 4,000 bytes");
    assert_eq!(script.fs.view().rows(Key::new(Table::Tombstone).all()).count(), 0);
}

#[test]
fn taking_a_tree_apart_counts_each_kib_of_the_tombstones_that_it_leaves_as_a_row() {
    let (mut script, mut folder) = (Script::new(), String::new());
    for nth in 0..31 {
        folder += "/d";
        script.play(&format!("now mkdir {folder} 700; chown {folder} {nth:x>64}; chgrp {folder} {nth:y>64}"));
    }
    (0..20).for_each(|nth| _ = script.play(&format!("now create {folder}/{nth}")));
    script.play(&format!("now snapshot s \n now rm-r {folder}"));
    let rounds = rounds_of_upkeep(&mut script, 4);
    assert!(rounds >= 40, "{rounds} rounds wrote 20 tombstones of 4 KiB twice");
}

#[test]
fn a_jobs_pin_counts_against_its_user_only_for_the_files_that_it_keeps() {
    let mut script = Script::new();
    let run = |script: &mut Script, op| {
        let mut txn = script.fs.begin("admin");
        txn.run(&[op]).unwrap();
        script.fs.commit(&txn).unwrap();
        script.fs.decide_all();
    };
    let input = script.play("now/bob put /input ab \n now/bob put /other cdefg").fs.inode("/input");
    run(&mut script, Op::PinInput { name: "job".into(), user: "bob".into() });
    script.play("now/ann snapshot hers \n now/bob rm /input; rm /other");
    rounds_of_upkeep(&mut script, 100);
    let hoard = |script: &Script| hoarded_bytes(&script.fs.store, Vec::new(), |_| Default::default())["bob"];
    assert_eq!(hoard(&script), 7);
    run(&mut script, Op::NarrowPin { name: "job".into(), files: FileRanges::covering([input]) });
    assert_eq!(hoard(&script), 2);
}

#[test]
fn one_user_cannot_take_everybodys_snapshots() {
    let mut script = crate::script::Script::new();
    let make = |user: &str, numbers: std::ops::Range<u32>| {
        format!("now/{user} {}", Vec::from_iter(numbers.map(|nth| format!("snapshot {user}{nth}"))).join("; "))
    };
    (0..10).for_each(|nth| _ = script.play(&make("ann", nth * 1000..(nth + 1) * 1000)));
    script.play("now/ann snapshot more => no_space").play(&make("bob", 0..500));
    script.fs.fail_over();
    script.play(&(make("bob", 500..600) + " => no_space")).play(&make("cy", 0..100));
}
