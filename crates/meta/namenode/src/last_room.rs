//! Fair sharing by dynamic thresholds, as switches share a buffer: the first part of the [reserve](crate::disk_reserve), from
//! which each user may take only a fraction of what is left.
//!
//! Whoever fills the namenodes goes on into this room, and is stopped with most of it untouched. Others then go on.
//! No quota need be set, and nobody has to be found guilty.
//!
//! Commits are charged more than they take, and some rows are freed again. So the accounts are cut down to what the disks show,
//! the smallest first: a user who only rewrites gets their share back, and that gives nothing back to one who has filled them.
//! They are kept in memory, so each namenode that becomes the coordinator starts afresh, with the room that is then left.

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_host::Instant;

/// For each byte that a user has taken, so many must be left. Until it is flushed, a row can count four times what it was charged.
const LEFT_PER_TAKEN: i64 = 8;
/// By then every member should have flushed a change, and been measured.
const SETTLING_TIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct LastRoom {
    taken: BTreeMap<String, i64>,
    last_taken_at: BTreeMap<String, Instant>,
}

impl LastRoom {
    pub fn admits(&self, user: &str, bytes: i64, left_bytes: i64) -> bool {
        (self.taken.get(user).unwrap_or(&0) + bytes) * LEFT_PER_TAKEN <= left_bytes - bytes
    }

    /// Whether another has taken more than `user` then would have, and so lately that it may yet prove to be less.
    pub fn is_outdone(&self, user: &str, bytes: i64, now: Instant) -> bool {
        let own = self.taken.get(user).unwrap_or(&0) + bytes;
        self.taken.iter().any(|(other, &taken)| taken > own && now < self.last_taken_at[other] + SETTLING_TIME)
    }

    pub fn take(&mut self, user: &str, bytes: i64, now: Instant) {
        *self.taken.entry(user.to_owned()).or_default() += bytes;
        self.last_taken_at.insert(user.to_owned(), now);
    }

    /// No more than `used_bytes` of it is in use.
    pub fn settle(&mut self, mut used_bytes: i64) {
        let mut accounts = Vec::from_iter(self.taken.values_mut());
        accounts.sort_by_key(|taken| -**taken);
        for taken in accounts {
            *taken = used_bytes.min(*taken);
            used_bytes -= *taken;
        }
        self.taken.retain(|_, taken| *taken > 0);
        self.last_taken_at.retain(|user, _| self.taken.contains_key(user));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_users_rewrites_are_never_stopped_and_win_nothing_back_for_one_who_fills() {
        let (mut room, mut used) = (LastRoom::default(), 0);
        for _ in 0..1000 {
            if room.admits("eve", 40, 900 - used) {
                room.take("eve", 40, Instant::default());
                used += 10;
            }
            room.settle(used);
            if used > 20 {
                assert!(room.admits("bob", 20, 900 - used));
                room.take("bob", 20, Instant::default());
                room.settle(used);
            }
        }
        assert!((60..=100).contains(&used), "{used}");
    }

    #[test]
    fn nobody_waits_for_what_another_took_long_ago() {
        let (mut room, then) = (LastRoom::default(), Instant::default());
        room.take("eve", 1000, then);
        assert!(room.is_outdone("bob", 20, then + SETTLING_TIME / 2));
        room.take("bob", 20, then + SETTLING_TIME);
        assert!(!room.is_outdone("bob", 20, then + SETTLING_TIME));
    }
}
