//! Open-loop background load: everyone else who uses the cluster during the night, and how long they wait.
//!
//! All of them keep to a timetable, and a wait is counted from when the work was due. So a stall shows in every
//! request that it delayed, not only in the one that met it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use pactfs_client::Client;
use pactfs_types::FsPath;
use pactfs_types::op::{Detail, Kind, Stat};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::plan::NightPlan;
use crate::BenchReport;
use crate::parallel::{cores, in_parallel};
use crate::report::Latencies;
use crate::small_jobs::{SMALL_JOB_GAP, SmallJobs};
use crate::synthetic::noise;
use crate::testbed::Testbed;

const ANALYSTS: usize = 600;
const ANALYST_GAP: Duration = Duration::from_millis(1);
const WRITE_GAP: Duration = Duration::from_millis(10);
const WATCH_GAP: Duration = Duration::from_millis(20);
/// The analysts' guard. Longer waits are listed by when they began, to show which fault caused them.
const LONG_WAIT: Duration = Duration::from_millis(100);
const FOLDERS: usize = 40;
const FILES_PER_FOLDER: usize = 25;
const FILE_BYTES: usize = 16 << 10;
const READ_BYTES: usize = 4 << 10;

pub struct BackgroundLoad {
    root: FsPath,
    analysts: Vec<Client>,
    writer: Client,
    watcher: Client,
    small_jobs: SmallJobs,
    /// Each output as the watcher first saw it.
    sightings: Mutex<FxHashMap<String, Option<OutputListing>>>,
    over: AtomicBool,
    analyst_waits: Latencies,
    /// Those of stats, listings and reads.
    analyst_waits_by_kind: [Latencies; 3],
    write_waits: Latencies,
    commit_waits: Latencies,
    small_job_waits: Latencies,
    /// The longest of the analysts' and of the writer's, by the tenth of a second in which they were due.
    long_waits: Mutex<BTreeMap<u128, [Duration; 2]>>,
}

/// Names, and each file's size and time. Only its time shows whether a patched file has had all its patches.
type OutputListing = Vec<(String, Option<(u64, i64)>)>;

pub struct RunningLoad {
    background_load: Arc<BackgroundLoad>,
    timetables: JoinSet<Result<()>>,
}

fn content_of(file: usize) -> Bytes {
    noise(file as u64, FILE_BYTES).into()
}

fn path_of(root: &FsPath, file: usize) -> Result<FsPath> {
    Ok(root.join(&format!("projects/{}/sample-{file}", file / FILES_PER_FOLDER))?)
}

impl BackgroundLoad {
    /// Makes their files, and has each of them find the coordinator.
    pub async fn prepare(testbed: &Testbed, plan: &NightPlan) -> Result<Arc<Self>> {
        let (admin, root) = (testbed.admin()?, &testbed.root);
        let files = (0..FOLDERS * FILES_PER_FOLDER).map(|file| {
            let (admin, path) = (admin.clone(), path_of(root, file));
            async move { Ok(admin.put(&path?, content_of(file)).await?) }
        });
        in_parallel(cores(), files).await?;
        let small_jobs = SmallJobs::prepare(testbed, &admin).await?;

        let analysts = (0..ANALYSTS).map(|n| {
            let (analyst, root) = (testbed.user(&format!("analyst{n}")), root.clone());
            async move {
                let analyst = analyst?;
                analyst.stat(&root).await?;
                Ok(analyst)
            }
        });
        Ok(Arc::new(Self {
            root: root.clone(),
            analysts: in_parallel(cores(), analysts).await?,
            writer: testbed.user("writer")?,
            watcher: admin,
            small_jobs,
            sightings: Mutex::new(plan.jobs.iter().map(|job| (job.name.clone(), None)).collect()),
            over: AtomicBool::new(false),
            analyst_waits: Latencies::default(),
            analyst_waits_by_kind: Default::default(),
            write_waits: Latencies::default(),
            commit_waits: Latencies::default(),
            small_job_waits: Latencies::default(),
            long_waits: Mutex::default(),
        }))
    }

    pub fn start(self: Arc<Self>) -> RunningLoad {
        let mut timetables = JoinSet::new();
        timetables.spawn(self.clone().every(ANALYST_GAP, Self::look));
        timetables.spawn(self.clone().every(WRITE_GAP, Self::write));
        timetables.spawn(self.clone().every(WATCH_GAP, Self::watch));
        timetables.spawn(self.clone().every(SMALL_JOB_GAP, Self::run_small_job));
        RunningLoad { background_load: self, timetables }
    }

    /// Starts `work` once in each `gap`, whether or not the last has ended, with its number and when it was due.
    async fn every<F>(self: Arc<Self>, gap: Duration, work: fn(Arc<Self>, u32, Instant) -> F) -> Result<()>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let (first, mut running) = (Instant::now() + gap / 4, JoinSet::new());
        for number in 0.. {
            let due = first + gap * number;
            while Instant::now() < due && !self.over.load(Ordering::Relaxed) {
                tokio::time::sleep_until(due.min(Instant::now() + WATCH_GAP)).await;
            }
            if self.over.load(Ordering::Relaxed) {
                break;
            }
            running.spawn(work(self.clone(), number, due));
            while let Some(ended) = running.try_join_next() {
                ended??;
            }
        }
        running.join_all().await.into_iter().collect()
    }

    async fn look(self: Arc<Self>, number: u32, due: Instant) -> Result<()> {
        let mut random = SmallRng::seed_from_u64(number.into());
        let analyst = &self.analysts[random.random_range(0..ANALYSTS)];
        let file = random.random_range(0..FOLDERS * FILES_PER_FOLDER);
        let path = path_of(&self.root, file)?;
        let right = match number % 3 {
            0 => analyst.stat(&path).await?.size == FILE_BYTES as u64,
            1 => {
                analyst.list(&path.parent().expect("it is in a folder"), Detail::Names).await?.len() == FILES_PER_FOLDER
            }
            _ => {
                let offset = random.random_range(0..FILE_BYTES - READ_BYTES);
                analyst.read_range(&path, offset as u64, READ_BYTES as u64).await?
                    == content_of(file)[offset..][..READ_BYTES]
            }
        };
        self.analyst_waits.record(due.elapsed());
        self.analyst_waits_by_kind[number as usize % 3].record(due.elapsed());
        self.note_wait(0, ANALYST_GAP * number, due.elapsed());
        ensure!(right, "an analyst got a wrong answer about {path}");
        Ok(())
    }

    async fn write(self: Arc<Self>, number: u32, due: Instant) -> Result<()> {
        let txn = self.writer.begin().await?;
        txn.write(&self.root.join(&format!("scratch/{number}"))?, 0, vec![1; READ_BYTES].into()).await?;
        txn.flush().await?;
        let committing = Instant::now();
        txn.commit().await?;
        self.commit_waits.record(committing.elapsed());
        self.write_waits.record(due.elapsed());
        self.note_wait(1, WRITE_GAP * number, due.elapsed());
        Ok(())
    }

    fn note_wait(&self, column: usize, due_after: Duration, wait: Duration) {
        if wait > LONG_WAIT {
            let mut long_waits = self.long_waits.lock();
            let longest = &mut long_waits.entry(due_after.as_millis() / 100).or_default()[column];
            *longest = wait.max(*longest);
        }
    }

    async fn run_small_job(self: Arc<Self>, number: u32, due: Instant) -> Result<()> {
        self.small_job_waits.record(self.small_jobs.run(number, due).await?);
        Ok(())
    }

    /// Notes what each output holds when it first appears.
    async fn watch(self: Arc<Self>, _: u32, _: Instant) -> Result<()> {
        for output in self.watcher.list(&self.root.join("results")?, Detail::Names).await? {
            let seen = self.sightings.lock().get(&output.name).map(Option::is_some);
            ensure!(seen.is_some(), "{} appeared among the results", output.name);
            if seen == Some(false) {
                let listing = self.listing_of(&output.name).await?;
                self.sightings.lock().entry(output.name).or_default().get_or_insert(listing);
            }
        }
        Ok(())
    }

    async fn listing_of(&self, job: &str) -> Result<OutputListing> {
        let entries = self.watcher.list(&self.root.join(&format!("results/{job}"))?, Detail::Stats).await?;
        let of_file = |stat: Stat| (stat.kind == Kind::File).then_some((stat.size, stat.mtime_ns));
        Ok(entries.into_iter().map(|entry| (entry.name, entry.stat.and_then(of_file))).collect())
    }
}

impl RunningLoad {
    pub async fn finish(self, report: BenchReport, lists_waits: bool) -> Result<BenchReport> {
        let all = self.background_load;
        all.over.store(true, Ordering::Relaxed);
        self.timetables.join_all().await.into_iter().collect::<Result<()>>()?;
        let sightings = std::mem::take(&mut *all.sightings.lock());
        for (job, first) in sightings.iter().filter_map(|(job, first)| Some((job, first.as_ref()?))) {
            ensure!(*first == all.listing_of(job).await?, "the output of {job} was seen before it was whole");
        }
        tokio::join!(all.writer.close(), all.watcher.close());
        for (tenth, [looking, writing]) in all.long_waits.lock().iter().filter(|_| lists_waits) {
            let (due, looking, writing) = (*tenth as f64 / 10.0, looking.as_millis(), writing.as_millis());
            eprintln!("{due:6.1} s  longest wait over {LONG_WAIT:?}: analysts {looking} ms, the writer {writing} ms");
        }
        let [stats, listings, reads] = &all.analyst_waits_by_kind;
        Ok(report
            .with("commit_p99_ms", all.commit_waits.p99_s() * 1e3)
            .with("longest_stall_s", all.write_waits.longest_s())
            .with("analyst_p99_ms", all.analyst_waits.p99_s() * 1e3)
            .with("analyst_median_ms", all.analyst_waits.quantile_s(0.5) * 1e3)
            .with("analyst_stat_p99_ms", stats.p99_s() * 1e3)
            .with("analyst_list_p99_ms", listings.p99_s() * 1e3)
            .with("analyst_read_p99_ms", reads.p99_s() * 1e3)
            .with("small_job_p99_s", all.small_job_waits.p99_s()))
    }
}
