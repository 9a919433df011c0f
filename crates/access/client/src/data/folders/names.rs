//! The folders that are held for one user, and what they say of a path. Nothing here knows whether they may be trusted.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use pactfs_host::Instant;
use pactfs_types::folder_leases::{LeaseId, ListedEntry, ListedFolder, is_public};
use pactfs_types::op::{Answer, Detail, Entry, Kind, Listing, Op, PAGE_MAX, Rights, SYSTEM_FOLDER, Stat, StepResult};
use pactfs_types::{Error, FsPath, InodeId};

use super::credit::Credit;
use super::flight::Flight;

/// After a folder was refused, or came without some stats, it takes so many more misses to ask again. That doubles each time.
const BACKOFF_MIN: usize = 4;
const BACKOFF_MAX: usize = 32;
/// Listing this many names costs the coordinator about as much as one request.
const NAMES_PER_REQUEST: usize = 32;
/// A folder takes about as much memory as so many names.
const FOLDER_WEIGHT: usize = 4;
/// These bound [`Names::around`]. The second is for each level.
const LEVELS_CLIMBED_MAX: usize = 3;
const FOLDERS_SEARCHED_MAX: usize = 512;

#[derive(Default)]
pub struct Names {
    folders: BTreeMap<String, Folder>,
    wishes: BTreeMap<String, Wish>,
    /// The names in all of them, and a few more for each.
    weight: usize,
    pub names_ahead: Credit<512, 2048>,
    pub bytes_ahead: Credit<{ 256 << 10 }, { 8 << 20 }>,
    /// How many of those may lie in other folders. Only a file that came unasked earns this, when it is used.
    pub bytes_afar: Credit<0, { 8 << 20 }>,
}

pub struct Folder {
    pub listed: ListedFolder,
    /// By their place among its entries.
    pub opened: BTreeMap<usize, Opened>,
    /// The fetches that are under way, by the place of each of their files.
    pub arriving: BTreeMap<usize, Flight>,
    /// Whether a program has had to wait for any of its files.
    pub has_missed: bool,
    is_used: bool,
}

/// A file that the coordinator has let the user open.
pub struct Opened {
    pub handle: FsPath,
    /// When that was asked for, and so went into the audit log.
    pub at: Instant,
    pub is_prefetched: bool,
    pub is_used: bool,
}

/// What is known of a folder that has been missed, to decide when to list it.
#[derive(Default)]
pub struct Wish {
    pub listing: Option<Flight>,
    misses: usize,
    /// Listing it is worth so many misses, by its size when it was last listed.
    cost: usize,
    backoff: usize,
    /// Whether it has been refused or recalled. It is then listed without stats, until those are missed too.
    pub was_busy: bool,
}

/// Why an operation has no answer here.
pub enum Miss {
    /// Listing this folder may give it one.
    Folder { path: FsPath, is_listing: bool },
    /// Only the coordinator can tell.
    Other,
}

enum Found<'a> {
    Folder(&'a Stat),
    Entry(&'a ListedEntry),
    Nothing,
}

impl Wish {
    /// Whether asking by name has cost about as much as listing a large folder would.
    pub fn is_missed_often(&self) -> bool {
        self.backoff == BACKOFF_MAX
    }
}

impl Folder {
    pub fn place_of(&self, name: &str) -> Option<usize> {
        self.listed.entries.binary_search_by(|it| it.entry.name.as_str().cmp(name)).ok()
    }

    pub fn is_public(&self, file: &Stat) -> bool {
        is_public(file.plain_mode(), self.listed.way.iter().chain([&self.listed.stat]).map(Stat::plain_mode))
    }

    fn weight(&self) -> usize {
        self.listed.entries.len() + self.listed.way.len() + FOLDER_WEIGHT
    }
}

impl Names {
    pub fn weight(&self) -> usize {
        self.weight + self.wishes.len()
    }

    /// Returns the lease of the folder that it replaces.
    pub fn add(&mut self, listed: ListedFolder) -> Option<LeaseId> {
        let path = listed.path.as_str().to_owned();
        let (opened, arriving, has_missed, is_used) = Default::default();
        let (folder, replaced) = (Folder { listed, opened, arriving, has_missed, is_used }, self.remove(&path));
        self.weight += folder.weight();
        self.folders.insert(path, folder);
        replaced
    }

    /// Its lease has been recalled.
    pub fn recall(&mut self, path: &str) {
        self.remove(path);
        self.wishes.entry(path.to_owned()).or_default().was_busy = true;
    }

    pub fn has(&self, path: &FsPath) -> bool {
        self.folders.contains_key(path.as_str())
    }

    fn remove(&mut self, path: &str) -> Option<LeaseId> {
        let removed = self.folders.remove(path)?;
        self.weight -= removed.weight();
        removed.listed.lease
    }

    pub fn folder(&mut self, path: &str) -> Option<&mut Folder> {
        let folder = self.folders.get_mut(path)?;
        if !std::mem::replace(&mut folder.is_used, true) {
            self.names_ahead.earn(folder.weight() as u64);
        }
        Some(folder)
    }

    /// As [`Self::folder`], but it does not count as a use.
    pub fn peek(&mut self, path: &str) -> Option<&mut Folder> {
        self.folders.get_mut(path)
    }

    /// The folder at `path`, and then the others that are held, by how far one must climb to reach them and then by depth. It
    /// climbs no further than a folder that is not held.
    pub fn around(&self, path: &FsPath) -> impl Iterator<Item = &Folder> {
        let ancestors = std::iter::successors(path.parent(), FsPath::parent)
            .take(LEVELS_CLIMBED_MAX)
            .take_while(|above| self.has(above));
        let mut done = None::<FsPath>;
        std::iter::once(path.clone()).chain(ancestors).flat_map(move |top| {
            let is_new = |it: &&Folder| done.as_ref().is_none_or(|done| it.listed.path.below(done).is_none());
            let below = self.below(&top).take(FOLDERS_SEARCHED_MAX).filter(is_new);
            let mut folders = Vec::from_iter(self.folders.get(top.as_str()).into_iter().chain(below));
            folders.sort_by_key(|folder| folder.listed.way.len());
            done = Some(top);
            folders
        })
    }

    pub fn has_below(&self, path: &FsPath) -> bool {
        self.first_below(path).is_some()
    }

    fn first_below(&self, path: &FsPath) -> Option<&Folder> {
        self.below(path).next()
    }

    fn below(&self, path: &FsPath) -> impl Iterator<Item = &Folder> + use<'_> {
        let prefix = if path.is_root() { "/".to_owned() } else { format!("{}/", path.as_str()) };
        let after = self.folders.range::<str, _>((Excluded(prefix.as_str()), Unbounded));
        after.take_while(move |(below, _)| below.starts_with(&prefix)).map(|(_, folder)| folder)
    }

    /// The folder at `path`, after the id of the one above, if it is held or one that is lies below it. Its times may be out
    /// of date.
    pub fn on_the_way(&self, path: &FsPath) -> Option<(InodeId, &Stat)> {
        let ListedFolder { way, stat, .. } =
            &self.folders.get(path.as_str()).or_else(|| self.first_below(path))?.listed;
        let depth = path.names().count();
        Some((way[depth.checked_sub(1)?].inode, way.get(depth).unwrap_or(stat)))
    }

    /// Counts a miss, and gives the folder's wish if it is being listed or should be now.
    ///
    /// A folder is listed once asking by name has cost as much as that would. One of unknown size is listed at its second miss,
    /// or at its first if a program lists it or has come from the folder above.
    pub fn wish(&mut self, path: &FsPath, is_listing: bool) -> Option<&mut Wish> {
        let is_entered = path.parent().is_some_and(|above| self.folders.contains_key(above.as_str()));
        let wish = self.wishes.entry(path.as_str().to_owned()).or_default();
        wish.listing.take_if(|listing| listing.has_landed());
        wish.misses += 1;
        let cost = if is_listing { 0 } else { wish.cost + usize::from(!is_entered) };
        (wish.listing.is_some() || wish.misses > cost + wish.backoff).then_some(wish)
    }

    /// The folder has been asked for, whatever came of that.
    pub fn note_asked(&mut self, path: &FsPath) {
        let entries = self.folders.get(path.as_str()).map(|folder| &folder.listed.entries);
        let wish = self.wishes.entry(path.as_str().to_owned()).or_default();
        let is_whole = entries.is_some_and(|entries| entries.iter().all(|it| it.entry.stat.is_some()));
        wish.backoff = if is_whole { 0 } else { (wish.backoff * 2).clamp(BACKOFF_MIN, BACKOFF_MAX) };
        (wish.misses, wish.was_busy) = (0, wish.was_busy || entries.is_none());
        wish.cost = entries.map_or(wish.cost, |entries| entries.len() / NAMES_PER_REQUEST);
    }

    /// What the coordinator would answer to each step. Of the errors, only a name's absence is given, since the others belong in
    /// the audit log.
    pub fn answer(&mut self, steps: &[Vec<Op>]) -> Result<Vec<StepResult>, Miss> {
        // The last operation names what is wanted, and its folder usually answers the checks before it too.
        let mut results = Vec::new();
        for step in steps.iter().rev() {
            let answers = step.iter().rev().map(|op| self.answer_op(op)).collect::<Result<Vec<_>, Miss>>()?;
            results.push(answers.into_iter().rev().collect());
        }
        results.reverse();
        Ok(results)
    }

    /// What has this name, and whether the user may read it.
    pub fn stat(&mut self, path: &FsPath) -> Result<pactfs_types::Result<(Stat, bool)>, Miss> {
        match self.find(path)? {
            Found::Nothing => Ok(Err(absence(path))),
            found => {
                let may_read = found.allows(Rights { read: true, ..Rights::default() });
                Ok(Ok((found.stat().ok_or_else(|| miss_above(path))?.clone(), may_read)))
            }
        }
    }

    fn answer_op(&mut self, op: &Op) -> Result<pactfs_types::Result<Answer>, Miss> {
        let (Op::Stat { path, .. }
        | Op::StatFields { path, .. }
        | Op::Expect { path, .. }
        | Op::CheckRights { path, .. }
        | Op::List { path, .. }) = op
        else {
            return Err(Miss::Other);
        };
        if !is_cacheable(path) {
            return Err(Miss::Other);
        }
        let answer = match op {
            Op::List { after, limit, detail, .. } => {
                Answer::Listing(self.list(path, after.as_deref(), *limit, *detail)?)
            }
            Op::Expect { inode, .. } if self.on_the_way(path).is_some_and(|(_, it)| it.inode == *inode) => Answer::Done,
            _ => match (op, self.find(path)?) {
                (_, Found::Nothing) => return Ok(Err(absence(path))),
                (Op::Expect { inode, .. }, Found::Folder(stat)) if stat.inode == *inode => Answer::Done,
                (Op::Expect { inode, .. }, Found::Entry(it)) if it.entry.inode == *inode => Answer::Done,
                (Op::CheckRights { rights, .. }, found) if found.allows(*rights) => Answer::Done,
                (Op::Stat { follow, .. } | Op::StatFields { follow, .. }, found) => match found.stat() {
                    Some(stat) if *follow && stat.kind == Kind::Symlink => return Err(Miss::Other),
                    Some(stat) => Answer::Stat(stat.clone()),
                    None => return Err(miss_above(path)),
                },
                _ => return Err(Miss::Other),
            },
        };
        Ok(Ok(answer))
    }

    fn find(&mut self, path: &FsPath) -> Result<Found<'_>, Miss> {
        if !is_cacheable(path) {
            return Err(Miss::Other);
        } else if let Some(name) = path.name().filter(|_| !self.folders.contains_key(path.as_str())) {
            let folder = self.folder(parent_of(path)).ok_or_else(|| miss_above(path))?;
            return Ok(folder
                .place_of(name)
                .map_or(Found::Nothing, |place| Found::Entry(&folder.listed.entries[place])));
        }
        self.folders.get(path.as_str()).map(|folder| Found::Folder(&folder.listed.stat)).ok_or_else(|| miss_above(path))
    }

    fn list(&mut self, path: &FsPath, after: Option<&str>, limit: u32, detail: Detail) -> Result<Listing, Miss> {
        if detail != Detail::Names || limit == 0 {
            return Err(Miss::Other);
        }
        // Whoever asks for a later page has found the folder too large already.
        let miss = || if after.is_some() { Miss::Other } else { Miss::Folder { path: path.clone(), is_listing: true } };
        let all = &self.folder(path.as_str()).ok_or_else(miss)?.listed.entries;
        let rest = &all[all.partition_point(|it| Some(it.entry.name.as_str()) <= after)..];
        let bare = |ListedEntry { entry: Entry { name, kind, inode, .. }, .. }: &ListedEntry| Entry {
            name: name.clone(),
            kind: *kind,
            inode: *inode,
            stat: None,
            note: None,
        };
        let entries = Vec::from_iter(rest.iter().take(limit.min(PAGE_MAX) as usize).map(bare));
        Ok(Listing { more: entries.len() < rest.len(), entries })
    }
}

impl<'a> Found<'a> {
    fn stat(&self) -> Option<&'a Stat> {
        match self {
            Self::Folder(stat) => Some(stat),
            Self::Entry(it) => it.entry.stat.as_ref(),
            Self::Nothing => None,
        }
    }

    fn allows(&self, Rights { read, write, execute, own }: Rights) -> bool {
        let (may_read, may_execute) = match self {
            Self::Folder(_) => (true, true),
            Self::Entry(it) => (it.may_read, it.may_execute),
            Self::Nothing => return false,
        };
        // An ACL may give these by two entries, and so not at once.
        let may_be_apart = read && execute && self.stat().is_some_and(|stat| stat.acls.extend_mode());
        !write && !own && !may_be_apart && (may_read || !read) && (may_execute || !execute)
    }
}

/// Listings leave the system folder out, and the paths of open files lie in it.
pub fn is_cacheable(path: &FsPath) -> bool {
    !path.must_be_folder() && path.names().next() != Some(SYSTEM_FOLDER)
}

pub fn parent_of(path: &FsPath) -> &str {
    let text = path.as_str();
    &text[..text.rfind('/').unwrap_or(0).max(1)]
}

fn absence(path: &FsPath) -> Error {
    Error::not_found(format!("{path} does not exist"))
}

/// The root's stat comes with the root itself.
fn miss_above(path: &FsPath) -> Miss {
    Miss::Folder { path: path.parent().unwrap_or_else(FsPath::root), is_listing: false }
}
