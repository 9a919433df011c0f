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
    /// When the snapshot of its newest point was taken, or zero if it has no point of this cluster.
    pub saved_ms: u64,
    pub every_ms: Option<u64>,
    pub trouble: Option<String>,
}

impl TargetHealth {
    /// That of its newest point, if it has one.
    pub fn age(&self) -> Option<Duration> {
        (self.saved_ms != 0).then(|| Duration::from_secs(now_ms().saturating_sub(self.saved_ms) / 1000))
    }

    /// What an operator should be told, if anything.
    pub fn advice(&self) -> Option<String> {
        let (target, why) =
            (&self.target, self.trouble.as_deref().unwrap_or("see that `pactfs backup create` is running"));
        let Some(age) = self.age() else { return Some(format!("The backup to {target} has no point yet: {why}.")) };
        let is_overdue =
            self.every_ms.is_some_and(|every| age.as_millis() > 2 * u128::from(every) + u128::from(GRACE_MS));
        (is_overdue || self.trouble.is_some())
            .then(|| format!("The backup to {target} is {} behind: {why}.", humantime::format_duration(age)))
    }
}

/// A target's health, with its address and the host by which it was last reached. Those are further keys of the note,
/// which release 0.4.0 drops.
#[derive(Clone)]
pub struct HealthRecord {
    /// A second target with one address has its host in its name too.
    address: String,
    host: Option<String>,
    pub health: TargetHealth,
}

impl HealthRecord {
    async fn all(files: &Files) -> Result<Vec<Self>> {
        let entries = or_nothing(files.list(&path("targets"), Detail::StatsAndNotes).await)?;
        let parse = |note: &[u8]| {
            let note: serde_json::Value = serde_json::from_slice(note).ok()?;
            let address = note["address"].as_str().or(note["target"].as_str())?.to_owned();
            Some(Self {
                address,
                host: note["host"].as_str().map(str::to_owned),
                health: serde_json::from_value(note).ok()?,
            })
        };
        Ok(entries.iter().filter_map(|entry| parse(entry.note.as_ref()?)).collect())
    }

    fn was_reached_by(&self, address: &TargetAddress) -> bool {
        self.address == address.to_string() && self.host.as_ref().is_none_or(|host| *host == address.host())
    }

    /// That of the target which should be at `address`. A folder may be one that other machines have mounted too.
    pub async fn expected(files: &Files, address: &TargetAddress) -> Result<Option<Self>> {
        let (all, is_folder) = (Self::all(files).await?, matches!(address, TargetAddress::Folder(_)));
        let shared = all.iter().find(|it| is_folder && it.address == address.to_string());
        Ok(all.iter().find(|it| it.was_reached_by(address)).or(shared).cloned())
    }

    /// Updates or makes that of a target which has been opened.
    pub async fn open(files: &Files, target: &Target, saved_ms: u64, every_ms: Option<u64>) -> Result<Self> {
        let (address, all) = (&target.store.address, Self::all(files).await?);
        let by_id = all.iter().find(|it| it.address == address.to_string() && it.health.target_id == target.id());
        let has_namesake = all.iter().any(|it| it.health.target == address.to_string());
        let name = if has_namesake { format!("{address} on {}", address.host()) } else { address.to_string() };
        let known = by_id.or(all.iter().find(|it| it.was_reached_by(address)));
        let known = known.map_or(TargetHealth { target: name, ..Default::default() }, |it| it.health.clone());
        let health = TargetHealth {
            target_id: target.id().to_owned(),
            saved_ms,
            every_ms: every_ms.or(known.every_ms),
            ..known
        };
        let record = Self { address: address.to_string(), host: Some(address.host()), health };
        record.save(files).await.map(|()| record)
    }

    pub async fn save(&self, files: &Files) -> Result<()> {
        let (path, mut step, mut note) =
            (health_file(&self.health.target), make_folders(), serde_json::to_value(&self.health)?);
        note["address"] = self.address.clone().into();
        note["host"] = self.host.clone().into();
        step.push(Op::Create { path: path.clone(), if_exists: IfExists::Keep, mode: Some(0o600) });
        step.push(Op::WriteNote { path, note: note.to_string().into() });
        Ok(files.run(step).await.map(drop)?)
    }
}

/// Every target to which this cluster has been backed up. For administrators.
pub async fn health_of_targets(files: &Files) -> Result<Vec<TargetHealth>> {
    Ok(HealthRecord::all(files).await?.into_iter().map(|it| it.health).collect())
}

/// Has the cluster stop watching a target, and drop the snapshot that it kept for it. The target is not touched.
pub async fn forget(files: &Files, target: &str) -> Result<()> {
    let absolute = TargetAddress::parse(target, []).map_or(target.to_owned(), |address| address.to_string());
    let is_meant = |it: &HealthRecord| it.health.target.trim_end_matches('/') == absolute.trim_end_matches('/');
    let (meant, others): (Vec<_>, Vec<_>) = HealthRecord::all(files).await?.into_iter().partition(is_meant);
    let known = Vec::from_iter(others.iter().map(|it| &it.health.target));
    anyhow::ensure!(!meant.is_empty(), "the cluster knows no target {target}, but only these: {known:?}");
    for HealthRecord { health, .. } in meant {
        for pin in pins_for(files, &health.target_id).await? {
            or_nothing(files.delete_snapshot(&pin).await)?;
        }
        files.remove(&health_file(&health.target)).await?;
    }
    Ok(())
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

/// Its note is the queue of the commands that want the target.
pub async fn make_queue_file(files: &Files, target: &Target) -> Result<FsPath> {
    let (path, mut step) = (path(&format!("queue-{}", target.id())), make_folders());
    step.push(Op::Create { path: path.clone(), if_exists: IfExists::Keep, mode: Some(0o600) });
    Ok(files.run(step).await.map(|_| path)?)
}

pub async fn witnesses(files: &Files, target: &Target) -> Result<Vec<PointId>> {
    let entries = or_nothing(files.list_starting(&path("runs"), target.id(), Detail::Names).await)?;
    Ok(entries.iter().filter_map(|entry| run_in(&entry.name)).collect())
}

/// Drops the snapshots and witnesses of runs that are over, but for what the next needs to build on the newest point and the draft.
pub async fn release(files: &Files, target: &Target) -> Result<()> {
    // These come first. A run is in the catalog before it has either.
    let (pins, witnesses) = (pins_for(files, target.id()).await?, witnesses(files, target).await?);
    let catalog = target.catalog().await?;
    let is_over = |run: &PointId| !catalog.runs.contains(run) && catalog.points.last() != Some(run);
    for pin in pins.iter().filter(|pin| run_in(pin).as_ref().is_some_and(is_over)) {
        or_nothing(files.delete_snapshot(pin).await)?;
    }
    for run in witnesses.into_iter().filter(|run| is_over(run) && catalog.draft.is_none_or(|it| it.run != *run)) {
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
