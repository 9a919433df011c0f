//! Blocks to store, and a store to put them in.

use std::ops::{Deref, Range};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_compression::StoredChunks;
use pactfs_datanode::Tunables;
use pactfs_datanode::store::{BlockPart, BlockStore, TagKey, WholeBlock};
use pactfs_host::{Disk, Host, Task};
use pactfs_types::datanode::{PART_BYTES, Refusal};
use pactfs_types::{BlockId, CopyId, SessionId, TxnId, checksum};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use crate::cluster::MASTER_KEY;

pub const MIB: usize = 1 << 20;
pub const CHUNK: usize = checksum::CHUNK_BYTES as usize;

#[derive(Clone)]
pub struct Block {
    pub id: BlockId,
    pub data: Bytes,
    pub kind: checksum::SumKind,
}

impl Block {
    /// Random bytes, in a transaction of their own.
    pub fn new(seq: u64, bytes: usize) -> Self {
        let mut data = vec![0; bytes];
        SmallRng::seed_from_u64(seq).fill_bytes(&mut data);
        // So that every test of several blocks meets both kinds.
        let kind = if seq % 2 == 1 { checksum::SumKind::Keyed } else { checksum::SumKind::Plain };
        Self { id: BlockId { txn: TxnId { session: SessionId(7), seq }, index: 0 }, data: data.into(), kind }
    }

    /// As [`Block::new`], but two chunks in three compress.
    pub fn text(seq: u64, bytes: usize) -> Self {
        let block = Self::new(seq, bytes);
        let narrow = |(at, byte): (usize, &u8)| if at / CHUNK % 3 == 1 { *byte } else { b'a' + byte % 8 };
        Self { data: block.data.iter().enumerate().map(narrow).collect(), ..block }
    }

    /// Other bytes under the same id.
    pub fn impostor(&self, bytes: usize) -> Self {
        Self { id: self.id, kind: self.kind, ..Self::new(u64::MAX, bytes) }
    }

    pub fn whole(&self) -> WholeBlock {
        let key = TagKey::new(&MASTER_KEY.for_tickets());
        let sum =
            |part: StoredChunks| key.tag_part(self.kind, part.part_sum(self.kind), self.id, part.table(), part.body());
        let sums = Vec::from_iter(self.parts().map(|number| sum(self.stored(number))));
        WholeBlock {
            block: self.id,
            bytes: self.data.len() as u32,
            checksum: Some(key.block_sum(self.kind, self.id, self.data.len() as u32, &sums)),
            fragment: None,
        }
    }

    pub fn part_data(&self, number: usize) -> Bytes {
        self.data.slice(number * MIB..self.data.len().min((number + 1) * MIB))
    }

    pub fn stored(&self, number: usize) -> StoredChunks {
        StoredChunks::compress(self.id, number as u32 * PART_BYTES, self.part_data(number))
    }

    pub fn part(&self, number: usize) -> BlockPart {
        BlockPart::of(self.whole(), &self.stored(number)).unwrap()
    }

    /// A part with true sums, but of other bytes than this block has at `offset`.
    pub fn changed_part(&self, offset: u32, data: Bytes) -> BlockPart {
        BlockPart::of(self.whole(), &StoredChunks::uncompressed(self.id, offset, data)).unwrap()
    }

    pub fn parts(&self) -> Range<usize> {
        0..self.data.len().div_ceil(MIB)
    }
}

pub struct TestStore {
    store: Arc<BlockStore>,
    _tidying: Task,
}

impl Deref for TestStore {
    type Target = Arc<BlockStore>;

    fn deref(&self) -> &Self::Target {
        &self.store
    }
}

impl TestStore {
    pub fn open(disk: impl Disk) -> Self {
        Self::open_with(Host::current(), disk, None, Tunables { segment_copies_max: 4, ..Tunables::default() })
    }

    pub fn open_with(host: Host, disk: impl Disk, capacity_bytes: Option<u64>, tunables: Tunables) -> Self {
        let store = BlockStore::open(host.clone(), Arc::new(disk), capacity_bytes, &MASTER_KEY.for_tickets(), tunables)
            .unwrap();
        Self { _tidying: host.spawn(store.clone().tidy()), store }
    }

    pub fn open_with_key(disk: impl Disk, key: &pactfs_types::ticket::Key) -> Self {
        let store = BlockStore::open(Host::current(), Arc::new(disk), None, key, Tunables::default()).unwrap();
        Self { _tidying: Host::current().spawn(store.clone().tidy()), store }
    }

    pub async fn save(&self, block: &Block) -> Result<CopyId, Refusal> {
        let mut stored = None;
        for number in block.parts() {
            stored = self.put(block.part(number)).await?;
        }
        Ok(stored.expect("the last part makes the block whole").copy)
    }

    pub async fn load_range(&self, block: &Block, range: Range<u32>) -> Result<Bytes, Refusal> {
        let (mut results, body) = self.read(vec![Ok((block.id, range.clone()))]).await;
        let stored = StoredChunks::verified(block.id, range, results.remove(0)?, body).expect("it matches its sums");
        Ok(stored.decompress().unwrap())
    }

    /// Reads a block, which must yield the right bytes or none.
    pub async fn load(&self, block: &Block) -> Result<(), Refusal> {
        let body = self.load_range(block, 0..block.data.len() as u32).await?;
        assert!(body == block.data, "block {} was served with the wrong bytes", block.id);
        Ok(())
    }

    pub async fn delete(&self, copy: CopyId) {
        self.doom(copy);
        eventually("the copy is deleted", || self.condition(copy).is_none()).await;
    }
}

pub async fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let waiting = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), waiting).await.unwrap_or_else(|_| panic!("never true: {what}"));
}
