//! What a transaction can make the coordinator hold, or the sequencer do.

use pactfs_types::op::{IfExists, Op, Removal, WriteAt};
use pactfs_types::{ErrorKind, FsPath};

use crate::harness::{Action, Filesystem};

fn path(text: &str) -> FsPath {
    text.parse().unwrap()
}

fn write(offset: u64) -> Action {
    Action::Write { path: path("/f"), at: WriteAt::Offset(offset), data: vec![1] }
}

fn read(offset: u64, length: u64) -> Op {
    Op::Locate { path: path("/f"), offset, length }
}

fn mkdir(name: &str) -> Op {
    Op::Mkdir { path: path(name), parents: true, mode: None }
}

fn commit(fs: &mut Filesystem, step: &[Action]) {
    let mut txn = fs.begin("ann");
    fs.run(&mut txn, step).unwrap();
    fs.commit(&txn).unwrap();
    fs.decide_all();
}

/// `/f` has a byte at each of the first so many multiples of ten.
fn with_scattered_file(pieces: u64) -> Filesystem {
    let mut fs = Filesystem::new();
    let create = Action::Op(Op::Create { path: path("/f"), if_exists: IfExists::Refuse, mode: None });
    commit(&mut fs, &Vec::from_iter([create].into_iter().chain((0..pieces).map(|nth| write(nth * 10)))));
    fs
}

/// Each range that is remembered is scanned at the commit, while everybody waits.
#[test]
fn what_is_read_again_is_not_remembered_again() {
    for (changed, expected) in [(705, Ok(())), (5, Err(ErrorKind::Conflict)), (450, Err(ErrorKind::Conflict))] {
        let mut fs = with_scattered_file(100);
        let mut txn = fs.begin("ann");
        txn.run(&[read(300, 100), read(800, 1), read(0, 600), mkdir("/result")]).unwrap();
        let bytes = txn.bytes();
        for round in 0..100 {
            txn.run(&[read(round, 500), read(800, 1)]).unwrap();
        }
        assert_eq!(txn.bytes(), bytes);
        commit(&mut fs, &[write(changed)]);
        assert_eq!(fs.commit(&txn).map(drop).map_err(|error| error.kind), expected);
    }
}

/// A request stays on the threads that serve everybody until it has spent its budget.
#[test]
fn a_step_pays_for_going_through_its_transactions_earlier_changes() {
    let mut fs = with_scattered_file(1);
    commit(&mut fs, &Vec::from_iter((0..1001).map(|nth| Action::Op(mkdir(&format!("/d/{nth:04}"))))));
    let mut txn = fs.begin("ann");
    fs.run(&mut txn, &Vec::from_iter((0..1000).map(|nth| write(nth * 10)))).unwrap();
    let remove = |name: &str| Op::Remove { path: path(name), what: Removal::EmptyFolder };
    txn.run(&Vec::from_iter((0..1000).map(|nth| remove(&format!("/d/{nth:04}"))))).unwrap();

    let undone = vec![Op::Truncate { path: path("/f"), size: 0 }, remove("/missing")];
    for step in [undone, vec![remove("/d")]] {
        let mut budget = 2000;
        txn.run_within(&step, &mut budget).unwrap().unwrap_err();
        assert!(budget <= 1000, "{step:?} has left {budget}");
    }
}
