//! A block manager, its log and its datanodes. Datanodes are given as `name@rack/host`, and lists of them as words.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use pactfs_block_manager::{Authentic, BlockManager, Config, Setup};
use pactfs_host::Host;
use pactfs_namespace::{NewBlock, ReadView, Snapshot, Transaction};
use pactfs_store::Store;
use pactfs_types::block_manager::{Location, News, Orders, Report, Request, Response};
use pactfs_types::config::Layout;
use pactfs_types::coordinator::Refusal;
use pactfs_types::op::{AttributeChange, IfExists, Op, Piece, WriteAt};
use pactfs_types::ticket::{Key, Receipt};
use pactfs_types::{BlockId, CopyId, FilesystemId, FsPath, Identity, NodeName, Reign, Role, SessionId, TxnId};

use crate::datanode::{ALL_CHUNKS, BLOCK_BYTES, CHECKSUM, Datanode};
use crate::log::Log;

pub const MASTER: Key = Key([3; 32]);
const FILESYSTEM: FilesystemId = FilesystemId(1);
const LAYOUT: Layout = Layout { block_bytes: BLOCK_BYTES, copies: 3 };
const TICK: Duration = Duration::from_millis(1);
const NEVER: Duration = Duration::from_secs(1 << 20);
const ROUNDS_MAX: u32 = 5000;

pub fn name(word: &str) -> NodeName {
    word.parse().unwrap()
}

pub struct Rig {
    pub block_manager: Arc<BlockManager>,
    pub log: Arc<Log>,
    /// Takes effect at the next failover.
    pub config: Config,
    /// Each block that a datanode has fetched, in order.
    pub fetched: Vec<BlockId>,
    datanodes: BTreeMap<String, Datanode>,
    reign: Reign,
    transactions: u64,
}

impl Rig {
    pub async fn start(words: &str) -> Self {
        let log = Arc::new(Log::new(Store::in_memory()));
        log.write(None, |draft| draft.format(FILESYSTEM, LAYOUT.copies));
        let config = Config {
            tick: TICK,
            heartbeat: 5 * TICK,
            silence_max: NEVER,
            grace: NEVER,
            page: 4,
            inventory_gap: NEVER,
            straggler_wait: Duration::ZERO,
            fetch_bytes_per_second: u64::MAX,
            fetch_retry: TICK,
            ..Config::default()
        };
        let datanode = |word: &str| {
            let [name, rack, host] = word.split(['@', '/']).collect::<Vec<_>>()[..] else { panic!("bad {word}") };
            (name.into(), Datanode::new(Location { addr: name.into(), host: host.into(), rack: rack.into() }))
        };
        let (datanodes, reign) = (words.split(' ').map(datanode).collect(), Reign(1 << 40));
        let block_manager = Self::block_manager(&log, reign, &config);
        let mut rig = Self { block_manager, log, config, fetched: Vec::new(), datanodes, reign, transactions: 0 };
        rig.rounds(3).await;
        rig
    }

    fn block_manager(log: &Arc<Log>, reign: Reign, config: &Config) -> Arc<BlockManager> {
        let setup = Setup { store: log.store.clone(), key: MASTER, reign, filesystem: FILESYSTEM, layout: LAYOUT };
        Arc::new(BlockManager::start(Host::current(), setup, log.clone(), config.clone()))
    }

    /// With the newest format in force.
    pub async fn finalized(words: &str, adjust: impl FnOnce(&mut Config)) -> Self {
        let mut rig = Self::start(words).await;
        rig.log.write(None, |draft| draft.raise_format(pactfs_types::Formats::KNOWN.newest));
        adjust(&mut rig.config);
        rig.fail_over();
        rig.rounds(3).await;
        rig
    }

    pub fn fail_over(&mut self) {
        self.reign.0 += 1;
        self.block_manager = Self::block_manager(&self.log, self.reign, &self.config);
    }

    pub fn datanode(&mut self, datanode: &str) -> &mut Datanode {
        self.datanodes.get_mut(datanode).unwrap()
    }

    pub async fn stop(&mut self, datanode: &str) {
        self.datanode(datanode).running = None;
        while self.block_manager.datanodes().iter().any(|info| info.name == name(datanode) && info.live) {
            self.pause().await;
        }
    }

    pub fn restart(&mut self, datanode: &str) {
        self.datanode(datanode).restart();
    }

    pub fn restart_in_rack(&mut self, datanode: &str, rack: &str) {
        self.datanode(datanode).location.rack = rack.into();
        self.restart(datanode);
    }

    pub fn set_write_time(&mut self, datanodes: &str, write_ms: u64, busy_ms: u64) {
        let [write_time, busy_for] = [write_ms, busy_ms].map(Duration::from_millis);
        for datanode in datanodes.split(' ') {
            let vitals = &mut self.datanode(datanode).vitals;
            (vitals.write_time, vitals.busy_for) = (Some(write_time), busy_for);
        }
    }

    pub fn set_checking_for(&mut self, datanode: &str, time: Duration) {
        self.datanode(datanode).vitals.checking_for = time;
    }

    pub fn set_full(&mut self, datanode: &str, is_full: bool) {
        self.datanode(datanode).is_full = is_full;
    }

    pub fn set_disk_blocks(&mut self, datanodes: &str, blocks: u64) {
        datanodes.split(' ').for_each(|name| self.datanode(name).disk_bytes = blocks * u64::from(BLOCK_BYTES));
    }

    pub fn wipe(&mut self, datanode: &str) {
        self.datanode(datanode).wipe();
    }

    pub fn corrupt(&mut self, block: BlockId, datanode: &str) {
        self.datanode(datanode).corrupt(block);
    }

    /// Only the chunks with a bit in `good` stay so, and the datanode does not notice.
    pub fn rot(&mut self, block: BlockId, datanode: &str, good: u8) {
        self.datanode(datanode).rot(block, good);
    }

    /// The chunks that are good on some disk.
    pub fn good_chunks(&self, block: BlockId) -> u8 {
        self.datanodes.values().fold(0, |good, datanode| good | datanode.good_chunks(block))
    }

    pub fn intact_copies(&self, block: BlockId) -> usize {
        self.datanodes.values().filter(|datanode| datanode.good_chunks(block) == ALL_CHUNKS).count()
    }

    /// The copy vanishes, and its datanode does not notice.
    pub fn lose(&mut self, block: BlockId, datanode: &str) -> CopyId {
        let copy = self.datanode(datanode).copy(block).unwrap();
        self.datanode(datanode).delete(copy);
        copy
    }

    /// The one block of a new transaction.
    pub fn store_block(&mut self, holders: &str) -> BlockId {
        self.transactions += 1;
        let block = BlockId { txn: TxnId { session: SessionId(1), seq: self.transactions }, index: 0 };
        self.store_again(block, holders);
        block
    }

    pub fn store_again(&mut self, block: BlockId, holders: &str) {
        holders.split_whitespace().for_each(|holder| self.datanode(holder).store(block));
    }

    pub fn receipts(&self, block: BlockId, holders: &str) -> Vec<Authentic> {
        let sign = |holder| {
            let (copy, incarnation) = (self.datanodes[holder].copy(block).unwrap(), self.datanodes[holder].incarnation);
            let receipt = Receipt { copy, bytes: BLOCK_BYTES, checksum: CHECKSUM, datanode: name(holder), incarnation };
            self.block_manager.authenticate(&MASTER.for_receipts_of(name(holder)).sign(receipt)).unwrap()
        };
        holders.split(' ').map(sign).collect()
    }

    /// Commits a file of the block, if the receipts of `holders` are enough.
    pub fn commit(&mut self, block: BlockId, holders: &str) -> bool {
        self.commit_pieces(block, holders, vec![Piece { block_index: 0, offset: 0, bytes: BLOCK_BYTES }])
    }

    /// The same, with a hole of one byte after each piece.
    pub fn commit_pieces(&mut self, block: BlockId, holders: &str, pieces: Vec<Piece>) -> bool {
        let Some(new) = self.block_manager.judge_receipts(block, &self.receipts(block, holders)) else { return false };
        self.commit_judged(block, new, pieces);
        true
    }

    /// Commits blocks wherever they are, as release 0.4.0 did when only one machine took copies.
    pub async fn unjudged_blocks(&mut self, count: usize, holders: &str) -> Vec<BlockId> {
        let blocks = Vec::from_iter((0..count).map(|_| self.store_block(holders)));
        for &block in &blocks {
            let copies =
                self.receipts(block, holders).iter().map(|it| (it.claim().datanode, it.claim().copy.nonce)).collect();
            let new = NewBlock { index: block.index, bytes: BLOCK_BYTES, checksum: CHECKSUM, copies };
            self.commit_judged(block, new, vec![Piece { block_index: 0, offset: 0, bytes: BLOCK_BYTES }]);
        }
        self.rounds(1).await;
        blocks
    }

    fn commit_judged(&mut self, block: BlockId, new: NewBlock, pieces: Vec<Piece>) {
        let (store, user) = (self.log.store.clone(), Identity::new(Role::Admin, "admin").user().unwrap());
        let mut transaction =
            Transaction::new(block.txn, Arc::new(user), Snapshot::new(store.clone(), store.applied()), 0);
        let path: FsPath = format!("/{block}").parse().unwrap();
        let create = Op::Create { path: path.clone(), if_exists: IfExists::Refuse, mode: None };
        transaction.run(&[create]).unwrap();
        for (holes, piece) in (0..).zip(pieces) {
            let at = WriteAt::Offset(u64::from(piece.offset) + holes);
            transaction.run(&[Op::Write { path: path.clone(), at, pieces: vec![piece] }]).unwrap();
        }
        self.log.write(Some(block.txn), |draft| draft.commit(&transaction, &[new])).unwrap();
    }

    pub fn set_copies(&mut self, block: BlockId, copies: u8) {
        self.commit_copies(block, copies);
        self.do_deferred_work(usize::MAX);
    }

    pub fn do_deferred_work(&mut self, budget: usize) {
        self.log.write(None, |draft| draft.do_deferred_work(budget));
    }

    /// The change reaches the block only by deferred work.
    pub fn commit_copies(&mut self, block: BlockId, copies: u8) {
        let change = AttributeChange { copies: Some(copies), ..AttributeChange::default() };
        self.run(Op::SetAttributes { path: format!("/{block}").parse().unwrap(), change });
    }

    pub fn run(&mut self, op: Op) {
        self.run_together(&[op]);
    }

    pub fn run_together(&mut self, ops: &[Op]) {
        let txn = self.store_block("").txn;
        let (store, user) = (self.log.store.clone(), Identity::new(Role::Admin, "admin").user().unwrap());
        let mut transaction = Transaction::new(txn, Arc::new(user), Snapshot::new(store.clone(), store.applied()), 0);
        transaction.run(ops).unwrap();
        self.log.write(Some(txn), |draft| draft.commit(&transaction, &[])).unwrap();
    }

    pub fn abort(&mut self, block: BlockId) {
        self.log.write(Some(block.txn), |_| ());
    }

    pub async fn committed_block(&mut self, holders: &str) -> BlockId {
        self.committed_blocks(1, holders).await[0]
    }

    pub async fn committed_blocks(&mut self, count: usize, holders: &str) -> Vec<BlockId> {
        let blocks: Vec<_> = (0..count).map(|_| self.store_block(holders)).collect();
        blocks.iter().for_each(|&block| assert!(self.commit(block, holders)));
        self.rounds(1).await;
        blocks
    }

    pub fn write_report(&mut self, datanode: &str) -> Report {
        self.datanode(datanode).report()
    }

    /// Delivers a report, and not its answer.
    pub fn send(&self, datanode: &str, report: Report) -> impl Future<Output = Result<Orders, Refusal>> + use<> {
        let (block_manager, identity) = (self.block_manager.clone(), Identity::new(Role::Datanode, datanode));
        let connection = self.datanodes[datanode].running.as_ref().unwrap().subscribe();
        async move { block_manager.report(&identity, report, move || connection.has_changed().is_err()).await }
    }

    /// One report, whose orders are obeyed.
    pub async fn report(&mut self, datanode: &str) -> Orders {
        let report = self.write_report(datanode);
        let orders = self.send(datanode, report.clone()).await.unwrap();
        self.datanode(datanode).obey(&report, &orders);
        for fetch in &orders.fetch {
            let sources = fetch.sources[0].addrs.iter().map(|addr| &self.datanodes[addr]);
            let good = sources.filter(|it| it.running.is_some()).fold(0, |good, it| good | it.good_chunks(fetch.block));
            if good == ALL_CHUNKS && !self.datanodes[datanode].is_cut_off {
                self.datanode(datanode).fetch(fetch.block);
                self.fetched.push(fetch.block);
            } else {
                self.datanode(datanode).fail_to_fetch(fetch.block);
            }
        }
        orders
    }

    pub async fn tell(&mut self, datanode: &str, news: News) {
        self.datanode(datanode).news = news;
        assert!(self.report(datanode).await.heard);
    }

    pub async fn pause(&self) {
        tokio::time::sleep(TICK).await;
    }

    /// In each round every running datanode reports, and then the block manager's passes get a tick.
    pub async fn rounds(&mut self, count: u32) {
        for _ in 0..count {
            let running = self.datanodes.iter().filter(|(_, datanode)| datanode.running.is_some());
            for datanode in running.map(|(name, _)| name.clone()).collect::<Vec<_>>() {
                self.report(&datanode).await;
            }
            self.pause().await;
        }
    }

    pub async fn until(&mut self, goal: &str, reached: impl Fn(&Self) -> bool) {
        for _ in 0..ROUNDS_MAX {
            if reached(self) {
                return pactfs_namespace::recount(&self.log.store).unwrap();
            }
            self.rounds(1).await;
        }
        panic!("it never came about that {goal}");
    }

    pub fn ask(&self, request: Request) -> impl Future<Output = Result<Response, Refusal>> + use<> {
        let block_manager = self.block_manager.clone();
        async move { block_manager.serve(&Identity::new(Role::Admin, "admin"), request).await }
    }

    /// Asks once, and returns the answer if it says at once that the work is done. Otherwise `request` is the one to send next.
    pub fn ask_again(&self, request: &mut Request) -> Option<Response> {
        Self::if_done(self.ask(request.clone()).now_or_never()?, request)
    }

    fn if_done(answer: Result<Response, Refusal>, request: &mut Request) -> Option<Response> {
        match (answer, request) {
            (Ok(Response::Surveying { so_far: further, .. }), Request::Survey { so_far, .. }) => *so_far = further,
            (Ok(Response::Waiting(_) | Response::Rebalancing { .. }) | Err(Refusal::Busy(_)), _) => {}
            (Ok(Response::Fsck(figures)), _) if !figures.finished => {}
            (done, _) => return Some(done.unwrap()),
        }
        None
    }

    /// Asks again and again, until the answer says that the work is done. Rounds go on while an answer is awaited.
    pub async fn ask_until(&mut self, mut request: Request) -> Response {
        let mut asking = Box::pin(self.ask(request.clone()));
        for _ in 0..ROUNDS_MAX {
            if let Some(answer) = asking.as_mut().now_or_never() {
                if let Some(done) = Self::if_done(answer, &mut request) {
                    return done;
                }
                asking.set(self.ask(request.clone()));
            }
            self.rounds(1).await;
        }
        panic!("{request:?} never finished");
    }

    pub fn listed(&self, block: BlockId) -> String {
        let copies = ReadView::newest(&self.log.store).block(block).map(|block| block.copies).unwrap_or_default();
        let mut names: Vec<_> = copies.iter().map(|(name, _)| &**name).collect();
        names.sort_unstable();
        names.join(" ")
    }

    pub fn on_disks(&self, block: BlockId) -> String {
        let holders = self.datanodes.iter().filter(|(_, datanode)| datanode.copy(block).is_some());
        holders.map(|(name, _)| name.as_str()).collect::<Vec<_>>().join(" ")
    }

    /// Whether both the rows and the disks have the block on exactly these datanodes.
    pub fn is_whole(&self, block: BlockId, holders: &str) -> bool {
        self.listed(block) == holders && self.on_disks(block) == holders
    }

    pub fn doomed_bytes(&self) -> u64 {
        ReadView::newest(&self.log.store).counters().doomed_bytes
    }
}
