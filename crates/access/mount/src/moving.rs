//! Moving a node on to the newest version, whatever has become of its bytes and size.
//!
//! The node changes at once. The kernel then *sheds* what it has of the earlier version: first the pages, which it would pad with
//! zeros, and then the size. A store to one of those pages would undo another client's write, so it is refused.
//!
//! No move changes what a lock guards, since that lock's owner relies on what it has read. The check of the version at its
//! commit is then all that keeps it from undoing the write of a client that ignores locks, as transactions do. A lock on some of
//! the file's bytes guards those.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::watch;

use crate::base::Base;
use crate::door::{DOOR_TIME_MAX, Errand, Held};
use crate::fault::{FuseError, Result};
use crate::lock_table::Owner;
use crate::nodes::Node;
use crate::open_file::OpenFile;
use crate::processes::{inspect, may_be_seeking};
use crate::read_ahead::ReadSource;
use crate::state::State;
use crate::tree::{Tree, describe};

/// How often stores may come between a node's last commit and its move.
const TRIES_MAX: usize = 4;
/// How long a new size waits for the kernel's lock. A seek has that, and is itself waiting for the size.
const SEEK_TIME: Duration = Duration::from_millis(50);
/// A longer range is taken to have changed.
const COMPARED_BYTES_MAX: u64 = 64 << 20;
/// SQLite locks these bytes for the whole database, however long that is.
pub const SQLITE_LOCK_BYTES: Range<u64> = 1 << 30..(1 << 30) + 512;

/// Why a node is to be brought up to date.
#[derive(Clone, Copy, PartialEq)]
pub enum Occasion {
    /// Unless it `may_move`, an outdated node is left to its readers.
    Open {
        may_move: bool,
    },
    Read,
    Stat,
    Append,
    Edit,
    /// Or a rewrite by the same mount. Its readers come along with either.
    Lock,
}

impl Occasion {
    pub fn has_kernels_lock(self) -> bool {
        matches!(self, Self::Append | Self::Edit)
    }
}

pub enum Moved {
    Done(Option<Shedding>),
    /// These owners' locks guard what would change.
    HeldBack(Vec<Owner>),
}

/// The kernel begins to shed when this is dropped, and the node's `reloading` closes when it has finished.
///
/// An edit keeps this until it has been taken. The kernel has put its bytes in a page already, and would read that again without them.
pub struct Shedding {
    tree: Arc<Tree>,
    node: Arc<Node>,
    /// The node's count of them.
    moves: u64,
    reloading: watch::Receiver<()>,
    held: Option<Held>,
}

impl Drop for Shedding {
    fn drop(&mut self) {
        let (tree, node, moves) = (self.tree.clone(), self.node.clone(), self.moves);
        let (reloading, held) = (self.reloading.clone(), self.held.take());
        tokio::spawn(async move {
            if let Err(error) = tree.shed(&node, moves, held).await {
                tracing::warn!("cannot bring {} up to date: {error}", describe(&node));
                tree.lose(&node, FuseError::IO);
            }
            drop(reloading);
        });
    }
}

/// While it lasts a thread is among a node's [`State::size_askers`].
pub struct AskingSize<'a>(&'a Node, u32);

impl<'a> AskingSize<'a> {
    pub fn begin(node: &'a Node, thread: u32) -> Self {
        node.state.lock().size_askers.push(thread);
        Self(node, thread)
    }
}

impl Drop for AskingSize<'_> {
    fn drop(&mut self) {
        let askers = &mut self.0.state.lock().size_askers;
        _ = askers.iter().position(|&it| it == self.1).map(|place| askers.swap_remove(place));
    }
}

impl State {
    /// The kernel picks an append's offset, and copies any write into its pages, before it asks us.
    pub fn needs_kernels_lock_to_move(&self) -> bool {
        self.files.iter().any(|it| it.access.write && (it.appends || self.pages.are_cached))
    }

    pub fn has_outdated_pages_to_show(&self) -> bool {
        self.pages.fresh.is_some() && self.reader().is_some()
    }
}

impl Node {
    fn is_being_sized(&self) -> bool {
        Arc::strong_count(&self.sizing) > 1
    }

    async fn await_sizing(&self, time: Duration) {
        let began = Instant::now();
        while self.is_being_sized() && began.elapsed() < time {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    pub fn relied_on(&self) -> Vec<(Owner, Range<u64>)> {
        let files = Vec::from_iter(self.state.lock().files.iter().map(|file| file.handle));
        self.shared.locks.table.lock().relied_on(&files)
    }

    /// The owners whose locks guard something in which `newest` differs.
    pub async fn owners_disturbed_by(&self, newest: &Base) -> Result<Vec<Owner>> {
        let own = {
            let state = self.state.lock();
            let reads_alike = state.reader().is_none() || state.is_continued_by(&newest.stat);
            if reads_alike && !state.files.iter().any(|file| file.writes_in_place() && file.takes_locks) {
                return Ok(Vec::new());
            }
            state.base.clone().filter(|base| state.reader().is_some() && state.is_version_of(&base.stat))
        };
        let mut disturbed = Vec::new();
        for (owner, range) in self.relied_on() {
            let is_of_bytes = |_: &&Arc<Base>| {
                range.end - range.start <= COMPARED_BYTES_MAX && !SQLITE_LOCK_BYTES.contains(&range.start)
            };
            match own.as_ref().filter(is_of_bytes) {
                Some(own) if own.read(range.clone()).await? == newest.read(range).await? => {}
                _ => disturbed.push(owner),
            }
        }
        Ok(disturbed)
    }
}

impl Tree {
    /// Commits what the node has, which loses any writes in place, and makes it the newest version. It is then secured if we
    /// have the lease.
    pub async fn move_on(
        self: &Arc<Self>,
        file: &OpenFile,
        held: Option<Held>,
        occasion: Occasion,
        has_lease: bool,
    ) -> Result<Moved> {
        let (node, is_lost) = (&file.node, file.node.state.lock().loss.is_some());
        if node.state.lock().shares_pages() {
            return Err(FuseError::STALE);
        }
        for _ in 0..TRIES_MAX {
            if !is_lost {
                {
                    let state = &mut *node.state.lock();
                    if state.may_be_within_append() {
                        return Err(FuseError::STALE);
                    }
                    state.seal();
                }
                self.commit(node).await?;
            }
            node.await_sizing(if occasion == Occasion::Read { SEEK_TIME } else { DOOR_TIME_MAX }).await;
            let turn = node.shared.turn.lock().await;
            let (reader, end) = Some(node.state.lock()).map(|it| (it.reader(), it.stat.size)).expect("it is there");
            let newest = self.pin(reader.as_ref().unwrap_or(&file.grip)).await?;
            let has_changed = !node.state.lock().is_version_of(&newest.stat);
            let disturbed = if has_changed { node.owners_disturbed_by(&newest).await? } else { Vec::new() };
            if !disturbed.is_empty() {
                return Ok(Moved::HeldBack(disturbed));
            }
            let mut state = node.state.lock();
            // A growth can be overtaken while the door waits for the kernel's lock, which a seek may have.
            let is_growing = state.shifting_to.is_some() && (state.is_being_resized || state.has_writers());
            if state.is_secured {
                return Ok(Moved::Done(None));
            } else if is_growing || (state.loss.is_some() && !is_lost) {
                return Err(FuseError::STALE);
            } else if (state.has_layers() && !is_lost) || (node.is_being_sized() && !occasion.has_kernels_lock()) {
                // Such a visit would clear the new version's bytes beyond the old one's end.
                continue;
            }
            let must_move = matches!(occasion, Occasion::Lock | Occasion::Open { .. });
            if !must_move && state.is_kept_for_readers_from(&newest.stat) {
                // Its readers keep their version until it is written to, and then get an error.
                if occasion.has_kernels_lock() {
                    state.break_off();
                }
                if occasion != Occasion::Edit {
                    return Err(FuseError::STALE);
                }
            }
            if has_changed {
                state.note_what_files_miss(&newest.stat, occasion);
            }
            let (has_pages, size) = (state.pages.are_cached, newest.size());
            state.move_to(newest, self.tick());
            state.is_secured = has_lease;
            state.note_used();
            state.pages.fresh = has_pages.then(Default::default);
            state.told_size = Some(state.told_size.unwrap_or(end)).filter(|&told| told < size);
            state.is_shedding |= has_pages || size != end;
            state.has_grown |= size > end;
            state.is_retired |= state.is_shedding;
            let shedding = state.is_shedding.then(|| Shedding {
                tree: self.clone(),
                node: node.clone(),
                moves: state.moves,
                reloading: node.reloading.subscribe(),
                held,
            });
            drop(state);
            self.make_current(node);
            drop(turn);
            return Ok(Moved::Done(shedding));
        }
        Err(FuseError::STALE)
    }

    /// It stops if the node makes another move.
    async fn shed(&self, node: &Node, moves: u64, mut held: Option<Held>) -> std::io::Result<()> {
        // The count of displaced appends at which the kernel had the size. If one has come since, more of its call may follow.
        let (mut has_waited, mut sized_at) = (held.is_some(), None);
        loop {
            let (has_old_pages, displaced, has_writers) = {
                let state = &mut *node.state.lock();
                if state.moves != moves {
                    return Ok(());
                } else if state.pages.fresh.is_none() && sized_at == Some(state.displaced_appends) {
                    (state.is_shedding, state.has_grown) = (false, false);
                    break;
                }
                (state.pages.fresh.is_some(), state.displaced_appends, state.has_writers())
            };
            if has_old_pages {
                self.door.visit(node, Errand::Purge).await?;
                let state = &mut *node.state.lock();
                if (state.moves, state.displaced_appends) == (moves, displaced) {
                    state.pages.are_read = state.pages.fresh.take().is_some_and(|fresh| !fresh.is_empty());
                    state.pages.are_cached = state.pages.are_read || state.edited_at > state.moved_at;
                }
                sized_at = None;
            } else if has_writers && !std::mem::replace(&mut has_waited, true) {
                // The kernel clears what lies beyond a new size, which a write may have just put there.
                held = self.hold_unless_a_seek_does(node).await;
            } else {
                node.state.lock().told_size = None;
                self.await_kernels_size(node, false).await?;
                sized_at = Some(displaced);
            }
        }
        node.await_sizing(self.timeout).await;
        drop(held);
        self.make_current(node);
        Ok(())
    }

    /// An append that has chosen its offset, and then finds the size larger, is copied over bytes that readers can see.
    /// So beside those two only a seek ends the wait for the kernel's lock, and no clock does.
    async fn hold_unless_a_seek_does(&self, node: &Node) -> Option<Held> {
        let began = Instant::now();
        let may_do_without = async {
            loop {
                tokio::time::sleep(SEEK_TIME).await;
                let (askers, shows_appends) = {
                    let state = node.state.lock();
                    (state.size_askers.clone(), state.reader().is_some() && state.files.iter().any(|it| it.appends))
                };
                // A write may be waiting for a page whose `READ` waits for the size.
                let is_overdue = !shows_appends && began.elapsed() > 2 * DOOR_TIME_MAX;
                if is_overdue || inspect(move || askers.into_iter().any(may_be_seeking)).await == Some(true) {
                    return;
                }
            }
        };
        tokio::select! {
            held = self.door.hold(node, self.timeout / 4) => held.ok(),
            () = may_do_without => None,
        }
    }
}
