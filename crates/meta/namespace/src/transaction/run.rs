//! Running a transaction's steps. A step is a list of operations that succeed or fail together, as behind a savepoint.

use std::hash::BuildHasher;

use super::reads::READS_MAX;
use super::trace::OpEffect;
use crate::limits::too_large;
use pactfs_types::op::{Answer, Fields, IfExists, Op, StepResult};
use pactfs_types::used_rows::ReadRow;
use pactfs_types::{Error, InodeId, NAME_BYTES_MAX, Result, TaskLabel};
use rustc_hash::FxBuildHasher;

use super::{FIRST_INODE_INDEX, Transaction};

use super::content::FileEdit;
use super::{inspect, merge};

/// About the most that the answers to one step may take, so that they fit in a frame.
const ANSWER_BYTES_MAX: usize = 32 << 20;
const ANSWER_BYTES_PER_ROW: usize = 32;

impl Transaction {
    /// Runs one step. If it fails it leaves no writes, but what it read still counts as read.
    pub fn run(&mut self, step: &[Op]) -> StepResult {
        self.run_within(step, &mut { usize::MAX }).expect("no step takes that much work")
    }

    /// Runs one step and takes its work from `budget`, in units of about one row looked up. If that is too little, it
    /// gives up, and the same step must be run next. Running it then has the same effect as if this had not been tried.
    pub fn run_within(&mut self, step: &[Op], budget: &mut usize) -> Option<StepResult> {
        let inodes_made = self.inodes_made;
        self.prepared = None;
        (self.expected, self.open_files.own, self.work_left) = (None, None, Some(*budget));
        (self.confined_depth, self.umask, self.inodes_before_step) = (0, 0, inodes_made);
        self.trace.begin_step();
        let mut answer_bytes = 0;
        self.reads.follows_lookup = is_making_by_mount(step);
        let run_one = |op| {
            self.spend(1)?;
            let answer = self.run_traced(op)?;
            if !self.reads.counted.is_empty() && self.has_writes() {
                self.read_homes()?;
            }
            let bytes = inspect::answer_bytes(&answer);
            self.owe(bytes / ANSWER_BYTES_PER_ROW);
            answer_bytes += bytes;
            if answer_bytes > ANSWER_BYTES_MAX {
                return Err(Error::invalid("the answers to these operations are too large; send fewer at a time"));
            }
            Ok(answer)
        };
        let result: StepResult = step.iter().map(run_one).collect();
        if result.is_ok() && self.work_left.is_some() {
            self.only_frees &= !Op::may_add_together(step);
            self.writes.keep_step();
            self.held.keep_step();
        } else {
            let replayed = self.writes.undo_step();
            self.owe(replayed);
            self.held.undo_step();
            self.trace.undo_step();
        }
        if let Err(error) = &result
            && self.work_left.is_some()
            && step.iter().any(|op| matches!(op, Op::CloneAt { .. } | Op::CloneRangeAt { .. }))
        {
            self.failed_copy = Some(Box::new(error.clone()));
        }
        // A step that is to run again will find its names already looked up, so what it noted of them must stay.
        if result.is_err() && self.work_left.is_some() {
            self.parents.undo_from(InodeId { txn: self.id, index: inodes_made.saturating_add(FIRST_INODE_INDEX) });
        }
        self.reads.end_step(result.is_err() && self.work_left.is_some());
        match self.work_left {
            Some(left) => *budget = left,
            None => self.inodes_made = inodes_made,
        }
        self.work_left.map(|_| result)
    }

    /// Why a step that copies from a named snapshot failed, which bars the commit. That snapshot can be deleted, so the step
    /// may have succeeded at first, and have failed only in a replay, whose results nobody sees.
    pub fn failed_copy(&self) -> Option<&Error> {
        self.failed_copy.as_deref()
    }

    /// Nobody hears the error, which only ends the step.
    pub(super) fn spend(&mut self, rows: usize) -> Result<()> {
        self.work_left = self.work_left.and_then(|left| left.checked_sub(rows));
        self.work_left.map(drop).ok_or_else(|| Error::invalid("the step has used up its budget"))
    }

    /// For work that has been done already. If that was too much, it is the next piece that finds the budget gone.
    pub(crate) fn owe(&mut self, rows: usize) {
        self.work_left = self.work_left.map(|left| left.saturating_sub(rows));
    }

    fn run_traced(&mut self, op: &Op) -> Result<Answer> {
        let (inodes_made, writes) = (self.inodes_made, self.writes.step_writes());
        self.reads.is_looking = op.only_reads()
            || matches!(
                op,
                Op::Rename { .. }
                    | Op::Clone { .. }
                    | Op::Imitate { .. }
                    | Op::AppendClone { .. }
                    | Op::CloneRange { .. }
                    | Op::Link { .. }
                    | Op::ExpectLastLink { .. }
            );
        self.parents.is_blind = merge::is_blind(op);
        let answer = if self.is_snapshot_isolated { self.run_isolated(op) } else { self.run_op(op) };
        let effect = match () {
            () if self.inodes_made > inodes_made => OpEffect::MadeInode,
            () if self.writes.step_writes() > writes => OpEffect::Changed,
            () => OpEffect::Nothing,
        };
        self.trace.note(op, answer.as_ref().map(|_| effect));
        answer
    }

    pub(super) fn run_op(&mut self, op: &Op) -> Result<Answer> {
        match op {
            Op::Stat { path, follow } => return self.stat(path, *follow, Fields::All).map(Answer::Stat),
            Op::StatFields { path, follow, fields } => return self.stat(path, *follow, *fields).map(Answer::Stat),
            Op::List { path, after, limit, detail } => {
                return self.list(path, after.as_deref(), *limit, *detail).map(Answer::Listing);
            }
            Op::Locate { path, offset, length } => return self.locate(path, *offset, *length).map(Answer::Located),
            Op::ReadNote { path } => return self.read_note(path).map(Answer::Note),
            Op::DeadEnd { path } => return Ok(self.dead_end(path)?.map_or(Answer::Done, Answer::Path)),
            Op::Find { inode, seen_at } => return self.find(*inode, seen_at).map(Answer::Path),
            Op::ListFolderQuotas => return self.list_folder_quotas().map(Answer::FolderQuotas),
            Op::ExpectUnchangedSince { path, since, with_names } => {
                return self.expect_unchanged_since(path, *since, *with_names).map(|()| Answer::Done);
            }
            Op::Totals { path } => return self.totals(path).map(Answer::Totals),
            Op::ListSchedules => return Ok(Answer::Schedules(self.schedules())),
            Op::ChangedSince { snapshot, cursor } => return self.changed_since(snapshot, cursor).map(Answer::Changed),
            Op::ListSnapshots => return Ok(Answer::Snapshots(self.list_snapshots())),
            Op::Expect { path, inode } => return self.expect(path, *inode).map(|()| Answer::Done),
            Op::Map { path, wanted } => {
                return self.map(path, *wanted).map(|map| Answer::Map(map.map(Box::new)));
            }
            Op::ReadXattrs { path } => return self.read_xattrs(path).map(Answer::Xattrs),
            Op::CheckRights { path, rights } => return self.check_rights(path, *rights).map(|()| Answer::Done),
            Op::Open { path, access, leases } => return self.open_handle(path, *access, *leases).map(Answer::Path),
            Op::ExpectOpen { path, inode, version } => {
                return self.expect_open(path, *inode, *version).map(|()| Answer::Done);
            }
            Op::Confine { depth } => {
                self.confined_depth = usize::from(*depth);
                return Ok(Answer::Done);
            }
            Op::Umask(umask) => {
                self.umask = umask & 0o777;
                return Ok(Answer::Done);
            }
            Op::ExpectVersion { path, inode, version } => {
                return self.expect_file(path, *inode, *version).map(|()| Answer::Done);
            }
            Op::Guard { path, guard } => return self.guard(path, *guard).map(|()| Answer::Done),
            Op::DescribeRows => return self.used_rows().map(|rows| Answer::Rows(rows.map(Box::new))),
            Op::CreateRecord { path, note } => {
                let mut rows = self.used_rows()?;
                // Those are for the worker, and no part of a record.
                rows.iter_mut().for_each(|rows| rows.read.retain(|row| !matches!(row, ReadRow::LinkTarget(_))));
                self.create(path, IfExists::Refuse, None)?;
                self.write_note(path, &note.fill(rows.as_ref()))?;
                return Ok(Answer::Rows(rows.map(Box::new)));
            }
            Op::ListClashes => return Ok(Answer::Paths(self.clashes())),
            Op::ListChanges { count_max } => return Ok(Answer::Paths(self.list_changes(*count_max))),
            Op::Hold { path } => return self.hold(path).map(|()| Answer::Done),
            Op::HoldFolder { path } => return self.hold_folder(path).map(Answer::Stat),
            Op::HasRead { path, ranges } => return self.has_read(path, ranges).map(|()| Answer::Done),
            Op::Arrival { path } => return self.arrival_ns(path).map(Answer::Time),

            Op::ImplyFolders { path } => self.imply_folders(path)?,
            Op::Detach { path, how } => self.detach(path, *how)?,
            Op::AppendClone { from, to } => self.append_clone(from, to)?,
            Op::Imitate { from, to, with_bytes } => self.imitate(from, to, *with_bytes)?,
            Op::Mkdir { path, parents, mode } => self.mkdir(path, *parents, *mode)?,
            Op::Create { path, if_exists, mode } => self.create(path, *if_exists, *mode)?,
            Op::Write { path, at, pieces } => self.write(path, *at, pieces)?,
            Op::WriteScattered { path, writes } => self.write_scattered(path, writes)?,
            Op::Truncate { path, size } => self.edit_at(path, FileEdit::Truncate(*size))?,
            Op::Extend { path, size } => self.edit_at(path, FileEdit::Extend(*size))?,
            Op::PunchHole { path, range } => {
                self.edit_at(path, FileEdit::Punch { start: range.start, end: range.end })?
            }
            Op::Mknod { path, kind, mode } => self.mknod(path, *kind, *mode)?,
            Op::ChangeXattr { path, name, change } => self.change_xattr(path, name, change)?,
            Op::Rename { from, to, replace } => self.rename(from, to, *replace)?,
            Op::Clone { from, to, recursive } => self.clone_to(from, to, *recursive)?,
            Op::CloneAt { snapshot, from, to, recursive } => self.clone_at(snapshot, from, to, *recursive)?,
            Op::CloneRange { from, version, range, to, offset } => {
                self.clone_range(from, *version, range.clone(), to, *offset)?
            }
            Op::CloneRangeAt { snapshot, from, original, range, to, offset } => {
                let page = self.read_range_at(snapshot, from, *original, range.clone())?;
                self.lay_page(page, range.start, to, *offset)?
            }
            Op::Remove { path, what } => self.remove(path, *what)?,
            Op::Link { target, path } => self.link(target, path)?,
            Op::Symlink { target, path } => self.symlink(target, path)?,
            Op::SetAttributes { path, change } => self.set_attributes(path, change)?,
            Op::WriteNote { path, note } => self.write_note(path, note)?,
            Op::CreateSnapshot { name } => self.create_snapshot(name, None)?,
            Op::PinInput { name, user } => self.create_snapshot(name, Some(user))?,
            Op::DeleteSnapshot { name } => self.delete_snapshot(name)?,
            Op::SetSchedule { name, cadence } => self.set_schedule(name, *cadence)?,
            Op::NarrowPin { name, files } => self.narrow_pin(name, files)?,
            Op::RenameSnapshot { from, to } => self.rename_snapshot(from, to)?,
            Op::ExpectLastLink { path } => self.expect_last_link(path)?,
            Op::SetQuota { subject, bytes, files } => self.set_quota(subject, *bytes, *files)?,
            Op::SetFolderQuota { path, bytes, files } => self.set_folder_quota(path, *bytes, *files)?,
            Op::KeepRemoved { folder } => self.keep_removed(folder)?,
            Op::ExpectLasting { unpublished, replaced, transient } => {
                self.expect_lasting(unpublished, replaced.as_ref(), transient)?
            }
            Op::UseSnapshotIsolation => self.is_snapshot_isolated = true,
            Op::Label(label) => self.set_label(label)?,
        }
        self.check_size().map(|()| Answer::Done)
    }

    pub(super) fn check_size(&self) -> Result<()> {
        if self.writes.is_too_large() || self.trace.is_too_large() {
            Err(Error::invalid(too_large(self.id)))
        } else if self.reads.overflowed() {
            Err(Error::invalid(format!(
                "transaction {} has read more than {READS_MAX} names and ranges, and so cannot write; \
                 split the work into several transactions",
                self.id
            )))
        } else if let Some(what) = self.reads.unverifiable {
            Err(Error::invalid(format!(
                "transaction {} has read {what}, and so cannot write; read that outside it",
                self.id
            )))
        } else {
            Ok(())
        }
    }

    fn set_label(&mut self, label: &TaskLabel) -> Result<()> {
        let is_plain = |word: &&String| word.len() <= NAME_BYTES_MAX && !word.contains(char::is_control);
        if ![&label.job_id, &label.job, &label.task].iter().all(is_plain) {
            return Err(Error::invalid("a transaction's label is too long, or is not printable"));
        }
        self.label = Some(label.clone());
        Ok(())
    }

    /// Identifies the job, if this is a task's transaction. It goes by name, since a job that is resumed has a new id.
    pub(crate) fn job(&self) -> Option<u64> {
        self.label.as_ref().map(|label| FxBuildHasher.hash_one((&self.user.name, &label.job)))
    }
}

/// Only a mount makes a folder or a link and sets both of its times to one moment, in a step that ends by describing it.
fn is_making_by_mount(step: &[Op]) -> bool {
    let is_making = |pair: &[Op]| match pair {
        [Op::Mkdir { .. } | Op::Symlink { .. }, Op::SetAttributes { change, .. }] => {
            change.of_link && change.atime_ns.is_some() && change.atime_ns == change.mtime_ns
        }
        _ => false,
    };
    matches!(step.last(), Some(Op::Stat { .. } | Op::StatFields { .. })) && step.windows(2).any(is_making)
}
