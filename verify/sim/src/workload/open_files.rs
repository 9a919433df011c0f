//! With `--open-files`: readers who keep files open under file pins, while the usual workload overwrites and removes them.
//!
//! A pinned version must read the same for as long as its session lasts, and its watch must fire if the file has changed.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use pactfs_client::{ChangedFiles, Client, PinnedVersion, TO_THE_END};
use pactfs_host::Host;
use pactfs_types::open_files::OpenAccess;
use pactfs_types::{ErrorKind, FsPath, Result};

use super::paths::FILES;
use crate::world::World;

const OPEN_FILES_MAX: usize = 6;
/// For a watch to fire once the faults have stopped.
const NEWS_TIME: Duration = Duration::from_secs(60);

struct OpenFile {
    version: PinnedVersion,
    bytes: Bytes,
    /// That in which it was opened.
    reign: pactfs_types::Reign,
}

pub async fn run(world: &World, host: &Host, client: &Client) {
    let (dice, changed, mut open) = (&world.dice, ChangedFiles::default(), Vec::new());
    while !world.is_winding_down.load(Relaxed) {
        let place = dice.below(OPEN_FILES_MAX);
        if place >= open.len() {
            open.extend(open_one(world, client, &changed).await.ok());
        } else if dice.percent(15) || !reread(world, client, &open[place]).await {
            open.swap_remove(place);
        }
        host.sleep(dice.millis(1..=dice.pick(&[5, 500, 2000]))).await;
    }
    for file in open {
        reread(world, client, &file).await;
        check_watch(world, host, client, &file.version).await;
    }
}

/// A transaction says what the bytes are. It ends at once, so that only the pin keeps them.
async fn open_one(world: &World, client: &Client, changed: &ChangedFiles) -> Result<OpenFile> {
    let (path, access) = (world.dice.pick(&FILES).parse::<FsPath>()?, OpenAccess { read: true, write: false });
    let (reader, reign) = (client.consistent().await?, client.status().await?.reign);
    let (stat, bytes) = (reader.stat(&path).await?, reader.read(&path).await?);
    let opener = if world.dice.percent(30) { reader } else { client.files() };
    let version = opener.open_pinned(&path, stat.inode, access, changed).await?;
    if version.stat.file_version() != stat.file_version() {
        return Err(pactfs_types::Error::conflict("it has changed meanwhile"));
    }
    Ok(OpenFile { version, bytes, reign })
}

/// Returns whether the file can still be read.
async fn reread(world: &World, client: &Client, OpenFile { version, bytes, reign }: &OpenFile) -> bool {
    let start = if world.dice.percent(50) { 0 } else { world.dice.below(bytes.len() + 1) };
    match version.pin.read(&version.handle, start as u64..TO_THE_END).await {
        Ok(read) if read != bytes[start..] => world.fail(format!("{} has other bytes than it had", version.handle)),
        Ok(_) if version.pin.is_watching() => world.count("reads of open files that were unchanged"),
        Ok(_) if client.status().await.is_ok_and(|status| status.reign > *reign) => {
            world.count("reads of old versions after a failover");
        }
        Ok(_) => world.count("reads of old versions"),
        Err(error) if error.kind == ErrorKind::Unavailable => {}
        Err(error) if error.kind == ErrorKind::Expired && error.message.contains("session") => {
            world.count("open files lost with their sessions");
            return false;
        }
        Err(error) => world.fail(format!("the reader of an open file was told: {error}")),
    }
    true
}

async fn check_watch(world: &World, host: &Host, client: &Client, version: &PinnedVersion) {
    let has_changed = match client.lstat(&version.handle).await {
        Ok(newest) => newest.file_version() != version.stat.file_version(),
        Err(error) => error.kind == ErrorKind::NotFound,
    };
    let deadline = host.now() + NEWS_TIME;
    while has_changed && version.pin.is_watching() {
        if host.now() > deadline {
            return world.fail(format!("{} has changed, and its reader is not told", version.handle));
        }
        host.sleep(NEWS_TIME / 100).await;
    }
}
