//! Measures block stores that share one disk, as the datanodes of a local cluster do. No network is involved.
//!
//!     cargo run --release -p pactfs-datanode --example store_bench -- --folder /some/disk night

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::{Parser, ValueEnum};
use futures::future::join_all;
use futures::{StreamExt, stream};
use hdrhistogram::Histogram;
use pactfs_compression::StoredChunks;
use pactfs_datanode::Tunables;
use pactfs_datanode::store::{BlockPart, BlockStore, WholeBlock};
use pactfs_host::{Disk, Host, LocalDisk};
use pactfs_types::datanode::PART_BYTES;
use pactfs_types::{BlockId, CopyId, SessionId, TxnId};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

#[derive(Parser)]
struct Options {
    /// Where to make the stores, which are removed afterwards.
    #[arg(long)]
    folder: PathBuf,
    mix: Mix,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Mix {
    /// Blocks of 1 MiB and of 4 to 200 KiB, as many of each. All are read once, and half deleted a little later.
    Night,
    /// 6,000 writers of two 64 KiB blocks.
    Storm,
    /// Blocks of 4 KiB.
    Tiny,
    /// Blocks of 64 MiB.
    Huge,
    /// 900,000 copies in one store, which is then opened again.
    Restart,
}

struct Shape {
    stores: usize,
    copies: usize,
    writers: u64,
    blocks_each: u32,
}

impl Mix {
    fn shape(self) -> Shape {
        let cluster = |writers, blocks_each| Shape { stores: 8, copies: 3, writers, blocks_each };
        match self {
            Self::Night => cluster(48, 64),
            Self::Storm => cluster(6000, 2),
            Self::Tiny => cluster(64, 200),
            Self::Huge => cluster(8, 3),
            Self::Restart => Shape { stores: 1, copies: 1, writers: 900, blocks_each: 1000 },
        }
    }

    fn block_bytes(self, random: &mut SmallRng) -> u32 {
        match self {
            Self::Night if random.random() => 1 << 20,
            Self::Night => random.random_range(4 << 10..200 << 10),
            Self::Storm => 64 << 10,
            Self::Tiny => 4 << 10,
            Self::Huge => 64 << 20,
            Self::Restart => 100,
        }
    }
}

struct Run {
    mix: Mix,
    stores: Vec<Arc<BlockStore>>,
    data: Bytes,
    /// Microseconds until all copies of a block are durable, for blocks below a part and for the rest.
    latencies: [Mutex<Histogram<u64>>; 2],
}

impl Run {
    async fn put(&self, store: usize, whole: WholeBlock) -> (usize, CopyId) {
        let put_part = |offset| async move {
            let data = self.data.slice(..whole.part_bytes(offset) as usize);
            self.stores[store]
                .put(BlockPart::of(whole, &StoredChunks::uncompressed(whole.block, offset, data)).unwrap())
                .await
                .unwrap()
        };
        let parts = stream::iter((0..whole.bytes).step_by(PART_BYTES as usize)).map(put_part).buffered(4);
        (store, parts.collect::<Vec<_>>().await.into_iter().flatten().next().expect("the block is whole").copy)
    }

    /// Returns the bytes stored, counting each copy.
    async fn write(self: Arc<Self>, writer: u64) -> u64 {
        let (shape, mut random) = (self.mix.shape(), SmallRng::seed_from_u64(writer));
        let (mut written, mut recent) = (0, VecDeque::new());
        for index in 0..shape.blocks_each {
            let block = BlockId { txn: TxnId { session: SessionId(writer), seq: 0 }, index };
            let whole = WholeBlock { block, bytes: self.mix.block_bytes(&mut random), checksum: None, fragment: None };
            let (first, started) = (random.random_range(0..shape.stores), Instant::now());
            let copies = join_all((0..shape.copies).map(|n| self.put((first + n) % shape.stores, whole))).await;
            self.latencies[usize::from(whole.bytes >= PART_BYTES)].lock().record(micros(started)).unwrap();
            written += u64::from(whole.bytes) * shape.copies as u64;

            recent.push_back((whole, copies));
            if self.mix == Mix::Night && recent.len() > 8 {
                let (old, copies) = recent.pop_front().expect("just measured");
                let (results, _) = self.stores[copies[0].0].read(vec![Ok((old.block, 0..old.bytes))]).await;
                assert!(results[0].is_ok());
                if random.random() {
                    copies.into_iter().for_each(|(store, copy)| self.stores[store].doom(copy));
                }
            }
        }
        written
    }
}

fn open(folder: &Path) -> Arc<BlockStore> {
    let disk: Arc<dyn Disk> = Arc::new(LocalDisk::claim(folder, "a benchmark").unwrap());
    BlockStore::open(Host::current(), disk, None, &pactfs_types::ticket::Key([0; _]), Tunables::default()).unwrap()
}

/// Appends and syncs as a namenode's log does, and returns how many microseconds each took.
fn neighbour(folder: &Path, stop: &AtomicBool) -> Histogram<u64> {
    let log = LocalDisk::claim(folder, "a benchmark").unwrap().create("log").unwrap();
    let mut latencies = Histogram::new(3).unwrap();
    while !stop.load(Ordering::Relaxed) {
        let started = Instant::now();
        log.write_at(latencies.len() * 3000, &[1; 3000]).and_then(|()| log.sync()).unwrap();
        latencies.record(micros(started)).unwrap();
        std::thread::sleep(Duration::from_millis(2));
    }
    latencies
}

fn micros(since: Instant) -> u64 {
    since.elapsed().as_micros() as u64
}

fn spread(latencies: &Histogram<u64>) -> String {
    let ms = |quantile| latencies.value_at_quantile(quantile) as f64 / 1e3;
    format!("{:.1}/{:.1}", ms(0.5), ms(0.99))
}

fn cpu_seconds() -> f64 {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap()).sum::<f64>() / 100.0
}

fn resident_mib() -> u64 {
    std::fs::read_to_string("/proc/self/statm").unwrap().split(' ').nth(1).unwrap().parse::<u64>().unwrap() / 256
}

#[tokio::main(worker_threads = 8)]
async fn main() {
    let options = Options::parse();
    let (mix, shape, host) = (options.mix, options.mix.shape(), Host::current());
    let folder = tempfile::tempdir_in(&options.folder).unwrap();
    let stores: Vec<_> = (0..shape.stores).map(|n| open(&folder.path().join(n.to_string()))).collect();
    let tidying: Vec<_> = stores.iter().map(|store| host.spawn(store.clone().tidy())).collect();
    let mut data = vec![0; PART_BYTES as usize];
    rand::rng().fill_bytes(&mut data);
    let latencies = [(); 2].map(|()| Mutex::new(Histogram::new(3).unwrap()));
    let run = Arc::new(Run { mix, stores, data: data.into(), latencies });

    let (stop, log_folder) = (Arc::new(AtomicBool::new(false)), folder.path().join("log"));
    let stopped = stop.clone();
    let neighbour = host.blocking(move || neighbour(&log_folder, &stopped));
    let started = Instant::now();
    let written = join_all((0..shape.writers).map(|writer| tokio::spawn(run.clone().write(writer)))).await;
    let (seconds, cpu) = (started.elapsed().as_secs_f64(), cpu_seconds());
    stop.store(true, Ordering::Relaxed);

    let megabytes = written.into_iter().flatten().sum::<u64>() as f64 / 1e6;
    let copies = (shape.writers * u64::from(shape.blocks_each)) as f64 * shape.copies as f64;
    let [small, large] = run.latencies.each_ref().map(|latencies| spread(&latencies.lock()));
    println!(
        "{mix:?}: {seconds:.2} s, {:.0} MB/s, {:.0} copies/s, cpu {cpu:.1} s; \
         p50/p99 ms: small {small}, large {large}, neighbour {}",
        megabytes / seconds,
        copies / seconds,
        spread(&neighbour.await),
    );
    drop(tidying);

    if mix == Mix::Restart {
        // The old store keeps its memory, so that the new one's shows, and with it the lock on its folder.
        std::fs::create_dir(folder.path().join("again")).unwrap();
        std::fs::rename(folder.path().join("0/segments"), folder.path().join("again/segments")).unwrap();
        let (started, before_mib) = (Instant::now(), resident_mib());
        let store = open(&folder.path().join("again"));
        let (seconds, mib) = (started.elapsed().as_secs_f64(), resident_mib() - before_mib);
        println!("opened {} copies in {seconds:.2} s and {mib} MiB", store.copies(None).count());
    }
}
