//! A store's real engine, whose writes can be held up.

use std::io;
use std::sync::Arc;

use pactfs_host::Disk;
use pactfs_store::Store;
use pactfs_store::engine::{BtreeEngine, Engine, EngineSnapshot, EngineWrite, FencedPack, Opened};
use tokio::sync::Mutex;

struct Stallable {
    inner: Box<dyn Engine>,
    flush_turn: Arc<Mutex<()>>,
}

/// It cannot be flushed while `flush_turn` is held.
pub fn open_store(disk: Arc<dyn Disk>, flush_turn: Arc<Mutex<()>>) -> Store {
    let Opened { engine, was_damaged } = BtreeEngine::open(disk).unwrap();
    Store::over(Opened { engine: Box::new(Stallable { inner: engine, flush_turn }), was_damaged }).unwrap()
}

impl Engine for Stallable {
    fn snapshot(&self) -> Arc<dyn EngineSnapshot> {
        self.inner.snapshot()
    }

    fn write(&mut self, edits: &[EngineWrite]) -> io::Result<()> {
        drop(self.flush_turn.blocking_lock());
        self.inner.write(edits)
    }

    fn freeze(&mut self) -> io::Result<Option<Arc<dyn EngineSnapshot>>> {
        self.inner.freeze()
    }

    fn pack(&mut self, bytes: usize) -> io::Result<()> {
        self.inner.pack(bytes)
    }

    fn append_packs(&mut self, packs: &[FencedPack]) -> io::Result<()> {
        drop(self.flush_turn.blocking_lock());
        self.inner.append_packs(packs)
    }

    fn successor(&mut self) -> io::Result<Box<dyn Engine>> {
        Ok(Box::new(Self { inner: self.inner.successor()?, flush_turn: self.flush_turn.clone() }))
    }

    fn succeed(&mut self) -> io::Result<()> {
        self.inner.succeed()
    }
}
