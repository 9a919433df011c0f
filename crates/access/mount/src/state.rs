//! What we hold of one node.
//!
//! A file's bytes are its [`Base`], then its [`Spill`] if it has one, then its [`Layer`]s from the oldest on. Its size is
//! exactly the kernel's, because both change only during a system call on the node.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::FileHandle;
use pactfs_types::op::{Kind, Stat};
use pactfs_types::open_files::FileVersion;
use pactfs_types::{InodeId, Position, TxnId};
use tokio::sync::RwLock;

use crate::base::Base;
use crate::fault::{FuseError, Result};
use crate::layer::Layer;
use crate::opener::Opener;
use crate::page_notes::Pages;
use crate::shared_pages::SharedPages;
use crate::spill::Spill;
use crate::tenants::Grip;

/// How long after its last use a node keeps a lease that another wants. So a short burst of calls is not interrupted.
const IDLE_TIME: Duration = Duration::from_millis(200);
/// How many of a node's earlier versions it recognizes.
const LINEAGE_MAX: usize = 8;

/// What a stat from the cluster says of a node.
#[derive(PartialEq, Eq)]
pub enum Verdict {
    Current,
    /// A change of ours has overtaken the stat.
    Unclear,
    /// The node has been retired for it.
    Outdated,
}

/// A system call that appends, of which the kernel has sent one request or more.
#[derive(Clone, Copy)]
pub struct AppendingCall {
    /// How many calls that write its thread had made before.
    pub number: u64,
    /// Where we began to watch it, and how far it has come.
    pub start: u64,
    pub end: u64,
    /// Whether its rest is taken though there is no room.
    pub is_excused: bool,
}

pub struct State {
    /// As programs see it. `changed` is only as late as a stat has shown.
    pub stat: Stat,
    /// The tick at which the last stat was asked for, and that at which our own last change was answered.
    pub asked_at: u64,
    pub changed_at: u64,
    pub refreshed: Instant,
    /// When a call by path last found it.
    pub looked_up: Instant,
    /// What the node holds, but for its layers.
    pub version: FileVersion,
    /// The commits that gave it its last versions, and one that may be under way.
    lineage: VecDeque<TxnId>,
    /// Whether lookups pass it over.
    pub is_retired: bool,
    /// Whether the node is no version of the file at all, as when others have appended between our appends.
    pub is_diverged: bool,
    /// If it has appends that land elsewhere, or cannot follow: up to where its bytes are those of a version.
    pub sound_size: Option<u64>,
    /// Whether its readers get an error from there on.
    pub is_broken_off: bool,
    /// Whether this mount has removed the file's last name, or anybody a log's. Its writes then stay here.
    pub is_private: bool,
    /// Whether it has been opened as a batch script's log.
    pub is_log: bool,
    /// Whether it was found to be the newest version under the lease that we hold.
    pub is_secured: bool,
    /// Whether new writers are better off with another node.
    pub is_shunned: bool,
    /// Until when it counts as having a writer, since a lookup has given it to one that has yet to open it.
    pub promised_until: Instant,
    pub pages: Pages,
    /// If its open files have [those of other mounts](crate::shared_pages) instead.
    pub shared_pages: Option<SharedPages>,
    /// Whether another of the mount's nodes has [rewritten its version](crate::parted_readers).
    pub owes_a_move: bool,
    /// The number of the last layer that a reader may have seen before it left.
    pub shown_through: u64,
    /// How often it has moved on to a version that its own commits did not make, and the tick at which it last did.
    pub moves: u64,
    pub moved_at: u64,
    /// Whether the kernel may still have the pages or the size of the version before.
    pub is_shedding: bool,
    /// Whether any of the moves that it is shedding made it larger.
    pub has_grown: bool,
    /// Meanwhile: the smaller size that it knows, until it may be told the true one.
    pub told_size: Option<u64>,
    /// The threads that wait for the true one in a read or a seek.
    pub size_askers: Vec<u32>,
    /// How many appends it has put at a wrong offset meanwhile, in all moves.
    pub displaced_appends: u64,
    /// The size before its last move.
    pub old_end: Option<u64>,
    /// While the door makes it grow: the size that it is to have.
    pub shifting_to: Option<u64>,
    /// Whether the door has begun to give the kernel that size.
    pub is_being_resized: bool,
    /// How often it has moved on to a version of another size.
    pub resizings: u64,
    /// Until when it keeps a lease that another wants.
    pub busy_until: Instant,
    /// When it was last written in place, unless that was under a lock which has since been released.
    pub written_at: Option<Instant>,

    pub files: Vec<Opener>,
    /// It has one while it has readers.
    pub base: Option<Arc<Base>>,
    pub spill: Option<Arc<RwLock<Spill>>>,
    /// Those that take no more edits, and wait to commit.
    pub sealed: VecDeque<Arc<Layer>>,
    pub open: Option<Layer>,
    /// The size without any layer.
    pub settled_size: u64,
    /// The thread that made the last write.
    pub last_writer: u32,
    /// That write's call, while `appends` watches it.
    pub call: Option<AppendingCall>,
    /// The tick of the last edit.
    pub edited_at: u64,
    /// Whether a task is committing it in the background.
    pub is_draining: bool,
    /// A commit of the first layer whose outcome we have yet to learn.
    pub doubt: Option<TxnId>,
    /// When a commit last failed but kept its layer, and why.
    pub setback: Option<(Instant, FuseError)>,
    /// Why its layers will never commit. They stay for its readers.
    pub loss: Option<FuseError>,
    /// The open files whose appends are to be taken out of its layers.
    pub withdrawn: Vec<FileHandle>,
    /// The tick of a truncation that the kernel may have yet to apply.
    pub cut_at: Option<u64>,
    /// Whether its pages may hold the bytes of a write that was refused.
    pub has_refused_bytes: bool,
    /// Whether a writer has heard that its last writes have not committed.
    pub is_told: bool,
    /// Whether a `close` has said so, which its program may not have checked.
    pub has_failed_a_close: bool,
}

impl State {
    pub fn new(stat: Stat, asked_at: u64) -> Self {
        Self {
            version: stat.file_version(),
            settled_size: stat.size,
            stat,
            asked_at,
            changed_at: 0,
            refreshed: Instant::now(),
            looked_up: Instant::now(),
            lineage: VecDeque::new(),
            is_retired: false,
            is_diverged: false,
            sound_size: None,
            is_broken_off: false,
            is_private: false,
            is_log: false,
            is_secured: false,
            is_shunned: false,
            promised_until: Instant::now(),
            pages: Pages::default(),
            shared_pages: None,
            owes_a_move: false,
            shown_through: 0,
            moves: 0,
            moved_at: 0,
            is_shedding: false,
            has_grown: false,
            told_size: None,
            size_askers: Vec::new(),
            displaced_appends: 0,
            old_end: None,
            shifting_to: None,
            is_being_resized: false,
            resizings: 0,
            busy_until: Instant::now(),
            written_at: None,
            files: Vec::new(),
            base: None,
            spill: None,
            sealed: VecDeque::new(),
            open: None,
            last_writer: 0,
            call: None,
            edited_at: 0,
            is_draining: false,
            doubt: None,
            setback: None,
            loss: None,
            withdrawn: Vec::new(),
            cut_at: None,
            has_refused_bytes: false,
            is_told: false,
            has_failed_a_close: false,
        }
    }

    /// Takes from `stat` what is true of this node.
    pub fn learn(&mut self, stat: &Stat, asked_at: u64) -> Verdict {
        let (version, own) = (stat.file_version(), &self.stat);
        let is_ours = stat.kind != Kind::File
            || !self.is_diverged && (version == self.version || self.lineage.contains(&version.by));
        if asked_at < self.changed_at {
            let agrees = (stat.permissions(), stat.links) == (own.permissions(), own.links);
            return if is_ours && agrees { Verdict::Current } else { Verdict::Unclear };
        }
        let is_older = (stat.changed, stat.edits) < (own.changed, own.edits);
        if asked_at > self.asked_at && !self.is_private {
            self.asked_at = asked_at;
            self.take_attributes(stat);
        }
        if is_ours || is_older {
            return Verdict::Current;
        }
        (self.is_retired, self.is_secured) = (true, false);
        Verdict::Outdated
    }

    /// Times and the like are those of a version, but mode, owner and links are the file's.
    pub fn take_attributes(&mut self, stat: &Stat) {
        self.refreshed = Instant::now();
        if stat.kind != Kind::File || (self.is_version_of(stat) && !self.has_layers() && stat.size == self.stat.size) {
            self.stat = stat.clone();
        // A `stat` by path is a lookup and then a question, and must not get one commit's mode with another's size.
        } else if !self.files.is_empty() || self.has_layers() {
            let Stat { mode, acls, owner, group, links, copies, .. } = stat.clone();
            self.stat = Stat { mode, acls, owner, group, links, copies, ..self.stat.clone() };
        }
    }

    /// Certain only for a stat that was asked for with the file's turn.
    pub fn is_version_of(&self, stat: &Stat) -> bool {
        !self.is_diverged && stat.file_version() == self.version && stat.size == self.settled_size
    }

    /// Makes it the version that `base` has. Any layers that it has must be lost ones.
    pub fn move_to(&mut self, base: Base, tick: u64) {
        self.resizings += u64::from(self.stat.size != base.stat.size);
        self.old_end = Some(self.stat.size);
        if base.stat.size < self.stat.size {
            self.cut_at = Some(tick);
        }
        for reader in self.files.iter_mut().filter(|it| !it.access.write && !it.takes_locks) {
            reader.is_misled |= self.is_broken_off;
        }
        (self.version, self.settled_size, self.stat) = (base.stat.file_version(), base.stat.size, base.stat.clone());
        (self.base, self.spill, self.is_diverged) = (Some(Arc::new(base)), None, false);
        (self.loss, self.doubt, self.setback, self.sealed, self.open) = Default::default();
        (self.sound_size, self.is_broken_off, self.shifting_to, self.is_being_resized) = (None, false, None, false);
        (self.moves, self.moved_at, self.changed_at) = (self.moves + 1, tick, tick);
        self.owes_a_move = false;
        self.withdrawn.clear();
        self.lineage.clear();
    }

    /// As `move_to`, for a version that only has more bytes. The node keeps its size until the door has written those.
    pub fn begin_growth(&mut self, base: Base, tick: u64) {
        let (size, changed_at) = (self.stat.size, self.changed_at);
        self.move_to(base, tick);
        (self.shifting_to, self.stat.size, self.changed_at) = (Some(self.settled_size), size, changed_at);
        (self.is_retired, self.is_secured, self.pages.are_cached) = (true, false, true);
    }

    /// The door is about to give the kernel this size. Returns false if the node is not moving, or an append has come first.
    pub fn shift_size(&mut self, size: u64) -> bool {
        let is_moving = self.shifting_to == Some(self.settled_size) && !self.has_layers();
        if is_moving {
            // A program may have been told the full size already, and a shorter one would have its reads padded with zeros.
            (self.stat.size, self.is_being_resized) = (size.max(self.stat.size.min(self.settled_size)), true);
        }
        is_moving
    }

    /// For an append that comes while the node is moving on. If the kernel has yet to take the new size, the node keeps the
    /// old one, and is no version of the file any more. Returns false if its readers would then find a gap.
    pub fn make_way_for_append(&mut self, offset: u64) -> bool {
        let Some(size) = self.shifting_to else { return true };
        if offset > size && self.reader().is_some() {
            return false;
        }
        if offset != size {
            (self.stat.size, self.settled_size, self.shifting_to) = (offset, offset, None);
            self.diverge_at(offset);
        }
        true
    }

    pub fn note_sending(&mut self, txn: TxnId) {
        self.lineage.retain(|&other| other != self.version.by);
        self.lineage.truncate(LINEAGE_MAX - 2);
        self.lineage.push_front(self.version.by);
        self.lineage.push_front(txn);
    }

    /// A transaction's mount has no `txn` for each commit.
    pub fn note_committed(&mut self, size: u64, txn: Option<TxnId>, tick: u64) {
        self.version.by = txn.unwrap_or(self.version.by);
        (self.settled_size, self.changed_at, self.doubt, self.setback) = (size, tick, None, None);
    }

    pub fn note_written(&mut self, size: u64, time_ns: i64, appends: bool) {
        (self.stat.size, self.stat.mtime_ns, self.stat.ctime_ns, self.is_told) = (size, time_ns, time_ns, false);
        self.pages.are_cached = true;
        if !appends {
            self.written_at = Some(Instant::now());
            self.note_used();
        }
    }

    pub fn is_promised(&self) -> bool {
        self.promised_until > Instant::now()
    }

    pub fn note_used(&mut self) {
        self.busy_until = Instant::now() + IDLE_TIME;
    }

    /// Appends keep no lease from those who want it.
    pub fn is_busy(&self) -> bool {
        self.busy_until > Instant::now()
            && (self.files.iter().any(Opener::writes_in_place) || self.has_writes_in_place())
    }

    /// For a node whose programs have finished for now.
    pub fn note_idle(&mut self) {
        (self.busy_until, self.written_at) = (Instant::now(), None);
    }

    pub fn diverge(&mut self) {
        (self.is_diverged, self.is_retired, self.is_secured) = (true, true, false);
    }

    /// As `diverge`, for a node whose bytes from `size` on are not where the file has them.
    pub fn diverge_at(&mut self, size: u64) {
        self.sound_size.get_or_insert(size);
        self.diverge();
    }

    /// As `diverge`, and its readers get an error past what has committed.
    pub fn break_off(&mut self) {
        self.diverge_at(self.settled_size);
        self.is_broken_off = true;
    }

    /// Whether it has writes that must commit before its lease is returned. Those include appends that its readers have
    /// been shown, and which another client's would displace.
    pub fn has_leased_writes(&self) -> bool {
        let was_shown = self.layers().next().is_some_and(|layer| layer.number <= self.shown_through);
        self.has_writes_in_place() || (self.is_dirty() && (self.is_live() || self.has_plain_readers() || was_shown))
    }

    /// Whether it has such writes, or is secured for descriptors that can make them.
    pub fn needs_lease(&self) -> bool {
        self.has_leased_writes()
            || (self.is_secured && !self.is_private && self.files.iter().any(Opener::writes_in_place))
    }

    /// Returns false, and does nothing, if it needs the lease.
    pub fn unsecure(&mut self) -> bool {
        let is_free = !self.needs_lease();
        self.is_secured &= !is_free;
        is_free
    }

    /// Whether the file has bytes of another client's where this node shows its own appends.
    pub fn is_displaced_by(&self, newest: &Stat) -> bool {
        let is_ours = newest.changed_by == self.version.by || self.lineage.contains(&newest.changed_by);
        self.is_dirty() && !is_ours && newest.size > self.settled_size
    }

    pub fn note_gone(&mut self) {
        (self.stat.links, self.is_retired, self.refreshed) = (0, true, Instant::now());
    }

    pub fn layers(&self) -> impl Iterator<Item = &Layer> {
        self.sealed.iter().map(|layer| &**layer).chain(&self.open)
    }

    pub fn has_layers(&self) -> bool {
        self.layers().next().is_some()
    }

    /// Whether some of them may yet commit.
    pub fn is_dirty(&self) -> bool {
        self.has_layers() && self.loss.is_none() && !self.is_private
    }

    /// Unless this is called between two writes, an append may be torn.
    pub fn seal(&mut self) {
        if let Some(mut layer) = self.open.take() {
            layer.close_tail();
            self.sealed.push_back(Arc::new(layer));
        }
    }

    pub fn check_no_loss(&self) -> Result<()> {
        self.loss.map_or(Ok(()), Err)
    }

    /// Whether all that it has yet to commit is a truncation to nothing.
    pub fn is_only_emptied(&self) -> bool {
        let is_empty = self.open.as_ref().is_some_and(|layer| layer.empties() && layer.size == 0);
        is_empty && self.sealed.is_empty() && self.is_dirty()
    }

    pub fn may_be_within_append(&self) -> bool {
        self.open.as_ref().is_some_and(|layer| layer.ends_in_append) && self.has_writers()
    }

    pub fn has_untold_loss(&self) -> bool {
        self.loss.is_some() && !self.is_told
    }

    pub fn reader(&self) -> Option<Grip> {
        self.files.iter().find(|file| file.access.read).map(|file| file.grip.clone())
    }

    pub fn has_writers(&self) -> bool {
        self.files.iter().any(|file| file.access.write)
    }

    /// Whether it may be mapped for writing.
    pub fn may_have_stores(&self) -> bool {
        self.files.iter().any(Opener::may_store)
    }

    /// Whether another's commit would cost it writes that it has accepted.
    pub fn has_writes_in_place(&self) -> bool {
        self.is_dirty() && self.layers().any(|layer| !layer.only_appends)
    }
}

/// For what the cluster has not described.
pub fn bare_stat(inode: InodeId, kind: Kind, mode: u16, time_ns: i64) -> Stat {
    let changed = Position(0);
    Stat {
        inode,
        kind,
        size: 0,
        mode,
        owner: String::new(),
        group: String::new(),
        copies: 0,
        coding: Default::default(),
        target: None,
        mtime_ns: time_ns,
        ctime_ns: time_ns,
        atime_ns: time_ns,
        links: 1,
        changed,
        changed_by: inode.txn,
        changed_before_job: changed,
        rewritten: changed,
        edits: 0,
        acls: Default::default(),
    }
}
