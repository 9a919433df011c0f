//! The operations of a transaction.
//!
//! Operations name files by path and bytes by the blocks that hold them; the bytes themselves go to datanodes.
//! The same operations on the same snapshot always have the same effect, which is what lets a client resume a
//! transaction at a new coordinator.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::acl::{AclChange, Acls};
pub use crate::answer::{
    Answer, BaseLayout, Entry, Extent, FileMap, Listing, Located, LocatedBlock, NamedSnapshot, ReadVersion, Stat,
    Xattrs,
};
use crate::coding::Coding;
use crate::file_ranges::FileRanges;
pub use crate::kind::Kind;
use crate::open_files::{FileVersion, Guard, OpenAccess};
use crate::quota::{Limit, QuotaSubject};
use crate::schedules::Cadence;
use crate::snapshots::ChangeCursor;
pub use crate::used_rows::NOTE_BYTES_MAX;
use crate::used_rows::NoteOfRows;
use crate::{Error, FsPath, InodeId, Position, Result, TaskLabel};

/// No file reaches past this offset.
pub const FILE_BYTES_MAX: u64 = i64::MAX as u64;
/// Large notes are for the records of jobs. They lie on every namenode's disk, so users and tasks get less.
pub const USER_NOTE_BYTES_MAX: usize = 4 << 10;
/// The most that the names and values of one inode's extended attributes may add up to, as on ext4.
pub const XATTR_BYTES_MAX: usize = 4 << 10;
/// Begins the name of every extended attribute. Linux's other namespaces grant rights, and ACLs are part of the inode.
pub const XATTR_PREFIX: &str = "user.";
/// The most entries or extents in one answer.
pub const PAGE_MAX: u32 = 4096;
/// A name in the root folder that listings leave out, and that only a superuser may make, rename or remove.
pub const SYSTEM_FOLDER: &str = ".pactfs";

/// In the system folder: the schedulers' records, and each job's own folder.
pub const JOBS_FOLDER: &str = "jobs";

/// In the system folder: a folder for each user, with what the tasks of their unpublished jobs have removed.
pub const REMOVED_FOLDER: &str = "removed";

/// Begins the name of each job's snapshot. No user may take such a name, and so a worker that outlives a job never
/// finds other files under it.
pub const JOB_SNAPSHOT_PREFIX: &str = ".job-";

/// Begins the name of each snapshot that a backup is made from. It expires as a user's does, in case backups stop.
pub const OFFSITE_SNAPSHOT_PREFIX: &str = ".offsite-";

/// Operations that take effect together or not at all. What a failed step read still counts as read.
pub type Step = Vec<Op>;
/// One answer for each operation of a step, or the first error.
pub type StepResult = Result<Vec<Answer>>;

/// Symbolic links are followed, except in the last part of a path that is made, removed, renamed or cloned.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    /// Reads [all fields](Fields::All), but not a folder's listing.
    Stat {
        path: FsPath,
        follow: bool,
    },
    /// One page of a folder, in bytewise order of name.
    List {
        path: FsPath,
        after: Option<String>,
        limit: u32,
        detail: Detail,
    },
    /// Reads a byte range, or as much of its start as fits in one answer, by saying where the bytes are.
    Locate {
        path: FsPath,
        offset: u64,
        length: u64,
    },
    ReadNote {
        path: FsPath,
    },
    ListSnapshots,

    /// A default ACL narrows the `mode` of whatever is made. With no `mode`, that ACL alone decides, or else a umask of 022.
    ///
    /// With `parents`, as `mkdir -p`, which does not conflict with another transaction that makes the same folders.
    Mkdir {
        path: FsPath,
        parents: bool,
        mode: Option<u16>,
    },
    /// As open(2) with `O_CREAT`: unless it would refuse what exists, it follows a link in the last part too. A new
    /// file may be written for the rest of the step, whatever its mode.
    Create {
        path: FsPath,
        if_exists: IfExists,
        mode: Option<u16>,
    },
    /// Lays `pieces` end to end in an existing file. It reads neither the file's size nor its bytes.
    Write {
        path: FsPath,
        at: WriteAt,
        pieces: Vec<Piece>,
    },
    Truncate {
        path: FsPath,
        size: u64,
    },
    /// As rename(2); without `replace`, fails if `to` exists.
    Rename {
        from: FsPath,
        to: FsPath,
        replace: bool,
    },
    /// Copies a file, or with `recursive` a tree, by sharing its blocks. Keeps modes and times. Replaces a file, never
    /// a folder.
    Clone {
        from: FsPath,
        to: FsPath,
        recursive: bool,
    },
    Remove {
        path: FsPath,
        what: Removal,
    },
    /// A symbolic link at `target` is followed, unless the step has just expected that link itself.
    Link {
        target: FsPath,
        path: FsPath,
    },
    Symlink {
        target: String,
        path: FsPath,
    },
    SetAttributes {
        path: FsPath,
        change: AttributeChange,
    },
    /// Replaces the note of an existing file or folder: a small value kept with the metadata, at no cost in blocks.
    WriteNote {
        path: FsPath,
        note: Bytes,
    },
    /// Pins, under a name, the snapshot that this transaction reads, which lacks its own changes. It gives its readers
    /// only what they could read then and can now, or could just before it was removed. Unless a superuser made it,
    /// it expires. The client refuses it in a transaction that does anything else.
    CreateSnapshot {
        name: String,
    },
    DeleteSnapshot {
        name: String,
    },

    /// Fails as not found unless `path` itself still names `inode`. For the rest of the step the file is as good as
    /// open: its owner, who could change its mode anyway, may write to it whatever the mode.
    Expect {
        path: FsPath,
        inode: InodeId,
    },
    /// Makes the commit fail, as existing, unless it takes away the last link of what is now at `path`. It reads
    /// no count of links, so a change to that causes no conflict.
    ExpectLastLink {
        path: FsPath,
    },
    /// As a `Locate` of each range, but with no answer: the client has had that from a [side read](crate::coordinator::SideRead), or
    /// its cache.
    HasRead {
        path: FsPath,
        ranges: Vec<Range<u64>>,
    },
    /// Says which task commits this transaction, for the messages of those that lose a conflict to it.
    Label(TaskLabel),
    /// As `CreateSnapshot`, for a job's input. Only `user` and superusers may read it, and `user` keeps the rights that
    /// they have now. For superusers.
    PinInput {
        name: String,
        user: String,
    },
    /// If `path` names a file, lets the transaction's later steps reach it at its [`held_path`] whatever becomes of
    /// its names, as a descriptor does. That path serves to read, write, truncate and stat it, to set its attributes,
    /// and for `Expect` and `Hold`. A file that is left with no name is gone at the commit.
    Hold {
        path: FsPath,
    },
    /// Gives a name below `folder`, which it makes if need be, to each older file and tree that the transaction has so far
    /// removed or replaced outside [`JOBS_FOLDER`]. `folder` must lie in [`REMOVED_FOLDER`].
    KeepRemoved {
        folder: FsPath,
    },
    /// Stats a folder, and lets the transaction's later steps list, locate and hold at and below its [`held_path`], by
    /// no link. That is how a walk reaches what renames have nested deeper than a path can go.
    HoldFolder {
        path: FsPath,
    },
    /// Gives a path to a folder, or to a file that earlier transactions have moved or linked. It tells only what the user
    /// could find out by listing folders, or by trying the names of `seen_at`, and otherwise fails as not found.
    Find {
        inode: InodeId,
        seen_at: FsPath,
    },
    /// Fails if the transaction has so far done what its job's publication would spoil: put or written anything but a new
    /// folder at or below `replaced`, left anything else in the folder above `unpublished`, changed [`JOBS_FOLDER`] outside
    /// that folder, or made a link in it whose target lies in one of the `transient` folders. What it finds is not validated,
    /// but for the way to `replaced` if the transaction has moved a folder onto that. It may not divert that way by a link.
    ExpectLasting {
        unpublished: FsPath,
        replaced: Option<FsPath>,
        transient: Vec<String>,
    },
    /// Gives a [`FileMap`], unless the file has no such map as is wanted. It takes the right to read the file, and reads the path
    /// alone. The client's later `HasRead`s say what it used.
    Map {
        path: FsPath,
        wanted: crate::file_map::MapWanted,
    },

    /// Makes a FIFO or a socket. Only its name and attributes are stored: what passes through it stays on one machine.
    Mknod {
        path: FsPath,
        kind: Kind,
        mode: u16,
    },
    /// Makes a file at least this long. Unlike `Truncate` it never cuts off what others have written meanwhile.
    Extend {
        path: FsPath,
        size: u64,
    },
    /// Makes a range of a file read as zeros, and lets go of its blocks. The size stays.
    PunchHole {
        path: FsPath,
        range: Range<u64>,
    },
    /// Reads all the extended attributes of a file or folder, which takes the right to read it.
    ReadXattrs {
        path: FsPath,
    },
    /// An inode's extended attributes are one row, so this reads them all.
    ChangeXattr {
        path: FsPath,
        name: String,
        change: XattrChange,
    },
    /// Fails as denied unless the user has these rights over what `path` itself names. It reads only permissions.
    CheckRights {
        path: FsPath,
        rights: Rights,
    },
    /// Replaces those limits that are given. It holds for every later commit. For superusers.
    SetQuota {
        subject: QuotaSubject,
        bytes: Option<Limit>,
        files: Option<Limit>,
    },
    /// As `Clone` of anything but a folder, with `from` as a named snapshot has it. It fails if that snapshot
    /// has been deleted since, which a replay may find, so send this only in the request that commits.
    CloneAt {
        snapshot: String,
        from: FsPath,
        to: FsPath,
        recursive: bool,
    },
    /// Follows `path` through all links. If it leads nowhere, the answer is the path that was being looked for when the walk
    /// stopped, without the links that it had passed, and up to any `..` that it had yet to take.
    DeadEnd {
        path: FsPath,
    },

    /// Checks the rights to a file, and answers with its [handle](crate::open_files). That serves as a held path does, in any
    /// request and with those rights, until the file has lost its last name. A transaction that uses it conflicts with any
    /// change to the file. With `leases`, the commit gives its client the lease of a file that the transaction has made.
    Open {
        path: FsPath,
        access: OpenAccess,
        leases: bool,
    },
    /// As `Expect`, and the rest of the step edits the file for the mount that has it open. Fails as existing if the file is
    /// not at `version`, which holds at the commit too, unless `path` is a held one.
    ExpectOpen {
        path: FsPath,
        inode: InodeId,
        version: Option<FileVersion>,
    },
    /// Has the transaction's later steps refuse to edit a held file, other than after `ExpectOpen`.
    Guard {
        path: FsPath,
        guard: Option<Guard>,
    },
    /// As copy_file_range(2), by sharing blocks: it copies no further than the end of `from`. Fails as existing if that is
    /// not at `version`, and as invalid if the range has more than [`PAGE_MAX`] extents.
    CloneRange {
        from: FsPath,
        version: Option<FileVersion>,
        range: Range<u64>,
        to: FsPath,
        offset: u64,
    },
    /// Tells which rows the transaction has read and written so far. It adds nothing to either set.
    DescribeRows,
    /// Makes a file that must not exist yet, with a note that holds what `DescribeRows` would have answered just before.
    /// It gives that answer too. So a task's commit needs no earlier request to learn what its record is to say.
    CreateRecord {
        path: FsPath,
        note: Box<NoteOfRows>,
    },
    /// Gives a named snapshot another name. For superusers.
    RenameSnapshot {
        from: String,
        to: String,
    },
    /// Has a job's pin keep the bytes of these files only. It still shows every name and attribute. A second narrowing does
    /// nothing. For superusers. Since format 3.
    NarrowPin {
        name: String,
        files: FileRanges,
    },
    /// As `SetQuota`, for all that lies below a folder. Since format 4.
    SetFolderQuota {
        path: FsPath,
        bytes: Option<Limit>,
        files: Option<Limit>,
    },
    /// The snapshot's folders that have a quota, and that the user may list. That cannot be validated, so the transaction
    /// can no longer write. Since format 4.
    ListFolderQuotas,
    /// What a walk of a tree would add up to, if that is known without one. Since format 4.
    Totals {
        path: FsPath,
    },
    /// Adds, changes or removes a schedule of snapshots. Those that it has made stay. For superusers. Since format 4.
    SetSchedule {
        name: String,
        cadence: Option<Cadence>,
    },
    /// Since format 4.
    ListSchedules,
    /// One page of the inodes that have changed since an earlier named snapshot. That cannot be validated, so the
    /// transaction can no longer write. Since format 4.
    ChangedSince {
        snapshot: String,
        cursor: ChangeCursor,
    },
    /// As `CloneRange`, with `from` as a named snapshot has it. Fails as existing unless that is the `original`. As with
    /// `CloneAt`, send this only in the request that commits. Since format 4.
    CloneRangeAt {
        snapshot: String,
        from: FsPath,
        original: (InodeId, FileVersion),
        range: Range<u64>,
        to: FsPath,
        offset: u64,
    },
    /// As `Stat`, for a caller that uses only some of the answer. Changes to the rest cause no conflict. Since format 5.
    StatFields {
        path: FsPath,
        follow: bool,
        fields: Fields,
    },
    /// Fails as invalid if this name, or what has it, has been written in any way after that position. The names in a folder, and
    /// its times if those names have changed, count only `with_names`. That cannot be validated, so the transaction can no longer write.
    ExpectUnchangedSince {
        path: FsPath,
        since: Position,
        with_names: bool,
    },
    /// As a `Write` of each piece at its offset, in order. The path is resolved only once.
    WriteScattered {
        path: FsPath,
        writes: Vec<(u64, Piece)>,
    },
    /// From here on, what operations only read is not validated, and a change to a file expects the version that the
    /// snapshot has. This weakens no other transaction's promises.
    UseSnapshotIsolation,
    /// If the commit would lose a conflict, lists the paths that both this transaction and others have changed since the
    /// snapshot. The answer is of the newest rows, so it is advice: only the commit decides.
    ListClashes,
    /// For the rest of the step, each path must stay in the folder that its first `depth` names lead to, which they must do
    /// by no symbolic link. A link that leads out of it fails as denied. Since format 8.
    Confine {
        depth: u16,
    },
    /// Fails as existing unless `path` leads to this version of this file, which holds at the commit too. Since format 8.
    ExpectVersion {
        path: FsPath,
        inode: InodeId,
        version: FileVersion,
    },
    /// For the rest of the step, a mode that is given for something new loses these bits, unless its folder has a default ACL.
    /// Since format 8.
    Umask(u16),
    /// As `Mkdir` with `parents`, and marks each folder that it makes as [implied](crate::objects::IMPLIED_FOLDER). Since format 9.
    ImplyFolders {
        path: FsPath,
    },
    /// Sees to it that a write to `path` reaches no other name. A symbolic link, or a file that has other names, gives way to a new
    /// file with the owner and permissions of the one that it showed. That takes the right to write it. A link that leads
    /// nowhere is removed. Since format 9.
    Detach {
        path: FsPath,
        how: Detachment,
    },
    /// Makes a file or folder at `to` that lets in nobody whom `from` keeps out. `with_bytes` it is a clone, and the name must be free.
    /// Otherwise it is empty and its owner may fill it, and whatever has the name already is left. Since format 9.
    Imitate {
        from: FsPath,
        to: FsPath,
        with_bytes: bool,
    },
    /// Appends all of `from`, which the transaction has not written, to a file that it has made. As with `Clone` the blocks are shared,
    /// and there may be any number of them. Since format 9.
    AppendClone {
        from: FsPath,
        to: FsPath,
    },
    /// Since when `path` has led to what it does: the latest ctime of its file and of the links on the way, or move of a folder there.
    /// Unlike an mtime, that does not go back when something older takes the path. It is not validated. Since format 9.
    Arrival {
        path: FsPath,
    },
    /// Lists some of the paths that `ListClashes` compares, or all if they are fewer than `count_max`. Since format 9.
    ListChanges {
        count_max: u32,
    },
}

/// Nothing is stored below this.
const HELD_FOLDER: &str = "/.pactfs/held/";

/// See [`Op::Hold`].
pub fn held_path(file: InodeId) -> FsPath {
    format!("{HELD_FOLDER}{file}").parse().expect("an id is a valid name")
}

/// Leads to a held file as it was while its [`Stat::edits`] was this. It serves only to read.
pub fn held_version_path(file: InodeId, edits: u32) -> FsPath {
    held_path(file).join(&edits.to_string()).expect("a number is a valid name")
}

pub fn is_held_path(path: &FsPath) -> bool {
    path.as_str().starts_with(HELD_FOLDER)
}

impl Op {
    pub fn only_reads(&self) -> bool {
        matches!(
            self,
            Self::Stat { .. }
                | Self::StatFields { .. }
                | Self::List { .. }
                | Self::Locate { .. }
                | Self::ReadNote { .. }
                | Self::ListSnapshots
                | Self::ChangedSince { .. }
                | Self::Expect { .. }
                | Self::HasRead { .. }
                | Self::Find { .. }
                | Self::DeadEnd { .. }
                | Self::ExpectUnchangedSince { .. }
                | Self::Hold { .. }
                | Self::HoldFolder { .. }
                | Self::Map { .. }
                | Self::ReadXattrs { .. }
                | Self::CheckRights { .. }
                | Self::Open { .. }
                | Self::ExpectOpen { .. }
                | Self::DescribeRows
                | Self::ListFolderQuotas
                | Self::ListSchedules
                | Self::Totals { .. }
                | Self::Confine { .. }
                | Self::Umask(_)
                | Self::ExpectVersion { .. }
                | Self::Arrival { .. }
        )
    }

    /// Whether any member can run it in a query. That leaves out `Locate`, since only the coordinator knows which datanodes
    /// are down, and the operations that read rows without versions, which a member may have before the coordinator does.
    pub fn suits_members(&self) -> bool {
        matches!(
            self,
            Self::Stat { .. }
                | Self::StatFields { .. }
                | Self::List { .. }
                | Self::ReadNote { .. }
                | Self::ListSnapshots
                | Self::Expect { .. }
                | Self::DeadEnd { .. }
                | Self::Hold { .. }
                | Self::HoldFolder { .. }
                | Self::ReadXattrs { .. }
                | Self::CheckRights { .. }
        )
    }

    /// Whether these may make the namespace larger. A truncation changes the file's time anyway, so it may also say to what.
    pub fn may_add_together(step: &[Self]) -> bool {
        let truncated = step.iter().find_map(|op| if let Self::Truncate { path, .. } = op { Some(path) } else { None });
        let times_truncation = |op: &Self| match op {
            Self::SetAttributes { path, change } => {
                *change == AttributeChange { mtime_ns: change.mtime_ns, ..AttributeChange::default() }
                    && truncated == Some(path)
            }
            _ => false,
        };
        step.iter().any(|op| op.may_add() && !times_truncation(op))
    }

    fn may_add(&self) -> bool {
        use Op::{DeleteSnapshot, ExpectLastLink, Label, Remove, SetQuota, Truncate};
        let frees = matches!(self, Remove { .. } | DeleteSnapshot { .. } | Truncate { .. } | ExpectLastLink { .. });
        let adds_nothing = matches!(
            self,
            Label(_)
                | Self::UseSnapshotIsolation
                | Self::ListClashes
                | Self::ListChanges { .. }
                | Self::SetSchedule { .. }
                | Self::Guard { .. }
                | Self::ExpectLasting { .. }
                | Self::ChangeXattr { change: XattrChange::Remove, .. }
        );
        // A quota is how an administrator stops whoever is filling the disks.
        !(frees || self.only_reads() || adds_nothing || matches!(self, SetQuota { .. } | Self::SetFolderQuota { .. }))
    }

    /// For operations that come from an ordinary user or a task.
    pub fn check_user_note(&self) -> Result<(), Error> {
        match self {
            Self::CreateRecord { .. } => Err(Error::invalid("only a worker makes a task's record")),
            Self::WriteNote { path, note } if note.len() > USER_NOTE_BYTES_MAX => Err(Error::invalid(format!(
                "the note for {path} has more than {USER_NOTE_BYTES_MAX} bytes; keep that in a file instead"
            ))),
            _ => Ok(()),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Detail {
    Names,
    Stats,
    StatsAndNotes,
    /// As `Stats`, for a caller that uses only these. Since format 5.
    Fields(Fields),
}

/// How much of a [`Stat`] its caller uses, which is what the commit validates. Each includes those before it. Since format 5.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Fields {
    /// All but what the others add.
    Basic,
    /// All that stat(2) tells: also the count of links, and the time of access.
    Posix,
    /// Also the version of a file's bytes, which every write changes.
    All,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IfExists {
    Refuse,
    Keep,
    Truncate,
    /// As `Truncate`, for a copy of some other file. It gets the mode given, and may be written for the rest of the
    /// step whatever that is. Another user's file keeps its mode, and is refused if the copy would not be safe there.
    Overwrite,
}

/// See [`Op::Detach`]. Since format 9.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Detachment {
    Empty,
    WithBytes,
    /// As `Empty`, and even a file that has no other name gives way, whoever may write its folder.
    Anew,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteAt {
    Offset(u64),
    /// Wherever the file ends when the transaction commits.
    End,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Removal {
    /// As unlink(2).
    File,
    /// As rmdir(2).
    EmptyFolder,
    FileOrEmptyFolder,
    /// Anything, if the user may remove every name in it. That seldom costs more for a larger tree.
    Tree,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttributeChange {
    pub mode: Option<u16>,
    pub owner: Option<String>,
    pub group: Option<String>,
    pub mtime_ns: Option<i64>,
    /// The copies wanted of a file's blocks. What is made in a folder inherits the folder's.
    pub copies: Option<u8>,
    pub atime_ns: Option<i64>,
    /// In place of the time of the commit, for a mount that has shown this one already.
    pub ctime_ns: Option<i64>,
    /// Whether a symbolic link in the last part of the path is changed itself, rather than followed.
    pub of_link: bool,
    /// Inherited as `copies` is.
    pub coding: Option<Coding>,
    /// It is applied after `mode`.
    pub acl: Option<Box<AclChange>>,
}

impl AttributeChange {
    /// For a copy that was made with its original's `mode`. It replaces what that has inherited, if the original has ACLs.
    pub fn of_copy(mode: u16, acls: Acls) -> Self {
        let acl = (!acls.is_none()).then(|| Box::new(AclChange::Both(acls)));
        Self { mode: acl.as_ref().map(|_| mode), acl, ..Self::default() }
    }

    pub fn sets_only_times(&self) -> bool {
        matches!(self, Self { mode: None, owner: None, group: None, copies: None, coding: None, acl: None, .. })
    }

    /// For bytes that were written at this time by the writer's clock.
    pub fn written_at(time_ns: i64) -> Self {
        Self { mtime_ns: Some(time_ns), ctime_ns: Some(time_ns), ..Self::default() }
    }
}

/// One that would go past [`XATTR_BYTES_MAX`] fails as invalid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum XattrChange {
    Set(Bytes),
    /// Fails as existing if there is one.
    Create(Bytes),
    /// This and `Remove` fail as not found if there is none.
    Replace(Bytes),
    Remove,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rights {
    pub read: bool,
    pub write: bool,
    /// To run a file, or to search a folder.
    pub execute: bool,
    /// To do what only an owner may.
    pub own: bool,
}

/// A range of one of the transaction's own blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub block_index: u32,
    pub offset: u32,
    pub bytes: u32,
}
