//! What a job knows of the filesystem, as its tasks' records are played in order.
//!
//! The first sighting of a name fills it in, and after that only the job's own changes alter it. A folder takes what is known
//! of it along when it is moved, and a file is one thing under all its names. So a later sighting that disagrees is another's
//! doing. That matters if any task has looked there, before or after.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use pactfs_client::{Aspect, Footprint, Look};
use pactfs_types::op::SYSTEM_FOLDER;
use pactfs_types::{FsPath, InodeId, PATH_BYTES_MAX, Position, TxnId};

use super::digests::{Digest, NOTHING, Thing, Version, is_listing};
use super::{Heed, Left, Reads, Sighting, WRITTEN};

const BYTES_MAX: usize = 192 << 20;
/// What a name or a question takes in memory beside its text.
const NAME_OVERHEAD_BYTES: usize = 128;
const FOLDER_BYTES: usize = 768;
/// Of the names followed. Records can be forged.
const STEPS_MAX: usize = 1 << 27;
pub(super) const ROOT: usize = 0;

#[derive(Default)]
pub(super) struct Picture {
    pub folders: Vec<Folder>,
    files: HashMap<InodeId, File>,
    /// Every path that has been looked at so far, whatever has become of what was there. A fresh run would ask again.
    pub questions: BTreeSet<(String, Aspect)>,
    /// Those that the job has since led to something unknown.
    pub displaced: BTreeSet<(String, Aspect)>,
    pub notes: HashMap<Holds, Digest>,
    pub snapshots: BTreeSet<(Look, Digest)>,
    transactions: HashSet<TxnId>,
    /// What the job has changed in place.
    written: HashSet<Holds>,
    /// In the order in which they were met.
    meddling: Vec<(Look, Meddled)>,
    /// Missing parents that may have been merged with a folder that no task has seen.
    doubtful_parents: Vec<usize>,
    /// A folder for which only an earlier pin could speak.
    pub earlier_doubt: Option<Look>,
    /// The first thing that `data` has shown as the job itself had changed it. Only a resumed job's pin can do that.
    pub own_change_shown: Option<FsPath>,
    now: Position,
    /// How many events have been played.
    event: usize,
    pub bytes: usize,
    steps: usize,
}

#[derive(Default)]
pub(super) struct Folder {
    pub names: BTreeMap<String, Slot>,
    /// The sums of their [shares](Thing::shares).
    known: [Digest; 2],
    /// How much of those is the job's own doing, to names that it found there. One that it adds counts if it is looked at.
    own_change: [Digest; 2],
    /// For each way in which it has been listed, the sum of all other names. No change of the job's alters that.
    pub rest: BTreeMap<Aspect, Digest>,
    /// What it is known by, and when it went, if a task has passed it and removed it with all that it held.
    pub removed_as: Option<(InodeId, Position)>,
    /// The folder in which it was at the job's pin, or else was first seen, and its name there.
    origin: Option<(usize, String)>,
    /// When a task first looked into it, and when one last did.
    looked_into: Option<(Position, Position)>,
    /// When it lost its name, unless it was moved.
    left_at: Option<Position>,
    /// A path by which it has been listed or removed, or an older name has been found in it.
    pub seen_as: Option<FsPath>,
    /// A task has found something there that the job had not put there.
    has_older_names: bool,
    /// The job has made it, so there are no other names.
    is_new: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Slot {
    pub holds: Holds,
    is_looked_at: bool,
    /// Nothing, unless the job has left it with something other than it found.
    own_change: Digest,
    /// When the picture came to have that.
    since: Position,
    /// The last event in which it was seen.
    seen_in: usize,
    /// The task that removed its folder has seen it, and may have changed it first.
    pub is_seen_by_remover: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Holds {
    Folder(usize),
    File(InodeId),
    Other(Thing),
}

struct File {
    first: Version,
    last: Version,
    is_read: bool,
    /// How many of its known names each folder has.
    homes: BTreeMap<usize, u64>,
}

/// What was not as the job had left it.
enum Meddled {
    /// With what the picture had there.
    Name(usize, String, Holds),
    File(InodeId),
    /// It matters in any case.
    Gravely,
}

impl Picture {
    /// Gives nothing if it is too large, or a record makes no sense.
    pub async fn of(tasks: &[&Reads], pin: Position) -> Option<Self> {
        let transactions = tasks.iter().filter_map(|task| Some(task.commit?.0)).collect();
        let mut picture = Self { folders: vec![Folder::default()], transactions, ..Self::default() };
        // No task has seen what another in its batch changed, and a pin shows all of its batch.
        let (mut events, mut plans) = (Vec::new(), Vec::new());
        for (index, task) in tasks.iter().enumerate() {
            let committed = task.commit.map_or(Position::NEWEST, |(_, position)| position);
            events.extend((!task.seen.is_empty()).then_some((committed, Event::Seen, index)));
            if !task.left.is_empty() && task.commit.is_some() {
                events.extend([Event::Planned, Event::Changed, Event::AskedAgain].map(|it| (committed, it, index)));
            }
            events.extend((!task.pinned.is_empty()).then_some((task.pinned_at, Event::Pinned, index)));
        }
        events.sort_unstable();
        for (position, event, index) in events {
            if picture.now <= pin && pin < position {
                picture.start_from_here();
            }
            (picture.now, picture.event) = (position, picture.event + 1);
            let task = &tasks[index];
            match event {
                Event::Planned => plans.extend(picture.plan(index, &task.left).await?),
                Event::Changed => picture.change(std::mem::take(&mut plans)).await?,
                Event::AskedAgain => picture.ask_again(&task.left).await?,
                Event::Seen | Event::Pinned => {
                    for sighting in if event == Event::Seen { &task.seen } else { &task.pinned } {
                        if event == Event::Pinned && picture.own_change_shown.is_none() {
                            picture.own_change_shown = picture.own_change_in(sighting).cloned();
                        }
                        picture.see(sighting, task);
                        picture.pause().await?;
                    }
                }
            }
        }
        if picture.now <= pin {
            picture.start_from_here();
        }
        (!tasks.iter().any(|task| task.is_partial)).then_some(picture)
    }

    /// A resumed job has a pin that is newer than some of its tasks. What they left in doubt was settled before that.
    fn start_from_here(&mut self) {
        // A listing is only a sum, so its rest hides how it differs from what another task saw there.
        let is_in_doubt = |Folder { looked_into, rest, .. }: &&Folder| {
            looked_into.is_some_and(|(first, last)| first != last) && rest.values().any(|rest| *rest != NOTHING)
        };
        let doubted = self.removed().filter(is_in_doubt).find_map(|folder| folder.seen_as.clone());
        self.earlier_doubt = doubted.map(|path| Look::At(path, Aspect::Names));
        let places = self.places();
        for (index, (folder, place)) in self.folders.iter_mut().zip(places).enumerate() {
            folder.looked_into = folder.looked_into.filter(|_| place.is_some() || index == ROOT);
            folder.origin = place;
        }
    }

    /// The folder in which each one is, and its name there, unless it is the root or has been removed.
    fn places(&self) -> Vec<Option<(usize, String)>> {
        let (mut places, mut folders) = (vec![None; self.folders.len()], vec![ROOT]);
        while let Some(folder) = folders.pop() {
            for (name, slot) in &self.folders[folder].names {
                if let Holds::Folder(below) = slot.holds
                    && below != ROOT
                    && places[below].is_none()
                {
                    places[below] = Some((folder, name.clone()));
                    folders.push(below);
                }
            }
        }
        places
    }

    /// Notes the questions that the job's pin must answer before the picture can be trusted.
    pub async fn note_doubts(&mut self, at_pin: &mut Footprint) -> Option<()> {
        for folder in std::mem::take(&mut self.doubtful_parents) {
            self.origin_of(folder).inspect(|origin| at_pin.note_look(origin, Aspect::Name));
            self.pause().await?;
        }
        for folder in self.bound_to_pin() {
            if let Some(origin) = self.origin_of(folder) {
                let Folder { names, rest, .. } = &self.folders[folder];
                rest.keys().for_each(|aspect| at_pin.note_look(&origin, Aspect::Notes.min(*aspect)));
                for (name, _) in names.iter().filter(|(_, slot)| self.matters(**slot)) {
                    at_pin.note_look(&origin.join(name).ok()?, Aspect::Name);
                    self.pause().await?;
                }
            }
            self.pause().await?;
        }
        Some(())
    }

    /// The pin cannot speak for a folder that the job has made. Nothing but the job's own names should have been in that.
    pub async fn blame_others_for_doubts(&mut self) -> Option<()> {
        for folder in self.bound_to_pin() {
            let Folder { rest, has_older_names, .. } = &self.folders[folder];
            if (*has_older_names || rest.values().any(|rest| *rest != NOTHING))
                && self.origin_of(folder).is_none()
                && let Some(path) =
                    self.folders[folder].seen_as.take().filter(|it| !Footprint::is_internal(it.as_str()))
            {
                self.note_meddling(&path, Aspect::Names, Meddled::Gravely);
            }
            self.pause().await?;
        }
        Some(())
    }

    /// The folders in which tasks must have seen just what the pin shows, and the job's own changes.
    ///
    /// A folder that the job has removed cannot be compared with the present, so others may have changed it unnoticed after a
    /// task had looked. That does no harm if no task has seen anything that others did since the pin, there or anywhere else.
    fn bound_to_pin(&self) -> Vec<usize> {
        let was_seen_empty = |Folder { names, rest, looked_into, left_at, .. }: &Folder| {
            looked_into.map(|(_, last)| last) == *left_at
                && rest.contains_key(&Aspect::Names)
                && rest.values().all(|rest| *rest == NOTHING)
                && names.values().all(|slot| slot.holds == Holds::Other(Thing::Nothing))
        };
        let is_needed = self.removed().any(|folder| folder.looked_into.is_some() && !was_seen_empty(folder));
        Vec::from_iter((0..self.folders.len()).filter(|&it| is_needed && self.folders[it].looked_into.is_some()))
    }

    fn removed(&self) -> impl Iterator<Item = &Folder> {
        let folders = self.folders.iter().zip(self.places()).skip(ROOT + 1);
        folders.filter_map(|(folder, place)| place.is_none().then_some(folder))
    }

    /// Where a folder was at the job's pin, unless the job has made it since.
    fn origin_of(&mut self, mut folder: usize) -> Option<FsPath> {
        let (mut names, mut bytes) = (Vec::new(), 0);
        while folder != ROOT {
            let (above, name) = self.folders[folder].origin.as_ref().filter(|_| bytes <= PATH_BYTES_MAX)?;
            names.push(&name[..]);
            (folder, bytes, self.steps) = (*above, bytes + 1 + name.len(), self.steps + 1);
        }
        names.reverse();
        FsPath::root().join(&names.join("/")).ok()
    }

    /// Gives nothing once there is too much.
    pub async fn pause(&self) -> Option<()> {
        tokio::task::consume_budget().await;
        self.has_room().then_some(())
    }

    pub fn has_room(&self) -> bool {
        self.bytes <= BYTES_MAX && self.steps <= STEPS_MAX
    }

    /// The first thing that somebody else has changed between two tasks, among those that matter.
    pub fn meddled(&self) -> Option<&Look> {
        let matters = |meddled: &Meddled| match meddled {
            Meddled::Name(folder, name, held) => {
                let Folder { names, rest, .. } = &self.folders[*folder];
                !rest.is_empty() || self.matters(Slot { holds: *held, ..names[name] })
            }
            Meddled::File(inode) => self.files[inode].is_read,
            Meddled::Gravely => true,
        };
        self.meddling.iter().find(|(_, meddled)| matters(meddled)).map(|(look, _)| look)
    }

    /// Whether a name must keep just what it has, and is not merely one that was written to.
    pub fn matters(&self, slot: Slot) -> bool {
        slot.is_looked_at
            || match slot.holds {
                Holds::File(inode) => self.files[&inode].is_read,
                Holds::Other(thing) => thing != Thing::Nothing,
                Holds::Folder(_) => false,
            }
    }

    pub fn thing(&self, holds: Holds) -> Thing {
        match holds {
            Holds::Folder(_) => Thing::Folder,
            Holds::File(inode) => Thing::File(inode, self.files[&inode].last),
            Holds::Other(thing) => thing,
        }
    }

    /// The digest of each listing that has been made of a folder, as it would be now without the name `left_out`.
    pub fn listings(&self, folder: usize, left_out: Option<&str>) -> impl Iterator<Item = (Aspect, Digest)> {
        let Folder { names, known, rest, .. } = &self.folders[folder];
        let without =
            left_out.and_then(|name| Some(self.thing(names.get(name)?.holds).shares(name))).unwrap_or_default();
        rest.iter().map(move |(&aspect, rest)| (aspect, rest + known[share(aspect)] - without[share(aspect)]))
    }

    fn holds_at(&self, path: &FsPath) -> Option<Holds> {
        path.names().try_fold(Holds::Folder(ROOT), |holds, name| match holds {
            Holds::Folder(folder) => Some(self.folders[folder].names.get(name)?.holds),
            _ => None,
        })
    }

    fn slot_at(&self, path: &FsPath) -> Option<Slot> {
        self.folders[self.folder_at(&path.parent()?)?].names.get(path.name()?).copied()
    }

    pub fn folder_at(&self, path: &FsPath) -> Option<usize> {
        if let Holds::Folder(folder) = self.holds_at(path)? { Some(folder) } else { None }
    }

    /// Where the name at `path` was at the job's pin, unless the job has made its folder since.
    pub fn origin(&mut self, path: &FsPath, is_folder_meant: bool) -> Option<FsPath> {
        let mut above = std::iter::successors(Some(path.clone()), FsPath::parent).skip(usize::from(!is_folder_meant));
        let (folder, known) = above.find_map(|above| Some((self.folder_at(&above)?, above)))?;
        self.steps += path.names().count() * (1 + path.names().count() - known.names().count());
        self.origin_of(folder)?.join(path.below(&known)?).ok()
    }

    /// Whether it has the answer to a question, and if that is nothing for want of a name, the path of that name.
    pub fn answer<'p>(&self, path: &'p str, aspect: Aspect) -> Answer<'p> {
        let (mut folder, mut end) = (ROOT, 0);
        for name in path.split('/').filter(|name| !name.is_empty()) {
            end += 1 + name.len();
            match self.folders[folder].names.get(name).map(|slot| slot.holds) {
                Some(Holds::Folder(below)) => folder = below,
                Some(Holds::Other(Thing::Nothing)) => return Answer::Missing(&path[..end]),
                Some(Holds::Other(Thing::Link(_))) if end < path.len() || aspect != Aspect::Name => {
                    return Answer::Unknown;
                }
                Some(_) => return Answer::Known,
                None => return Answer::Unknown,
            }
        }
        if !is_listing(aspect) || self.folders[folder].rest.contains_key(&aspect) {
            Answer::Known
        } else {
            Answer::Unknown
        }
    }

    /// The path of a sighting that would be another, had the job changed nothing.
    fn own_change_in<'s>(&self, sighting: &'s Sighting) -> Option<&'s FsPath> {
        let (path, thing, listing) = match sighting {
            Sighting::Name(path, thing, _) => (path, *thing, None),
            Sighting::Listing(path, aspect, _) => (path, Thing::Folder, Some(*aspect)),
            _ => return None,
        };
        let holds = if let Thing::File(inode, _) = thing { Some(Holds::File(inode)) } else { self.holds_at(path) };
        if holds.is_some_and(|holds| self.written.contains(&holds))
            || matches!(thing, Thing::File(_, version) if self.transactions.contains(&version.changed_by))
        {
            return Some(path);
        }
        let (mut folder, mut names) = (ROOT, path.names().peekable());
        while let Some(name) = names.next() {
            let (slot, seen) = (self.folders[folder].names.get(name)?, names.peek().map_or(thing, |_| Thing::Folder));
            if slot.own_change != NOTHING && self.thing(slot.holds).identity() == seen.identity() {
                return Some(path);
            }
            let Holds::Folder(below) = slot.holds else { return None };
            folder = below;
        }
        (self.folders[folder].own_change[share(listing?)] != NOTHING).then_some(path)
    }

    fn see(&mut self, sighting: &Sighting, task: &Reads) {
        match sighting {
            Sighting::Name(path, thing, heed) => {
                // A parent is merged with a folder that has come since the task began.
                let is_parent = *heed == Heed::Passed && task.left.get(path) == Some(&Left::Parent);
                let has_come = |slot: Slot| matches!(slot.holds, Holds::Folder(_)) && slot.since > task.snapshot;
                if !(is_parent && self.slot_at(path).is_some_and(has_come)) {
                    self.see_at(path, *thing, *heed > Heed::Passed);
                }
                match heed {
                    Heed::Passed => {}
                    Heed::Looked => self.ask(path, Aspect::Name),
                    Heed::Followed => self.ask(path, Aspect::Target),
                    Heed::Missed => self.ask(path, Aspect::Tree),
                }
            }
            Sighting::Listing(path, aspect, sum) => {
                let Holds::Folder(folder) = self.see_at(path, Thing::Folder, true) else { return };
                let rest = sum - self.folders[folder].known[share(*aspect)];
                self.note_look_into(folder);
                self.note_path(folder, path.as_str());
                self.note_listing(folder, *aspect, rest);
                // A tree's listing of one folder is that with notes.
                let is_alike = |other: &Aspect| Aspect::Notes.min(*other) == Aspect::Notes.min(*aspect);
                if self.folders[folder].rest.iter().any(|(other, first)| is_alike(other) && *first != rest) {
                    self.note_meddling(path, *aspect, Meddled::Gravely);
                }
                self.ask(path, *aspect);
            }
            Sighting::Question(path, aspect) => self.ask(path, *aspect),
            Sighting::Other(Look::At(path, WRITTEN), _) => {
                self.written.extend(self.holds_at(path));
                if let Some(folder) = path.parent().and_then(|parent| self.folder_at(&parent)) {
                    self.folders[folder].own_change[1] += 1;
                }
            }
            Sighting::Other(Look::At(path, aspect), note) => {
                if let Some(holds @ (Holds::Folder(_) | Holds::File(_))) = self.holds_at(path)
                    && self.notes.entry(holds).or_insert(*note) != note
                {
                    self.note_meddling(path, *aspect, Meddled::Gravely);
                }
            }
            Sighting::Other(look, digest) => _ = self.snapshots.insert((look.clone(), *digest)),
            Sighting::Removed(path, inode) => {
                let Holds::Folder(folder) = self.see_at(path, Thing::Folder, false) else { return };
                self.note_path(folder, path.as_str());
                let Folder { names, removed_as, .. } = &mut self.folders[folder];
                names.values_mut().for_each(|slot| slot.is_seen_by_remover = slot.seen_in == self.event);
                (*removed_as, self.steps) = (Some((*inode, self.now)), self.steps + names.len());
            }
        }
    }

    fn ask(&mut self, path: &FsPath, aspect: Aspect) {
        if self.questions.insert((path.as_str().to_owned(), aspect)) {
            self.bytes += 2 * path.as_str().len() + NAME_OVERHEAD_BYTES;
        }
    }

    fn note_meddling(&mut self, path: &FsPath, aspect: Aspect, meddled: Meddled) {
        self.bytes += 2 * (path.as_str().len() + NAME_OVERHEAD_BYTES);
        self.meddling.push((Look::At(path.clone(), aspect), meddled));
    }

    fn note_path(&mut self, folder: usize, path: &str) {
        if self.folders[folder].seen_as.is_none() {
            self.folders[folder].seen_as = FsPath::root().join(path).ok();
            self.bytes += path.len();
        }
    }

    fn note_look_into(&mut self, folder: usize) {
        let looked_into = &mut self.folders[folder].looked_into;
        *looked_into = Some((looked_into.map_or(self.now, |(first, _)| first), self.now));
    }

    /// The rest that counts is the first.
    fn note_listing(&mut self, folder: usize, aspect: Aspect, rest: Digest) {
        let Folder { names, rest: rests, .. } = &mut self.folders[folder];
        if aspect != Aspect::Names && !rests.contains_key(&aspect) {
            for slot in names.values() {
                if let Holds::File(inode) = slot.holds {
                    self.files.entry(inode).and_modify(|file| file.is_read = true);
                }
            }
        }
        rests.entry(aspect).or_insert(rest);
    }

    /// Notes that `path` has `thing`, and that each name on the way has a folder.
    pub fn see_at(&mut self, path: &FsPath, thing: Thing, is_look: bool) -> Holds {
        let (mut holds, mut names, mut end) = (Holds::Folder(ROOT), path.names().peekable(), 0);
        while let (Holds::Folder(folder), Some(name)) = (holds, names.next()) {
            (end, self.steps) = (end + 1 + name.len(), self.steps + 1);
            let thing = if names.peek().is_some() { Thing::Folder } else { thing };
            let known = self.folders[folder].names.get(name).map(|slot| slot.holds);
            holds = match known {
                Some(known) if self.thing(known).identity() == thing.identity() => known,
                Some(known) => {
                    // A link may lead a write to anything.
                    let is_link = matches!(thing, Thing::Link(_));
                    let meddled =
                        if is_link { Meddled::Gravely } else { Meddled::Name(folder, name.to_owned(), known) };
                    let here = path.as_str()[..end].parse().unwrap_or_else(|_| path.clone());
                    self.note_meddling(&here, Aspect::Name, meddled);
                    let holds = self.admit(thing);
                    if let Holds::File(inode) = holds {
                        self.note_meddling(&here, Aspect::Name, Meddled::File(inode));
                    }
                    self.set(folder, name, holds);
                    holds
                }
                None => {
                    if thing != Thing::Nothing {
                        self.folders[folder].has_older_names = true;
                        self.note_path(folder, &path.as_str()[..end - 1 - name.len()]);
                    }
                    let holds = self.admit(thing);
                    self.learn(folder, name, holds);
                    holds
                }
            };
            self.folders[folder].names.get_mut(name).into_iter().for_each(|slot| slot.seen_in = self.event);
            if is_look {
                self.look_at(folder, name);
            }
        }
        if let Thing::File(inode, version) = thing
            && !self.follow(inode, version)
        {
            self.note_meddling(path, Aspect::Name, Meddled::File(inode));
        }
        holds
    }

    /// Takes in a version of a file, and says whether it follows from the first by the job's own changes alone.
    pub fn follow(&mut self, inode: InodeId, version: Version) -> bool {
        let Some(file) = self.files.get_mut(&inode) else { return true };
        // Tasks that only write to a file do not wait for each other, so one may have seen it as it was before another.
        let is_own =
            self.transactions.contains(&version.changed_by) && version.changed_before_job <= file.first.changed;
        if is_own && version.changed > file.last.changed {
            let change = Thing::File(inode, version).version() - Thing::File(inode, file.last).version();
            for (&home, &names) in &file.homes {
                self.folders[home].known[1] += change * std::num::Wrapping(names);
            }
            (file.last, self.steps) = (version, self.steps + file.homes.len());
        }
        is_own || version.changed_by == file.first.changed_by
    }

    fn admit(&mut self, thing: Thing) -> Holds {
        match thing {
            Thing::Folder => self.add_folder(false),
            Thing::File(inode, first) => {
                self.files.entry(inode).or_insert(File { first, last: first, is_read: false, homes: BTreeMap::new() });
                Holds::File(inode)
            }
            other => Holds::Other(other),
        }
    }

    fn add_folder(&mut self, is_new: bool) -> Holds {
        self.bytes += FOLDER_BYTES;
        self.folders.push(Folder { is_new, ..Folder::default() });
        Holds::Folder(self.folders.len() - 1)
    }

    fn shares(&self, folder: usize, name: &str, holds: Holds) -> [Digest; 2] {
        if (folder, name) == (ROOT, SYSTEM_FOLDER) { [NOTHING; 2] } else { self.thing(holds).shares(name) }
    }

    /// For a name that was among the rest.
    fn learn(&mut self, folder: usize, name: &str, holds: Holds) {
        if let Holds::Folder(below) = holds {
            self.folders[below].origin = Some((folder, name.to_owned()));
        }
        let shares = self.shares(folder, name, holds);
        self.folders[folder].rest.iter_mut().for_each(|(&aspect, rest)| *rest -= shares[share(aspect)]);
        self.set(folder, name, holds);
    }

    fn set(&mut self, folder: usize, name: &str, holds: Holds) {
        let nothing = Slot {
            holds: Holds::Other(Thing::Nothing),
            is_looked_at: false,
            own_change: NOTHING,
            since: self.now,
            seen_in: 0,
            is_seen_by_remover: false,
        };
        let old = self.folders[folder].names.get(name).copied().unwrap_or_else(|| {
            self.bytes += name.len() + 2 * NAME_OVERHEAD_BYTES;
            nothing
        });
        if let Holds::Folder(gone) = old.holds {
            self.folders[gone].left_at = Some(self.now);
        }
        let (lost, gained) = (self.shares(folder, name, old.holds), self.shares(folder, name, holds));
        let Folder { names, known, rest, .. } = &mut self.folders[folder];
        *known = [0, 1].map(|share| known[share] - lost[share] + gained[share]);
        names.insert(name.to_owned(), Slot { holds, since: self.now, ..old });
        if let Holds::File(inode) = old.holds {
            self.files.entry(inode).and_modify(|file| *file.homes.entry(folder).or_insert(1) -= 1);
        }
        if let Holds::File(inode) = holds {
            self.files.entry(inode).and_modify(|file| {
                *file.homes.entry(folder).or_default() += 1;
                file.is_read |= old.is_looked_at || rest.keys().any(|aspect| *aspect != Aspect::Names);
            });
        }
    }

    fn set_as_own(&mut self, folder: usize, name: &str, holds: Holds) {
        let identity = |holds| match holds {
            Holds::Folder(index) => Thing::Folder.identity() + std::num::Wrapping(index as u64),
            other => self.thing(other).identity(),
        };
        let Folder { names, known: before, .. } = &self.folders[folder];
        let (old, own) = names.get(name).map_or((NOTHING, NOTHING), |old| (identity(old.holds), old.own_change));
        let (change, was_there, before) = (identity(holds) - old, old != own, *before);
        self.set(folder, name, holds);
        let Folder { names, known, own_change, .. } = &mut self.folders[folder];
        if was_there {
            *own_change = [0, 1].map(|share| own_change[share] + known[share] - before[share]);
        }
        names.get_mut(name).into_iter().for_each(|slot| slot.own_change += change);
    }

    fn look_at(&mut self, folder: usize, name: &str) {
        self.note_look_into(folder);
        let Some(slot) = self.folders[folder].names.get_mut(name) else { return };
        slot.is_looked_at = true;
        if let Holds::File(inode) = slot.holds {
            self.files.entry(inode).and_modify(|file| file.is_read = true);
        }
    }

    /// Finds the older folders that a task's changes concern, before another task in its batch moves them.
    async fn plan<'a>(&mut self, task: usize, left: &'a BTreeMap<FsPath, Left>) -> Option<Vec<Plan<'a>>> {
        let mut plans = Vec::new();
        for (path, what) in left {
            let parent = path.parent()?;
            let mut above = std::iter::successors(Some(parent.clone()), FsPath::parent);
            self.steps += parent.names().count() * (1 + parent.as_str().len() / 256);
            let before = match above.find_map(|above| left.get_key_value(&above)) {
                None => Some(parent),
                Some((above, Left::Moved(from))) => Some(from.join(parent.below(above)?).ok()?),
                Some(_) => None,
            };
            let mut find = |path: &FsPath| self.see_at(path, Thing::Folder, false);
            let moved = if let Left::Moved(from) = what { Some(find(from)) } else { None };
            plans.push(Plan { task, path, left: what, folder: before.as_ref().map(find), moved });
            self.pause().await?;
        }
        Some(plans)
    }

    /// Makes the changes of one batch.
    async fn change(&mut self, mut plans: Vec<Plan<'_>>) -> Option<()> {
        // A name is freed before another task takes it. A folder comes before what is in it, and before a parent that is
        // merged with it.
        plans.sort_by_cached_key(|Plan { path, left, folder, .. }| {
            let fills = **left != Left::Thing(Thing::Nothing);
            (fills || folder.is_none(), path.names().count(), fills, **left == Left::Parent)
        });
        let mut placed = HashMap::<(usize, &FsPath), Holds>::new();
        for Plan { task, path, left, folder, moved } in plans {
            let folder = folder.or_else(|| placed.get(&(task, &path.parent()?)).copied());
            let (Holds::Folder(folder), name) = (folder?, path.name()?) else { return None };
            let holds = match (left, self.folders[folder].names.get(name).map(|slot| slot.holds)) {
                (Left::Parent, Some(rivals @ Holds::Folder(_))) => rivals,
                (Left::Parent, None) if !self.folders[folder].is_new => {
                    self.doubtful_parents.push(self.folders.len());
                    let made = self.add_folder(false);
                    self.learn(folder, name, made);
                    made
                }
                (Left::Parent | Left::Folder, _) => self.add_folder(true),
                (Left::Moved(_), _) => moved?,
                (Left::Thing(thing), _) => self.admit(*thing),
            };
            self.set_as_own(folder, name, holds);
            if moved.is_some() {
                self.look_at(folder, name);
            }
            placed.extend(matches!(holds, Holds::Folder(_)).then_some(((task, path), holds)));
            self.pause().await?;
        }
        for holds in placed.into_values() {
            if let Holds::Folder(folder) = holds {
                self.folders[folder].left_at = None;
            }
        }
        Some(())
    }

    /// Earlier questions now lead to what has been put in their way.
    async fn ask_again(&mut self, left: &BTreeMap<FsPath, Left>) -> Option<()> {
        for path in left.keys() {
            // Whoever has listed a folder may go on into whatever he finds there, as a glob or a walk does.
            let is_listed = |folder: usize| !self.folders[folder].rest.is_empty();
            if path.parent().and_then(|it| self.folder_at(&it)).is_some_and(is_listed)
                && matches!(self.holds_at(path), Some(Holds::Folder(_) | Holds::Other(Thing::Link(_))))
            {
                self.ask(path, Aspect::Tree);
            }
            let from = |suffix| (format!("{}{suffix}", path.as_str()), Aspect::Name);
            let (here, below) =
                (self.questions.range(from("")..from("\0")), self.questions.range(from("/")..from("0")));
            for (path, aspect) in Vec::from_iter(here.chain(below).cloned()) {
                self.watch(&path, aspect);
                if matches!(self.answer(&path, aspect), Answer::Unknown) {
                    self.displaced.insert((path, aspect));
                }
                self.pause().await?;
            }
        }
        Some(())
    }

    /// As if a task had looked, as far as the answer is known.
    pub fn watch(&mut self, path: &str, aspect: Aspect) {
        let mut folder = ROOT;
        for name in path.split('/').filter(|name| !name.is_empty()) {
            self.steps += 1;
            if self.folders[folder].is_new && !self.folders[folder].names.contains_key(name) {
                self.learn(folder, name, Holds::Other(Thing::Nothing));
            }
            self.look_at(folder, name);
            let Some(Slot { holds: Holds::Folder(below), .. }) = self.folders[folder].names.get(name) else { return };
            folder = *below;
        }
        if is_listing(aspect) && self.folders[folder].is_new {
            self.note_listing(folder, aspect, NOTHING);
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Seen,
    Planned,
    Changed,
    AskedAgain,
    Pinned,
}

/// For one name that a task changes.
struct Plan<'a> {
    task: usize,
    path: &'a FsPath,
    left: &'a Left,
    /// Unless the task has made it.
    folder: Option<Holds>,
    moved: Option<Holds>,
}

pub(super) enum Answer<'p> {
    Known,
    /// Nothing has this path, which is the one that was asked about or lies on the way to it.
    Missing(&'p str),
    Unknown,
}

/// Which of a name's shares a listing has.
pub(super) fn share(aspect: Aspect) -> usize {
    usize::from(aspect != Aspect::Names)
}
