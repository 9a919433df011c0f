//! Opening a small file, and describing an open one, from the machine's cache of leased folders.
//!
//! The file's bytes take the place of a pin. In all else it is an ordinary open file, with a handle of its user's. If it
//! stays open, it is pinned after all, together with the others that have, so that it can [follow](crate::following) appends.
//! While a program keeps opening such files, as one does that loads its libraries, their pins wait for as long as the cache shows
//! them unchanged.

use std::sync::Arc;

use pactfs_client::CachedFile;
use pactfs_types::op::Stat;

use crate::base::Base;
use crate::fault::Result;
use crate::nodes::Node;
use crate::state::State;
use crate::tenants::{Grip, Tenant};
use crate::tree::Tree;

impl State {
    pub fn is_only_in_memory(&self) -> bool {
        self.base.as_ref().is_some_and(|base| base.whole.is_some() && !base.is_pinned())
    }
}

impl Tree {
    /// For a node that is only in memory. The folder's lease stands in for the pin's watch.
    pub async fn pin_if_changed(self: Arc<Self>, node: Arc<Node>) {
        let Some(base) = node.state.lock().base.clone() else { return };
        let cached = self.stat_from_memory(&base.tenant, &node).await;
        if !matches!(cached, Ok(Some(stat)) if stat.file_version() == base.stat.file_version()) {
            self.look_again_if_due(&node);
        }
    }

    /// For reading. It gives nothing unless the node is the file's newest version, and this mount is not writing that.
    pub async fn open_from_memory(&self, tenant: &Arc<Tenant>, node: &Node) -> Result<Option<(Grip, Base)>> {
        let (Some(path), asked_at) = (node.path().ok().filter(|_| !is_written(node)), self.tick()) else {
            return Ok(None);
        };
        let file = tenant.files.open_cached(&path).await?.filter(|file| file.stat.inode == node.inode);
        let Some(CachedFile { stat, handle, bytes }) = file else { return Ok(None) };
        self.openings.note();
        let state = &mut *node.state.lock();
        state.learn(&stat, asked_at);
        let grip = Grip { tenant: tenant.clone(), path: handle };
        Ok(state.is_version_of(&stat).then(|| (grip.clone(), Base::in_memory(&grip, stat, bytes))))
    }

    /// The file's newest stat, if it still has the name by which we know it.
    pub async fn stat_from_memory(&self, tenant: &Tenant, node: &Node) -> Result<Option<Stat>> {
        let Some(path) = node.path().ok().filter(|_| !is_written(node)) else { return Ok(None) };
        let found = tenant.files.cached_stat(&path).await?.and_then(|found| found.ok());
        Ok(found.map(|(stat, _)| stat).filter(|stat| stat.inode == node.inode))
    }
}

fn is_written(node: &Node) -> bool {
    let state = node.state.lock();
    state.has_writers() || state.has_layers()
}
