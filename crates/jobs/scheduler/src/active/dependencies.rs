//! Dependencies between jobs: a job with `after` waits for others, fails with them, and is resumed with them.
//!
//! A job waits for ids, not names, and only for jobs that existed before it. So there can be no cycle.

use std::sync::Arc;

use futures::future::select_all;
use pactfs_job_api::JobState;
use pactfs_job_api::failpoint::failpoint;
use pactfs_job_api::job::{AwaitedJob, Job};
use pactfs_types::{ErrorKind, Result};

use super::Active;
use crate::board::queue_passes::QueuePass;
use crate::clock::TICK;
use crate::ledger::publication::{Inherited, rehearse};
use crate::ledger::{await_room, persist};

impl Active {
    /// Returns the job with its input pinned, or nothing if it has ended.
    pub async fn await_predecessors(self: &Arc<Self>, mut job: Arc<Job>) -> Result<Option<Arc<Job>>> {
        while !job.awaited.is_empty() {
            let endings = job.awaited.iter().map(|awaited| Box::pin(self.await_ending(&job, awaited)));
            let Some((state, index, _)) = self.unless_ended(job.id, select_all(endings)).await else { return Ok(None) };
            if state? == Some(JobState::Published) {
                let (submitter, awaited) = (&job.submitter(), &job.awaited[index]);
                if let Some(why) = persist(&self.host, || self.compare_joined(submitter, awaited)).await? {
                    return self.retire(&job, JobState::Failed, Some(why)).await.map(|()| None);
                }
                let Some(inherited) = self.unless_ended(job.id, self.inherited_now(&job)).await else {
                    return Ok(None);
                };
                let published = &job.awaited[index].id;
                let stopping =
                    await_room(&self.host, || self.ledger.stop_awaiting(&job, published, inherited.as_ref()));
                let Some(now) = stopping.await? else { return Ok(None) };
                job = Arc::new(now);
                self.step(|board| board.jobs.get_mut(&job.id).map(|progress| progress.job = job.clone()));
                continue;
            }
            // Either this sees that the other has been resumed, or `resume_dependents` sees that this has failed.
            let _turn = self.dependents.lock().await;
            if let Some(why) = persist(&self.host, || self.blocker(&job)).await? {
                failpoint("giving-up-waiting").await;
                return self.retire(&job, JobState::Failed, Some(why)).await.map(|()| None);
            }
        }
        Ok(Some(job))
    }

    /// For a job that is about to start, since those before it may have made the folder that it publishes in. Whatever
    /// would bar its publication may yet be mended.
    async fn inherited_now(&self, job: &Job) -> Option<Inherited> {
        if job.awaited.iter().any(|awaited| awaited.id != job.awaited[0].id) {
            return None;
        }
        let submitter = self.submitter(&job.submitter());
        await_room(&self.host, || persist(&self.host, || rehearse(&submitter, &job.spec))).await.ok()
    }

    /// Resumes each of a user's jobs that failed only by waiting, and that nothing hinders any more.
    pub async fn resume_dependents(self: &Arc<Self>, user: &str) -> Result<()> {
        let _turn = self.dependents.lock().await;
        let mut unstarted = self.ledger.unstarted_jobs(user).await?;
        // So each comes after all that it waits for.
        unstarted.sort_by_key(|named| named.origin);
        for named in unstarted {
            if let Some(named) = self.settled(&named.name()).await?
                && let Some(job) = self.ledger.kept_job(&named.name()).await?.filter(|job| !job.awaited.is_empty())
                && self.blocker(&job).await?.is_none()
                && self.compare_predecessors(&named).await?.is_none()
                && let Some(pass) = self.pass_for(&job).await?
            {
                match self.revive(&named, job, named.nonce, pass).await {
                    // Its user has too many jobs, or the namenodes no room. It stays failed, and can be resumed by hand.
                    Err(error) if error.kind == ErrorKind::Denied || error.is_namenodes_full() => break,
                    revived => revived?,
                }
            }
        }
        Ok(())
    }

    /// Nothing if its submitter may no longer use its queue.
    async fn pass_for(self: &Arc<Self>, job: &Job) -> Result<Option<QueuePass>> {
        let user = match self.ledger.client.acting_for(job.user.clone()).whoami().await {
            Err(error) if error.kind == ErrorKind::Denied => return Ok(None),
            user => user?,
        };
        Ok(self.step(|board| board.enter_queue(&user, job.spec.queue())).ok())
    }

    /// Why it is no use for this job to wait, if so.
    pub async fn blocker(&self, job: &Job) -> Result<Option<String>> {
        for awaited in &job.awaited {
            let fate = match self.recorded_state(job, awaited).await? {
                Some(JobState::Failed) => "failed",
                Some(JobState::Cancelled) => "was cancelled",
                Some(JobState::Queued | JobState::Running | JobState::Published) => continue,
                None => "has been forgotten",
            };
            return Ok(Some(format!("it waited for the job {}, which {fate}", awaited.name)));
        }
        Ok(None)
    }

    /// Gives nothing for a job that has been forgotten.
    async fn await_ending(&self, job: &Job, awaited: &AwaitedJob) -> Result<Option<JobState>> {
        loop {
            let running = self.read(|board| {
                let other = board.named(&awaited.of(job)).filter(|other| other.job.origin.to_string() == awaited.id)?;
                Some(other.verdict.subscribe())
            });
            // The channel closes when it has been retired.
            if let Some(mut verdict) = running {
                while verdict.changed().await.is_ok() {}
            }
            match persist(&self.host, || self.recorded_state(job, awaited)).await? {
                Some(JobState::Queued | JobState::Running) => self.host.sleep(TICK).await,
                ended => return Ok(ended),
            }
        }
    }

    async fn recorded_state(&self, job: &Job, awaited: &AwaitedJob) -> Result<Option<JobState>> {
        let named = self.ledger.named(&awaited.of(job)).await?;
        Ok(named.and_then(|named| Some(named.jobs().find(|(_, status)| status.id == awaited.id)?.1.state)))
    }
}
