//! The files that the kernel knows, by its numbers for them, and the names under which each was last seen.
//!
//! Names are kept as (folder, name), so renaming a folder changes one node. A node lives until the kernel has forgotten
//! it as often as it was told of it, and no other has a name in it.
//!
//! The kernel keeps a folder's node in one parent. Shown it in another it moves it there, but fails if some rename
//! holds a lock, even the one that is asking. So a folder has a node for each parent in which it is found.
//! A file has just one, so that the kernel keeps its size, pages and locks the same for all.

use std::collections::hash_map::Entry;
use std::ffi::OsStr;
use std::sync::Arc;

use fuser::{Errno, INodeNo};
use pactfs_types::op::{Kind, Stat};
use pactfs_types::{FsPath, InodeId, NAME_BYTES_MAX, PATH_BYTES_MAX, wire};
use rustc_hash::FxHashMap;
use tokio::sync::Mutex;

use crate::fault::{FuseError, Result};
use crate::file::FileState;
use crate::page_cache::Pages;
use crate::tenure::Tenure;
use crate::write_order::LastWrite;

/// The most hard links remembered of one file, besides as many by which it is open.
const NAMES_MAX: usize = 8;

pub struct Node {
    pub number: INodeNo,
    pub inode: InodeId,
    pub state: Mutex<FileState>,
    pub pages: Pages,
    pub tenure: Tenure,
    pub last_write: LastWrite,
}

#[derive(Clone, PartialEq, Eq)]
pub struct Name {
    pub folder: INodeNo,
    pub name: String,
}

impl Name {
    pub fn new(folder: INodeNo, name: &OsStr) -> Result<Self> {
        if name.len() > NAME_BYTES_MAX {
            return Err(FuseError(Errno::ENAMETOOLONG));
        }
        Ok(Self { folder, name: name.to_str().ok_or(FuseError(Errno::EILSEQ))?.to_owned() })
    }
}

struct KnownNode {
    node: Arc<Node>,
    inode: InodeId,
    lookups: u64,
    /// Of a folder: the parent in which the kernel has this node.
    home: Option<INodeNo>,
    /// How many names of other nodes are in this one.
    names_within: usize,
    /// The one seen last comes first.
    names: Vec<Name>,
    /// Those by which it is open, which newer ones must not push out.
    opened_as: Vec<Name>,
}

impl KnownNode {
    /// For an open file that has lost a name by which it was opened.
    fn keep_other_names(&mut self) {
        self.opened_as.retain(|name| self.names.contains(name));
        let others = Vec::from_iter(self.names.iter().filter(|name| !self.opened_as.contains(name)).cloned());
        self.opened_as.extend(others.into_iter().take(NAMES_MAX.saturating_sub(self.opened_as.len())));
    }
}

#[derive(Default)]
pub struct KernelNodes {
    known: FxHashMap<INodeNo, KnownNode>,
    numbers: FxHashMap<InodeId, Vec<INodeNo>>,
}

/// The same on every mount and at every time, as programs that remember inode numbers like it.
pub fn usual_number(inode: InodeId) -> INodeNo {
    match inode {
        InodeId::ROOT => INodeNo::ROOT,
        _ => INodeNo((xxhash_rust::xxh3::xxh3_64(&wire::encode(&inode)) >> 1).max(2)),
    }
}

impl KernelNodes {
    pub fn new(root: Stat) -> Self {
        let mut nodes = Self::default();
        nodes.count_lookup(root, None);
        nodes
    }

    /// Counts one more time that the kernel is told of this file.
    pub fn remember(&mut self, name: Name, stat: Stat) -> Arc<Node> {
        let names_max = if stat.kind == Kind::File { NAMES_MAX } else { 1 };
        let home = (stat.kind == Kind::Dir).then_some(name.folder);
        let node = self.count_lookup(stat, home);
        let opened_as = self.known[&node.number].opened_as.clone();
        self.edit_names(node.number, |names| {
            names.retain(|other| *other != name);
            names.insert(0, name);
            let oldest = names.split_off(names_max.min(names.len()));
            names.extend(oldest.into_iter().filter(|name| opened_as.contains(name)));
        });
        self.share_name(node.number);
        node
    }

    /// The kernel does not say by which name, but it has just looked that up.
    pub fn note_opened(&mut self, number: INodeNo) {
        let Some(KnownNode { names, opened_as, .. }) = self.known.get_mut(&number) else { return };
        opened_as.retain(|name| names.contains(name));
        let is_new = |name: &&Name| opened_as.len() < NAMES_MAX && !opened_as.contains(name);
        opened_as.extend(names.first().filter(is_new).cloned());
    }

    pub fn note_closed(&mut self, number: INodeNo) {
        self.known.entry(number).and_modify(|known| known.opened_as.clear());
    }

    /// Lets those who have a folder by its other nodes follow it.
    fn share_name(&mut self, number: INodeNo) -> Option<()> {
        let known = self.known.get(&number).filter(|known| self.numbers[&known.inode].len() > 1)?;
        let (name, others) = (known.names.first()?.clone(), self.numbers[&known.inode].clone());
        for other in others {
            let is_same = |own: &Name| own.name == name.name && self.inode(own.folder) == self.inode(name.folder);
            if !self.name_of(other).is_some_and(is_same) {
                self.edit_names(other, |names| *names = vec![name.clone()]);
            }
        }
        Some(())
    }

    fn count_lookup(&mut self, stat: Stat, home: Option<INodeNo>) -> Arc<Node> {
        let inode = stat.inode;
        let number = self.find(inode, home).map(|node| node.number).unwrap_or_else(|| {
            let mut candidates = (usual_number(inode).0..).map(INodeNo);
            let number = candidates.find(|number| !self.known.contains_key(number)).expect("numbers outlast memory");
            self.numbers.entry(inode).or_default().push(number);
            number
        });
        let known = self.known.entry(number).or_insert_with(|| {
            let node = Arc::new(Node {
                number,
                inode,
                pages: Pages::new(stat.size),
                state: FileState::new(stat).into(),
                tenure: Tenure::default(),
                last_write: LastWrite::default(),
            });
            KnownNode { node, inode, lookups: 0, home, names_within: 0, names: Vec::new(), opened_as: Vec::new() }
        });
        known.lookups += 1;
        known.node.clone()
    }

    fn edit_names(&mut self, number: INodeNo, edit: impl FnOnce(&mut Vec<Name>)) {
        let Some(known) = self.known.get_mut(&number) else { return };
        let mut names = std::mem::take(&mut known.names);
        let left = Vec::from_iter(names.iter().map(|name| name.folder));
        edit(&mut names);
        names.retain(|name| self.known.get_mut(&name.folder).map(|folder| folder.names_within += 1).is_some());
        self.known.entry(number).and_modify(|known| known.names = names);
        self.leave(left);
    }

    /// Takes one name out of each of these folders.
    fn leave(&mut self, mut folders: Vec<INodeNo>) {
        while let Some(folder) = folders.pop() {
            self.known.entry(folder).and_modify(|known| known.names_within -= 1);
            folders.extend(self.remove_if_unused(folder));
        }
    }

    /// Gives the folders in which it had names, if it has gone.
    fn remove_if_unused(&mut self, number: INodeNo) -> Vec<INodeNo> {
        let Entry::Occupied(known) = self.known.entry(number) else { return Vec::new() };
        if number == INodeNo::ROOT || known.get().lookups > 0 || known.get().names_within > 0 {
            return Vec::new();
        }
        let known = known.remove();
        if let Entry::Occupied(mut numbers) = self.numbers.entry(known.inode) {
            numbers.get_mut().retain(|other| *other != number);
            if numbers.get().is_empty() {
                numbers.remove();
            }
        }
        known.names.into_iter().map(|name| name.folder).collect()
    }

    pub fn forget(&mut self, number: INodeNo, lookups: u64) {
        self.known.entry(number).and_modify(|known| known.lookups = known.lookups.saturating_sub(lookups));
        let folders = self.remove_if_unused(number);
        self.leave(folders);
    }

    /// Keeps a node as one more lookup would.
    pub fn keep(&mut self, number: INodeNo) {
        self.known.entry(number).and_modify(|known| known.lookups += 1);
    }

    pub fn get(&self, number: INodeNo) -> Result<Arc<Node>> {
        Ok(self.known(number)?.node.clone())
    }

    /// The node by which the kernel knows what was found in `folder`.
    pub fn found_in(&self, folder: INodeNo, stat: &Stat) -> Option<Arc<Node>> {
        self.find(stat.inode, (stat.kind == Kind::Dir).then_some(folder)).cloned()
    }

    fn find(&self, inode: InodeId, home: Option<INodeNo>) -> Option<&Arc<Node>> {
        let mut nodes = self.numbers.get(&inode)?.iter().map(|number| &self.known[number]);
        nodes.find(|known| known.home == home).map(|known| &known.node)
    }

    /// It takes as long as there are nodes.
    pub fn has_seen(&self, name: &Name) -> bool {
        self.known.values().any(|known| known.lookups > 0 && known.names.contains(name))
    }

    pub fn all(&self) -> Vec<Arc<Node>> {
        self.known.values().map(|known| known.node.clone()).collect()
    }

    pub fn inode(&self, number: INodeNo) -> Result<InodeId> {
        Ok(self.known(number)?.inode)
    }

    pub fn folder_of(&self, number: INodeNo) -> INodeNo {
        self.name_of(number).map_or(INodeNo::ROOT, |name| name.folder)
    }

    /// An open file keeps it as its last, since it may only be that its folder has moved. One that `is_held` by a transaction
    /// keeps only those by which it is open.
    pub fn note_missing(&mut self, number: INodeNo, name: &Name, is_held: bool) {
        let Some(known) = self.known.get_mut(&number) else { return };
        if known.opened_as.contains(name) {
            known.keep_other_names();
        } else if known.opened_as.is_empty() || is_held {
            return self.rename(number, name, None);
        }
        known.names.sort_by_key(|other| other == name);
    }

    /// Notes that a name has gone, and the one that it became, if any.
    pub fn rename(&mut self, number: INodeNo, old: &Name, new: Option<Name>) {
        let Some(known) = self.known.get_mut(&number) else { return };
        known.home = known.home.map(|home| new.as_ref().map_or(home, |new| new.folder));
        if let Some(place) = known.opened_as.iter().position(|name| name == old) {
            match &new {
                Some(new) => known.opened_as[place] = new.clone(),
                None => known.keep_other_names(),
            }
        }
        self.edit_names(number, |names| {
            names.retain(|name| name != old && Some(name) != new.as_ref());
            names.splice(0..0, new);
        });
        self.share_name(number);
    }

    /// Each name under which it has been seen, with its path. Those by which it is open come first, and then the one seen last.
    pub fn paths(&self, number: INodeNo) -> Vec<(Name, FsPath)> {
        let Some(KnownNode { names, opened_as, .. }) = self.known.get(&number) else { return Vec::new() };
        let others = names.iter().filter(|name| !opened_as.contains(name));
        let names = opened_as.iter().filter(|name| names.contains(name)).chain(others);
        names.filter_map(|name| Some((name.clone(), join(&self.path(name.folder).ok()?, &name.name).ok()?))).collect()
    }

    pub fn path(&self, mut number: INodeNo) -> Result<FsPath> {
        let mut names = Vec::new();
        while number != INodeNo::ROOT {
            // Names seen at different times could form a loop.
            let name = self.name_of(number).filter(|_| names.len() < PATH_BYTES_MAX).ok_or(FuseError::STALE)?;
            names.push(name.name.as_str());
            number = name.folder;
        }
        names.reverse();
        join(&FsPath::root(), &names.join("/"))
    }

    pub fn name_of(&self, number: INodeNo) -> Option<&Name> {
        self.known.get(&number)?.names.first()
    }

    fn known(&self, number: INodeNo) -> Result<&KnownNode> {
        self.known.get(&number).ok_or(FuseError::STALE)
    }
}

pub fn join(folder: &FsPath, relative: &str) -> Result<FsPath> {
    folder.join(relative).map_err(|_| FuseError(Errno::ENAMETOOLONG))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stat(index: u32, kind: Kind) -> Stat {
        let (inode, owner, group) = (InodeId { index, ..InodeId::ROOT }, String::new(), String::new());
        let (changed, changed_by) = Default::default();
        Stat {
            inode,
            kind,
            size: 0,
            mode: 0,
            owner,
            group,
            copies: 0,
            target: None,
            mtime_ns: 0,
            ctime_ns: 0,
            atime_ns: 0,
            links: 1,
            changed,
            changed_by,
            changed_before_job: changed,
        }
    }

    #[test]
    fn an_open_file_that_is_put_in_place_by_a_link_keeps_that_name() {
        let (mut nodes, name) =
            (KernelNodes::new(stat(0, Kind::Dir)), |name: &str| Name { folder: INodeNo::ROOT, name: name.into() });
        let file = nodes.remember(name("draft"), stat(1, Kind::File)).number;
        nodes.note_opened(file);
        nodes.remember(name("final"), stat(1, Kind::File));
        nodes.rename(file, &name("draft"), None);
        (0..2 * NAMES_MAX).for_each(|backup| _ = nodes.remember(name(&backup.to_string()), stat(1, Kind::File)));
        assert_eq!(nodes.paths(file)[0].1.as_str(), "/final");
    }

    /// Its size is watched at that path.
    #[test]
    fn an_open_file_is_sought_last_where_it_was_missing() {
        let (mut nodes, name) =
            (KernelNodes::new(stat(0, Kind::Dir)), |name: &str| Name { folder: INodeNo::ROOT, name: name.into() });
        nodes.remember(name("kept"), stat(1, Kind::File));
        let file = nodes.remember(name("gone"), stat(1, Kind::File)).number;
        nodes.note_opened(file);
        nodes.note_missing(file, &name("gone"), false);
        assert_eq!(nodes.path(file).unwrap().as_str(), "/kept");
    }

    /// The kernel keeps only the folders of the name by which a file was opened.
    #[test]
    fn a_folder_is_kept_for_as_long_as_a_file_has_a_name_in_it() {
        let mut nodes = KernelNodes::new(stat(0, Kind::Dir));
        let folder = nodes.remember(Name { folder: INodeNo::ROOT, name: "d".into() }, stat(1, Kind::Dir)).number;
        let file = nodes.remember(Name { folder, name: "f".into() }, stat(2, Kind::File)).number;
        nodes.forget(folder, 1);
        assert_eq!(nodes.path(file).unwrap().as_str(), "/d/f");
        nodes.forget(file, 1);
        assert_eq!(nodes.all().len(), 1);
    }
}
