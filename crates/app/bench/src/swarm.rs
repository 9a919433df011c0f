//! The night's calls to the filesystem, from hundreds of clients, with no processes and hardly any data.
//!
//! On one machine a real night is limited by its workers, so the sequencer is mostly idle and each commit has a batch of its
//! own. This loads it as a large cluster would, and reports what a task then costs it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use pactfs_client::Client;
use pactfs_types::FsPath;
use pactfs_types::op::{Detail, IfExists, Op};

use crate::BenchReport;
use crate::parallel::in_parallel;
use crate::synthetic::scaled;
use crate::testbed::Testbed;

const TASKS: usize = 24_576;
const CLIENTS: usize = 256;
const SLOTS_PER_CLIENT: usize = 2;
const JOBS: usize = 8;
/// A patch task reads and rewrites part of each of so many cells of its job's file, and no other task touches those.
const CELLS_PER_TASK: usize = 32;
const CELL_BYTES: usize = 8 << 10;
const WRITE_BYTES: usize = 200;
/// About the size of a real task's record.
const RECORD_BYTES: usize = 400;
const LANES: usize = 4;
/// A prime, so that stepping by it visits each cell once.
const STRIDE: usize = 1_000_003;

#[derive(clap::Args, Debug)]
pub struct SwarmArgs {
    /// The kinds of task, which take turns
    #[arg(long, value_delimiter = ',', default_value = "map,patch,map,scatter,map,reduce")]
    mix: Vec<TaskKind>,
    /// For how many seconds after the last task the costs are still counted. Pruning takes 3, and folding about 20
    #[arg(long, default_value_t = 3)]
    linger: u64,
}

#[derive(clap::ValueEnum, Clone, Copy, Debug, PartialEq)]
enum TaskKind {
    /// Reads its input, and commits nothing
    Map,
    /// Writes one file
    Reduce,
    /// Reads and overwrites 32 ranges of a file that its job's tasks share
    Patch,
    /// Makes a folder, and writes and renames four files in it
    Scatter,
}

#[derive(Clone, Copy)]
struct Task {
    kind: TaskKind,
    number: usize,
    job: usize,
    /// How many tasks of its kind and job come before it.
    nth: usize,
}

struct Swarm {
    root: FsPath,
    tasks: Vec<Task>,
    /// In each job's shared file.
    cells: usize,
    /// What every small file holds, and what patches are made from.
    data: Bytes,
}

pub async fn run(testbed: &Testbed, args: SwarmArgs, seed: u64, scale: f64) -> Result<BenchReport> {
    let (admin, swarm) = (testbed.admin()?, Arc::new(Swarm::new(testbed.root.clone(), &args.mix, seed, scale)));
    let snapshot = format!("swarm-{seed}");
    for job in 0..JOBS {
        admin.mkdir_all(&swarm.path(job, "won")?).await?;
        admin.put(&swarm.path(job, "input")?, swarm.data.clone()).await?;
        admin.put(&swarm.path(job, "out/depth.bin")?, vec![1; swarm.cells * CELL_BYTES].into()).await?;
    }
    admin.create_snapshot(&snapshot).await?;
    let clients = (0..scaled(CLIENTS, scale.min(1.0))).map(|_| testbed.admin()).collect::<Result<Vec<_>>>()?;
    for (number, client) in clients.iter().enumerate() {
        client.put(&testbed.path(&format!("connected-{number}")), swarm.data.clone()).await?;
    }
    testbed.settle(&admin).await?;

    let (before, next, start) = (admin.status().await?, Arc::new(AtomicUsize::new(0)), Instant::now());
    let slots = clients.iter().cycle().take(clients.len() * SLOTS_PER_CLIENT).map(|client| {
        let (swarm, client, next, snapshot) = (swarm.clone(), client.clone(), next.clone(), snapshot.clone());
        async move {
            while let Some(&task) = swarm.tasks.get(next.fetch_add(1, Ordering::Relaxed)) {
                swarm.perform(&client, &snapshot, task).await?;
            }
            Ok(())
        }
    });
    in_parallel(usize::MAX, Vec::from_iter(slots)).await?;
    let (seconds, tasks) = (start.elapsed().as_secs_f64(), swarm.tasks.len() as f64);
    tokio::time::sleep(Duration::from_secs(args.linger)).await;
    let after = admin.status().await?;
    ensure!(after.reign == before.reign, "the coordinator changed during the run");

    swarm.check(&admin).await?;
    admin.delete_snapshot(&snapshot).await?;
    testbed.clean_up(&admin).await?;
    let per_task = |after: u64, before: u64| (after - before) as f64 / tasks;
    Ok(BenchReport::new("sequencer_us_per_task", per_task(after.batching.sequencing_us, before.batching.sequencing_us))
        .with("coordinator_us_per_task", per_task(after.cpu_us, before.cpu_us))
        .with("batch_bytes_per_task", per_task(after.batching.bytes, before.batching.bytes))
        .with("batches_per_task", per_task(after.batching.batches, before.batching.batches))
        .with("tasks_per_s", tasks / seconds))
}

impl Swarm {
    fn new(root: FsPath, mix: &[TaskKind], seed: u64, scale: f64) -> Self {
        let mut counts = [[0; JOBS]; 4];
        let tasks = Vec::from_iter((0..scaled(TASKS, scale)).map(|number| {
            let (kind, job) = (mix[number % mix.len()], number / mix.len() % JOBS);
            counts[kind as usize][job] += 1;
            Task { kind, number, job, nth: counts[kind as usize][job] - 1 }
        }));
        let cells = counts[TaskKind::Patch as usize].into_iter().fold(1, usize::max) * CELLS_PER_TASK;
        let data = (0..WRITE_BYTES).map(|nth| seed.rotate_right(nth as u32) as u8 | 1).collect();
        Self { root, tasks, cells, data }
    }

    fn path(&self, job: usize, rest: &str) -> Result<FsPath> {
        Ok(self.root.join(&format!("jobs/job-{job}/{rest}"))?)
    }

    fn patched_offsets(&self, task: Task) -> impl Iterator<Item = usize> + use<> {
        let cells = self.cells;
        (0..CELLS_PER_TASK).map(move |nth| (task.nth * CELLS_PER_TASK + nth) * STRIDE % cells * CELL_BYTES + 1000 + nth)
    }

    fn patch(&self, task: Task, old: &[u8]) -> Bytes {
        old.iter().zip(&self.data).map(|(old, new)| old.wrapping_add(new ^ task.number as u8)).collect()
    }

    fn files_written(&self, Task { kind, number, job, .. }: Task) -> Result<Vec<FsPath>> {
        match kind {
            TaskKind::Map | TaskKind::Patch => Ok(Vec::new()),
            TaskKind::Reduce => Ok(vec![self.path(job, &format!("out/part-{number}"))?]),
            TaskKind::Scatter => {
                (0..LANES).map(|lane| self.path(job, &format!("out/task-{number}/lane-{lane}"))).collect()
            }
        }
    }

    async fn perform(&self, client: &Client, snapshot: &str, task: Task) -> Result<()> {
        let Task { kind, number, job, .. } = task;
        if kind != TaskKind::Reduce {
            let input =
                client.files().at(snapshot).read_range(&self.path(job, "input")?, 0, WRITE_BYTES as u64).await?;
            ensure!(input == self.data, "task {number} read the wrong input");
        }
        if kind == TaskKind::Map {
            return Ok(());
        }
        let (txn, files) = (client.begin().await?, self.files_written(task)?);
        if kind == TaskKind::Patch {
            let file = self.path(job, "out/depth.bin")?;
            for offset in self.patched_offsets(task) {
                let old = txn.read_range(&file, offset as u64, WRITE_BYTES as u64).await?;
                txn.write(&file, offset as u64, self.patch(task, &old)).await?;
            }
        } else if kind == TaskKind::Scatter {
            let folder = self.path(job, &format!("out/task-{number}"))?;
            txn.mkdir(&folder).await?;
            for file in &files {
                txn.put(&folder.join("draft")?, self.data.clone()).await?;
                txn.rename(&folder.join("draft")?, file).await?;
            }
        } else {
            txn.put(&files[0], self.data.clone()).await?;
        }
        let record = self.path(job, &format!("won/task-{number}"))?;
        let create = Op::Create { path: record.clone(), if_exists: IfExists::Refuse, mode: None };
        Ok(txn.commit_with(vec![create, Op::WriteNote { path: record, note: vec![1; RECORD_BYTES].into() }]).await?)
    }

    async fn check(self: &Arc<Self>, client: &Client) -> Result<()> {
        for job in 0..JOBS {
            let committed = || self.tasks.iter().copied().filter(|it| it.job == job && it.kind != TaskKind::Map);
            let mut expected = vec![1; self.cells * CELL_BYTES];
            for task in committed().filter(|task| task.kind == TaskKind::Patch) {
                let new = self.patch(task, &[1; WRITE_BYTES]);
                self.patched_offsets(task).for_each(|offset| expected[offset..][..WRITE_BYTES].copy_from_slice(&new));
            }
            ensure!(client.read(&self.path(job, "out/depth.bin")?).await? == expected, "job {job} is patched wrongly");
            let records = client.list(&self.path(job, "won")?, Detail::Names).await?.len();
            ensure!(records == committed().count(), "job {job} has {records} records");
        }
        let files = self.tasks.iter().map(|&task| self.files_written(task)).collect::<Result<Vec<_>>>()?;
        let reads = files.into_iter().flatten().map(|file| {
            let (client, data) = (client.clone(), self.data.clone());
            async move {
                ensure!(client.read(&file).await? == data, "{file} is wrong");
                Ok(())
            }
        });
        in_parallel(CLIENTS, Vec::from_iter(reads)).await.map(drop)
    }
}
