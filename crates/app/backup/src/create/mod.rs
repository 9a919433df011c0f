//! Making points, and telling the cluster how that is going.

mod changes;
mod queue;
mod round;
mod run;
mod sending;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use pactfs_client::Client;
use pactfs_job_api::JobClient;

use self::run::{InsideTheCluster, Run};
use self::sending::Sender;
pub use self::sending::send_order;
use crate::register::{HealthRecord, now_ms, or_nothing, pin_name, release, witnesses};
use crate::stored::catalog::Point;
use crate::stored::cipher::BackupKey;
use crate::stored::objects::{PointId, Target};
use crate::stored::store::{Damaged, LABEL, Store, TargetAddress};
use crate::upkeep::judging;

/// How often a run begins again because another has dismissed it.
const RESTARTS_MAX: usize = 20;

/// The backups of one cluster to one target.
pub struct Backup {
    pub client: Client,
    pub address: TargetAddress,
    pub key: Option<BackupKey>,
    /// With the fewest bytes that are worth a job.
    pub jobs: Option<(JobClient, u64)>,
    /// How often the caller means to make a point.
    pub every: Option<Duration>,
    /// Builds on no point, and on a draft only once that has been verified.
    pub is_afresh: bool,
    /// Compares every name, besides asking the cluster which have changed.
    pub compares_all: bool,
}

pub struct Created {
    pub point: Point,
    /// Of files, before compression.
    pub bytes_sent: u64,
    pub bytes_sent_by_workers: u64,
}

impl Backup {
    /// Makes one point. It waits without limit for a target that is full or out of reach, and tells `warn` and the cluster.
    pub async fn create(&self, warn: impl Fn(&str)) -> Result<Created> {
        ensure!(self.client.whoami().await?.superuser, "only an administrator may make a backup");
        let store = Store::open(self.address.clone(), Duration::MAX.into()).await?;
        let (health, mut troubles) =
            (HealthRecord::expected(&self.client, &self.address).await?, store.trouble.subscribe());
        let (is_known, health) = (health.is_some(), tokio::sync::Mutex::new(health));
        // A place counts as a target once it has been opened, so that a mistyped one leaves no alert.
        let record = async |trouble: Option<String>, saved_ms: Option<u64>| {
            let Some(record) = &mut *health.lock().await else { return Ok(()) };
            record.health.trouble = trouble.map(|why| format!("{why:.500}"));
            record.health.saved_ms = saved_ms.unwrap_or(record.health.saved_ms);
            record.save(&self.client).await
        };
        let work = async {
            let target = self.open(store.clone(), is_known).await?;
            let saved_ms = self.newest_own_point(&target).await?.map_or(0, |point| point.created_ms);
            let every_ms = self.every.map(|every| every.as_millis() as u64);
            let mut record = health.lock().await;
            *record = Some(HealthRecord::open(&self.client, &target, saved_ms, every_ms).await?);
            drop(record);
            for _ in 0..=RESTARTS_MAX {
                if let Some(created) = queue::in_turn(&self.client, &target, &warn, self.run(&target, &warn)).await? {
                    return Ok(created);
                }
            }
            bail!("other commands keep overtaking this one; stop every other `backup create` to {}", self.address)
        };
        let report_waits = async {
            while troubles.changed().await.is_ok() {
                let trouble = troubles.borrow_and_update().clone();
                trouble.iter().for_each(|why| warn(why));
                _ = record(trouble, None).await;
                tokio::time::sleep(Duration::from_secs(5)).await;
            }
        };
        let result = tokio::select! { result = work => result, () = report_waits => unreachable!("the store is ours") };
        match result {
            Ok(created) => {
                let flaw = format!("it lacks the paths of over {} bytes; move those up", changes::SAVED_PATH_BYTES_MAX);
                let flaw = created.point.lacks_deep_paths.then_some(flaw);
                flaw.iter().for_each(|why| warn(why));
                if let Err(error) = record(flaw, Some(created.point.created_ms)).await {
                    warn(&format!("the point is made, but the cluster could not be told: {error:#}"));
                }
                Ok(created)
            }
            Err(error) => {
                _ = record(Some(format!("{error:#}")), error.is::<InsideTheCluster>().then_some(0)).await;
                Err(error)
            }
        }
    }

    async fn open(&self, store: Arc<Store>, is_known: bool) -> Result<Target> {
        let is_new = store.get(LABEL).await?.is_none();
        if is_new {
            ensure!(
                self.is_afresh || !is_known,
                "{} has held a backup, and now has no {LABEL}; mount its disk, or give --afresh to begin a new one there",
                self.address
            );
            Target::found(&store, self.key.clone()).await?;
        }
        let target = Target::open(store, self.key.clone()).await?;
        if is_new || !is_known {
            target.store.check_refuses_to_overwrite().await?;
        }
        Ok(target)
    }

    async fn newest_own_point(&self, target: &Target) -> Result<Option<Point>> {
        let (own, points) = (witnesses(&self.client, target).await?, target.catalog().await?.points);
        let Some(newest) = points.into_iter().rfind(|point| own.contains(point)) else { return Ok(None) };
        match judging(target).await?.manifest(newest).await {
            Err(error) if error.is::<Damaged>() => Ok(None),
            point => point.map(Some),
        }
    }

    /// `None` if another run has dismissed this one.
    async fn run(&self, target: &Target, warn: impl Fn(&str)) -> Result<Option<Created>> {
        let (client, before) = (&self.client, target.catalog().await?);
        let id = PointId((now_ms() / 1000) << 32 | u64::from(rand::random::<u32>()));
        let sender = Sender {
            files: client.files(),
            target: target.clone(),
            run: id,
            jobs: self.jobs.clone(),
            bytes_sent: 0,
            bytes_sent_by_workers: 0,
            why_not_by_workers: None,
        };
        let Self { is_afresh, compares_all, .. } = *self;
        let mut run = Run { client, sender, is_afresh, compares_all, lacks_deep_paths: false, names_missed: 0 };
        let point = match run.make_point(&before, &warn).await {
            Ok(point) => point,
            Err(error) => {
                _ = or_nothing(client.delete_snapshot(&pin_name(target, id)).await);
                let is_rival = |run: &PointId| *run != id && !before.runs.contains(run);
                let now = target.catalog().await;
                let has_lost =
                    now.is_ok_and(|it| it.points.last() != before.points.last() || it.runs.iter().any(is_rival));
                if let Err(error) = run.withdraw(&before).await {
                    warn(&format!("what this run has sent stays for now: {error:#}"));
                }
                return if has_lost { Ok(None) } else { Err(error) };
            }
        };
        if let Err(error) = release(client, target).await {
            warn(&format!("the point is made, but an older snapshot stays until the next: {error:#}"));
        }
        if let missed @ 1.. = run.names_missed {
            warn(&format!(
                "{missed} changes were found only by comparing every name, which is a bug. Earlier points may lack them"
            ));
        }
        let Sender { bytes_sent, bytes_sent_by_workers, why_not_by_workers, .. } = run.sender;
        why_not_by_workers.iter().for_each(|why| warn(&format!("this command sent the bytes itself, since {why}")));
        Ok(Some(Created { point, bytes_sent, bytes_sent_by_workers }))
    }
}
