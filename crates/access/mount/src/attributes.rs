//! Stats as POSIX has them.
//!
//! The cluster names owners and groups, and the kernel numbers them. A name that this machine knows gets its number,
//! and any other shows as the mounting user's. That is for show only: the coordinator decides who may do what.
//!
//! A transaction shows everything as the mounting user's. It may be in a user namespace that has no other user, and the
//! kernel refuses to change a file whose owner it cannot name.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use fuser::{FileAttr, FileType, INodeNo, SetAttr, TimeOrNow};
use nix::unistd::{Gid, Group, Uid, User};
use pactfs_types::op::{AttributeChange, Kind, Stat};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// The most that the kernel sends in one write, and so what programs are told to use.
pub const TRANSFER_BYTES: u32 = 1 << 20;

type Numbers = Mutex<FxHashMap<String, Option<u32>>>;

pub struct OwnerIds {
    shows_owners: bool,
    users: Numbers,
    groups: Numbers,
}

impl OwnerIds {
    pub fn new(shows_owners: bool) -> Self {
        Self { shows_owners, users: Mutex::default(), groups: Mutex::default() }
    }

    pub fn attributes(&self, ino: INodeNo, stat: &Stat) -> FileAttr {
        let mtime = to_time(stat.mtime_ns);
        FileAttr {
            ino,
            size: stat.size,
            blocks: stat.size.div_ceil(512),
            atime: mtime,
            mtime,
            ctime: mtime,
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
    pub fn change(&self, asked: &SetAttr, stat: &Stat) -> AttributeChange {
        let user_name = |uid| User::from_uid(Uid::from_raw(uid)).ok().flatten().map_or(uid.to_string(), |it| it.name);
        let group_name = |gid| Group::from_gid(Gid::from_raw(gid)).ok().flatten().map_or(gid.to_string(), |it| it.name);
        AttributeChange {
            mode: asked.mode.map(|mode| mode.bits()),
            owner: asked.uid.filter(|&uid| uid != self.uid(&stat.owner)).map(user_name),
            group: asked.gid.filter(|&gid| gid != self.gid(&stat.group)).map(group_name),
            mtime_ns: asked.mtime.map(|time| match time {
                TimeOrNow::SpecificTime(time) => to_ns(time),
                TimeOrNow::Now => now_ns(),
            }),
            ..AttributeChange::default()
        }
    }

    fn uid(&self, name: &str) -> u32 {
        let look_up = || User::from_name(name).ok().flatten().map(|user| user.uid.into());
        self.number(&self.users, name, look_up).unwrap_or_else(|| Uid::current().into())
    }

    fn gid(&self, name: &str) -> u32 {
        let look_up = || Group::from_name(name).ok().flatten().map(|group| group.gid.into());
        self.number(&self.groups, name, look_up).unwrap_or_else(|| Gid::current().into())
    }

    fn number(&self, known: &Numbers, name: &str, look_up: impl FnOnce() -> Option<u32>) -> Option<u32> {
        let mut known = self.shows_owners.then(|| known.lock())?;
        *known.entry(name.to_owned()).or_insert_with(|| name.parse().ok().or_else(look_up))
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
