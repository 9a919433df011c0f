//! The translation between the cluster's stats and POSIX attributes.
//!
//! The cluster names owners and groups, and the kernel numbers them. A name that this machine knows gets its number,
//! and [`ShownOwners`] says what any other owner gets, as [`groups`](crate::groups) does for groups.
//! That is for show only: the coordinator decides who may do what.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use fuser::{FileAttr, FileType, INodeNo, Mode, SetAttr, TimeOrNow};
use nix::unistd::{Gid, Uid};
use pactfs_types::acl::Named;
use pactfs_types::op::{AttributeChange, Kind, Stat};
use rustix::thread::{CapabilitySet, capabilities};

use crate::groups::{GroupIds, UserIds, has_few_groups};

/// What a program asks for, and its umask. Only the coordinator knows whether a default ACL overrides that.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct NewMode {
    pub mode: u16,
    pub umask: u16,
}

impl NewMode {
    pub fn new(mode: Mode, umask: Mode) -> Self {
        Self { mode: mode.bits(), umask: umask.bits() }
    }
}

/// The most that the kernel sends in one write, and so what programs are told to use.
pub const TRANSFER_BYTES: u32 = 1 << 20;

/// Linux's number for an account or group that has none.
const NOBODY: u32 = 65534;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ShownOwners {
    /// A transaction may be in a user namespace that has no other user, and the kernel refuses to change a file whose
    /// owner it cannot name.
    AllOurs,
    UnknownAsOurs,
    /// A mount for all users is root's, whose files are trusted.
    UnknownAsNobody,
}

pub struct OwnerIds {
    shown: ShownOwners,
    /// The user and group id that count as ours, in place of this process's.
    account: Option<u32>,
    users: UserIds,
    groups: GroupIds,
}

impl OwnerIds {
    /// `usual_group` is the one that the user's new files get.
    pub fn new(shown: ShownOwners, usual_group: Option<String>) -> Self {
        let groups = GroupIds::new(usual_group, Gid::current().into(), shown == ShownOwners::AllOurs, has_few_groups());
        Self { shown, account: None, users: UserIds::default(), groups }
    }

    /// For a mount that a worker's supervisor has made. Unless the worker may mount, that took a user namespace.
    pub fn all_of(account: Option<u32>, usual_group: Option<String>) -> Self {
        let may_mount = capabilities(None).is_ok_and(|ours| ours.effective.contains(CapabilitySet::SYS_ADMIN));
        let has_one_number = !may_mount || has_few_groups();
        let groups = GroupIds::new(usual_group, account.unwrap_or_else(|| Gid::current().into()), true, has_one_number);
        Self { shown: ShownOwners::AllOurs, account, users: UserIds::default(), groups }
    }

    /// For a caller that sets owner, group and mode itself.
    pub fn blank() -> Self {
        let groups = GroupIds::new(None, NOBODY, true, true);
        Self { shown: ShownOwners::AllOurs, account: Some(NOBODY), users: UserIds::default(), groups }
    }

    pub fn attributes(&self, ino: INodeNo, stat: &Stat) -> FileAttr {
        let mtime = to_time(stat.mtime_ns);
        FileAttr {
            ino,
            size: stat.size,
            blocks: stat.size.div_ceil(512),
            atime: to_time(stat.atime_ns),
            mtime,
            ctime: to_time(stat.ctime_ns),
            crtime: mtime,
            kind: file_type(stat.kind),
            perm: self.groups.shown_mode(stat),
            nlink: stat.links,
            uid: self.uid(&stat.owner),
            gid: self.groups.number(&stat.group),
            rdev: 0,
            blksize: TRANSFER_BYTES,
            flags: 0,
        }
    }

    /// All that is asked but the size. Giving a file to whoever it seems to belong to already changes nothing.
    pub fn change(&self, asked: &SetAttr, stat: &Stat) -> Option<AttributeChange> {
        let user_name = |uid| self.users.name(uid);
        let now_ns = now_ns();
        let ns = |time| if let TimeOrNow::SpecificTime(time) = time { to_ns(time) } else { now_ns };
        let change = AttributeChange {
            mode: asked.mode.map(|mode| mode.bits()),
            owner: asked.uid.filter(|&uid| uid != self.uid(&stat.owner)).map(user_name),
            group: asked.gid.filter(|&gid| gid != self.groups.number(&stat.group)).map(|gid| self.groups.name(gid)),
            mtime_ns: asked.mtime.map(ns),
            atime_ns: asked.atime.map(ns),
            ..AttributeChange::default()
        };
        let changes = change != AttributeChange::default();
        changes.then_some(AttributeChange { ctime_ns: Some(now_ns), of_link: true, ..change })
    }

    pub fn number_in_acl(&self, whom: &Named) -> u32 {
        match whom {
            Named::User(name) => self.users.number(name),
            Named::Group(name) => self.groups.number(name),
        }
    }

    pub fn name_in_acl(&self, whom: &Named, number: u32) -> String {
        if matches!(whom, Named::User(_)) { self.users.name(number) } else { self.groups.name(number) }
    }

    fn uid(&self, name: &str) -> u32 {
        self.known_uid(name).or(self.account).unwrap_or_else(|| Uid::current().into())
    }

    fn known_uid(&self, name: &str) -> Option<u32> {
        let number = (self.shown != ShownOwners::AllOurs).then_some(&self.users)?.known(name);
        number.or((self.shown == ShownOwners::UnknownAsNobody).then_some(NOBODY))
    }
}

/// A folder of our own that stands for none in the cluster.
pub fn bare_folder(ino: INodeNo, perm: u16) -> FileAttr {
    FileAttr {
        ino,
        size: 0,
        blocks: 0,
        atime: UNIX_EPOCH,
        mtime: UNIX_EPOCH,
        ctime: UNIX_EPOCH,
        crtime: UNIX_EPOCH,
        kind: FileType::Directory,
        perm,
        nlink: 1,
        uid: Uid::effective().into(),
        gid: Gid::effective().into(),
        rdev: 0,
        blksize: TRANSFER_BYTES,
        flags: 0,
    }
}

pub fn file_type(kind: Kind) -> FileType {
    match kind {
        Kind::File => FileType::RegularFile,
        Kind::Dir => FileType::Directory,
        Kind::Symlink => FileType::Symlink,
        Kind::Fifo => FileType::NamedPipe,
        Kind::Socket => FileType::Socket,
    }
}

pub fn now_ns() -> i64 {
    to_ns(SystemTime::now())
}

fn to_ns(time: SystemTime) -> i64 {
    let clamped = |span: Duration| i64::try_from(span.as_nanos()).unwrap_or(i64::MAX);
    time.duration_since(UNIX_EPOCH).map_or_else(|before| -clamped(before.duration()), clamped)
}

fn to_time(ns: i64) -> SystemTime {
    let span = Duration::from_nanos(ns.unsigned_abs());
    if ns < 0 { UNIX_EPOCH - span } else { UNIX_EPOCH + span }
}
