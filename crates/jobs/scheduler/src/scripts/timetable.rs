//! A worker's timetable: by when each of its scripts must have ended, and so by when it will have room for another.
//!
//! Times are milliseconds since 1970, so that a new scheduler works out the same ones.

use std::time::Duration;

use pactfs_job_api::scripts::ScriptId;
use pactfs_job_api::{Counted, Resources};

/// The end of a script that has no time limit.
pub(crate) const NEVER_MS: u64 = u64::MAX;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Room {
    pub resources: Resources,
    pub counted: Counted,
}

/// The last to end comes first.
#[derive(Default)]
pub(crate) struct Timetable(Vec<Booking>);

struct Booking {
    end_ms: u64,
    script: ScriptId,
    room: Room,
}

/// When a worker will have the room that is wanted.
pub(crate) struct Opening {
    /// It is 0 if no script need end.
    pub at_ms: u64,
    /// What it will have beyond that.
    pub spare: Room,
}

impl Room {
    pub fn new(resources: Resources, counted: &Counted) -> Self {
        Self { resources, counted: counted.clone() }
    }

    pub fn holds(&self, resources: Resources, counted: &Counted) -> bool {
        self.resources.holds(resources) && self.counted.holds(counted)
    }

    pub fn less(mut self, other: &Self) -> Self {
        self.resources = self.resources - other.resources;
        self.counted -= &other.counted;
        self
    }
}

impl Timetable {
    /// From scripts, each with its end and its room.
    pub fn of(scripts: impl Iterator<Item = (ScriptId, u64, Room)>) -> Self {
        let mut bookings = Vec::from_iter(scripts.map(|(script, end_ms, room)| Booking { end_ms, script, room }));
        bookings.sort_by_key(|it| std::cmp::Reverse(it.end_ms));
        Self(bookings)
    }

    pub fn book(&mut self, script: ScriptId, end_ms: u64, room: Room) {
        self.strike_off(script);
        self.0.insert(self.0.partition_point(|it| it.end_ms >= end_ms), Booking { end_ms, script, room });
    }

    pub fn strike_off(&mut self, script: ScriptId) {
        self.0.retain(|it| it.script != script);
    }

    pub fn last_end_ms(&self) -> u64 {
        self.0.first().map_or(0, |it| it.end_ms)
    }

    /// What is left of `room` without what the scripts hold.
    pub fn taken_from(&self, room: Room) -> Room {
        self.0.iter().fold(room, |left, it| left.less(&it.room))
    }

    /// If every script runs up to its limit.
    pub fn opening(&self, capacity: Room, wanted: &Room) -> Opening {
        opening_beside(&self.0, capacity, wanted)
    }

    /// If those that have no limit end at once.
    pub fn earliest_opening_ms(&self, capacity: Room, wanted: &Room) -> u64 {
        opening_beside(&self.0[self.0.partition_point(|it| it.end_ms == NEVER_MS)..], capacity, wanted).at_ms
    }
}

/// Keeps the bookings that end last for as long as they leave what is wanted. The next is the one to wait for.
fn opening_beside(bookings: &[Booking], capacity: Room, wanted: &Room) -> Opening {
    let mut spare = capacity.less(wanted);
    for Booking { end_ms, room, .. } in bookings {
        if !spare.holds(room.resources, &room.counted) {
            return Opening { at_ms: *end_ms, spare };
        }
        spare = spare.less(room);
    }
    Opening { at_ms: 0, spare }
}

pub(crate) fn end_ms(start_ms: u64, limit: Option<Duration>) -> u64 {
    limit.and_then(|limit| start_ms.checked_add(limit.as_millis().try_into().ok()?)).unwrap_or(NEVER_MS)
}
