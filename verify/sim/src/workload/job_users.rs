//! Users who submit jobs, wait for them, cancel some, and keep looking at their output.
//!
//! Every client machine submits every job, and does so again after a restart. All must join the same one,
//! unless it has failed or been cancelled.

use std::path::Path;

use futures::future::join_all;
use pactfs_client::Client;
use pactfs_host::Host;
use pactfs_job_api::{JobClient, JobState, JobStatus, Submission};
use pactfs_types::op::Detail;
use pactfs_types::{ErrorKind, Result};

use crate::jobs::{JobPlan, OutputParts};
use crate::world::World;

/// Returns when every job has ended.
pub async fn run(world: &World, host: &Host, files: Client, jobs: JobClient) {
    let user = &JobUser { world, host, files, jobs };
    let see_through = |plan| async move {
        tokio::select! {
            biased;
            () = user.see_to_its_end(plan) => {}
            () = user.watch_output(plan) => {}
            () = user.cancel(plan) => {}
        }
    };
    join_all(world.knobs.jobs.iter().map(see_through)).await;
    user.files.close().await;
}

struct JobUser<'a> {
    world: &'a World,
    host: &'a Host,
    files: Client,
    jobs: JobClient,
}

impl JobUser<'_> {
    async fn see_to_its_end(&self, plan: &JobPlan) {
        self.host.sleep(plan.submitted_after.saturating_sub(self.world.executor.now())).await;
        while let Err(error) = self.submit_and_wait(plan).await {
            if !error.kind.ends_transaction() {
                self.world.fail(format!("the user of {} is told: {error}", plan.name));
            }
            self.host.sleep(self.world.dice.millis(10..=500)).await;
        }
    }

    async fn submit_and_wait(&self, plan: &JobPlan) -> Result<()> {
        let (txn, input) = (self.files.begin().await?, plan.path("in"));
        if !txn.exists(&input).await? {
            txn.mkdir(&input.parent().expect("it is in the job's folder")).await?;
            txn.put(&input, String::from_iter((0..plan.maps).map(|map| format!("{map}\n"))).into()).await?;
            txn.create(&plan.path("effects")).await?;
        }
        txn.commit().await?;
        let submission = Submission::parse(&plan.spec(), Path::new("."))?;
        let note = |status: &JobStatus| self.world.note_status(status);
        let status = match self.jobs.run(&submission, note).await {
            // It has joined its own job, whose tasks read the file of effects and append to it.
            Err(error) if error.message.contains(&format!("the job itself changed {}", plan.path("effects"))) => {
                self.jobs.wait(&plan.name, note).await?
            }
            status => status?,
        };
        self.world.note_status(&status);
        if status.state == JobState::Published && self.world.look_at_output(&self.files, plan).await?.is_none() {
            self.world.fail(format!("{} is published, and has no output", plan.name));
        }
        Ok(())
    }

    async fn watch_output(&self, plan: &JobPlan) {
        loop {
            self.host.sleep(self.world.dice.millis(100..=3000)).await;
            _ = self.world.look_at_output(&self.files, plan).await;
        }
    }

    async fn cancel(&self, plan: &JobPlan) {
        if let Some(after) = plan.cancelled_after.filter(|_| plan.doomed.is_none()) {
            self.host.sleep(plan.submitted_after + after).await;
            _ = self.jobs.cancel(&plan.name).await.inspect(|status| self.world.note_status(status));
        }
        std::future::pending().await
    }
}

impl World {
    /// A job's end must stand. An answer may be overtaken, so it can be older than the last.
    pub fn note_status(&self, status: &JobStatus) {
        let told = &mut self.jobs.lock().told;
        let known = told.entry(status.id.clone()).or_insert_with(|| status.clone());
        if !known.state.is_final() {
            *known = status.clone();
        } else if status.state.is_final() && known.state != status.state {
            self.fail(format!("users are told that {} is {:?}, and then {:?}", known.name, known.state, status.state));
        }
    }

    /// Fails the run if the output has changed or gone since it was first seen.
    pub async fn look_at_output(&self, files: &Client, plan: &JobPlan) -> Result<Option<OutputParts>> {
        let was_seen = self.jobs.lock().outputs.contains_key(&plan.name);
        let txn = files.begin().await?;
        let mut parts = OutputParts::new();
        match txn.list(&plan.path("out"), Detail::Names).await {
            Err(error) if error.kind == ErrorKind::NotFound => {
                if was_seen {
                    self.fail(format!("the output of {} has gone", plan.name));
                }
                return Ok(None);
            }
            entries => {
                for entry in entries? {
                    parts.insert(entry.name.to_string(), txn.read(&plan.path(&format!("out/{}", entry.name))).await?);
                }
            }
        }
        let first = self.jobs.lock().outputs.entry(plan.name.clone()).or_insert_with(|| parts.clone()).clone();
        if first != parts {
            self.fail(format!("the output of {} was {first:?}, and is now {parts:?}", plan.name));
        }
        Ok(Some(parts))
    }
}
