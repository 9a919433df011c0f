//! The bookkeeping of named snapshots: counting and limiting them, as commits make and delete them and as they expire.

use pactfs_types::op::NamedSnapshot;
use pactfs_types::{Error, Result};

use crate::rows::key::{Key, Table};
use crate::rows::named_pin_key;
use crate::rows::view::decode;
use crate::rows::{InodeActivity, NAMED_PINS, add};
use crate::sequencer::Draft;
use crate::transaction::Transaction;

/// The list of them is one answer, and every pin slows pruning.
pub(crate) const NAMED_PINS_MAX: u64 = 20_000;
/// Users cannot take the rest, since every job needs one.
const USERS_NAMED_PINS_MAX: u64 = NAMED_PINS_MAX * 3 / 4;
/// Beyond so many, a user may have only one part in [`SHARES`] of the room that is left, so that nobody takes everybody's.
const UNSHARED_NAMED_PINS_MAX: u64 = NAMED_PINS_MAX / 2;
const SHARES: u64 = 8;

#[derive(Default)]
pub(crate) struct PinChanges {
    pub made: Vec<NamedSnapshot>,
    /// Those that are replaced too.
    deleted: Vec<NamedSnapshot>,
}

impl PinChanges {
    fn growth(&self) -> i64 {
        self.made.len() as i64 - self.deleted.len() as i64
    }
}

impl Draft {
    /// What committing `transaction` would do to the named snapshots, if there is room for that.
    pub(crate) fn pin_changes(&self, transaction: &Transaction) -> Result<PinChanges> {
        let mut changes = PinChanges::default();
        for (key, pin) in transaction.writes.rows.rows.range(Key::new(Table::NamedPin).all()) {
            changes.made.extend(pin.as_deref().map(decode::<NamedSnapshot>));
            changes.deleted.extend(self.view().get::<NamedSnapshot>(key));
        }
        if transaction.is_beyond_limits || changes.growth() <= 0 {
            return Ok(changes);
        }
        let (user, all) = (transaction.user(), add(self.counters.named_pins, changes.growth()));
        let most = if user.superuser { NAMED_PINS_MAX } else { USERS_NAMED_PINS_MAX };
        if all > most {
            return Err(Error::no_space(format!("there are {most} named snapshots already; delete some")));
        }
        let own = self.named_snapshots.by_owner.get(&user.name).copied().unwrap_or(0);
        if !user.superuser && all > UNSHARED_NAMED_PINS_MAX && own + changes.growth() as u64 > (most - all) / SHARES + 1
        {
            let (name, all) = (&user.name, self.counters.named_pins);
            return Err(Error::no_space(format!(
                "there are {all} named snapshots already, and {name} has {own} of them; delete some"
            )));
        }
        Ok(changes)
    }

    /// Call this once the rows have been written.
    pub(crate) fn note_pin_changes(&mut self, changes: PinChanges) {
        self.counters.named_pins = add(self.counters.named_pins, changes.growth());
        self.changed_named_pins.extend(changes.made.iter().chain(&changes.deleted).map(|pin| pin.name.clone()));
        changes.deleted.into_iter().for_each(|pin| self.note_snapshot_deleted(pin));
        changes.made.into_iter().for_each(|pin| self.named_snapshots.add(pin));
    }

    /// Deletes a snapshot without a transaction, as when its time is up, unless another has taken its name. Says whether it did.
    pub fn expire_snapshot(&mut self, pin: NamedSnapshot) -> bool {
        let is_there = self.view().named_pin(&pin.name).as_ref() == Some(&pin);
        if is_there {
            self.remove(named_pin_key(&pin.name));
            self.note_own_change(&pin.name);
            self.note_pin_changes(PinChanges { made: Vec::new(), deleted: vec![pin] });
        }
        is_there
    }

    /// Has a snapshot that exists expire at this time instead.
    pub fn shorten_snapshot(&mut self, pin: NamedSnapshot, expires_ms: u64) {
        self.set_in_force(named_pin_key(&pin.name), &NamedSnapshot { expires_ms: Some(expires_ms), ..pin.clone() });
        self.note_own_change(&pin.name);
    }

    /// Gives a backup's snapshot the time of its rows, which were read before it was made.
    pub fn backdate_snapshot(&mut self, name: &str, created_ms: u64) {
        if let Some(pin) = self.view().named_pin(name) {
            self.set_in_force(named_pin_key(name), &NamedSnapshot { created_ms, ..pin });
        }
    }

    /// Makes a snapshot without a transaction, under a name that is free.
    pub(crate) fn add_snapshot(&mut self, pin: NamedSnapshot) {
        self.set_in_force(named_pin_key(&pin.name), &pin);
        self.note_own_change(&pin.name);
        self.note_pin_changes(PinChanges { made: vec![pin], deleted: Vec::new() });
    }

    fn note_own_change(&mut self, name: &str) {
        self.write_activity(NAMED_PINS, &InodeActivity { changed: self.position(), ..InodeActivity::default() });
        self.authors.forget(&named_pin_key(name));
    }
}
