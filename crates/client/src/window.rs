//! Congestion control for uploads: a window of bytes in flight, which follows the delay.
//!
//! A datanode can refuse a block only after it has crossed the network, and long queues there make copies late, which are
//! then sent to spares or repaired. So past overload the excess waits here instead, where it costs nothing. As in TCP,
//! the window doubles with each round while the delay is low, then creeps up, and halves when the delay is too high.

use std::time::Duration;

use pactfs_host::Host;
use pactfs_types::datanode::PART_BYTES;
use parking_lot::Mutex;
use tokio::sync::Notify;

const PART: u64 = PART_BYTES as u64;
const BYTES_AT_FIRST: u64 = 8 * PART;
const BYTES_MAX: u64 = 256 * PART;
/// For a part to reach two disks. It is well short of the time after which a datanode is taken to be stuck.
const DELAY_TARGET: Duration = Duration::from_millis(400);

pub struct Window {
    state: Mutex<State>,
    /// Held by the block that is next, so that they go in order.
    next: tokio::sync::Mutex<()>,
    opened: Notify,
}

struct State {
    bytes: u64,
    bytes_in_flight: u64,
    landings: u64,
}

/// A block's share of the window.
pub struct Flight<'a> {
    window: &'a Window,
    bytes: u64,
}

impl Window {
    pub fn new() -> Self {
        let state = Mutex::new(State { bytes: BYTES_AT_FIRST, bytes_in_flight: 0, landings: 0 });
        Self { state, next: Default::default(), opened: Notify::new() }
    }

    /// Resolves when no block has landed for `time`.
    pub async fn stands_still(&self, host: &Host, time: Duration) {
        loop {
            let before = self.state.lock().landings;
            host.sleep(time).await;
            if self.state.lock().landings == before {
                return;
            }
        }
    }

    /// Waits until there is room for any bytes at all, so one block may always go.
    pub async fn enter(&self, bytes: u64) -> Flight<'_> {
        let _next = self.next.lock().await;
        loop {
            {
                let mut state = self.state.lock();
                if state.bytes_in_flight < state.bytes {
                    state.bytes_in_flight += bytes;
                    return Flight { window: self, bytes };
                }
            }
            self.opened.notified().await;
        }
    }
}

impl Flight<'_> {
    /// The block is safe, and each of its parts took about this long.
    pub fn land(self, delay: Duration) {
        let mut state = self.window.state.lock();
        let bytes = if delay > DELAY_TARGET {
            state.bytes.saturating_sub(self.bytes / 2)
        } else if 2 * state.bytes_in_flight < state.bytes {
            // Nothing is known of a window that is not used.
            state.bytes
        } else if delay > DELAY_TARGET / 2 {
            state.bytes + self.bytes * PART / state.bytes.max(self.bytes) / 2
        } else {
            state.bytes + self.bytes
        };
        state.landings += 1;
        state.bytes = bytes.clamp(PART / 2, BYTES_MAX);
    }
}

impl Drop for Flight<'_> {
    fn drop(&mut self) {
        self.window.state.lock().bytes_in_flight -= self.bytes;
        self.window.opened.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use futures::FutureExt;

    use super::*;

    /// How many blocks are in flight in the end, if each delays all by so long.
    fn settle(window: &Window, each_ms: u32) -> usize {
        let mut flights = VecDeque::new();
        for _ in 0..2000 {
            flights.extend(std::iter::from_fn(|| window.enter(PART).now_or_never()));
            let delay = Duration::from_millis(each_ms.into()) * flights.len() as u32;
            flights.pop_front().unwrap().land(delay);
        }
        flights.len() + 1
    }

    #[test]
    fn the_window_holds_what_can_be_stored_in_good_time_and_never_less_than_a_block() {
        let window = Window::new();
        assert!((36..=42).contains(&settle(&window, 10)));
        assert_eq!(settle(&window, 5000), 1);
        assert_eq!(settle(&window, 0), 256);
    }
}
