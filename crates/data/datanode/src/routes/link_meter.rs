//! A sliding window over the pieces that have just crossed this datanode's link, from which it tells its peers how fast that is.
//!
//! A reader that waits for one late piece leaves its link idle, so an average says little. The link is judged by the best that it
//! has lately done, as BBR estimates a path's bandwidth.

use std::collections::VecDeque;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_types::routes::LinkSpeed;

const RECEIVED_WINDOW: Duration = Duration::from_secs(5);
const SENT_WINDOW: Duration = Duration::from_millis(1500);
/// On a fast link this shortens the windows.
const PIECES_MAX: usize = 256;
/// Receiving is timed over so many in a row, since those of different connections may end together.
const RUN_PIECES: usize = 24;
/// Fewer may all have met one lost packet.
const SENT_PIECES_MIN: usize = 6;

/// Both are oldest first.
#[derive(Default)]
pub struct LinkMeter {
    /// When each could have left its sender, and when it came.
    received: VecDeque<(Instant, Instant)>,
    sent: VecDeque<Instant>,
}

fn push<T>(window: &mut VecDeque<T>, piece: T) {
    window.drain(..window.len().saturating_sub(PIECES_MAX - 1));
    window.push_back(piece);
}

impl LinkMeter {
    pub fn note_received(&mut self, since: Instant, now: Instant) {
        push(&mut self.received, (since, now));
    }

    pub fn note_sent(&mut self, now: Instant) {
        push(&mut self.sent, now);
    }

    pub fn speed(&mut self, now: Instant) -> LinkSpeed {
        self.received.drain(..self.received.partition_point(|&(_, at)| now - at > RECEIVED_WINDOW));
        self.sent.drain(..self.sent.partition_point(|&at| now - at > SENT_WINDOW));
        let runs = self.received.iter().zip(self.received.iter().skip(RUN_PIECES));
        let receiving = runs.map(|(first, last)| last.1 - first.1).min().map(|best| best / RUN_PIECES as u32);
        let mut delays = Vec::from_iter(self.received.iter().rev().take(RUN_PIECES).map(|&(since, at)| at - since));
        let first_sent = self.sent.front().filter(|_| self.sent.len() >= SENT_PIECES_MIN);
        LinkSpeed {
            delay: receiving.map(|_| *delays.select_nth_unstable(RUN_PIECES / 2).1),
            receiving,
            sending: first_sent.map(|&first| (now - first) / self.sent.len() as u32),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_queue_nor_a_wait_for_one_late_piece_makes_a_link_look_slower() {
        let ms = Duration::from_millis;
        let speed = |gap_ms: u64, delay_ms: u64, wait_ms: u64| {
            let (mut meter, last_ms) = (LinkMeter::default(), 2000 + 40 * gap_ms);
            for at_ms in (0..40).map(|nth| 2000 + nth * gap_ms) {
                meter.note_received(Instant(ms(at_ms - delay_ms)), Instant(ms(at_ms)));
            }
            meter.note_received(Instant(ms(last_ms - delay_ms)), Instant(ms(last_ms + wait_ms)));
            let LinkSpeed { delay, receiving, .. } = meter.speed(Instant(ms(last_ms + wait_ms)));
            assert_eq!(meter.speed(Instant(ms(20_000))), LinkSpeed::default());
            (delay.unwrap().as_millis(), receiving.unwrap().as_millis())
        };
        assert_eq!([speed(5, 300, 0), speed(5, 5, 2000), speed(15, 900, 0)], [(300, 5), (5, 5), (900, 15)]);
    }
}
