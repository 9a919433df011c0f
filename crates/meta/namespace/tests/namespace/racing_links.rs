//! Random links, moves and removals by transactions that overlap and share batches, raced against upkeep and failovers.
//!
//! Counts of links must be what a walk finds. What a named snapshot gives must be what a twin gives that makes one change
//! at a time, and must follow from walks of that twin. `SEEDS=N` runs more seeds.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_namespace::{Key, Snapshot, Table, Transaction};
use pactfs_types::op::{Answer, Detail, Kind, Op};
use pactfs_types::{ErrorKind, InodeId};
use rand::prelude::*;

use crate::harness::Filesystem;
use crate::links::{FOLDERS, file_paths, random_change};
use crate::script::{Script, parse};

const KEPT: &str = "/.pactfs/removed/ann/job";

/// Each path of each inode, and whether anybody may read that file or enter that folder.
type Names = BTreeMap<InodeId, BTreeMap<String, bool>>;

/// It also checks every count of links.
fn walk(txn: &mut Transaction) -> Names {
    let (mut names, mut counts) = (Names::new(), Vec::new());
    let mut folders = vec![(String::new(), true)];
    while let Some((folder, is_open)) = folders.pop() {
        let list =
            Op::List { path: format!("{folder}/").parse().unwrap(), after: None, limit: 99, detail: Detail::Stats };
        let Answer::Listing(listing) = txn.run(&[list]).unwrap().remove(0) else { unreachable!() };
        for entry in listing.entries {
            let (path, stat) = (format!("{folder}/{}", entry.name), entry.stat.unwrap());
            let is_open = is_open && (stat.kind != Kind::Dir || stat.mode & 1 == 1);
            names.entry(stat.inode).or_default().insert(path.clone(), is_open);
            counts.push((stat.inode, stat.links));
            folders.extend((stat.kind == Kind::Dir).then_some((path, is_open)));
        }
    }
    for (inode, links) in counts {
        assert_eq!(links as usize, names[&inode].len(), "links of {:?}", names[&inode]);
    }
    names
}

fn new_filesystem() -> Filesystem {
    let mut script = Script::new();
    script.play("now mkdirs /.pactfs/removed/ann 700; chown /.pactfs/removed/ann ann");
    script.fs
}

fn given_to_bob(fs: &mut Filesystem) -> BTreeSet<String> {
    let position = fs.view().named_pin("s").unwrap().position;
    let mut reader = fs.begin_at("bob", position).rechecking_rights(true);
    reader.judge_by(Snapshot::new(fs.store.clone(), fs.store.applied()));
    let is_given = |path: &String| match fs.run(&mut reader, &parse(&format!("cat {path}"))) {
        Err(kind) if !matches!(kind, ErrorKind::Denied | ErrorKind::NotFound) => panic!("{path}: {kind:?}"),
        outcome => outcome.is_ok(),
    };
    file_paths().filter(is_given).collect()
}

/// Makes one change at a time, and is walked after each.
struct Twin {
    fs: Filesystem,
    then: Names,
    now: Names,
    /// Whether one of the names that an inode lost last was open.
    was_open: BTreeMap<InodeId, bool>,
}

impl Twin {
    fn commit(&mut self, changes: &[String]) {
        let mut txn = self.fs.begin("ann");
        for change in changes {
            self.fs.run(&mut txn, &parse(change)).unwrap_or_else(|kind| panic!("{change}: {kind:?}"));
            let before = std::mem::replace(&mut self.now, walk(&mut txn));
            for (inode, names) in before {
                let left = self.now.get(&inode).cloned().unwrap_or_default();
                if left.len() < names.len() {
                    self.was_open.insert(inode, names.iter().any(|(path, &open)| open && !left.contains_key(path)));
                }
            }
        }
        self.fs.commit(&txn).unwrap();
        self.fs.tidy(&[]);
    }

    /// Whether bob must be given `path`, and whether he may be. In between are files whose names are all closed, if the
    /// last that they lost was open.
    fn bounds(&self, path: &str) -> (bool, bool) {
        let prefixes = path.match_indices('/').skip(1).map(|(end, _)| &path[..end]).chain([path]);
        prefixes.fold((true, true), |(must, may), prefix| {
            let Some((inode, _)) = self.then.iter().find(|(_, names)| names.get(prefix) == Some(&true)) else {
                return (false, false);
            };
            let was_open = self.was_open.get(inode) == Some(&true);
            let (surely, perhaps) = match self.now.get(inode) {
                None => (was_open, was_open),
                Some(names) if names.values().any(|&open| open) => (true, true),
                Some(_) => (false, was_open && self.then[inode].values().any(|&open| !open)),
            };
            (must && surely, may && perhaps)
        })
    }
}

fn change(rng: &mut StdRng) -> String {
    let [folder, other] = [(); 2].map(|()| FOLDERS[1..].choose(rng).unwrap());
    let [file, other_file] = [(); 2].map(|()| file_paths().choose(rng).unwrap());
    match rng.random_range(0..20) {
        0 => format!("mv {KEPT}{folder} {other}"),
        1 => format!("mv {KEPT}{file} {other_file}"),
        2 => format!("rm-r {KEPT}{}", ["", folder, &file, &other_file].choose(rng).unwrap()),
        _ => random_change(rng),
    }
}

fn race(seed: u64) {
    let (mut rng, mut fs) = (StdRng::seed_from_u64(seed), new_filesystem());
    let mut twin = Twin { fs: new_filesystem(), then: Names::new(), now: Names::new(), was_open: BTreeMap::new() };
    let mut open: Vec<(Transaction, Vec<String>)> = Vec::new();
    for round in 0..600 {
        if round == 300 {
            for fs in [&mut fs, &mut twin.fs] {
                fs.decide_all();
                alone(fs, "snapshot s");
            }
            (twin.then, twin.was_open) = (twin.now.clone(), BTreeMap::new());
        }
        let index = rng.random_range(0..open.len().max(1));
        match rng.random_range(0..100) {
            0..25 if open.len() < 4 => open.push((fs.begin("ann"), Vec::new())),
            0..55 if !open.is_empty() => {
                let (txn, changes) = &mut open[index];
                // One that fails would leave reads behind, and so cause conflicts.
                let mut trial = fs.begin_at("ann", txn.snapshot());
                changes.iter().for_each(|change| drop(fs.run(&mut trial, &parse(change)).unwrap()));
                let mut candidates = (0..20).map(|_| change(&mut rng));
                if let Some(change) = candidates.find(|change| fs.run(&mut trial, &parse(change)).is_ok()) {
                    walk(&mut trial);
                    fs.run(txn, &parse(&change)).unwrap();
                    changes.push(change);
                }
            }
            0..75 if !open.is_empty() => {
                let (mut txn, mut changes) = open.swap_remove(index);
                if seed % 2 == 1 && rng.random_ratio(1, 3) {
                    changes.push(format!("keep {KEPT}"));
                    fs.run(&mut txn, &parse(&changes[changes.len() - 1])).unwrap();
                }
                match fs.commit(&txn) {
                    Ok(()) if txn.has_writes() => {
                        println!("{round}: {changes:?}");
                        twin.commit(&changes);
                    }
                    Ok(()) => {}
                    Err(error) => assert_eq!(error.kind, ErrorKind::Conflict),
                }
            }
            0..79 => drop(fs.seal()),
            79..82 => drop(fs.decide_one()),
            82..87 => fs.draft().do_deferred_work(rng.random_range(0..4)),
            action => {
                fs.decide_all();
                if action > 97 {
                    fs.fail_over();
                }
                let by_path = |names: &Names| BTreeSet::from_iter(names.values().cloned());
                assert_eq!(by_path(&walk(&mut fs.begin("ann"))), by_path(&twin.now));
                if let Some(pin) = fs.view().named_pin("s") {
                    assert_eq!(by_path(&walk(&mut fs.begin_at("ann", pin.position))), by_path(&twin.then));
                    let given = given_to_bob(&mut fs);
                    assert_eq!(given, given_to_bob(&mut twin.fs));
                    for path in file_paths() {
                        let (must, may) = twin.bounds(&path);
                        assert!(
                            if given.contains(&path) { may } else { !must },
                            "{path} in {given:?} of {:?}",
                            twin.then
                        );
                    }
                }
            }
        }
    }
    fs.decide_all();
    for change in ["rm-r /a", "rm-r /b", "rm /f", "rm /g", &format!("rm-r {KEPT}"), "unsnapshot s"] {
        alone(&mut fs, change);
    }
    fs.tidy(&[]);
    assert_eq!(fs.view().counters().files, 0);
    for table in [Table::Home, Table::Removed, Table::Tombstone] {
        assert_eq!(fs.view().rows(Key::new(table).all()).count(), 0, "{table:?}");
    }
}

fn alone(fs: &mut Filesystem, change: &str) {
    let mut txn = fs.begin("admin");
    assert!(matches!(fs.run(&mut txn, &parse(change)), Ok(_) | Err(ErrorKind::NotFound)));
    fs.commit(&txn).unwrap();
    fs.decide_all();
}

#[test]
fn counts_and_snapshots_are_right_whatever_merges_in_a_batch() {
    for seed in 0..std::env::var("SEEDS").map_or(80, |seeds| seeds.parse().unwrap()) {
        println!("seed {seed}");
        race(seed);
    }
}
