//! The list of namenodes on a namenode's disk, which outranks the one in its configuration file.
//!
//! It is a file of its own, since a namenode that is no member, or is far behind, must remember it too. There is none until
//! the list is first changed.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use pactfs_host::Disk;
use pactfs_types::namenodes::NamenodeList;
use pactfs_types::wire;

use crate::shared::ReplicaState;

/// A CRC-32, and the list.
const FILE: &str = "namenodes";
const DRAFT: &str = "namenodes.new";

/// A list that is missing or damaged is of version 0, as on an empty disk. The other namenodes then tell us theirs.
pub fn read(disk: &dyn Disk) -> io::Result<NamenodeList> {
    let file = match disk.open(FILE) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(NamenodeList::default()),
        opened => opened?,
    };
    let mut bytes = vec![0; file.size()? as usize];
    file.read_at(0, &mut bytes)?;
    let sound = bytes.split_first_chunk().filter(|(crc, list)| crc32fast::hash(list).to_le_bytes() == **crc);
    Ok(sound.and_then(|(_, list)| wire::decode(list).ok()).unwrap_or_else(|| {
        tracing::error!("the stored list of namenodes is damaged, and will be learnt again");
        NamenodeList::default()
    }))
}

/// A crash leaves the old list or the new.
fn write(disk: &dyn Disk, list: &NamenodeList) -> io::Result<()> {
    let (draft, list) = (disk.create(DRAFT)?, wire::encode(list));
    draft.write_pieces_at(0, &[&crc32fast::hash(&list).to_le_bytes(), &list])?;
    draft.sync()?;
    disk.rename(DRAFT, FILE)?;
    disk.sync_folder("")
}

/// It begins by writing what was read, whose name the last process may not have made durable.
pub async fn keep_stored(shared: Arc<ReplicaState>, disk: Arc<dyn Disk>) {
    let mut has_failed = false;
    loop {
        let list = shared.peers.namenodes.later_than(Some(shared.stored_list_version.load(Ordering::SeqCst))).await;
        let (version, names, disk) = (list.version, Vec::from_iter(list.names()), disk.clone());
        match shared.host.blocking(move || write(&*disk, &list)).await {
            Ok(()) => {
                tracing::info!(version, ?names, "stored the list of namenodes");
                shared.stored_list_version.store(version, Ordering::SeqCst);
                has_failed = false;
            }
            Err(error) => {
                if !std::mem::replace(&mut has_failed, true) {
                    tracing::warn!(%error, "cannot store the list of namenodes; trying on");
                }
                shared.host.sleep(shared.config.full_retry).await;
            }
        }
    }
}

pub fn if_stored(shared: &ReplicaState) -> Option<NamenodeList> {
    let list = shared.peers.namenodes.list();
    (list.version == shared.stored_list_version.load(Ordering::SeqCst)).then(|| NamenodeList::clone(&list))
}
