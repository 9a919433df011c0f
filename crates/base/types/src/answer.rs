//! What the [operations](crate::op) of a transaction answer.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::acl::{Acls, Permissions};
use crate::coding::Coding;
use crate::kind::Kind;
use crate::open_files::FileVersion;
use crate::quota::{FolderQuotaReport, TreeTotals};
use crate::routes::{Holder, RoutedBlock};
use crate::schedules::Schedules;
use crate::snapshots::ChangedInodes;
use crate::ticket::{BaseId, Bearer, Key, ReadTicket, Signed, TICKET_RANGES_MAX, Validity};
use crate::used_rows::{BytesVersion, Occupant, UsedRows};
use crate::{BlockId, Error, FsPath, InodeId, NodeName, Position, Result, TxnId};

/// An inode's extended attributes, by name.
pub type Xattrs = BTreeMap<String, Bytes>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Done,
    Stat(Stat),
    Listing(Listing),
    Located(Located),
    /// Empty if there is none.
    Note(Bytes),
    Snapshots(Vec<NamedSnapshot>),
    Path(FsPath),
    /// Nothing, if the file has no base, or only a small map was wanted.
    Map(Option<Box<FileMap>>),
    Xattrs(Xattrs),
    /// Nothing, if they are too many.
    Rows(Option<Box<UsedRows>>),
    /// Since format 4.
    FolderQuotas(Vec<FolderQuotaReport>),
    /// Since format 4.
    Totals(Option<TreeTotals>),
    /// Since format 4.
    Schedules(Schedules),
    /// Since format 4.
    Changed(ChangedInodes),
    /// In order, and each once.
    Paths(Vec<FsPath>),
    /// In nanoseconds since 1970. Since format 9.
    Time(i64),
}

/// A file as the snapshot has it, without the transaction's own writes. With this a client finds bytes by itself: any that
/// lies below `size`, in a page that is not patched, and in an extent of the base. `file_map.rs` has its methods.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileMap {
    pub base: BaseId,
    pub size: u64,
    pub page_bytes: u64,
    /// As in a [`PagesTicket`](crate::ticket::PagesTicket), for the whole file.
    pub patched: Bytes,
    /// It is left out if the client has it already.
    pub layout: Option<BaseLayout>,
    /// The namespace leaves these two empty, and the coordinator fills them in before it answers.
    pub terms: Option<(Bearer, Validity)>,
    /// The signature of the ticket for each stretch of the file.
    pub ticket_macs: Vec<[u8; 16]>,
}

/// Where the bytes of a base are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BaseLayout {
    /// The offsets in the file of which it tells. Unless the base has very many extents, those are all.
    pub window: std::ops::Range<u64>,
    /// In order.
    pub extents: Vec<Extent>,
    /// They have no tickets.
    pub blocks: Vec<LocatedBlock>,
    /// The signature of each extent's [proof](crate::ticket::ExtentProof).
    pub proof_macs: Vec<[u8; 16]>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stat {
    pub inode: InodeId,
    pub kind: Kind,
    /// Zero for a folder.
    pub size: u64,
    pub mode: u16,
    pub owner: String,
    pub group: String,
    pub copies: u8,
    /// What a symbolic link points at.
    pub target: Option<String>,
    /// The snapshot's, but a change to it causes no conflict. The same goes for the other times of modification: `ctime_ns`,
    /// and whatever a change of a folder's names sets, which is its `atime_ns` and the batches below.
    pub mtime_ns: i64,
    /// When its bytes, names, attributes or count of links last changed.
    pub ctime_ns: i64,
    /// When it was made, unless this has been set. Reading does not change it.
    pub atime_ns: i64,
    pub links: u32,
    /// The last batch that changed a file's bytes or a folder's names since it was made. Unlike `mtime_ns` nobody
    /// can set it, so it tells whether anything changed between some position and the snapshot. A file that was made with a
    /// note starts at the batch that made it.
    pub changed: Position,
    /// The transaction that made that change, or else the one that made it. A batch holds many.
    pub changed_by: TxnId,
    /// If one job's tasks made the latest changes, what `changed` was before the first of those. Otherwise `changed`.
    pub changed_before_job: Position,
    /// No change after this batch has done anything but append. In format 1 it is `changed`.
    pub rewritten: Position,
    /// How many edits the transaction that asks has made to the file. Those after [`crate::op::Op::ExpectOpen`], which are its
    /// mount's, count only for [all fields](crate::op::Fields::All). The mount asks for fewer, and so tells commands' edits from its own.
    pub edits: u32,
    pub coding: Coding,
    /// With an access ACL, the middle digit of `mode` is its mask.
    pub acls: Acls,
}

impl Stat {
    pub fn permissions(&self) -> Permissions<'_> {
        Permissions { owner: &self.owner, group: &self.group, mode: self.mode, acls: &self.acls }
    }

    /// See [`Acls::plain_mode`].
    pub fn plain_mode(&self) -> u16 {
        self.acls.plain_mode(self.mode)
    }

    pub fn file_version(&self) -> FileVersion {
        FileVersion { by: self.changed_by, edits: self.edits }
    }

    /// Whether the file has at most been appended to since a snapshot showed it as `older`.
    pub fn continues(&self, older: &Self) -> bool {
        self.edits == older.edits && self.rewritten <= older.changed && older.changed <= self.changed
    }

    pub fn occupant(&self) -> Occupant {
        let Self { changed, changed_by, changed_before_job, .. } = *self;
        Occupant::new(self.inode, self.kind, &self.target, BytesVersion { changed, changed_by, changed_before_job })
    }

    /// Text that differs whenever the bytes of a file may, whatever has been done to its size and its times. A folder's
    /// says nothing of its names, which only a listing reads.
    pub fn version(&self) -> String {
        let (changed, by) =
            if self.kind == Kind::Dir { (0, self.inode.txn) } else { (self.changed.0, self.changed_by) };
        // The time tells the edits of this transaction from as many of another.
        let own_edits = if self.edits == 0 { String::new() } else { format!("-{}-{}", self.edits, self.ctime_ns) };
        format!("{}-{changed}-{by}{own_edits}", self.inode)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub entries: Vec<Entry>,
    /// Whether names may follow the last one here.
    pub more: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub name: String,
    pub kind: Kind,
    pub inode: InodeId,
    pub stat: Option<Stat>,
    pub note: Option<Bytes>,
}

/// Where the bytes from the offset asked for up to `end` are. What no extent covers reads as zeros.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Located {
    pub end: u64,
    /// Whether the file ended before the range did.
    pub end_of_file: bool,
    /// In order, and cut to the range.
    pub extents: Vec<Extent>,
    pub blocks: Vec<LocatedBlock>,
    pub version: ReadVersion,
    /// Whether a write to the file would succeed now, unless the transaction is read-only. It is set only for a
    /// transaction's short reads, whose client can then defer its first write too.
    pub is_writable: bool,
    /// Where the blocks' datanodes are, if they are few and a user has asked outside a transaction. So a client that only
    /// reads a little need not fetch the list of all datanodes.
    pub holders: Vec<crate::datanode::DatanodeInfo>,
}

/// Which file a read has found, and how far its transaction had edited that. Nothing else can change what a
/// transaction reads, so this tells whether two of its reads are of one version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadVersion {
    pub inode: InodeId,
    /// How many edits the transaction has made to the file.
    pub edits: u32,
    /// The last of them, from 1, that overwrote or cut off any of the range that was read. Zero if none did.
    pub last_rewrite: u32,
}

impl ReadVersion {
    /// The version of a file that the transaction has not edited.
    pub fn unedited(inode: InodeId) -> Self {
        Self { inode, edits: 0, last_rewrite: 0 }
    }

    /// Whether this read has found the bytes that the file had at an earlier one, or bytes that were appended to them.
    pub fn continues(self, earlier: Self) -> bool {
        self.inode == earlier.inode && self.last_rewrite <= earlier.edits
    }
}

impl Located {
    /// Whether extents hold all of the `length` bytes that were asked for, with no hole and no end of the file.
    pub fn is_solid(&self, length: u64) -> bool {
        length > 0 && self.extents.iter().map(|extent| u64::from(extent.bytes)).sum::<u64>() == length
    }

    /// Lets `bearer` read the bytes of the extents, and no others of their blocks.
    pub fn sign_tickets(&mut self, key: &Key, bearer: Bearer, validity: Validity) {
        let range_of =
            |extent: &Extent| (extent.block, extent.block_offset..extent.block_offset.saturating_add(extent.bytes));
        let mut ranges = Vec::from_iter(self.extents.iter().map(range_of));
        ranges.sort_unstable_by_key(|(block, range)| (*block, range.start));
        for some in ranges.chunk_by(|a, b| a.0 == b.0).flat_map(|of_block| of_block.chunks(TICKET_RANGES_MAX)) {
            let block = &mut self.blocks[some[0].0 as usize];
            let ranges = some.iter().map(|(_, range)| range.clone()).collect();
            block.tickets.push(key.sign(ReadTicket { block: block.id, ranges, bearer, validity }));
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub file_offset: u64,
    pub bytes: u32,
    /// An index into [`Located::blocks`].
    pub block: u32,
    pub block_offset: u32,
}

/// A block of the reading transaction itself has no `bytes` and no `datanodes` here: its client knows them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocatedBlock {
    pub id: BlockId,
    pub bytes: u32,
    pub datanodes: SmallVec<[NodeName; 3]>,
    /// The nonce of each one's copy or fragment, for [routed](crate::routes) reads.
    pub nonces: SmallVec<[u32; 3]>,
    /// Those of `datanodes` that the coordinator takes to be down. A reader tries them last.
    pub down: Vec<NodeName>,
    /// Datanodes that may hold a copy though the block's row lists none there. Only a block down to its last has any.
    pub unlisted: Vec<NodeName>,
    /// For exactly the bytes that the extents name. The namespace leaves this, `down` and `unlisted` empty, and the
    /// coordinator fills them in before it answers.
    pub tickets: Vec<Signed<ReadTicket>>,
    /// Those of `datanodes` that have only a fragment, each after its number. Any of them serves any range, by asking the
    /// others, so a reader that ignores this is only slower.
    #[serde(with = "crate::format::Since::<4>")]
    pub fragments: Vec<(u8, NodeName)>,
}

impl LocatedBlock {
    /// `None` if it lists no holder.
    pub fn routed(&self) -> Option<RoutedBlock> {
        let holder = |(&datanode, &nonce): (&NodeName, &u32)| {
            let fragment = self.fragments.iter().find(|(_, name)| *name == datanode).map(|&(number, _)| number);
            Holder { datanode, nonce, fragment }
        };
        let holders = Vec::from_iter(self.datanodes.iter().zip(&self.nonces).map(holder));
        (!holders.is_empty()).then_some(RoutedBlock { id: self.id, bytes: self.bytes, holders })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedSnapshot {
    pub name: String,
    pub position: Position,
    pub owner: String,
    pub created_ms: u64,
    /// When an ordinary user's is deleted.
    pub expires_ms: Option<u64>,
    /// The submitter, if it holds a job's input.
    pub only_for: Option<String>,
    /// The schedule that made it, and that may delete it.
    #[serde(with = "crate::format::Since::<4>")]
    pub schedule: Option<String>,
}

impl NamedSnapshot {
    pub fn check_open_to(&self, user: &crate::User) -> Result<(), Error> {
        let name = &self.name;
        match self.only_for.as_ref().filter(|&only| *only != user.name && !user.superuser) {
            None => Ok(()),
            Some(submitter) => {
                Err(Error::denied(format!("snapshot {name} holds the input of a job, and is only for {submitter}")))
            }
        }
    }

    pub fn has_expired(&self, now_ms: u64) -> bool {
        self.expires_ms.is_some_and(|expires_ms| expires_ms <= now_ms)
    }
}
