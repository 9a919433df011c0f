//! Leaving the [mark of a commit](CommitMark) with datanodes, so that they notice if the namenodes ever lose that commit.

use std::time::Duration;

use futures::StreamExt;
use futures::channel::mpsc;
use pactfs_types::history::CommitMark;
use pactfs_types::ticket::{Receipt, Signed};

use super::cluster::ClusterLink;

/// The commit stands whatever the datanodes do, so its caller is told of it even if none answers.
const WAIT_MAX: Duration = Duration::from_secs(2);

/// Tells those that hold the last block of `receipts`, and returns once one has the mark on its disk.
pub async fn leave_mark(cluster: &ClusterLink, mark: Signed<CommitMark>, receipts: &[Signed<Receipt>]) {
    let last_block = receipts.chunk_by(|a, b| a.claim.copy.block == b.claim.copy.block).next_back().unwrap_or_default();
    let (witnessed, mut answers) = mpsc::unbounded();
    for peer in last_block.iter().filter_map(|receipt| cluster.datanodes.peer(receipt.claim.datanode)) {
        let (witnessed, mark) = (witnessed.clone(), mark.clone());
        // The first answer must not withdraw the other calls.
        cluster.host.detach(async move {
            if peer.witness(mark, WAIT_MAX).await {
                _ = witnessed.unbounded_send(());
            }
        });
    }
    drop(witnessed);
    answers.next().await;
}
