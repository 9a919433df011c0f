//! The reserve on the namenodes' disks, beside the audit log.

use std::io;

use pactfs_host::{DiskSpace, File};

use super::*;

/// A disk of 64 GiB with half a GiB free beyond its reserve.
struct NearlyFull(LocalDisk);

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
        Ok(DiskSpace { total_bytes: 64 << 30, free_bytes: 3 << 29 })
    }
}

/// Reads alone could otherwise fill the disks, after which nothing could be removed.
#[tokio::test]
async fn files_do_not_get_the_room_that_the_audit_log_will_need() {
    for (audit_bytes, growth_mib) in [(1 << 28, 256), (1 << 30, -512)] {
        let namenodes =
            Namenodes::start_on(|disk| Arc::new(NearlyFull(disk)), Store::in_memory, |it| it.audit_bytes = audit_bytes);
        let room = namenodes.link(&Identity::new(Role::Namenode, "nn3"));
        let room = room.call_one("nn1".parse().unwrap(), &Request::Room, Duration::from_secs(120)).await;
        let Ok(Response::Room(Some(room))) = room else { panic!("{room:?}") };
        assert!((room.growth_bytes - (growth_mib << 20)).abs() < 1 << 20, "{room:?}");
        assert!(room.pinned_bytes > 1000 << 20, "removals have lost their room: {room:?}");
    }
}
