//! The datanode's RPC protocol, for clients and for datanodes that copy from each other. The stored bytes of chunks
//! travel as the call's body.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::block_manager::StoredCopy;
use crate::checksum::{BlockSum, Chunk, SumKind};
use crate::coding::Fragment;
use crate::format::Since;
use crate::history::CommitMark;
use crate::routes::{GetPiece, LinkSpeed, RoutedBlock, Sharing};
use crate::ticket::{Claim, ExtentProof, PagesTicket, ReadTicket, Receipt, Signed, WriteTicket};
use crate::{BlockId, NodeName, wire};

/// The most bytes of a block in one `Put`. A larger block goes in parts, at multiples of this.
pub const PART_BYTES: u32 = 1 << 20;
/// A block of at most this size never waits behind larger ones.
pub const SMALL_BLOCK_BYTES_MAX: u32 = 256 << 10;
/// The most bytes that the ranges of one `Get` may add up to.
pub const GET_BYTES_MAX: u32 = 4 << 20;

/// Since format 3. A block is cut into *runs* at multiples of this. A hard disk reads one in the time of five seeks.
pub const RUN_BYTES: u32 = 8 << 20;

pub struct DatanodeProtocol;

impl wire::Protocol for DatanodeProtocol {
    type Request = Request;
    type Response = Result<Response, Refusal>;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answered by `Stored` if the block is now whole and on disk, or already was, and else by `PartTaken`.
    /// Parts may come in any order. A datanode that restarts, or hears of no part for some seconds, forgets those it has.
    /// While it has some, the ticket need not name it.
    Put(Put),
    /// Answered by `Ranges`, with the bytes of those that succeeded end to end as the body. The datanode checks
    /// the sums too, unless the reader [spares it that](BlockRange::may_be_unchecked). Rot is then refused as `Corrupt`, and
    /// reported to the coordinator.
    Get(Vec<BlockRange>),
    /// Asks for a receipt of the present incarnation for a block stored earlier. Answered by `Stored`.
    SignAgain(Signed<WriteTicket>),
    /// Asks after a `Put` that has had no answer, with its ticket, however old that has grown in the queue.
    /// Answered by `Queued` while a part of the block awaits the disk.
    AskAfter(Signed<WriteTicket>),
    /// Overtakes a `Put` that is long on its way, with a fresh ticket for its block. While that holds, so do its bearer's older
    /// tickets of that transaction, for `Put`s alone. The block's parts are kept as if another had come. Answered by `Renewed`.
    Renew(Signed<WriteTicket>),
    /// Since format 3. As `Put`, for a block whose end is not yet known. Its copy is *unfinished* until a `Put` brings
    /// the block's length and checksum. Answered by `PartTaken`.
    PutPart(PutPart),
    /// Since format 3. Makes the first `parts` of an unfinished copy durable, and so keeps it for another quarter of an
    /// hour, through restarts too. The ticket may be of any age, so that this needs no coordinator. Answered by `Kept`.
    Keep { ticket: Signed<WriteTicket>, parts: u32 },
    /// Since format 3. Reads back one whole part of a copy that may be unfinished. A datanode may do so for the ticket's
    /// bearer. Answered by `Part`.
    GetPart { ticket: Signed<WriteTicket>, number: u32 },
    /// Since format 3. As `Put` or `PutPart`, but with no body. The datanode gets that with `GetPart` from `source`, which
    /// has taken the part already. So a writer's link need carry each byte only once.
    PutFrom { source: Signed<DatanodeAddress>, put: AnyPut },
    /// Since format 3. Answered by `Address`.
    AskAddress,
    /// As `Get`, to a datanode that need hold none of the blocks. It fetches them through others, which share the work with
    /// all who read them at that time. Answered by `Routed`.
    GetRouted(Vec<RoutedRange>),
    /// One hop of a routed read, which is only for datanodes. Answered by `Piece`.
    GetPiece(GetPiece),
    /// Probes a datanode that is asked for pieces. Answered by `LinkSpeed`.
    AskLinkSpeed,
    /// Since format 4. As `Put`, for a part of a fragment. Answered by `PartTaken`, or by `Fragment` with no chunks. This and
    /// `GetFragment` are only for datanodes, which have the tickets' key and so need show no ticket.
    PutFragment(PutFragment),
    /// Since format 4. Answered by `Fragment`.
    GetFragment(GetFragment),
    /// Since format 7. Answered by `Witnessed` once the mark is durable.
    Witness(Signed<CommitMark>),
    /// As `Get`, for a repair, and only from a copy that has this very checksum. It is only for datanodes, since a user could
    /// test guesses of hidden bytes with it.
    GetOfCopy { asked: BlockRange, checksum: BlockSum },
}

/// Since format 3.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AnyPut {
    Put(Put),
    Part(PutPart),
}

impl AnyPut {
    pub fn ticket(&self) -> &Signed<WriteTicket> {
        let (Self::Put(Put { ticket, .. }) | Self::Part(PutPart { ticket, .. })) = self;
        ticket
    }

    pub fn sum_kind(&self) -> SumKind {
        match self {
            Self::Put(put) => put.block_sum.kind(),
            Self::Part(put) => put.sum_kind,
        }
    }

    pub fn bypasses_cache(&self) -> bool {
        let (Self::Put(Put { bypasses_cache, .. }) | Self::Part(PutPart { bypasses_cache, .. })) = self;
        *bypasses_cache
    }

    pub fn number(&self) -> u32 {
        let (Self::Put(Put { offset, .. }) | Self::Part(PutPart { offset, .. })) = self;
        offset / PART_BYTES
    }
}

impl From<AnyPut> for Request {
    fn from(put: AnyPut) -> Self {
        match put {
            AnyPut::Put(put) => Self::Put(put),
            AnyPut::Part(put) => Self::PutPart(put),
        }
    }
}

/// Since format 3. Where a datanode listens. It signs that with the tickets' key, so no user chooses what a datanode dials.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DatanodeAddress(pub String);

/// Since format 3.
impl Claim for DatanodeAddress {
    const KIND: &'static str = "address";
}

/// Since format 3. A whole part that is not its block's last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PutPart {
    pub ticket: Signed<WriteTicket>,
    pub block_bytes_max: u32,
    pub sum_kind: SumKind,
    pub offset: u32,
    pub chunks: Vec<Chunk>,
    /// See [`Put::bypasses_cache`].
    pub bypasses_cache: bool,
}

/// Since format 3. Some parts of one block, by number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartSet(u64);

impl PartSet {
    pub fn first(count: u32) -> Self {
        const { assert!(crate::config::BLOCK_BYTES_MAX / PART_BYTES <= u64::BITS) };
        Self(!u64::MAX.unbounded_shl(count))
    }

    pub fn with(self, number: u32) -> Self {
        Self(self.0 | 1 << number)
    }

    pub fn without(self, others: Self) -> Self {
        Self(self.0 & !others.0)
    }

    pub fn contains(self, number: u32) -> bool {
        self.0.unbounded_shr(number) & 1 != 0
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// In rising order.
    pub fn numbers(self) -> impl Iterator<Item = u32> {
        (0..u64::BITS).filter(move |&number| self.contains(number))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Put {
    pub ticket: Signed<WriteTicket>,
    pub block_bytes: u32,
    /// Without its tag, if it is keyed.
    pub block_sum: BlockSum,
    pub offset: u32,
    pub chunks: Vec<Chunk>,
    /// Readers will ask another holder for this part, so this one need not keep it in memory.
    pub bypasses_cache: bool,
}

/// Since format 4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PutFragment {
    pub block: BlockId,
    pub fragment: Fragment,
    /// The fragment's own, if it is known.
    pub checksum: Option<BlockSum>,
    /// Within the fragment.
    pub offset: u32,
    pub chunks: Vec<Chunk>,
}

/// Since format 4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetFragment {
    pub block: BlockId,
    pub fragment: Fragment,
    /// Its label counts as one more row.
    pub rows: std::ops::Range<u32>,
    pub purpose: ReadPurpose,
}

/// Since format 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadPurpose {
    /// Only these rows are wanted.
    Range,
    /// All will be, in order. So the first request has the disk read the fragment in one sweep.
    Whole,
    /// As `Whole`, but nothing that was cached before will do.
    Proof,
}

/// Whole chunks of a block; see [`crate::checksum::whole_chunks`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BlockRange {
    pub permit: ReadPermit,
    pub offset: u32,
    pub bytes: u32,
    /// The reader expects to ask this datanode for the rest of the [run](RUN_BYTES), so the disk may as well read on.
    #[serde(with = "Since::<3>")]
    pub reads_on: bool,
    /// The datanode to which the reader would send a `GetRouted` instead. Only with this can it be refused as `Crowded`.
    pub relay: Option<NodeName>,
    /// Only these bytes of the range are wanted, which are no more than a chunk has. They come uncompressed, as if they were one
    /// chunk, with a sum that the datanode makes once it has checked the writer's.
    pub excerpt: Option<std::ops::Range<u32>>,
    /// Whole parts may be sent straight from the page cache. If they fail their sums, the reader asks again without this.
    pub may_be_unchecked: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoutedRange {
    pub asked: BlockRange,
    pub block: RoutedBlock,
    /// The reader expects to ask for so many of the following bytes too. They are fetched now, if its tickets name them.
    pub ahead_bytes: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReadPermit {
    /// Tickets for one block, which name some of each chunk asked for. Bytes that none names are sent as zeros.
    Reader(Vec<Signed<ReadTicket>>),
    /// Whoever may write a block may read it back, to store a lost copy again before commit.
    Writer(Signed<WriteTicket>),
    /// From a [map of a file](crate::op::FileMap). As for `Reader`, the bytes that it does not show are sent as zeros.
    Mapped(Box<(Signed<ExtentProof>, Signed<PagesTicket>)>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    PartTaken,
    Stored(Signed<Receipt>),
    /// For each range, its chunks as the writer described them, or the datanode if it had to blank some bytes.
    Ranges {
        tables: Vec<Result<Vec<Chunk>, Refusal>>,
        /// The coordinator has found this datanode sick, so other copies are to be preferred.
        is_sick: bool,
        /// What other reads have asked of it, and still awaits its disk or its link.
        #[serde(with = "Since::<3>")]
        backlog_bytes: u64,
        /// Some of these bytes were not in its cache.
        #[serde(with = "Since::<3>")]
        used_disk: bool,
    },
    /// The part will be written in its turn. Its queue last moved this long ago.
    Queued {
        still_ms: u32,
    },
    Renewed,
    /// Since format 3. If none is `lacking`, all the parts that were asked after are on the disk.
    Kept {
        lacking: PartSet,
    },
    /// Since format 3. Its stored bytes are the body.
    Part(Vec<Chunk>),
    /// Since format 3.
    Address(Signed<DatanodeAddress>),
    /// For each range, its chunks as in `Ranges`.
    Routed(Vec<Result<(Vec<Chunk>, Sharing), Refusal>>),
    /// The stored bytes of `chunks` are the body.
    Piece {
        chunks: Vec<Chunk>,
        sharing: Sharing,
        /// How long the datanode took to get them.
        waited: Duration,
        link_speed: LinkSpeed,
    },
    LinkSpeed(LinkSpeed),
    /// Since format 4. The stored bytes of `chunks` are the body.
    Fragment {
        stored: StoredCopy,
        chunks: Vec<Chunk>,
    },
    /// Since format 7.
    Witnessed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the ticket is forged, or is for another bearer, datanode or range")]
    BadTicket,
    /// Ask the coordinator for a new one.
    #[error("the ticket has expired, or is from a superseded coordinator")]
    OldTicket,
    #[error("the ticket's transaction has ended")]
    Revoked,
    #[error("the datanode has not heard from a coordinator yet")]
    NotReady,
    #[error("the datanode cannot do this just now; try another, or ask again shortly")]
    Busy,
    #[error("the datanode is full")]
    Full,
    #[error("the datanode has no copy of the block")]
    NoCopy,
    #[error("the datanode's copy is corrupt")]
    Corrupt,
    #[error("{0}")]
    Invalid(String),
    #[error("many machines are reading the block; route the read")]
    Crowded,
}

/// A datanode as the coordinator knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatanodeInfo {
    pub name: NodeName,
    pub addr: String,
    pub host: String,
    /// Its machine's.
    pub rack: String,
    /// A block's first copy is on its writer's machine, and the others mostly on datanodes of the same group.
    pub placement_group: u64,
    /// The other rack that the datanode itself names, if it does. It then takes no copies.
    pub disputed_rack: Option<String>,
    pub live: bool,
    pub draining: bool,
    pub sickness: Option<Sickness>,
    pub used_bytes: u64,
    pub free_bytes: u64,
    /// It takes no copies, and may be down without being written off.
    #[serde(with = "crate::format::Since::<4>")]
    pub in_maintenance: bool,
    /// Whether it is fetching copies, as for a repair, a drain or a rebalance.
    #[serde(with = "crate::format::Since::<4>")]
    pub fetching: bool,
    /// See [`Vitals::scrub_age`](crate::block_manager::Vitals::scrub_age).
    #[serde(with = "crate::format::Since::<4>")]
    pub scrub_age_ms: Option<u64>,
}

impl DatanodeInfo {
    /// Whether routed reads may go through it. Of a machine's datanodes, they use the first by name that can.
    pub fn can_relay(&self) -> bool {
        self.live && self.sickness != Some(Sickness::Starved)
    }
}

/// How a datanode that reports is far worse than its peers. It is given work only when no other can do it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Sickness {
    SlowDisk,
    DiskHangs,
    /// Its process keeps being held up, as on a machine that is swapping or short of processors.
    Starved,
    ReadOnlyDisk,
}

impl Sickness {
    pub fn advice(self, name: NodeName) -> String {
        match self {
            Self::SlowDisk => format!("The disk of {name} is far slower than its peers', so it is avoided; check it."),
            Self::DiskHangs => format!("The disk of {name} does not answer, so it gets no new blocks; check it."),
            Self::Starved => {
                format!("{name} keeps being held up, so it is avoided; check its machine's load and memory.")
            }
            Self::ReadOnlyDisk => format!(
                "The disk of {name} is read-only, so it only serves reads, and its copies are being made elsewhere. \
                 Once `pactfs admin wait-safe` returns, mend or replace the disk, and restart {name}."
            ),
        }
    }
}
