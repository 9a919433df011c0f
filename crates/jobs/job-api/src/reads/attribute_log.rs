//! What a job's tasks found and left of each inode's attributes, in the order of their commits.
//!
//! The rule is that of names: only the job's own writes move a value on. So its snapshot and its writes give each inode one value
//! at each position, and a task that found another has seen somebody else's change.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use pactfs_types::used_rows::{AttributesRow, InodeChange, ReadRow, UsedRows};
use pactfs_types::{InodeId, Position};

/// The most memory for the log. It is apart from that of other rows, each of which comes with at most one of these.
const BYTES_MAX: usize = 128 << 20;
const ROW_BYTES: usize = 2 * size_of::<(AttributesRow, Vec<u32>)>();

/// From a task's snapshot to its commit. Before format 7 the snapshot is unknown, and counts as the earliest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Span {
    began: Position,
    committed: Position,
}

#[derive(Default)]
pub(super) struct AttributeLog {
    spans: Vec<Span>,
    /// Each with the indexes of its tasks' spans.
    rows: BTreeMap<AttributesRow, Vec<u32>>,
    /// Before format 6 a task recorded only the greatest kind of its changes, and one of extended attributes as one of times.
    /// This has the last commit of each kind.
    unrecorded: BTreeMap<(InodeId, InodeChange), Position>,
    pub links_gained: BTreeMap<InodeId, i64>,
    /// The last that the job has set.
    storage: HashMap<InodeId, (Position, u64)>,
    /// Whether a task has written something before format 7, and so without saying what that did to the counts.
    pub lacks_counts: bool,
    /// Whether any file may have lost links to the job, beyond those that can be counted.
    pub has_uncounted_tree: bool,
    bytes: usize,
}

impl AttributeLog {
    /// Takes the rows of attributes out of a task's record. They are dropped if it committed before `since`.
    pub fn take(&mut self, used: &mut UsedRows, committed: Position, since: Position) {
        let is_ours = |row: &mut ReadRow| {
            matches!(row, ReadRow::Attributes(_) | ReadRow::Began(_) | ReadRow::Counts { .. } | ReadRow::UncountedTree)
        };
        let rows = Vec::from_iter(used.read.extract_if(.., is_ours));
        if committed <= since || self.is_full() {
            return;
        }
        let began = rows.iter().find_map(|row| if let ReadRow::Began(began) = row { Some(*began) } else { None });
        self.lacks_counts |= began.is_none() && !used.inodes_written.is_empty();
        for &change in used.inodes_written.iter().filter(|_| rows.is_empty()) {
            let last = self.unrecorded.entry(change).or_default();
            *last = committed.max(*last);
        }
        let task = self.spans.len() as u32;
        self.spans.push(Span { began: began.unwrap_or_default(), committed });
        for row in rows {
            match row {
                ReadRow::Attributes(row) => {
                    let tasks = self.rows.entry(row).or_default();
                    self.bytes += if tasks.is_empty() { ROW_BYTES } else { size_of::<u32>() };
                    tasks.push(task);
                }
                ReadRow::Counts { inode, links_gained, storage } => {
                    self.bytes += if self.links_gained.contains_key(&inode) { 0 } else { ROW_BYTES };
                    let gained = self.links_gained.entry(inode).or_default();
                    *gained = gained.saturating_add(links_gained);
                    if let Some(storage) = storage {
                        let last = self.storage.entry(inode).or_default();
                        *last = (committed, storage).max(*last);
                    }
                }
                ReadRow::UncountedTree => self.has_uncounted_tree = true,
                _ => {}
            }
        }
    }

    pub fn is_full(&self) -> bool {
        self.bytes > BYTES_MAX
    }

    pub fn storage_left(&self, inode: InodeId) -> Option<u64> {
        self.storage.get(&inode).map(|&(_, storage)| storage)
    }

    /// The changes that the job has made to older inodes.
    pub fn own_changes(&self) -> BTreeSet<AttributesRow> {
        self.rows.keys().filter(|row| ![0, row.left].contains(&row.found)).copied().collect()
    }

    /// Whether the job's own writes explain every value that its tasks found, and the one that the inode has `now`, if it still exists.
    /// A task of an old format may have caused the difference from `pinned` if it made a change of at least the kind `least`.
    pub fn explains(&self, inode: InodeId, pinned: Option<u64>, now: Option<u64>, least: InodeChange) -> bool {
        let known_since = self.unrecorded.range((inode, least)..=(inode, InodeChange::Bytes)).map(|it| *it.1).max();
        let [first, last] = [0, u64::MAX].map(|value| AttributesRow { inode, found: value, left: value });
        let uses = || {
            let rows = self.rows.range(first..=last);
            let uses = rows.flat_map(|(row, tasks)| tasks.iter().map(move |&task| (self.spans[task as usize], row)));
            uses.filter(|(span, _)| Some(span.committed) > known_since)
        };
        let earliest = || uses().min().map(|(_, row)| row.found);
        let Some(start) = pinned.filter(|_| known_since.is_none()).or_else(earliest) else { return true };
        // Each value with the commit that set it. The tasks of one batch are in no known order, so any of theirs may last.
        let writes = uses().filter(|(_, row)| row.found != row.left).map(|(span, row)| (row.left, span.committed));
        let values = BTreeSet::from_iter(writes.chain([(start, Position::default())]));
        let commits = BTreeSet::from_iter(values.iter().map(|&(_, commit)| commit));
        let was_held = |value: u64, Span { began, committed }: Span| {
            let from = commits.range(..=began).next_back().copied().unwrap_or_default();
            values.range((value, from)..).next().is_some_and(|&held| held < (value, committed))
        };
        let end = Position(u64::MAX);
        uses().all(|(span, row)| was_held(row.found, span))
            && now.is_none_or(|now| was_held(now, Span { began: end, committed: end }))
    }
}
