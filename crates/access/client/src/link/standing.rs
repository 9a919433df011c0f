//! Connection pre-warming: a worker dials the datanodes before any task needs them, and keeps those connections open.
//!
//! A random read of a large file goes to any datanode of the cluster. With 500 of them, nearly every read of a short task would be
//! the first to its datanode, and so take three round trips and a TLS handshake in place of one round trip.
//!
//! A *standing* connection costs about 32 KiB at each end, and a keepalive probe every five minutes.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::{StreamExt, stream};

use super::cluster::ClusterLink;

/// Handshakes are spread out, since all the workers of a cluster may start together. This makes at most 100 a second.
const DIAL_GAP: Duration = Duration::from_millis(10);
/// A few silent datanodes must not hold up the rest.
const DIALS_AT_ONCE: usize = 8;
/// Every worker of the cluster may keep these, and one process holds them all, however many disks it serves.
const TO_ONE_MACHINE_MAX: usize = 4;
/// The gap between two looks at the list of datanodes. It doubles while the list does not grow.
const LOOK_GAP_MIN: Duration = Duration::from_secs(3);
const LOOK_GAP_MAX: Duration = Duration::from_secs(600);

/// Keeps connections open to all namenodes, and up to `count` to datanodes.
pub async fn keep_connections(cluster: &ClusterLink, count: usize) -> Infallible {
    let (host, mut gap, mut most) = (&cluster.host, LOOK_GAP_MIN, 0);
    let (start, _to_namenodes) = (host.random(), host.spawn(cluster.coordinator.clone().stand_by(true)));
    if count == 0 {
        return std::future::pending().await;
    }
    // A connection stands for good, so the same ones must be chosen however the list changes. Each has its machine.
    let mut chosen = BTreeMap::<_, String>::new();
    loop {
        host.sleep(gap / 2 + gap * (host.random() % 64) as u32 / 64).await;
        if cluster.datanodes.refresh(cluster.deadline()).await.is_err() {
            continue;
        }
        let mut wanted = cluster.datanodes.connections(start);
        gap = if wanted.len() > most { LOOK_GAP_MIN } else { LOOK_GAP_MAX.min(gap * 2) };
        most = most.max(wanted.len());
        chosen.retain(|&(name, _), _| cluster.datanodes.peer(name).is_some());
        let mut by_machine = BTreeMap::<String, usize>::new();
        chosen.values().for_each(|machine| *by_machine.entry(machine.clone()).or_default() += 1);
        wanted.retain(|(peer, lane)| {
            let (connection, to_machine) =
                ((peer.name, *lane as usize), by_machine.entry(peer.machine.clone()).or_default());
            if chosen.len() < count && *to_machine < TO_ONE_MACHINE_MAX && !chosen.contains_key(&connection) {
                *to_machine += 1;
                chosen.insert(connection, peer.machine.clone());
            }
            chosen.contains_key(&connection)
        });
        let paced = stream::iter(wanted).then(|(peer, lane)| async move {
            if !peer.is_dialed(lane) {
                host.sleep(DIAL_GAP).await;
            }
            (peer, lane)
        });
        paced.for_each_concurrent(DIALS_AT_ONCE, |(peer, lane)| async move { peer.stand_by(lane).await }).await;
    }
}
