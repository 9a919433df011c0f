//! The coordinator's RPC protocol. Any request may arrive twice or late, and none then does harm.

use serde::{Deserialize, Serialize};

use crate::accounts::{self, Revocations};
use crate::audit::{AuditPage, AuditSearch};
use crate::config::Layout;
use crate::datanode::DatanodeInfo;
use crate::delegation::{Delegation, Warrant};
use crate::figures::{Admitting, Batching, Commits, JobCalls, Replicating};
use crate::file_pins::{PinClaim, PinRequest, PinResponse};
use crate::format::Since;
pub use crate::grant::Grant;
use crate::history::{BatchId, CommitMark};
use crate::metadata_backup::{BackupRequest, BackupResponse, LoadRequest};
use crate::namenodes::{NamenodeChange, NamenodeList};
use crate::op::{Located, Op, Step, StepResult};
use crate::open_files::{Lock, SetLocks};
use crate::quota::QuotaReport;
use crate::ticket::{ReadTicket, Receipt, Signed, WriteTicket};
use crate::tokens::Token;
use crate::{Error, Format, FsPath, InodeId, NodeName, Position, Reign, SessionId, TxnId, block_manager, wire};

/// A session ends, and its transactions with it, when the coordinator has heard no renewal or other request of it for this long.
/// A worker's lasts longer.
pub const LEASE_MS: u64 = 20_000;
/// The most write tickets in one answer.
pub const ALLOCATION_MAX: u32 = 256;
/// Longer reads are few for their bytes, and often meet the end of the file, of which only the coordinator can tell.
pub const SIDE_READ_BYTES_MAX: u64 = 256 << 10;

pub struct CoordinatorProtocol;

impl wire::Protocol for CoordinatorProtocol {
    type Request = Request;
    type Response = Result<Response, Refusal>;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Refusal {
    /// Nothing can be concluded about the request: a deposed coordinator may have begun it. Send it to the next.
    /// This is also how a member leaves a read to the coordinator.
    NotCoordinator,
    /// The coordinator cannot do this just now, for the reason given. Ask again shortly.
    Busy(String),
    Failed(Error),
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Any namenode answers `Reigning` as soon as it is the coordinator of a reign above `after`, or
    /// `NotCoordinator` after `wait_ms`. A client that is kept waiting asks all of them.
    AwaitReign {
        after: Reign,
        wait_ms: u32,
        /// The caller's list of namenodes. One that has a later list answers `Namenodes` instead, as soon as it has.
        #[serde(with = "Since::<4>")]
        list_version: Option<u64>,
    },
    /// Any namenode answers, with what it knows.
    Status,
    /// Answered by `Datanodes`.
    Datanodes,

    /// Steps that only read, on one snapshot, with no session and no pin. Answered by `Results`.
    /// A block found this way may be freed before it is read; the reader then asks again.
    /// Any member may answer one whose steps all [suit members](crate::op::Op::suits_members).
    Query { as_user: Option<Delegation>, at: Option<String>, steps: Vec<Step> },

    /// Answered by `Session`. A client that has had others names its `first`, by which its file leases know it.
    /// A worker that shows a job's warrant gets a *shared* session, for all of its jobs, whoever submitted them.
    OpenSession {
        as_user: Option<Delegation>,
        first: Option<SessionId>,
        /// The client's machine, by its own word.
        #[serde(with = "Since::<2>")]
        host: Option<String>,
    },
    /// Answered by `Renewed`, or refused as expired.
    Renew(Renewal),
    /// Ends the session and aborts its open transactions.
    CloseSession { session: SessionId },

    /// Answered by `Executed`.
    Execute(Execute),
    /// Tickets for `count` blocks of `txn`, from index `first`. The transaction need not have begun, and an index
    /// may be asked for again. `stored_bytes` is the size of the transaction's blocks so far. Answered by `Tickets`.
    Allocate {
        txn: TxnId,
        first: u32,
        count: u32,
        copies: u8,
        near: Option<String>,
        avoid: Vec<NodeName>,
        stored_bytes: u64,
        /// The first of the blocks is large and about to be sent, so it is to go where there is least other work.
        is_large: bool,
        #[serde(with = "crate::format::Since::<6>")]
        warrant: Option<Box<Warrant>>,
        /// As [`Execute::token`].
        token: Option<Token>,
    },
    /// Answered by `Outcome`, which is `Committed` if the commit came first.
    Abort { txn: TxnId },
    /// Answered by `Outcome`, or refused as unknown.
    Outcome { txn: TxnId },
    /// Answered by `Transactions`. Users see their own.
    Transactions,

    /// Begins a comparison of the name-replicas, or asks after the one with this `id`. Answered by `Compared`. For administrators.
    CompareReplicas { id: u64 },
    /// Answered by `Declared`. Any namenode takes this. For administrators.
    DeclareLost { namenode: Option<NodeName> },
    /// Puts a format in force, unless a later one is. Answered by `Done`. For administrators.
    Finalize(Format),

    /// From a datanode. Answered by `Orders`.
    Report(Box<block_manager::Report>),
    /// Answered by `BlockManager`.
    BlockManager(block_manager::Request),

    /// Any member answers by `Located`. Any other namenode refuses as busy.
    SideRead(Box<SideRead>),
    /// The coordinator asks this of the other namenodes. Answered by `Room`.
    Room,

    /// A datanode that finds no coordinator tells every namenode this about its disk. Answered by `Done`.
    Allegiance {
        has_filesystem: bool,
        #[serde(with = "Since::<4>")]
        filesystem: Option<crate::FilesystemId>,
    },

    /// Waits until the client of `session` can have the file to itself. It takes the right to write. Answered by `Leased`,
    /// or after `wait_ms` by `Occupied`.
    TakeLease {
        session: SessionId,
        path: FsPath,
        inode: InodeId,
        warrant: Option<Box<Warrant>>,
        wait_ms: u32,
        /// From the last [`Occupant`], if this goes on with an earlier wait.
        #[serde(with = "Since::<9>")]
        place: Option<u64>,
    },
    /// Ends some leases, and gives each that is kept its whole time to answer a recall again. Answered by the `Standings`
    /// of those.
    TendLeases { kept: Vec<FileLease>, returned: Vec<FileLease> },
    /// Answered by `InTheWay`.
    SetLocks(SetLocks),
    /// Answered by `Folders`.
    Folders(Box<crate::folder_leases::Request>),

    /// A scheduler has seen this worker's process end. Until each is next heard from, its sessions have only the usual lease.
    /// Answered by `Done`.
    WorkerEnded { worker: NodeName },

    /// Answered by `Tokens`. Since format 8.
    Tokens(crate::tokens::Request),
    /// Answered by `Accounts`.
    Accounts(accounts::Request),
    /// A node's long poll. Any namenode answers `Revocations` once its list has another digest than this, or `Done`
    /// after a while.
    Revocations {
        other_than: Option<u64>,
        /// As for `AwaitReign`.
        #[serde(with = "Since::<4>")]
        list_version: Option<u64>,
        /// All that a datanode has ever heard of. It counts only during a restore of the metadata.
        #[serde(with = "Since::<5>")]
        remembered: Option<Box<Revocations>>,
    },
    /// Answered by `Quotas`. Users see their own and their groups'.
    Quotas,

    /// Any namenode answers by `Audit`, from its own log. For administrators.
    Audit(Box<AuditSearch>),
    /// As `Report`, from a process that serves several disks, each of which counts as a datanode. Since format 4.
    ReportOfDisk(crate::ticket::Signed<crate::ticket::Custody>, Box<block_manager::Report>),
    /// Answered by `Backup`. For administrators. Since format 4.
    Backup(Box<BackupRequest>),
    /// Any namenode answers by `Backup`. For administrators. Since format 4.
    LoadBackup(Box<LoadRequest>),
    /// Takes what steps it can towards this. Answered by `Done`, or by `Waiting` if it must be asked again. For
    /// administrators. Since format 4.
    ///
    /// It takes no step unless the list still has this version, and then answers `Namenodes`. So a copy of the request that
    /// arrives late cannot undo a later change.
    ChangeNamenodes(Box<NamenodeChange>, Option<u64>),
    /// The coordinator asks this of the other namenodes. Answered by `Namenodes`, or refused as busy until that list is on
    /// the disk. Since format 4.
    StoredNamenodes,
    /// An idle datanode's long poll. Answered by `HasOrders` as soon as a report would bring it work, or by `Done` after a while.
    AwaitOrders { datanode: NodeName },
    /// Answered by `Pins`, or refused as expired.
    Pins { session: SessionId, request: Box<PinRequest> },
    /// Answered by `Generation`. Since format 9.
    Generation,
}

impl Request {
    /// Whether a member that is not the coordinator may answer it, just as the coordinator would.
    pub fn suits_members(&self) -> bool {
        use crate::folder_leases::{Request as Folders, Source};
        match self {
            Self::Query { steps, .. } => steps.iter().flatten().all(Op::suits_members),
            Self::Accounts(request) => matches!(request, accounts::Request::WhoAmI(_)),
            Self::Folders(request) => match &**request {
                Folders::List(list) => matches!(list.source, Source::Snapshot { .. }),
                Folders::Fetch(fetch) => fetch.ticket.is_some(),
                _ => false,
            },
            _ => false,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    Done,
    Reigning(Reign),
    Status(Status),
    Datanodes(Vec<DatanodeInfo>),
    Results(Vec<StepResult>),
    Session {
        id: SessionId,
        layout: Layout,
        lease_ms: u64,
        /// For no bytes. It is only to be shown with a [`SideRead`].
        ticket: Signed<ReadTicket>,
        /// The format in force, which says how the session's blocks may be stored.
        format: crate::Format,
    },
    Renewed {
        /// Those of the renewed transactions that someone else has aborted.
        aborted: Vec<u64>,
        /// New work should begin in another session: its user has joined groups, or it is shared and closed to some user.
        is_outdated: bool,
        /// Of the watched transactions, in this renewal or an earlier one. Those that are well are left out.
        prognoses: Vec<(u64, Prognosis)>,
        /// As in `Session`.
        ticket: Signed<ReadTicket>,
    },
    Executed(Executed),
    Tickets(Vec<Signed<WriteTicket>>),
    Outcome(Outcome),
    Transactions(Vec<OpenTransaction>),
    /// `None` while it goes on.
    Compared(Option<Comparison>),
    /// Who was declared lost before.
    Declared(Option<NodeName>),
    Orders(Box<block_manager::Orders>),
    BlockManager(block_manager::Response),
    /// `None` if only the coordinator can tell.
    Located(Option<Located>),
    Mapped(Box<(Located, crate::op::FileMap)>),
    /// None if it cannot measure its disk.
    Room(Option<Room>),

    Leased(FileLease),
    Occupied(Occupant),
    Standings(Vec<Standing>),
    /// `None` if nothing was.
    InTheWay(Option<Lock>),
    Folders(crate::folder_leases::Response),

    /// Since format 8.
    Tokens(crate::tokens::Response),
    Accounts(accounts::Response),
    Revocations(Revocations),
    Quotas(Vec<QuotaReport>),
    Audit(AuditPage),
    /// Since format 4.
    Backup(Box<BackupResponse>),
    /// Since format 4.
    Namenodes(NamenodeList),
    /// For what. Since format 4.
    Waiting(String),
    HasOrders,
    Pins(PinResponse),
    /// It rises with each restore of the metadata and each accepted rollback. There is none while one is pending. Since format 9.
    Generation(Option<u32>),
}

/// While it stands, no other client's commit changes the file's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileLease {
    pub inode: InodeId,
    /// The first session of its holder.
    pub client: SessionId,
    /// The batch that gave it, so that none which has ended can stand again.
    pub since: Position,
}

/// Who has a lease that was not given.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Occupant {
    /// Its user and machine, in words.
    pub name: String,
    /// Whether another client has a lock on the file, whose programs therefore take turns by themselves.
    pub is_locked: bool,
    /// When it got the lease. `None` if that is just changing hands.
    #[serde(with = "Since::<9>")]
    pub since: Option<Position>,
    /// The asker's place in the queue, which it keeps if its next request names it.
    #[serde(with = "Since::<9>")]
    pub place: u64,
}

impl FileLease {
    /// A file is made only once, so this needs no position.
    pub fn of_maker(inode: InodeId, client: SessionId) -> Self {
        Self { inode, client, since: Position(0) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    Held,
    /// It stands, but another waits, and has it broken once it has not been tended for [`LEASE_MS`].
    Recalled,
    Ended,
}

/// From when a change to what a transaction has read dooms it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Watch {
    /// It may yet turn out only to read, and then it cannot conflict.
    OnceWritten,
    /// From the start, since it is sure to write.
    WillWrite,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Prognosis {
    Doomed(Error),
    /// It was begun under an earlier coordinator, and this one does not know what it read.
    NeedsReplay,
}

/// Asks where a range of a file is at a transaction's snapshot or a job's, so as to spare the coordinator the question.
/// The answer knows nothing of the transaction's own writes, and counts as read only once it runs `Op::HasRead`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SideRead {
    pub grant: ReadGrant,
    /// Any that the caller holds. The tickets in the answer expire with it, so only a coordinator ever gives time.
    pub ticket: Signed<ReadTicket>,
    pub path: FsPath,
    pub offset: u64,
    pub length: u64,
    /// As in [`Execute`].
    pub warrant: Option<Warrant>,
    /// A transaction may ask for the file's map too. If it has one, the answer is `Mapped`.
    pub map: Option<crate::file_map::MapWanted>,
}

/// What entitles a side read to its snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReadGrant {
    Transaction(Signed<Grant>),
    File(Signed<PinClaim>),
    /// The snapshot of the job that its warrant names.
    Job,
}

/// Keeps a session alive, and tells a new coordinator which snapshots to keep. Sent every few seconds, and at once
/// to a new coordinator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Renewal {
    pub session: SessionId,
    /// The latest reign that the client had heard of before it drew this up. A renewal that is carried over to a
    /// later one extends the lease, but may lack snapshots that were granted meanwhile. A client that has yet to restore its
    /// [file pins](crate::file_pins) in that reign gives reign 0.
    pub reign: Reign,
    /// The client is done with every transaction below this that is not in `open`. None of them commits any more.
    pub next_seq: u64,
    pub open: Vec<(u64, Held)>,
    /// A worker's warrants, each with those of the open transactions that rest on it.
    #[serde(with = "Since::<7>")]
    pub warrants: Vec<(Warrant, Vec<u64>)>,
    /// Asks which of these open transactions would lose a conflict. That ends none of them.
    pub watched: Vec<(u64, Watch)>,
}

/// What a client knows of an open transaction's snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Held {
    /// No `Execute` has been sent to a reign before the renewal's.
    Nothing,
    /// One may have been, and its answer is awaited.
    Awaited,
    Snapshot(Signed<Grant>),
}

/// Begins, continues, resumes or commits a transaction. A client has at most one in flight for each transaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Execute {
    pub txn: TxnId,
    pub start: Start,
    /// Counts this transaction's distinct requests from 0. A repeat gets the same answer again. A coordinator that
    /// has missed an earlier one answers `Replay`.
    pub number: u32,
    pub steps: Vec<Step>,
    /// Receipts not sent in an earlier request. Every block that the transaction's writes name needs two at commit.
    pub receipts: Vec<Signed<Receipt>>,
    /// Ends the transaction: commits it if all of `steps` succeed, and aborts it otherwise.
    pub commit: bool,
    /// Whether a commit for which the namenodes have no room is answered with `NoRoom`, rather than refused.
    pub waits_for_room: bool,
    /// A worker shows this with every `Execute`, since its session outlasts its jobs.
    pub warrant: Option<Box<Warrant>>,
    /// In a replay, the steps of the requests that follow. The coordinator runs as many as it likes, and may answer
    /// `Replay` to say which is next.
    #[serde(with = "Since::<3>")]
    pub replayed: Vec<Vec<Step>>,
    /// Saves a transaction that expects to store blocks its first [`Request::Allocate`].
    pub tickets: Option<Box<TicketsWanted>>,
    /// A gateway shows the S3 key that opened the session, since a thief of the gateway's own key can guess the session's id.
    pub token: Option<Token>,
    /// With a commit that writes, a batch that is no older than the client's confirmed commits. A user's is refused if the
    /// namenodes have lost that batch.
    #[serde(with = "Since::<9>")]
    pub built_on: Option<BatchId>,
}

/// The fields of a [`Request::Allocate`] that say which tickets it wants.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TicketsWanted {
    pub first: u32,
    pub count: u32,
    pub copies: u8,
    pub near: Option<String>,
    pub avoid: Vec<NodeName>,
    pub stored_bytes: u64,
    pub is_large: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Start {
    /// On a snapshot that holds every acknowledged commit. If this same request commits, the client has seen
    /// nothing yet, so the coordinator itself runs the steps again after a conflict.
    Fresh,
    Named(String),
    /// Every request after the first answer says this, replayed ones included.
    Granted(Signed<Grant>),
    /// As `Fresh`, for the same work as a transaction of this session that lost a conflict. It may be given a turn.
    Retry {
        lost_seq: u64,
    },
    /// As `Fresh`, for a transaction whose commit is refused. It may still write, for its own reads to see.
    Reader,
}

/// An `Execute` that is refused with `Failed` has ended its transaction for good. If that is because the key has been
/// revoked, an earlier copy of the request may have committed it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Executed {
    Open {
        grant: Signed<Grant>,
        results: Vec<StepResult>,
        /// All those of [`Execute::tickets`], or none.
        tickets: Vec<Signed<WriteTicket>>,
    },
    /// `results` is missing if an earlier copy of the request made the commit.
    Committed {
        results: Option<Vec<StepResult>>,
        /// If the request had receipts, or was a user's.
        #[serde(with = "crate::format::Since::<7>")]
        mark: Option<Box<Signed<CommitMark>>>,
    },
    /// Send again, in order and without `commit`, the requests from number `from`, and then this one.
    Replay { from: u32 },
    /// The steps succeeded but the transaction is still open: these blocks lack two receipts that count. Have
    /// them signed or stored again, and commit with the next request.
    NeedCopies { grant: Signed<Grant>, results: Vec<StepResult>, block_indexes: Vec<u32> },
    /// The namenodes' disks are too full just now, and the transaction is still open. Send the same request again.
    NoRoom,
    /// It waits for the coordinator's memory, or behind its user's other large commits, and is still open. Send the same
    /// request again. Since format 3.
    PutOff,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Open,
    Committed,
    Aborted,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenTransaction {
    pub txn: TxnId,
    pub user: String,
    /// Its client's machine, if that has said.
    #[serde(with = "Since::<2>")]
    pub host: Option<String>,
    pub snapshot: Position,
    pub age_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// The namenode that answered. Only a coordinator knows the figures below.
    pub from: NodeName,
    pub coordinator: Option<NodeName>,
    pub members: Vec<NodeName>,
    pub arbiter: Option<NodeName>,
    pub writable: bool,
    /// Writes wait because a datanode has seen commits that the namenodes lack.
    pub is_rolled_back: bool,
    /// `from` is the coordinator, and has just made sure that it has no successor.
    pub is_confirmed: bool,
    /// What is missing and what to do about it, a sentence each.
    pub advice: Vec<String>,
    pub layout: Layout,
    /// The one in force, as far as the store of `from` says.
    pub format: Format,
    pub reign: Reign,
    pub position: Position,
    pub in_doubt_batches: u64,
    /// The processor time that `from` has used since it started.
    pub cpu_us: u64,
    pub replicating: Box<Replicating>,
    pub batching: Box<Batching>,
    pub admitting: Box<Admitting>,
    pub job_calls: Box<JobCalls>,
    pub open_transactions: u64,
    /// Clients of an earlier coordinator that have yet to tell this one of their open transactions.
    pub clients_unheard: u64,
    pub datanodes_live: u32,
    pub datanodes_dead: u32,
    /// The datanodes that are live but sick.
    pub datanodes_sick: Vec<(NodeName, crate::datanode::Sickness)>,
    /// Copies on dead datanodes do not count. Zero is given only when it is certain: if no block is known to be short,
    /// but some datanode's copies are not accounted for, there is no figure.
    pub under_replicated_blocks: Option<u64>,
    /// Those of them with no intact copy on a live datanode, and those with one. Zero is withheld likewise.
    pub lost_blocks: Option<u64>,
    pub blocks_one_loss_from_lost: Option<u64>,
    /// Blocks whose fragments have been proved, and blocks whose files want that, now or once they are old enough.
    #[serde(with = "crate::format::Since::<4>")]
    pub coded_blocks: Option<u64>,
    #[serde(with = "crate::format::Since::<4>")]
    pub blocks_awaiting_coding: Option<u64>,
    /// None unless `from` is serving as coordinator.
    pub commits: Option<Box<Commits>>,
}

/// How much more a namenode's disk can take. Either may be below zero.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Room {
    /// Before changes that add to the namespace must be refused.
    pub growth_bytes: i64,
    /// Before taking removed trees apart must wait too.
    pub upkeep_bytes: i64,
    /// Before removals of what a pin still sees must be refused.
    pub pinned_bytes: i64,
    /// Before taking removed trees apart must wait even though no pin sees them.
    pub unpinned_bytes: i64,
    /// The most that `growth_bytes` could become if rows were freed. The store gives no room back to the disk.
    #[serde(with = "crate::format::Since::<6>")]
    pub growth_bytes_max: i64,
    /// Before they must be refused even to a user who has added little.
    #[serde(with = "crate::format::Since::<7>")]
    pub last_bytes: i64,
}

/// What reading the namenodes' disks showed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Comparison {
    /// Their disks do not hold what they wrote. If there are any, the stores were not compared.
    pub damaged: Vec<NodeName>,
    /// Their stores differ from those of most members.
    pub odd: Vec<NodeName>,
}
