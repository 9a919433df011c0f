//! Random concurrent transactions, raced against pipelining, pruning, deferred work, folding, compaction and failovers.
//!
//! Each answer must be what an oracle gives on the transaction's snapshot. Each commit must give all the same answers
//! again when the oracle runs it alone, in commit order. The harness recounts every reference after every batch, and
//! at the end everything is removed and must all be freed. `SEEDS=N` runs more seeds.

use std::collections::BTreeMap;

use pactfs_namespace::{
    Counters, ExtentRun, FileExtent, FoldStep, Garbage, Gathering, Holes, Key, ReadView, Table, Thresholds, Transaction,
};
use pactfs_store::Superseded;
use pactfs_types::op::{Detail, Kind, Op, WriteAt};
use pactfs_types::{ErrorKind, Format, Formats, InodeId, Position};
use rand::prelude::*;

use crate::harness::{Action, BLOCK_BYTES, Filesystem, Outcome, Seen};
use crate::model::Model;
use crate::script::{Script, parse};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Workload {
    /// Every operation, over a few names.
    Everything,
    /// Reads and edits of two files, where most pairs of transactions must not conflict.
    Bytes,
    /// As `Bytes`, but the files are often copied, moved and removed.
    Copies,
    /// Each step copies a file of many pieces, or a copy of one, and edits and reads both before and afterwards.
    Loans,
    /// As `Copies`, but most copies are of a range, into a file that exists.
    Ranges,
    /// As `Everything`, by several users. The model knows no permissions, so only the twin judges these.
    Users,
    /// As `Users`, but most steps begin by making their missing parents, and folders are often removed.
    Parents,
}

impl Workload {
    fn has_model(self) -> bool {
        matches!(self, Self::Everything | Self::Bytes | Self::Copies | Self::Loans | Self::Ranges)
    }
}

struct Open {
    txn: Transaction,
    user: &'static str,
    model: Model,
    history: Vec<(Vec<Action>, Outcome)>,
    is_staging: bool,
}

struct World {
    workload: Workload,
    rng: StdRng,
    /// Preparing must change nothing, so it draws from its own.
    preparations: StdRng,
    fs: Filesystem,
    /// Holds every commit so far, decided or not.
    model: Model,
    /// The model as of each sealed batch.
    models: BTreeMap<Position, Model>,
    /// Runs each committed transaction again, alone.
    twin: Filesystem,
    open: Vec<Open>,
    /// Found earlier and acted on late, and sometimes twice.
    unseen: (Position, Vec<Superseded>),
    planned: Option<ExtentRun>,
    planned_fold: Option<FoldStep>,
    /// Each base that a file has been seen to have.
    bases: BTreeMap<(InodeId, Position), Vec<FileExtent>>,
    tally: Tally,
    /// It began in format 1, and so keeps to the operations which that has.
    is_upgraded: bool,
    /// Some folders have quotas, which the twin lacks.
    is_limited: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    commits: u32,
    conflicts: u32,
    compactions: u32,
    /// Folds that ended, steps that gathered, and steps that came too late.
    folds: u32,
    gatherings: u32,
    stale_steps: u32,
    /// How many transactions staged something and then committed.
    adopted: u32,
    abandoned: u32,
    over_quota: u32,
    totals_compared: u32,
    changes_found: u32,
}

impl World {
    fn new(workload: Workload, seed: u64, tally: Tally, format: Format) -> Self {
        let (fs, is_upgraded) = (Filesystem::in_format(format), format == Format::FIRST);
        let models = BTreeMap::from([(fs.store.applied(), Model::new())]);
        let (rng, model, twin) = (StdRng::seed_from_u64(seed), Model::new(), Filesystem::new());
        Self {
            workload,
            rng,
            preparations: StdRng::seed_from_u64(!seed),
            fs,
            model,
            models,
            twin,
            open: vec![],
            unseen: Default::default(),
            planned: None,
            planned_fold: None,
            bases: BTreeMap::new(),
            tally,
            is_upgraded,
            is_limited: false,
        }
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).unwrap()
    }

    fn path(&mut self) -> String {
        if self.workload == Workload::Bytes {
            return self.pick(&["/a", "/a", "/a", "/b"]).into();
        }
        if matches!(self.workload, Workload::Copies | Workload::Loans | Workload::Ranges) {
            return self.pick(&["/a", "/a", "/b", "/c"]).into();
        }
        (0..self.pick(&[1, 1, 1, 2, 2, 3])).map(|_| self.pick(&["/a", "/b", "/c"])).collect()
    }

    fn actions(&mut self) -> Vec<Action> {
        let (path, other) = (self.path(), self.path());
        let (offset, length) = (self.rng.random_range(0..40), self.rng.random_range(0..12));
        let data: String = (0..self.rng.random_range(1..9)).map(|_| self.rng.random_range('a'..='z')).collect();
        let choices = if self.workload == Workload::Bytes { 20 } else { 51 };
        let choice = match self.workload {
            Workload::Copies => self.pick(&[-2, 0, 0, 0, 0, 6, 9, 11, 18, 19, 19, 19, 23, 26, 30, 38, 42]),
            Workload::Loans => self.pick(&[-2, -1, 0, 0, 6, 9, 11, 11, 17, 19, 19, 38]),
            Workload::Ranges => self.pick(&[-3, -3, -3, -2, -1, 0, 0, 6, 9, 11, 11, 17, 18, 19, 30]),
            _ => self.rng.random_range(-2..choices),
        };
        parse(&match choice {
            23 if self.workload == Workload::Copies => format!("create {path}"),
            -3 => format!("cp-range {path} {offset} {length} {other} {}", self.rng.random_range(0..40)),
            -2 => format!("punch {path} {offset} {length}"),
            -1 => format!("extend {path} {offset}"),
            0..6 => format!("write {path} {offset} {data}"),
            6..9 => format!("append {path} {data}"),
            9..11 => format!("truncate {path} {offset}"),
            11..17 => format!("read {path} {offset} {length}"),
            17 => format!("{} {path}", self.pick(&["stat", "lstat", "cat"])),
            18 => format!("put {path} {data}"),
            19 => format!("{} {path} {other}", self.pick(&["cp", "cp-r", "cp-r"])),
            20..26 => format!("{} {path}", self.pick(&["mkdir", "mkdirs", "mkdirs", "create"])),
            26..30 => format!("{} {path} {other}", self.pick(&["mv", "mv", "mv-n", "cp-r"])),
            30..35 => format!("{} {path}", self.pick(&["rm", "rm-r", "rm-r", "rmdir", "unlink"])),
            35..37 => format!("ln {path} {other}"),
            37 => format!("ln-s {} {path}", self.pick(&["a", "../b", "..", "/c/a", "b/../../c"])),
            38 => format!("copies {path} {}", self.pick(&[2, 3, 4])),
            39..41 => format!("chmod {path} {}", self.pick(&["777", "777", "1777", "770", "711", "644"])),
            41 => format!("note {path} {}", self.pick(&["", &data])),
            42 => format!("{} {}", self.pick(&["snapshot", "unsnapshot", "snapshots"]), self.pick(&["x", "y"])),
            43 => format!("touch {path} {offset}"),
            44 if !self.is_upgraded => format!("mkfifo {path}"),
            45..48 if !self.is_upgraded => {
                let verb = self.pick(&["xattr", "xattr", "xattr-rm", "xattrs"]);
                format!("{verb} {path} {} {data}", self.pick(&["user.a", "user.b"]))
            }
            50 if self.workload == Workload::Users => {
                format!("{} {path} {}", self.pick(&["chown", "chgrp"]), self.pick(&["ann", "bob", "a"]))
            }
            _ => {
                let path = self.pick(&["/", &path]).parse().unwrap();
                let after = self.pick(&[None, Some("a")]).map(String::from);
                let (limit, detail) = (self.pick(&[1, 9]), self.pick(&[Detail::Names, Detail::Stats]));
                return vec![Action::Op(Op::List { path, after, limit, detail })];
            }
        })
    }

    /// Work in a folder that is made first, or else the removal that lets it be missing again.
    fn actions_with_parents(&mut self) -> Vec<Action> {
        let (folder, name) = (self.path(), self.pick(&["a", "d", "e", "f"]));
        let work = match self.rng.random_range(0..22) {
            0..3 => return parse(&format!("rm-r {}", &folder[..2])),
            3..6 => self.actions(),
            6..8 => vec![],
            8..10 => parse(&format!("chmod {folder} {}", self.pick(&["777", "777", "2777", "700"]))),
            10 => parse(&format!("mv {} {folder}/{name}", self.path())),
            11 => parse(&format!("mkdir {folder}/{name}")),
            16..20 => parse(&format!("append {folder}/{name} y")),
            20.. => parse(&format!("write {folder}/{name} 1 z")),
            _ => parse(&format!("put {folder}/{name} x")),
        };
        parse(&format!("mkdirs {folder}")).into_iter().chain(work).collect()
    }

    /// Now and then it scatters new bytes over a file instead, or does anything at all.
    fn actions_with_loans(&mut self) -> Vec<Action> {
        let (original, copy) = (self.path(), self.pick(&["/b", "/c", "/d", "/e", "/f"]));
        let lines: Vec<String> = match self.rng.random_range(0..12) {
            0 => {
                let writes =
                    (0..12).map(|_| self.rng.random_range(0..60)).map(|at| format!("write {original} {at} {at}"));
                [format!("put {original} new")].into_iter().chain(writes).collect()
            }
            1 => vec![format!("cp {original} {copy}"), format!("{} {original}", self.pick(&["rm", "mkdir"]))],
            2 => vec![format!("cat {copy}")],
            3 | 4 => return self.actions(),
            _ => {
                let mut lines = Vec::from_iter((0..self.pick(&[0, 1, 2, 4])).map(|_| {
                    let (file, offset) = (self.pick(&[copy, copy, copy, &original]), self.rng.random_range(0..70));
                    match self.rng.random_range(-1..6) {
                        -1 => format!("punch {file} {offset} 9"),
                        0 => format!("truncate {file} {offset}"),
                        1 => format!("append {file} END"),
                        2 => format!("cp {file} /f"),
                        _ => format!("write {file} {offset} {}", self.pick(&["X", "YZ", "OVERALL"])),
                    }
                }));
                lines.insert(self.pick(&[0, 0, 1]).min(lines.len()), format!("cp {original} {copy}"));
                lines.extend(self.rng.random_ratio(1, 3).then(|| format!("cat {copy}")));
                lines
            }
        };
        lines.iter().flat_map(|line| parse(line)).collect()
    }

    fn begin(&mut self) {
        let user = if self.workload.has_model() { "admin" } else { self.pick(&["admin", "ann", "amy", "bob"]) };
        let txn = self.fs.begin(user);
        let model = self.models[&txn.snapshot()].clone();
        self.open.push(Open { model, txn, user, history: vec![], is_staging: false });
    }

    fn step(&mut self, index: usize) {
        if self.open[index].is_staging {
            return if self.rng.random_ratio(1, 8) { self.unstage(index) } else { self.commit(index) };
        }
        let step: Vec<Action> = match self.workload {
            Workload::Parents => self.actions_with_parents(),
            Workload::Loans => self.actions_with_loans(),
            _ => (0..self.pick(&[1, 1, 1, 2, 3])).flat_map(|_| self.actions()).collect(),
        };
        let open = &mut self.open[index];
        let outcome = self.fs.run(&mut open.txn, &step);
        if self.workload.has_model() {
            assert_eq!(outcome, open.model.run(&step), "{step:?} after {:#?}", open.history);
        }
        open.history.push((step, outcome));
    }

    /// As when its commit lacks receipts, and it stays open.
    fn unstage(&mut self, index: usize) {
        self.fs.draft().unstage(&mut self.open[index].txn);
        self.tally.abandoned += u32::from(std::mem::take(&mut self.open[index].is_staging));
    }

    fn abort(&mut self, index: usize) {
        self.unstage(index);
        self.open.swap_remove(index);
    }

    fn commit(&mut self, index: usize) {
        if self.fs.draft().stage(&mut self.open[index].txn) {
            self.open[index].is_staging = true;
            if self.workload == Workload::Loans {
                self.compact();
            }
            return self.seal();
        }
        let Open { mut txn, user, history, is_staging, .. } = self.open.swap_remove(index);
        let padding = self.pick(&[0, 0, 0, 100_000]);
        let committed = self.fs.commit_padded(&txn, padding);
        self.fs.draft().unstage(&mut txn);
        *(if committed.is_ok() { &mut self.tally.adopted } else { &mut self.tally.abandoned }) += u32::from(is_staging);
        if self.is_limited && committed.as_ref().is_err_and(|error| error.is_over_quota()) {
            self.tally.over_quota += 1;
        } else if self.is_limited && committed.as_ref().is_err_and(|error| error.is_uncounted()) {
            assert!(self.fs.draft().has_deferred_work(), "it waits for no count");
        } else if let Err(error) = committed {
            assert!(error.kind == ErrorKind::Conflict && txn.has_writes(), "{error}");
            self.tally.conflicts += 1;
        } else if txn.has_writes() {
            self.tally.commits += 1;
            let mut alone = self.twin.begin(user);
            for (step, outcome) in &history {
                assert_eq!(*outcome, self.twin.run(&mut alone, step), "not serializable: {step:?} in {history:#?}");
                assert!(!self.workload.has_model() || *outcome == self.model.run(step), "{step:?}");
            }
            self.twin.commit(&alone).unwrap();
            self.twin.tidy(&[]);
        }
    }

    /// With nothing in flight, an early check must agree with the sequencer, however many came before it.
    fn look_out(&mut self, index: usize) {
        self.seal();
        self.fs.decide_all();
        let txn = &mut self.open[index].txn;
        assert_eq!(txn.looks_stale(&self.fs.decided_rows()), txn.conflict(self.fs.draft()).is_some());
    }

    fn seal(&mut self) {
        self.models.extend(self.fs.seal().map(|position| (position, self.model.clone())));
    }

    fn snapshots(&self) -> Vec<Position> {
        self.open.iter().map(|open| open.txn.snapshot()).collect()
    }

    fn compact(&mut self) {
        if let Some(run) = self.planned.take() {
            let oldest = self.snapshots().into_iter().min().unwrap_or(self.fs.store.applied());
            // Safety must not rest on the caller knowing the oldest snapshot.
            let oldest = self.pick(&[oldest, oldest, Position::NEWEST]);
            self.tally.compactions += u32::from(self.fs.compact(&run, oldest));
        }
        let path = self.path();
        let file = self.fs.stat(&path).ok();
        let holes = if self.tally.compactions.is_multiple_of(2) {
            Holes::Keep
        } else {
            Holes::Fill { oldest_snapshot: Position::NEWEST }
        };
        self.planned = file.and_then(|file| self.fs.view().plan_compaction(file.inode, 0, BLOCK_BYTES, holes).run);
    }

    /// Takes some steps of one file's fold, and leaves the next one planned, to be applied late.
    fn fold(&mut self) {
        let Some(file) = self.fs.view().patched_files(None).choose(&mut self.rng).map(|it| it.file) else { return };
        for steps_left in (0..self.pick(&[1, 2, 9])).rev() {
            if let Some(step) = self.planned_fold.take() {
                let is_applied = self.fs.fold(&step);
                self.tally.folds += u32::from(is_applied && step.is_last());
                self.tally.gatherings += u32::from(is_applied && step.gathered().is_some());
                self.tally.stale_steps += u32::from(!is_applied);
            }
            self.fs.draft().begin_fold(file);
            if steps_left > 0 {
                self.seal();
                self.fs.decide_all();
            }
            // Safety must not rest on the caller knowing the oldest snapshot.
            let holes = self.pick(&[None, Some(Holes::Keep), Some(Holes::Fill { oldest_snapshot: Position::NEWEST })]);
            let (rows, block_bytes) = (self.pick(&[1, 2, 4, 50]), self.pick(&[16, BLOCK_BYTES]));
            self.planned_fold =
                self.fs.view().plan_fold(file, rows, holes.map(|holes| Gathering { block_bytes, holes }));
        }
    }

    /// At every snapshot, an id names one base, and that shows through the pages that are not patched.
    fn check_base(&mut self) {
        let (path, applied) = (self.path(), self.fs.store.applied());
        let Ok(file) = self.fs.stat(&path).map(|stat| stat.inode) else { return };
        for position in self.snapshots().into_iter().chain([applied]) {
            let view = ReadView::at(&self.fs.store, position);
            let Some(base) = view.base(file) else { continue };
            let extents = Vec::from_iter(view.base_extents(file, 0..u64::MAX));
            assert_eq!(*self.bases.entry((file, base.id)).or_insert_with(|| extents.clone()), extents);
            if view.patched_pages(file).unwrap().bits.iter().all(|&byte| byte == 0) && base.size > 0 {
                assert_eq!(Vec::from_iter(view.extents(file, 0..base.size)), extents);
            }
        }
    }

    /// A transaction may be prepared long before its commit, with other blocks, and run more steps afterwards.
    fn prepare_some(&mut self) {
        for open in self.open.iter_mut().filter(|_| self.preparations.random_ratio(1, 8)) {
            self.fs.prepare(&mut open.txn, 0);
        }
    }

    fn act(&mut self) {
        self.prepare_some();
        if self.fs.thresholds.patched_ranges_min < Thresholds::USUAL.patched_ranges_min {
            self.check_base();
        }
        if self.fs.view().patched_files(None).next().is_some() && self.rng.random_ratio(1, 12) {
            return self.fold();
        }
        let index = self.rng.random_range(0..self.open.len().max(1));
        match self.rng.random_range(0..100) {
            0..14 if self.open.len() < 5 => self.begin(),
            47 if self.workload == Workload::Loans && !self.open.is_empty() => self.abort(index),
            48..50 if !self.open.is_empty() => self.look_out(index),
            0..50 if !self.open.is_empty() => self.step(index),
            0..64 if !self.open.is_empty() => self.commit(index),
            0..72 => self.seal(),
            72..83 => drop(self.fs.decide_one()),
            83..87 => self.fs.draft().do_deferred_work(self.rng.random_range(0..5)),
            87..90 => self.unseen = (self.fs.store.applied(), self.fs.unseen_versions(&self.snapshots())),
            90..94 => {
                let some = self.unseen.1.iter().filter(|_| self.rng.random()).cloned();
                self.fs.draft().forget(Garbage::new(self.unseen.0, some));
            }
            94..97 => self.compact(),
            97 => {
                let snapshots = self.snapshots();
                crate::changes::forget_useless_marks(&mut self.fs, &snapshots);
                self.fs.delete_doomed();
            }
            98 => drop(self.fs.store.flush().unwrap()),
            _ => {
                self.seal();
                self.fs.decide_all();
                self.fs.fail_over();
                self.fs.draft().unstage_all();
            }
        }
    }

    /// The newest state and every named snapshot must read back whole.
    fn check_contents(&mut self) {
        self.seal();
        self.fs.decide_all();
        assert_eq!(read_all(&mut self.fs), read_all(&mut self.twin));
        let snapshots = self.snapshots();
        self.tally.changes_found += crate::changes::compare_with_a_walk(&mut self.fs, &snapshots, self.is_upgraded);
        let pinned = self.fs.view().named_pins().map(|pin| pin.position).chain([self.fs.store.applied()]);
        for snapshot in pinned.collect::<Vec<_>>() {
            let mut reader = self.fs.begin_at("admin", snapshot);
            let found = walk("", &mut |step| self.fs.run(&mut reader, step));
            let model = self.models.get_mut(&snapshot).unwrap();
            assert!(!self.workload.has_model() || found == walk("", &mut |step| model.run(step)), "at {snapshot}");
        }
    }

    fn limit_a_folder(&mut self) {
        let line = format!("folder-quota {} {} {}", self.path(), self.pick(&[20, 999]), self.pick(&[3, 99, 99]));
        let mut txn = self.fs.begin("admin");
        self.is_limited |= self.fs.run(&mut txn, &parse(&line)).is_ok() && self.fs.commit(&txn).is_ok();
    }

    /// At an open transaction's snapshot, which may be old.
    fn compare_totals_with_a_walk(&mut self) {
        let (path, snapshot) = (self.path(), self.snapshots().pop().unwrap_or(self.fs.store.applied()));
        let mut reader = self.fs.begin_at("admin", snapshot);
        let mut ask = |line: String| self.fs.run(&mut reader, &parse(&line)).map(|mut seen| seen.remove(0));
        let Some(Seen::Note(told)) = ask(format!("du {path}")).ok().filter(|it| *it != Seen::Note("unknown".into()))
        else {
            return;
        };
        let (mut bytes, mut files, mut folders, mut unlisted) = (0, 0, 0, vec![path]);
        while let Some(folder) = unlisted.pop() {
            let Ok(Seen::Listing { entries, .. }) = ask(format!("ll {folder}")) else { unreachable!() };
            folders += 1;
            for (name, kind, stat) in entries {
                unlisted.extend((kind == Kind::Dir).then(|| format!("{folder}/{name}")));
                if kind == Kind::File {
                    (bytes, files) = (bytes + stat.unwrap().size, files + 1);
                }
            }
        }
        assert_eq!(String::from_utf8(told).unwrap(), format!("{bytes} {files} {folders}"));
        self.tally.totals_compared += 1;
    }

    fn check_everything_is_freed(&mut self) {
        (0..self.open.len()).for_each(|index| self.unstage(index));
        let mut txn = self.fs.begin("admin");
        for removal in
            ["rm-r /a", "rm-r /b", "rm-r /c", "rm-r /d", "rm-r /e", "rm-r /f", "unsnapshot x", "unsnapshot y"]
        {
            assert!(matches!(self.fs.run(&mut txn, &parse(removal)), Ok(_) | Err(ErrorKind::NotFound)));
        }
        self.fs.commit(&txn).unwrap();
        self.fs.tidy(&[]);
        self.fs.delete_doomed();
        self.fs.decide_all();
        let counters = self.fs.view().counters();
        assert_eq!(Counters { work_done: 0, work_queued: 0, ..counters }, Counters::default());
        assert_eq!(self.fs.view().rows(Key::new(Table::Inode).all()).count(), 1);
        assert_eq!(self.fs.view().rows(Key::new(Table::Tombstone).all()).count(), 0);
        assert_eq!(self.fs.store.superseded(None, Position::NEWEST, 1), []);
    }
}

fn read_all(fs: &mut Filesystem) -> Vec<Outcome> {
    let mut reader = fs.begin("admin");
    walk("", &mut |step| fs.run(&mut reader, step))
}

/// Reads everything below a folder.
fn walk(folder: &str, run: &mut impl FnMut(&[Action]) -> Outcome) -> Vec<Outcome> {
    let mut found = vec![run(&parse(&format!("ll {folder}/")))];
    let Seen::Listing { entries, .. } = found[0].clone().unwrap().remove(0) else { unreachable!() };
    for (name, kind, _) in entries {
        found.extend(["cat", "note", "xattrs"].map(|verb| run(&parse(&format!("{verb} {folder}/{name}")))));
        if kind == Kind::Dir {
            found.extend(walk(&format!("{folder}/{name}"), run));
        }
    }
    found
}

fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("SEEDS").map_or(60, |seeds| seeds.parse().unwrap())
}

fn check(workload: Workload) {
    check_with(workload, Thresholds::USUAL);
}

fn check_with(workload: Workload, thresholds: Thresholds) -> Tally {
    let mut tally = Tally::default();
    for seed in seeds() {
        println!("{workload:?}, seed {seed}");
        let mut world = World::new(workload, seed, tally, Formats::KNOWN.newest);
        world.fs.thresholds = thresholds;
        for _ in 0..4 {
            (0..250).for_each(|_| world.act());
            world.check_contents();
        }
        world.check_everything_is_freed();
        tally = world.tally;
    }
    println!("{workload:?}: {tally:?}");
    assert!(tally.commits > 0 && tally.conflicts > 0 && (tally.compactions > 0 || workload == Workload::Parents));
    tally
}

#[test]
fn all_operations_are_serializable_in_commit_order() {
    assert!(check_with(Workload::Everything, Thresholds::USUAL).changes_found > 50);
}

#[test]
fn edits_of_shared_files_are_serializable_in_commit_order() {
    check(Workload::Bytes);
}

#[test]
fn so_are_both_if_every_truncation_begins_an_era() {
    let thresholds = Thresholds { cut_extents_max: 0, ..Thresholds::USUAL };
    check_with(Workload::Everything, thresholds);
    check_with(Workload::Bytes, thresholds);
}

#[test]
fn so_are_edits_that_are_patches_wherever_their_folding_stops() {
    check_patched(Workload::Bytes, 1, Thresholds::USUAL);
}

#[test]
fn so_are_edits_of_which_only_some_begin_patches() {
    check_patched(Workload::Bytes, 2, Thresholds::LEAST);
}

#[test]
fn so_are_copies_of_patched_files() {
    check_patched(Workload::Copies, 1, Thresholds::USUAL);
    check_patched(Workload::Ranges, 1, Thresholds::USUAL);
}

#[test]
fn so_are_staged_copies_of_patched_files() {
    check_patched(Workload::Loans, 1, Thresholds::LEAST);
}

fn check_patched(workload: Workload, patched_ranges_min: usize, others: Thresholds) {
    let tally = check_with(workload, Thresholds { patched_ranges_min, ..others });
    assert!(tally.folds > 5 && tally.gatherings > 5 && tally.stale_steps > 0, "{tally:?}");
}

#[test]
fn so_are_copies_that_are_staged_while_all_else_goes_on() {
    let Tally { adopted, abandoned, .. } = check_with(Workload::Copies, Thresholds::LEAST);
    assert!(adopted > 50 && abandoned > 50, "{adopted} were adopted, and {abandoned} abandoned");
}

#[test]
fn so_are_copies_that_only_borrow_their_originals_extents() {
    for round_extents_max in [1, 3] {
        let staged = Thresholds { round_extents_max, ..Thresholds::LEAST };
        let Tally { adopted, abandoned, .. } = check_with(Workload::Loans, staged);
        assert!(adopted > 50 && abandoned > 50, "{adopted} were adopted, and {abandoned} abandoned");
    }
    check_with(Workload::Loans, Thresholds { round_extents_max: 1, ..Thresholds::USUAL });
    check_with(Workload::Everything, Thresholds::LEAST);
}

#[test]
fn so_are_copies_of_ranges() {
    check(Workload::Ranges);
    check_with(Workload::Ranges, Thresholds::LEAST);
}

#[test]
fn changes_of_permissions_are_serializable_in_commit_order() {
    check(Workload::Users);
}

#[test]
fn merged_parents_are_serializable_in_commit_order() {
    check(Workload::Parents);
}

/// The harness recounts the totals after every batch, for as far as each count has got.
#[test]
fn folders_totals_are_exact_while_all_else_goes_on() {
    const TREES: &str = "mkdirs /a/a; mkdirs /a/b; put /a/a/a 123; put /a/a/c 1; put /a/b/b 12; cp-r /a /b; \
                         ln /a/a/a /a/a/b; ln /a/a/a /b/c; ln /a/a/a /a/b/a; ln /a/a/a /b/b/c; ln /b/a/a /c; ln /c /a/c";
    let mut tally = Tally::default();
    for (seed, workload) in
        seeds().flat_map(|seed| [Workload::Everything, Workload::Users, Workload::Parents].map(|it| (seed, it)))
    {
        println!("{workload:?}, seed {seed}");
        let mut world = World::new(workload, seed, tally, Formats::KNOWN.newest);
        world.begin();
        let (step, open) = (Vec::from_iter(TREES.split(';').flat_map(parse)), &mut world.open[0]);
        open.history.push((step.clone(), Ok(world.fs.run(&mut open.txn, &step).unwrap())));
        world.commit(0);
        world.check_contents();
        world.fs.thresholds = if seed % 3 == 0 { Thresholds::USUAL } else { Thresholds::LEAST };
        for _ in 0..40 {
            world.limit_a_folder();
            (0..15).for_each(|_| world.act());
            world.compare_totals_with_a_walk();
        }
        world.check_contents();
        world.check_everything_is_freed();
        tally = world.tally;
    }
    println!("{tally:?}");
    assert!(tally.over_quota > 20 && tally.totals_compared > 200, "{tally:?}");
}

/// The harness recounts the usage after every batch, for as far as the count has got.
#[test]
fn usage_is_counted_exactly_after_an_upgrade_while_all_else_goes_on() {
    let mut acts_while_counting = 0;
    for (seed, workload) in
        seeds().flat_map(|seed| [Workload::Users, Workload::Parents, Workload::Copies].map(|it| (seed, it)))
    {
        println!("{workload:?}, seed {seed}");
        let mut world = World::new(workload, seed, Tally::default(), Format::FIRST);
        world.fs.thresholds = Thresholds::LEAST;
        (0..500).for_each(|_| world.act());
        assert_eq!(world.fs.view().quota_reports(), []);
        world.fs.draft().raise_format(Format(2));
        while world.fs.view().check_usage_is_counted(Position::NEWEST).is_err() {
            world.act();
            // The count ends only if upkeep outruns the making of files, as a namenode's does.
            if world.rng.random_ratio(1, 4) {
                world.fs.draft().do_deferred_work(world.rng.random_range(1..4));
            }
            assert!(acts_while_counting < 3000 * seeds().end, "the count does not end");
            acts_while_counting += 1;
        }
        (0..100).for_each(|_| world.act());
        world.check_contents();
        world.check_everything_is_freed();
        assert!(
            world.fs.view().quota_reports().iter().all(|report| report.usage.files == 1 && report.usage.bytes == 0)
        );
    }
    assert!(acts_while_counting > 100 * seeds().end, "{acts_while_counting}");
}

/// The other tests here would pass if everything conflicted. Every byte written here is new, so a range has changed
/// exactly if it reads differently, or if zeros that compaction stored there have been punched or cut off.
#[test]
fn a_read_conflicts_exactly_if_it_would_now_read_differently() {
    let kinds = [(false, false), (true, false), (false, true), (true, true)];
    for (seed, (fills_holes, is_patched)) in (0..200).flat_map(|seed| kinds.map(|kind| (seed, kind))) {
        let (mut rng, mut script) = (StdRng::seed_from_u64(seed), Script::new());
        let fs = &mut script.play("now create /f").fs;
        fs.thresholds.patched_ranges_min = if is_patched { 1 } else { usize::MAX };
        let (mut readers, mut removals) = (Vec::new(), Vec::new());
        for byte in 1..=40 {
            let (path, data) = ("/f".parse().unwrap(), vec![byte; rng.random_range(1..6)]);
            let edit = match rng.random_range(0..8) {
                0 => Action::Op(Op::Truncate { path, size: rng.random_range(30..60) }),
                1 => Action::Write { path, at: WriteAt::End, data },
                2 => parse(&format!("punch /f {} 4", rng.random_range(0..60))).remove(0),
                _ => Action::Write { path, at: WriteAt::Offset(rng.random_range(0..60)), data },
            };
            removals.push(match &edit {
                Action::Op(Op::Truncate { size, .. }) => *size..u64::MAX,
                Action::Op(Op::PunchHole { range, .. }) => range.clone(),
                _ => 0..0,
            });
            let mut writer = fs.begin("admin");
            fs.run(&mut writer, &[edit]).unwrap();
            fs.commit(&writer).unwrap();
            fs.decide_all();

            let mut reader = fs.begin("admin");
            let (offset, length) = (rng.random_range(0..60_u32), rng.random_range(1..8_u32));
            let read = parse(&format!("read /f {offset} {length}"));
            let seen = fs.run(&mut reader, &read);
            fs.run(&mut reader, &parse(&format!("create /{byte}"))).unwrap();
            readers.push((reader, read, seen, u64::from(offset)..u64::from(offset + length)));

            let (file, oldest_snapshot) = (fs.inode("/f"), readers[0].0.snapshot());
            let holes = if fills_holes { Holes::Fill { oldest_snapshot } } else { Holes::Keep };
            let fold = (is_patched && rng.random_ratio(1, 2)).then(|| fs.draft().begin_fold(file)).flatten();
            if let Some(fold) = fold {
                fs.decide_all();
                let gathering =
                    (fold.newest <= oldest_snapshot).then_some(Gathering { block_bytes: BLOCK_BYTES, holes });
                let step = fs.view().plan_fold(file, rng.random_range(1..8), gathering).unwrap();
                assert!(fs.fold(&step));
            } else if let Some(run) = fs.view().plan_compaction(file, 0, BLOCK_BYTES, holes).run {
                let is_folding = fs.view().patched_files(None).any(|file| file.is_folding);
                assert_eq!(fs.compact(&run, oldest_snapshot), !is_folding);
            }
            if readers.len() > 5 {
                let (reader, read, seen, range) = readers.remove(0);
                let mut fresh = fs.begin("admin");
                let met_the_end = matches!(seen.as_deref(), Ok([Seen::Bytes { end_of_file: true, .. }]));
                let unchanged = fs.run(&mut fresh, &read) == seen;
                let mut since = removals.iter().rev().take(readers.len());
                let may_lose =
                    met_the_end || fills_holes && since.any(|it| it.start < range.end && range.start < it.end);
                assert!(fs.commit(&reader).is_ok() == unchanged || (may_lose && unchanged), "seed {seed}: {read:?}");
            }
        }
    }
}
