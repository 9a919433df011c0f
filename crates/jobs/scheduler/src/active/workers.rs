//! The scheduler's side of a worker's session: enrolling it, serving its stream, and noticing that its process has ended.

use std::sync::Arc;
use std::time::Duration;

use pactfs_job_api::protocol::{ANSWER_GAP, Enrol, Enrolment, Orders, Refusal, Report, Response};
use pactfs_net::{Caller, Stream};
use pactfs_types::coordinator;

use super::Active;
use crate::board::Board;
use crate::lease;

impl Active {
    pub(super) fn enrol(self: &Arc<Self>, enrol: Enrol, connection: Caller) -> Result<Response, Refusal> {
        if enrol.term_seen > self.ledger.term {
            return Err(Refusal::Standby);
        }
        let process = enrol.enrol_id.process;
        let enrolled = self.step(|board| {
            let present = board.fleet.workers.get(&enrol.worker).map(|worker| worker.enrol_id.process);
            if let Some(other) = present.filter(|&it| it != process && Some(it) != enrol.replaces) {
                return Err(other);
            }
            tracing::info!(worker = %enrol.worker, capacity = %enrol.capacity, attempts = enrol.held.len(), "a worker has enrolled");
            let enrolment = board.enrol(enrol);
            Ok((enrolment, board.fleet.workers[&enrolment.worker].outbox.stream.clone()))
        });
        let (enrolment, stream) = match enrolled {
            Ok(enrolled) => enrolled,
            Err(other) => return Ok(Response::NameTakenBy(other)),
        };
        self.spawn(|active| async move {
            connection.closed().await;
            drop(stream.lock().await);
            // A worker hangs up on a slow scheduler and dials again. Only its death closes its lifeline too.
            if let Some(lifeline) = active.lifelines.of(enrolment.worker, process)
                && active.host.timeout(active.timeouts.worker_grace, lifeline.closed()).await.is_err()
            {
                return;
            }
            active.note_death(enrolment).await;
        });
        Ok(Response::Enrolled { enrolment, heartbeat_gap: self.timeouts.heartbeat_gap() })
    }

    async fn note_death(self: &Arc<Self>, enrolment: Enrolment) {
        self.step(|board| board.give_up(enrolment));
        // Its successor has taken over its attempts.
        let has_heir = |board: &Board| board.fleet.workers.get(&enrolment.worker).is_some_and(|it| it.has_inherited);
        if self.read(has_heir) {
            return;
        }
        // A worker closes all of its connections to a scheduler that was stopped for long, and serves its successor.
        let client = &self.ledger.client;
        if lease::check(client, self.ledger.term, Duration::MAX).await.unwrap_or(false) {
            _ = client.request(&coordinator::Request::WorkerEnded { worker: enrolment.worker }).await;
        }
    }

    /// Takes the worker's reports and pushes its orders, until the stream or the enrolment ends. The worker then enrols again.
    pub(crate) async fn serve_stream(self: Arc<Self>, mut stream: Stream<Orders, Report>) -> Option<()> {
        let first = stream.receive().await.filter(|report| *report.enrolment.worker == *stream.peer().name)?;
        let (enrolment, sender) = (first.enrolment, stream.sender().clone());
        let (wake, _serving) = self.step(|board| board.fleet.enrolled(enrolment)?.outbox.attach())?;
        let (mut report, mut answer_due) = (Some(first), self.host.now());
        loop {
            let (now, has_room) = (self.host.now(), sender.has_room());
            let is_heartbeat = report.as_ref().is_some_and(|report| report.is_heartbeat);
            if let Some(Report { received, news, .. }) = report.take() {
                self.note_workers_call(is_heartbeat);
                // Workers take that for an outage, and look for a successor of which this scheduler cannot hear.
                if !self.is_in_touch() {
                    return None;
                }
                self.step(|board| board.note_report(enrolment, received, news))?;
            }
            let orders = if has_room {
                self.board.lock().take_orders(enrolment, now >= answer_due, is_heartbeat)?
            } else {
                None
            };
            if let Some(orders) = orders {
                stream.send(&orders);
                self.messages.lock().sent += 1;
                answer_due = now + ANSWER_GAP;
            }
            tokio::select! {
                biased;
                next = stream.receive() => report = Some(next?),
                () = wake.notified(), if has_room => {}
                () = async { sender.room().await }, if !has_room => {}
            }
        }
    }
}
