//! What a crash leaves beside the segments.

use pactfs_datanode::Tunables;
use pactfs_host::Disk;

use crate::cluster::Cluster;
use crate::disk::TestDisk;

/// A sick datanode writes this file to time its disk. One that is well again never would, nor remove it.
#[tokio::test]
async fn a_start_removes_the_file_of_a_trial_that_a_crash_left() {
    let disk = TestDisk::default();
    disk.create("trial").unwrap().write_at(0, &vec![1; 1 << 20]).unwrap();
    let node = Cluster::new().start("dn1", disk, Tunables::default()).unwrap();
    assert_eq!(node.disk.open("trial").err().unwrap().kind(), std::io::ErrorKind::NotFound);
}
