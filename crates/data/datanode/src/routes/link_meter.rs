//! A sliding window over the pieces that have just crossed this datanode's link, from which it tells its peers how fast that is.

use std::collections::VecDeque;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_types::routes::LinkSpeed;

const WINDOW: Duration = Duration::from_millis(1500);
/// On a fast link this shortens the window.
const PIECES_MAX: usize = 256;
/// Fewer may all have met one lost packet.
const PIECES_MIN: usize = 6;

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
        self.received.drain(..self.received.partition_point(|&(_, at)| now - at > WINDOW));
        self.sent.drain(..self.sent.partition_point(|&at| now - at > WINDOW));
        // The union of their times on the way, from the last piece backwards. It begins as the oldest came.
        let oldest = self.received.front().map_or(now, |&(_, at)| at);
        let (mut delays, mut busy, mut counted_from) = (Duration::ZERO, Duration::ZERO, now);
        for &(since, at) in self.received.iter().skip(1).rev() {
            delays += at - since;
            busy += at.min(counted_from) - since.max(oldest).min(counted_from);
            counted_from = counted_from.min(since.max(oldest));
        }
        let each = |time: Duration, pieces: usize| (pieces > PIECES_MIN).then(|| time / (pieces as u32 - 1));
        LinkSpeed {
            delay: each(delays, self.received.len()),
            receiving: each(busy, self.received.len()),
            sending: self.sent.front().and_then(|&first| each(now - first, self.sent.len())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_queue_nor_idleness_makes_a_link_look_slower() {
        let ms = Duration::from_millis;
        let speed = |gap_ms: u64, delay_ms: u64| {
            let mut meter = LinkMeter::default();
            for at_ms in (0..20).map(|nth| 1000 + nth * gap_ms) {
                meter.note_received(Instant(ms(at_ms - delay_ms)), Instant(ms(at_ms)));
            }
            let LinkSpeed { delay, receiving, .. } = meter.speed(Instant(ms(1000 + 20 * gap_ms)));
            assert_eq!(meter.speed(Instant(ms(9000))), LinkSpeed::default());
            (delay.unwrap(), receiving.unwrap())
        };
        assert_eq!(
            [speed(5, 300), speed(50, 5), speed(15, 900)],
            [(ms(300), ms(5)), (ms(5), ms(5)), (ms(900), ms(15))]
        );
    }
}
