//! The translation between the cluster's stats and POSIX attributes.
//!
//! The cluster names owners and groups, and the kernel numbers them. A name that this machine knows gets its number,
//! and [`ShownOwners`] says what any other gets. That is for show only: the coordinator decides who may do what.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use fuser::{FileAttr, FileType, INodeNo, SetAttr, TimeOrNow};
use nix::unistd::{Gid, Group, Uid, User};
use pactfs_types::op::{AttributeChange, Kind, Stat};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// The most that the kernel sends in one write, and so what programs are told to use.
pub const TRANSFER_BYTES: u32 = 1 << 20;

/// Linux's number for an account or group that has none.
const NOBODY: u32 = 65534;
/// A mount lasts long enough for accounts to come and go.
const NUMBER_TIME: Duration = Duration::from_secs(60);

type Numbers = Mutex<FxHashMap<String, (Option<u32>, Instant)>>;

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
    users: Numbers,
    groups: Numbers,
}

impl OwnerIds {
    pub fn new(shown: ShownOwners) -> Self {
        Self { shown, account: None, users: Mutex::default(), groups: Mutex::default() }
    }

    pub fn all_of(account: Option<u32>) -> Self {
        Self { account, ..Self::new(ShownOwners::AllOurs) }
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
            perm: stat.mode,
            nlink: stat.links,
            uid: self.uid(&stat.owner),
            gid: self.gid(&stat.group),
            rdev: 0,
            blksize: TRANSFER_BYTES,
            flags: 0,
        }
    }

    /// All that is asked but the size. Giving a file to whoever it seems to belong to already changes nothing.
    pub fn change(&self, asked: &SetAttr, stat: &Stat) -> Option<AttributeChange> {
        let user_name = |uid| User::from_uid(Uid::from_raw(uid)).ok().flatten().map_or(uid.to_string(), |it| it.name);
        let group_name = |gid| Group::from_gid(Gid::from_raw(gid)).ok().flatten().map_or(gid.to_string(), |it| it.name);
        let now_ns = now_ns();
        let ns = |time| if let TimeOrNow::SpecificTime(time) = time { to_ns(time) } else { now_ns };
        let change = AttributeChange {
            mode: asked.mode.map(|mode| mode.bits()),
            owner: asked.uid.filter(|&uid| uid != self.uid(&stat.owner)).map(user_name),
            group: asked.gid.filter(|&gid| gid != self.gid(&stat.group)).map(group_name),
            mtime_ns: asked.mtime.map(ns),
            atime_ns: asked.atime.map(ns),
            ..AttributeChange::default()
        };
        let changes = change != AttributeChange::default();
        changes.then_some(AttributeChange { ctime_ns: Some(now_ns), of_link: true, ..change })
    }

    fn uid(&self, name: &str) -> u32 {
        let look_up = || User::from_name(name).ok().flatten().map(|user| user.uid.into());
        self.number(&self.users, name, look_up).or(self.account).unwrap_or_else(|| Uid::current().into())
    }

    fn gid(&self, name: &str) -> u32 {
        let look_up = || Group::from_name(name).ok().flatten().map(|group| group.gid.into());
        self.number(&self.groups, name, look_up).or(self.account).unwrap_or_else(|| Gid::current().into())
    }

    fn number(&self, known: &Numbers, name: &str, look_up: impl FnOnce() -> Option<u32>) -> Option<u32> {
        let mut known = (self.shown != ShownOwners::AllOurs).then(|| known.lock())?;
        let number = match known.get(name) {
            Some(&(number, asked_at)) if asked_at.elapsed() < NUMBER_TIME => number,
            _ => {
                let number = name.parse().ok().or_else(look_up);
                known.insert(name.to_owned(), (number, Instant::now()));
                number
            }
        };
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
