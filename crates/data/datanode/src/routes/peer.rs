//! Calls to one other datanode for pieces, and the failure detector that says when to go round it.
//!
//! A piece may rightly take long, since the peer may have to fetch it first. So we wait for as long as the peer is alive and
//! not [slow](super::outliers), and trust it to find its own way round whatever it waits for. A holder has no way round its own
//! disk, so one that answers nothing but probes is *stuck*, and the other holders are asked.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_host::{Host, Instant};
use pactfs_net::{CallError, Channel};
use pactfs_types::NodeName;
use pactfs_types::datanode::{DatanodeProtocol, Refusal, Request, Response};
use parking_lot::Mutex;

use super::outliers::Outliers;

/// Silence is counted in ticks, so that a pause of our own counts for little.
const TICK: Duration = Duration::from_millis(100);
/// On a full link TCP may lose a packet twice, and then sends nothing for 600 ms.
const SILENCE_MAX: Duration = Duration::from_millis(800);
/// On slower links, silence may last for this many times as long as a piece usually takes.
const SILENT_PIECES_MAX: u32 = 12;
/// This is added for a peer that we have not heard for [`CONNECTION_LIFE`], and so may have to dial.
const DIAL_TIME: Duration = Duration::from_millis(700);
const CONNECTION_LIFE: Duration = Duration::from_secs(15);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// How often a peer that we go round is probed.
const PROBE_GAP: Duration = Duration::from_millis(500);
/// How long a stuck holder is asked only after all others.
const STUCK_TIME: Duration = Duration::from_secs(5);

pub struct RoutePeer {
    pub name: NodeName,
    host: Host,
    channel: Channel<DatanodeProtocol>,
    health: Mutex<Health>,
    outliers: Arc<Outliers>,
}

#[derive(Default)]
struct Health {
    heard_at: Option<Instant>,
    /// Probes do not count.
    answers: u64,
    stuck_until: Instant,
    is_silent: bool,
    is_probing: bool,
    probed_at: Instant,
}

/// What ends a call early, besides a connection that stands still.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum GiveUp {
    IfSilentOrSlow,
    IfSilent,
    Never,
}

impl RoutePeer {
    pub fn new(host: Host, name: NodeName, channel: Channel<DatanodeProtocol>, outliers: Arc<Outliers>) -> Arc<Self> {
        Arc::new(Self { name, host, channel, health: Mutex::default(), outliers })
    }

    pub fn addr(&self) -> &str {
        self.channel.addr()
    }

    /// A silent peer stays so until it answers a probe.
    pub fn is_silent(self: &Arc<Self>) -> bool {
        let is_silent = self.health.lock().is_silent;
        self.probe_now_and_then_if(is_silent)
    }

    pub fn is_stuck(&self) -> bool {
        self.host.now() < self.health.lock().stuck_until
    }

    /// Resolves when a holder has sent nothing but answers to probes for too long.
    pub async fn gets_stuck(&self) {
        let progress = || (self.health.lock().answers, self.channel.bulk_bytes());
        let (mut seen, mut stillness, dial_time) = (progress(), Duration::ZERO, self.dial_time());
        while stillness.is_zero() || stillness < self.patience() + dial_time {
            self.host.sleep(TICK).await;
            let is_still = std::mem::replace(&mut seen, progress()) == seen;
            stillness = if is_still { stillness + TICK } else { Duration::ZERO };
        }
        if !self.is_stuck() {
            tracing::info!(datanode = %self.name, "routing round a stuck holder");
        }
        self.health.lock().stuck_until = self.host.now() + STUCK_TIME;
    }

    fn patience(&self) -> Duration {
        SILENCE_MAX.max(self.outliers.usual_pace(self.host.now()).unwrap_or_default() * SILENT_PIECES_MAX)
    }

    fn dial_time(&self) -> Duration {
        let is_connected = self.health.lock().heard_at.is_some_and(|at| self.host.now() - at < CONNECTION_LIFE);
        if is_connected { Duration::ZERO } else { DIAL_TIME }
    }

    pub fn is_slow(self: &Arc<Self>) -> bool {
        self.probe_now_and_then_if(self.outliers.is_slow(self.name, self.host.now()))
    }

    fn probe_now_and_then_if(self: &Arc<Self>, is_avoided: bool) -> bool {
        if is_avoided && self.host.now() - self.health.lock().probed_at >= PROBE_GAP {
            self.probe();
        }
        is_avoided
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
            self.health.lock().answers += 1;
            self.note_alive();
        } else {
            self.note_silent();
        }
        answer
    }

    async fn fails(self: &Arc<Self>, give_up: GiveUp) {
        let signs_of_life = || (self.health.lock().heard_at, self.channel.bulk_bytes());
        let (mut seen, mut silence) = (signs_of_life(), Duration::ZERO);
        loop {
            self.host.sleep(TICK).await;
            let is_quiet = std::mem::replace(&mut seen, signs_of_life()) == seen;
            silence = if is_quiet { silence + TICK } else { Duration::ZERO };
            if is_quiet && silence >= self.patience() + self.dial_time() {
                self.note_silent();
            } else if is_quiet {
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
            if let Ok(Ok(Response::LinkSpeed(speed))) = peer.channel.call(&Request::AskLinkSpeed, PROBE_TIMEOUT).await {
                peer.outliers.note_link_speed(peer.name, speed, peer.host.now());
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
