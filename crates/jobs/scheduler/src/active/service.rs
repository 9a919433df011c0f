//! The scheduler's RPC handlers, and their authorization.
//!
//! Any user sees every job's name, state and counts, as they share the slots. Only its submitter or an administrator
//! may ask for it by name, and so read why it failed and what it printed, or cancel it.

use std::sync::Arc;

use futures::FutureExt;
use pactfs_job_api::failpoint::failpoint;
use pactfs_job_api::job::JobName;
use pactfs_job_api::protocol::{HOLD_TIME, LogPosition, Refusal, Request, Response, Scheduling};
use pactfs_job_api::spec::{Lines, Mistake, Spec};
use pactfs_job_api::{JobStatus, SchedulerStatus, Stage, WorkerStatus};
use pactfs_net::Call;
use pactfs_types::delegation::Warrant;
use pactfs_types::{Error, Role, User};

use super::Active;
use super::admission::Submitted;
use crate::board::Board;
use crate::clock::TICK;
use crate::ledger::name_record::NameRecord;
use crate::ledger::persist;
use crate::ledger::registry::check_run_lasts;
use crate::progress::JobProgress;

type SchedulerAnswer = Result<Response, Refusal>;

impl Active {
    pub(crate) async fn answer(
        self: &Arc<Self>,
        Call { peer, request, body, connection, .. }: Call<Scheduling>,
    ) -> SchedulerAnswer {
        if peer.role == Role::Worker {
            self.note_workers_call(matches!(request, Request::Heartbeat { .. }));
        }
        // Workers that are turned away meanwhile are none the less alive.
        if !self.is_in_touch() && !matches!(request, Request::Heartbeat { .. }) {
            return Err(Refusal::Standby);
        }
        let refused = || Error::denied(format!("a {} may not ask that of the scheduler", peer.role.name()));
        let user = || peer.user().ok_or_else(refused);
        if request.worker().is_some_and(|worker| *worker != *peer.name) {
            return Err(refused().into());
        }
        let run_folder = request.fence().and_then(Warrant::run_folder);
        if run_folder.is_some() {
            Box::pin(persist(&self.host, || check_run_lasts(&self.ledger.client, run_folder.as_ref()))).await?;
        }
        match (peer.role, request) {
            (Role::Worker, Request::Heartbeat { worker, disk_wait, .. }) => self.step(|board| {
                board.note_disk_wait(worker, disk_wait);
                board.hear_heartbeat(worker);
                Ok(Response::Done)
            }),
            (Role::Worker, Request::Enrol(enrol)) => self.enrol(enrol, connection),
            (Role::Worker, Request::WantSaved { job, generation, maps }) => {
                Ok(Response::Saving(self.step(|board| board.want_saved(job, generation, maps.as_deref()))))
            }
            (Role::Worker, Request::Saved { job, generation, holder, saved }) => {
                self.step(|board| board.note_saving(job, generation, holder, saved));
                Ok(Response::Done)
            }
            (Role::Worker, Request::Drain { enrolment }) => self.step(|board| {
                board.hear_from(enrolment).ok_or(Refusal::NotEnrolled)?;
                Ok(Response::Draining(board.drain(enrolment.worker)))
            }),
            (Role::Scheduler, Request::Watch) => {
                self.host.sleep(HOLD_TIME).await;
                Ok(Response::Done)
            }
            (_, Request::Enrol(_) | Request::AwaitTerm { .. } | Request::Drain { .. } | Request::Watch)
            | (_, Request::Heartbeat { .. } | Request::WantSaved { .. } | Request::Saved { .. }) => {
                Err(refused().into())
            }
            (_, Request::Script { run, request, .. }) => {
                Box::pin(self.answer_script(&peer, run.as_deref(), request)).await.map(Response::Script)
            }
            (_, Request::SetDrained { worker, is_drained, .. }) => {
                Ok(self.set_drained(&user()?, worker, is_drained).await.map(|()| Response::Done)?)
            }
            (_, Request::SetQueue { name, change, .. }) => {
                Ok(self.set_queue(&user()?, name, change).await.map(|()| Response::Done)?)
            }
            (_, Request::DrainProgress { worker }) => {
                Ok(Response::Draining(user().and_then(|_| self.step(|board| board.drain_progress(worker)))?))
            }
            (_, Request::Overview) => Ok(Response::Overview(self.overview_for(&user()?))),
            (_, Request::Submit { spec, nonce, again, holder, .. }) => self
                .submit(&peer, Submitted { text: &spec, bundle: body, nonce, again, holder, run_folder })
                .await
                .map(Response::Job),
            (_, Request::Resume { job, accept, nonce, holder, skip_failed, .. }) => Ok(Response::Job(
                self.resume(&peer, &job.resolve(&user()?)?, accept, skip_failed, nonce, holder).await?,
            )),
            (_, Request::Status { job, id, hold }) => {
                Ok(Response::Job(self.status(&job.resolve(&user()?)?, id.as_deref(), hold).await?))
            }
            (_, Request::Check { job, id, only_reads }) => {
                let (name, caller) = (job.resolve(&user()?)?, self.submitter_with(&peer).await?);
                Ok(Response::Staleness(self.staleness(&caller, &name, &id, only_reads).await?))
            }
            (_, Request::Cancel { job, holder, .. }) => {
                Ok(Response::Job(self.cancel(&job.resolve(&user()?)?, holder).await?))
            }
            (_, Request::Why { path }) => Ok(Response::Origin(self.why(&peer, &path).await?)),
            (_, Request::Attempts { job, after }) => self.attempts(&job.resolve(&user()?)?, after).await,
            (_, Request::Logs { job, after }) => Ok(self.logs(&job.resolve(&user()?)?, after).await),
            (_, Request::List { after }) => {
                let (user, (names, next_after)) = (user()?, self.ledger.names(after).await?);
                let jobs = names.iter().map(|named| shown_to(&user, self.newest_status(named)));
                Ok(Response::Jobs { jobs: jobs.collect(), next_after })
            }
        }
    }

    /// Refuses a stage that no known worker could hold. With no worker known, the job waits for one.
    pub(crate) async fn check_resources(&self, spec: &Spec, lines: &Lines) -> Result<(), Refusal> {
        let mistake = |board: &Board, stage: Stage| {
            let (needs, counted) = (spec.needs(stage), spec.counted(stage));
            let allowed = board.fleet.capacities.iter().filter(|&(&name, _)| board.shares.may_use(spec.queue(), name));
            let (closest, offered) = allowed.map(|(_, capacity)| capacity).max_by_key(|(it, offered)| {
                let found = counted.iter().map(|(kind, count)| offered.of(kind).min(count)).sum::<u32>();
                (found, it.holds(needs), it.cores.min(needs.cores), it.memory_bytes)
            })?;
            let keys = if counted.is_empty() { "`cores` or `memory`" } else { "`resources`, `cores` or `memory`" };
            (!closest.holds(needs) || !offered.holds(counted)).then(|| Mistake {
                line: lines.resources[stage as usize],
                message: format!(
                    "a {stage} task needs {}, which no worker has; the closest has {}. Lower {keys}, or start a larger worker",
                    needs.describe_with(counted),
                    closest.describe_with(offered)
                ),
            })
        };
        while let Some(mistake) = self.read(|board| Stage::ALL.into_iter().find_map(|stage| mistake(board, stage))) {
            if !self.read(Board::awaits_workers) {
                return Err(Refusal::Mistake(mistake));
            }
            self.host.sleep(TICK).await;
        }
        Ok(())
    }

    pub(super) fn overview_for(&self, user: &User) -> SchedulerStatus {
        let overview = self.overview();
        SchedulerStatus { jobs: overview.jobs.into_iter().map(|job| shown_to(user, job)).collect(), ..overview }
    }

    pub(crate) fn overview(&self) -> SchedulerStatus {
        let cpu_us = self.host.cpu_time().as_micros() as u64;
        let messages = *self.messages.lock();
        self.read(|board| SchedulerStatus {
            cpu_us,
            messages,
            scheduler: self.name,
            workers: (board.fleet.workers.values())
                .filter(|worker| worker.suspicion.is_none() || worker.health.sickness.is_some())
                .map(|worker| WorkerStatus {
                    name: worker.name(),
                    addr: worker.addr.to_string(),
                    slots: worker.capacity.cores,
                    busy_slots: worker.held.cores.min(worker.capacity.cores),
                    memory_bytes: worker.capacity.memory_bytes,
                    sickness: worker.health.sickness,
                    draining: worker.is_leaving(),
                    counted: worker.counted.clone(),
                    busy_counted: worker.held_counted.clone(),
                    lagging_percent: worker.speed.lags().then(|| (worker.speed.pace() * 100.0) as u32),
                })
                .collect(),
            scripts: board.scripts.table.counts,
            users: board.shares_of_users(),
            queues: board.shares.queues(|claimant| board.waiting_count(claimant)),
            jobs: board.jobs.values().map(|job| job.status()).filter(|job| !job.state.is_final()).collect(),
        })
    }

    /// Returns the status of the job with this `id`, or else of whichever job has the name now.
    pub(crate) async fn status(&self, name: &JobName, id: Option<&str>, hold: bool) -> Result<JobStatus, Error> {
        if hold {
            failpoint("holding-status").await;
        }
        let is_meant = |status: &JobStatus| id.is_none_or(|id| id == status.id);
        let admitted = self.read(|board| board.named(name).map(|job| (job.status(), job.verdict.subscribe())));
        if let Some((status, mut verdict)) = admitted.filter(|(status, _)| is_meant(status)) {
            if !hold {
                let waiting_for = self.read(|board| board.waiting_for(board.named(name)?.job.id));
                return Ok(JobStatus { waiting_for, ..status });
            }
            // In a task of its own, since a `watch` would wake one connection's calls in an order that no seed decides.
            let (waiting, ended) = async move { verdict.wait_for(Option::is_some).await.ok()?.clone() }.remote_handle();
            self.host.detach(waiting);
            let ended = self.host.timeout(HOLD_TIME, ended);
            let newest =
                || self.read(|board| board.named(name).map(JobProgress::status)).filter(|it| it.id == status.id);
            return Ok(ended.await.ok().flatten().or_else(newest).unwrap_or(status));
        }
        let named = self.ledger.named(name).await?.ok_or_else(|| name.not_found())?;
        let status = named.jobs().map(|(_, status)| status).find(|status| is_meant(status)).ok_or_else(|| {
            Error::not_found(format!(
                "the job {} has ended, and so many have had its name since that it is forgotten",
                name.name
            ))
        })?;
        // It is just being submitted, and whoever waits for it will ask again at once.
        if hold && !status.state.is_final() {
            self.host.sleep(TICK).await;
        }
        Ok(status.clone())
    }

    pub(crate) fn newest_status(&self, named: &NameRecord) -> JobStatus {
        self.read(|board| Some(board.jobs.get(&named.id)?.status())).unwrap_or_else(|| named.status.clone())
    }

    async fn logs(self: &Arc<Self>, name: &JobName, after: Option<LogPosition>) -> Response {
        let term = self.ledger.term;
        let after = after.filter(|after| after.0 == term).map(|after| after.1);
        let followed = self.step(|board| {
            let (id, end) = board.named(name).map(|job| (job.job.id, job.log_feed.end()))?;
            board.follow_logs(id, after.is_none());
            Some((id, after.unwrap_or(end)))
        });
        self.host.sleep(HOLD_TIME).await;
        let news = self.read(|board| {
            let (id, after) = followed?;
            let feed = &board.jobs.get(&id)?.log_feed;
            Some((feed.since(after), Some(LogPosition(term, feed.end()))))
        });
        let (attempts, next_after) = news.unwrap_or_default();
        Response::Logs { attempts, next_after }
    }

    async fn attempts(&self, name: &JobName, after: Option<String>) -> SchedulerAnswer {
        let id = self.ledger.named(name).await?.ok_or_else(|| name.not_found())?.id;
        let mut attempts = Vec::new();
        // Memory is read first, since attempts move from there to the filesystem.
        if after.is_none() {
            self.read(|board| {
                attempts.extend(board.jobs.get(&id).into_iter().flat_map(|job| job.unsaved.clone()));
                attempts.extend(board.running_attempts(id));
            });
        }
        let (saved, next_after) = self.ledger.timeline(name, after).await?;
        attempts.extend(saved);
        Ok(Response::Attempts { attempts, next_after })
    }
}

fn shown_to(user: &User, job: JobStatus) -> JobStatus {
    if user.superuser || user.name == job.user { job } else { job.without_secrets() }
}
