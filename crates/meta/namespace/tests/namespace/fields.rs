//! Whatever a transaction is told of a file, its commit validates, and nothing that it did not ask for.

use pactfs_namespace::Transaction;
use pactfs_types::ErrorKind;
use pactfs_types::op::{Answer, Op, Stat};
use rand::prelude::*;

use crate::harness::Filesystem;
use crate::links::{file_paths, random_change};
use crate::script::{Script, check, parse};

#[test]
fn of_two_that_count_two_links_and_remove_one_each_the_later_conflicts() {
    for removal in ["rm /a/b/g", "rm-r /a", "mv /other /a/b/g"] {
        check(&format!(
            "now put /f x; put /other y; mkdirs /a/b; ln /f /a/b/g
             early stat /f; rm /f
             late create /made
             late posix-stat /f
             now {removal}
             early commit => conflict
             late commit => conflict"
        ));
    }
}

#[test]
fn fields_that_were_not_asked_for_cause_no_conflict() {
    check(
        "now mkdirs /d; mkdirs /e; put /d/f abcd; ln /d/f /e/g
         a posix-stat /d/f; write /d/f 0 A
         b posix-stat /d/f; write /d/f 1 B
         c size /d/f; sizes /d; write /d/f 2 C
         d stat /e; create /e/d
         now touch /d/f 5; create /e/other
         a commit
         b commit
         now ln /d/f /h; atime /d/f 5
         c commit
         d commit
         now cat /h => ABCd",
    );
}

#[test]
fn taking_a_removed_tree_apart_changes_no_count() {
    let mut script = Script::new();
    script.play("now put /f x; ln /f /g; mkdirs /a/b; ln /f /a/b/h \n now rm-r /a \n t stat /f; create /made");
    script.tidy().play("t commit");
}

#[test]
fn a_version_that_was_expected_is_validated() {
    let mut script = Script::new();
    let stat = script.play("now put /f abc").fs.stat("/f").unwrap();
    let mut txn = script.fs.begin("admin");
    txn.run(&[Op::ExpectOpen { path: "/f".parse().unwrap(), inode: stat.inode, version: Some(stat.file_version()) }])
        .unwrap();
    script.fs.run(&mut txn, &parse("write /f 0 x")).unwrap();
    assert_eq!(script.play("now write /f 2 z").fs.commit(&txn).unwrap_err().kind, ErrorKind::Conflict);
}

#[test]
fn a_folders_version_tells_nothing_of_its_names() {
    let mut script = Script::new();
    let before = script.play("now mkdir /d").fs.stat("/d").unwrap().version();
    assert_eq!(script.play("now create /d/f").fs.stat("/d").unwrap().version(), before);
    assert_ne!(script.play("now rm-r /d; mkdir /d").fs.stat("/d").unwrap().version(), before);
}

#[test]
fn whoever_is_told_what_cannot_be_validated_cannot_write() {
    check(
        "a folder-quotas \n a create /f => invalid \n a commit \n b create /f \n b folder-quotas \n b commit => invalid",
    );
}

/// Without what depends on the time, or on the id of the transaction that asks.
fn told(txn: &mut Transaction, path: &str) -> Option<Stat> {
    let answers = txn.run(&[Op::Stat { path: path.parse().unwrap(), follow: false }]).ok()?;
    let [Answer::Stat(stat)] = &answers[..] else { unreachable!() };
    let mut stat = Stat { mtime_ns: 0, ctime_ns: 0, ..stat.clone() };
    if stat.inode.txn == txn.id() {
        (stat.inode, stat.changed_by, stat.atime_ns) = (pactfs_types::InodeId::ROOT, Default::default(), 0);
    }
    Some(stat)
}

#[test]
fn a_transaction_that_commits_would_have_been_told_the_same_at_its_commit() {
    let change = |rng: &mut StdRng| match rng.random_range(0..8) {
        0 => format!("write {} 0 y", file_paths().choose(rng).unwrap()),
        1 => format!("atime {} {}", file_paths().choose(rng).unwrap(), rng.random::<u8>()),
        _ => random_change(rng),
    };
    let (mut commits, mut conflicts) = (0, 0);
    for seed in 0..20 {
        let (mut rng, mut fs) = (StdRng::seed_from_u64(seed), Filesystem::new());
        for round in 0..150 {
            let present = Vec::from_iter(file_paths().filter(|path| fs.stat(path).is_ok()));
            let path = present.choose(&mut rng).cloned().unwrap_or("/none".into());
            let own = [format!("create /round-{round}"), change(&mut rng), change(&mut rng)];
            let work = |fs: &mut Filesystem| {
                let mut txn = fs.begin("admin");
                let answers = own.each_ref().map(|step| (told(&mut txn, &path), fs.run(&mut txn, &parse(step))));
                (txn, answers)
            };
            let (txn, answers) = work(&mut fs);
            for _ in 0..4 {
                let mut rival = fs.begin("admin");
                _ = fs.run(&mut rival, &parse(&change(&mut rng)));
                fs.commit(&rival).unwrap();
                fs.draft().do_deferred_work(rng.random_range(0..3));
                fs.decide_all();
            }
            let (_, at_commit) = work(&mut fs);
            if fs.commit(&txn).is_ok() {
                assert_eq!(answers, at_commit, "seed {seed}, round {round}");
                commits += 1;
            } else {
                conflicts += 1;
            }
            fs.decide_all();
        }
    }
    assert!(commits > 1000 && conflicts > 100, "{commits} commits and {conflicts} conflicts");
}

#[test]
fn each_of_a_transactions_own_writes_gives_a_new_version() {
    let mut script = Script::new();
    let mut versions = vec![script.play("now put /f abc").fs.stat("/f").unwrap().version()];
    for _ in 0..2 {
        let mut txn = script.play("now touch / 1").fs.begin("admin");
        for _ in 0..2 {
            script.fs.run(&mut txn, &parse("write /f 0 x")).unwrap();
            let answers = txn.run(&[Op::Stat { path: "/f".parse().unwrap(), follow: false }]).unwrap();
            let [Answer::Stat(stat)] = &answers[..] else { unreachable!() };
            assert!(!versions.contains(&stat.version()), "{versions:?}");
            versions.push(stat.version());
        }
    }
}
