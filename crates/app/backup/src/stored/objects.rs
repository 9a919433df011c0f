//! An opened target: its label, small records that carry their own sums, and packs of blobs whose sums their referrers hold.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::cipher::{BackupKey, Cipher};
use super::store::{LABEL, Store};

/// Of the target, which is numbered apart from the cluster's. Since format 4.
const TARGET_FORMAT: u32 = 1;
/// A pack is closed once it has this much, so that one request stores it, far below S3's limit of 5 GiB.
pub const PACK_BYTES: usize = 16 << 20;
pub const PACKS: &str = "packs";

/// Names one try at making a point, and the point if it is made. Since format 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PointId(pub u64);

impl PointId {
    pub(crate) fn packs(self) -> String {
        format!("{PACKS}/{self}")
    }
}

impl fmt::Display for PointId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for PointId {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        u64::from_str_radix(text, 16).map(Self).ok().context("that is no point's id; see `pactfs backup list`")
    }
}

/// Since format 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PackId {
    pub run: PointId,
    pub random: u64,
}

impl PackId {
    pub fn name(self) -> String {
        format!("{}/{:016x}", self.run.packs(), self.random)
    }
}

/// A range of a pack. Since format 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Blob {
    pub pack: PackId,
    pub offset: u32,
    pub bytes: u32,
    pub sum: [u8; 16],
}

impl Blob {
    fn end(&self) -> u64 {
        u64::from(self.offset) + u64::from(self.bytes)
    }
}

/// Since format 4.
#[derive(Serialize, Deserialize)]
struct TargetLabel {
    format: u32,
    id: String,
    /// In an encrypted target, nothing, sealed.
    key_check: Option<String>,
}

#[derive(Clone)]
pub struct Target {
    pub(crate) store: Arc<Store>,
    pub(crate) cipher: Arc<Cipher>,
}

impl Target {
    pub async fn open(store: Arc<Store>, key: Option<BackupKey>) -> Result<Self> {
        let address = &store.address;
        let read = || async {
            let label =
                store.get(LABEL).await?.with_context(|| format!("{address} holds no backup: it lacks {LABEL}"))?;
            Ok((serde_json::from_slice(&label).map_err(|_| store.damaged(LABEL, "cannot be parsed"))?, label))
        };
        let (TargetLabel { format, id, key_check }, label) = store.confirming(read).await?;
        ensure!(format == TARGET_FORMAT, "the backup in {address} has format {format}; use a newer pactfs");
        ensure!(id.len() == 16 && hex::decode(&id).is_ok(), store.damaged(LABEL, "has no id"));
        let cipher = Cipher { key, salt: id };
        match (key_check, &cipher.key) {
            (None, None) => {}
            (None, Some(_)) => bail!("the backup in {address} is not encrypted; leave out --key, or use a new target"),
            (Some(_), None) => bail!("the backup in {address} is encrypted; give its --key"),
            (Some(check), Some(_)) => ensure!(
                hex::decode(check).is_ok_and(|check| cipher.open(LABEL, check.into()).is_some()),
                "that is not the key with which the backup in {address} was encrypted"
            ),
        }
        store.expect_label(label);
        Ok(Self { store, cipher: Arc::new(cipher) })
    }

    /// Labels a place that is empty. Of two that do so at once, one wins.
    pub(crate) async fn found(store: &Store, key: Option<BackupKey>) -> Result<()> {
        let found = store.list("").await?;
        let stranger = found.objects.iter().chain(&found.folders).find(|name| *name != "lost+found");
        if let Some(name) = stranger.filter(|_| !found.objects.iter().any(|name| name == LABEL)) {
            bail!(
                "{} holds {name} but no {LABEL}, so it is no backup, or a damaged one; use an empty place",
                store.address
            );
        }
        let cipher = Cipher { key, salt: format!("{:016x}", rand::random::<u64>()) };
        let key_check = cipher.key.is_some().then(|| hex::encode(cipher.seal(LABEL, &[])));
        let label = TargetLabel { format: TARGET_FORMAT, id: cipher.salt, key_check };
        store.put_if_absent(LABEL, serde_json::to_vec(&label)?.into()).await
    }

    pub(crate) fn id(&self) -> &str {
        &self.cipher.salt
    }

    pub(crate) fn seal_record(&self, name: &str, record: &impl Serialize) -> object_store::PutPayload {
        let stored = self.cipher.seal(name, &encode(record));
        [&stored[..], &sum(&stored)].concat().into()
    }

    pub(crate) async fn record<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        self.store.confirming(|| self.unseal_record(name)).await?.map(|plain| decode(&plain)).transpose()
    }

    async fn unseal_record(&self, name: &str) -> Result<Option<Bytes>> {
        let Some(object) = self.store.get(name).await? else { return Ok(None) };
        let intact = object.split_last_chunk().filter(|(stored, its_sum)| sum(stored) == **its_sum);
        let plain = intact.and_then(|(stored, _)| self.cipher.open(name, object.slice_ref(stored)));
        plain.map(Some).ok_or_else(|| self.store.damaged(name, "fails its checksum"))
    }

    /// Reads and checks blobs. Those that follow one another in a pack share a request.
    pub(crate) async fn read(&self, blobs: &[Blob]) -> Result<Vec<Bytes>> {
        let mut reads = Vec::new();
        for row in blobs.chunk_by(|a, b| a.pack == b.pack && a.end() == u64::from(b.offset)) {
            reads.push(self.store.confirming(move || self.clone().read_adjacent(row.to_vec())));
        }
        Ok(futures::future::try_join_all(reads).await?.concat())
    }

    async fn read_adjacent(self, blobs: Vec<Blob>) -> Result<Vec<Bytes>> {
        let (pack, range) = (blobs[0].pack, u64::from(blobs[0].offset)..blobs[blobs.len() - 1].end());
        let (name, scope) = (pack.name(), pack.run.packs());
        let read = self.store.get_range(&name, range.clone()).await?;
        let mut rest = read.ok_or_else(|| self.store.damaged(&name, "is missing"))?;
        ensure!(rest.len() as u64 == range.end - range.start, self.store.damaged(&name, "is cut short"));
        let open = move |blob: Blob| {
            let intact = Some(rest.split_to(blob.bytes as usize)).filter(|stored| sum(stored) == blob.sum);
            let plain = intact.and_then(|stored| self.cipher.open(&scope, stored));
            plain.ok_or_else(|| self.store.damaged(&name, &format!("fails its checksum after byte {}", blob.offset)))
        };
        tokio::task::spawn_blocking(move || blobs.into_iter().map(open).collect()).await?
    }
}

/// A pack that is being filled.
pub struct Pack {
    pub id: PackId,
    pub bytes: usize,
    blobs: Vec<Bytes>,
}

impl Pack {
    pub fn new(run: PointId) -> Self {
        Self { id: PackId { run, random: rand::random() }, bytes: 0, blobs: Vec::new() }
    }

    pub fn add(&mut self, target: &Target, plain: &[u8]) -> Blob {
        let stored = target.cipher.seal(&self.id.run.packs(), plain);
        let blob = Blob { pack: self.id, offset: self.bytes as u32, bytes: stored.len() as u32, sum: sum(&stored) };
        self.bytes += stored.len();
        self.blobs.push(stored);
        blob
    }

    pub async fn store(self, target: &Target) -> Result<()> {
        match self.bytes {
            0 => Ok(()),
            _ => target.store.put_if_absent(&self.id.name(), self.blobs.into_iter().collect()).await,
        }
    }
}

fn sum(stored: &[u8]) -> [u8; 16] {
    *blake3::hash(stored).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

pub fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("our types can be encoded").into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).context("a record of the backup makes no sense")
}
