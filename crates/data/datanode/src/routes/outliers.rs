//! Outlier detection among the peers that we ask for pieces. One slow owner would set the pace of all machines below it.
//!
//! A peer's wait for its own source is never held against it, or one slow machine would get its whole route avoided. That
//! leaves two ways to be slow:
//!
//! - **Sending.** Several pieces in a row take it far longer than they take our other peers.
//! - **Receiving.** Pieces take far longer to reach it, from most of its peers, than they take to reach ours. Only it can
//!   measure that, and it tells all who ask the same figure, so they go round it together.

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_types::NodeName;
use parking_lot::Mutex;

const EVIDENCE_LIFE: Duration = Duration::from_secs(5);
/// Fewer say nothing of what is usual.
const PEERS_MIN: usize = 4;
/// A shorter time may be due to one wait for a processor.
const SLOW_TIME_MIN: Duration = Duration::from_millis(40);

const SENDING_FACTOR: u32 = 4;
const LATE_PIECES_MAX: u32 = 3;
/// A slow sender is tried again after this, and after twice as long each time that it turns out to be slow still.
const FIRST_REST: Duration = Duration::from_secs(3);
const REST_MAX: Duration = Duration::from_secs(48);

/// It takes more to be found slow than to stay so.
const RECEIVING_FACTOR: u32 = 3;
const STILL_RECEIVING_FACTOR: u32 = 2;

#[derive(Default)]
pub struct Outliers(Mutex<BTreeMap<NodeName, Record>>);

#[derive(Default)]
struct Record {
    last_piece_at: Instant,
    /// The time that it has lately taken to send a piece, without and with the wait behind earlier ones.
    pace: Option<Duration>,
    delay: Option<Duration>,
    late_pieces: u32,
    rest: Duration,
    rests_until: Instant,
    /// As it last said, and when.
    intake_delay: Option<(Duration, Instant)>,
    receives_slowly: bool,
}

impl Record {
    fn if_fresh(&self, time: Option<Duration>, now: Instant) -> Option<Duration> {
        time.filter(|_| now - self.last_piece_at < EVIDENCE_LIFE)
    }

    fn fresh_intake_delay(&self, now: Instant) -> Option<Duration> {
        self.intake_delay.filter(|&(_, at)| now - at < EVIDENCE_LIFE).map(|(delay, _)| delay)
    }
}

fn median(times: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut times = Vec::from_iter(times);
    let middle = times.len() / 2;
    (times.len() >= PEERS_MIN).then(|| *times.select_nth_unstable(middle).1)
}

impl Outliers {
    pub fn is_slow(&self, peer: NodeName, now: Instant) -> bool {
        let is_slow =
            |it: &Record| now < it.rests_until || (it.receives_slowly && it.fresh_intake_delay(now).is_some());
        self.0.lock().get(&peer).is_some_and(is_slow)
    }

    /// How long our peers take to send a piece.
    pub fn usual_pace(&self, now: Instant) -> Option<Duration> {
        median(self.0.lock().values().filter_map(|it| it.if_fresh(it.pace, now)))
    }

    /// Our own figure, for those who ask us.
    pub fn intake_delay(&self, now: Instant) -> Option<Duration> {
        median(self.0.lock().values().filter_map(|it| it.if_fresh(it.delay, now)))
    }

    /// Notes the arrival of a whole piece, which `peer` could have begun to send at `since`.
    pub fn note_piece(&self, peer: NodeName, since: Instant, now: Instant) {
        let (usual, mut records) = (self.usual_pace(now), self.0.lock());
        let record = records.entry(peer).or_default();
        let (pace, delay) = (now - since.max(record.last_piece_at), now - since);
        let average = |old, new| Some(record.if_fresh(old, now).map_or(new, |old| (old + new) / 2));
        (record.pace, record.delay, record.last_piece_at) =
            (average(record.pace, pace), average(record.delay, delay), now);
        let is_late = usual.is_some_and(|usual| pace > SLOW_TIME_MIN.max(usual * SENDING_FACTOR));
        record.late_pieces = if is_late { record.late_pieces + 1 } else { 0 };
        if record.late_pieces >= LATE_PIECES_MAX && now >= record.rests_until {
            tracing::info!(datanode = %peer, ?pace, ?usual, "routing round a slow sender");
            let is_relapse = now - record.rests_until < record.rest;
            record.rest = if is_relapse { REST_MAX.min(2 * record.rest) } else { FIRST_REST };
            record.rests_until = now + record.rest;
        }
    }

    pub fn note_intake_delay(&self, peer: NodeName, delay: Option<Duration>, now: Instant) {
        let mut records = self.0.lock();
        let usual = median(records.values().filter_map(|it| it.fresh_intake_delay(now)));
        let record = records.entry(peer).or_default();
        let factor = if record.receives_slowly { STILL_RECEIVING_FACTOR } else { RECEIVING_FACTOR };
        let is_slow = delay.zip(usual).is_some_and(|(delay, usual)| delay > SLOW_TIME_MIN.max(usual) * factor);
        if is_slow && !record.receives_slowly {
            tracing::info!(datanode = %peer, ?delay, ?usual, "routing round a slow receiver");
        }
        (record.intake_delay, record.receives_slowly) = (delay.map(|delay| (delay, now)), is_slow);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn peer(number: u64) -> NodeName {
        format!("dn{number}").parse().unwrap()
    }

    fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    fn slow_at(outliers: &Outliers, at_ms: u64) -> Vec<u64> {
        (0..8).filter(|&number| outliers.is_slow(peer(number), Instant(ms(at_ms)))).collect()
    }

    #[test]
    fn a_slow_sender_is_avoided_for_longer_each_time() {
        let outliers = Outliers::default();
        let round = |at_ms| {
            let began = |number| Instant(ms(at_ms - if number == 5 { 200 } else { 20 }));
            (0..8).for_each(|number| outliers.note_piece(peer(number), began(number), Instant(ms(at_ms))));
            slow_at(&outliers, at_ms)
        };
        assert_eq!([1000, 1200, 1400].map(round), [vec![], vec![], vec![5]]);
        assert_eq!(outliers.intake_delay(Instant(ms(1400))), Some(ms(20)), "our own link is not blamed");
        assert!(slow_at(&outliers, 4400).is_empty());
        assert_eq!((round(5000), slow_at(&outliers, 10_000), slow_at(&outliers, 11_000)), (vec![5], vec![5], vec![]));
    }

    #[test]
    fn a_slow_receiver_is_avoided_until_it_is_nearly_as_quick_as_the_others() {
        let outliers = Outliers::default();
        let round = |(usual_ms, odd_ms)| {
            let delay = |number| Some(ms(if number == 7 { odd_ms } else { usual_ms }));
            (0..8).for_each(|number| outliers.note_intake_delay(peer(number), delay(number), Instant::default()));
            slow_at(&outliers, 0) == [7]
        };
        let rounds = [(1, 50), (100, 250), (100, 350), (100, 250), (100, 150)];
        assert_eq!(rounds.map(round), [false, false, true, true, false]);
    }
}
