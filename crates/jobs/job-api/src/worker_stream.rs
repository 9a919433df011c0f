//! A worker's end of its stream to the active scheduler. It says when a heartbeat is due, and when the scheduler has been silent
//! for too long.

use std::time::Duration;

use pactfs_host::{Host, Instant};
use pactfs_net::Stream;

use crate::protocol::{ANSWER_GAP, Enrolment, News, Orders, Report, SILENCE_MAX};

pub struct WorkerStream {
    host: Host,
    stream: Stream<Report, Orders>,
    pub enrolment: Enrolment,
    pub heartbeat_gap: Duration,
    last_sent: Instant,
    last_heard: Instant,
}

/// What a worker must see to next.
pub enum StreamEvent {
    Orders(Orders),
    /// Send whatever news there is, even none.
    HeartbeatDue,
    /// Enrol again.
    Ended,
}

impl WorkerStream {
    /// The first heartbeat is due at once. The scheduler sends nothing before it.
    pub(crate) fn new(
        host: &Host,
        stream: Stream<Report, Orders>,
        enrolment: Enrolment,
        heartbeat_gap: Duration,
    ) -> Self {
        Self { host: host.clone(), stream, enrolment, heartbeat_gap, last_sent: host.now(), last_heard: host.now() }
    }

    pub fn send(&mut self, news: News) {
        let (enrolment, received, is_heartbeat) = (self.enrolment, self.stream.received(), self.is_heartbeat_due());
        self.stream.send(&Report { enrolment, received, is_heartbeat, news });
        self.last_sent = self.host.now();
    }

    /// Safe to cancel.
    pub async fn next_event(&mut self) -> StreamEvent {
        let allowed = ANSWER_GAP + self.heartbeat_gap + SILENCE_MAX;
        if self.last_sent >= self.host.postponed(self.last_heard + allowed, allowed) && !self.stream.sender().is_slow()
        {
            return StreamEvent::Ended;
        }
        // Orders that never pause must not keep the worker silent.
        if self.is_heartbeat_due() {
            return StreamEvent::HeartbeatDue;
        }
        tokio::select! {
            biased;
            orders = self.stream.receive() => {
                self.last_heard = self.host.now();
                orders.map_or(StreamEvent::Ended, StreamEvent::Orders)
            }
            () = self.host.sleep_until(self.last_sent + self.heartbeat_gap) => StreamEvent::HeartbeatDue,
        }
    }

    /// For a worker that has no news. It sends heartbeats until orders come, or the stream ends.
    pub async fn next_orders(&mut self) -> Option<Orders> {
        loop {
            match self.next_event().await {
                StreamEvent::Orders(orders) => return Some(orders),
                StreamEvent::HeartbeatDue => self.send(News::default()),
                StreamEvent::Ended => return None,
            }
        }
    }

    fn is_heartbeat_due(&self) -> bool {
        self.stream.sent() == 0 || self.host.now() >= self.last_sent + self.heartbeat_gap
    }
}
