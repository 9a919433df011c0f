//! The files that the kernel knows, by its numbers for them, and the names under which each was last seen.
//!
//! A node lives until the kernel has forgotten it as often as it was told of it. Names are kept as (folder, name), so
//! renaming a folder changes one node.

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
    pub state: Mutex<State>,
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
    /// The one seen last comes first.
    names: Vec<Name>,
}

#[derive(Default)]
pub struct Nodes {
    known: FxHashMap<INodeNo, Known>,
    numbers: FxHashMap<InodeId, INodeNo>,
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
        nodes.count_lookup(root);
        nodes
    }

    /// Counts one more time that the kernel is told of this file.
    pub fn remember(&mut self, name: Name, stat: Stat) -> Arc<Node> {
        let names_max = if stat.kind == Kind::File { NAMES_MAX.min(stat.links as usize) } else { 1 };
        let known = self.count_lookup(stat);
        known.names.retain(|other| *other != name);
        known.names.insert(0, name);
        known.names.truncate(names_max);
        known.node.clone()
    }

    fn count_lookup(&mut self, stat: Stat) -> &mut Known {
        let inode = stat.inode;
        let number = *self.numbers.entry(inode).or_insert_with(|| {
            let mut candidates = (usual_number(inode).0..).map(INodeNo);
            candidates.find(|number| !self.known.contains_key(number)).expect("numbers outlast memory")
        });
        let known = self.known.entry(number).or_insert_with(|| {
            let node = Arc::new(Node { number, pages: Pages::new(stat.size), state: Mutex::new(State::new(stat)) });
            Known { node, inode, lookups: 0, names: Vec::new() }
        });
        known.lookups += 1;
        known
    }

    pub fn forget(&mut self, number: INodeNo, lookups: u64) {
        let Some(known) = self.known.get_mut(&number).filter(|_| number != INodeNo::ROOT) else { return };
        known.lookups = known.lookups.saturating_sub(lookups);
        if known.lookups == 0 {
            self.numbers.remove(&known.inode);
            self.known.remove(&number);
        }
    }

    pub fn get(&self, number: INodeNo) -> Result<Arc<Node>> {
        Ok(self.known(number)?.node.clone())
    }

    pub fn of_inode(&self, inode: InodeId) -> Option<Arc<Node>> {
        self.get(*self.numbers.get(&inode)?).ok()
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
        if let Some(known) = self.known.get_mut(&number) {
            known.names.retain(|name| name != old);
            known.names.splice(0..0, new);
        }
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
