//! A canary: one caller that commits all the time, and so sees every stall.

use std::time::{Duration, Instant};

use anyhow::Result;
use pactfs_client::Client;
use pactfs_types::FsPath;
use parking_lot::Mutex;

const WRITE_GAP: Duration = Duration::from_millis(5);
const STALL_WORTH_TELLING: Duration = Duration::from_millis(200);

pub struct Canary {
    client: Client,
    file: FsPath,
    longest_stall: Mutex<Duration>,
}

impl Canary {
    pub fn new(client: Client, file: FsPath) -> Self {
        Self { client, file, longest_stall: Mutex::default() }
    }

    pub async fn write<Never>(&self) -> Result<Never> {
        let began = Instant::now();
        self.client.create(&self.file).await?;
        for size in (1..=2).cycle() {
            let start = Instant::now();
            self.client.truncate(&self.file, size).await?;
            let stall = start.elapsed();
            if stall > STALL_WORTH_TELLING {
                eprintln!("{:7.1} s  a write took {:.2} s", (start - began).as_secs_f64(), stall.as_secs_f64());
            }
            tokio::time::sleep(WRITE_GAP).await;
            let mut longest = self.longest_stall.lock();
            *longest = stall.max(*longest);
        }
        unreachable!("a cycle has no end")
    }

    pub fn take_longest_stall_s(&self) -> f64 {
        std::mem::take(&mut *self.longest_stall.lock()).as_secs_f64()
    }
}
