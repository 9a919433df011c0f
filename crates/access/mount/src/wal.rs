//! SQLite's WAL mode, which one mount at a time may use on a database.
//!
//! Its connections share an index by mapping the file `NAME-shm`, and read that, the log and the database without locking them.
//! So they must share the pages of all three. Each holds a lock on one byte of the index for as long as it is connected. The
//! first of a mount gets that lock only if no other mount has it, and it brings the log and the database up to date too.
//!
//! SQLite ignores the result of its unlocks in this mode, and may be set to sync nothing. It expects a full disk to fail a `write`.
//! So a commit frame is written through, and the log is not emptied, begun again or removed until the database has committed.
//! The latter goes for a rollback journal too, which must also commit before the pages that it can restore.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use fuser::Errno;

use crate::fault::{FuseError, Result};
use crate::moving::{Occasion, SQLITE_LOCK_BYTES};
use crate::nodes::{Link, Node};
use crate::open_file::OpenFile;
use crate::tree::Tree;

/// SQLite calls it the dead man's switch.
pub const CONNECTED_BYTE: u64 = 128;
const FIRST_LOCK_BYTE: u64 = 120;
/// A frame is written as its header and then its page. The second word of a header is zero unless the frame ends a transaction.
const FRAME_HEADER_BYTES: usize = 24;
/// The kernel may pass one `write` on in parts, which it cuts at multiples of this.
const CUT_BYTES: u64 = 4096;
const LOG: &str = "-wal";
const JOURNAL: &str = "-journal";

/// The database whose index this node is, if SQLite would lock that range of it.
pub fn database_of(node: &Node, range: &Range<u64>) -> Option<Link> {
    let is_sqlites = range.start >= FIRST_LOCK_BYTE && range.end <= CONNECTED_BYTE + 1;
    let Link { folder, name } = is_sqlites.then(|| node.names())?.into_iter().next()?;
    Some(Link { folder, name: name.strip_suffix("-shm")?.to_owned() })
}

impl Node {
    fn is_locked_by_sqlite(&self) -> bool {
        self.relied_on().iter().any(|(_, range)| SQLITE_LOCK_BYTES.contains(&range.start))
    }
}

impl Tree {
    /// The nodes that are locked, and open for writing, of the database whose log or journal has this name.
    fn database_of_log(&self, log: &Link, ending: &str) -> Vec<Arc<Node>> {
        let Some(name) = log.name.strip_suffix(ending).filter(|_| !self.is_transaction) else { return Vec::new() };
        let mut files = self.writers_by(&Link { folder: log.folder.clone(), name: name.to_owned() });
        files.retain(|it| it.node.is_locked_by_sqlite() && it.node.state.lock().stat.links > 0);
        files.iter().map(|it| it.node.clone()).collect()
    }

    fn writers_by(&self, name: &Link) -> Vec<Arc<OpenFile>> {
        self.open_files.lock().values().filter(|it| it.access.write && it.was_opened_as(name)).cloned().collect()
    }

    /// Call this before a file is opened for writing. A new connection must share the log's pages with the old ones, even if a
    /// lack of room has cost it writes. So that node moves back to what has committed. Its old descriptors can write no more.
    pub async fn revive_log(self: &Arc<Self>, opened: &Node) {
        if opened.names().first().is_none_or(|log| self.database_of_log(log, LOG).is_empty()) {
            return;
        }
        for node in self.versions_of(opened) {
            let _shifting = node.shifting.lock().await;
            let writer = {
                let state = &mut *node.state.lock();
                let Some(fault @ FuseError(Errno::EDQUOT | Errno::ENOSPC)) = state.loss else { continue };
                state.files.iter_mut().filter(|it| it.access.write).for_each(|it| it.loss = Some(fault));
                state.files.iter().find(|it| it.access.write).map(|it| it.handle)
            };
            if let Some(Ok(writer)) = writer.map(|handle| self.file(handle)) {
                self.losses.outlive(&node);
                drop(
                    self.move_on(&writer, self.door.hold(&node, self.timeout).await.ok(), Occasion::Lock, false).await,
                );
                node.reloading.closed().await;
            }
        }
    }

    /// Call this before a file loses its first bytes or its name.
    pub async fn commit_checkpoint(self: &Arc<Self>, log: &Link) -> Result<()> {
        for database in [LOG, JOURNAL].map(|ending| self.database_of_log(log, ending)).concat() {
            database.state.lock().seal();
            self.commit(&database).await?;
        }
        Ok(())
    }

    /// Call this before any layer commits.
    pub async fn commit_journal(self: &Arc<Self>, node: &Node) -> Result<()> {
        if self.is_transaction || !node.is_locked_by_sqlite() {
            return Ok(());
        }
        let journals = node.names().into_iter().map(|it| Link { name: it.name + JOURNAL, ..it });
        let journal = journals.flat_map(|it| self.writers_by(&it)).max_by_key(|it| it.handle.0);
        let Some(journal) = journal.filter(|it| !it.appends && !it.node.is_locked_by_sqlite()) else { return Ok(()) };
        journal.node.state.lock().seal();
        let Err(fault) = Box::pin(self.commit(&journal.node)).await else { return Ok(()) };
        let is_lost = journal.node.state.lock().loss.is_some();
        Err(if is_lost { self.lose_to(node, fault) } else { self.set_back(node, fault) })
    }

    /// Call this after each write has been taken.
    pub async fn commit_if_last_frame(self: &Arc<Self>, file: &OpenFile, offset: u64, data: &[u8]) -> Result<()> {
        let [may_follow_a_cut, may_be_cut] =
            [offset, offset + data.len() as u64].map(|it| it.is_multiple_of(CUT_BYTES));
        let is_header = match data.len() {
            FRAME_HEADER_BYTES => data[4..8] != [0; 4],
            // A part of a header is taken for the last frame's.
            bytes => bytes < FRAME_HEADER_BYTES && (may_follow_a_cut || may_be_cut),
        };
        let is_page = file.has_begun_last_frame.load(Ordering::Relaxed);
        file.has_begun_last_frame.store(is_header || (is_page && may_be_cut), Ordering::Relaxed);
        // A header can be written again after its page, with a new checksum.
        if (is_header || is_page) && file.opened_as.as_ref().is_some_and(|it| !self.database_of_log(it, LOG).is_empty())
        {
            file.node.state.lock().seal();
            // The kernel will keep the old size if this fails, so the node is of no more use.
            self.commit(&file.node).await.inspect_err(|&fault| self.lose(&file.node, fault))?;
        }
        Ok(())
    }

    /// For a lock on the `index`, by which the process `connects` or else begins a transaction. It may have opened the other
    /// files while another mount was writing them.
    pub async fn admit_to_database(
        self: &Arc<Self>,
        database: &Link,
        index: &Node,
        process: u32,
        connects: bool,
    ) -> Result<()> {
        // As it has if its connections have lost their locks.
        index.state.lock().check_no_loss()?;
        let connected = index.shared.locks.table.lock().processes_at(CONNECTED_BYTE);
        for ending in ["", "-wal", "-shm"] {
            let link = Link { name: format!("{}{ending}", database.name), ..database.clone() };
            let mut files =
                Vec::from_iter(self.open_files.lock().values().filter(|it| it.was_opened_as(&link)).cloned());
            files.retain(|file| connected.iter().any(|&other| file.is_reader_in(other)));
            let own = files.iter().filter(|file| file.is_reader_in(process)).max_by_key(|file| file.handle.0);
            let Some(own) = &own.cloned() else { continue };
            // The others are of a database that had this name before.
            files.retain(|file| file.node.inode == own.node.inode);
            let is_apart = files.iter().any(|other| other.node.number != own.node.number);
            if connects && !is_apart {
                let owners = own.node.shared.locks.table.lock().fcntl_owners(process);
                if self.catch_up(own, Some(process), &owners, false).await?.is_some() {
                    return Err(FuseError::STALE);
                }
            }
            // One that is connected already must not fail for another that is just being refused.
            let is_split =
                files.iter().any(|other| other.is_reader_in(process) && other.node.number != own.node.number);
            if is_split || (connects && (is_apart || own.node.state.lock().stat.links == 0)) {
                tracing::warn!(
                    "process {process} has an outdated {} open, and must connect to that database again",
                    link.name
                );
                return Err(FuseError::STALE);
            }
        }
        Ok(())
    }
}
