//! Scrubbing: reading every copy, slowly and for ever, to find silent corruption.
//!
//! A pass takes weeks, so its place is saved now and then. Nothing rests on that file: without it a new pass begins.

use std::sync::Arc;
use std::time::Duration;

use pactfs_host::{Disk, Host, replace_file};
use pactfs_types::{BlockId, Format, wire};
use parking_lot::Mutex;

use crate::config::Tunables;
use crate::store::BlockStore;

/// Since format 4.
const FILE: &str = "scrub";
/// What a small copy counts for against the rate, since it too costs a seek.
const COPY_BYTES_MIN: u32 = 128 << 10;

/// Its times are the wall clock's.
#[derive(Clone, Copy)]
struct Progress {
    after: Option<BlockId>,
    pass_began: Duration,
    /// When the last pass began that has ended, or else the first.
    all_read_since: Duration,
}

impl Progress {
    fn encode(self) -> Vec<u8> {
        let body = wire::encode(&(self.after, self.pass_began, self.all_read_since));
        [&crc32fast::hash(&body).to_le_bytes()[..], &body].concat()
    }

    fn decode(content: &[u8]) -> Option<Self> {
        let (_, body) =
            content.split_first_chunk().filter(|(sum, body)| **sum == crc32fast::hash(body).to_le_bytes())?;
        let (after, pass_began, all_read_since) = wire::decode(body).ok()?;
        Some(Self { after, pass_began, all_read_since })
    }
}

pub struct Scrubber {
    host: Host,
    disk: Arc<dyn Disk>,
    progress: Mutex<Progress>,
}

impl Scrubber {
    /// It blocks the caller.
    pub fn recover(host: Host, disk: Arc<dyn Disk>) -> Arc<Self> {
        let saved = disk.open(FILE).and_then(|file| file.read_all()).ok().and_then(|it| Progress::decode(&it));
        let now = host.wall_clock();
        let progress = Mutex::new(saved.unwrap_or(Progress { after: None, pass_began: now, all_read_since: now }));
        Arc::new(Self { host, disk, progress })
    }

    /// See [`pactfs_types::block_manager::Vitals::scrub_age`].
    pub fn age(&self) -> Duration {
        self.host.wall_clock().saturating_sub(self.progress.lock().all_read_since)
    }

    /// Verifies every copy, over and over. The store tells the reporter of those that fail.
    pub async fn run(self: Arc<Self>, store: Arc<BlockStore>, tunables: Tunables) {
        let (host, mut saved_at) = (&self.host, self.host.now());
        loop {
            host.sleep(tunables.scrub_pause).await;
            // New copies come last. Were the pass to follow them, it might never come back to the old ones.
            let (after, last) = (self.progress.lock().after, store.last_block());
            for held in store.copies(after).take_while(|held| Some(held.stored.copy.block) <= last) {
                let began = host.now();
                _ = store.verify(held.stored.copy).await;
                self.progress.lock().after = Some(held.stored.copy.block);
                if began - saved_at >= tunables.scrub_pause {
                    saved_at = began;
                    self.save().await;
                }
                let bytes = held.stored.bytes.max(COPY_BYTES_MIN);
                host.sleep(Duration::from_secs_f64(f64::from(bytes) / tunables.scrub_bytes_per_s as f64)).await;
            }
            let all_read_since = self.progress.lock().pass_began;
            *self.progress.lock() = Progress { after: None, pass_began: host.wall_clock(), all_read_since };
            self.save().await;
        }
    }

    async fn save(&self) {
        let (disk, content) = (self.disk.clone(), self.progress.lock().encode());
        if pactfs_net::formats::in_force() >= Format(4)
            && let Err(error) = self.host.blocking(move || replace_file(&*disk, FILE, &content)).await
        {
            tracing::debug!(%error, "cannot save how far scrubbing has got");
        }
    }
}
