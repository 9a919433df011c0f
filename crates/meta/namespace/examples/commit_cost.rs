//! What one operation costs the thread that runs it, the sequencer's thread, and the thread that applies batches.
//!
//! Run with `cargo run --release -p pactfs-namespace --example commit_cost [FORMAT]`. Everything happens on one thread, over a
//! store on disk: up to 512 transactions a batch, each on a snapshot two batches old, with no network and no log.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pactfs_namespace::{NewBlock, Sequencer, Snapshot, Transaction};
use pactfs_store::Store;
use pactfs_types::batch::Batch;
use pactfs_types::op::{IfExists, Op, Piece, WriteAt};
use pactfs_types::{FilesystemId, Format, Formats, FsPath, Position, SessionId, TxnId, User};

const CALLERS: u64 = 512;
const OPERATIONS: u64 = 400 * CALLERS;
const PATCHES: u64 = 16_384;
const PATCHED_FILES: u64 = 8;
const CELL_BYTES: u64 = 8 << 10;
const BATCHES_IN_FLIGHT: usize = 2;
const FLUSH_BYTES: u64 = 64 << 20;

struct Coordinator {
    store: Store,
    sequencer: Sequencer,
    in_flight: VecDeque<(Position, Batch)>,
    user: Arc<User>,
    transactions: u64,
}

/// The time spent running, sequencing, applying and flushing.
#[derive(Default)]
struct Costs([Duration; 4]);

impl Costs {
    fn time<T>(&mut self, stage: usize, work: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = work();
        self.0[stage] += start.elapsed();
        result
    }

    fn print(&self, name: &str, transactions: u64) {
        let [run, sequence, apply, flush] = self.0.map(|cost| cost.as_secs_f64() * 1e6 / transactions as f64);
        println!("{name:<28}{run:>8.2}{sequence:>12.2}{apply:>8.2}{flush:>8.2}");
    }
}

impl Coordinator {
    fn commit_batch(&mut self, steps: impl Iterator<Item = Vec<Op>>, costs: &mut Costs) {
        let mut prepared = Vec::new();
        for step in steps {
            self.transactions += 1;
            let id = TxnId { session: SessionId(1), seq: self.transactions };
            let mut txn =
                Transaction::new(id, self.user.clone(), Snapshot::new(self.store.clone(), self.store.applied()), 0);
            costs.time(0, || txn.run(&step)).expect("the step is sound");
            let blocks = Vec::from_iter(txn.blocks_named().into_iter().map(|named| {
                let copies = ["dn1", "dn2", "dn3"].map(|name| (name.parse().expect("a plain name"), 1)).into();
                NewBlock { index: named.index, bytes: named.bytes_used, checksum: Default::default(), copies }
            }));
            prepared.push((txn, blocks));
        }
        self.in_flight.extend(costs.time(1, || {
            for (txn, blocks) in prepared {
                self.sequencer.draft(0).commit(&txn, &blocks).expect("the steps are independent");
            }
            self.sequencer.seal()
        }));
        self.decide(BATCHES_IN_FLIGHT, costs);
    }

    fn decide(&mut self, leave: usize, costs: &mut Costs) {
        for (position, batch) in self.in_flight.drain(..self.in_flight.len().saturating_sub(leave)) {
            costs.time(2, || self.store.apply(position, &batch));
            costs.time(1, || self.sequencer.decided(position));
        }
        if self.store.unflushed_bytes() > FLUSH_BYTES {
            costs.time(3, || self.store.flush()).expect("the disk works");
        }
    }

    fn commit_all(&mut self, count: u64, step: impl Fn(u64) -> Vec<Op>) -> Costs {
        let mut costs = Costs::default();
        for first in (0..count).step_by(CALLERS as usize) {
            self.commit_batch((first..count.min(first + CALLERS)).map(&step), &mut costs);
        }
        self.decide(0, &mut costs);
        costs
    }

    fn measure(&mut self, name: &str, step: impl Fn(u64) -> Vec<Op>) {
        self.commit_all(OPERATIONS, step).print(name, OPERATIONS);
    }
}

fn main() -> std::io::Result<()> {
    let folder = tempfile::tempdir()?;
    let store = Store::open(folder.path())?;
    let mut sequencer = Sequencer::new(store.clone());
    let format = std::env::args().nth(1).map(|text| Format(text.parse().expect("give a format's number")));
    sequencer.draft(0).raise_format(format.unwrap_or(Formats::KNOWN.newest));
    sequencer.draft(0).format(FilesystemId(1), 3);
    let (position, batch) = sequencer.seal().expect("formatting writes rows");
    store.apply(position, &batch);
    let user = Arc::new(User { name: "ann".into(), groups: Vec::new(), superuser: false });
    let mut coordinator = Coordinator { store, sequencer, in_flight: VecDeque::new(), user, transactions: 0 };

    let path = |text: String| text.parse::<FsPath>().expect("a plain path");
    let mkdir = |text| vec![Op::Mkdir { path: path(text), parents: false, mode: None }];
    let create = |text| Op::Create { path: path(text), if_exists: IfExists::Keep, mode: None };
    let write = |text, offset, bytes| {
        let pieces = vec![Piece { block_index: 0, offset: 0, bytes }];
        Op::Write { path: path(text), at: WriteAt::Offset(offset), pieces }
    };
    coordinator.commit_all(1, |_| mkdir("/data".into()));
    coordinator.commit_all(CALLERS, |n| mkdir(format!("/data/{n}")));
    coordinator.commit_all(1, |_| vec![create("/data/shared".into())]);

    println!("{:<28}{:>8}{:>12}{:>8}{:>8}", "microseconds", "run", "sequence", "apply", "flush");
    for (layout, folders) in [("one folder", 1), ("512 folders", CALLERS)] {
        let file = |kind: &str, n: u64| format!("/data/{}/{kind}-{folders}-{n}", n % folders);
        coordinator.measure(&format!("create, {layout}"), |n| vec![create(file("made", n))]);
        coordinator.measure(&format!("rename, {layout}"), |n| {
            vec![Op::Rename { from: path(file("made", n)), to: path(file("moved", n)), replace: true }]
        });
    }
    let file = |n: u64| format!("/data/{}/data-{n}", n % CALLERS);
    coordinator.measure("create with one block", |n| vec![create(file(n)), write(file(n), 0, 65536)]);
    let scattered = |n: u64| n.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 34;
    coordinator.measure("4 KiB write, one 1 GiB file", |n| vec![write("/data/shared".into(), scattered(n), 4096)]);

    // As the night's patch tasks on 500 machines do, each in cells of its own.
    let file = |n: u64| format!("/data/depth-{}", n % PATCHED_FILES);
    let (mut costs, cells) = (Costs::default(), PATCHES / PATCHED_FILES * 32);
    coordinator.commit_all(PATCHED_FILES, |n| vec![create(file(n))]);
    coordinator.commit_all(PATCHED_FILES * ((cells * CELL_BYTES) >> 20), |n| {
        vec![write(file(n), (n / PATCHED_FILES) << 20, 1 << 20)]
    });
    let patch = |n: u64| {
        let offsets = (0..32).map(|nth| (n / PATCHED_FILES * 32 + nth) * 40_503 % cells * CELL_BYTES + 1000);
        let read =
            |offset| Op::HasRead { path: path(file(n)), ranges: std::iter::once(offset..offset + 4096).collect() };
        offsets.flat_map(|offset| [read(offset), write(file(n), offset, 4096)]).collect()
    };
    for first in (0..PATCHES).step_by(32) {
        coordinator.commit_batch((first..first + 32).map(patch), &mut costs);
    }
    costs.print("32 ranges read and written", PATCHES);
    Ok(())
}
