//! A candidate engine: lsm-tree, the log-structured merge tree under fjall.
//!
//! Our log is the write-ahead log, so fjall's journal is left out, and each write becomes one sorted run.
//! It goes as far as measuring needs: it cannot yet be succeeded or condemned.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::{Arc, Weak, mpsc};

use bytes::Bytes;
use lsm_tree::compaction::Leveled;
use lsm_tree::config::PinningPolicy;
use lsm_tree::{AbstractTree, AnyTree, Cache, Config, Guard, SeqNo, SequenceNumberCounter};
use parking_lot::Mutex;

use super::{Edit, Engine, Entries, Opened, Snapshot, Span, damage};

const CACHE_BYTES: u64 = 512 << 20;
const COMPACTORS: usize = 2;
/// Writes wait for compaction beyond this many unmerged runs, since every read consults each.
const RUNS_MAX: usize = 20;

pub struct LsmEngine {
    shared: Arc<Shared>,
    compactors: Vec<(mpsc::SyncSender<()>, std::thread::JoinHandle<()>)>,
}

struct Shared {
    tree: AnyTree,
    visible: SequenceNumberCounter,
    snapshots: Mutex<BTreeMap<SeqNo, Weak<LsmSnapshot>>>,
}

struct LsmSnapshot {
    tree: AnyTree,
    seqno: SeqNo,
}

impl LsmEngine {
    pub fn open(folder: &Path) -> io::Result<Opened> {
        let (next, visible) = (SequenceNumberCounter::default(), SequenceNumberCounter::default());
        let tree = Config::new(folder, next.clone(), visible.clone())
            .use_cache(Arc::new(Cache::with_capacity_bytes(CACHE_BYTES)))
            .filter_block_pinning_policy(PinningPolicy::all(true))
            .filter_block_partitioning_policy(PinningPolicy::all(false))
            .open()
            .map_err(from_lsm)?;
        let first = tree.get_highest_seqno().map_or(1, |highest| highest + 1);
        next.fetch_max(first);
        visible.fetch_max(first);
        let shared = Arc::new(Shared { tree, visible, snapshots: Mutex::default() });
        let spawn = |_| {
            let (wake, woken) = mpsc::sync_channel(1);
            let shared = shared.clone();
            (wake, std::thread::spawn(move || woken.iter().for_each(|()| shared.compact())))
        };
        let compactors = (0..COMPACTORS).map(spawn).collect();
        Ok(Opened { engine: Box::new(Self { shared, compactors }), was_damaged: false })
    }

    fn wake_compactors(&self) {
        for (wake, _) in &self.compactors {
            let _already_woken = wake.try_send(());
        }
    }
}

impl Shared {
    fn compact(&self) {
        loop {
            let oldest_snapshot = {
                let mut snapshots = self.snapshots.lock();
                snapshots.retain(|_, snapshot| snapshot.strong_count() > 0);
                snapshots.keys().next().map_or(0, |seqno| seqno - 1)
            };
            let before = self.tree.current_version().id();
            if let Err(error) = self.tree.compact(Arc::new(Leveled::default()), oldest_snapshot) {
                return tracing::warn!(%error, "compaction failed");
            }
            if self.tree.current_version().id() == before {
                return;
            }
        }
    }
}

impl Engine for LsmEngine {
    fn snapshot(&self) -> Arc<dyn Snapshot> {
        let mut snapshots = self.shared.snapshots.lock();
        let seqno = self.shared.visible.get();
        let snapshot = snapshots.get(&seqno).and_then(Weak::upgrade);
        let snapshot = snapshot.unwrap_or_else(|| Arc::new(LsmSnapshot { tree: self.shared.tree.clone(), seqno }));
        snapshots.insert(seqno, Arc::downgrade(&snapshot));
        snapshot
    }

    fn write(&mut self, edits: &[Edit]) -> io::Result<()> {
        while self.shared.tree.l0_run_count() >= RUNS_MAX {
            self.wake_compactors();
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        let mut run = self.shared.tree.ingestion().map_err(from_lsm)?;
        for Edit { key, value } in edits {
            match value {
                Some(value) => run.write(&key[..], &value[..]),
                None => run.write_tombstone(&key[..]),
            }
            .map_err(from_lsm)?;
        }
        run.finish().map_err(from_lsm)?;
        self.wake_compactors();
        Ok(())
    }

    fn successor(&mut self) -> io::Result<Box<dyn Engine>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn succeed(&mut self) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

impl Drop for LsmEngine {
    fn drop(&mut self) {
        for (wake, thread) in self.compactors.drain(..) {
            drop(wake);
            thread.join().expect("a compactor panicked");
        }
    }
}

impl Snapshot for LsmSnapshot {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        Ok(self.tree.get(key, self.seqno).map_err(from_lsm)?.map(|value| Bytes::copy_from_slice(&value)))
    }

    fn scan(&self, span: &Span) -> Entries<'_> {
        span.orient(self.tree.range::<&[u8], _>(span.bounds(), self.seqno, None).map(|entry| {
            let (key, value) = entry.into_inner().map_err(from_lsm)?;
            Ok((Bytes::copy_from_slice(&key), Bytes::copy_from_slice(&value)))
        }))
    }

    fn condemn(&self) {}
}

fn from_lsm(error: lsm_tree::Error) -> io::Error {
    match error {
        lsm_tree::Error::Io(error) => error,
        other => damage(other),
    }
}
