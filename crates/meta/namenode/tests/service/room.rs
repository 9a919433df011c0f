//! The reserve on the namenodes' disks, beside the audit log.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pactfs_host::{DiskSpace, File};

use super::*;

/// Half a GiB beyond the reserve.
const FREE_BYTES: u64 = 3 << 29;

/// A disk of 64 GiB with so many bytes free.
struct NearlyFull(LocalDisk, Arc<AtomicU64>);

impl Disk for NearlyFull {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.open(name)
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.create(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn create_folder(&self, name: &str) -> io::Result<()> {
        self.0.create_folder(name)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.0.list(folder)
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        self.0.sync_folder(folder)
    }

    fn space(&self) -> io::Result<DiskSpace> {
        Ok(DiskSpace { total_bytes: 64 << 30, free_bytes: self.1.load(Relaxed) })
    }
}

/// Reads alone could otherwise fill the disks, after which nothing could be removed.
#[tokio::test]
async fn files_do_not_get_the_room_that_the_audit_log_will_need() {
    for (audit_bytes, growth_mib) in [(1 << 28, 256), (1 << 30, -512)] {
        let wrap = |disk| Arc::new(NearlyFull(disk, Arc::new(FREE_BYTES.into()))) as _;
        let namenodes = Namenodes::start_on(wrap, Store::in_memory, |it| it.audit_bytes = audit_bytes);
        let room = namenodes.link(&Identity::new(Role::Namenode, "nn3"));
        let room = room.call_one("nn1".parse().unwrap(), &Request::Room, Duration::from_secs(120)).await;
        let Ok(Response::Room(Some(room))) = room else { panic!("{room:?}") };
        assert!((room.growth_bytes - (growth_mib << 20)).abs() < 1 << 20, "{room:?}");
        assert!(room.pinned_bytes > 1000 << 20, "removals have lost their room: {room:?}");
    }
}

/// The disks are in the first quarter of the reserve, where users have shares but nothing is folded. `/f` has all the
/// patches that a file may have, and the session has had two transactions.
async fn with_patched_file(free_bytes: Arc<AtomicU64>) -> (Namenodes, Session) {
    let adjust = |it: &mut Config| (it.audit_bytes, it.thresholds.unfolded_writes_max) = (600 << 20, 1);
    let namenodes =
        Namenodes::start_on(|disk| Arc::new(NearlyFull(disk, free_bytes.clone())), Store::in_memory, adjust);
    let ada = namenodes.session(Role::User, "ada").await;
    let create = Op::Create { path: path("/f"), if_exists: IfExists::Refuse, mode: None };
    assert_eq!(commit(&ada, 0, vec![create, cut(100)]).await, Ok(true));
    assert_eq!(commit(&ada, 1, scatter()).await, Ok(true));
    (namenodes, ada)
}

/// False if it is told to wait.
async fn commit(session: &Session, seq: u64, step: Step) -> Result<bool, ErrorKind> {
    session.begin(seq, step, true).await.map(|executed| matches!(executed, Executed::Committed { .. }))
}

fn cut(size: u64) -> Op {
    Op::Truncate { path: path("/f"), size }
}

fn scatter() -> Step {
    [1, 3, 5, 7].map(|at| Op::PunchHole { path: path("/f"), range: at..at + 1 }).into()
}

#[tokio::test]
async fn a_commit_does_not_wait_for_a_fold_that_has_no_room() {
    let (_namenodes, ada) = with_patched_file(Arc::new(FREE_BYTES.into())).await;
    assert_eq!(commit(&ada, 2, scatter()).await, Err(ErrorKind::NoSpace));
    for (seq, step) in (3..).zip([vec![mkdir("/d")], vec![cut(50)], vec![cut(0)], scatter()]) {
        assert_eq!(commit(&ada, seq, step).await, Ok(true));
    }
}

/// Each adds a row that stays until it is folded, so they could fill the disks for good.
#[tokio::test]
async fn truncations_of_patched_files_may_use_only_half_of_the_reserve() {
    let free_bytes = Arc::new(AtomicU64::new(FREE_BYTES));
    let (_namenodes, ada) = with_patched_file(free_bytes.clone()).await;
    free_bytes.store(400 << 20, Relaxed);
    // This is refused only after a new measurement.
    assert_eq!(commit(&ada, 2, scatter()).await, Err(ErrorKind::NoSpace));
    assert_eq!(commit(&ada, 3, vec![cut(50)]).await, Err(ErrorKind::NoSpace));
    assert_eq!(commit(&ada, 4, vec![cut(0)]).await, Ok(true));
}
