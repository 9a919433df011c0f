//! What single operations do, where the random tests' few names and tiny files cannot show it.

use pactfs_namespace::Transaction;
use pactfs_types::op::{Answer, Detail, Op, PAGE_MAX};

use crate::harness::{Filesystem, Seen};
use crate::script::{Script, check, parse};

#[test]
fn links_are_followed_relative_to_where_they_are() {
    check(
        "
        now mkdirs /a/b; put /a/f hi; ln-s ../f /a/b/up; ln-s a/b /short; ln-s ../../.. /a/b/top
        now cat /short/up => hi
        now cat /short/top/a/f => hi
        now lstat /short => symlink 3 777 admin
        now ln-s made /dangling; append /dangling x; cat /made => x
        now ln-s /loop /loop; stat /loop => invalid
        now rm /short; ls /a => b f
    ",
    );
}

#[test]
fn a_transaction_can_use_what_it_made_in_any_way() {
    check(
        "
        t mkdirs /a/b; put /a/b/tmp one; mv /a/b/tmp /a/b/f; ln /a/b/f /a/g; cp-r /a /c
        t append /a/g two; rm-r /a/b; cp /a/g /a/g; mv /c /a/c; put /junk x; rm /junk
        t commit
        now cat /a/g => onetwo
        now cat /a/c/b/f => one
        now ls / => a
    ",
    );
}

#[test]
fn a_file_lives_until_its_last_name_goes() {
    let mut script = Script::new();
    script.play("now mkdir /d; put /d/f abc; ln /d/f /g; ln /g /h");
    assert_eq!(script.fs.stat("/g").unwrap().links, 3);
    script.play("a rm-r /d \n b rm /g \n a commit \n b commit").tidy().play("now cat /h => abc");
    assert_eq!((script.fs.stat("/h").unwrap().links, script.fs.view().counters().files), (1, 1));
    assert_eq!(script.play("now rm /h").tidy().fs.view().counters().blocks, 0);
}

#[test]
fn times_follow_changes_unless_they_are_set() {
    let mut script = Script::new();
    let mut mtime_after = |step: &str, path: &str| script.play(step).fs.stat(path).unwrap().mtime_ns;
    let made = mtime_after("now mkdir /d; create /f", "/d");
    assert!(mtime_after("now create /d/x", "/d") > made);
    assert!(mtime_after("now append /f x", "/f") > made);
    assert_eq!(mtime_after("now append /f x; touch /f 1", "/f"), 1);
    assert_eq!(mtime_after("now put /new x; touch /new 2", "/new"), 2);
}

#[test]
fn replaying_a_transaction_makes_the_same_ids() {
    let inodes = [(); 2].map(|()| {
        let mut script = Script::new();
        script.play("t mkdir /a; create /a => exists \n t mkdirs /b/c; cp-r /b /d \n t commit").fs.inode("/d/c")
    });
    assert_eq!(inodes[0], inodes[1]);
}

#[test]
fn only_blocks_that_surviving_writes_use_are_named() {
    let mut fs = Filesystem::new();
    let mut txn = fs.begin("admin");
    for step in ["put /tmp aa", "put /f bb", "put /f cccc", "truncate /f 3", "copies /f 2", "rm /tmp"] {
        fs.run(&mut txn, &parse(step)).unwrap();
    }
    let named: Vec<_> = txn.blocks_named().iter().map(|block| (block.index, block.bytes_used, block.copies)).collect();
    assert_eq!(named, [(2, 3, 2)]);
}

fn run_each(fs: &mut Filesystem, txn: &mut Transaction, steps: impl Iterator<Item = String>) {
    steps.for_each(|step| drop(fs.run(txn, &parse(&step)).unwrap()));
}

#[test]
fn a_file_of_many_extents_is_read_and_cloned_in_pages() {
    let mut fs = Filesystem::new();
    let count = u64::from(PAGE_MAX) + 100;
    let write_every_fourth_byte = |from| (0..count).map(move |n| format!("write /f {} x", 4 * n + from));
    let mut txn = fs.begin("admin");
    run_each(&mut fs, &mut txn, write_every_fourth_byte(0));
    fs.commit(&txn).unwrap();
    fs.decide_all();
    let mut txn = fs.begin("admin");
    run_each(&mut fs, &mut txn, write_every_fourth_byte(2).chain(["cp /f /g".into()]));
    for path in ["/f", "/g"] {
        let (mut found, mut pages) = (Vec::new(), 0);
        loop {
            let answer = fs.run(&mut txn, &parse(&format!("read {path} {} 1000000", found.len()))).unwrap().remove(0);
            let Seen::Bytes { data, end_of_file } = answer else { unreachable!() };
            found.extend(data);
            pages += 1;
            if end_of_file {
                break;
            }
        }
        assert!(pages == 3 && found == b"x\0".repeat(2 * count as usize)[..4 * count as usize - 1]);
    }
    fs.commit(&txn).unwrap();
    fs.decide_all();
}

#[test]
fn a_big_tree_is_cloned_whole_and_moved_and_removed_in_a_few_rows() {
    let mut fs = Filesystem::new();
    let mut txn = fs.begin("admin");
    let steps = (0..PAGE_MAX + 1).map(|n| format!("create /a/d/{n}"));
    run_each(&mut fs, &mut txn, ["mkdirs /a/d".into()].into_iter().chain(steps).chain(["cp-r /a /b".into()]));
    fs.commit(&txn).unwrap();
    fs.decide_all();
    assert_eq!(fs.view().counters().files, 2 * u64::from(PAGE_MAX + 1));

    let mut txn = fs.begin("admin");
    let list = Op::List { path: "/b/d".parse().unwrap(), after: None, limit: u32::MAX, detail: Detail::Names };
    assert!(matches!(&txn.run(&[list]).unwrap()[0], Answer::Listing(page) if page.more));
    run_each(&mut fs, &mut txn, ["mv /a /c".into(), "rm-r /b".into()].into_iter());
    fs.commit(&txn).unwrap();
    // The time of the move is a row of its own, of 23 bytes.
    assert!(fs.draft().bytes() <= 200 + 23, "{} bytes", fs.draft().bytes());
    fs.draft().do_deferred_work(100);
    assert!(fs.draft().bytes() < 10_000 && fs.draft().has_deferred_work());
    fs.tidy(&[]);
    assert_eq!(fs.view().counters().files, u64::from(PAGE_MAX + 1));
}

#[test]
fn taking_a_tree_apart_counts_each_kib_of_its_notes_as_a_row() {
    let mut fs = Filesystem::new();
    let mut txn = fs.begin("admin");
    for n in 0..20 {
        run_each(&mut fs, &mut txn, [format!("mkdirs /a/d{n}"), format!("create /a/f{n}")].into_iter());
        for path in [format!("/a/d{n}"), format!("/a/f{n}")] {
            txn.run(&[Op::WriteNote { path: path.parse().unwrap(), note: vec![1; 100 << 10].into() }]).unwrap();
        }
    }
    fs.commit(&txn).unwrap();
    fs.decide_all();
    let mut txn = fs.begin("admin");
    run_each(&mut fs, &mut txn, ["rm-r /a".into()].into_iter());
    fs.commit(&txn).unwrap();
    let mut rounds = 0;
    while fs.draft().has_deferred_work() {
        fs.draft().do_deferred_work(100);
        rounds += 1;
    }
    assert!(rounds >= 40, "{rounds} rounds took 40 notes of 100 KiB");
}
