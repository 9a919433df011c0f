//! Room that is held back on the disk, so that one which has been filled to the last byte can still take a removal.
//!
//! We give up half of it when the cluster cannot commit without us. Whatever filled the disk may take that too, so the
//! other half is left for the operator, who removes the file. It holds nothing, and a crash may leave it at any size.

use std::io;
use std::sync::Arc;

use pactfs_host::Disk;

use crate::shared::ReplicaState;

const NAME: &str = "spare-room";
/// It takes at most this part of a small disk.
const DISK_SHARE: u64 = 16;
/// It is laid only where this many times its size is free.
const ROOM_FACTOR: u64 = 4;

/// We act only on what two looks in a row have shown: at first we have heard nobody, and a folder may be half removed.
#[derive(Clone, Copy)]
struct Look {
    is_needed: bool,
    is_missing: bool,
}

pub async fn keep_ballast(shared: Arc<ReplicaState>, disk: Arc<dyn Disk>) {
    let mut last = Look { is_needed: false, is_missing: true };
    loop {
        let disk = disk.clone();
        match shared.blocking(move |shared| adjust(shared, &*disk, last)).await {
            Ok(look) => last = look,
            Err(error) => tracing::debug!(%error, "cannot change the ballast"),
        }
        shared.host.sleep(shared.config.full_retry).await;
    }
}

fn adjust(shared: &ReplicaState, disk: &dyn Disk, last: Look) -> io::Result<Look> {
    let (space, file) = (disk.space()?, disk.open(NAME).ok());
    let whole_bytes = shared.config.ballast_bytes_max.min(space.total_bytes / DISK_SHARE);
    let is_needed = shared.log.is_full() && shared.with(|core| core.node.lacks_writers());
    let has_room = space.free_bytes >= ROOM_FACTOR * whole_bytes;
    match &file {
        Some(file) if is_needed && last.is_needed && file.size()? > whole_bytes / 2 => {
            tracing::warn!("too few namenodes can write, so this one gives up half of `{NAME}`");
            file.set_size(whole_bytes / 2)?;
            // Before a flush of the store can take it all.
            shared.log.reserve()?;
        }
        // Whatever its size, since a copy of the folder may have left it a hole.
        Some(file) if has_room => file.allocate(whole_bytes)?,
        None if has_room && last.is_missing && shared.log.is_in_place() => disk.create(NAME)?.allocate(whole_bytes)?,
        _ => {}
    }
    Ok(Look { is_needed, is_missing: file.is_none() })
}
