//! A writer who begins many blocks, with one byte each, and finishes none.

use std::time::Duration;

use pactfs_datanode::Tunables;
use pactfs_host::Host;
use pactfs_types::datanode::Refusal;
use pactfs_types::ticket::Bearer;
use pactfs_types::{Identity, Role};

use crate::disk::TestDisk;
use crate::support::{Block, MIB, TestStore};

#[tokio::test]
async fn his_uploads_shut_out_neither_other_writers_nor_repairs() {
    let tunables = Tunables { uploads_max: 70, upload_idle_max: Duration::from_secs(3600), ..Tunables::default() };
    let store = TestStore::open_with(Host::current(), TestDisk::default(), None, tunables);
    let begin = async |seq, user| {
        store.put(Block::new(seq, MIB + 1).part(1).written_by(Bearer::of(&Identity::new(Role::User, user)))).await
    };
    for seq in 0..70 {
        assert_eq!(begin(seq, "eve").await, Ok(None));
    }
    assert_eq!(begin(70, "eve").await, Err(Refusal::Busy));
    assert_eq!(begin(71, "ann").await, Ok(None));
    store.save(&Block::new(72, MIB + 1)).await.unwrap();
}
