//! The messages between the block manager, which is the part of the coordinator that tracks copies, and its callers:
//! datanodes and administrators.
//!
//! # A datanode's loop
//!
//! A datanode has one [`Report`] in flight at a time, and obeys only the [`Orders`] that answer that very call. It
//! sends the next after [`Orders::pause_ms`], or sooner: at once if a list did not fit, if a [`Check`] or [`Fetch`]
//! has ended, or if it found a copy missing or corrupt. Reports go on whatever its disk is doing, for they are its
//! heartbeat. It does not watch for a new coordinator, which needs no report to start work.
//!
//! An idle datanode may stay silent for [`Orders::idle_pause_ms`] longer. Meanwhile it keeps a long poll at the coordinator,
//! which is answered as soon as there is work for it, and it then reports at once. So orders are pushed, and yet they
//! travel only in answer to a report.
//!
//! Each report quotes the [`ReportSequence`] of the last orders, and the block manager hears only one report for each
//! number. So a report that comes late or twice changes nothing, and one that is heard was written after all earlier
//! orders had been received or lost. News stays in the datanode's queues until a report that carried it is heard.
//!
//! # The life of a copy on its datanode
//!
//! ```text
//!  stored by a Put or a Fetch,          Verdict::Keep
//!  or found unlisted by a Check ─► new ───────────────► kept ── Orders::delete ──► deleted
//!                                  ▲ │ └─ Verdict::Delete ───────────────────────► deleted
//!                    Orders::ended │ ▼ Verdict::Open
//!                                waiting
//! ```
//!
//! None of these states is on disk: after a restart every copy counts as kept, and checks find those that are not.
//! A datanode holds at most one copy of a block, and deletes one only when it is told to, even a corrupt one.
//! A [fragment](crate::coding) counts as a copy in all of this.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::checksum::BlockSum;
use crate::coding::{CodingNews, CodingOrder, Fragment, FragmentSource};
use crate::history::{HistoryMark, RollbackLoss};
use crate::ticket::{ReadTicket, Signed};
use crate::{BlockId, CopyId, FilesystemId, Incarnation, NodeName, Position, Reign, TxnId};

/// The most items in any one list of a report or of orders.
pub const ITEMS_MAX: usize = 4096;
/// A datanode runs so many fetches of large blocks at once. Any more wait, so that it need not wait for its next order.
pub const LARGE_FETCHES_MAX: usize = 4;
/// How long a request of `fsck` waits for the end of its work. It is well within any timeout of the caller's.
pub const POLL_WAIT: Duration = Duration::from_millis(100);

/// How long the coordinator holds a datanode's poll for orders, if there are none.
pub const ORDERS_HOLD_TIME: Duration = Duration::from_secs(20);

/// What [`Response::Waiting`] says when a request to forget a datanode has made its first change.
pub const JUST_WRITTEN_OFF: &str = "it is written off, and its blocks are being copied elsewhere";

/// What a datanode's next report must quote, to be heard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportSequence {
    pub reign: Reign,
    pub number: u64,
}

/// A datanode's heartbeat and news. Its name comes from its certificate.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// The sequence number of the last orders that this process received.
    pub sequence: Option<ReportSequence>,
    /// The one that its disk belongs to, if any yet. The block manager of another refuses the report with `Failed`.
    pub filesystem: Option<FilesystemId>,
    /// What it has seen of that filesystem's history.
    pub marks: Vec<HistoryMark>,
    /// The highest that it has heard of. It obeys no lower one, unless [`Orders::is_rolled_back`].
    pub reign: Reign,
    pub incarnation: Incarnation,
    pub location: Location,
    pub used_bytes: u64,
    /// The sizes of the blocks whose copies take `used_bytes`.
    pub uncompressed_bytes: u64,
    /// What it can still store. Zero takes it out of placement.
    pub free_bytes: u64,
    /// How many reads and writes it is serving or has queued.
    pub load: u32,
    pub vitals: Vitals,
    pub news: News,
}

/// How fast a datanode has been in the last few seconds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Vitals {
    /// What its disk takes for each fsync or MiB written. `None` if it has been idle.
    pub write_time: Option<Duration>,
    /// The age of the oldest write that its disk has in hand.
    pub busy_for: Duration,
    /// The same for the reads that verify copies.
    pub checking_for: Duration,
    /// How late its timers fire.
    pub lateness: Duration,
    /// Its disk was read-only when it started. It serves what it has, and stores and deletes nothing.
    pub is_read_only: bool,
    /// Some writer still counts on an unfinished copy that it has.
    #[serde(with = "crate::format::Since::<3>")]
    pub has_unfinished_copies: bool,
    /// Every copy has been written or scrubbed within this time. Until one pass has ended, it is the age of the first.
    /// It is `None` only from an older program.
    #[serde(with = "crate::format::Since::<4>")]
    pub scrub_age: Option<Duration>,
    /// It has segments whose tables it cannot read, and so cannot say which copies are in them.
    #[serde(with = "crate::format::Since::<6>")]
    pub has_unreadable_segments: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// Where clients reach the datanode.
    pub addr: String,
    pub host: String,
    pub rack: String,
}

/// All the datanodes of a machine, or of a rack. Since format 4.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum HostOrRack {
    Host(String),
    Rack(String),
}

impl HostOrRack {
    pub fn includes(&self, host: &str, rack: &str) -> bool {
        match self {
            Self::Host(name) => name == host,
            Self::Rack(name) => name == rack,
        }
    }
}

impl std::fmt::Display for HostOrRack {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Host(name) => write!(f, "machine {name}"),
            Self::Rack(name) => write!(f, "rack {name}"),
        }
    }
}

/// A planned absence. Since format 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Maintenance {
    pub of: HostOrRack,
    /// From now.
    pub lasts: Duration,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct News {
    /// New copies, durable and still held as the report is written. Each gets a [`Verdict`].
    pub stored: Vec<StoredCopy>,
    /// Copies of [`Orders::delete`] that are now durably gone, or were never there.
    pub deleted: Vec<CopyId>,
    /// Copies that a [`Check`] listed and the datanode does not hold, or that have vanished from its disk.
    pub missing: Vec<CopyId>,
    /// Copies whose bytes failed their sums, or could not be read. They get no receipt, and are not in `stored`.
    pub corrupt: Vec<CopyId>,
    /// Copies that a [`Fetch`] has just written, or read, from end to end. Nothing else shows that a copy is good.
    pub fetched: Vec<CopyId>,
    /// Blocks whose [`Fetch`] was given up.
    pub unfetched: Vec<BlockId>,
    /// Blocks whose [`Fetch`] is getting on. Each is ordered again, with new tickets, before the old ones expire.
    pub fetching: Vec<BlockId>,
    /// Sent with, or after, the last of the `missing` and `corrupt` copies that the check found, and only once
    /// the unlisted ones have had their verdicts, and those that are kept have been read.
    pub checked: Option<Checked>,
    /// The last [`Orders::probe`] that has passed. Sent with, or after, the `corrupt` copies that it found.
    pub probed: Option<Probe>,
    /// Some list was cut short, and the next report follows at once.
    pub has_more: bool,
    /// Blocks of which it keeps unfinished copies that their writers have stopped asking after.
    #[serde(with = "crate::format::Since::<3>")]
    pub left_behind: Vec<BlockId>,
    /// Those and all the others, each with the parts that its writer has been told are kept. That is 0 until this process has told it.
    #[serde(with = "crate::format::Since::<4>")]
    pub unfinished: Vec<(BlockId, u32)>,
    /// Of each [`CodingOrder`] that it has in hand, or has just ended.
    #[serde(with = "crate::format::Since::<4>")]
    pub coding: Vec<CodingNews>,
    /// The copies of the last [`Orders::measure`], each with the bytes of disk that it takes. That is 0 for one that is not there.
    #[serde(with = "crate::format::Since::<6>")]
    pub measured: Vec<(CopyId, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredCopy {
    pub copy: CopyId,
    pub bytes: u32,
    pub checksum: BlockSum,
    /// If it is only a fragment. Its size and checksum are then its own, and not the block's.
    #[serde(with = "crate::format::Since::<4>")]
    pub fragment: Option<Fragment>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Orders {
    /// To quote in the next report. Orders of a lower reign than the datanode has seen are ignored whole.
    pub sequence: ReportSequence,
    /// A datanode that has none yet makes this durable before it stores a copy.
    pub filesystem: FilesystemId,
    /// The clock by which this reign's tickets expire.
    pub now_ms: u64,
    /// The coordinator is confirmed, though it lacks one of [`Report::marks`] or its reign is below [`Report::reign`].
    pub is_rolled_back: bool,
    /// If not, the report was out of sequence, as the first to each coordinator is, and nothing below is set. The
    /// datanode makes its waiting copies new again, queues all copies that it knows are corrupt, keeps the report's
    /// news for the next one, and sends that at once.
    pub heard: bool,
    pub pause_ms: u32,
    /// How much longer to pause, if nobody has used the datanode's disk meanwhile.
    pub idle_pause_ms: u32,
    /// Takes the place of [`Report::marks`].
    pub mark: Option<HistoryMark>,
    /// It is to tell its readers so, and to keep trying its disk.
    pub is_sick: bool,
    /// One for each of [`News::stored`], in order.
    pub verdicts: Vec<Verdict>,
    /// Copies that wait for these transactions are new again. Applied after `verdicts`.
    pub ended: Vec<TxnId>,
    /// Aborted transactions, whose write tickets are to be refused for as long as a ticket lives. This only saves
    /// work: a write that gets through is garbage, and is told so.
    pub revoked: Vec<TxnId>,
    /// Each is deleted only if its nonce matches, and is ordered again until it is reported in [`News::deleted`].
    pub delete: Vec<CopyId>,
    /// The block manager limits how many a datanode has at once. See also [`LARGE_FETCHES_MAX`].
    pub fetch: Vec<Fetch>,
    /// Replaces any check that is still running.
    pub check: Option<Check>,
    /// Ordered again until it is in [`News::probed`]. One that is still running ends first.
    pub probe: Option<Probe>,
    /// It is to keep no unfinished copy, so that their writers move them. The block manager knows nothing of those.
    #[serde(with = "crate::format::Since::<3>")]
    pub is_leaving: bool,
    /// Those of [`News::left_behind`] whose transactions have ended.
    #[serde(with = "crate::format::Since::<3>")]
    pub abandon: Vec<BlockId>,
    /// Each is given once. If a report is not heard, both sides give up all that are running.
    #[serde(with = "crate::format::Since::<4>")]
    pub coding: Vec<CodingOrder>,
    /// Ordered again until they are in [`News::measured`].
    #[serde(with = "crate::format::Since::<6>")]
    pub measure: Vec<CopyId>,
    /// No block needs what may be in [its unreadable segments](Vitals::has_unreadable_segments), so it is to remove them.
    #[serde(with = "crate::format::Since::<6>")]
    pub discard_unreadable: bool,
}

impl Orders {
    /// The answer to a report that was out of sequence. It orders nothing.
    pub fn unheard(sequence: ReportSequence, filesystem: FilesystemId, now_ms: u64) -> Self {
        Self {
            sequence,
            filesystem,
            now_ms,
            is_rolled_back: false,
            heard: false,
            pause_ms: 0,
            idle_pause_ms: 0,
            mark: None,
            is_sick: false,
            verdicts: Vec::new(),
            ended: Vec::new(),
            revoked: Vec::new(),
            delete: Vec::new(),
            fetch: Vec::new(),
            check: None,
            probe: None,
            is_leaving: false,
            abandon: Vec::new(),
            coding: Vec::new(),
            measure: Vec::new(),
            discard_unreadable: false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// The block's row lists this copy.
    Keep,
    /// Its transaction may still commit. Say no more of the copy until [`Orders::ended`] names that transaction.
    Open,
    /// Nothing will ever need this copy. Delete it, if its nonce matches; there is no need to report that.
    Delete,
}

/// Makes a copy of `block` out of ranges of other datanodes' copies, end to end, checking their sums on the way.
///
/// It ends in [`News::stored`] and [`News::fetched`], or in [`News::unfetched`]. A datanode that holds the block already reads
/// that copy. If it is corrupt, a repair makes a new one beside it, which takes its place once it is whole and durable.
/// A datanode that is fetching the block already takes only the new tickets.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fetch {
    pub block: BlockId,
    /// For a repair, whose one range is the whole of `block` itself, the checksum that the copy must have.
    /// Compaction gathers a new block, and knows none.
    pub checksum: Option<BlockSum>,
    pub sources: Vec<Source>,
    pub ranges: Vec<SourceRange>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Source {
    /// Names the block to read. Its bearer is the fetching datanode.
    pub ticket: Signed<ReadTicket>,
    pub block_bytes: u32,
    /// Addresses of datanodes that hold it, to try in order. The fetching datanode may be among them.
    pub addrs: Vec<String>,
    /// Where its fragments are, for what none of `addrs` can give.
    #[serde(with = "crate::format::Since::<4>")]
    pub fragments: Vec<FragmentSource>,
}

/// Any bytes of a source, not only whole chunks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SourceRange {
    /// An index into [`Fetch::sources`].
    pub source: u32,
    pub offset: u32,
    pub bytes: u32,
    /// So many zeros follow in the new block, where compaction fills a hole.
    pub zeros_after: u32,
}

/// One slice of an inventory: all the copies that the rows list on this datanode, of blocks in a range of ids.
///
/// A listed copy that the datanode does not hold, nonce and all, goes in [`News::missing`]. A kept copy in the range
/// that is not listed becomes new. The list was read before these orders were sent, so no listed copy is yet to come.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Check {
    pub id: u64,
    /// The range starts just above this, or at the very start.
    pub after: Option<BlockId>,
    /// It ends with this, or at the very end.
    pub through: Option<BlockId>,
    /// In order of block.
    pub listed: Vec<CopyId>,
    /// Also read each copy in the range, listed or not, from the disk, and put in [`News::corrupt`] all that fail, even if reported before.
    pub read: bool,
}

/// Has a datanode make sure, on its disk and not from memory, that a restart would find the copies that it holds.
/// Their bytes are not read. A datanode whose disk is dead or emptied stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    pub reign: Reign,
    pub mark: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checked {
    pub id: u64,
    /// How many copies failed to read.
    pub corrupt_copies: u64,
    /// The size of the kept copies that were not listed.
    pub unlisted_bytes: u64,
}

/// Anyone may ask for `Space` and `Holders`. The others are for administrators.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answered by `Space`.
    Space,
    /// Where else a block of an open transaction may be, since drain and repair copy those too. Answered by `Holders`.
    Holders(BlockId),
    /// Whether every loss from before the first of these requests has been made up for, so that any one machine may be
    /// taken away; or with `only`, whether that draining datanode may. Answered by `Surveying` until so, and then by
    /// `Done`.
    Survey { only: Option<NodeName>, so_far: Option<Survey> },
    /// Starts the fsck `id`, which the caller draws at random, unless it has been started, and waits a moment for
    /// it to end. Answered by `Fsck`; ask again until that is `finished`. A new coordinator starts it over.
    Fsck { id: u64 },
    /// Moves all copies off a datanode, which gets no new ones. Answered by `Done` at once; watch it with `Survey`.
    Drain(NodeName),
    /// Takes a draining datanode back into service. Answered by `Done`.
    Undrain(NodeName),
    /// Forgets a datanode that is stopped, and gives up its copies without waiting for the grace; the last copy of a
    /// block only with `force`. Answered by `Waiting` until it is forgotten, and then by `Done`.
    Forget { datanode: NodeName, force: bool },
    /// Moves copies from the fullest datanodes until none is more than `within_percent` of its disk above the mean. The
    /// moving stops soon after the asking does. Answered by `Rebalancing` or `Waiting`, and in the end by `Done`.
    Rebalance { within_percent: u8 },
    /// Records that a machine, with all its datanodes, is in this rack. Answered by `Done`.
    SetRack { host: String, rack: String },
    /// Answered by `RollbackLoss`.
    RollbackLoss,
    /// Gives up the commits that the namenodes lack, and so their blocks. `generation` is that of the rollback's newest
    /// mark, so that a repeat accepts no later rollback. Answered by `Done`.
    AcceptRollback { generation: u32 },
    /// Begins a maintenance, or gives it a new deadline. Answered by `Waiting` while the blocks that it would leave are checked, and
    /// then by `Done`. Since format 4.
    StartMaintenance(Maintenance),
    /// Answered by `Done`. Since format 4.
    EndMaintenance(HostOrRack),
    /// Answered by `Maintenances`. Since format 4.
    Maintenances,
    /// `Drain` or `Undrain`, for all of these datanodes or none. Since format 4.
    SetDraining { of: HostOrRack, draining: bool },
    /// As `Fsck`, for the files at or below a path. Since format 4.
    FsckTree { id: u64, path: crate::FsPath },
    /// Since format 4. A datanode that must decode asks where the other fragments are. Answered by `Fragments`.
    Fragments(BlockId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    Done,
    Space(Space),
    Fsck(Fsck),
    Holders(Vec<NodeName>),
    /// What is not safe yet, and what to send with the next request.
    Surveying {
        hazard: String,
        so_far: Option<Survey>,
    },
    /// Why the work is not done yet. Ask again.
    Waiting(String),
    Rebalancing {
        bytes_to_move: u64,
    },
    /// `None` if no rollback is pending.
    RollbackLoss(Option<Box<RollbackLoss>>),
    /// Since format 4.
    Maintenances(Vec<Maintenance>),
    /// Since format 4.
    Fragments(Vec<FragmentSource>),
}

/// How far a survey has got. Only the coordinator that wrote it reads it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Survey {
    pub reign: Reign,
    pub began: u64,
    pub horizon: Option<Horizon>,
}

/// The moment by which every loss was known, and how many of the blocks from before it have been found safe.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Horizon {
    pub mark: u64,
    pub position: Position,
    pub uncommitted_after: Option<BlockId>,
    pub short_after: Option<(u8, BlockId)>,
    pub spread_after: Option<BlockId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    pub files: u64,
    pub blocks: u64,
    /// The size of the blocks that present files refer to, each counted once.
    pub live_bytes: u64,
    /// The size of the blocks that are kept only for snapshots and open transactions, each counted once.
    pub pinned_bytes: u64,
    /// The size of the copies that are doomed, and that their datanodes have yet to delete.
    pub awaiting_reclaim_bytes: u64,
    /// On the disks of live datanodes. Only this and `free_bytes` count bytes as they are stored, compressed.
    pub used_bytes: u64,
    /// The size before compression of the copies that take `used_bytes`.
    pub uncompressed_bytes: u64,
    pub free_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fsck {
    /// Until then the figures are those found so far.
    pub finished: bool,
    pub files: u64,
    pub blocks: u64,
    pub copies_read: u64,
    /// Blocks with no intact copy on a live datanode.
    pub missing_blocks: u64,
    /// The first few of them.
    pub missing: Vec<BlockId>,
    /// Every path of the present files that use them, in order, unless there are too many.
    pub damaged_files: Vec<String>,
    pub has_more_damaged_files: bool,
    pub corrupt_copies: u64,
    /// Blocks with fewer intact copies on live datanodes than they want, but not none; or all on one machine, or in
    /// one rack, though another takes copies.
    pub under_replicated_blocks: u64,
    /// Blocks whose copies are all on one machine, or in one rack, though the cluster has others.
    pub unspread_blocks: u64,
    /// The size of the copies that no row lists and no open transaction owns. They are on their way out.
    pub orphan_bytes: u64,
    /// Datanodes whose copies could not be read.
    pub datanodes_unread: Vec<NodeName>,
}
