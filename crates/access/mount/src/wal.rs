//! SQLite's WAL mode, which one mount at a time may use on a database.
//!
//! Its connections share an index by mapping the file `NAME-shm`, and read that without a lock, so they must share pages. Each
//! holds a lock on one byte of it for as long as it is connected. The first of a mount gets that lock only if no other mount has
//! it. SQLite locks neither the log nor, again, the database, so that lock brings those up to date too.

use std::ops::Range;
use std::sync::Arc;

use fuser::Errno;

use crate::fault::{FuseError, Result};
use crate::nodes::{Link, Node};
use crate::reloading::Obstacle;
use crate::tree::Tree;

/// SQLite calls it the dead man's switch.
const CONNECTED_BYTE: Range<u64> = 128..129;

/// The database to which a lock of this range connects, if it is such a lock.
pub fn database_of(node: &Node, range: &Range<u64>) -> Option<Link> {
    let Link { folder, name } = (*range == CONNECTED_BYTE).then(|| node.names())?.into_iter().next()?;
    Some(Link { folder, name: name.strip_suffix("-shm")?.to_owned() })
}

impl Tree {
    /// The process has opened both while another mount may have been writing them.
    pub async fn catch_up_database(self: &Arc<Self>, database: &Link, process: u32) -> Result<()> {
        for link in [database.clone(), Link { name: format!("{}-wal", database.name), ..database.clone() }] {
            let Some(node) = self.nodes.lock().at(&link) else { continue };
            let reader = self.versions_of(&node).iter().find_map(|version| {
                version.state.lock().files.iter().find(|file| file.is_reader_in(process)).map(|file| file.handle)
            });
            let Some(file) = reader.and_then(|handle| self.file(handle).ok()) else { continue };
            let owners = node.shared.locks.table.lock().fcntl_owners(process);
            match self.catch_up(&file, Some(process), &owners, false).await? {
                Some(Obstacle::Reader(_)) => return Err(FuseError(Errno::EAGAIN)),
                Some(Obstacle::Locks(..)) => return Err(FuseError::STALE),
                None => {}
            }
        }
        Ok(())
    }
}
