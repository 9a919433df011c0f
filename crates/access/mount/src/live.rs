//! One live node for a file's writers.
//!
//! All who open a file for writing on one mount share one node. It is *secured* once it has been found to be the newest version
//! under the file's [lease](crate::leases), and takes edits in place only then. If another client has written in between, it
//! [moves on](crate::moving) first. So writers on several mounts take turns, and each sees what the last has written.
//!
//! A node is *live* while a descriptor that has never asked for a lock can write it in place. It then also needs the lease for its
//! [pages](crate::pages). Descriptors that take locks are brought up to date by those, or else all the readers of one SQLite file
//! would fight over its lease.
//!
//! A node that is only appended to needs no lease, unless it has readers. The kernel *shows* those each append at once, so no other
//! client's may come first. Their reads take no lease, and the node follows others' appends but never their rewrites.
//!
//! A live node, and one that shows appends, has either the lease or a [watch](crate::following).
//!
//! A second node gets writers only if the first cannot move on, as when a lock guards its bytes. The two then take turns as two
//! mounts do. A transaction's nodes never move, since its commands are refused while a file is open for writing.
//!
//! Locks are taken in this order: a node's `shifting`, the kernel's lock on it, and the file's `succession` and `turn`.

use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, FileHandle};
use pactfs_types::op::Stat;
use pactfs_types::open_files::Guard;
use tokio::sync::MutexGuard;
use tokio::time::sleep;

use crate::fault::{FuseError, Result};
use crate::leases::Leased;
use crate::moving::{Moved, Occasion, Shedding};
use crate::nodes::Node;
use crate::open_file::OpenFile;
use crate::opener::Opener;
use crate::state::State;
use crate::stats::{last_stat, stat_op};
use crate::tree::{Tree, describe};

/// How long a read or a stat waits for the kernel's lock before it moves its node without that.
const KERNELS_LOCK_TIME: Duration = Duration::from_millis(250);
const LOOK_GAP: Duration = Duration::from_millis(1);

/// Keep it until the edit has been taken.
#[derive(Default)]
pub struct Secured {
    /// False if another client has both the lease and a lock, or the lease is denied.
    pub is_secured: bool,
    pub shedding: Option<Shedding>,
    _leased: Option<Leased>,
}

impl Opener {
    pub fn keeps_node_live(&self) -> bool {
        self.writes_in_place() && !self.takes_locks && self.loss.is_none()
    }
}

impl State {
    /// An open file that makes it live.
    pub fn live_writer(&self) -> Option<FileHandle> {
        let writer = self.files.iter().rfind(|it| it.keeps_node_live());
        writer.filter(|_| self.loss.is_none() && !self.is_private).map(|it| it.handle)
    }

    pub fn is_live(&self) -> bool {
        self.live_writer().is_some()
    }

    pub fn is_live_with_lease(&self) -> bool {
        self.is_live() && self.is_secured
    }

    pub fn is_live_without_lease(&self) -> bool {
        self.is_live() && !self.is_secured
    }

    pub fn has_plain_readers(&self) -> bool {
        self.files.iter().any(|it| !it.access.write)
    }

    /// An open file that makes it live, or whose appends its readers are shown.
    pub fn leasing_writer(&self) -> Option<FileHandle> {
        let is_shown = self.has_plain_readers() && !self.is_broken_off && self.loss.is_none() && !self.is_private;
        let appender = self.files.iter().rfind(|it| is_shown && it.access.write && it.appends && it.loss.is_none());
        self.live_writer().or(appender.map(|it| it.handle))
    }

    pub fn shows_appends(&self) -> bool {
        !self.is_live() && self.leasing_writer().is_some()
    }

    /// Whether it may not move on to `newest`, which has rewritten what its readers have.
    pub fn is_kept_for_readers_from(&self, newest: &Stat) -> bool {
        self.shows_appends() && !self.is_version_of(newest) && !self.is_continued_by(newest)
    }

    /// A commit in doubt may be what has changed the file, and the next one will tell.
    fn is_newest(&self, newest: &Stat) -> bool {
        let is_readable = self.base.is_some() || self.reader().is_none();
        let is_version = self.is_version_of(newest) || (self.doubt == Some(newest.changed_by) && !self.is_diverged);
        is_version && is_readable && self.withdrawn.is_empty()
    }
}

impl Node {
    /// Whether the file's next writer is to share it.
    pub fn takes_new_writers(&self) -> bool {
        let is_current = {
            let state = self.state.lock();
            let has_writers = state.has_writers() || state.is_dirty() || state.is_promised();
            if !has_writers || state.loss.is_some() || state.is_private || state.is_shunned {
                return false;
            }
            state.is_secured || !state.is_retired
        };
        is_current || self.relied_on().is_empty()
    }
}

impl Tree {
    /// An open or a read does not wait for the lease if another client has also locked the file.
    /// Their program will most likely ask for a lock before it writes, and must be able to find out that it cannot have one.
    pub async fn secure(self: &Arc<Self>, file: &OpenFile, occasion: Occasion) -> Result<Secured> {
        let node = &file.node;
        {
            let state = &mut *node.state.lock();
            state.note_used();
            if state.is_secured || state.is_private {
                return Ok(Secured { is_secured: true, ..Secured::default() });
            } else if occasion == Occasion::Edit {
                // Our caller has the kernel's lock, for which those who want these appends committed would wait.
                state.seal();
            }
        }
        let leased = match &file.grip.tenant.client {
            Some(client) => self.take_lease(client, file, occasion.has_kernels_lock()).await?,
            None => Some(self.set_guard(file, Guard::InPlace).await?),
        };
        let shedding = self.make_newest(file, occasion, leased.is_some()).await?;
        Ok(Secured { is_secured: leased.is_some(), shedding, _leased: leased })
    }

    /// Moves a node on if it is outdated. With the lease it is then secured.
    pub async fn make_newest(
        self: &Arc<Self>,
        file: &OpenFile,
        occasion: Occasion,
        has_lease: bool,
    ) -> Result<Option<Shedding>> {
        let (node, is_edit) = (&file.node, occasion == Occasion::Edit);
        let (mut held, mut has_waited) = (None, occasion.has_kernels_lock());
        loop {
            let _succession = match has_lease {
                true => self.succeed_other_nodes(node, None, |state| state.is_secured).await?,
                false => None,
            };
            let is_secured = node.state.lock().is_secured;
            if is_secured || self.confirm_newest(file, has_lease).await? {
                return Ok(None);
            }
            let needs_kernels_lock = {
                let state = &mut *node.state.lock();
                state.is_retired = true;
                // A program that takes locks relies on what it has read, until its next lock.
                let relies = is_edit && state.files.iter().any(|it| it.handle == file.handle && it.takes_locks);
                if self.is_transaction || relies || occasion == (Occasion::Open { may_move: false }) {
                    return Err(FuseError::STALE);
                }
                state.check_no_loss()?;
                state.needs_kernels_lock_to_move()
            };
            if needs_kernels_lock && !has_waited {
                drop(_succession);
                // A seek has that lock while it asks for the size, and so has a `write` that waits for a page.
                let time = if matches!(occasion, Occasion::Open { .. }) { self.timeout } else { KERNELS_LOCK_TIME };
                (held, has_waited) = (self.door.hold(node, time).await.ok(), true);
                continue;
            }
            return match self.move_on(file, held, occasion, has_lease).await? {
                Moved::Done(shedding) => Ok(shedding),
                Moved::HeldBack(_) => Err(FuseError::STALE),
            };
        }
    }

    /// Returns whether the node is the newest version. If so it is secured, provided that we have the lease.
    async fn confirm_newest(&self, file: &OpenFile, has_lease: bool) -> Result<bool> {
        let (node, grip) = (&file.node, &file.grip);
        let _turn = node.shared.turn.lock().await;
        let answers = grip.tenant.files.run(vec![stat_op(&grip.path)]).await;
        let newest = last_stat(answers.map_err(FuseError::of_known_file)?)?;
        {
            let state = &mut *node.state.lock();
            if !state.is_newest(&newest) {
                return Ok(false);
            } else if has_lease {
                if state.shifting_to.is_some() || state.loss.is_some() {
                    return Err(FuseError::STALE);
                }
                state.is_secured = true;
                state.note_used();
            }
        }
        self.make_current(node);
        Ok(true)
    }

    /// For a node that is the newest version. Lookups give it from now on, unless they give one that is in use for writing or
    /// under a lock, whose pages later programs may have to share.
    pub fn make_current(&self, node: &Node) {
        let nodes = self.nodes.lock();
        let versions = nodes.of_inode(node.inode);
        let is_in_use = |other: &Arc<Node>| {
            let is_relied_on = !other.relied_on().is_empty();
            let state = other.state.lock();
            other.number != node.number && !state.is_retired && (state.has_writers() || is_relied_on)
        };
        let (is_secured, is_fit) = {
            let state = node.state.lock();
            (state.is_secured, !state.is_diverged && !state.is_private && !state.is_shunned && !state.is_shedding)
        };
        if is_fit && (is_secured || !versions.iter().any(is_in_use)) {
            versions.iter().for_each(|version| version.state.lock().is_retired = version.number != node.number);
        }
    }

    /// Edits through one mount keep their order, so a node is secured, or begins a layer, only once the file's other nodes have
    /// given way and committed. `thread` is one that is known to be in no write to those.
    ///
    /// Gives `None` as soon as the node `has_begun`, since another may then be waiting for the kernel's lock that our caller has.
    pub async fn succeed_other_nodes<'n>(
        self: &Arc<Self>,
        node: &'n Node,
        thread: Option<u32>,
        has_begun: impl Fn(&State) -> bool,
    ) -> Result<Option<MutexGuard<'n, ()>>> {
        let begins = async {
            while !has_begun(&node.state.lock()) {
                sleep(LOOK_GAP).await;
            }
        };
        let succeeds = async {
            let succession = node.shared.succession.lock().await;
            for other in self.versions_of(node).into_iter().filter(|other| other.number != node.number) {
                if Some(other.state.lock()).is_some_and(|it| it.is_secured || it.is_dirty()) {
                    let (tree, due) = (self.clone(), other.clone());
                    let vacated = tokio::spawn(async move { tree.vacate(&due, thread, State::is_dirty).await });
                    if let Err(fault) = vacated.await.unwrap_or(Err(FuseError::IO))
                        && Some(other.state.lock()).is_some_and(|it| it.is_secured || it.is_dirty())
                    {
                        return Err(fault);
                    }
                }
            }
            Ok(succession)
        };
        tokio::select! {
            biased;
            () = begins => Ok(None),
            succession = succeeds => succession.map(Some),
        }
    }

    /// Has a node give way, and commits its layers if they are `due`.
    pub async fn vacate(
        self: &Arc<Self>,
        node: &Arc<Node>,
        thread: Option<u32>,
        due: fn(&State) -> bool,
    ) -> Result<()> {
        if let Err(error) = self.unsecure(node).await {
            let state = &mut *node.state.lock();
            if state.is_secured && state.may_have_stores() {
                tracing::warn!("cannot collect the stores to {}: {error}", describe(node));
                return Err(FuseError(Errno::EBUSY));
            }
            state.is_secured = false;
        }
        if !due(&node.state.lock()) {
            return Ok(());
        }
        let is_sealed = self.await_seal(node, thread, self.timeout).await;
        self.commit(node).await.and(if is_sealed { Ok(()) } else { Err(FuseError(Errno::EBUSY)) })
    }

    /// Takes its stores into layers, and leaves a live node no page.
    async fn unsecure(&self, node: &Node) -> std::io::Result<()> {
        {
            let state = &mut *node.state.lock();
            state.is_secured &= state.has_writers();
        }
        let is_unsecured = async {
            while node.state.lock().is_secured {
                sleep(LOOK_GAP).await;
            }
        };
        // Its edits are taken to the last, so the kernel's lock comes free. Once it is unsecured they wait, and keep that.
        let _held = tokio::select! {
            biased;
            () = is_unsecured => return Ok(()),
            held = self.door.hold(node, self.timeout) => held?,
        };
        let mut emptied = None;
        loop {
            {
                let state = &mut *node.state.lock();
                if !state.is_live() || !state.pages.are_cached || emptied.is_some() {
                    state.seal();
                    state.is_secured = false;
                    return Ok(());
                }
            }
            emptied = Some(self.drop_pages(node).await?);
        }
    }

    /// For a question about the size of a live node that `newest` shows to be outdated. A program is about to write by the answer.
    pub async fn catch_up_for_stat(self: &Arc<Self>, node: &Arc<Node>, newest: &Stat) {
        let writer = {
            let state = node.state.lock();
            let is_behind = !state.is_secured && !state.is_newest(newest) && !state.is_kept_for_readers_from(newest);
            state.leasing_writer().filter(|_| !self.is_transaction && is_behind)
        };
        if let Some(writer) = writer.and_then(|handle| self.file(handle).ok()) {
            _ = self.make_newest(&writer, Occasion::Stat, false).await;
        }
    }
}
