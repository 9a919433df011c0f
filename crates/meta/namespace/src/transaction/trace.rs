//! The trace for the audit log: what a transaction has read, changed and been refused, by path.
//!
//! It is kept here, where paths are resolved, so that no symbolic link or held path can hide what it led to. Whoever runs the steps
//! takes the reads and the refusals after each request, and the changes once they are committed.

use pactfs_types::acl::{Acl, AclChange};
use pactfs_types::audit::{Access, AuditAction};
use pactfs_types::op::{AttributeChange, Op};
use pactfs_types::quota::Limit;
use pactfs_types::{Error, ErrorKind, FsPath, PATH_BYTES_MAX};

/// Few enough for the audit log's buffer. It is reached before the limit on a commit only if paths are very long.
const CHANGES_BYTES_MAX: usize = 48 << 20;
/// Further refusals in one request are only counted, since no change may be refused for what earlier ones have cost.
const REFUSALS_BYTES_MAX: usize = 8 << 20;
/// How far back a further write looks for an earlier one to the same file.
const WRITES_COMPARED_MAX: usize = 16;

#[derive(Default)]
pub struct Trace {
    /// Each with whether it began at the start of the file.
    reads: Vec<(Access, bool)>,
    refusals: Vec<(Access, String)>,
    read_bytes: usize,
    refusal_bytes: usize,
    refusals_unlisted: usize,
    changes: Vec<Access>,
    changes_bytes: usize,
    /// So many of the changes have been through [`Self::take_new_names`].
    changes_told: usize,
    /// How many reads, changes, bytes of changes and bytes of reads there were before the running step.
    step: (usize, usize, usize, usize),
    /// Where the paths of the running operation have led, if through a symbolic link or a hold.
    detours: Vec<(FsPath, String)>,
    /// Where the running operation's path in a named snapshot has led. The same path may lead elsewhere today.
    past_detour: Option<String>,
}

/// What an operation that succeeded did to the write set.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum OpEffect {
    Nothing,
    Changed,
    MadeInode,
}

impl Trace {
    pub fn take_reads(&mut self) -> Vec<(Access, bool)> {
        self.read_bytes = 0;
        std::mem::take(&mut self.reads)
    }

    /// Notes that no program has asked for the reads which wait to be taken.
    pub fn mark_reads_prefetched(&mut self) {
        self.reads.iter_mut().for_each(|(read, _)| read.detail = Some("prefetched".to_owned()));
    }

    pub fn take_refusals(&mut self) -> Vec<(Access, String)> {
        self.refusal_bytes = 0;
        if let unlisted @ 1.. = std::mem::take(&mut self.refusals_unlisted) {
            let why = format!("{unlisted} more operations of the same request were refused");
            self.refusals.push((Access::new(AuditAction::Request), why));
        }
        std::mem::take(&mut self.refusals)
    }

    /// The size of the reads and refusals that wait to be taken. Through a link each may be far longer than its request.
    pub fn untaken_bytes(&self) -> usize {
        self.read_bytes + self.refusal_bytes
    }

    pub fn take_changes(&mut self) -> Vec<Access> {
        (self.changes_bytes, self.changes_told) = (0, 0);
        std::mem::take(&mut self.changes)
    }

    /// The renames, copies and links since the last call. They tell what a read of the new name has read.
    pub fn take_new_names(&mut self) -> Vec<Access> {
        let untold = &self.changes[std::mem::replace(&mut self.changes_told, self.changes.len())..];
        untold.iter().filter(|change| change.to.is_some()).cloned().collect()
    }

    pub(super) fn bytes(&self) -> usize {
        self.changes_bytes
    }

    pub(super) fn is_too_large(&self) -> bool {
        self.changes_bytes > CHANGES_BYTES_MAX
    }

    pub(super) fn begin_step(&mut self) {
        self.step = (self.reads.len(), self.changes.len(), self.changes_bytes, self.read_bytes);
    }

    /// Nobody sees what a failed step has read.
    pub(super) fn undo_step(&mut self) {
        self.reads.truncate(self.step.0);
        self.changes.truncate(self.step.1);
        (self.changes_bytes, self.read_bytes) = (self.step.2, self.step.3);
    }

    /// `given` has led through a symbolic link or a hold to the path of these `names`, of which only so many are kept.
    pub(super) fn note_detour(&mut self, given: &FsPath, names: impl Iterator<Item = impl AsRef<str>>) {
        let mut resolved = String::new();
        for name in names {
            if resolved.len() <= PATH_BYTES_MAX {
                resolved.extend(["/", name.as_ref()]);
            }
        }
        self.detours.push((given.clone(), if resolved.is_empty() { "/".to_owned() } else { resolved }));
    }

    /// `given` has been resolved in a named snapshot, by the transaction whose trace is `past`.
    pub(super) fn note_past_detour(&mut self, past: &Self, given: &FsPath) {
        self.past_detour = Some(past.resolved(given).to_owned());
    }

    /// What was removed at `path` has been given a name among what is kept. A read of that name reads the same file.
    pub(super) fn note_kept(&mut self, path: &str, kept_as: &FsPath) {
        let (path, to) = (Some(path.to_owned()), Some(self.resolved(kept_as).to_owned()));
        self.note_change(Access { path, to, detail: Some("kept".to_owned()), ..Access::new(AuditAction::Link) });
        self.detours.clear();
    }

    pub(super) fn note(&mut self, op: &Op, result: Result<OpEffect, &Error>) {
        match (op, result) {
            (_, Err(error)) if error.kind == ErrorKind::Denied && self.refusal_bytes > REFUSALS_BYTES_MAX => {
                self.refusals_unlisted += 1;
            }
            (_, Err(error)) if error.kind == ErrorKind::Denied => {
                let refused = self.describe(op);
                self.refusal_bytes += bytes_of(&refused) + error.message.len();
                self.refusals.push((refused, error.message.clone()));
            }
            (_, Err(_)) => {}
            (Op::Locate { offset, .. }, _) => self.note_read(op, *offset == 0),
            // What the client then reads by that map reaches no namenode until it commits.
            (Op::Map { .. }, _) => self.note_read(op, false),
            (Op::ExpectLastLink { .. } | Op::KeepRemoved { .. }, _) | (_, Ok(OpEffect::Nothing)) => {}
            (
                Op::Write { path, .. }
                | Op::WriteScattered { path, .. }
                | Op::Extend { path, .. }
                | Op::PunchHole { path, .. },
                _,
            )
            | (Op::Create { path, .. }, Ok(OpEffect::Changed)) => self.note_write(path),
            (_, Ok(_)) => self.note_change(self.describe(op)),
        }
        self.detours.clear();
        self.past_detour = None;
    }

    fn note_read(&mut self, op: &Op, is_start: bool) {
        let read = self.describe(op);
        self.read_bytes += bytes_of(&read);
        self.reads.push((read, is_start));
    }

    fn note_write(&mut self, path: &FsPath) {
        let path = self.resolved(path);
        let is_write = |change: &&Access| matches!(change.action, AuditAction::Create | AuditAction::Write);
        let mut latest = self.changes.iter().rev().take(WRITES_COMPARED_MAX).take_while(is_write);
        if !latest.any(|change| change.path.as_deref() == Some(path)) {
            self.note_change(Access { path: Some(path.to_owned()), ..Access::new(AuditAction::Write) });
        }
    }

    fn note_change(&mut self, change: Access) {
        self.changes_bytes += bytes_of(&change);
        self.changes.push(change);
    }

    /// Where a path of the running operation has led, if elsewhere than it says.
    pub(super) fn detour(&self, path: &FsPath) -> Option<&str> {
        self.detours.iter().rfind(|(given, _)| given == path).map(|(_, resolved)| resolved.as_str())
    }

    pub(super) fn resolved<'a>(&'a self, path: &'a FsPath) -> &'a str {
        self.detour(path).unwrap_or(path.as_str())
    }

    fn describe(&self, op: &Op) -> Access {
        use AuditAction as Action;
        let on = |action, path| Access { path: Some(self.resolved(path).to_owned()), ..Access::new(action) };
        let between = |action, from, to| Access { to: Some(self.resolved(to).to_owned()), ..on(action, from) };
        // Those of an operation that was refused may not have been checked.
        let with = |access, detail: &str| Access { detail: Some(format!("{detail:.PATH_BYTES_MAX$}")), ..access };
        match op {
            Op::CreateRecord { path, .. } => on(Action::Create, path),
            Op::Locate { path, .. } | Op::HasRead { path, .. } | Op::Map { path, .. } => on(Action::Read, path),
            Op::Stat { path, .. }
            | Op::StatFields { path, .. }
            | Op::List { path, .. }
            | Op::ReadNote { path }
            | Op::Totals { path }
            | Op::ReadXattrs { path }
            | Op::CheckRights { path, .. }
            | Op::Expect { path, .. }
            | Op::Hold { path }
            | Op::Open { path, .. }
            | Op::ExpectOpen { path, .. }
            | Op::ExpectVersion { path, .. }
            | Op::Guard { path, .. }
            | Op::HoldFolder { path }
            | Op::Find { seen_at: path, .. }
            | Op::DeadEnd { path }
            | Op::Arrival { path }
            | Op::ExpectUnchangedSince { path, .. }
            | Op::ExpectLasting { unpublished: path, .. }
            | Op::ExpectLastLink { path } => on(Action::Inspect, path),
            Op::ListFolderQuotas | Op::ListSchedules | Op::ListSnapshots | Op::Label(_) | Op::DescribeRows => {
                Access::new(Action::Inspect)
            }
            Op::UseSnapshotIsolation | Op::ListClashes | Op::ListChanges { .. } => Access::new(Action::Inspect),
            Op::Confine { .. } | Op::Umask(_) => Access::new(Action::Inspect),
            Op::Mkdir { path, .. } | Op::ImplyFolders { path } | Op::KeepRemoved { folder: path } => {
                on(Action::Mkdir, path)
            }
            Op::Create { path, .. }
            | Op::Mknod { path, .. }
            | Op::Detach { path, .. }
            | Op::Imitate { to: path, with_bytes: false, .. } => on(Action::Create, path),
            Op::Write { path, .. }
            | Op::WriteScattered { path, .. }
            | Op::Extend { path, .. }
            | Op::PunchHole { path, .. } => on(Action::Write, path),
            Op::Truncate { path, size } => with(on(Action::Truncate, path), &format!("size {size}")),
            Op::Rename { from, to, .. } => between(Action::Rename, from, to),
            Op::Clone { from, to, .. }
            | Op::CloneRange { from, to, .. }
            | Op::Imitate { from, to, .. }
            | Op::AppendClone { from, to } => between(Action::Copy, from, to),
            Op::CloneAt { snapshot, from, to, .. } | Op::CloneRangeAt { snapshot, from, to, .. } => {
                let path = Some(self.past_detour.as_deref().unwrap_or(from.as_str()).to_owned());
                with(Access { path, ..between(Action::Copy, from, to) }, &format!("at {snapshot}"))
            }
            Op::Remove { path, .. } => on(Action::Remove, path),
            Op::Link { target, path } => between(Action::Link, target, path),
            Op::Symlink { target, path } => with(on(Action::Symlink, path), target),
            Op::SetAttributes { path, change } => with(on(Action::SetAttributes, path), &describe_attributes(change)),
            Op::ChangeXattr { path, name, .. } => with(on(Action::SetAttributes, path), name),
            Op::WriteNote { path, .. } => with(on(Action::SetAttributes, path), "note"),
            Op::CreateSnapshot { name } | Op::PinInput { name, .. } => with(Access::new(Action::CreateSnapshot), name),
            Op::RenameSnapshot { from, to } => {
                with(Access::new(Action::CreateSnapshot), &format!("{to}, in place of {from}"))
            }
            Op::NarrowPin { name, .. } => {
                with(Access::new(Action::DeleteSnapshot), &format!("{name}, but for its input"))
            }
            Op::SetSchedule { name, cadence: Some(it) } => {
                let detail = format!("schedule {name}: every {} ms, keep {}", it.every_ms, it.keep);
                with(Access::new(Action::CreateSnapshot), &detail)
            }
            Op::SetSchedule { name, cadence: None } => {
                with(Access::new(Action::DeleteSnapshot), &format!("schedule {name}"))
            }
            Op::ChangedSince { snapshot, .. } => with(Access::new(Action::Inspect), &format!("since {snapshot}")),
            Op::DeleteSnapshot { name } => with(Access::new(Action::DeleteSnapshot), name),
            Op::SetQuota { subject, bytes, files } => {
                with(Access::new(Action::SetQuota), &format!("{subject}: {}", describe_limits(*bytes, *files)))
            }
            Op::SetFolderQuota { path, bytes, files } => {
                with(on(Action::SetQuota, path), &describe_limits(*bytes, *files))
            }
        }
    }
}

fn describe_limits(bytes: Option<Limit>, files: Option<Limit>) -> String {
    let most = |limit: Limit| limit.most().map_or("none".to_owned(), |most| most.to_string());
    listed([("bytes", bytes.map(most)), ("files", files.map(most))])
}

fn bytes_of(access: &Access) -> usize {
    size_of::<Access>() + access.paths().chain(access.detail.as_deref()).map(str::len).sum::<usize>()
}

fn describe_attributes(
    AttributeChange { mode, owner, group, mtime_ns, atime_ns, copies, acl, .. }: &AttributeChange,
) -> String {
    let text = |acl: Option<&Acl>| Some(acl.map_or("none".to_owned(), Acl::to_string));
    let (access_acl, default_acl) = match acl.as_deref() {
        None => (None, None),
        Some(AclChange::Access(acl)) => (text(acl.as_ref()), None),
        Some(AclChange::Default(acl)) => (None, text(acl.as_ref())),
        // Every copy that has no ACL says so.
        Some(AclChange::Both(acls)) => (
            acls.extend_mode().then(|| acls.access(mode.unwrap_or(0)).to_string()),
            acls.default_acl().map(Acl::to_string),
        ),
    };
    listed([
        ("mode", mode.map(|mode| format!("{mode:o}"))),
        ("acl", access_acl),
        ("default_acl", default_acl),
        ("owner", owner.clone()),
        ("group", group.clone()),
        ("mtime_ns", mtime_ns.map(|ns| ns.to_string())),
        ("atime_ns", atime_ns.map(|ns| ns.to_string())),
        ("copies", copies.map(|copies| copies.to_string())),
    ])
}

fn listed<const N: usize>(fields: [(&str, Option<String>); N]) -> String {
    Vec::from_iter(fields.into_iter().filter_map(|(name, value)| Some(format!("{name} {}", value?)))).join(", ")
}
