//! Outlier detection among the peers that we ask for pieces. One slow owner would set the pace of all machines below it.
//!
//! A peer's wait for its own source is never held against it, or one slow machine would get its whole route avoided. That
//! leaves two ways to be slow:
//!
//! - **Sending.** Several pieces in a row take it far longer than they take our other peers.
//! - **Receiving.** Pieces take far longer to reach it than they take to reach our other peers.
//!
//! But a long time only shows a queue, and any machine has one that is catching up, or that many are asking. So each datanode also
//! tells how many pieces its link is carrying, and a peer is slow only if that is far fewer than the links of the others manage at
//! the same time. All who ask it hear the same figures, so they go round it together.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_host::{Host, Instant};
use pactfs_types::NodeName;
use pactfs_types::routes::LinkSpeed;
use parking_lot::Mutex;

use super::link_meter::LinkMeter;

const EVIDENCE_LIFE: Duration = Duration::from_secs(5);
/// What a peer has said of its link is compared with others for this long.
const SPEED_LIFE: Duration = Duration::from_millis(1500);
/// Fewer say nothing of what is usual.
const PEERS_MIN: usize = 4;
/// A shorter time may be due to one wait for a processor.
const SLOW_TIME_MIN: Duration = Duration::from_millis(40);

/// A link is slow if it takes this many times as long for a piece as is usual. It takes more to be found slow than to stay so.
const LINK_FACTOR: f64 = 2.0;
const STILL_LINK_FACTOR: f64 = 1.5;

const SENDING_FACTOR: u32 = 4;
/// A sound link may be shared by all who can ask. If we get less than that, the trouble lies between us.
const BUSY_SENDING_FACTOR: u32 = 24;
const LATE_PIECES_MAX: u32 = 3;
/// A slow sender is tried again after this, and after twice as long each time that it turns out to be slow still.
const FIRST_REST: Duration = Duration::from_secs(3);
const REST_MAX: Duration = Duration::from_secs(48);

#[derive(Default)]
pub struct Outliers {
    peers: Mutex<BTreeMap<NodeName, Record>>,
    own_link: Mutex<LinkMeter>,
}

/// A piece that counts as sent once it is dropped.
pub struct Departing {
    pub body: Bytes,
    pub host: Host,
    pub outliers: Arc<Outliers>,
}

impl AsRef<[u8]> for Departing {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

impl Drop for Departing {
    fn drop(&mut self) {
        self.outliers.own_link.lock().note_sent(self.host.now());
    }
}

#[derive(Default)]
struct Record {
    last_piece_at: Instant,
    /// The time that it has lately taken to send us a piece, without the wait behind earlier ones.
    pace: Option<Duration>,
    late_pieces: u32,
    rest: Duration,
    rests_until: Instant,
    /// As it last said, and when.
    speed: LinkSpeed,
    said_at: Instant,
    receives_slowly: bool,
}

impl Record {
    fn fresh_pace(&self, now: Instant) -> Option<Duration> {
        self.pace.filter(|_| now - self.last_piece_at < EVIDENCE_LIFE)
    }
}

/// The medians of what these peers have just said.
fn usual_speed(peers: &BTreeMap<NodeName, Record>, now: Instant) -> LinkSpeed {
    let speeds = || peers.values().filter(|it| now - it.said_at < SPEED_LIFE).map(|it| it.speed);
    let (delay, receiving) =
        (median(speeds().filter_map(|it| it.delay)), median(speeds().filter_map(|it| it.receiving)));
    LinkSpeed { delay, receiving, sending: None }
}

fn exceeds(time: Option<Duration>, usual: Option<Duration>, factor: f64) -> Option<bool> {
    Some(time? > usual?.mul_f64(factor))
}

fn median(times: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut times = Vec::from_iter(times);
    let middle = times.len() / 2;
    (times.len() >= PEERS_MIN).then(|| *times.select_nth_unstable(middle).1)
}

impl Outliers {
    pub fn is_slow(&self, peer: NodeName, now: Instant) -> bool {
        let is_slow = |it: &Record| now < it.rests_until || (it.receives_slowly && now - it.said_at < EVIDENCE_LIFE);
        self.peers.lock().get(&peer).is_some_and(is_slow)
    }

    /// How long our peers take to send a piece.
    pub fn usual_pace(&self, now: Instant) -> Option<Duration> {
        median(self.peers.lock().values().filter_map(|it| it.fresh_pace(now)))
    }

    /// Our own figures, for those who ask us.
    pub fn link_speed(&self, now: Instant) -> LinkSpeed {
        self.own_link.lock().speed(now)
    }

    /// Notes the arrival of a whole piece, which `peer` could have begun to send at `since`.
    pub fn note_piece(&self, peer: NodeName, since: Instant, now: Instant) {
        self.own_link.lock().note_received(since, now);
        let (usual, mut peers) = (self.usual_pace(now), self.peers.lock());
        // Links are as fast one way as the other, and only while it receives does a datanode know that its link is in use.
        let usual_link = usual_speed(&peers, now).receiving;
        let record = peers.entry(peer).or_default();
        let pace = now - since.max(record.last_piece_at);
        (record.pace, record.last_piece_at) = (Some(record.fresh_pace(now).map_or(pace, |old| (old + pace) / 2)), now);
        let is_busy = exceeds(record.speed.sending, usual_link, LINK_FACTOR) == Some(false);
        let factor = if is_busy { BUSY_SENDING_FACTOR } else { SENDING_FACTOR };
        let is_late = usual.is_some_and(|usual| pace > SLOW_TIME_MIN.max(usual * factor));
        record.late_pieces = if is_late { record.late_pieces + 1 } else { 0 };
        if record.late_pieces >= LATE_PIECES_MAX && now >= record.rests_until {
            tracing::info!(datanode = %peer, ?pace, ?usual, sending = ?record.speed.sending, ?usual_link, "routing round a slow sender");
            let is_relapse = now - record.rests_until < record.rest;
            record.rest = if is_relapse { REST_MAX.min(2 * record.rest) } else { FIRST_REST };
            record.rests_until = now + record.rest;
        }
    }

    pub fn note_link_speed(&self, peer: NodeName, speed: LinkSpeed, now: Instant) {
        let mut peers = self.peers.lock();
        let usual = usual_speed(&peers, now);
        let record = peers.entry(peer).or_default();
        let factor = if record.receives_slowly { STILL_LINK_FACTOR } else { LINK_FACTOR };
        let has_queue = exceeds(speed.delay, usual.delay.map(|delay| delay.max(SLOW_TIME_MIN)), factor);
        let is_slow = has_queue == Some(true) && exceeds(speed.receiving, usual.receiving, factor) == Some(true);
        if is_slow && !record.receives_slowly {
            tracing::info!(datanode = %peer, ?speed, ?usual, "routing round a slow receiver");
        }
        (record.speed, record.said_at, record.receives_slowly) = (speed, now, is_slow);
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
        assert!(slow_at(&outliers, 4400).is_empty());
        assert_eq!((round(5000), slow_at(&outliers, 10_000), slow_at(&outliers, 11_000)), (vec![5], vec![5], vec![]));
    }

    /// Peer 7 says so, and the others that a piece takes 5 ms, or 100 with its wait.
    fn hear(outliers: &Outliers, delay_ms: u64, each_ms: u64, at_ms: u64) {
        for number in 0..8 {
            let (delay, each) = if number == 7 { (ms(delay_ms), ms(each_ms)) } else { (ms(100), ms(5)) };
            let speed = LinkSpeed { delay: Some(delay), receiving: Some(each), sending: Some(each) };
            outliers.note_link_speed(peer(number), speed, Instant(ms(at_ms)));
        }
    }

    #[test]
    fn a_slow_receiver_is_avoided_until_it_is_nearly_as_quick_as_the_others() {
        let outliers = Outliers::default();
        let round = |(delay_ms, each_ms)| {
            hear(&outliers, delay_ms, each_ms, 0);
            slow_at(&outliers, 0) == [7]
        };
        let rounds = [(50, 15), (540, 9), (900, 15), (540, 9), (400, 6)];
        assert_eq!(rounds.map(round), [false, false, true, true, false]);
    }

    #[test]
    fn a_peer_whose_link_is_full_and_as_fast_as_the_others_is_not_avoided() {
        for (odd_ms, expected) in [(200, vec![]), (2000, vec![7])] {
            let outliers = Outliers::default();
            for at_ms in [2000, 4000, 6000] {
                hear(&outliers, 900, 5, at_ms);
                let began = |number| Instant(ms(at_ms - if number == 7 { odd_ms } else { 20 }));
                (0..8).for_each(|number| outliers.note_piece(peer(number), began(number), Instant(ms(at_ms))));
            }
            assert_eq!(slow_at(&outliers, 6000), expected);
        }
    }
}
