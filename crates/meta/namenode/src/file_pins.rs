//! File pins: the versions that open files keep, and the watches on them. [`pactfs_types::file_pins`] has the protocol.
//!
//! They are hazard pointers for MVCC garbage collection. A superseded row of file F is kept if a pin of F has a position
//! within that row's life. Rows of other files are not kept, so a forgotten reader holds up nobody's clean-up.
//!
//! Safety rests on two orders:
//!
//! - A file pin is added only while a [whole pin](crate::pins) of its position is held, and pruning looks at whole pins before
//!   it looks here. So one of the two looks sees it.
//! - A new coordinator's inheritance is that whole pin for the file pins of earlier reigns. A client restores all of its
//!   pins before it sends the renewal that gives up its share of the inheritance.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use pactfs_namespace::{Key, ReadView};
use pactfs_store::{Store, Superseded};
use pactfs_types::file_pins::{PIN_PAGE_MAX, PinClaim};
use pactfs_types::{Error, InodeId, Position, SessionId, User};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::pins::{Pin, PruneRange};

pub(crate) struct FilePins {
    store: Store,
    table: Mutex<Table>,
    /// Read by the sequencer, which must not wait for the table.
    is_in_use: AtomicBool,
    /// The inodes that decided batches have changed, each with the last such batch, until their watchers have been told.
    changes: Mutex<BTreeMap<InodeId, Position>>,
    pub has_changes: Notify,
}

#[derive(Default)]
struct Table {
    pins: BTreeMap<(InodeId, Position, SessionId, u64), PinState>,
    sessions: BTreeMap<SessionId, SessionPins>,
    pins_by_user: BTreeMap<String, usize>,
    /// The versions that released pins were keeping.
    freed: Vec<PruneRange>,
}

struct PinState {
    is_watching: bool,
    /// The versions that pruning has left for its sake. Most pins never keep any, and their release costs no sweep.
    kept: Option<PruneRange>,
}

struct SessionPins {
    user: Arc<User>,
    pins: BTreeSet<(u64, InodeId, Position)>,
    serial: u64,
    settled_below: u64,
    /// The pins whose files have changed, until the client says that it has heard.
    changed: BTreeSet<u64>,
    has_news: Arc<Notify>,
}

impl SessionPins {
    fn tell(&mut self, number: u64) {
        self.changed.insert(number);
        self.has_news.notify_waiters();
    }
}

/// The keys of the pins of `file` at these positions.
fn keys(file: InodeId, positions: Range<Position>) -> Range<(InodeId, Position, SessionId, u64)> {
    (file, positions.start, SessionId(0), 0)..(file, positions.end, SessionId(0), 0)
}

fn keys_that_see(version: &Superseded) -> Option<Range<(InodeId, Position, SessionId, u64)>> {
    Key::from_bytes(&version.key).open_file().map(|file| keys(file, version.from..version.until))
}

impl Table {
    fn session(&mut self, id: SessionId, user: &Arc<User>) -> &mut SessionPins {
        self.sessions.entry(id).or_insert_with(|| SessionPins {
            user: user.clone(),
            pins: BTreeSet::new(),
            serial: 0,
            settled_below: 0,
            changed: BTreeSet::new(),
            has_news: Arc::default(),
        })
    }

    fn insert(&mut self, PinClaim { session, number, file, position }: PinClaim, user: &Arc<User>) {
        if self.session(session, user).pins.insert((number, file, position)) {
            self.pins.insert((file, position, session, number), PinState { is_watching: true, kept: None });
            *self.pins_by_user.entry(user.name.clone()).or_default() += 1;
        }
    }

    fn release(&mut self, id: SessionId, number: u64) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        session.changed.remove(&number);
        let lowest = (number, InodeId::default(), Position(0));
        while let Some(&(_, file, position)) = session.pins.range(lowest..).next().filter(|pin| pin.0 == number) {
            session.pins.remove(&(number, file, position));
            self.freed.extend(self.pins.remove(&(file, position, id, number)).and_then(|pin| pin.kept));
            *self.pins_by_user.get_mut(&session.user.name).expect("a pin is counted") -= 1;
        }
    }

    fn check_room(&self, user: &User, pins_max: usize) -> Result<(), Error> {
        if self.pins_by_user.get(&user.name).is_some_and(|&pins| pins >= pins_max) {
            let name = &user.name;
            return Err(Error::no_space(format!("{name} has {pins_max} files open, the most allowed; close some")));
        }
        Ok(())
    }
}

impl FilePins {
    pub fn new(store: Store) -> Arc<Self> {
        let (table, is_in_use, changes, has_changes) = Default::default();
        Arc::new(Self { store, table, is_in_use, changes, has_changes })
    }

    /// Adds a pin that has just been opened. `whole` is a whole pin of its position.
    pub fn open(&self, pin: PinClaim, user: &Arc<User>, whole: &Pin, pins_max: usize) -> Result<(), Error> {
        assert!(whole.position() == pin.position && !whole.is_narrow());
        {
            let mut table = self.table.lock();
            table.check_room(user, pins_max)?;
            if pin.number < table.session(pin.session, user).settled_below {
                return Err(Error::invalid("nobody waits for this file to be opened any more"));
            }
            table.insert(pin, user);
        }
        self.begin_watching([pin]);
        Ok(())
    }

    /// Adds the pins of an earlier reign, each with a whole pin of its position, and releases others. A late copy does nothing.
    pub fn update(
        &self,
        (id, user): (SessionId, &Arc<User>),
        (serial, settled_below): (u64, u64),
        restored: &[(PinClaim, Pin)],
        released: &[u64],
        pins_max: usize,
    ) -> Result<(), Error> {
        {
            let mut table = self.table.lock();
            let session = table.session(id, user);
            if serial < session.serial {
                return Ok(());
            }
            (session.serial, session.settled_below) = (serial, session.settled_below.max(settled_below));
            released.iter().for_each(|&number| table.release(id, number));
            // The user may have opened as many again since the failover, and must lose none of the earlier ones.
            if !restored.is_empty() {
                table.check_room(user, pins_max.saturating_mul(2))?;
            }
            restored.iter().for_each(|&(pin, _)| table.insert(pin, user));
        }
        self.begin_watching(restored.iter().map(|&(pin, _)| pin));
        Ok(())
    }

    /// Catches up on the batches that were decided before these pins were in the table.
    fn begin_watching(&self, pins: impl IntoIterator<Item = PinClaim>) {
        self.is_in_use.store(true, Ordering::SeqCst);
        let view = ReadView::newest(&self.store);
        for PinClaim { session, number, file, position } in pins {
            if view.has_changed_since(file, position) {
                let table = &mut *self.table.lock();
                if let Some(pin) = table.pins.get_mut(&(file, position, session, number)) {
                    pin.is_watching = false;
                    table.sessions.get_mut(&session).expect("a pin has a session").tell(number);
                }
            }
        }
    }

    pub fn holds(&self, PinClaim { session, number, file, position }: PinClaim) -> bool {
        self.table.lock().pins.contains_key(&(file, position, session, number))
    }

    /// Call this once the store has applied the batch at `position`.
    pub fn note_changes(&self, position: Position, inodes: impl Iterator<Item = InodeId>) {
        if self.is_in_use.load(Ordering::SeqCst) {
            self.changes.lock().extend(inodes.map(|inode| (inode, position)));
            self.has_changes.notify_one();
        }
    }

    pub fn tell_watchers(&self) {
        let changes = Vec::from_iter(std::mem::take(&mut *self.changes.lock()));
        for page in changes.chunks(PIN_PAGE_MAX) {
            let table = &mut *self.table.lock();
            for &(file, position) in page {
                for (&(.., session, number), pin) in table.pins.range_mut(keys(file, Position(0)..position)) {
                    if std::mem::take(&mut pin.is_watching) {
                        table.sessions.get_mut(&session).expect("a pin has a session").tell(number);
                    }
                }
            }
        }
    }

    /// Waits until some of the session's pins have news, which is none if the session has ended.
    pub async fn changed(&self, id: SessionId, user: &Arc<User>, heard: &[u64]) -> Vec<u64> {
        let has_news = {
            let mut table = self.table.lock();
            let session = table.session(id, user);
            heard.iter().for_each(|number| _ = session.changed.remove(number));
            session.has_news.clone()
        };
        loop {
            let news = has_news.notified();
            let page = |session: &SessionPins| Vec::from_iter(session.changed.iter().copied().take(PIN_PAGE_MAX));
            let changed = self.table.lock().sessions.get(&id).map(page);
            match changed {
                Some(changed) if changed.is_empty() => news.await,
                changed => return changed.unwrap_or_default(),
            }
        }
    }

    pub fn sessions(&self) -> Vec<SessionId> {
        self.table.lock().sessions.keys().copied().collect()
    }

    /// Releases a page of the pins of a session that has ended. Returns whether any are left.
    pub fn end_session(&self, id: SessionId) -> bool {
        let mut table = self.table.lock();
        let pins = table.sessions.get(&id).into_iter().flat_map(|session| &session.pins);
        let numbers = Vec::from_iter(pins.map(|&(number, ..)| number).take(PIN_PAGE_MAX));
        numbers.into_iter().for_each(|number| table.release(id, number));
        match table.sessions.entry(id) {
            Entry::Occupied(session) if session.get().pins.is_empty() => session.remove().has_news.notify_waiters(),
            Entry::Occupied(_) => return true,
            Entry::Vacant(_) => {}
        }
        false
    }

    /// Leaves in `versions` those that no file pin can see. Call this after the same question to the whole pins.
    pub fn retain_unseen(&self, versions: &mut Vec<Superseded>) {
        let pins = &mut self.table.lock().pins;
        if pins.is_empty() {
            return;
        }
        versions.retain(|version| {
            let Some((_, pin)) = keys_that_see(version).and_then(|keys| pins.range_mut(keys).next()) else {
                return true;
            };
            let (after, through) = (Position(version.until.0 - 1), version.until);
            let kept = pin.kept.get_or_insert(PruneRange { after, through });
            *kept = PruneRange { after: kept.after.min(after), through: kept.through.max(through) };
            false
        });
    }

    /// The versions that pins released since the last call were keeping, in ranges that do not overlap.
    pub fn take_freed(&self) -> Vec<PruneRange> {
        let mut freed = std::mem::take(&mut self.table.lock().freed);
        freed.sort_unstable_by_key(|range| range.after);
        freed.dedup_by(|next, last| {
            let joins = next.after <= last.through;
            if joins {
                last.through = last.through.max(next.through);
            }
            joins
        });
        freed
    }

    /// The users whose pins keep this version, each with the position of one such pin.
    pub fn keepers(&self, version: &Superseded) -> BTreeMap<String, Position> {
        let (table, mut keepers) = (self.table.lock(), BTreeMap::new());
        for (&(_, position, session, _), _) in keys_that_see(version).into_iter().flat_map(|it| table.pins.range(it)) {
            let user = &table.sessions[&session].user.name;
            if !keepers.contains_key(user) {
                keepers.insert(user.clone(), position);
            }
        }
        keepers
    }
}
