//! Copying ranges of files into packs: by this process, or if there are many by a job, whose tasks the workers share.
//!
//! A task's *order* holds the target's keys. It is a file in the run's witness, which only administrators can enter, and the
//! job's spec and logs hold only its path.

use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use pactfs_client::{FileRange, Files};
use pactfs_job_api::{JobClient, JobState, Submission};
use pactfs_types::FsPath;
use serde::{Deserialize, Serialize};

use crate::register::{or_nothing, pin_name, witness};
use crate::stored::catalog::PointTables;
use crate::stored::cipher::BackupKey;
use crate::stored::objects::{Blob, PACK_BYTES, Pack, PointId, Target, decode, encode};
use crate::stored::store::{LABEL, Patience, Store, TargetAddress};
use crate::upkeep::{check_blobs, delete_unused_packs};

const PIECES_PER_PACK_MAX: usize = 1024;
const PACKS_AT_ONCE: usize = 12;
const PACKS_AT_ONCE_IN_A_TASK: usize = 2;
const PACKS_PER_TASK_MAX: usize = 64;
/// After this a task fails, and the command waits for the target instead. An upload is silent, and many may share one link.
const TASKS_PATIENCE: Patience = Patience { failing: Duration::from_secs(30), silent: Duration::from_secs(900) };
/// A job that has no task running for this long, as on a cluster that is full, is given up.
const QUEUEING_MAX: Duration = Duration::from_secs(30);

/// Since format 4.
#[derive(Clone, Serialize, Deserialize)]
pub struct WantedPiece {
    pub path: FsPath,
    pub offset: u64,
    pub bytes: u32,
}

/// Since format 4.
#[derive(Serialize, Deserialize)]
struct SendingOrder {
    address: TargetAddress,
    key: Option<BackupKey>,
    run: PointId,
    packs: Vec<Vec<WantedPiece>>,
}

pub struct Sender {
    pub files: Files,
    pub target: Target,
    pub run: PointId,
    /// With the fewest bytes that are worth a job.
    pub jobs: Option<(JobClient, u64)>,
    pub bytes_sent: u64,
    pub bytes_sent_by_workers: u64,
    pub why_not_by_workers: Option<String>,
}

impl Sender {
    pub fn snapshot(&self) -> Files {
        self.files.at(&pin_name(&self.target, self.run))
    }

    /// Gives a durable blob for each piece. `tables` have all that the run has sent before.
    pub async fn send(&mut self, pieces: Vec<WantedPiece>, tables: PointTables) -> Result<Vec<Blob>> {
        let bytes: u64 = pieces.iter().map(|piece| u64::from(piece.bytes)).sum();
        let (mut packs, mut filled) = (Vec::<Vec<_>>::new(), 0);
        for piece in pieces {
            if packs.last().is_none_or(|pack| filled >= PACK_BYTES || pack.len() == PIECES_PER_PACK_MAX) {
                filled = 0;
                packs.push(Vec::new());
            }
            filled += piece.bytes as usize;
            packs.last_mut().expect("there is one").push(piece);
        }
        self.bytes_sent += bytes;
        if let Some((jobs, _)) = self.jobs.as_ref().filter(|(_, bytes_min)| bytes >= *bytes_min.max(&1)) {
            match self.send_by_job(jobs, &packs).await {
                Ok(blobs) => {
                    self.bytes_sent_by_workers += bytes;
                    return Ok(blobs);
                }
                Err(error) => (self.jobs, self.why_not_by_workers) = (None, Some(format!("{error:#}"))),
            }
            // The target may have no room for these bytes twice. If they stay, pruning finds them.
            _ = delete_unused_packs(&self.target, tables, self.run).await;
        }
        send_packs(&self.files, &self.target, self.run, packs, PACKS_AT_ONCE).await
    }

    async fn send_by_job(&self, jobs: &JobClient, packs: &[Vec<WantedPiece>]) -> Result<Vec<Blob>> {
        let slots: usize = jobs.scheduler_status().await?.workers.iter().map(|worker| worker.slots as usize).sum();
        ensure!(slots > 0, "the cluster has no workers");
        let folder = witness(&self.target, self.run).join("job")?;
        let shares = packs.chunks(packs.len().div_ceil(slots).min(PACKS_PER_TASK_MAX));
        let sent = async {
            for (task, packs) in shares.clone().enumerate() {
                let (address, key) = (self.target.store.address.clone(), self.target.cipher.key.clone());
                let order = SendingOrder { address, key, run: self.run, packs: packs.to_vec() };
                self.files.put(&folder.join(&format!("orders/{task:08}"))?, encode(&order)).await?;
            }
            self.run_job(jobs, &folder).await?;
            let (mut blobs, mut samples) = (Vec::new(), Vec::<Blob>::new());
            for (task, packs) in shares.enumerate() {
                let part = self.files.read(&folder.join(&format!("sent/part-{task:05}"))?).await?;
                let sent: Vec<Blob> = decode(&hex::decode(part.trim_ascii())?)?;
                ensure!(sent.len() == packs.iter().map(Vec::len).sum::<usize>(), "task {task} answered another order");
                samples.extend(sent.last());
                blobs.extend(sent);
            }
            check_blobs(&self.target, &samples).await.context("it cannot read what the workers have sent")?;
            Ok(blobs)
        };
        let sent = sent.await;
        or_nothing(self.files.remove_tree(&folder).await)?;
        sent
    }

    async fn run_job(&self, jobs: &JobClient, folder: &FsPath) -> Result<()> {
        let name = format!("backup-{}", self.run);
        let spec = format!(
            "name = '{name}'\ninput = ['{folder}/orders']\nformat = 'bytes'\noutput = '{folder}/sent'\n\
             max_attempts = 2\n[map]\ncommand = 'pactfs backup send'\n"
        );
        let submission = Submission::parse(&spec, ".".as_ref())?.again(true);
        let (progress, mut heard) = tokio::sync::watch::channel(());
        let run = jobs.run(&submission, |job| _ = progress.send_if_modified(|()| job.attempts_running > 0));
        let stalled = async { while tokio::time::timeout(QUEUEING_MAX, heard.changed()).await.is_ok() {} };
        let job = tokio::select! {
            job = run => job?,
            () = stalled => jobs.cancel(&name).await?,
        };
        ensure!(job.state != JobState::Cancelled, "job {name} found no free slot, or was cancelled");
        ensure!(job.state == JobState::Published, "job {name} failed; see `pactfs job logs {name}`");
        Ok(())
    }
}

/// One task's work. It gives the line that the task prints.
pub async fn send_order(files: &Files, order: &[u8]) -> Result<String> {
    let SendingOrder { address, key, run, packs } = decode(order)?;
    let target = Target::open(Store::open(address, TASKS_PATIENCE).await?, key).await?;
    if let TargetAddress::Folder(folder) = &target.store.address {
        // A task has an account of its own, and whoever may read the label must be able to read its packs.
        let readers = folder.join(LABEL).metadata()?.mode() & 0o044;
        rustix::process::umask(rustix::fs::Mode::from_raw_mode(0o077 & !readers));
    }
    ensure!(target.catalog().await?.runs.contains(&run), "the run is over, or this machine sees another target there");
    Ok(hex::encode(encode(&send_packs(files, &target, run, packs, PACKS_AT_ONCE_IN_A_TASK).await?)))
}

async fn send_packs(
    files: &Files,
    target: &Target,
    run: PointId,
    packs: Vec<Vec<WantedPiece>>,
    at_once: usize,
) -> Result<Vec<Blob>> {
    let snapshot = files.at(&pin_name(target, run));
    let sends = packs.into_iter().map(|pieces| send_pack(snapshot.clone(), target.clone(), run, pieces));
    Ok(crate::tasks::run_all(at_once, sends).await?.concat())
}

async fn send_pack(snapshot: Files, target: Target, run: PointId, pieces: Vec<WantedPiece>) -> Result<Vec<Blob>> {
    let range = |WantedPiece { path, offset, bytes }| FileRange { path, offset, length: bytes.into() };
    let ranges = Vec::from_iter(pieces.into_iter().map(range));
    let (reads, sealer) = (snapshot.read_many(&ranges).await?, target.clone());
    let fill = move || {
        let (mut pack, mut blobs) = (Pack::new(run), Vec::new());
        for (range, read) in ranges.iter().zip(reads) {
            let read = read?;
            ensure!(read.len() as u64 == range.length, "{} is shorter than its extents", range.path);
            blobs.push(pack.add(&sealer, &read));
        }
        Ok((pack, blobs))
    };
    let (pack, blobs) = tokio::task::spawn_blocking(fill).await??;
    pack.store(&target).await.map(|()| blobs)
}
