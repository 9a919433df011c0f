//! What the cluster remembers of its backups, in a folder that only administrators can enter.
//!
//! A run makes a *witness*, a folder, after it has taken its snapshot. A filesystem that has the witness therefore has all the
//! history up to that snapshot, and means the same bytes by a block's id. One that is foreign or was rolled back lacks it.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use pactfs_client::Files;
use pactfs_types::op::{Detail, IfExists, OFFSITE_SNAPSHOT_PREFIX, Op, SYSTEM_FOLDER};
use pactfs_types::{ErrorKind, FsPath};
use serde::{Deserialize, Serialize};

use crate::stored::objects::{PointId, Target};
use crate::stored::store::TargetAddress;

/// A target is overdue when it has missed two points, and this much more has passed.
const GRACE_MS: u64 = 3_600_000;

/// How the backups to one target are going. Since format 4.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct TargetHealth {
    pub target: String,
    pub(crate) target_id: String,
    /// When the snapshot of its newest point was taken, or else when the first was begun.
    pub saved_ms: u64,
    pub every_ms: Option<u64>,
    pub trouble: Option<String>,
}

impl TargetHealth {
    pub fn age(&self) -> Duration {
        Duration::from_secs(now_ms().saturating_sub(self.saved_ms) / 1000)
    }

    /// What an operator should be told, if anything.
    pub fn advice(&self) -> Option<String> {
        let is_overdue =
            self.every_ms.is_some_and(|every| self.age().as_millis() > 2 * u128::from(every) + u128::from(GRACE_MS));
        let why = self.trouble.as_deref().or(is_overdue.then_some("see that `pactfs backup create` is running"))?;
        Some(format!("The backup to {} is {} behind: {why}.", self.target, humantime::format_duration(self.age())))
    }

    pub(crate) async fn load(files: &Files, address: &TargetAddress) -> Result<Option<Self>> {
        Ok(health_of_targets(files).await?.into_iter().find(|it| it.target == address.to_string()))
    }

    pub(crate) async fn save(&self, files: &Files) -> Result<()> {
        let (path, mut step) = (health_file(&self.target), make_folders());
        step.push(Op::Create { path: path.clone(), if_exists: IfExists::Keep, mode: Some(0o600) });
        step.push(Op::WriteNote { path, note: serde_json::to_vec(self)?.into() });
        Ok(files.run(step).await.map(drop)?)
    }
}

/// Every target to which this cluster has been backed up. For administrators.
pub async fn health_of_targets(files: &Files) -> Result<Vec<TargetHealth>> {
    let entries = or_nothing(files.list(&path("targets"), Detail::StatsAndNotes).await)?;
    Ok(entries.iter().filter_map(|entry| serde_json::from_slice(entry.note.as_ref()?).ok()).collect())
}

/// Has the cluster stop watching a target, and drop the snapshot that it kept for it. The target is not touched.
pub async fn forget(files: &Files, target: &str) -> Result<()> {
    let known = health_of_targets(files).await?;
    let Some(health) = known.iter().find(|it| it.target.trim_end_matches('/') == target.trim_end_matches('/')) else {
        let known = Vec::from_iter(known.iter().map(|it| &it.target));
        anyhow::bail!("the cluster knows no target {target}, but only these: {known:?}");
    };
    for pin in pins_for(files, &health.target_id).await? {
        or_nothing(files.delete_snapshot(&pin).await)?;
    }
    Ok(files.remove(&health_file(&health.target)).await?)
}

pub fn pin_name(target: &Target, run: PointId) -> String {
    format!("{OFFSITE_SNAPSHOT_PREFIX}{}-{run}", target.id())
}

pub fn witness(target: &Target, run: PointId) -> FsPath {
    path(&format!("runs/{}-{run}", target.id()))
}

pub async fn make_witness(files: &Files, target: &Target, run: PointId) -> Result<()> {
    let mut step = make_folders();
    step.push(Op::Mkdir { path: witness(target, run), parents: true, mode: Some(0o700) });
    Ok(files.run(step).await.map(drop)?)
}

pub async fn witnesses(files: &Files, target: &Target) -> Result<Vec<PointId>> {
    let entries = or_nothing(files.list_starting(&path("runs"), target.id(), Detail::Names).await)?;
    Ok(entries.iter().filter_map(|entry| run_in(&entry.name)).collect())
}

/// Drops the snapshots and witnesses of runs that are over, but for the newest point's, on which the next builds.
pub async fn release(files: &Files, target: &Target) -> Result<()> {
    // These come first. A run is in the catalog before it has either.
    let (pins, witnesses) = (pins_for(files, target.id()).await?, witnesses(files, target).await?);
    let catalog = target.catalog().await?;
    let is_over = |run: &PointId| !catalog.runs.contains(run) && catalog.points.last() != Some(run);
    for pin in pins.iter().filter(|pin| run_in(pin).as_ref().is_some_and(is_over)) {
        or_nothing(files.delete_snapshot(pin).await)?;
    }
    for run in witnesses.into_iter().filter(is_over) {
        or_nothing(files.remove_tree(&witness(target, run)).await)?;
    }
    Ok(())
}

async fn pins_for(files: &Files, target_id: &str) -> Result<Vec<String>> {
    let prefix = format!("{OFFSITE_SNAPSHOT_PREFIX}{target_id}-");
    Ok(files.snapshots().await?.into_iter().map(|it| it.name).filter(|name| name.starts_with(&prefix)).collect())
}

fn run_in(name: &str) -> Option<PointId> {
    name.rsplit_once('-')?.1.parse().ok()
}

fn make_folders() -> Vec<Op> {
    let system = path("").parent().expect("it is below the root");
    let folders = [(system, 0o755), (path(""), 0o700), (path("runs"), 0o700), (path("targets"), 0o700)];
    folders.map(|(path, mode)| Op::Mkdir { path, parents: true, mode: Some(mode) }).into()
}

fn health_file(target: &str) -> FsPath {
    path(&format!("targets/{:.32}", blake3::hash(target.as_bytes()).to_hex()))
}

fn path(below: &str) -> FsPath {
    FsPath::root().join(&format!("{SYSTEM_FOLDER}/backups/{below}")).expect("the names are ours")
}

pub fn or_nothing<T: Default>(result: pactfs_types::Result<T>) -> pactfs_types::Result<T> {
    result.or_else(|error| if error.kind == ErrorKind::NotFound { Ok(T::default()) } else { Err(error) })
}

pub fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
