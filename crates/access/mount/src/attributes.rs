//! The translation between the cluster's stats and POSIX attributes.
//!
//! The cluster names owners and groups, and the kernel numbers them. A name that this machine knows gets its number,
//! and [`ShownOwners`] says what any other owner gets, as [`groups`](crate::groups) does for groups.
//! That is for show only: the coordinator decides who may do what.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use fuser::{Errno, FileAttr, FileType, INodeNo, Mode, SetAttr, TimeOrNow};
use nix::unistd::{Gid, Uid};
use pactfs_types::User;
use pactfs_types::acl::Named;
use pactfs_types::op::{AttributeChange, Kind, Stat};
use rustix::thread::{CapabilitySet, capabilities};

use crate::fault::{FuseError, Result};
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
    /// The user's files show as ours. Others' never do, or `find -user $USER -delete` would remove them.
    UserAsOurs,
    /// The same, but a user whom this machine knows shows by that number.
    UserByName,
    /// A mount for all users is root's, whose files are trusted.
    UnknownAsNobody,
}

pub struct OwnerIds {
    shown: ShownOwners,
    /// The mount's, if it has just one.
    user: Option<User>,
    /// The user and group id that count as ours, in place of this process's.
    account: Option<u32>,
    users: UserIds,
    groups: GroupIds,
}

impl OwnerIds {
    pub fn new(shown: ShownOwners, user: Option<User>) -> Self {
        let is_always_ours = shown == ShownOwners::UserAsOurs;
        let groups = GroupIds::new(usual_group(&user), Gid::current().into(), is_always_ours, has_few_groups());
        Self { shown, user, account: None, users: UserIds::default(), groups }
    }

    /// For a mount that a worker's supervisor has made. Unless the worker may mount, that took a user namespace.
    pub fn hosted(account: Option<u32>, user: Option<User>) -> Self {
        let may_mount = capabilities(None).is_ok_and(|ours| ours.effective.contains(CapabilitySet::SYS_ADMIN));
        let (ours, has_one_number) = (account.unwrap_or_else(|| Gid::current().into()), !may_mount || has_few_groups());
        let mut groups = GroupIds::new(usual_group(&user), ours, true, has_one_number);
        if let Some(user) = user.as_ref().filter(|_| account.is_some()) {
            groups = groups.for_task_account_of(user);
        }
        Self { shown: ShownOwners::UserAsOurs, user, account, users: UserIds::default(), groups }
    }

    /// For a caller that sets owner, group and mode itself.
    pub fn blank() -> Self {
        let groups = GroupIds::new(None, NOBODY, true, true);
        Self { shown: ShownOwners::UserAsOurs, user: None, account: Some(NOBODY), users: UserIds::default(), groups }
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
    pub fn change(&self, asked: &SetAttr, stat: &Stat) -> Result<Option<AttributeChange>> {
        let now_ns = now_ns();
        let ns = |time| if let TimeOrNow::SpecificTime(time) = time { to_ns(time) } else { now_ns };
        let owner = asked.uid.filter(|&uid| uid != self.uid(&stat.owner) && !self.is_roots_habit(uid));
        // An administrator's `cp -p` could give its copy away, but then, not being root, could not set its permissions.
        if self.ours() != 0 && owner.is_some_and(|uid| self.users.is_stand_in(uid)) {
            return Err(FuseError(Errno::EPERM));
        }
        let group = asked.gid.filter(|&gid| gid != self.groups.number(&stat.group));
        let (mode, acl) = asked.mode.map(|mode| self.groups.mode_to_set(stat, mode.bits())).unzip();
        let change = AttributeChange {
            mode,
            acl: acl.flatten().map(Box::new),
            owner: owner.map(|uid| self.user_name(uid)).transpose()?,
            group: group.map(|gid| self.groups.name(gid).map_err(failed_lookup)).transpose()?,
            mtime_ns: asked.mtime.map(ns),
            atime_ns: asked.atime.map(ns),
            ..AttributeChange::default()
        };
        let changes = change != AttributeChange::default();
        Ok(changes.then_some(AttributeChange { ctime_ns: Some(now_ns), of_link: true, ..change }))
    }

    /// Run by root, `cp -p` and `tar` fail unless they may give a copy to its original's owner. Only they ask for a stand-in.
    /// If the cluster's user is an ordinary one the copy stays that user's, as it would if they knew.
    fn is_roots_habit(&self, uid: u32) -> bool {
        self.ours() == 0 && self.user.as_ref().is_some_and(|user| !user.superuser) && self.users.is_stand_in(uid)
    }

    /// Whether we are root with an ordinary user's key, or the reverse. `cp -p` then cannot give a copy to its original's owner.
    fn is_half_privileged(&self) -> bool {
        self.user.as_ref().is_some_and(|user| user.superuser != (self.ours() == 0))
    }

    pub fn number_in_acl(&self, whom: &Named) -> u32 {
        match whom {
            Named::User(name) if self.account.is_some() && self.is_user(name) => self.ours(),
            Named::User(name) => self.number_of_another(name),
            Named::Group(name) => self.groups.number(name),
        }
    }

    pub fn name_in_acl(&self, whom: &Named, number: u32) -> Result<String> {
        match whom {
            Named::User(_) => self.user_name(number),
            Named::Group(_) => self.groups.name(number).map_err(failed_lookup),
        }
    }

    fn user_name(&self, uid: u32) -> Result<String> {
        match &self.user {
            Some(user) if self.account == Some(uid) => Ok(user.name.clone()),
            _ => self.users.name(uid).map_err(failed_lookup),
        }
    }

    fn is_user(&self, name: &str) -> bool {
        self.user.as_ref().is_some_and(|user| user.name == name)
    }

    fn ours(&self) -> u32 {
        self.account.unwrap_or_else(|| Uid::current().into())
    }

    fn number_of_another(&self, name: &str) -> u32 {
        self.users.known(name).filter(|&uid| Some(uid) != self.account).unwrap_or_else(|| self.users.stand_in(name))
    }

    fn uid(&self, name: &str) -> u32 {
        // A user namespace may have no other user, and the kernel refuses to change a file whose owner it cannot name.
        let is_ours = self.is_user(name) || self.user.is_none() || self.groups.has_one_number;
        match self.shown {
            ShownOwners::UnknownAsNobody => self.users.known(name).unwrap_or(NOBODY),
            ShownOwners::UserByName if is_ours => self.users.known(name).unwrap_or_else(|| self.ours()),
            ShownOwners::UserAsOurs if is_ours => self.ours(),
            // With a true number, a copier's `chown` could not be told from one that is meant.
            ShownOwners::UserAsOurs if self.is_half_privileged() => self.users.stand_in(name),
            _ => self.number_of_another(name),
        }
    }
}

/// The one that the user's new files get.
fn usual_group(user: &Option<User>) -> Option<String> {
    user.as_ref().map(|user| user.primary_group().to_owned())
}

/// The number may well have a name, so it must not be stored as it is.
fn failed_lookup(error: std::io::Error) -> FuseError {
    tracing::warn!(%error, "this machine's database of users and groups has failed");
    FuseError(Errno::EIO)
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
