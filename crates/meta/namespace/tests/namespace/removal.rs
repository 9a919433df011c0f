//! The right to remove a tree. Here `ann` and `amy` are in group `a`, and `bob` is in group `b`.

use pactfs_types::ErrorKind;
use pactfs_types::op::{Kind, Op, Removal};
use rand::prelude::*;

use crate::harness::{Filesystem, Seen};
use crate::script::{Script, check, parse};

#[test]
fn a_tree_is_refused_wherever_posix_would_refuse_a_part_of_it() {
    check(
        "
        now/ann mkdir /proj; chmod /proj 770; mkdirs /proj/run/private/x; chmod /proj/run 770
        now/amy rm-r /proj/run => denied
        now/amy mkdir /proj/bin; mv /proj/run /proj/bin/run; rm-r /proj/bin => denied
        now/amy mkdir /proj/bin; mv /proj/run/private /proj/bin/private => denied
        now/amy mv /proj/run/private /proj/run/renamed

        now/ann mkdir /proj/drop; chmod /proj/drop 1777; create /proj/drop/hers
        now/amy mkdir /proj/bin; mv /proj/drop /proj/bin/drop; create /proj/bin/drop/mine
        now/amy rm-r /proj/bin => denied
        now/ann rm /proj/bin/drop/hers
        now/amy rm-r /proj/bin

        now/bob mkdirs /own/a/kept/x; chmod /own/a/kept 555; mkdir /own/empty; chmod /own/empty 0
        now/bob rm-r /own => denied
        now/bob chmod /own/a/kept 755; rm-r /own
    ",
    );
}

/// A scheduler removes a job's folder with an administrator's rights, whatever its submitter has put there.
#[test]
fn a_jobs_folder_takes_in_nothing_that_its_submitter_could_not_remove() {
    check(
        "
        now mkdirs /.pactfs/job/work; chown /.pactfs/job/work bob; chmod /.pactfs/job/work 700
        now mkdir /lab 777; mkdir /lab/proj 777
        now/ann mkdirs /lab/proj/private/x
        now/bob mv /lab/proj /.pactfs/job/work/loot => denied
        now/bob ln-s /.pactfs/job/work /lab/way; mv /lab/proj /lab/way/loot => denied
        now/bob chmod /.pactfs/job/work 777 => denied
        now/bob ln-s . /.pactfs/job/work/self; chmod /.pactfs/job/work/self 777 => denied

        now/bob mkdirs /own/a; mv /own /.pactfs/job/work/own; chmod /.pactfs/job/work/own 755
        now/bob mkdirs /.pactfs/job/work/own/kept/x; chmod /.pactfs/job/work/own/kept 555
        now/bob mkdir /.pactfs/job/work/out; mv /.pactfs/job/work/own /.pactfs/job/work/out/own
        now/bob mv /.pactfs/job/work/out /published
    ",
    );
}

#[test]
fn what_a_rival_closes_or_adds_meanwhile_is_not_removed() {
    let before = "
        now/ann mkdir /top 777; mkdir /top/d 777; mkdir /top/d/e 777; mkdir /top/d/e/f 777; mkdirs /other/x
        t/bob rm-r /top/d";
    for rival in ["chmod /top/d/e 700", "mkdirs /top/d/e/f/g/h", "mv /other /top/d/e/other"] {
        check(&format!("{before} \n r/ann {rival} \n r commit \n t commit => conflict"));
    }
    check(&format!("{before} \n now/ann create /top/d/e/f/file \n t commit"));
    // The folder that is moved gains a private one before the move commits, and the move does not conflict.
    check(
        "
        now/ann mkdir /bin 775; mkdir /bin/b 775; mkdir /bin/b/c 775; mkdir /d 775
        t/ann mv /d /bin/b/c/d
        now/ann mkdirs /d/private/x
        t commit
        now/amy rm-r /bin/b => denied
    ",
    );
}

#[test]
fn removing_a_tree_of_ones_own_or_ones_groups_takes_the_same_work_at_any_size() {
    for (maker, mode) in [("amy", "700"), ("ann", "770")] {
        let mut script = Script::new();
        script.play(&format!("now mkdir /p; chmod /p 777 \n now/{maker} mkdir /p/0 {mode}"));
        for n in 1..=8 {
            script.play(&format!("now/{maker} cp-r /p/0 /p/copy; mv /p/copy /p/0/{n}"));
        }
        let remove = [Op::Remove { path: "/p/0".parse().unwrap(), what: Removal::Tree }];
        assert!(script.fs.begin("amy").run_within(&remove, &mut 5).unwrap().is_ok());
    }
}

/// Removes `path` a name at a time, as rm(1) does.
fn remove_slowly(fs: &mut Filesystem, txn: &mut pactfs_namespace::Transaction, path: &str) -> Result<(), ErrorKind> {
    if fs.run(txn, &parse(&format!("rm {path}"))) != Err(ErrorKind::NotEmpty) {
        return fs.run(txn, &parse(&format!("lstat {path}"))).map_or(Ok(()), |_| Err(ErrorKind::Denied));
    }
    let Seen::Listing { entries, .. } = fs.run(txn, &parse(&format!("ll {path}")))?.remove(0) else { unreachable!() };
    entries.iter().try_for_each(|(name, ..)| remove_slowly(fs, txn, &format!("{path}/{name}")))?;
    fs.run(txn, &parse(&format!("rm {path}"))).map(drop)
}

#[test]
fn a_tree_can_be_removed_exactly_if_it_could_be_a_name_at_a_time() {
    let mut verdicts = [0, 0];
    for seed in 0..40 {
        let (mut rng, mut script) = (StdRng::seed_from_u64(seed), Script::new());
        let fs = &mut script.play("now mkdir /t; chmod /t 777").fs;
        let mut pick = |choices: &[&'static str]| *choices.choose(&mut rng).unwrap();
        for _ in 0..150 {
            let [path, other] =
                [(); 2].map(|()| format!("/t{}{}", pick(&["/a", "/b"]), pick(&["", "/a", "/b", "/a/b", "/b/a/a"])));
            let mode = pick(&["777", "777", "775", "770", "1777", "555", "300", "070"]);
            let changes = [
                format!("mkdirs {path}"),
                format!("mkdir {path} {mode}"),
                format!("chmod {path} {mode}"),
                format!("create {path}/file"),
                format!("mv {path} {other}"),
                format!("cp-r {path} {other}"),
                format!("rm-r {path}"),
            ];
            let change = &changes[pick(&["0", "1", "1", "2", "2", "3", "4", "5", "6"]).parse::<usize>().unwrap()];
            let change: Vec<_> = change.split(';').flat_map(parse).collect();
            let (user, top) = (pick(&["ann", "ann", "amy", "bob"]), pick(&["/t/a", "/t/b"]));
            // Each removal follows a change of its own transaction's, which no summary knows of yet.
            let [mut quick, mut slow, mut kept] = [(); 3].map(|()| fs.begin(user));
            [&mut quick, &mut slow, &mut kept].into_iter().for_each(|txn| _ = fs.run(txn, &change));
            let is_folder = |seen: Vec<Seen>| matches!(&seen[0], Seen::Stat(stat) if stat.kind == Kind::Dir);
            if fs.run(&mut quick, &parse(&format!("stat {top}"))).is_ok_and(is_folder) {
                let quickly = fs.run(&mut quick, &parse(&format!("rm-r {top}"))).map(drop);
                assert_eq!(quickly, remove_slowly(fs, &mut slow, top), "seed {seed}: {user} removes {top}");
                verdicts[usize::from(quickly.is_ok())] += 1;
            }
            fs.commit(&kept).unwrap();
            fs.tidy(&[]);
        }
    }
    assert!(verdicts.iter().all(|&count| count > 500), "{verdicts:?}");
}
