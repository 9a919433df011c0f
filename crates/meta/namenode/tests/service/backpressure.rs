//! Large commits that come faster than the stores take them.

use std::io;

use pactfs_store::engine::{Engine, EngineSnapshot, EngineWrite, ImageEngine, Opened};
use tokio::sync::Mutex;

use super::*;

/// It cannot be flushed while the lock is held.
struct Stallable(Box<dyn Engine>, Arc<Mutex<()>>);

impl Engine for Stallable {
    fn snapshot(&self) -> Arc<dyn EngineSnapshot> {
        self.0.snapshot()
    }

    fn write(&mut self, edits: &[EngineWrite]) -> io::Result<()> {
        drop(self.1.blocking_lock());
        self.0.write(edits)
    }

    fn successor(&mut self) -> io::Result<Box<dyn Engine>> {
        self.0.successor()
    }

    fn succeed(&mut self) -> io::Result<()> {
        self.0.succeed()
    }
}

/// The coordinator once sent batches until its own store's backlog held up its vote, and was deposed for that.
#[tokio::test]
async fn commits_wait_for_a_slow_store_and_votes_do_not() {
    let flush_turn = Arc::new(Mutex::new(()));
    let engine = || Box::new(Stallable(ImageEngine::in_memory().engine, flush_turn.clone()));
    let store = || Store::over(Opened { engine: engine(), was_damaged: false }).unwrap();
    let namenodes = Namenodes::start_on(
        |disk| Arc::new(disk),
        store,
        |config| {
            (config.replica.unflushed_bytes_max, config.replica.unapplied_bytes_max) = (64 << 10, 16 << 10);
            (config.batch_bytes, config.replica.settings.vote_timeout) = (1 << 10, Duration::from_secs(600));
        },
    );
    let ada = Arc::new(namenodes.session(Role::User, "ada").await);
    let queued_once_all_have_voted = async || loop {
        let Ok(Response::Status(status)) = ada.ask(Request::Status).await else { panic!("no status") };
        if status.in_doubt_batches == 0 {
            return status.batching.queued_changes;
        }
    };

    let (stalled, mut commits) = (flush_turn.lock().await, Vec::new());
    let overload = async {
        while queued_once_all_have_voted().await < 20 {
            let (ada, seq) = (ada.clone(), commits.len() as u64);
            let folders = (0..200).map(|n| mkdir(&format!("/{seq}-{n}"))).collect();
            commits.push(tokio::spawn(async move { ada.begin(seq, folders, true).await }));
        }
    };
    tokio::time::timeout(Duration::from_secs(60), overload).await.expect("a vote waits for the store");
    drop(stalled);
    for commit in join_all(commits).await {
        assert!(matches!(commit, Ok(Ok(Executed::Committed { .. }))), "{commit:?}");
    }
}
