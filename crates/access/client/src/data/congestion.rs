//! Congestion control for uploads: a window of bytes in flight, which follows the delay.
//!
//! A datanode can refuse a block only after it has crossed the network, and long queues there make copies late, which
//! are then sent to spares or repaired. So past overload the excess waits here instead, where it costs nothing. As in
//! TCP, the window doubles with each round while the delay is low, then creeps up, and halves when the delay is too
//! high.

use std::time::Duration;

use pactfs_host::Host;
use pactfs_types::datanode::PART_BYTES;
use parking_lot::Mutex;
use tokio::sync::Notify;

const PART: u64 = PART_BYTES as u64;

/// It begins so small too, since the link may be slow, and what waits there for long finds its ticket expired.
const BYTES_MIN: u64 = PART / 2;
const BYTES_MAX: u64 = 256 * PART;

/// However tiny a block is, its ticket and its receipt have to cross too.
const FLIGHT_BYTES_MIN: u64 = 1 << 10;
/// The time in which a part should reach two disks. It is well short of the time after which a datanode is taken to be
/// stuck.
const DELAY_TARGET: Duration = Duration::from_millis(400);

pub struct CongestionWindow {
    state: Mutex<State>,
    /// Held by the block that is next, so that they go in order.
    next: tokio::sync::Mutex<()>,
    opened: Notify,
}

struct State {
    bytes: u64,
    bytes_in_flight: u64,
    landings: u64,
    other_moves: u64,
}

/// A block's share of the window.
pub struct WindowShare<'a> {
    window: &'a CongestionWindow,
    bytes: u64,
    landings_before: u64,
}

impl CongestionWindow {
    pub fn new() -> Self {
        let state = Mutex::new(State { bytes: BYTES_MIN, bytes_in_flight: 0, landings: 0, other_moves: 0 });
        Self { state, next: Default::default(), opened: Notify::new() }
    }

    /// It grows for as long as the link is carrying something.
    pub fn moves(&self) -> u64 {
        let state = self.state.lock();
        state.landings + state.other_moves
    }

    pub fn note_part_taken(&self) {
        self.state.lock().other_moves += 1;
    }

    /// Resolves when no block has landed or been turned back, and no part of a second copy has been taken, for `time`.
    pub async fn stands_still(&self, host: &Host, time: Duration) {
        loop {
            let before = self.moves();
            host.sleep(time).await;
            if self.moves() == before {
                return;
            }
        }
    }

    /// Waits until there is room for any bytes at all, so one block may always go.
    pub async fn enter(&self, bytes: u64) -> WindowShare<'_> {
        let bytes = bytes.max(FLIGHT_BYTES_MIN);
        let _next = self.next.lock().await;
        loop {
            {
                let mut state = self.state.lock();
                if state.bytes_in_flight < state.bytes {
                    state.bytes_in_flight += bytes;
                    return WindowShare { window: self, bytes, landings_before: state.landings };
                }
            }
            self.opened.notified().await;
        }
    }
}

impl WindowShare<'_> {
    pub fn have_others_landed(&self) -> bool {
        self.window.state.lock().landings > self.landings_before
    }

    /// The block was too long on its way, so the window is far too wide: the link has become slow.
    pub fn turn_back(self) {
        let mut state = self.window.state.lock();
        state.bytes = BYTES_MIN;
        state.other_moves += 1;
    }
    /// The block is safe, and each of its parts took about this long.
    pub fn complete(self, delay: Duration) {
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
        state.bytes = bytes.clamp(BYTES_MIN, BYTES_MAX);
    }
}

impl Drop for WindowShare<'_> {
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
    fn settle(window: &CongestionWindow, each_ms: u32) -> usize {
        let mut shares = VecDeque::new();
        for _ in 0..2000 {
            shares.extend(std::iter::from_fn(|| window.enter(PART).now_or_never()));
            let delay = Duration::from_millis(each_ms.into()) * shares.len() as u32;
            shares.pop_front().unwrap().complete(delay);
        }
        shares.len() + 1
    }

    #[test]
    fn the_window_holds_what_can_be_stored_in_good_time_and_never_less_than_a_block() {
        let window = CongestionWindow::new();
        assert!((36..=42).contains(&settle(&window, 10)));
        assert_eq!(settle(&window, 5000), 1);
        assert_eq!(settle(&window, 0), 256);
    }
}
