//! A throughput benchmark: large files written and read back through `pactfs mount`, and by turns through the client
//! library.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use pactfs_client::TRANSACTION_VARIABLE;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::BenchReport;
use crate::parallel::{computing, in_parallel};
use crate::stream::BulkStream;
use crate::synthetic::{noise, scaled};
use crate::testbed::Testbed;

const TOTAL_MIB: usize = 256;
/// The size of each read(2) and write(2). It is what the mount's files give as their block size.
const CALL_BYTES: usize = 1 << 20;
const ROUNDS: usize = 5;

pub async fn run(testbed: &Testbed, files: usize, seed: u64, scale: f64) -> Result<BenchReport> {
    let admin = testbed.admin()?;
    admin.mkdir_all(&testbed.root).await?;
    let file_bytes = scaled(TOTAL_MIB, scale).div_ceil(files) << 20;
    let streams = Vec::from_iter((0..files).map(|n| {
        let content = noise(seed.wrapping_add(n as u64), file_bytes);
        Arc::new(BulkStream { client: admin.clone(), path: testbed.path(&n.to_string()), content: content.into() })
    }));
    let mount = MountProcess::start(testbed)?;
    let through_mount = |work: fn(PathBuf, Bytes) -> Result<()>| {
        timed(
            streams
                .iter()
                .map(|stream| {
                    let (file, content) = (mount.folder.join(&stream.path.as_str()[1..]), stream.content.clone());
                    async move { computing(move || work(file, content)).await? }
                })
                .collect(),
        )
    };
    let remove_all = async || try_join_all(streams.iter().map(|stream| admin.remove(&stream.path))).await;

    // Each reads what the other wrote.
    let mut seconds: [Vec<f64>; 4] = Default::default();
    for _ in 0..ROUNDS {
        seconds[0].push(timed(streams.iter().map(|stream| stream.clone().write()).collect()).await?);
        testbed.settle(&admin).await?;
        seconds[1].push(through_mount(read_back).await?);
        remove_all().await?;
        seconds[2].push(through_mount(write).await?);
        testbed.settle(&admin).await?;
        seconds[3].push(timed(streams.iter().map(|it| it.clone().read_back(it.content.clone())).collect()).await?);
        remove_all().await?;
    }
    let [native_write, read, write, native_read] = seconds.map(|mut seconds| {
        seconds.sort_by(f64::total_cmp);
        (files * file_bytes) as f64 / 1e6 / seconds[ROUNDS / 2]
    });

    drop(mount);
    testbed.clean_up(&admin).await?;
    Ok(BenchReport::new("least_share_of_native", (write / native_write).min(read / native_read))
        .with("native_write_mb_s", native_write)
        .with("mount_write_mb_s", write)
        .with("native_read_mb_s", native_read)
        .with("mount_read_mb_s", read))
}

async fn timed(work: Vec<impl Future<Output = Result<()>> + Send + 'static>) -> Result<f64> {
    let start = Instant::now();
    in_parallel(work.len(), work).await.map(|_| start.elapsed().as_secs_f64())
}

fn write(path: PathBuf, content: Bytes) -> Result<()> {
    let mut file = File::create_new(path)?;
    content.chunks(CALL_BYTES).try_for_each(|chunk| file.write_all(chunk))?;
    Ok(file.sync_all()?)
}

fn read_back(path: PathBuf, content: Bytes) -> Result<()> {
    let (mut file, mut buffer) = (File::open(&path)?, vec![0; CALL_BYTES]);
    for expected in content.chunks(CALL_BYTES) {
        file.read_exact(&mut buffer)?;
        ensure!(buffer == expected, "{} reads back wrong", path.display());
    }
    ensure!(file.read(&mut buffer)? == 0, "{} reads back long", path.display());
    Ok(())
}

/// A `pactfs mount` process, which is asked to stop when this is dropped.
struct MountProcess {
    process: Child,
    folder: PathBuf,
    scratch: PathBuf,
}

impl MountProcess {
    fn start(testbed: &Testbed) -> Result<Self> {
        let scratch = TempDir::with_prefix("pactfs-bench-")?.keep();
        let (folder, client_file) = (scratch.join("mount"), scratch.join("client.toml"));
        fs::create_dir(&folder)?;
        testbed.config.save(&client_file)?;
        let mut command = Command::new(crate::testbed::pactfs_program()?);
        command.arg("mount").arg(&folder).arg("--cluster").arg(&client_file).env_remove(TRANSACTION_VARIABLE);
        let mut mount = Self { process: command.stderr(Stdio::piped()).spawn()?, folder, scratch };
        let mut said = String::new();
        BufReader::new(mount.process.stderr.as_mut().expect("just piped")).read_line(&mut said)?;
        fs::remove_file(client_file)?;
        ensure!(said.starts_with("mounted"), "{}", said.trim());
        Ok(mount)
    }
}

impl Drop for MountProcess {
    fn drop(&mut self) {
        _ = kill_process(Pid::from_child(&self.process), Signal::TERM);
        _ = self.process.wait();
        // Never recursively: if it were still mounted, that would empty the filesystem.
        _ = fs::remove_dir(&self.folder).and_then(|()| fs::remove_dir(&self.scratch));
    }
}
