//! The commands that want one target take turns, in a queue that the cluster holds as a note.
//!
//! Each keeps raising a count of its own. One whose count stands still, or whose process is seen to have ended, is struck off.
//! Taking a live one for dead costs only its work, since the [catalog](crate::stored::catalog) fences it.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::Duration;

use anyhow::Result;
use pactfs_client::{Client, Transaction};
use pactfs_types::FsPath;
use tokio::task::JoinSet;

use crate::register::make_queue_file;
use crate::stored::objects::Target;

const RENEWAL_GAP: Duration = Duration::from_secs(2);
const WAITING_GAP: Duration = Duration::from_millis(250);
/// Silence is counted in the waiter's own commits, so an outage of the cluster is not held against anybody.
const SILENT_LOOKS_MAX: u32 = 40;

/// A line of the note.
#[derive(Clone, PartialEq)]
struct Contender {
    id: String,
    machine: String,
    renewals: u64,
}

impl Contender {
    fn parse(line: &str) -> Option<Self> {
        let mut words = line.split(' ');
        Some(Self { id: words.next()?.into(), machine: words.next()?.into(), renewals: words.next()?.parse().ok()? })
    }

    /// The kernel frees the name when its process ends.
    fn bind_name(&self) -> std::io::Result<UnixDatagram> {
        UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(format!("pactfs-backup-{}", self.id))?)
    }
}

/// The same for all processes that share abstract sockets' names.
fn this_machine() -> std::io::Result<String> {
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    let both = format!("{boot} {}", std::fs::read_link("/proc/self/ns/net")?.display());
    Ok(format!("{:.16}", blake3::hash(both.as_bytes()).to_hex()))
}

#[derive(Clone)]
struct Place {
    client: Client,
    file: FsPath,
    own: Contender,
}

impl Place {
    /// Joins the queue or stays in it, and gives its head. `silent` is struck off unless it has renewed since.
    async fn renew(&self, silent: Option<&Contender>) -> Result<Contender> {
        let (own, is_ours) = (&self.own, |it: &Contender| it.id == self.own.id);
        let has_ended = |it: &Contender| it.machine == own.machine && it.bind_name().is_ok();
        let renew = |queue: &mut Vec<Contender>| {
            queue.retain(|it| is_ours(it) || (Some(it) != silent && !has_ended(it)));
            match queue.iter_mut().find(|it| is_ours(it)) {
                Some(listed) => listed.renewals += 1,
                None => queue.push(own.clone()),
            }
        };
        Ok(self.change(&renew).await?.swap_remove(0))
    }

    async fn change(&self, change: &(impl Fn(&mut Vec<Contender>) + Sync)) -> Result<Vec<Contender>> {
        let work = |txn: Transaction| async move {
            let note = txn.read_note(&self.file).await?;
            let mut queue = Vec::from_iter(String::from_utf8_lossy(&note).lines().filter_map(Contender::parse));
            change(&mut queue);
            let note = String::from_iter(queue.iter().map(|it| format!("{} {} {}\n", it.id, it.machine, it.renewals)));
            txn.write_note(&self.file, bytes::Bytes::from(note)).await.map(|()| queue)
        };
        Ok(self.client.transact(work).await?)
    }
}

/// Does `work` once all who came earlier have finished or died.
pub async fn in_turn<T>(
    client: &Client,
    target: &Target,
    warn: impl Fn(&str),
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let id = format!("{:016x}", rand::random::<u64>());
    let mut own = Contender { machine: id.clone(), id, renewals: 0 };
    let name = own.bind_name();
    if let (Ok(_), Ok(machine)) = (&name, this_machine()) {
        own.machine = machine;
    }
    let place = Place { client: client.clone(), file: make_queue_file(client, target).await?, own };

    let (mut head, mut silent_looks) = (place.renew(None).await?, 0);
    if head.id != place.own.id {
        warn(&format!("waiting for another `backup create` to {}", target.store.address));
    }
    while head.id != place.own.id {
        tokio::time::sleep(WAITING_GAP).await;
        let now = place.renew(Some(&head).filter(|_| silent_looks >= SILENT_LOOKS_MAX)).await?;
        silent_looks = if now == head { silent_looks + 1 } else { 0 };
        head = now;
    }

    let holder = place.clone();
    let mut renewing = JoinSet::<()>::new();
    renewing.spawn(async move {
        loop {
            tokio::time::sleep(RENEWAL_GAP).await;
            _ = holder.renew(None).await;
        }
    });
    let result = work.await;
    renewing.shutdown().await;
    _ = place.change(&|queue: &mut Vec<Contender>| queue.retain(|it| it.id != place.own.id)).await;
    result
}
