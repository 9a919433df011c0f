//! The submitter can forge any task's record. None may make the scheduler panic, hang or overflow its stack.

use std::num::Wrapping;

use pactfs_client::{Aspect, EarlierRound, Files, Look};
use pactfs_types::op::{Step, StepResult};
use pactfs_types::used_rows::{BytesVersion, NameRow, Occupant, ReadRow, UsedRows};
use pactfs_types::{Error, FsPath, InodeId, Position, Result, TxnId};
use rand::prelude::*;

use super::digests::{Ask, Thing};
use super::released::{Converter, Heed, Left, Sighting};
use super::{Commit, Ending, History, Reads, Settled, TaskRows};

/// A filesystem that has nothing.
struct Empty;

impl Ask for Empty {
    async fn ask(&self, steps: Vec<Step>) -> Result<Vec<StepResult>> {
        Ok(steps.iter().map(|_| Err(Error::not_found("there is nothing"))).collect())
    }
}

fn inode(index: u32) -> InodeId {
    if index == 0 { InodeId::ROOT } else { InodeId { txn: TxnId { seq: 1, ..TxnId::default() }, index } }
}

fn add(history: &mut History, position: u64, used: UsedRows, pinned: Vec<(Position, ReadRow)>) {
    let txn = TxnId { seq: position, ..TxnId::default() };
    let commit = Commit { txn, position: Position(position), kept: FsPath::root() };
    history.add((TaskRows::Listed { used: Box::new(used), pinned }, Reads::default()), Some(commit));
}

async fn settle(history: History, output: Option<&FsPath>) -> Settled {
    // Only rows that are in a file, or of release 0.1.0, would be looked up.
    let (job, unused) = (crate::job::JobId(crate::job::Term(1), 1), Files::join("unused"));
    let mut rows = history.fold(job, &unused, &Empty, vec![EarlierRound::default()]).await.unwrap();
    rows.settle(&Empty, &Empty, Ending { output, pinned_at: Position(0), accepted: &[] }).await.unwrap()
}

fn several<T>(rng: &mut StdRng, draw: impl Fn(&mut StdRng) -> T) -> Vec<T> {
    (0..rng.random_range(0..5)).map(|_| draw(rng)).collect()
}

fn any_position(rng: &mut StdRng) -> Position {
    Position(*[0, 1, 2, 3, u64::MAX].choose(rng).unwrap())
}

fn any_name(rng: &mut StdRng) -> NameRow {
    let (changed, changed_before_job) = (any_position(rng), any_position(rng));
    let version = BytesVersion { changed, changed_by: inode(1).txn, changed_before_job };
    let [folder, other] = [(); 2].map(|()| inode(rng.random_range(0..4)));
    let occupants = [Occupant::Nothing, Occupant::Folder(other), Occupant::File(other, version), Occupant::Link(1)];
    let name = ["a", "a", "é", "", "..", "a/é", ".pactfs"].choose(rng).unwrap().to_string();
    NameRow { folder, name, occupant: *occupants.choose(rng).unwrap() }
}

fn any_row(rng: &mut StdRng) -> ReadRow {
    let (row, sum) = (any_name(rng), rng.random_range(0..2));
    match rng.random_range(0..6) {
        0 => ReadRow::Listing(row.folder, sum),
        1 => ReadRow::Note(row.folder, sum),
        2 => ReadRow::Passed(row),
        _ => ReadRow::Name(row),
    }
}

fn any_path(rng: &mut StdRng) -> FsPath {
    format!("/{}", several(rng, |rng| *["a", "é"].choose(rng).unwrap()).join("/")).parse().unwrap()
}

#[tokio::test]
async fn rows_that_make_no_sense_are_settled_and_compared() {
    let mut stale = 0;
    for seed in 0..3000 {
        let (rng, mut history) = (&mut StdRng::seed_from_u64(seed), History::default());
        for _ in 0..rng.random_range(1..4) {
            let (read, names_written, parents_made) =
                (several(rng, any_row), several(rng, any_name), several(rng, any_name));
            let pinned = several(rng, |rng| (any_position(rng), any_row(rng)));
            let used = UsedRows { read, names_written, parents_made, ..UsedRows::default() };
            add(&mut history, any_position(rng).0, used, pinned);
        }
        history.accept(several(rng, |rng| (any_position(rng), any_row(rng))));
        let output = rng.random_bool(0.5).then(|| any_path(rng));
        stale += settle(history, output.as_ref()).await.compare(&Empty, &[]).await.unwrap().iter().count();
    }
    assert!(stale > 1000, "{stale}");
}

#[tokio::test]
async fn records_of_the_first_release_that_make_no_sense_are_converted() {
    let any_sighting = |rng: &mut StdRng| {
        let (path, thing) = (any_path(rng), Thing::from(any_name(rng).occupant));
        let aspect = *[Aspect::Name, Aspect::Target, Aspect::Names, Aspect::Tree].choose(rng).unwrap();
        Into::into(match rng.random_range(0..5) {
            0 => Sighting::Listing(path, aspect, Wrapping(1)),
            1 => Sighting::Removed(path, inode(1)),
            2 => Sighting::Other(Look::At(path, aspect), Wrapping(1)),
            _ => Sighting::Name(path, thing, *[Heed::Passed, Heed::Missed].choose(rng).unwrap()),
        })
    };
    for seed in 0..1000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let left = several(rng, |rng| (any_path(rng), Left::Moved(any_path(rng)))).into_iter().collect();
        let reads =
            Reads { seen: several(rng, any_sighting), pinned: several(rng, any_sighting), left, ..Reads::default() };
        let task = Converter::default().convert(&reads, &Empty).await.unwrap().unwrap();
        assert!(task.is_partial || reads.left.is_empty());
    }
}

/// One task makes a chain of parents. Another has found other folders there, and the topmost comes last in its record.
#[tokio::test]
async fn a_deep_chain_of_merged_folders_takes_no_stack() {
    const DEPTH: u32 = 50_000;
    let chain = |first: u32| {
        (0..DEPTH).map(move |depth| NameRow {
            folder: inode(if depth == 0 { 0 } else { first + depth - 1 }),
            name: "a".repeat(250),
            occupant: Occupant::Folder(inode(first + depth)),
        })
    };
    let mut history = History::default();
    add(&mut history, 2, UsedRows { parents_made: chain(1).collect(), ..UsedRows::default() }, Vec::new());
    let read = chain(1 + DEPTH).rev().map(ReadRow::Name).collect();
    add(&mut history, 3, UsedRows { read, ..UsedRows::default() }, Vec::new());
    assert!(settle(history, None).await.compare(&Empty, &[]).await.unwrap().unwrap().contains("too deep"));
}

/// It becomes the job's error, which goes into every answer that lists the job.
#[tokio::test]
async fn a_huge_name_of_a_snapshot_is_not_quoted_whole() {
    let mut history = History::default();
    add(&mut history, 1, UsedRows::default(), vec![(Position(0), ReadRow::Snapshots(Some("x".repeat(1 << 20)), 1))]);
    let why = settle(history, None).await.compare(&Empty, &[]).await.unwrap().unwrap();
    assert!(why.starts_with("the snapshot xxx") && why.len() < 1000, "{why:.300}");
}
