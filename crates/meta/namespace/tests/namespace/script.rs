//! Scenarios as text. A line is `WHO OPERATION [; OPERATION]... [=> RESULT]`, and is one step.
//!
//! `WHO` names an open transaction, which begins on its first line; or it is `now`, for one that commits at once and
//! is decided. `t/ann` and `now/ann` act as `ann`, and the others as `admin`. Without `=>` the step must succeed.
//! `@monday/ann` reads the named snapshot `monday`.

use std::collections::BTreeMap;

use pactfs_namespace::{Snapshot, Transaction};
use pactfs_types::acl::{Acl, AclChange, Named};
use pactfs_types::coding::Coding;
use pactfs_types::op::{AttributeChange, Detail, Fields, IfExists, Kind, Op, Removal, Rights, WriteAt, XattrChange};
use pactfs_types::quota::{Limit, QuotaSubject};
use pactfs_types::{Format, FsPath, Position};

use crate::harness::{Action, Filesystem, Outcome, Seen};

pub struct Script {
    pub fs: Filesystem,
    open: BTreeMap<String, Transaction>,
    /// Whether a named transaction's commit is decided at once, rather than left in flight.
    decides: bool,
}

/// Runs a scenario twice: with each named transaction's commit decided before the next line, and left in flight.
#[track_caller]
pub fn check(text: &str) {
    for decides in [true, false] {
        Script { decides, ..Script::new() }.play(text);
    }
}

impl Script {
    pub fn new() -> Self {
        Self { fs: Filesystem::new(), open: BTreeMap::new(), decides: true }
    }

    pub fn in_format(format: Format) -> Self {
        Self { fs: Filesystem::in_format(format), ..Self::new() }
    }

    #[track_caller]
    pub fn play(&mut self, text: &str) -> &mut Self {
        for line in text.lines().map(str::trim).filter(|line| !line.is_empty()) {
            let (command, expected) = line.split_once("=>").map_or((line, None), |(c, e)| (c.trim(), Some(e.trim())));
            let (who, step) = command.split_once(' ').unwrap();
            let (label, user) = who.split_once('/').unwrap_or((who, "admin"));
            let result = self.perform(label, user, step.trim());
            match expected {
                Some(expected) => assert_eq!(result.unwrap_or_else(|error| error), expected, "{line}"),
                None => assert!(result.is_ok(), "{line}: {result:?}"),
            }
        }
        self
    }

    pub fn snapshots(&self) -> Vec<Position> {
        self.open.values().map(Transaction::snapshot).collect()
    }

    pub fn tidy(&mut self) -> &mut Self {
        self.fs.tidy(&self.snapshots());
        self
    }

    fn perform(&mut self, label: &str, user: &str, step: &str) -> Result<String, String> {
        if label == "now" {
            self.fs.decide_all();
        } else if let Some(name) = label.strip_prefix('@') {
            let position = self.fs.view().named_pin(name).unwrap().position;
            let mut reader = self.fs.begin_at(user, position).rechecking_rights(true);
            reader.judge_by(Snapshot::new(self.fs.store.clone(), self.fs.store.applied()));
            return show(self.fs.run(&mut reader, &parse(step)));
        }
        let mut txn = self.open.remove(label).unwrap_or_else(|| self.fs.begin(user));
        let result = match step {
            "begin" | "commit" => Ok(Vec::new()),
            "abort" => return Ok(String::new()),
            _ => self.fs.run(&mut txn, &step.split(';').flat_map(parse).collect::<Vec<_>>()),
        };
        if step != "commit" && label != "now" {
            self.open.insert(label.to_owned(), txn);
            return show(result);
        }
        self.fs.prepare(&mut txn, 0);
        let committed = self.fs.commit(&txn).map_err(|error| error.kind);
        if self.decides || label == "now" {
            self.fs.decide_all();
        }
        show(committed.and(result))
    }
}

/// The last answer of a step. Holes show as dots.
fn show(outcome: Outcome) -> Result<String, String> {
    Ok(match outcome.map_err(|kind| kind.name().to_owned())?.pop().unwrap_or(Seen::Done) {
        Seen::Done => String::new(),
        Seen::Stat(stat) => format!("{:?} {} {:o} {}", stat.kind, stat.size, stat.mode, stat.owner).to_lowercase(),
        Seen::Listing { entries, .. } => entries.into_iter().map(|entry| entry.0).collect::<Vec<_>>().join(" "),
        Seen::Bytes { data, .. } | Seen::Note(data) => String::from_utf8(data).unwrap().replace('\0', "."),
        Seen::Xattrs(xattrs) => {
            let pairs = xattrs.iter().map(|(name, value)| format!("{name}={}", value.escape_ascii()));
            Vec::from_iter(pairs).join(" ")
        }
        Seen::Snapshots(names) => names.join(" "),
    })
}

/// From `750+bob=5+@c=0`: a mode, and then users and groups. The mask allows all.
fn parse_acl(text: &str) -> Acl {
    let mut parts = text.split('+');
    let plain = Acl::of_mode(u16::from_str_radix(parts.next().unwrap(), 8).unwrap());
    let entry = |(name, rights): (&str, &str)| {
        (name.strip_prefix('@').map_or(Named::User(name.into()), |it| Named::Group(it.into())), rights.parse().unwrap())
    };
    Acl { mask: Some(0o7), named: parts.map(|it| entry(it.split_once('=').unwrap())).collect(), ..plain }
}

pub fn parse(text: &str) -> Vec<Action> {
    let words: Vec<&str> = text.split_whitespace().collect();
    let path = |index: usize| words[index].parse::<FsPath>().unwrap();
    let number = |index: usize| words[index].parse::<u64>().unwrap();
    let mode = || words.get(2).map(|mode| u16::from_str_radix(mode, 8).unwrap());
    let create = |if_exists| Op::Create { path: path(1), if_exists, mode: None };
    let write = |at, index: usize| Action::Write { path: path(1), at, data: words[index].into() };
    let remove = |what| Op::Remove { path: path(1), what };
    let set = |change| Op::SetAttributes { path: path(1), change };
    let xattr = |change| Op::ChangeXattr { path: path(1), name: words[2].into(), change };
    let value = || words[3].to_owned().into();
    let unset = AttributeChange::default();
    let op = match words[0] {
        "put" => return vec![Action::Op(create(IfExists::Truncate)), write(WriteAt::Offset(0), 2)],
        "write" => return vec![Action::Op(create(IfExists::Keep)), write(WriteAt::Offset(number(2)), 3)],
        "append" => return vec![Action::Op(create(IfExists::Keep)), write(WriteAt::End, 2)],
        "overwrite" => {
            let create = Op::Create { path: path(1), if_exists: IfExists::Overwrite, mode: mode() };
            return vec![Action::Op(create), write(WriteAt::Offset(0), 3)];
        }
        "create" => create(IfExists::Refuse),
        "mkdir" | "mkdirs" => Op::Mkdir { path: path(1), parents: words[0] == "mkdirs", mode: mode() },
        "truncate" => Op::Truncate { path: path(1), size: number(2) },
        "extend" => Op::Extend { path: path(1), size: number(2) },
        "punch" => Op::PunchHole { path: path(1), range: number(2)..number(2) + number(3) },
        "cp-range" => {
            let range = number(2)..number(2) + number(3);
            Op::CloneRange { from: path(1), version: None, range, to: path(4), offset: number(5) }
        }
        "mkfifo" => Op::Mknod { path: path(1), kind: Kind::Fifo, mode: mode().unwrap_or(0o644) },
        "xattrs" => Op::ReadXattrs { path: path(1) },
        "xattr" => xattr(XattrChange::Set(value())),
        "xattr-new" => xattr(XattrChange::Create(value())),
        "xattr-rm" => xattr(XattrChange::Remove),
        "may" => {
            let [read, write, execute, own] = ['r', 'w', 'x', 'o'].map(|right| words[2].contains(right));
            Op::CheckRights { path: path(1), rights: Rights { read, write, execute, own } }
        }
        "stat" | "lstat" => Op::Stat { path: path(1), follow: words[0] == "stat" },
        "size" => Op::StatFields { path: path(1), follow: true, fields: Fields::Basic },
        "posix-stat" => Op::StatFields { path: path(1), follow: false, fields: Fields::Posix },
        "sizes" => Op::List { path: path(1), after: None, limit: u32::MAX, detail: Detail::Fields(Fields::Basic) },
        "atime" => set(AttributeChange { atime_ns: Some(number(2) as i64), ..unset }),
        "ls" => Op::List { path: path(1), after: None, limit: u32::MAX, detail: Detail::Names },
        "ll" => Op::List { path: path(1), after: None, limit: u32::MAX, detail: Detail::StatsAndNotes },
        "cat" => Op::Locate { path: path(1), offset: 0, length: u64::MAX },
        "read" => Op::Locate { path: path(1), offset: number(2), length: number(3) },
        "mv" | "mv-n" => Op::Rename { from: path(1), to: path(2), replace: words[0] == "mv" },
        "cp" | "cp-r" => Op::Clone { from: path(1), to: path(2), recursive: words[0] == "cp-r" },
        "cp-append" => Op::AppendClone { from: path(1), to: path(2) },
        "cp-at" => Op::CloneAt { snapshot: words[1].into(), from: path(2), to: path(3), recursive: true },
        "unlink" => remove(Removal::File),
        "rmdir" => remove(Removal::EmptyFolder),
        "rm" => remove(Removal::FileOrEmptyFolder),
        "rm-r" => remove(Removal::Tree),
        "ln" => Op::Link { target: path(1), path: path(2) },
        "last-link" => Op::ExpectLastLink { path: path(1) },
        "keep" => Op::KeepRemoved { folder: path(1) },
        "lasting" => Op::ExpectLasting {
            unpublished: "/.pactfs/jobs/work/out".parse().unwrap(),
            replaced: Some(path(1)),
            transient: vec![words.get(2).map_or("/gone/soon", |folder| folder).into()],
        },
        "hold" => Op::Hold { path: path(1) },
        "ln-s" => Op::Symlink { target: words[1].into(), path: path(2) },
        "chmod" => set(AttributeChange { mode: mode(), ..unset }),
        "setfacl" | "default-acl" => {
            let change = if words[0] == "setfacl" { AclChange::Access } else { AclChange::Default };
            set(AttributeChange { acl: Some(Box::new(change(Some(parse_acl(words[2]))))), ..unset })
        }
        "chown" => set(AttributeChange { owner: Some(words[2].into()), ..unset }),
        "chgrp" => set(AttributeChange { group: Some(words[2].into()), ..unset }),
        "touch-h" => set(AttributeChange { mtime_ns: Some(number(2) as i64), of_link: true, ..unset }),
        "touch" => set(AttributeChange { mtime_ns: Some(number(2) as i64), ..unset }),
        "copies" => set(AttributeChange { copies: Some(number(2) as u8), ..unset }),
        "coding" => {
            let coding = words[2].parse().map_or(Coding::None, |after_s| Coding::EightPlusFour { after_s });
            set(AttributeChange { coding: Some(coding), ..unset })
        }
        "note" if words.len() == 2 => Op::ReadNote { path: path(1) },
        "note" => Op::WriteNote { path: path(1), note: words[2].to_owned().into() },
        "snapshots" => Op::ListSnapshots,
        "snapshot" => Op::CreateSnapshot { name: words[1].into() },
        "unsnapshot" => Op::DeleteSnapshot { name: words[1].into() },
        "quota" | "group-quota" => Op::SetQuota {
            subject: if words[0] == "quota" { QuotaSubject::User } else { QuotaSubject::Group }(words[1].into()),
            bytes: Some(Limit::AtMost(number(2))),
            files: Some(Limit::AtMost(number(3))),
        },
        "folder-quota" => {
            let [bytes, files] = [2, 3].map(|index| Some(Limit::AtMost(number(index))));
            Op::SetFolderQuota { path: path(1), bytes, files }
        }
        "folder-quotas" => Op::ListFolderQuotas,
        "isolate" => Op::UseSnapshotIsolation,
        "clashes" => Op::ListClashes,
        "changes" => Op::ListChanges { count_max: number(1) as u32 },
        "du" => Op::Totals { path: path(1) },
        other => panic!("no operation is called {other}"),
    };
    vec![Action::Op(op)]
}
