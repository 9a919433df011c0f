//! The nodes that the kernel knows, and the owners and modes by which it keeps accounts apart.
//!
//! The kernel answers most lookups from its cache, so it must check permissions itself. A view's top is closed to all but
//! its account. Below that the account seems to own everything, and the cluster decides what it may read. A file that
//! everybody may use seems to be ours instead, so that all accounts can share its node, unless the view is to own all.
//!
//! No number is used twice. So a view's own nodes are dropped when it ends, whether or not the kernel has forgotten them.

use std::path::PathBuf;
use std::sync::Arc;

use fuser::{FileAttr, FileType, INodeNo};
use nix::unistd::{Gid, Uid};
use pactfs_types::acl::Acls;
use pactfs_types::op::{Kind, Stat};
use pactfs_types::{FsPath, InodeId, TxnId};
use rustc_hash::FxHashMap;

use super::shared_file::SharedFile;
use super::view::{FoundPath, SnapshotView};
use crate::attributes::{OwnerIds, bare_folder};
use crate::fault::{FuseError, Result};

/// Programs size their buffers by it, and so fetch at least this much wherever they seek.
const PREFERRED_READ_BYTES: u32 = 128 << 10;

#[derive(Clone)]
pub enum NodeBody {
    Folder(Arc<SnapshotView>, FsPath),
    Link(Arc<SnapshotView>, FsPath, Box<Stat>),
    File(Arc<SharedFile>),
}

/// All that the views which share a node must agree on.
#[derive(Clone, PartialEq, Eq, Hash)]
enum NodeIdentity {
    Shared {
        /// The last transaction that changed a file's bytes tells what they are.
        content: (InodeId, TxnId),
        owner: u32,
        mode: u16,
        mtime_ns: i64,
        ctime_ns: i64,
        links: u32,
        version: Option<String>,
        name: Option<FsPath>,
    },
    Own {
        top: PathBuf,
        path: FsPath,
    },
}

struct Node {
    identity: NodeIdentity,
    attributes: FileAttr,
    body: NodeBody,
    lookups: u64,
}

#[derive(Default)]
pub struct ViewNodes {
    nodes: FxHashMap<INodeNo, Node>,
    numbers: FxHashMap<NodeIdentity, INodeNo>,
    /// By their tops.
    own_nodes: FxHashMap<PathBuf, Vec<INodeNo>>,
    numbers_used: u64,
}

impl ViewNodes {
    pub fn new_number(&mut self) -> INodeNo {
        self.numbers_used += 1;
        INodeNo(INodeNo::ROOT.0 + self.numbers_used)
    }

    pub fn add_top(&mut self, number: INodeNo, view: &Arc<SnapshotView>) {
        let attributes = FileAttr { uid: view.account, ..bare_folder(number, 0o500) };
        let identity = NodeIdentity::Own { top: view.top.clone(), path: FsPath::root() };
        // The kernel never forgets it that often.
        let top =
            Node { identity, attributes, body: NodeBody::Folder(view.clone(), FsPath::root()), lookups: u64::MAX };
        self.nodes.insert(number, top);
        self.own_nodes.insert(view.top.clone(), vec![number]);
    }

    pub fn top(&self, name: &str) -> Option<FileAttr> {
        let node = self.nodes.get(&INodeNo(name.parse().ok()?))?;
        matches!(&node.body, NodeBody::Folder(_, path) if path.is_root()).then_some(node.attributes)
    }

    pub fn remove_view(&mut self, view: &SnapshotView) {
        self.own_nodes.remove(&view.top).into_iter().flatten().for_each(|number| self.remove(number));
    }

    /// Counts one more time that the kernel is told of what a view has found.
    pub fn remember(
        &mut self,
        view: &Arc<SnapshotView>,
        path: FsPath,
        FoundPath { stat, may_read, .. }: FoundPath,
    ) -> Result<(FileAttr, NodeBody)> {
        // It shows no group and no ACL, so `cp -p` could give the middle digit to anybody. An overlay's copy keeps the group.
        let mode = if view.owns_all { stat.plain_mode() } else { stat.permissions().mode_of_copy(None, &Acls::NONE) };
        let is_public = mode & 0o004 != 0 && (stat.mode & 0o111 == 0 || mode & 0o101 == 0o101);
        let content = may_read.then_some((stat.inode, stat.changed_by));
        let uid =
            if is_public && content.is_some() && !view.owns_all { Uid::effective().as_raw() } else { view.account };
        let perm = match stat.kind {
            Kind::File if content.is_none() => mode & !0o700,
            Kind::File if stat.mode & 0o111 == 0 => mode | 0o400,
            Kind::File | Kind::Dir | Kind::Symlink | Kind::Fifo | Kind::Socket => mode | 0o500,
        };
        let identity = match content {
            Some(content) => {
                let version = view.owns_all.then(|| stat.version());
                // An overlay copies each name of a file apart, and must not take them for one.
                let name = (view.owns_all && stat.links != 1).then(|| path.clone());
                let Stat { mtime_ns, ctime_ns, links, .. } = stat;
                NodeIdentity::Shared { content, owner: uid, mode: perm, mtime_ns, ctime_ns, links, version, name }
            }
            None => NodeIdentity::Own { top: view.top.clone(), path: path.clone() },
        };
        let number = self.numbers.get(&identity).copied().unwrap_or_else(|| self.new_number());
        let own_nodes = self.own_nodes.get_mut(&view.top).ok_or(FuseError::STALE)?;
        let node = self.nodes.entry(number).or_insert_with(|| {
            own_nodes.extend(content.is_none().then_some(number));
            self.numbers.insert(identity.clone(), number);
            // A task's account is its group too.
            let gid = if uid == Uid::effective().as_raw() { Gid::effective().as_raw() } else { uid };
            let blksize = PREFERRED_READ_BYTES;
            let mut attributes = FileAttr { uid, gid, perm, blksize, ..OwnerIds::blank().attributes(number, &stat) };
            if view.owns_all && stat.kind == Kind::File {
                // An overlay does not mark its copy of a file that has several names.
                attributes.nlink = 1;
            }
            let body = match attributes.kind {
                FileType::Directory => NodeBody::Folder(view.clone(), path),
                FileType::Symlink => NodeBody::Link(view.clone(), path, Box::new(stat)),
                _ => NodeBody::File(Arc::new(SharedFile::new(&stat, content.is_some()))),
            };
            Node { identity, attributes, body, lookups: 0 }
        });
        node.lookups += 1;
        Ok((node.attributes, node.body.clone()))
    }

    pub fn forget(&mut self, number: INodeNo, lookups: u64) {
        if let Some(node) = self.nodes.get_mut(&number) {
            node.lookups = node.lookups.saturating_sub(lookups);
            if node.lookups == 0 {
                self.remove(number);
            }
        }
    }

    fn remove(&mut self, number: INodeNo) {
        if let Some(node) = self.nodes.remove(&number) {
            self.numbers.remove(&node.identity);
        }
    }

    pub fn attributes(&self, number: INodeNo) -> Result<FileAttr> {
        match number {
            INodeNo::ROOT => Ok(bare_folder(number, 0o555)),
            _ => self.nodes.get(&number).map(|node| node.attributes).ok_or(FuseError::STALE),
        }
    }

    /// Their names and values. By a file's version a task can tell whether the file has changed since its snapshot. An overlay
    /// and `mv` keep the attribute, so it also tells where a file or folder came from.
    ///
    /// Only a view that owns all has any. The others share a version's node whatever its snapshot.
    pub fn extended_attributes(&self, number: INodeNo) -> Vec<(&'static str, String)> {
        match self.nodes.get(&number).map(|node| (&node.identity, &node.body)) {
            Some((NodeIdentity::Shared { version: Some(version), name, .. }, _)) => {
                // `cp -a` onto a file replaces only the attributes that its source has, so this one may outlast that.
                let by_links = if name.is_some() { "user.pactfs.linked" } else { "user.pactfs.alone" };
                vec![("user.pactfs.version", version.clone()), (by_links, version.clone())]
            }
            Some((_, NodeBody::Folder(view, path))) if view.owns_all => vec![("user.pactfs.path", path.to_string())],
            _ => Vec::new(),
        }
    }

    pub fn body(&self, number: INodeNo) -> Result<NodeBody> {
        self.nodes.get(&number).map(|node| node.body.clone()).ok_or(FuseError::STALE)
    }
}
