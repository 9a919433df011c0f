//! Work that grows far faster than the transaction that asks for it, on threads for which everybody waits.

use std::time::Duration;

use pactfs_namespace::{Thresholds, Transaction};
use pactfs_types::ErrorKind;
use pactfs_types::op::Op;
use rustix::time::{ClockId, clock_gettime};

use crate::harness::Filesystem;
use crate::script::{Script, parse};

const KEEP: &str = "/.pactfs/removed/ann";

fn with_keep() -> Filesystem {
    let mut script = Script::new();
    script.play(&format!("now mkdirs {KEEP} 700; chown {KEEP} ann"));
    script.fs
}

fn begin(fs: &mut Filesystem, steps: impl IntoIterator<Item = String>) -> Transaction {
    let mut txn = fs.begin("ann");
    for step in steps {
        fs.run(&mut txn, &Vec::from_iter(step.split(';').flat_map(parse))).unwrap();
    }
    txn
}

fn commit(fs: &mut Filesystem, steps: impl IntoIterator<Item = String>) {
    let txn = begin(fs, steps);
    fs.commit(&txn).unwrap();
    fs.decide_all();
}

/// Measures this thread's CPU time, so that a busy machine hardly matters.
fn time_of(work: impl FnOnce()) -> Duration {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let before = now();
    work();
    now() - before
}

fn ops(step: &str) -> Vec<Op> {
    let op = |action| if let crate::harness::Action::Op(op) = action { op } else { unreachable!() };
    step.split(';').flat_map(parse).map(op).collect()
}

#[test]
fn ruling_out_other_links_costs_a_commit_little_more_than_the_removals() {
    let [plain, checked] = [false, true].map(|checks| {
        let (mut fs, files) = (with_keep(), 0..60_000);
        commit(&mut fs, files.clone().map(|nth| format!("create /{nth}; ln /{nth} {KEEP}/{nth}")));
        let check = |nth| if checks { format!("last-link /{nth};") } else { String::new() };
        let txn = begin(&mut fs, files.map(|nth| format!("{} rm /{nth}", check(nth))));
        time_of(|| fs.commit(&txn).unwrap())
    });
    assert!(checked < 4 * plain, "{checked:?} against {plain:?}");
}

#[test]
fn checking_links_pays_for_their_targets_and_takes_no_folder_longer_than_a_path() {
    let mut fs = with_keep();
    let mut txn = begin(&mut fs, (0..100).map(|nth| format!("ln-s {} /{nth}", "/".repeat(4000))));
    let lasting = |folder: &str| {
        [Op::ExpectLasting {
            unpublished: "/out".parse().unwrap(),
            replaced: None,
            transient: vec![folder.to_owned(); 16],
        }]
    };
    assert_eq!(txn.run(&lasting(&format!("{}x", "/".repeat(5000)))).unwrap_err().kind, ErrorKind::Invalid);
    assert!(txn.run_within(&lasting("/x"), &mut 5000).is_none());
    txn.run(&lasting("/x")).unwrap();
}

/// A step that is refused can be sent again and again.
#[test]
fn a_refused_move_pays_for_the_new_folder_that_it_has_gone_through() {
    let mut fs = with_keep();
    commit(&mut fs, ["create /old".to_owned()]);
    let files = (0..2000).map(|nth| format!("create /new/{nth}"));
    let mut txn = begin(&mut fs, ["mkdir /new; mv /old /new/old".to_owned()].into_iter().chain(files));
    let step = ops(&format!("mv /new {KEEP}/new"));
    assert!(txn.run_within(&step, &mut 1000).is_none());
    assert_eq!(txn.run(&step).unwrap_err().kind, ErrorKind::Denied);
}

#[test]
fn bringing_back_a_large_folder_stops_when_its_budget_is_spent() {
    let mut fs = with_keep();
    commit(&mut fs, [format!("mkdir {KEEP}/d")]);
    commit(&mut fs, (0..60_000).map(|nth| format!("create {KEEP}/d/{nth}")));
    let (mut txn, step) = (fs.begin("ann"), ops(&format!("mv {KEEP}/d /d")));
    let brief = time_of(|| (0..20).for_each(|_| assert!(txn.run_within(&step, &mut 100).is_none())));
    let whole = time_of(|| drop(txn.run(&step).unwrap()));
    assert!(brief < 4 * whole, "{brief:?} for 20 tries against {whole:?}");
}

/// Gives each file a byte at the start and one at `FAR`, and between them so many eras with nothing in them.
fn with_eras(files: usize, eras: usize) -> Filesystem {
    let mut fs = Filesystem::new();
    fs.thresholds = Thresholds::LEAST;
    for era in 0..eras {
        commit(&mut fs, (0..files).map(|nth| format!("write /{nth} {FAR} x")));
        commit(&mut fs, (0..files).map(|nth| format!("truncate /{nth} {}", FAR - 100 + era)));
        fs.tidy(&[]);
    }
    fs.thresholds = Thresholds::USUAL;
    commit(&mut fs, (0..files).map(|nth| format!("write /{nth} {FAR} x")));
    fs
}

const FAR: usize = 1 << 20;

#[test]
fn empty_eras_are_not_searched_again_for_each_range_of_a_commit() {
    let [one, many] = [1, 64].map(|eras| {
        let mut fs = with_eras(1, eras);
        let txn = begin(&mut fs, (0..20_000).map(|nth| format!("read /0 {} 1; write /0 {} x", nth * 4, nth * 4 + 2)));
        commit(&mut fs, ["append /0 x".to_owned()]);
        time_of(|| fs.commit(&txn).unwrap())
    });
    assert!(many < 4 * one, "{many:?} against {one:?}");
}

/// Every commit that meets a file goes through its eras, and one that empties it queues a chore for each.
#[test]
fn small_files_gain_few_eras_by_being_cut_together_with_a_large_one() {
    let (mut fs, files) = (Filesystem::new(), 0..10);
    fs.thresholds = Thresholds { cut_extents_max: 4, ..Thresholds::USUAL };
    commit(&mut fs, ["create /large".to_owned()]);
    for size in (1..20).chain([0]) {
        let pieces = (0..5).map(|nth| format!("write /large {} x", 2 * nth));
        commit(&mut fs, pieces.chain(files.clone().map(|nth| format!("write /{nth} 100 x"))));
        let before = fs.view().counters().work_queued;
        let cuts = files.clone().map(|nth| format!("truncate /{nth} {size}"));
        commit(&mut fs, cuts.chain(["truncate /large 0".to_owned()]));
        let actions = fs.view().counters().work_queued - before;
        assert!(actions <= 3 * 11, "{actions} chores");
    }
}
