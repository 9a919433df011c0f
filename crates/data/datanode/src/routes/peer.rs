//! Calls to one other datanode for pieces, and the failure detector that says when to go round it.
//!
//! A piece may rightly take long, since the peer may have to fetch it first. So we wait for as long as the peer is alive and
//! not *slow*, and trust it to find its own way round whatever it waits for.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_host::{Host, Instant};
use pactfs_net::{CallError, Channel};
use pactfs_types::NodeName;
use pactfs_types::datanode::{DatanodeProtocol, Refusal, Request, Response};
use parking_lot::Mutex;

/// Silence is counted in ticks, so that a pause of our own counts for little.
const TICK: Duration = Duration::from_millis(100);
const SILENT_TICKS_MAX: u32 = 5;
/// The same for a peer that we have not heard for [`CONNECTION_LIFE`], and so may have to dial.
const DIALING_TICKS_MAX: u32 = 15;
const CONNECTION_LIFE: Duration = Duration::from_secs(15);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// How often a silent peer is probed.
const PROBE_GAP: Duration = Duration::from_millis(500);

/// A peer is slow if [`LATE_PIECES_MAX`] pieces in a row have taken it this many times as long as is usual.
const LATENESS_FACTOR: u32 = 4;
const LATE_PIECES_MAX: u32 = 3;
/// A quicker piece may owe its lateness to one wait for a processor.
const LATE_TIME_MIN: Duration = Duration::from_millis(40);
const SLOW_TIME: Duration = Duration::from_secs(3);
const PACE_LIFE: Duration = Duration::from_secs(5);

pub struct RoutePeer {
    pub name: NodeName,
    host: Host,
    channel: Channel<DatanodeProtocol>,
    health: Mutex<Health>,
}

#[derive(Default)]
struct Health {
    heard_at: Option<Instant>,
    is_silent: bool,
    is_probing: bool,
    probed_at: Instant,
    last_piece_at: Instant,
    /// The time that it has lately taken to send a piece that it had.
    pace: Option<Duration>,
    late_pieces: u32,
    slow_until: Instant,
}

/// What ends a call early, besides a connection that stands still.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum GiveUp {
    IfSilentOrSlow,
    IfSilent,
    Never,
}

impl RoutePeer {
    pub fn new(host: Host, name: NodeName, channel: Channel<DatanodeProtocol>) -> Arc<Self> {
        Arc::new(Self { name, host, channel, health: Mutex::default() })
    }

    pub fn addr(&self) -> &str {
        self.channel.addr()
    }

    /// A silent peer stays so until it answers a probe, which this sends now and then.
    pub fn is_silent(self: &Arc<Self>) -> bool {
        let Health { is_silent, probed_at, .. } = *self.health.lock();
        if is_silent && self.host.now() - probed_at >= PROBE_GAP {
            self.probe();
        }
        is_silent
    }

    pub fn is_slow(&self) -> bool {
        self.host.now() < self.health.lock().slow_until
    }

    pub fn pace(&self, now: Instant) -> Option<Duration> {
        let health = self.health.lock();
        health.pace.filter(|_| now - health.last_piece_at < PACE_LIFE)
    }

    /// Notes the arrival of a whole piece, which the peer had at `since`. `usual` is the median pace of our peers.
    pub fn note_piece(&self, since: Instant, usual: Option<Duration>) {
        let (now, health) = (self.host.now(), &mut *self.health.lock());
        let time = now - since.max(std::mem::replace(&mut health.last_piece_at, now));
        health.pace = Some(health.pace.map_or(time, |pace| (pace + time) / 2));
        let is_late = usual.is_some_and(|usual| time > LATE_TIME_MIN.max(usual * LATENESS_FACTOR));
        health.late_pieces = if is_late { health.late_pieces + 1 } else { 0 };
        if health.late_pieces >= LATE_PIECES_MAX {
            if now >= health.slow_until {
                tracing::info!(datanode = %self.name, ?time, ?usual, "routing round a slow datanode");
            }
            health.slow_until = now + SLOW_TIME;
        }
    }

    pub async fn call(
        self: &Arc<Self>,
        request: &Request,
        give_up: GiveUp,
        timeout: Duration,
    ) -> Result<(Result<Response, Refusal>, Bytes), CallError> {
        let answer = tokio::select! {
            biased;
            answer = self.channel.call_until(request, Bytes::new(), self.channel.stands_still(timeout)) => answer,
            () = self.fails(give_up), if give_up != GiveUp::Never => return Err(CallError::TimedOut),
        };
        if answer.is_ok() {
            self.note_alive();
        } else {
            self.note_silent();
        }
        answer
    }

    async fn fails(self: &Arc<Self>, give_up: GiveUp) {
        let signs_of_life = || (self.health.lock().heard_at, self.channel.bulk_bytes());
        let (mut seen, mut silent_ticks) = (signs_of_life(), 0);
        loop {
            self.host.sleep(TICK).await;
            silent_ticks = if std::mem::replace(&mut seen, signs_of_life()) == seen { silent_ticks + 1 } else { 0 };
            let is_connected = seen.0.is_some_and(|heard_at| self.host.now() - heard_at < CONNECTION_LIFE);
            if silent_ticks >= if is_connected { SILENT_TICKS_MAX } else { DIALING_TICKS_MAX } {
                self.note_silent();
            } else if silent_ticks > 0 {
                self.probe();
            }
            if self.is_silent() || (give_up == GiveUp::IfSilentOrSlow && self.is_slow()) {
                return;
            }
        }
    }

    /// All the calls that are waiting share one probe.
    fn probe(self: &Arc<Self>) {
        if std::mem::replace(&mut self.health.lock().is_probing, true) {
            return;
        }
        let peer = self.clone();
        self.host.detach(async move {
            if peer.channel.call(&Request::Get(Vec::new()), PROBE_TIMEOUT).await.is_ok() {
                peer.note_alive();
            }
            let mut health = peer.health.lock();
            (health.is_probing, health.probed_at) = (false, peer.host.now());
        });
    }

    fn note_alive(&self) {
        let mut health = self.health.lock();
        (health.heard_at, health.is_silent) = (Some(self.host.now()), false);
    }

    fn note_silent(&self) {
        if !std::mem::replace(&mut self.health.lock().is_silent, true) {
            tracing::info!(datanode = %self.name, "routing round a silent datanode");
        }
    }
}
