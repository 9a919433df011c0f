//! The store, through its public interface, on both of its engines.

mod concurrency;
mod disk;
mod faults;
mod last_copy;
mod model;
mod packs;
mod random;
mod versions;

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use pactfs_host::Disk;
use pactfs_store::Store;
use pactfs_store::engine::BtreeEngine;
use pactfs_types::Position;
use pactfs_types::batch::{Batch, Mutation, RowKey};

type Open = fn(Arc<dyn Disk>) -> io::Result<Store>;

const BTREE: Open = |disk| Store::over(BtreeEngine::open(disk)?);
/// Begins to pack unless the disk is full, as a namenode in format 4 does.
const PACKED: Open = |disk| BTREE(disk).inspect(|store| _ = (!store.is_packed()).then(|| store.pack(0)));
const IMAGE: Open = Store::on_disk_model;

fn put(key: &str, value: &str) -> Mutation {
    Mutation::Put { key: key.into(), value: Some(value.into()) }
}

fn set(key: &str, value: &str) -> Mutation {
    Mutation::Set { key: key.into(), value: Some(value.into()) }
}

fn remove(key: &str) -> Mutation {
    Mutation::Put { key: key.into(), value: None }
}

fn forget(key: &str, from: u64) -> Mutation {
    Mutation::Forget { key: key.into(), from: Position(from) }
}

fn apply(store: &Store, mutations: impl IntoIterator<Item = Mutation>) {
    store.apply(store.applied().next(), &Batch { mutations: mutations.into_iter().collect() });
}

/// By packs if the checkpoint has them, and otherwise by rows.
fn copy(from: &pactfs_store::Checkpoint, to: &Store, page_bytes: usize) -> io::Result<()> {
    let Some(mut page) = from.packs(RowKey::default(), page_bytes) else { return copy_rows(from, to, page_bytes) };
    let mut import = to.import_packs(from.position())?;
    loop {
        let next = page.next();
        match import.take(page.check()?)? {
            ControlFlow::Continue(unfinished) => import = unfinished,
            ControlFlow::Break(whole) => return whole.finish(),
        }
        page = from.packs(next.unwrap(), page_bytes).unwrap();
    }
}

fn copy_rows(from: &pactfs_store::Checkpoint, to: &Store, page_bytes: usize) -> io::Result<()> {
    let mut import = to.import(from.position())?;
    while let Some(start) = import.wanted() {
        import.add(&from.page(start, page_bytes))?;
    }
    import.finish()
}
