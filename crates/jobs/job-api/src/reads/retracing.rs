//! Doing a task's deeds again on a sketch of the filesystem, so that its record does not depend on how it spelt its paths.
//!
//! The sketch is filled in from outside the task's transaction, before that commits. The commit validates every name that
//! the task has passed, so the sketch starts as the task's snapshot did. Only deeds that succeeded are done, so nothing here
//! needs to know why one might fail.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use pactfs_client::{Aspect, Deed, Footprint, Look};
use pactfs_types::op::{Entry, Kind, SYSTEM_FOLDER};
use pactfs_types::{FsPath, Result};

use super::digests::{Ask, NOTHING, Thing, answers, find, is_listing, list};
use super::{Heed, Left, Reads, Sighting, WRITTEN};

/// As in following a path.
const LINKS_FOLLOWED_MAX: u32 = 40;
/// Each gets past one more of the links that lie behind each other.
const ROUNDS_MAX: u32 = 100;
/// Of the names followed in all rounds.
const STEPS_MAX: usize = 1 << 26;
/// Of all that is learnt, and again of a sketch, and of a record.
const BYTES_MAX: usize = 64 << 20;
/// What a path takes in memory beside its text.
const PATH_OVERHEAD_BYTES: usize = 96;
/// Of the files in a task's listings that have further names. Others make the job stale if it writes to them by those.
const LINKED_FILES_MAX: usize = 256;
const ROOT: usize = 0;

/// What has each path outside the transaction, with its target if it is a link. Paths are plain text here, and the root's is
/// empty.
type Committed = HashMap<String, (Thing, Option<String>)>;

#[derive(Default)]
struct Sketch {
    committed: Committed,
    /// What it has taken for folders, for want of having asked.
    unknown: BTreeSet<String>,
    nodes: Vec<Node>,
    /// These five go by where things were before the transaction.
    heeded: BTreeMap<String, Heed>,
    looks: BTreeSet<(String, Aspect)>,
    /// The folders that have been used, in trees that have been removed whole.
    removed: BTreeSet<String>,
    /// What is older, and has been given other bytes or attributes.
    written: BTreeSet<String>,
    /// How often each has been looked up in vain.
    misses: BTreeMap<String, usize>,
    questions: BTreeSet<(String, Aspect)>,
    /// What the last walk's path had become at each link.
    spellings: Vec<String>,
    bytes: usize,
    steps: usize,
}

#[derive(Clone)]
struct Node {
    /// None for a refusal.
    kind: Option<Kind>,
    target: Option<String>,
    /// Where it, or what it is a copy of, was before the transaction.
    origin: Option<String>,
    is_copy: bool,
    /// It was made for want of a parent, and has stayed there.
    is_parent: bool,
    /// Those that have been used, each with whether it has been changed.
    names: BTreeMap<String, (Option<usize>, bool)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Walk {
    ToName,
    ThroughLinks,
    MakingFolders,
}

/// Where a path leads.
struct Place {
    path: String,
    /// The folder and the name in it, unless the walk ended early or at a folder that it did not name.
    slot: Option<(usize, String)>,
    node: Option<usize>,
}

/// Gives nothing if there is too much to record.
pub(super) async fn retrace(now: &impl Ask, own: &impl Ask, footprint: Footprint) -> Result<Option<Reads>> {
    let Some(mut sketch) = Sketch::of(now, &footprint).await? else { return Ok(None) };
    let Some(left) = sketch.left(own).await? else { return Ok(None) };
    let Some(seen) = sketch.sightings(now, &footprint).await? else { return Ok(None) };
    Ok(Some(Reads { seen: seen.into_iter().map(Arc::new).collect(), left, ..Reads::default() }))
}

/// The name itself, with no link on the way to it.
pub(super) async fn real_name(now: &impl Ask, path: &FsPath) -> Result<FsPath> {
    real_path(now, path, Aspect::Name, Walk::ToName).await
}

/// What it leads to, likewise.
pub(super) async fn real_target(now: &impl Ask, path: &FsPath) -> Result<FsPath> {
    real_path(now, path, Aspect::Target, Walk::ThroughLinks).await
}

async fn real_path(now: &impl Ask, path: &FsPath, aspect: Aspect, walk: Walk) -> Result<FsPath> {
    let (path, mut footprint) = (path.clone().without_final_slash(), Footprint::default());
    footprint.note_look(&path, aspect);
    let place = Sketch::of(now, &footprint).await?.map(|mut it| it.walk(&path, walk, Heed::Looked));
    Ok(place.and_then(|place| parse(&place.path)).unwrap_or(path))
}

impl Node {
    fn new(kind: Kind, target: Option<String>) -> Self {
        Self { kind: Some(kind), target, origin: None, is_copy: false, is_parent: false, names: BTreeMap::new() }
    }

    fn is_folder(&self) -> bool {
        self.kind == Some(Kind::Dir)
    }
}

impl Sketch {
    async fn of(now: &impl Ask, footprint: &Footprint) -> Result<Option<Self>> {
        let (mut committed, mut learnt_bytes, mut steps) = (Committed::new(), 0, 0);
        for _ in (0..ROUNDS_MAX).take_while(|_| !footprint.is_partial) {
            let root = Node { origin: Some(String::new()), ..Node::new(Kind::Dir, None) };
            let mut sketch = Self { committed, nodes: vec![root], steps, ..Self::default() };
            for deed in &footprint.deeds {
                sketch.redo(deed);
                if sketch.is_full() {
                    return Ok(None);
                }
                tokio::task::consume_budget().await;
            }
            if sketch.unknown.is_empty() {
                return Ok(Some(sketch));
            }
            (committed, steps) = (sketch.committed, sketch.steps);
            let Some(paths) = Option::<Vec<_>>::from_iter(sketch.unknown.iter().map(|path| parse(path))) else { break };
            find(now, &paths, |index, found| {
                let (path, thing) = (paths[index].as_str(), Thing::of(found.as_ref()));
                let target = found.ok().and_then(|stat| stat.target);
                learnt_bytes += weight(path) + target.as_ref().map_or(0, String::len);
                committed.extend((learnt_bytes <= BYTES_MAX).then(|| (path.to_owned(), (thing, target))));
            })
            .await?;
            if learnt_bytes > BYTES_MAX {
                break;
            }
        }
        Ok(None)
    }

    fn is_full(&self) -> bool {
        self.bytes > BYTES_MAX || self.steps > STEPS_MAX
    }

    fn redo(&mut self, deed: &Deed) {
        let to_read = |path: &FsPath| if path.must_be_folder() { Walk::ThroughLinks } else { Walk::ToName };
        match deed {
            Deed::Look(Look::Snapshot(_)) => {}
            Deed::Look(Look::At(path, Aspect::Name)) => self.look(path, to_read(path), Aspect::Name),
            Deed::Look(Look::At(path, aspect)) => self.look(path, Walk::ThroughLinks, *aspect),
            Deed::Write(path) => self.make_if_missing(path, Walk::ThroughLinks, Kind::File),
            Deed::WriteNothing(path) => _ = self.walk(path, Walk::ThroughLinks, Heed::Passed),
            Deed::Mkdir { path, parents: false } => self.make_if_missing(path, Walk::ToName, Kind::Dir),
            Deed::Mkdir { path, parents: true } => _ = self.walk(path, Walk::MakingFolders, Heed::Passed),
            Deed::Remove { path, is_recursive: true } => self.remove_tree(path),
            Deed::Remove { path, is_recursive: false } => {
                let place = self.walk(path, Walk::ToName, Heed::Passed);
                self.replace(place, None);
            }
            Deed::Symlink { path, target } => {
                let link = self.add(Node::new(Kind::Symlink, Some(target.clone())));
                self.put(path, Some(link));
            }
            Deed::Link { from, to } => {
                let file = self.walk(from, Walk::ThroughLinks, Heed::Looked).node;
                self.put(to, file.filter(|file| !self.nodes[*file].is_folder()));
            }
            Deed::Rename { from, to } => {
                let (from, to) =
                    (self.walk(from, Walk::ToName, Heed::Looked), self.walk(to, Walk::ToName, Heed::Passed));
                // Between two names of one file, it does nothing.
                if let Some(moved) = from.node.filter(|&moved| to.node.is_none_or(|it| !self.is_same(it, moved))) {
                    self.nodes[moved].is_parent = false;
                    self.set(from.slot, None);
                    self.replace(to, Some(moved));
                }
            }
            Deed::Clone { from, to, follows } => {
                let walk = if *follows { Walk::ThroughLinks } else { to_read(from) };
                let Place { path, node: Some(original), .. } = self.walk(from, walk, Heed::Looked) else {
                    return;
                };
                if self.nodes[original].is_folder() {
                    self.look_into(path, original, Aspect::Tree);
                }
                let copy = self.copy(original);
                self.put(to, Some(copy));
            }
        }
    }

    fn look(&mut self, path: &FsPath, walk: Walk, aspect: Aspect) {
        let Place { path, slot, node } = self.walk(path, walk, Heed::Looked);
        // The job may put something else in a link's place.
        std::mem::take(&mut self.spellings).into_iter().for_each(|path| self.ask(path, aspect));
        if let Some(origin) = slot.and_then(|(folder, name)| self.origin(folder, &name)) {
            let is_missed = node.is_none() && self.committed.get(&origin).is_some_and(|it| it.0 == Thing::Nothing);
            if is_missed && aspect == Aspect::Name {
                *self.misses.entry(origin.clone()).or_default() += 1;
            }
            let heed = if aspect == Aspect::Target { Heed::Followed } else { Heed::Looked };
            self.heeded.entry(origin).and_modify(|it| *it = heed.max(*it));
        }
        match node {
            Some(node) if aspect == Aspect::Note || (is_listing(aspect) && self.nodes[node].is_folder()) => {
                self.look_into(path, node, aspect);
            }
            _ => self.ask(path, aspect),
        }
    }

    fn look_into(&mut self, path: String, top: usize, aspect: Aspect) {
        self.ask(path, aspect);
        // What is still where it was is a part of the tree above it.
        let mut nodes = vec![(top, true)];
        while let Some((node, has_come)) = nodes.pop() {
            let Node { origin, names, .. } = &self.nodes[node];
            if let Some(origin) = origin.as_ref().filter(|_| has_come)
                && self.looks.insert((origin.clone(), aspect))
            {
                self.bytes += weight(origin);
            }
            if aspect == Aspect::Tree {
                self.steps += names.len();
                let below = names.values().filter_map(|&(node, is_changed)| Some((node?, is_changed)));
                nodes.extend(below.filter(|&(node, _)| self.nodes[node].is_folder()));
            }
        }
    }

    fn ask(&mut self, path: String, aspect: Aspect) {
        let bytes = weight(&path);
        self.bytes += if self.questions.insert((path, aspect)) { bytes } else { 0 };
    }

    fn is_same(&self, one: usize, other: usize) -> bool {
        let inode = |node| self.committed_thing(node).filter(|it| it.kind() == Some(Kind::File)).map(Thing::identity);
        one == other || (inode(one).is_some() && inode(one) == inode(other))
    }

    /// Unless the task has made it.
    fn committed_thing(&self, node: usize) -> Option<Thing> {
        let Node { origin, is_copy, .. } = &self.nodes[node];
        Some(self.committed.get(origin.as_ref().filter(|_| !is_copy)?)?.0)
    }

    fn copy(&mut self, original: usize) -> usize {
        let add =
            |it: &mut Self, node: usize| it.add(Node { is_copy: true, is_parent: false, ..it.nodes[node].clone() });
        let top = add(self, original);
        let mut folders = vec![top];
        while let Some(folder) = folders.pop() {
            let mut names = std::mem::take(&mut self.nodes[folder].names);
            for (name, (node, _)) in &mut names {
                self.bytes += weight(name);
                *node = node.map(|node| add(self, node));
                folders.extend(*node);
            }
            self.nodes[folder].names = names;
        }
        top
    }

    fn add(&mut self, node: Node) -> usize {
        self.bytes += weight(node.origin.as_deref().unwrap_or_default()) + node.target.as_ref().map_or(0, String::len);
        self.nodes.push(node);
        self.nodes.len() - 1
    }

    fn make_if_missing(&mut self, path: &FsPath, walk: Walk, kind: Kind) {
        let Place { slot, node, .. } = self.walk(path, walk, Heed::Passed);
        match node.map(|node| &self.nodes[node]) {
            Some(Node { origin, is_copy, .. }) => self.written.extend(origin.clone().filter(|_| !is_copy)),
            None => {
                let made = self.add(Node::new(kind, None));
                self.set(slot, Some(made));
            }
        }
    }

    fn put(&mut self, path: &FsPath, node: Option<usize>) {
        let place = self.walk(path, Walk::ToName, Heed::Passed);
        self.set(place.slot, node);
    }

    fn remove_tree(&mut self, path: &FsPath) {
        let Place { slot, node, .. } = self.walk(path, Walk::ToName, Heed::Passed);
        let mut nodes = Vec::from_iter(node);
        while let Some(node) = nodes.pop() {
            let it @ Node { origin, is_copy, names, .. } = &self.nodes[node];
            self.removed.extend(origin.clone().filter(|_| it.is_folder() && !is_copy));
            self.steps += names.len();
            nodes.extend(names.values().filter_map(|&(node, _)| node));
        }
        self.set(slot, None);
    }

    /// That succeeds only if a folder there is empty, which is as good as listing it.
    fn replace(&mut self, Place { path, slot, node: old }: Place, node: Option<usize>) {
        if let Some(folder) = old.filter(|&old| self.nodes[old].is_folder() && self.nodes[old].origin.is_some()) {
            self.look_into(path, folder, Aspect::Names);
        }
        self.set(slot, node);
    }

    fn set(&mut self, slot: Option<(usize, String)>, node: Option<usize>) {
        if let Some((folder, name)) = slot {
            self.nodes[folder].names.insert(name, (node, true));
        }
    }

    fn origin(&self, folder: usize, name: &str) -> Option<String> {
        Some(format!("{}/{name}", self.nodes[folder].origin.as_ref()?))
    }

    /// What has a name, and whether the task has changed that.
    fn enter(&mut self, folder: usize, name: &str, heed: Heed) -> (Option<usize>, bool) {
        let origin = self.origin(folder, name);
        if let Some(origin) = &origin {
            self.steps += origin.len() / 256;
            let heeded = self.heeded.entry(origin.clone()).or_insert(heed);
            *heeded = heed.max(*heeded);
        }
        if let Some(known) = self.nodes[folder].names.get(name) {
            return *known;
        }
        self.bytes += weight(origin.as_deref().unwrap_or(name));
        let (thing, target) = origin.as_ref().map_or((Thing::Nothing, None), |origin| {
            self.committed.get(origin).cloned().unwrap_or_else(|| {
                self.unknown.insert(origin.clone());
                (Thing::Folder, None)
            })
        });
        let (kind, is_copy) = (thing.kind(), self.nodes[folder].is_copy);
        let node = Node { kind, origin, is_copy, ..Node::new(Kind::Dir, target) };
        let node = (thing != Thing::Nothing).then(|| self.add(node));
        self.nodes[folder].names.insert(name.to_owned(), (node, false));
        (node, false)
    }

    fn walk(&mut self, path: &FsPath, walk: Walk, heed: Heed) -> Place {
        // The names still to follow, the next one last.
        let mut names = Vec::from_iter(path.names().rev().map(str::to_owned));
        let (mut folders, mut at, mut links_followed) = (vec![ROOT], String::new(), 0);
        self.spellings.clear();
        while let Some(name) = names.pop().filter(|_| !self.is_full()) {
            self.steps += 1;
            if name == ".." {
                folders.truncate(1.max(folders.len() - 1));
                at.truncate(at.rfind('/').unwrap_or(0));
                continue;
            }
            let folder = folders[folders.len() - 1];
            let (mut node, is_changed) = self.enter(folder, &name, heed);
            if node.is_none() && walk == Walk::MakingFolders {
                node = Some(self.add(Node { is_parent: !is_changed, ..Node::new(Kind::Dir, None) }));
                self.set(Some((folder, name.clone())), node);
            }
            let follows = (!names.is_empty() || walk != Walk::ToName) && links_followed < LINKS_FOLLOWED_MAX;
            if let Some(target) = node.and_then(|node| self.nodes[node].target.as_ref()).filter(|_| follows) {
                self.spellings.push(format!("{at}/{name}{}", rest(&names)));
                self.steps += names.len();
                links_followed += 1;
                self.steps += target.len() / 8;
                names.extend(target.rsplit('/').filter(|name| !matches!(*name, "" | ".")).map(str::to_owned));
                if target.starts_with('/') {
                    (folders, at) = (vec![ROOT], String::new());
                }
                continue;
            }
            at.extend(["/", &name]);
            match node {
                _ if names.is_empty() => return Place { path: at, slot: Some((folder, name)), node },
                Some(node) if self.nodes[node].is_folder() => folders.push(node),
                _ => {
                    return Place { path: at + &rest(&names), slot: None, node: None };
                }
            }
        }
        Place { path: at, slot: None, node: folders.pop() }
    }

    /// What the task has made is asked about in its `own` transaction, where that is no read.
    async fn left(&mut self, own: &impl Ask) -> Result<Option<BTreeMap<FsPath, Left>>> {
        let (mut left, mut made, mut copies, mut bytes) = (BTreeMap::new(), Vec::new(), BTreeSet::new(), 0);
        let mut folders = vec![(ROOT, String::new())];
        while let Some((folder, above)) = folders.pop() {
            for (name, &(node, is_changed)) in &self.nodes[folder].names {
                let (path, found) = (format!("{above}/{name}"), node.map(|node| (node, &self.nodes[node])));
                if Footprint::is_internal(&path) && (folder, &name[..]) != (ROOT, SYSTEM_FOLDER) {
                    continue;
                }
                bytes += weight(&path);
                let Some(parsed) = parse(&path).filter(|_| bytes <= BYTES_MAX) else { return Ok(None) };
                folders.extend(node.filter(|&node| self.nodes[node].is_folder()).map(|node| (node, path)));
                // A name that has come and gone is no change, and so another task may have taken it.
                let was_there = || self.origin(folder, name).is_some_and(|it| self.committed[&it].0 != Thing::Nothing);
                if !is_changed || (node.is_none() && !was_there()) {
                    continue;
                }
                let what = match found {
                    None => Left::Thing(Thing::Nothing),
                    Some((node, it)) if !it.is_folder() => match self.committed_thing(node) {
                        Some(thing) => Left::Thing(thing),
                        None => {
                            made.push(parsed);
                            continue;
                        }
                    },
                    Some((_, Node { is_copy: true, .. })) => {
                        copies.insert(parsed.clone());
                        Left::Folder
                    }
                    Some((_, Node { origin: Some(origin), .. })) => {
                        let Some(origin) = parse(origin) else { return Ok(None) };
                        Left::Moved(origin)
                    }
                    Some((_, Node { is_parent: true, .. })) => Left::Parent,
                    Some(_) => Left::Folder,
                };
                left.insert(parsed, what);
            }
        }
        find(own, &made, |index, found| _ = left.insert(made[index].clone(), Left::Thing(Thing::of(found.as_ref()))))
            .await?;
        while let Some(copy) = copies.pop_first().filter(|_| bytes <= BYTES_MAX) {
            let note = |entry: &Entry| {
                let Ok(path) = copy.join(&entry.name) else { return bytes += BYTES_MAX };
                bytes += weight(path.as_str());
                if !left.contains_key(&path) && bytes <= BYTES_MAX {
                    let thing = entry.stat.as_ref().filter(|_| entry.kind != Kind::Dir).map(|it| Thing::of(Ok(it)));
                    copies.extend(thing.is_none().then(|| path.clone()));
                    left.insert(path, thing.map_or(Left::Folder, Left::Thing));
                }
            };
            // Files that have been moved into it are older, and listing them is a read. The task has looked at those.
            list(own, &copy, Aspect::Entries, None, note).await?;
        }
        Ok((bytes <= BYTES_MAX).then_some(left))
    }

    async fn sightings(&mut self, now: &impl Ask, footprint: &Footprint) -> Result<Option<BTreeSet<Sighting>>> {
        let (mut seen, mut others, mut bytes, mut linked) = (BTreeSet::new(), BTreeSet::new(), 0, 0);
        let outer = |path: &str| parse(path).filter(|_| !Footprint::is_internal(path));
        let mut filled = BTreeSet::new();
        for (folder, node) in self.nodes.iter().enumerate() {
            let names = node.names.iter().filter(|(_, (node, is_changed))| *is_changed && node.is_some());
            filled.extend(names.filter_map(|(name, _)| self.origin(folder, name)));
        }
        // A name in a folder says that the folder is there.
        let mut implied = BTreeMap::<&str, Heed>::new();
        for (path, &heed) in self.heeded.iter().rev() {
            let (Some(parsed), Some(&(thing, _))) = (outer(path), self.committed.get(path)) else { continue };
            let is_missed = self.misses.get(path).is_some_and(|&times| times > usize::from(filled.contains(path)));
            let heed = if is_missed { Heed::Missed } else { heed };
            if implied.get(&path[..]).is_none_or(|implied| *implied < heed) {
                seen.insert(Sighting::Name(parsed, thing, heed));
            }
            let above = implied.entry(&path[..path.rfind('/').unwrap_or(0)]).or_insert(Heed::Passed);
            *above = heed.min(Heed::Looked).max(*above);
        }
        for (path, aspect) in &self.questions {
            let is_answered = match aspect {
                Aspect::Target => self.heeded.get(path).is_some_and(|heed| *heed > Heed::Looked),
                Aspect::Name | Aspect::Note => self.heeded.get(path).is_some_and(|heed| *heed > Heed::Passed),
                _ => self.looks.contains(&(path.clone(), *aspect)),
            };
            let aspect = if *aspect == Aspect::Note { Aspect::Name } else { *aspect };
            seen.extend(outer(path).filter(|_| !is_answered).map(|path| Sighting::Question(path, aspect)));
        }
        let mut looks =
            BTreeSet::from_iter(self.looks.iter().filter_map(|(path, aspect)| Some((outer(path)?, *aspect))));
        while let Some((folder, aspect)) = looks.pop_first().filter(|_| bytes <= BYTES_MAX) {
            if !is_listing(aspect) {
                others.insert(Look::At(folder, aspect));
                continue;
            }
            let note = |entry: &Entry| {
                let descends = aspect == Aspect::Tree && entry.kind == Kind::Dir;
                // The picture must know which version of a file is in a sum, if the job may have changed it.
                let file = entry.stat.as_ref().filter(|stat| stat.kind == Kind::File).filter(|stat| {
                    linked += usize::from(stat.links > 1);
                    stat.changed != stat.changed_before_job || (stat.links > 1 && linked <= LINKED_FILES_MAX)
                });
                if (descends || file.is_some()) && bytes <= BYTES_MAX {
                    // Nobody could ask again about what lies deeper than a path can reach.
                    let Ok(path) = folder.join(&entry.name) else { return bytes += BYTES_MAX + 1 };
                    bytes += weight(path.as_str());
                    match file {
                        Some(stat) => seen.insert(Sighting::Name(path, Thing::of(Ok(stat)), Heed::Passed)),
                        None => looks.insert((path, aspect)),
                    };
                }
            };
            let sum = list(now, &folder, aspect, None, note).await?;
            seen.insert(Sighting::Listing(folder, aspect, sum));
        }
        let written = self.written.iter().filter_map(|path| outer(path));
        seen.extend(written.map(|path| Sighting::Other(Look::At(path, WRITTEN), NOTHING)));
        let removed = Vec::from_iter(self.removed.iter().filter_map(|path| outer(path)));
        find(now, &removed, |index, found| {
            seen.extend(found.map(|stat| Sighting::Removed(removed[index].clone(), stat.inode)));
        })
        .await?;
        others.extend(footprint.deeds.iter().filter_map(|deed| match deed {
            Deed::Look(look @ Look::Snapshot(_)) => Some(look.clone()),
            _ => None,
        }));
        let digests = answers(now, &Vec::from_iter(&others), None).await?;
        seen.extend(others.into_iter().zip(digests).map(|(look, digest)| Sighting::Other(look, digest)));
        Ok((bytes <= BYTES_MAX).then_some(seen))
    }
}

/// The names that are still to be followed, as far as they lead down.
fn rest(names: &[String]) -> String {
    names.iter().rev().take_while(|name| *name != "..").flat_map(|name| ["/", name]).collect()
}

fn parse(path: &str) -> Option<FsPath> {
    FsPath::root().join(path).ok()
}

fn weight(path: &str) -> usize {
    path.len() + PATH_OVERHEAD_BYTES
}
