//! Nodes: what the kernel knows, by its numbers for them.
//!
//! **A file's node stands for one version.** Its bytes and size change only by system calls on it. Once another client has
//! changed the file the node is *retired*, and the next lookup gets a new one. Descriptors keep the node that they have.
//! Writers are the exception: they share one [live](crate::live) node, which moves on.
//!
//! **A folder's node stands for a folder at a path.** If another client moves the folder, requests on that node are stale,
//! and the kernel follows its path again.

use std::collections::hash_map::Entry;
use std::ffi::OsStr;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use fuser::{Errno, INodeNo};
use pactfs_types::op::{Kind, Stat};
use pactfs_types::{FsPath, InodeId, NAME_BYTES_MAX, PATH_BYTES_MAX, wire};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, RwLock, watch};

use crate::fault::{FuseError, Result};
use crate::lock_table::Locks;
use crate::state::{State, Verdict};
use crate::tenure::{Queueing, Tenure};

/// The most hard links remembered of one file.
const NAMES_MAX: usize = 8;
/// How long a node that a lookup has given to a writer waits for its open.
const PROMISE_TIME: Duration = Duration::from_secs(1);
const RESTLESS_TIME: Duration = Duration::from_secs(10);

pub struct Node {
    pub number: INodeNo,
    /// No other node gets that number while this or a copy lasts, since the door finds a node by its number.
    pub claim: Arc<()>,
    pub inode: InodeId,
    pub kind: Kind,
    pub shared: Arc<SharedInode>,
    /// Taken after the table's lock, and never with another node's.
    pub state: Mutex<State>,
    /// Keeps edits in the order in which the kernel sent them.
    pub order: tokio::sync::Mutex<()>,
    /// Held while the door makes the node grow, and by an open or a lock that may move it on.
    pub shifting: tokio::sync::Mutex<()>,
    /// Held while the door drops its pages after a refused write.
    pub purging: tokio::sync::Mutex<()>,
    /// A move holds a receiver for as long as the kernel may have the pages or size of the version before.
    pub reloading: watch::Sender<()>,
    /// Each visit that may give the kernel a size has a copy.
    pub sizing: Arc<()>,
    /// Each removal of a link holds a receiver until the kernel is known to have counted it.
    pub unlinking: watch::Sender<()>,
    /// Ends a commit that is under way, when its writes are given up.
    pub given_up: Notify,
    /// See [`paths`](crate::paths).
    pub moving: Arc<RwLock<()>>,
    /// The one seen last comes first.
    names: Mutex<Vec<Link>>,
}

/// What all versions of a file have in common.
#[derive(Default)]
pub struct SharedInode {
    /// Held to commit, and to compare a node's version with the cluster's.
    pub turn: tokio::sync::Mutex<()>,
    /// Held to take or return the lease.
    pub leasing: Arc<tokio::sync::Mutex<()>>,
    /// Whoever has just been given the lease holds a receiver until it has used that.
    pub securing: watch::Sender<()>,
    /// Held by a node that is about to be secured or edited, while it waits for the file's other nodes to give way.
    pub succession: tokio::sync::Mutex<()>,
    pub queueing: Mutex<Queueing>,
    pub tenure: Mutex<Option<Tenure>>,
    pub locks: Locks,
}

#[derive(Clone, PartialEq, Eq, Hash)]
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

/// A name that keeps its folder's node, so that renaming a folder changes only that.
#[derive(Clone)]
pub struct Link {
    pub folder: Arc<Node>,
    pub name: String,
}

impl Link {
    pub fn path(&self) -> Result<FsPath> {
        join(&self.folder.path()?, &self.name)
    }

    fn key(&self) -> Name {
        Name { folder: self.folder.number, name: self.name.clone() }
    }

    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.folder, &other.folder) && self.name == other.name
    }
}

impl Node {
    pub fn names(&self) -> Vec<Link> {
        self.names.lock().clone()
    }

    /// Where it was last seen. Stale if this mount has removed that.
    pub fn path(&self) -> Result<FsPath> {
        let (mut names, mut link) = (Vec::new(), self.names.lock().first().cloned());
        let mut top = self.number;
        // Names seen at different times could form a loop.
        while let Some(Link { folder, name }) = link.filter(|_| names.len() < PATH_BYTES_MAX) {
            names.push(name);
            (top, link) = (folder.number, folder.names.lock().first().cloned());
        }
        names.reverse();
        if top == INodeNo::ROOT { join(&FsPath::root(), &names.join("/")) } else { Err(FuseError::STALE) }
    }
}

/// A node lives until the kernel has forgotten it as often as it was told of it, and we have too.
#[derive(Default)]
pub struct Nodes {
    known: FxHashMap<INodeNo, (Arc<Node>, u64)>,
    by_inode: FxHashMap<InodeId, Vec<Arc<Node>>>,
    /// What the kernel was last told of each name.
    by_name: FxHashMap<Name, INodeNo>,
    replaced: FxHashMap<Name, Instant>,
    /// The numbers of files' nodes that were still in use when they were forgotten.
    claimed: FxHashMap<INodeNo, Weak<()>>,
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
        nodes.add(root, 0);
        nodes.keep(INodeNo::ROOT);
        nodes
    }

    pub fn get(&self, number: INodeNo) -> Result<Arc<Node>> {
        self.known.get(&number).map(|(node, _)| node.clone()).ok_or(FuseError::STALE)
    }

    pub fn at(&self, link: &Link) -> Option<Arc<Node>> {
        self.get(*self.by_name.get(&link.key())?).ok()
    }

    /// A file has a node for each of its versions.
    pub fn of_inode(&self, inode: InodeId) -> Vec<Arc<Node>> {
        self.by_inode.get(&inode).cloned().unwrap_or_default()
    }

    /// The node for a stat that was asked for at that tick. It counts as told to the kernel. `None` if we must ask again.
    pub fn remember(&mut self, link: &Link, stat: Stat, asked_at: u64) -> Option<Arc<Node>> {
        let mut found = None;
        for node in self.by_inode.get(&stat.inode).into_iter().flatten() {
            let mut state = node.state.lock();
            if state.is_retired || (stat.kind == Kind::Dir && !node.names.lock().iter().any(|own| own.is(link))) {
                continue;
            }
            match state.learn(&stat, asked_at) {
                Verdict::Current => (found, state.looked_up) = (Some(node.clone()), Instant::now()),
                Verdict::Unclear => return None,
                Verdict::Outdated => {}
            }
        }
        if stat.kind == Kind::Dir && self.at(link).is_some_and(|before| before.inode != stat.inode) {
            self.note_restless(link);
        }
        let node = found.unwrap_or_else(|| self.add(stat, asked_at));
        self.keep(node.number);
        self.add_name(&node, link.clone());
        Some(node)
    }

    /// The node that the file's writers share, if it has one.
    pub fn writers_node(&self, inode: InodeId) -> Option<Arc<Node>> {
        let nodes = self.by_inode.get(&inode)?.iter().filter(|node| node.takes_new_writers());
        nodes.max_by_key(|node| Some(node.state.lock()).map(|it| (it.is_secured, !it.is_retired))).cloned()
    }

    /// For a lookup by one who is about to write: gives the writers' node in place of the one that it has `found` for this stat.
    pub fn exchange_for_writers_node(&mut self, link: &Link, found: Arc<Node>, stat: Stat, asked_at: u64) -> Arc<Node> {
        for version in self.of_inode(found.inode).iter().filter(|it| it.number != found.number) {
            let state = &mut *version.state.lock();
            state.is_shunned |= !state.is_secured && state.is_kept_for_readers_from(&stat);
        }
        let mut node = self.writers_node(found.inode).unwrap_or_else(|| found.clone());
        if node.state.lock().shares_pages() {
            node.state.lock().is_retired = true;
            node = self.add(stat, asked_at);
        }
        node.state.lock().promised_until = Instant::now() + PROMISE_TIME;
        self.keep(node.number);
        self.add_name(&node, link.clone());
        self.forget(found.number, 1);
        node
    }

    /// As `remember`, but no other lookup will give this node.
    pub fn add_retired(&mut self, link: &Link, stat: Stat, asked_at: u64) -> Arc<Node> {
        let node = self.add(stat, asked_at);
        node.state.lock().is_retired = true;
        self.keep(node.number);
        node.names.lock().push(link.clone());
        node
    }

    /// Whether another client has lately replaced the folder of this name, or a second try has passed it. The kernel must then
    /// not keep the name, or a call would waste its first try on it, or be taken for the rest of that second try.
    pub fn is_restless(&self, node: &Node) -> bool {
        !self.replaced.is_empty() && node.names().iter().any(|link| self.replaced.contains_key(&link.key()))
    }

    pub fn note_restless(&mut self, link: &Link) {
        self.replaced.insert(link.key(), Instant::now());
    }

    pub fn forget_old_notes(&mut self) {
        self.replaced.retain(|_, at| at.elapsed() < RESTLESS_TIME);
        self.claimed.retain(|_, claim| claim.strong_count() > 0);
    }

    fn add(&mut self, stat: Stat, asked_at: u64) -> Arc<Node> {
        let mut candidates = (usual_number(stat.inode).0..).map(INodeNo);
        let is_claimed = |number: &INodeNo| self.claimed.get(number).is_some_and(|claim| claim.strong_count() > 0);
        let number = candidates
            .find(|number| !self.known.contains_key(number) && !is_claimed(number))
            .expect("numbers outlast memory");
        let others = self.by_inode.entry(stat.inode).or_default();
        let (order, shifting, purging, reloading, unlinking, names) = Default::default();
        let node = Arc::new(Node {
            number,
            claim: Arc::default(),
            sizing: Arc::default(),
            inode: stat.inode,
            kind: stat.kind,
            shared: others.first().map(|other| other.shared.clone()).unwrap_or_default(),
            state: State::new(stat, asked_at).into(),
            order,
            shifting,
            purging,
            reloading,
            unlinking,
            given_up: Notify::new(),
            moving: Arc::default(),
            names,
        });
        others.push(node.clone());
        self.known.insert(number, (node.clone(), 0));
        node
    }

    pub fn add_name(&mut self, node: &Node, link: Link) {
        self.by_name.insert(link.key(), node.number);
        let oldest = {
            let mut names = node.names.lock();
            names.retain(|other| !other.is(&link));
            names.insert(0, link);
            names.get(NAMES_MAX).cloned()
        };
        oldest.into_iter().for_each(|oldest| self.remove_name(node, &oldest));
    }

    pub fn remove_name(&mut self, node: &Node, link: &Link) {
        node.names.lock().retain(|other| !other.is(link));
        self.unindex(node.number, link);
    }

    fn unindex(&mut self, number: INodeNo, link: &Link) {
        if let Entry::Occupied(indexed) = self.by_name.entry(link.key())
            && *indexed.get() == number
        {
            indexed.remove();
        }
    }

    /// Keeps a node as one more lookup would.
    pub fn keep(&mut self, number: INodeNo) {
        self.known.entry(number).and_modify(|(_, lookups)| *lookups += 1);
    }

    pub fn forget(&mut self, number: INodeNo, lookups: u64) {
        let Entry::Occupied(mut known) = self.known.entry(number) else { return };
        known.get_mut().1 = known.get().1.saturating_sub(lookups);
        if known.get().1 > 0 || number == INodeNo::ROOT {
            return;
        }
        let (node, _) = known.remove();
        node.names().iter().for_each(|link| self.unindex(number, link));
        if let Entry::Occupied(mut others) = self.by_inode.entry(node.inode) {
            others.get_mut().retain(|other| other.number != number);
            if others.get().is_empty() {
                others.remove();
            }
        }
        if node.kind == Kind::File && (Arc::strong_count(&node) > 1 || Arc::strong_count(&node.claim) > 1) {
            self.claimed.insert(number, Arc::downgrade(&node.claim));
        }
    }
}

pub fn join(folder: &FsPath, relative: &str) -> Result<FsPath> {
    folder.join(relative).map_err(|_| FuseError(Errno::ENAMETOOLONG))
}

#[cfg(test)]
mod tests {
    use pactfs_types::TxnId;

    use super::*;
    use crate::state::bare_stat;

    /// A late visit of the door once wrote one version's growth into the node of a later one.
    #[test]
    fn a_forgotten_nodes_number_is_not_given_again_while_the_door_may_visit_it() {
        let mut nodes = Nodes::new(bare_stat(InodeId::ROOT, Kind::Dir, 0, 0));
        let link = Link { folder: nodes.get(INodeNo::ROOT).unwrap(), name: "f".into() };
        let stat = bare_stat(InodeId { txn: TxnId::default(), index: 2 }, Kind::File, 0, 0);
        let mut look_up_and_forget = || {
            let node = nodes.remember(&link, stat.clone(), 0).unwrap();
            nodes.forget(node.number, 1);
            node
        };
        let visited = look_up_and_forget();
        let (number, visit) = (visited.number, visited.claim.clone());
        drop(visited);
        assert_ne!(look_up_and_forget().number, number);
        drop(visit);
        assert_eq!(look_up_and_forget().number, number);
    }
}
