//! A coordinator with no network: it runs transactions, decides batches when told to, and keeps blocks in a map.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use pactfs_namespace::{
    Copies, DecidedRows, Draft, ExtentRun, FoldStep, Garbage, Gathering, NewBlock, ReadView, Sequencer, Snapshot,
    Thresholds, Transaction, recount,
};
use pactfs_store::{Store, Superseded};
use pactfs_types::batch::Batch;
use pactfs_types::op::{Answer, Kind, Located, Op, Piece, Stat, WriteAt, Xattrs};
use pactfs_types::{BlockId, CopyId, ErrorKind, FilesystemId, FsPath, InodeId, NodeName, Position, Result};
use pactfs_types::{Format, Formats, SessionId, TxnId, User};

pub const BLOCK_BYTES: u32 = 1 << 20;

/// An operation, except that a write carries its bytes.
#[derive(Clone, Debug)]
pub enum Action {
    Op(Op),
    Write { path: FsPath, at: WriteAt, data: Vec<u8> },
}

/// An answer, without what is advisory or depends on where bytes are stored.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Seen {
    Done,
    Stat(Described),
    Listing { entries: Vec<(String, Kind, Option<Described>)>, more: bool },
    Bytes { data: Vec<u8>, end_of_file: bool },
    Note(Vec<u8>),
    Xattrs(Xattrs),
    Snapshots(Vec<String>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Described {
    pub kind: Kind,
    pub size: u64,
    pub mode: u16,
    pub owner: String,
    pub copies: u8,
}

impl From<Stat> for Described {
    fn from(Stat { kind, size, mode, owner, copies, .. }: Stat) -> Self {
        Self { kind, size, mode, owner, copies }
    }
}

pub type Outcome = Result<Vec<Seen>, ErrorKind>;

pub fn datanode(number: u32) -> NodeName {
    format!("dn{number}").parse().unwrap()
}

pub fn copies(count: u32) -> Copies {
    (0..count).map(|number| (datanode(number), 7)).collect()
}

pub struct Filesystem {
    pub store: Store,
    sequencer: Sequencer,
    in_flight: VecDeque<(Position, Batch)>,
    /// The bytes of every block ever stored.
    stored: BTreeMap<BlockId, Vec<u8>>,
    transactions: u64,
    now_ns: i64,
    pub thresholds: Thresholds,
}

impl Filesystem {
    pub fn new() -> Self {
        Self::in_format(Formats::KNOWN.newest)
    }

    pub fn in_format(format: Format) -> Self {
        let store = Store::in_memory();
        let sequencer = Sequencer::new(store.clone());
        let mut fs = Self {
            store,
            sequencer,
            in_flight: VecDeque::new(),
            stored: BTreeMap::new(),
            transactions: 0,
            now_ns: 0,
            thresholds: Thresholds::USUAL,
        };
        fs.draft().raise_format(format);
        fs.draft().format(FilesystemId(1), 3);
        fs.decide_all();
        fs
    }

    pub fn view(&self) -> ReadView<'_> {
        ReadView::newest(&self.store)
    }

    pub fn draft(&mut self) -> &mut Draft {
        self.now_ns += 1;
        let draft = self.sequencer.draft(self.now_ns);
        draft.thresholds = self.thresholds;
        draft
    }

    pub fn decided_rows(&self) -> DecidedRows {
        self.sequencer.decided_rows()
    }

    pub fn next_id(&mut self) -> TxnId {
        self.transactions += 1;
        TxnId { session: SessionId(1), seq: self.transactions }
    }

    /// `admin` is a superuser, and users whose names start alike share a group.
    pub fn begin_at(&mut self, user: &str, snapshot: Position) -> Transaction {
        let user = User { name: user.into(), groups: vec![user[..1].into()], superuser: user == "admin" };
        Transaction::new(self.next_id(), Arc::new(user), Snapshot::new(self.store.clone(), snapshot), self.now_ns)
            .with_thresholds(self.thresholds)
    }

    pub fn begin(&mut self, user: &str) -> Transaction {
        self.begin_at(user, self.store.applied())
    }

    pub fn run(&mut self, txn: &mut Transaction, step: &[Action]) -> Outcome {
        let ops: Vec<Op> = step.iter().map(|action| self.store_bytes(txn.id(), action)).collect();
        let answers = txn.run(&ops).map_err(|error| error.kind)?;
        Ok(ops.iter().zip(answers).map(|(op, answer)| self.see(txn.id(), op, answer)).collect())
    }

    /// Stores the first block of a transaction.
    pub fn store_block(&mut self, txn: TxnId, bytes: Vec<u8>) {
        self.stored.insert(BlockId { txn, index: 0 }, bytes);
    }

    /// Every other write shares a block with the one before, as a client's small writes do.
    fn store_bytes(&mut self, txn: TxnId, action: &Action) -> Op {
        let (path, at, data) = match action {
            Action::Op(op) => return op.clone(),
            Action::Write { path, at, data } => (path.clone(), *at, data),
        };
        let last = self.stored.range(BlockId { txn, index: 0 }..BlockId { txn, index: u32::MAX }).next_back();
        let block_index = last.map_or(0, |(id, bytes)| id.index + u32::from(bytes.len() % 2 == 0));
        let block = self.stored.entry(BlockId { txn, index: block_index }).or_default();
        let piece = Piece { block_index, offset: block.len() as u32, bytes: data.len() as u32 };
        block.extend(data);
        Op::Write { path, at, pieces: vec![piece] }
    }

    fn see(&self, txn: TxnId, op: &Op, answer: Answer) -> Seen {
        match (answer, op) {
            (Answer::Done, _) => Seen::Done,
            (Answer::Stat(stat), _) => Seen::Stat(stat.into()),
            (Answer::Listing(listing), _) => Seen::Listing {
                entries: listing.entries.into_iter().map(|e| (e.name, e.kind, e.stat.map(Into::into))).collect(),
                more: listing.more,
            },
            (Answer::Located(located), Op::Locate { offset, .. }) => {
                Seen::Bytes { data: self.fetch(txn, *offset, &located), end_of_file: located.end_of_file }
            }
            (Answer::Located(_) | Answer::Path(_) | Answer::Map(_) | Answer::Rows(_), _) => unreachable!(),
            (Answer::Schedules(_) | Answer::Changed(_) | Answer::Time(_), _) => unreachable!(),
            (Answer::Totals(totals), _) => Seen::Note(
                totals.map_or("unknown".into(), |it| format!("{} {} {}", it.bytes, it.files, it.folders).into()),
            ),
            (Answer::FolderQuotas(reports), _) => {
                let told = reports.iter().map(|it| format!("{}:{}:{}", it.path, it.usage.bytes, it.usage.files));
                Seen::Note(Vec::from_iter(told).join(" ").into())
            }
            (Answer::Paths(paths), _) => {
                Seen::Note(Vec::from_iter(paths.iter().map(|it| it.as_str())).join(" ").into())
            }
            (Answer::Note(note), _) => Seen::Note(note.to_vec()),
            (Answer::Xattrs(xattrs), _) => Seen::Xattrs(xattrs),
            (Answer::Snapshots(pins), _) => Seen::Snapshots(pins.into_iter().map(|pin| pin.name).collect()),
        }
    }

    fn fetch(&self, txn: TxnId, offset: u64, located: &Located) -> Vec<u8> {
        let mut data = vec![0; (located.end - offset) as usize];
        for extent in &located.extents {
            let block = &located.blocks[extent.block as usize];
            assert!(block.id.txn == txn || block.datanodes.len() >= 2, "{block:?} has lost its copies");
            let bytes = &self.stored[&block.id][extent.block_offset as usize..][..extent.bytes as usize];
            data[(extent.file_offset - offset) as usize..][..bytes.len()].copy_from_slice(bytes);
        }
        data
    }

    /// Commits into the open batch. Each block is declared `padding` bytes longer than what was written to it.
    pub fn commit_padded(&mut self, txn: &Transaction, padding: u32) -> Result<()> {
        let (blocks, before) = (self.blocks_of(txn, padding), self.draft().bytes());
        let result = self.draft().commit(txn, &blocks);
        assert!(result.is_ok() || self.draft().bytes() == before, "a commit that failed left writes");
        self.draft().count_awaited_trees();
        result
    }

    pub fn prepare(&mut self, txn: &mut Transaction, padding: u32) {
        txn.prepare(&self.decided_rows(), &self.blocks_of(txn, padding), self.now_ns);
    }

    fn blocks_of(&self, txn: &Transaction, padding: u32) -> Vec<NewBlock> {
        (txn.blocks_named().into_iter())
            .map(|named| {
                let bytes = self.stored[&BlockId { txn: txn.id(), index: named.index }].len() as u32;
                assert!(named.bytes_used <= bytes);
                NewBlock {
                    index: named.index,
                    bytes: bytes + padding,
                    checksum: Default::default(),
                    copies: copies(named.copies.into()),
                }
            })
            .collect()
    }

    pub fn commit(&mut self, txn: &Transaction) -> Result<()> {
        self.commit_padded(txn, 0)
    }

    pub fn seal(&mut self) -> Option<Position> {
        let (position, batch) = self.sequencer.seal()?;
        self.in_flight.push_back((position, batch));
        Some(position)
    }

    /// Applies the oldest batch in flight, and checks every count and index.
    pub fn decide_one(&mut self) -> bool {
        let Some((position, batch)) = self.in_flight.pop_front() else { return false };
        self.store.apply(position, &batch);
        self.sequencer.decided(position);
        recount(&self.store).unwrap_or_else(|difference| panic!("after batch {position}: {difference}"));
        true
    }

    pub fn decide_all(&mut self) {
        self.seal();
        while self.decide_one() {}
    }

    /// A new coordinator takes over. Batches that are not decided are lost.
    pub fn fail_over(&mut self) {
        self.in_flight.clear();
        self.sequencer = Sequencer::new(self.store.clone());
    }

    /// The versions that neither a named pin nor one of `snapshots` can see.
    pub fn unseen_versions(&mut self, snapshots: &[Position]) -> Vec<Superseded> {
        let pins: Vec<_> = self.draft().view().named_pins().map(|pin| pin.position).chain(snapshots.to_vec()).collect();
        let mut versions = self.store.superseded(None, Position::NEWEST, usize::MAX);
        versions.retain(|version| !pins.iter().any(|pin| (version.from..version.until).contains(pin)));
        versions
    }

    /// Does all the background work that the given open snapshots allow.
    pub fn tidy(&mut self, snapshots: &[Position]) {
        self.draft().do_deferred_work(usize::MAX);
        self.decide_all();
        let garbage = Garbage::new(self.store.applied(), self.unseen_versions(snapshots));
        assert!(self.draft().forget(garbage));
        self.decide_all();
    }

    /// Plays the datanodes: deletes every doomed copy, and returns how many there were.
    pub fn delete_doomed(&mut self) -> usize {
        let on = |node| self.view().doomed_on(node, None).map(move |copy| (node, copy));
        let doomed: Vec<(NodeName, CopyId)> = (0..8).map(datanode).flat_map(on).collect();
        doomed.iter().for_each(|&(node, copy)| self.draft().clear_doomed(node, copy));
        doomed.len()
    }

    /// Plays the block manager: stores a run's bytes as one block, and asks for the swap.
    pub fn compact(&mut self, run: &ExtentRun, oldest_snapshot: Position) -> bool {
        let (txn, block) = self.gather(run);
        self.draft().compact(run, txn, &block, oldest_snapshot)
    }

    /// The same for a step of folding.
    pub fn fold(&mut self, step: &FoldStep) -> bool {
        let stored = step.gathered().map(|run| self.gather(run));
        self.draft().fold(step, stored.as_ref().map(|(txn, block)| (*txn, block)))
    }

    /// Folds all of a file's patches, and returns the steps that it took.
    pub fn fold_all(&mut self, file: InodeId, rows: usize, gathering: Option<Gathering>) -> Vec<FoldStep> {
        self.draft().begin_fold(file);
        let steps = std::iter::from_fn(|| {
            self.decide_all();
            self.view().plan_fold(file, rows, gathering).inspect(|step| assert!(self.fold(step)))
        });
        steps.collect()
    }

    fn gather(&mut self, run: &ExtentRun) -> (TxnId, NewBlock) {
        let txn = self.next_id();
        let bytes = run.extents().zip(run.zeros_after()).flat_map(|(e, zeros)| {
            [&self.stored[&e.block][e.block_offset as usize..][..e.bytes as usize], &vec![0; zeros as usize]].concat()
        });
        self.store_block(txn, bytes.collect());
        let block = NewBlock {
            index: 0,
            bytes: run.bytes(),
            checksum: Default::default(),
            copies: copies(run.copies_wanted().into()),
        };
        (txn, block)
    }

    pub fn stat(&mut self, path: &str) -> Result<Stat> {
        match self.begin("admin").run(&[Op::Stat { path: path.parse()?, follow: true }])?.remove(0) {
            Answer::Stat(stat) => Ok(stat),
            other => panic!("{other:?}"),
        }
    }

    pub fn inode(&mut self, path: &str) -> InodeId {
        self.stat(path).unwrap().inode
    }
}
