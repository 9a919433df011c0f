//! Files with several names: how many they are said to have, and who may read them in a snapshot.

use pactfs_namespace::{Key, Snapshot, Table, Transaction};
use pactfs_types::op::{Answer, Detail, Op};
use rand::prelude::*;

use crate::harness::Filesystem;
use crate::model::Model;
use crate::script::{Script, check, parse};
use crate::snapshots::check as check_snapshot;

fn links(txn: &mut Transaction, path: &str) -> u32 {
    match txn.run(&[Op::Stat { path: path.parse().unwrap(), follow: false }]).unwrap().remove(0) {
        Answer::Stat(stat) => stat.links,
        other => panic!("{other:?}"),
    }
}

#[test]
fn names_in_a_removed_tree_are_not_counted_at_any_moment() {
    for (changes, expected) in [
        ("rm-r /d", 2),
        ("rm-r /d/e", 3),
        ("rm-r /d; rm-r /other", 1),
        ("mv /d/e /e; rm-r /d", 4),
        ("mv /other /d/e/other; rm-r /d", 1),
        ("mv /d/e/f /f; rm-r /d", 3),
        ("mkdirs /new/er; ln /kept /new/er/f; rm-r /new", 5),
        ("rm-r /d; mkdirs /d/e; ln /kept /d/e/f", 3),
    ] {
        let mut script = Script::new();
        script.play("now mkdirs /d/e; mkdir /other; create /d/e/f");
        let fs = &mut script.play("now ln /d/e/f /d/e/g; ln /d/e/f /d/f; ln /d/f /other/f; ln /d/f /kept").fs;
        let (mut earlier, mut txn) = (fs.begin("admin"), fs.begin("admin"));
        fs.run(&mut txn, &Vec::from_iter(changes.split(';').flat_map(parse))).unwrap();
        assert_eq!(links(&mut txn, "/kept"), expected, "in the transaction of {changes}");
        fs.commit(&txn).unwrap();
        fs.decide_all();
        let mut readers = vec![fs.begin("admin")];
        while fs.draft().has_deferred_work() {
            fs.draft().do_deferred_work(1);
            fs.decide_all();
            readers.push(fs.begin("admin"));
        }
        for (round, reader) in readers.iter_mut().enumerate() {
            assert_eq!(links(reader, "/kept"), expected, "after {changes} and {round} rounds of upkeep");
        }
        assert_eq!(links(&mut earlier, "/kept"), 5);
    }
}

#[test]
fn links_moves_and_missing_parents_still_merge_and_are_counted() {
    let mut script = Script::new();
    script.play(
        "now mkdir /d; mkdir /e; create /d/f
         a mkdirs /new; ln /d/f /new/a
         b mkdirs /new; ln /d/f /new/b
         c ln /d/f /e/f
         a commit \n b commit \n c commit
         a size /d/f; ln /d/f /e/g
         b mv /new/b /d/b
         c rm-r /new/a
         b commit \n c commit \n a commit",
    );
    assert_eq!(script.fs.stat("/d/f").unwrap().links, 4);
    assert_eq!(script.play("a size /d/f; create /x \n now rm-r /e \n a commit").fs.stat("/d/f").unwrap().links, 2);
}

#[test]
fn what_is_kept_of_a_tasks_removals_is_not_counted() {
    for more in [0, 20] {
        let mut script = Script::new();
        script.play("now mkdirs /.pactfs/removed/admin; mkdirs /d/e; create /f; ln /f /g; ln /f /d/e/f");
        (0..more).for_each(|nth| _ = script.play(&format!("now ln /f /{nth}")));
        let mut links_after = |step: &str| script.play(step).tidy().fs.stat("/f").unwrap().links - more;
        assert_eq!(links_after("now rm /g; rm-r /d; keep /.pactfs/removed/admin/job"), 1);
        assert_eq!(links_after("now mv /.pactfs/removed/admin/job/d /d"), 2);
        assert_eq!(links_after("now rm-r /.pactfs/removed/admin/job"), 2);
    }
}

#[test]
fn a_name_in_a_removed_tree_does_not_keep_a_link_from_being_the_last() {
    check(
        "
        now mkdirs /d/e; create /d/e/f; ln /d/e/f /f; ln /f /g
        now rm-r /d
        a last-link /f; unlink /f
        a commit => exists
        now unlink /g
        b last-link /f; unlink /f
        b commit
    ",
    );
}

#[test]
fn nor_do_more_such_names_than_a_commit_has_time_to_count() {
    let spread = Vec::from_iter((0..3000).map(|nth| format!("mkdir /d/{nth}; ln /f /d/{nth}/f"))).join(";");
    Script::new().play(&format!(
        "now create /f; mkdir /d; {spread}
         now rm-r /d
         a last-link /f; unlink /f
         now ln /f /g
         a commit => exists
         b last-link /f; unlink /f
         b commit => exists
         now unlink /g
         c last-link /f; unlink /f
         c commit"
    ));
}

/// A coordinator that has just been deposed may still run a step, and its successor knows nothing of its pins.
#[test]
fn counting_survives_the_loss_of_its_snapshot() {
    let mut script = Script::new();
    script.play("now mkdir /d; mkdir /e; create /f; ln /f /g; ln /f /d/f; ln /f /e/f \n t rm /g; rm /d/f");
    script.play("now mv /e/f /d/g").fs.tidy(&[]);
    script.play("t stat /f");
}

/// The sequencer and the threads that serve everybody run a step only until it has spent its budget.
#[test]
fn counting_many_names_is_paid_for_and_only_while_a_tree_is_being_taken_apart() {
    let mut script = Script::new();
    let spread = Vec::from_iter((0..500).map(|nth| format!("mkdir /d/{nth}; ln /f /d/{nth}/f")));
    script.play(&format!("now create /f; mkdir /d; mkdir /other; {}", spread.join(";")));
    let list = Op::List { path: "/".parse().unwrap(), after: None, limit: 9, detail: Detail::Stats };
    for step in [[Op::Stat { path: "/f".parse().unwrap(), follow: false }], [list]] {
        assert!(script.tidy().fs.begin("ann").run_within(&step, &mut 100).is_some());
        let mut reader = script.play("now rm-r /other; mkdir /other").fs.begin("ann");
        assert!(reader.run_within(&step, &mut 100).is_none());
        assert_eq!(links(&mut reader, "/f"), 501);
    }
}

#[test]
fn a_file_that_is_open_under_any_name_can_be_read_in_a_snapshot() {
    let passing = Vec::from_iter((0..12).map(|nth| format!("ln /open/f /closed/{nth}"))).join(",");
    for changes in ["mv /d/e/f /open/f, rm /open/f", &format!("mv /d/e/f /open/f, {passing}")] {
        let mut script = Script::new();
        script.play("now/ann mkdirs /d/e; put /d/e/f data; mkdir /open; mkdir /closed 700; ln /d/e/f /d/kept");
        script.play("now snapshot s");
        changes.split(',').for_each(|step| _ = script.play(&format!("now/ann {step}")));
        script.play("@s/bob cat /d/e/f => data").tidy().play("@s/bob cat /d/e/f => data");
    }
}

#[test]
fn a_file_that_is_gone_is_judged_by_the_names_that_it_lost_last_however_late_upkeep_is() {
    for changes in [
        "ln /d/e/f /closed/f, mv /d/e/f /open/f, rm-r /closed, rm /open/f",
        "ln /d/e/f /closed/f, rm-r /closed, put /new x; mv /new /d/e/f",
        "ln /d/e/f /closed/f, rm-r /closed, cp /secret /d/e/f",
        "ln /d/e/f /closed/f, mv /closed /d/closed, rm-r /d",
        "mkdirs /d/e/z/z, ln /d/e/f /d/e/z/z/f, chmod /d/e/z 700, rm-r /d",
    ] {
        println!("{changes}");
        check_snapshot(changes, "@s/bob cat /d/e/f => data");
    }
    for changes in [
        "ln /d/e/f /open/f, mv /d/e/f /closed/f, rm-r /open, rm /closed/f",
        "ln /d/e/f /open/f, mv /d/e/f /closed/f, rm-r /open; rm /closed/f",
        "mv /d/e/f /closed/f, ln /closed/f /open/f; rm /open/f; rm /closed/f",
        "ln /d/e/f /closed/f, rm-r /d",
    ] {
        println!("{changes}");
        check_snapshot(changes, "@s/bob cat /d/e/f => denied \n @s/ann cat /d/e/f => data");
    }
}

#[test]
fn a_name_that_was_always_closed_closes_nothing_but_one_that_has_been_closed_since_does() {
    for (before, after, expected) in [
        ("chmod /other 700", "rm /f", "data"),
        ("chmod /other 755", "chmod /other 700; rm /f", "denied"),
        ("chmod /other 700", "mv /f /other/g", "denied"),
    ] {
        let (mut script, read) = (Script::new(), format!("@s/bob cat /f => {expected}"));
        script.play(&format!("now/ann put /f data; mkdir /other; ln /f /other/f; {before} \n now snapshot s"));
        script.play(&format!("now/ann {after}")).play(&read).tidy().play(&read);
    }
}

fn tombstones(script: &Script) -> usize {
    script.fs.view().rows(Key::new(Table::Tombstone).all()).count()
}

#[test]
fn a_file_that_goes_with_one_tree_stays_open_to_everybody_who_had_a_name_for_it() {
    let (mut script, users) = (Script::new(), Vec::from_iter((0..20).map(|nth| format!("u{nth}"))));
    script.play("now mkdirs /d/all; put /d/all/f data");
    for user in &users {
        script.play(&format!("now mkdir /d/{user} 700; chown /d/{user} {user}; ln /d/all/f /d/{user}/f"));
    }
    script.play("now snapshot s \n now chmod /d/all 700; mv /d/all/f /d/u0/g; mv /d/u19/f /d/u0/h \n now rm-r /d");
    for _ in 0..2 {
        users[..19].iter().for_each(|user| _ = script.play(&format!("@s/{user} cat /d/{user}/f => data")));
        script.play("@s/u19 cat /d/u19/f => denied").tidy().play("now snapshot t \n now unsnapshot t").tidy();
    }
    script.play("now unsnapshot s");
    while script.fs.draft().has_deferred_work() {
        script.fs.draft().do_deferred_work(1);
    }
    assert_eq!(tombstones(script.tidy()), 0);
}

#[test]
fn a_file_that_never_was_leaves_no_fate() {
    let mut script = Script::new();
    assert_eq!(tombstones(script.play("now snapshot s \n now create /f; ln /f /g; rm /f; rm /g").tidy()), 0);
}

pub const FOLDERS: [&str; 7] = ["", "/a", "/b", "/a/a", "/a/b", "/b/a", "/b/b"];

pub fn file_paths() -> impl Iterator<Item = String> {
    FOLDERS.iter().flat_map(|folder| ["f", "g"].map(|name| format!("{folder}/{name}")))
}

pub fn random_change(rng: &mut StdRng) -> String {
    let [file, other_file] = [(); 2].map(|()| file_paths().choose(rng).unwrap());
    let [folder, other_folder] = [(); 2].map(|()| FOLDERS[1..].choose(rng).unwrap());
    match rng.random_range(0..20) {
        0..3 => format!("mkdirs {folder}"),
        3 => format!("put {file} x"),
        4..12 => format!("ln {file} {other_file}"),
        12..14 => format!("mv {file} {other_file}"),
        14 => format!("cp {file} {other_file}"),
        15 => format!("rm {file}"),
        16..18 => format!("mv {folder} {other_folder}"),
        18 => format!("rm-r {folder}"),
        _ => format!("chmod {folder} {}", ["700", "755"].choose(rng).unwrap()),
    }
}

#[test]
fn counts_are_the_models_under_random_changes() {
    for seed in 0..40 {
        let (mut rng, mut fs, mut model) = (StdRng::seed_from_u64(seed), Filesystem::new(), Model::new());
        for _ in 0..100 {
            let mut txn = fs.begin("admin");
            for _ in 0..rng.random_range(1..8) {
                let step = Vec::from_iter((0..rng.random_range(1..3)).flat_map(|_| parse(&random_change(&mut rng))));
                assert_eq!(fs.run(&mut txn, &step), model.run(&step));
                for path in file_paths() {
                    if let Some(expected) = model.links(&path.parse().unwrap()) {
                        assert_eq!(links(&mut txn, &path), expected, "seed {seed}: {path} after {step:?}");
                    }
                }
            }
            fs.commit(&txn).unwrap();
            fs.draft().do_deferred_work(rng.random_range(0..3));
            fs.decide_all();
        }
    }
}

/// Upkeep is prompt in one filesystem, slow in another, and never comes in the third.
#[test]
fn what_a_snapshot_gives_does_not_depend_on_upkeep_and_is_everything_if_nothing_is_closed() {
    for seed in 0..60 {
        let (mut rng, closes) = (StdRng::seed_from_u64(seed), seed % 3 > 0);
        let mut worlds = [usize::MAX, 1, 0].map(|actions| (Filesystem::new(), actions));
        for round in 0..300 {
            let change = if round == 200 { "snapshot s".to_owned() } else { random_change(&mut rng) };
            if !closes && change.ends_with("700") {
                continue;
            }
            let answers = worlds.each_mut().map(|(fs, actions)| {
                let mut txn = fs.begin("ann");
                _ = fs.run(&mut txn, &parse(&change));
                fs.commit(&txn).unwrap();
                fs.draft().do_deferred_work(*actions);
                fs.decide_all();
                let position = fs.view().named_pin("s")?.position;
                let mut read_all = |user, rechecks_rights| {
                    let mut reader = fs.begin_at(user, position).rechecking_rights(rechecks_rights);
                    reader.judge_by(Snapshot::new(fs.store.clone(), fs.store.applied()));
                    Vec::from_iter(file_paths().map(|path| fs.run(&mut reader, &parse(&format!("cat {path}")))))
                };
                let given = read_all("bob", true);
                assert!(closes || given == read_all("bob", false), "seed {seed}, after {change}");
                assert_eq!(read_all("ann", true), read_all("ann", false), "seed {seed}, after {change}");
                Some(given)
            });
            assert!(answers.iter().all(|given| *given == answers[0]), "seed {seed}, after {change}: {answers:?}");
        }
    }
}
