//! Where one append ends and the next begins.
//!
//! The kernel splits a `write` into requests, and does not mark the last. An append must be whole or absent, so between two of
//! its requests no layer is sealed, and none of them but the first is refused. A call has ended if an `FSYNC` comes, or a write
//! of another thread's, or if the kernel's count of its thread's calls has risen. Reading that count costs a little, so we watch
//! it only while a layer is full, or there is no room.

use std::ops::Range;

use crate::layer::{LAYER_BYTES_MAX, Layer};
use crate::state::{AppendingCall, State};

impl State {
    pub fn is_watching_calls(&self) -> bool {
        self.call.is_some() || self.open.as_ref().is_some_and(Layer::is_full)
    }

    /// For a request that is about to append `range`. `number` is what `writes_made_by` gives. Returns whether the request is
    /// known to be its call's first.
    pub fn watch_call(&mut self, thread: u32, number: Option<u64>, range: Range<u64>) -> bool {
        let before = self.call.take().filter(|call| call.end == range.start).zip(number);
        let begins = !self.may_be_within_append()
            || thread != self.last_writer
            || before.is_some_and(|(call, number)| call.number != number);
        self.call = match before.filter(|_| !begins) {
            Some((call, _)) => Some(AppendingCall { end: range.end, ..call }),
            None => {
                number.map(|number| AppendingCall { number, start: range.start, end: range.end, is_excused: false })
            }
        };
        begins
    }

    /// A single append that is longer than a layer is not kept whole.
    pub fn is_call_too_long(&self) -> bool {
        self.call.is_some_and(|call| call.end - call.start > LAYER_BYTES_MAX as u64)
    }
}
