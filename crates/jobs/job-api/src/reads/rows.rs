//! The fold: one map from row to value, for all of a job's tasks.
//!
//! The first read of a row fills it in. After that only the job's own writes change it, and a read that disagrees marks it.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::num::Wrapping;
use std::sync::Arc;

use pactfs_client::{EarlierRound, Look};
use pactfs_types::op::{Op, SYSTEM_FOLDER, Stat};
use pactfs_types::used_rows::{BytesVersion, InodeChange, NameRow, Occupant, ReadRow, UsedRows};
use pactfs_types::{ErrorKind, FsPath, InodeId, PATH_BYTES_MAX, Position, Result, TxnId};

use super::digests::{Ask, Digest, NOTHING, each, find};

/// A task's transaction.
#[derive(Clone)]
pub struct Commit {
    pub txn: TxnId,
    pub position: Position,
    /// The folder that keeps what it has removed.
    pub kept: FsPath,
}

pub(super) struct Task {
    pub commit: Commit,
    /// Tasks that have read the same row share it.
    pub read: Vec<Arc<ReadRow>>,
    pub written: UsedRows,
}

impl Task {
    fn has_missed_only_to_make(&self, row: &NameRow) -> bool {
        let missing = NameRow { occupant: Occupant::Nothing, ..row.clone() };
        let has = |row: ReadRow| self.read.binary_search_by(|read| (**read).cmp(&row)).is_ok();
        has(ReadRow::Passed(missing.clone())) && has(ReadRow::Name(missing))
    }
}

#[derive(Default)]
pub struct JobRows {
    pub(super) folders: HashMap<InodeId, Folder>,
    pub(super) files: HashMap<InodeId, File>,
    /// Each with whether others have changed it between two tasks.
    pub(super) notes: HashMap<InodeId, (Digest, bool)>,
    /// Answers that the job itself cannot change.
    pub(super) carried: BTreeSet<(Look, Digest)>,
    /// The files and folders that have lost a name, in order.
    pub(super) losses: Vec<Loss>,
    /// What tasks have reached by a path that others then made lead elsewhere. Accepting that path does not excuse what lay behind it.
    pub(super) displaced: Vec<(Occupant, FsPath)>,
    pub(super) transactions: HashSet<TxnId>,
    /// The job's own folders that some task has found under a name.
    pub(super) found_folders: HashSet<InodeId>,
    /// The files and folders whose changes the user has accepted.
    pub(super) accepted: HashSet<InodeId>,
    /// Some task's record is missing, so neither all reads nor all writes are known.
    pub(super) lacks_tasks: bool,
    pub(super) lacks_reads: bool,
    pub(super) rounds: Vec<EarlierRound>,
    own_change_shown: Option<FsPath>,
    /// The reads that merging two folders has yet to fold again. A forged record could make a recursion as deep as it liked.
    unmerged: VecDeque<ReadRow>,
}

#[derive(Default)]
pub(super) struct Folder {
    pub names: BTreeMap<String, Slot>,
    /// The sum of their shares in a listing.
    known: Digest,
    /// If it has been listed: the sum of all other names' shares. No write of the job's changes that.
    rest: Option<Digest>,
    /// Whether two listings disagree.
    pub is_mixed: bool,
    /// The folder that holds it or held it last, and its name there.
    pub place: Option<(InodeId, String)>,
    has_lost_name_to_job: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Slot {
    pub occupant: Occupant,
    /// It stays so whatever the job puts there.
    pub is_looked_at: bool,
    /// How many records say so, up to 255.
    looks: u8,
    /// Whether a task has found something else there than the map had.
    pub is_mixed: bool,
    /// Whether the job has put the occupant there.
    is_own: bool,
    /// What the job has last put there, whatever others have done since.
    pub written: Option<Occupant>,
    /// The occupant is a parent that `mkdir -p` made. If its commit merged it with another, the next read will tell.
    may_be_merged: bool,
    /// When the job first wrote it after a task had looked at it or listed its folder. See [`exploring`](super::exploring).
    pub unexplored_since: Option<Position>,
    /// Whether nothing had the name before such a write.
    pub was_missed: bool,
    /// Whether such a write took the name from something that a task had looked into.
    pub was_seen: bool,
}

#[derive(Default)]
pub(super) struct File {
    /// All that tasks have met since the job first read or wrote its bytes. Those that only write to a file do not wait for
    /// each other, so the order tells nothing.
    pub versions: BTreeSet<BytesVersion>,
    pub is_read: bool,
    pub is_rewritten: bool,
}

pub(super) struct Loss {
    pub occupant: Occupant,
    pub position: Position,
    pub path: FsPath,
    /// Where it is likely to be kept, if a task has removed it.
    pub kept: Option<FsPath>,
}

/// The parents that tasks have made in a listed folder which they never saw, since their own was merged with it. No record
/// says whether that folder had their name.
type Doubtful = BTreeMap<(InodeId, String), Vec<InodeId>>;

fn share(row: &NameRow, occupant: Occupant) -> Digest {
    if (row.folder, &row.name[..]) == (InodeId::ROOT, SYSTEM_FOLDER) { NOTHING } else { occupant.share(&row.name) }
}

impl Folder {
    fn is_looked_into(&self) -> bool {
        self.rest.is_some() || self.names.values().any(|slot| slot.is_looked_at)
    }

    pub fn listing(&self) -> Option<Digest> {
        self.rest.map(|rest| rest + self.known)
    }
}

impl JobRows {
    pub(super) fn new(rounds: Vec<EarlierRound>) -> Self {
        Self { rounds, ..Self::default() }
    }

    /// What the job wrote in each round, unless some task's record is missing.
    pub fn into_rounds(self) -> Option<Vec<EarlierRound>> {
        (!self.lacks_tasks).then_some(self.rounds)
    }

    /// Takes out of the rounds each name that others have given to something else since the job wrote it, as `now` shows.
    /// What has that name is not the job's doing, so `data` is to show it.
    pub async fn forget_replaced_names(&mut self, now: &impl Ask) -> Result<()> {
        let written = self.rounds.iter().flat_map(|round| &round.names);
        let names = BTreeSet::from_iter(
            written.flat_map(|(&folder, names)| names.keys().map(move |name| (folder, name.clone()))),
        );
        let paths =
            Vec::from_iter(names.iter().flat_map(|(folder, name)| ["", name].map(|it| self.path_of(*folder, it))));
        let mut found = Vec::with_capacity(paths.len());
        find(now, &paths, |_, stat| found.push(stat.as_ref().map_or(Occupant::Nothing, Stat::occupant))).await?;
        for ((folder, name), found) in names.into_iter().zip(found.chunks(2)) {
            let row = NameRow { folder, name, occupant: found[1] };
            if found[0] == Occupant::Folder(folder) && self.is_replaced(&row) {
                self.forget(&row, Position(u64::MAX));
            }
        }
        Ok(())
    }

    /// Whether the job has written this name, and left something else there.
    fn is_replaced(&self, row: &NameRow) -> bool {
        self.slot(row).is_some_and(|slot| {
            let is_merged = slot.may_be_merged && matches!(row.occupant, Occupant::Folder(_));
            !is_merged && slot.written.is_some_and(|written| !written.is_same(row.occupant))
        })
    }

    /// Takes the name out of the rounds whose snapshots are older than `pin`.
    fn forget(&mut self, row: &NameRow, pin: Position) {
        for round in self.rounds.iter_mut().filter(|round| round.pinned_at < pin) {
            if round.names.get_mut(&row.folder).is_some_and(|names| names.remove(&row.name).is_some()) {
                round.replaced.entry(row.folder).or_default().insert(row.name.clone());
            }
        }
    }

    /// Whether a task has changed this file in any way, or has moved this folder or set its attributes.
    pub(super) fn has_changed(&self, occupant: Occupant) -> bool {
        let least = if matches!(occupant, Occupant::Folder(_)) { InodeChange::Permissions } else { InodeChange::Times };
        occupant.inode().is_some_and(|inode| self.rounds.iter().any(|it| it.inodes.get(&inode) >= Some(&least)))
    }

    pub fn has_all_tasks(&self) -> bool {
        !self.lacks_tasks
    }

    /// A path that `data` has shown as the job itself had changed it. Only a worker of release 0.1.0 can have done that.
    pub fn own_change_shown(&self) -> Option<&FsPath> {
        self.own_change_shown.as_ref()
    }

    /// The path of `row`, if its value is the job's own doing.
    pub fn own_change_in(&self, row: &ReadRow) -> Option<FsPath> {
        match row {
            ReadRow::Name(row) => {
                let slot = self.folders.get(&row.folder).and_then(|folder| folder.names.get(&row.name));
                let is_named = slot.is_some_and(|slot| slot.is_own && slot.occupant.is_same(row.occupant));
                let change = |round: &EarlierRound| round.inodes.get(&row.occupant.inode()?).copied();
                let is_rewritten = self.rounds.iter().any(|round| change(round) == Some(InodeChange::Bytes));
                (is_named || is_rewritten).then(|| self.path_of(row.folder, &row.name))
            }
            ReadRow::Listing(folder, _) => {
                self.folders.get(folder)?.has_lost_name_to_job.then(|| self.path_of(*folder, ""))
            }
            _ => None,
        }
    }

    /// Folds the tasks that committed in one batch. None of them has seen what another wrote.
    pub(super) async fn commit(&mut self, batch: &[Task], now: &impl Ask) -> Result<()> {
        let is_in_own_folder = |task: &Task, row: &ReadRow| matches!(row, ReadRow::Name(row) | ReadRow::Passed(row) if row.folder.txn == task.commit.txn);
        for task in batch {
            for row in task.read.iter().filter(|row| !is_in_own_folder(task, row)) {
                self.see(row, task.commit.position);
                tokio::task::consume_budget().await;
            }
        }
        // These come first, since a parent is merged with a folder that any task of its batch has put in its place.
        for task in batch {
            for row in task.written.names_written.iter().filter(|row| row.folder.txn != task.commit.txn) {
                self.write(row, task);
                tokio::task::consume_budget().await;
            }
        }
        let (mut merged, mut made, mut doubtful) = (HashMap::new(), HashSet::new(), Doubtful::new());
        let moved = |merged: &HashMap<_, _>, row: &NameRow| NameRow {
            folder: merged.get(&row.folder).copied().unwrap_or(row.folder),
            ..row.clone()
        };
        for task @ Task { commit, written, .. } in batch {
            for row in &written.parents_made {
                let (is_in_merged, row) = (merged.contains_key(&row.folder), moved(&merged, row));
                let is_listed = self.folders.get(&row.folder).is_some_and(|folder| folder.rest.is_some());
                let name = (row.folder, row.name.clone());
                if doubtful.contains_key(&name) || (is_in_merged && is_listed && self.slot(&row).is_none()) {
                    doubtful.entry(name).or_default().extend(row.occupant.inode());
                }
                match (self.slot(&row).map(|slot| slot.occupant), row.occupant) {
                    (Some(Occupant::Folder(older)), Occupant::Folder(own)) => _ = merged.insert(own, older),
                    _ => {
                        self.see_name(&NameRow { occupant: Occupant::Nothing, ..row.clone() }, false, commit.position);
                        self.write(&row, task).may_be_merged = true;
                        made.insert((row.folder, row.name));
                    }
                }
            }
        }
        for task in batch {
            for row in task.read.iter().filter(|row| is_in_own_folder(task, row)) {
                if let ReadRow::Name(name) | ReadRow::Passed(name) = &**row {
                    let (name, is_look) = (moved(&merged, name), matches!(**row, ReadRow::Name(_)));
                    // Missing a name came before another task made a parent there.
                    if name.occupant == Occupant::Nothing && made.contains(&(name.folder, name.name.clone())) {
                        let slot = self.slot_mut(&name);
                        (slot.is_looked_at, slot.was_missed) =
                            (slot.is_looked_at || is_look, slot.was_missed || is_look);
                        slot.unexplored_since = slot.unexplored_since.or(is_look.then_some(task.commit.position));
                    } else {
                        self.see_name(&name, is_look, task.commit.position);
                    }
                }
            }
        }
        for task @ Task { commit, written, .. } in batch {
            for row in written.names_written.iter().filter(|row| row.folder.txn == commit.txn) {
                self.write(&moved(&merged, row), task);
                tokio::task::consume_budget().await;
            }
            for (inode, note) in &written.notes_written {
                self.notes.entry(*inode).and_modify(|(known, _)| *known = Wrapping(*note));
            }
            for &(inode, change) in &written.inodes_written {
                if change == InodeChange::Bytes {
                    self.files.entry(inode).or_default().is_rewritten = true;
                }
                if let Some(round) = self.round_of(commit.position) {
                    let known = round.inodes.entry(inode).or_insert(change);
                    *known = change.max(*known);
                }
            }
        }
        self.find_listed_parents(doubtful, now).await
    }

    /// A parent that neither a task nor the present knows was merged, so the listing had its name already. Others may
    /// have removed it instead. So the name counts as looked at: no folder can both have it and give a listing without it.
    async fn find_listed_parents(&mut self, mut doubtful: Doubtful, now: &impl Ask) -> Result<()> {
        doubtful.retain(|_, parents| !parents.iter().any(|parent| self.found_folders.contains(parent)));
        // The job may have removed it since, and no listing leads to what is kept.
        let seen_at = FsPath::root().join(SYSTEM_FOLDER)?;
        let finding = doubtful.values().flatten().map(|&inode| Op::Find { inode, seen_at: seen_at.clone() });
        let mut answers = each(now, finding.collect()).await?.into_iter();
        for ((folder, name), parents) in doubtful {
            let missing = answers.by_ref().take(parents.len()).filter(|it| matches!(it, Err(ErrorKind::NotFound)));
            let is_merged = missing.count() == parents.len();
            let Some(folder) = self.folders.get_mut(&folder).filter(|_| is_merged) else { continue };
            if let Some(slot) = folder.names.get_mut(&name).filter(|slot| slot.may_be_merged) {
                folder.rest = folder.rest.map(|rest| rest - slot.occupant.share(&name));
                slot.is_looked_at = true;
            }
        }
        Ok(())
    }

    pub(super) fn see(&mut self, row: &ReadRow, position: Position) {
        match row {
            ReadRow::Name(row) => self.see_name(row, true, position),
            ReadRow::Passed(row) => self.see_name(row, false, position),
            ReadRow::Listing(folder, sum) => {
                let folder = self.folders.entry(*folder).or_default();
                let rest = Wrapping(*sum) - folder.known;
                folder.is_mixed |= *folder.rest.get_or_insert(rest) != rest;
            }
            ReadRow::Note(inode, note) => {
                let (known, is_mixed) = self.notes.entry(*inode).or_insert((Wrapping(*note), false));
                *is_mixed |= known.0 != *note;
            }
            ReadRow::Snapshots(name, sum) => _ = self.carried.insert((Look::Snapshot(name.clone()), Wrapping(*sum))),
            _ => {}
        }
    }

    /// For what `data` has shown without leaving out the job's own writes.
    pub(super) fn see_unfiltered(&mut self, row: &ReadRow, position: Position) {
        if self.own_change_shown.is_none() {
            self.own_change_shown = self.own_change_in(row);
        }
        self.see(row, position);
    }

    /// The user has said that the job is to go on with this value.
    pub(super) fn accept(&mut self, row: &ReadRow) {
        match row {
            ReadRow::Name(row) => {
                self.accepted.extend(row.occupant.inode());
                if let Occupant::File(inode, version) = row.occupant {
                    self.files.entry(inode).or_default().versions = [version].into();
                }
                if let Some(old) = self.slot(row).map(|slot| slot.occupant) {
                    self.adopt(old, row.occupant);
                    self.set(row).is_mixed = false;
                    let leads_elsewhere = match (old, row.occupant) {
                        (Occupant::Nothing, _) => false,
                        (_, Occupant::Link(_)) | (Occupant::Link(_), Occupant::Folder(_)) => old != row.occupant,
                        _ => false,
                    };
                    self.displaced.extend(leads_elsewhere.then_some((old, self.path_of(row.folder, &row.name))));
                }
            }
            ReadRow::Listing(folder, sum) => {
                let folder = self.folders.entry(*folder).or_default();
                (folder.rest, folder.is_mixed) = (folder.rest.map(|_| Wrapping(*sum) - folder.known), false);
            }
            _ => {}
        }
    }

    pub(super) fn see_name(&mut self, row: &NameRow, is_look: bool, position: Position) {
        let old = self.slot(row);
        let before = old.map_or(Occupant::Nothing, |old| old.occupant);
        let is_merged = old.is_some_and(|old| old.may_be_merged) && matches!(row.occupant, Occupant::Folder(_));
        let is_others = old.is_some() && !is_merged && !before.is_same(row.occupant);
        let held_what_was_read = self.is_read(before);
        if is_merged {
            self.adopt(before, row.occupant);
        } else if is_others {
            self.note_loss(row, before, position, None);
            if matches!(before, Occupant::Folder(_) | Occupant::Link(_)) && old.is_some_and(|old| old.is_looked_at) {
                self.displaced.push((before, self.path_of(row.folder, &row.name)));
            }
        }
        if let (true, Occupant::File(inode, _)) = (is_look, row.occupant) {
            let file = self.files.entry(inode).or_default();
            if !(file.is_read || file.is_rewritten || self.transactions.contains(&inode.txn)) {
                file.versions.clear();
            }
        }
        // The listing that tasks have seen stays as it is.
        let rest = &mut self.folders.entry(row.folder).or_default().rest;
        *rest = rest.map(|rest| rest + share(row, before) - share(row, row.occupant));
        self.set(row);
        let slot = self.slot_mut(row);
        slot.written = if is_merged { Some(row.occupant) } else { slot.written };
        slot.looks = slot.looks.saturating_add(is_look.into());
        slot.is_looked_at |= is_look || (is_others && held_what_was_read);
        (slot.is_mixed, slot.is_own) = (slot.is_mixed || is_others, slot.is_own && !is_others);
        if let (true, Occupant::File(inode, _)) = (slot.is_looked_at, row.occupant) {
            self.files.entry(inode).or_default().is_read = true;
        }
    }

    fn write(&mut self, row: &NameRow, task: &Task) -> &mut Slot {
        let before = self.slot(row).map_or(Occupant::Nothing, |slot| slot.occupant);
        self.note_loss(row, before, task.commit.position, Some(&task.commit.kept));
        if self.is_replaced(&NameRow { occupant: before, ..row.clone() }) {
            let pin = self.round_of(task.commit.position).map(|round| round.pinned_at);
            self.forget(row, pin.unwrap_or_default());
        }
        if let Some(round) = self.round_of(task.commit.position) {
            round.names.entry(row.folder).or_default().entry(row.name.clone()).or_insert(before != Occupant::Nothing);
            if let Occupant::File(file, _) = row.occupant
                && file.txn == task.commit.txn
            {
                round.inodes.insert(file, InodeChange::Bytes);
            }
        }
        self.folders.entry(row.folder).or_default().has_lost_name_to_job |=
            share(row, before) != NOTHING && before.kind() != row.occupant.kind();
        let is_listed = self.folders[&row.folder].rest.is_some();
        let is_looked_into = match before {
            Occupant::Folder(old) => self.folders.get(&old).is_some_and(Folder::is_looked_into),
            // Nothing tells how far a walk has gone through a link, or would have through a file.
            other => other != Occupant::Nothing,
        };
        let slot = self.set(row);
        if (slot.is_looked_at && !(slot.looks == 1 && task.has_missed_only_to_make(row))) || is_listed {
            slot.unexplored_since.get_or_insert(task.commit.position);
            slot.was_missed |= before == Occupant::Nothing;
            slot.was_seen |= is_looked_into && slot.is_looked_at;
        }
        (slot.is_own, slot.written) = (true, Some(row.occupant));
        slot
    }

    fn set(&mut self, row: &NameRow) -> &mut Slot {
        let before = self.slot(row);
        match row.occupant {
            Occupant::Folder(inode) => {
                self.folders.entry(inode).or_default().place = Some((row.folder, row.name.clone()))
            }
            Occupant::File(inode, version) => {
                let file = self.files.entry(inode).or_default();
                file.versions.insert(version);
                file.is_read |= before.is_some_and(|slot| slot.is_looked_at);
            }
            _ => {}
        }
        let folder = self.folders.entry(row.folder).or_default();
        folder.known += share(row, row.occupant) - before.map_or(NOTHING, |slot| share(row, slot.occupant));
        let slot = self.slot_mut(row);
        (slot.occupant, slot.may_be_merged) = (row.occupant, false);
        slot
    }

    /// What is known of one folder turns out to be about another.
    fn adopt(&mut self, old: Occupant, new: Occupant) {
        let (Occupant::Folder(old), Occupant::Folder(new)) = (old, new) else { return };
        let Some(known) = self.folders.remove(&old) else { return };
        for (name, slot) in &known.names {
            if let Occupant::Folder(below) = slot.occupant {
                self.folders.entry(below).or_default().place = Some((new, name.clone()));
            }
        }
        let Some(other) = self.folders.insert(new, known) else { return };
        // A task may have read in the new one just before it read the name.
        let known = self.folders.get_mut(&new).expect("it has just been added");
        known.is_mixed |= other.is_mixed;
        let is_nested = !self.unmerged.is_empty();
        self.unmerged.extend(other.names.into_iter().map(|(name, slot)| {
            let row = NameRow { folder: new, name, occupant: slot.occupant };
            if slot.is_looked_at { ReadRow::Name(row) } else { ReadRow::Passed(row) }
        }));
        self.unmerged.extend(other.rest.map(|rest| ReadRow::Listing(new, (rest + other.known).0)));
        while let Some(row) = self.unmerged.front().filter(|_| !is_nested).cloned() {
            self.see(&row, Position::default());
            self.unmerged.pop_front();
        }
    }

    fn note_loss(&mut self, row: &NameRow, occupant: Occupant, position: Position, kept: Option<&FsPath>) {
        if matches!(occupant, Occupant::Folder(_)) || self.is_read(occupant) {
            let path = self.path_of(row.folder, &row.name);
            let kept = kept.and_then(|kept| kept.join(path.as_str().trim_start_matches('/')).ok());
            self.losses.push(Loss { occupant, position, path, kept });
        }
    }

    pub(super) fn is_read(&self, occupant: Occupant) -> bool {
        matches!(occupant, Occupant::File(inode, _) if self.files.get(&inode).is_some_and(|file| file.is_read))
    }

    /// Whether a file with these versions has come to have `later` by the job's own writes alone.
    pub(super) fn follows(&self, versions: &BTreeSet<BytesVersion>, later: BytesVersion) -> bool {
        versions.first().is_none_or(|first| {
            let is_own = self.transactions.contains(&later.changed_by) && later.changed_before_job <= first.changed;
            is_own || later.changed_by == first.changed_by
        })
    }

    fn slot(&self, row: &NameRow) -> Option<Slot> {
        self.folders.get(&row.folder)?.names.get(&row.name).copied()
    }

    fn slot_mut(&mut self, row: &NameRow) -> &mut Slot {
        let unknown = Slot {
            occupant: Occupant::Nothing,
            is_looked_at: false,
            looks: 0,
            is_mixed: false,
            is_own: false,
            written: None,
            may_be_merged: false,
            unexplored_since: None,
            was_missed: false,
            was_seen: false,
        };
        self.folders.entry(row.folder).or_default().names.entry(row.name.clone()).or_insert(unknown)
    }

    fn round_of(&mut self, commit: Position) -> Option<&mut EarlierRound> {
        self.rounds.iter_mut().rfind(|round| round.pinned_at < commit)
    }

    /// For messages and hints. It is as much of the end of the path as is known.
    pub(super) fn path_of(&self, mut folder: InodeId, name: &str) -> FsPath {
        let (mut names, mut bytes) = (vec![name], name.len());
        while let Some((above, name)) = self.folders.get(&folder).and_then(|folder| folder.place.as_ref()) {
            (folder, bytes) = (*above, bytes + 1 + name.len());
            if bytes >= PATH_BYTES_MAX / 2 {
                break;
            }
            names.push(name);
        }
        names.retain(|name| !name.is_empty());
        names.reverse();
        FsPath::root().join(&names.join("/")).unwrap_or_else(|_| FsPath::root())
    }
}
