//! Bulk rates: several clients each write a large file and read it back, and then write small ranges all over it.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use bytes::Bytes;
use pactfs_client::{Client, TO_THE_END};
use pactfs_types::FsPath;
use pactfs_types::op::{IfExists, Op, WriteAt};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

use crate::BenchReport;
use crate::parallel::{computing, in_parallel};
use crate::synthetic::{noise, scaled};
use crate::testbed::Testbed;

const CLIENTS: usize = 8;
const MIB_PER_CLIENT: usize = 256;
const WRITERS_PER_CLIENT: usize = 32;
const WRITES_PER_WRITER: usize = 200;
const WRITE_BYTES: usize = 4 << 10;

pub struct BulkStream {
    pub client: Client,
    pub path: FsPath,
    pub content: Bytes,
}

pub async fn run(testbed: &Testbed, seed: u64, scale: f64) -> Result<BenchReport> {
    let (admin, file_bytes) = (testbed.admin()?, scaled(MIB_PER_CLIENT, scale) << 20);
    admin.mkdir_all(&testbed.root).await?;
    let mut streams = Vec::new();
    for n in 0..CLIENTS {
        let content = noise(seed.wrapping_add(n as u64), file_bytes);
        let path = testbed.path(&format!("{n}"));
        streams.push(Arc::new(BulkStream { client: testbed.admin()?, path, content: content.into() }));
    }
    let megabytes = (CLIENTS * file_bytes) as f64 / 1e6;

    let start = Instant::now();
    in_parallel(CLIENTS, streams.iter().map(|stream| stream.clone().write())).await?;
    let write_rate = megabytes / start.elapsed().as_secs_f64();
    testbed.settle(&admin).await?;

    let start = Instant::now();
    in_parallel(CLIENTS, streams.iter().map(|stream| stream.clone().read_back(stream.content.clone()))).await?;
    let read_rate = megabytes / start.elapsed().as_secs_f64();

    let (writes, start) = (scaled(WRITES_PER_WRITER, scale), Instant::now());
    let writers = streams.iter().flat_map(|stream| {
        (0..WRITERS_PER_CLIENT)
            .map(move |writer| stream.clone().write_at_random(patches(file_bytes, writer, writes, seed)))
    });
    in_parallel(CLIENTS * WRITERS_PER_CLIENT, writers).await?;
    let patch_rate = (CLIENTS * WRITERS_PER_CLIENT * writes) as f64 / start.elapsed().as_secs_f64();
    for stream in streams {
        let mut model = stream.content.to_vec();
        let patched = computing(move || {
            for (offset, patch) in (0..WRITERS_PER_CLIENT).flat_map(|writer| patches(file_bytes, writer, writes, seed))
            {
                model[offset..][..WRITE_BYTES].copy_from_slice(&patch);
            }
            model
        });
        stream.read_back(patched.await?.into()).await?;
    }

    testbed.clean_up(&admin).await?;
    Ok(BenchReport::new("write_mb_s", write_rate).with("read_mb_s", read_rate).with("random_writes_per_s", patch_rate))
}

/// Each writer keeps to its own stretch of the file, so the result does not depend on their order.
fn patches(file_bytes: usize, writer: usize, count: usize, seed: u64) -> impl Iterator<Item = (usize, Vec<u8>)> {
    let (stretch, mut random) = (file_bytes / WRITERS_PER_CLIENT, SmallRng::seed_from_u64(!seed ^ writer as u64));
    (0..count).map(move |_| {
        let mut patch = vec![0; WRITE_BYTES];
        random.fill_bytes(&mut patch);
        (writer * stretch + random.random_range(0..=stretch - WRITE_BYTES), patch)
    })
}

impl BulkStream {
    pub async fn write(self: Arc<Self>) -> Result<()> {
        let mut change = self.client.change().await?;
        let mut stager = change.stager(None);
        for start in (0..self.content.len()).step_by(1 << 20) {
            stager.write(self.content.slice(start..start + (1 << 20))).await?;
        }
        change.push(Op::Create { path: self.path.clone(), if_exists: IfExists::Refuse, mode: None });
        change.push(stager.finish().await?.write_op(&self.path, WriteAt::Offset(0)));
        Ok(change.apply().await?)
    }

    pub async fn read_back(self: Arc<Self>, mut expected: Bytes) -> Result<()> {
        let mut reader = self.client.reader(&self.path, 0, TO_THE_END);
        while let Some(piece) = reader.next().await? {
            ensure!(expected.starts_with(&piece), "{} reads back wrong", self.path);
            expected = expected.slice(piece.len()..);
        }
        ensure!(expected.is_empty(), "{} reads back short", self.path);
        Ok(())
    }

    /// Each write is a transaction of its own.
    async fn write_at_random(self: Arc<Self>, patches: impl Iterator<Item = (usize, Vec<u8>)>) -> Result<()> {
        for (offset, patch) in patches {
            self.client.write(&self.path, offset as u64, patch.into()).await?;
        }
        Ok(())
    }
}
