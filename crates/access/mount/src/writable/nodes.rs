//! The inode table: the files that the kernel knows, by its numbers for them, and the names under which each was last
//! seen.
//!
//! A node lives until the kernel has forgotten it as often as it was told of it. Names are kept as (folder, name), so
//! renaming a folder changes one node.
//!
//! The kernel keeps a folder's node in one parent. Shown it in another it moves it there, but fails if some rename
//! holds a lock, even the one that is asking. So a folder has a node for each parent in which it is found.
//! A file can have several too: see `page_cache`.
//!
//! On a mount for all users the table is shared. A file's node belongs to one tenant, so that neither our state nor the
//! kernel's pages of it ever serve another. Other nodes are common to all, since the kernel would take a folder whose
//! node changes for removed. Each tenant still has its own state of them.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use fuser::{Errno, INodeNo};
use pactfs_types::op::{Kind, Stat};
use pactfs_types::{FsPath, InodeId, PATH_BYTES_MAX};
use rustc_hash::FxHashMap;
use tokio::sync::Mutex;

use super::file_state::FileState;
use crate::common::error::{FuseError, Result};
use crate::common::names::{EntryName, join, usual_number};
use crate::everyday::page_cache::Pages;
use crate::transaction::hidden::HiddenFiles;

/// The most hard links remembered of one file.
const NAMES_MAX: usize = 8;

/// One of the users whom a mount serves. Most mounts have only the first.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Tenant(pub u16);

/// A node, as one tenant has it.
pub struct KernelNode {
    pub number: INodeNo,
    pub tenant: Tenant,
    pub inode: InodeId,
    pub state: Arc<Mutex<FileState>>,
    pub pages: Pages,
}

impl KernelNode {
    fn new(number: INodeNo, tenant: Tenant, inode: InodeId, state: Arc<Mutex<FileState>>) -> Arc<Self> {
        Arc::new(Self { number, tenant, inode, state, pages: Pages::new(number) })
    }
}

struct KnownNode {
    /// That of the tenant who found it first.
    node: Arc<KernelNode>,
    /// `None` for a file.
    common: Option<Box<CommonNode>>,
    inode: InodeId,
    lookups: u64,
    /// Of a folder: the parent in which the kernel has this node.
    home: Option<INodeNo>,
    /// Whether lookups pass it by. See `page_cache`.
    is_retired: bool,
    /// Whether it stands for a FIFO or a socket that its finder may not use. The kernel opens those without asking us,
    /// so this one is shown as a regular file, which we can refuse to open.
    is_masked: bool,
    /// The one seen last comes first.
    names: Vec<EntryName>,
}

struct CommonNode {
    /// As it was last found.
    stat: Stat,
    of_others: Vec<Arc<KernelNode>>,
}

impl KnownNode {
    fn serves(&self, tenant: Tenant) -> bool {
        self.common.is_some() || self.node.tenant == tenant
    }

    fn of(&mut self, tenant: Tenant) -> Result<Arc<KernelNode>> {
        if self.node.tenant == tenant {
            return Ok(self.node.clone());
        }
        let CommonNode { stat, of_others } = self.common.as_deref_mut().ok_or(FuseError(Errno::EACCES))?;
        Ok(of_others.iter().find(|node| node.tenant == tenant).cloned().unwrap_or_else(|| {
            let state = Arc::new(Mutex::new(FileState::new(stat.clone())));
            let node = KernelNode::new(self.node.number, tenant, self.inode, state);
            of_others.push(node.clone());
            node
        }))
    }
}

#[derive(Default)]
pub struct KernelNodes {
    known: FxHashMap<INodeNo, KnownNode>,
    numbers: FxHashMap<InodeId, Vec<INodeNo>>,
    pub hidden: HiddenFiles,
}

impl KernelNodes {
    pub fn new(root: Stat) -> Self {
        let mut nodes = Self::default();
        nodes.count_lookup(Tenant::default(), root, None, false);
        nodes
    }

    /// Counts one more time that the kernel is told of this file. A private node is a new one, which no other lookup
    /// finds.
    pub fn remember(&mut self, tenant: Tenant, name: EntryName, stat: Stat, is_private: bool) -> Arc<KernelNode> {
        let names_max = NAMES_MAX.min(stat.links as usize);
        let home = (stat.kind == Kind::Dir).then_some(name.folder);
        let known = self.count_lookup(tenant, stat, home, is_private);
        known.names.retain(|other| *other != name);
        known.names.insert(0, name);
        known.names.truncate(names_max);
        let node = known.of(tenant).expect("it was found for this tenant");
        self.share_name(node.number);
        node
    }

    /// Lets those who have a file or folder by its other nodes follow it.
    fn share_name(&mut self, number: INodeNo) -> Option<()> {
        let known = self.known.get(&number).filter(|known| self.numbers[&known.inode].len() > 1)?;
        let (name, others) = (known.names.first()?.clone(), self.numbers[&known.inode].clone());
        for other in others {
            let is_same = |own: &EntryName| own.name == name.name && self.inode(own.folder) == self.inode(name.folder);
            if !self.name_of(other).is_some_and(is_same) {
                let other = self.known.get_mut(&other)?;
                other.names.retain(|own| other.home.is_none() && *own != name);
                other.names.insert(0, name.clone());
                other.names.truncate(NAMES_MAX);
            }
        }
        Some(())
    }

    fn count_lookup(&mut self, tenant: Tenant, stat: Stat, home: Option<INodeNo>, is_private: bool) -> &mut KnownNode {
        let inode = stat.inode;
        let found = self.find(tenant, inode, home).filter(|_| !is_private);
        let number = found.unwrap_or_else(|| {
            let mut candidates = (usual_number(inode).0..).map(INodeNo);
            let number = candidates.find(|number| !self.known.contains_key(number)).expect("numbers outlast memory");
            self.numbers.entry(inode).or_default().push(number);
            number
        });
        let is_file = stat.kind == Kind::File;
        let shared = self.nodes_of(tenant, inode).find(|_| is_file).map(|sibling| sibling.node.state.clone());
        let known = self.known.entry(number).or_insert_with(|| {
            let state = shared.unwrap_or_else(|| Arc::new(Mutex::new(FileState::new(stat.clone()))));
            let node = KernelNode::new(number, tenant, inode, state);
            let common = (!is_file).then(|| Box::new(CommonNode { stat: stat.clone(), of_others: Vec::new() }));
            KnownNode {
                node,
                common,
                inode,
                lookups: 0,
                home,
                is_retired: is_private,
                is_masked: false,
                names: Vec::new(),
            }
        });
        if let Some(common) = &mut known.common {
            common.stat = stat;
        }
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

    /// As `remember`, with a private node that is masked.
    pub fn remember_masked(&mut self, tenant: Tenant, name: EntryName, stat: Stat) -> Arc<KernelNode> {
        let node = self.remember(tenant, name, stat, true);
        self.known.entry(node.number).and_modify(|known| known.is_masked = true);
        node
    }

    pub fn is_masked(&self, number: INodeNo) -> bool {
        self.known.get(&number).is_some_and(|known| known.is_masked)
    }

    /// Another tenant's node of a file is refused. It can be reached only through a descriptor that was passed on.
    pub fn get(&mut self, tenant: Tenant, number: INodeNo) -> Result<Arc<KernelNode>> {
        self.known.get_mut(&number).ok_or(FuseError::STALE)?.of(tenant)
    }

    /// Whose node it is, if it is a file's.
    pub fn tenant_of(&self, number: INodeNo) -> Option<Tenant> {
        self.known.get(&number).filter(|known| known.common.is_none()).map(|known| known.node.tenant)
    }

    /// The node by which the kernel knows what was found in `folder`.
    pub fn found_in(&mut self, tenant: Tenant, folder: INodeNo, stat: &Stat) -> Option<Arc<KernelNode>> {
        let number = match stat.kind {
            Kind::Dir => self.find(tenant, stat.inode, Some(folder))?,
            _ => self.nodes_of(tenant, stat.inode).next()?.node.number,
        };
        self.get(tenant, number).ok()
    }

    fn find(&self, tenant: Tenant, inode: InodeId, home: Option<INodeNo>) -> Option<INodeNo> {
        let found = self.nodes_of(tenant, inode).find(|known| known.home == home && !known.is_retired);
        found.map(|known| known.node.number)
    }

    fn nodes_of(&self, tenant: Tenant, inode: InodeId) -> impl Iterator<Item = &KnownNode> {
        let numbers = self.numbers.get(&inode).into_iter().flatten();
        numbers.filter_map(|number| self.known.get(number)).filter(move |known| known.serves(tenant))
    }

    /// The tenant's other nodes of the same file.
    pub fn siblings(&self, node: &KernelNode) -> Vec<Arc<KernelNode>> {
        let others = self.nodes_of(node.tenant, node.inode).filter(|known| known.node.number != node.number);
        others.map(|known| known.node.clone()).collect()
    }

    /// The nodes of a tenant's files.
    pub fn files(&self, tenant: Tenant) -> Vec<Arc<KernelNode>> {
        let files = self.known.values().filter(|known| known.common.is_none() && known.serves(tenant));
        files.map(|known| known.node.clone()).collect()
    }

    pub fn inode(&self, number: INodeNo) -> Result<InodeId> {
        Ok(self.known(number)?.inode)
    }

    pub fn folder_of(&self, number: INodeNo) -> INodeNo {
        self.name_of(number).map_or(INodeNo::ROOT, |name| name.folder)
    }

    /// Notes that a name has gone, and the one that it became, if any.
    pub fn rename(&mut self, number: INodeNo, old: &EntryName, new: Option<EntryName>) {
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
            let name = self.name_of(number).filter(|_| names.len() < PATH_BYTES_MAX).ok_or(FuseError::STALE)?;
            names.push(name.name.as_str());
            number = name.folder;
        }
        names.reverse();
        join(&FsPath::root(), &names.join("/"))
    }

    fn name_of(&self, number: INodeNo) -> Option<&EntryName> {
        let mut names = self.hidden.name_of(number).into_iter().chain(&self.known.get(&number)?.names);
        names.find(|name| self.known.contains_key(&name.folder))
    }

    fn known(&self, number: INodeNo) -> Result<&KnownNode> {
        self.known.get(&number).ok_or(FuseError::STALE)
    }
}
