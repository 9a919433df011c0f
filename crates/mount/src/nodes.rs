//! The files that the kernel knows, by its numbers for them, and the names under which each was last seen.
//!
//! A node lives until the kernel has forgotten it as often as it was told of it. Names are kept as (folder, name), so
//! renaming a folder changes one node.
//!
//! The kernel keeps a folder's node in one parent. Shown it in another it moves it there, but fails if some rename
//! holds a lock, even the one that is asking. So a folder has a node for each parent in which it is found.
//! A file can have several too: see `page_cache`.

use std::collections::hash_map::Entry;
use std::ffi::OsStr;
use std::sync::Arc;

use fuser::{Errno, INodeNo};
use pactfs_types::op::{Kind, Stat};
use pactfs_types::{FsPath, InodeId, NAME_BYTES_MAX, PATH_BYTES_MAX, wire};
use rustc_hash::FxHashMap;
use tokio::sync::Mutex;

use crate::fault::{Fault, Result};
use crate::file::State;
use crate::page_cache::Pages;

/// The most hard links remembered of one file.
const NAMES_MAX: usize = 8;

pub struct Node {
    pub number: INodeNo,
    pub inode: InodeId,
    pub state: Arc<Mutex<State>>,
    pub pages: Pages,
}

#[derive(Clone, PartialEq, Eq)]
pub struct Name {
    pub folder: INodeNo,
    pub name: String,
}

impl Name {
    pub fn new(folder: INodeNo, name: &OsStr) -> Result<Self> {
        if name.len() > NAME_BYTES_MAX {
            return Err(Fault(Errno::ENAMETOOLONG));
        }
        Ok(Self { folder, name: name.to_str().ok_or(Fault(Errno::EILSEQ))?.to_owned() })
    }
}

struct Known {
    node: Arc<Node>,
    inode: InodeId,
    lookups: u64,
    /// Of a folder: the parent in which the kernel has this node.
    home: Option<INodeNo>,
    /// Whether lookups pass it by. See `page_cache`.
    is_retired: bool,
    /// The one seen last comes first.
    names: Vec<Name>,
}

#[derive(Default)]
pub struct Nodes {
    known: FxHashMap<INodeNo, Known>,
    numbers: FxHashMap<InodeId, Vec<INodeNo>>,
    /// Where a transaction keeps the files that were removed while open.
    pub hidden: FxHashMap<INodeNo, Name>,
}

/// The same on every mount and at every time, as programs that remember inode numbers like it.
pub fn usual_number(inode: InodeId) -> INodeNo {
    match inode {
        InodeId::ROOT => INodeNo::ROOT,
        _ => INodeNo((xxhash_rust::xxh3::xxh3_64(&wire::encode(&inode)) >> 1).max(2)),
    }
}

impl Nodes {
    pub fn new(root: Stat) -> Self {
        let mut nodes = Self::default();
        nodes.count_lookup(root, None, false);
        nodes
    }

    /// Counts one more time that the kernel is told of this file. A private node is a new one, which no other lookup finds.
    pub fn remember(&mut self, name: Name, stat: Stat, is_private: bool) -> Arc<Node> {
        let names_max = if stat.kind == Kind::File { NAMES_MAX.min(stat.links as usize) } else { 1 };
        let home = (stat.kind == Kind::Dir).then_some(name.folder);
        let known = self.count_lookup(stat, home, is_private && home.is_none());
        known.names.retain(|other| *other != name);
        known.names.insert(0, name);
        known.names.truncate(names_max);
        let node = known.node.clone();
        self.share_name(node.number);
        node
    }

    /// Lets those who have a file or folder by its other nodes follow it.
    fn share_name(&mut self, number: INodeNo) -> Option<()> {
        let known = self.known.get(&number).filter(|known| self.numbers[&known.inode].len() > 1)?;
        let (name, others) = (known.names.first()?.clone(), self.numbers[&known.inode].clone());
        for other in others {
            let is_same = |own: &Name| own.name == name.name && self.inode(own.folder) == self.inode(name.folder);
            if !self.name_of(other).is_some_and(is_same) {
                let other = self.known.get_mut(&other)?;
                other.names.retain(|own| other.home.is_none() && *own != name);
                other.names.insert(0, name.clone());
                other.names.truncate(NAMES_MAX);
            }
        }
        Some(())
    }

    fn count_lookup(&mut self, stat: Stat, home: Option<INodeNo>, is_private: bool) -> &mut Known {
        let inode = stat.inode;
        let found = self.find(inode, home).filter(|_| !is_private);
        let number = found.map(|node| node.number).unwrap_or_else(|| {
            let mut candidates = (usual_number(inode).0..).map(INodeNo);
            let number = candidates.find(|number| !self.known.contains_key(number)).expect("numbers outlast memory");
            self.numbers.entry(inode).or_default().push(number);
            number
        });
        let sibling = self.numbers[&inode].first().and_then(|first| self.known.get(first));
        let shared = sibling.filter(|_| stat.kind == Kind::File).map(|sibling| sibling.node.state.clone());
        let known = self.known.entry(number).or_insert_with(|| {
            let state = shared.unwrap_or_else(|| Arc::new(Mutex::new(State::new(stat))));
            let node = Arc::new(Node { number, inode, state, pages: Pages::default() });
            Known { node, inode, lookups: 0, home, is_retired: is_private, names: Vec::new() }
        });
        known.lookups += 1;
        known
    }

    pub fn forget(&mut self, number: INodeNo, lookups: u64) {
        let Some(known) = self.known.get_mut(&number).filter(|_| number != INodeNo::ROOT) else { return };
        known.lookups = known.lookups.saturating_sub(lookups);
        if known.lookups == 0 {
            if let Entry::Occupied(mut numbers) = self.numbers.entry(known.inode) {
                numbers.get_mut().retain(|other| *other != number);
                if numbers.get().is_empty() {
                    numbers.remove();
                }
            }
            self.known.remove(&number);
        }
    }

    pub fn retire(&mut self, number: INodeNo) {
        self.known.entry(number).and_modify(|known| known.is_retired = true);
    }

    pub fn get(&self, number: INodeNo) -> Result<Arc<Node>> {
        Ok(self.known(number)?.node.clone())
    }

    /// The node by which the kernel knows what was found in `folder`.
    pub fn found_in(&self, folder: INodeNo, stat: &Stat) -> Option<Arc<Node>> {
        match stat.kind {
            Kind::Dir => self.find(stat.inode, Some(folder)).cloned(),
            Kind::File | Kind::Symlink => self.get(*self.numbers.get(&stat.inode)?.first()?).ok(),
        }
    }

    fn find(&self, inode: InodeId, home: Option<INodeNo>) -> Option<&Arc<Node>> {
        let mut nodes = self.numbers.get(&inode)?.iter().map(|number| &self.known[number]);
        nodes.find(|known| known.home == home && !known.is_retired).map(|known| &known.node)
    }

    /// The other nodes of the same file.
    pub fn siblings(&self, node: &Node) -> Vec<Arc<Node>> {
        let numbers = self.numbers.get(&node.inode).into_iter().flatten().filter(|&&number| number != node.number);
        numbers.map(|number| self.known[number].node.clone()).collect()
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

    /// Notes that a name has gone, and the one that it became, if any.
    pub fn rename(&mut self, number: INodeNo, old: &Name, new: Option<Name>) {
        let Some(known) = self.known.get(&number) else { return };
        let numbers = if known.home.is_some() { vec![number] } else { self.numbers[&known.inode].clone() };
        for number in numbers {
            let known = self.known.get_mut(&number).expect("every number is known");
            known.names.retain(|name| name != old);
            known.home = known.home.map(|home| new.as_ref().map_or(home, |new| new.folder));
            known.names.splice(0..0, new.clone());
        }
        self.share_name(number);
    }

    pub fn path(&self, mut number: INodeNo) -> Result<FsPath> {
        let mut names = Vec::new();
        while number != INodeNo::ROOT {
            // Names seen at different times could form a loop.
            let name = self.name_of(number).filter(|_| names.len() < PATH_BYTES_MAX).ok_or(Fault::STALE)?;
            names.push(name.name.as_str());
            number = name.folder;
        }
        names.reverse();
        join(&FsPath::root(), &names.join("/"))
    }

    fn name_of(&self, number: INodeNo) -> Option<&Name> {
        let mut names = self.hidden.get(&number).into_iter().chain(&self.known.get(&number)?.names);
        names.find(|name| self.known.contains_key(&name.folder))
    }

    fn known(&self, number: INodeNo) -> Result<&Known> {
        self.known.get(&number).ok_or(Fault::STALE)
    }
}

pub fn join(folder: &FsPath, relative: &str) -> Result<FsPath> {
    folder.join(relative).map_err(|_| Fault(Errno::ENAMETOOLONG))
}
