//! Finding out whether the disk is still there. Reports come from memory, which outlives a disk that is dead or emptied.

use std::sync::Arc;
use std::time::Duration;

use pactfs_host::{Disk, Host};
use pactfs_types::FilesystemId;

use crate::filesystem_id;
use crate::store::BlockStore;

/// How often an idle disk is tried unasked.
const TRY_EVERY: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub async fn keep_trying(host: Host, store: Arc<BlockStore>) {
    loop {
        host.sleep(TRY_EVERY).await;
        let store = store.clone();
        host.blocking(move || store.try_disk()).await;
    }
}

/// Returns once a restart would find every copy that the store has not called corrupt.
pub async fn probe(host: &Host, disk: &Arc<dyn Disk>, store: &Arc<BlockStore>, filesystem: FilesystemId) {
    let mut said = None;
    loop {
        let (disk, store) = (disk.clone(), store.clone());
        let probed = host.blocking(move || {
            store.try_disk();
            if !disk.is_in_place() {
                return Err(
                    "the data folder has been moved or mounted over; drain this datanode, and restart it".into()
                );
            }
            store.check_tables().map_err(|refusal| refusal.to_string())?;
            filesystem_id::renew(&*disk, filesystem).map_err(|error| error.to_string())
        });
        let Err(why) = probed.await else { return };
        if said.as_ref() != Some(&why) {
            tracing::warn!(why, "cannot vouch for the disk");
        }
        said = Some(why);
        host.sleep(RETRY_PAUSE).await;
    }
}
