//! A node's base: where one version of a file can be read, whatever becomes of the file.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use pactfs_client::{FilePin, PinnedVersion};
use pactfs_types::FsPath;
use pactfs_types::op::{Answer, Stat, Step};

use crate::read_ahead::{ReadSource, cut_to};
use crate::tenants::{Grip, Tenant};

pub struct Base {
    pub tenant: Arc<Tenant>,
    /// A transaction needs none, since its snapshot keeps the version. Nor does a new file, which has no bytes to keep.
    pin: Option<Arc<FilePin>>,
    /// All the bytes of a small file, with which it needs no pin either.
    pub whole: Option<Bytes>,
    pub path: FsPath,
    pub stat: Stat,
    /// Whether its pin is of a later version, which only has more bytes.
    is_behind_pin: bool,
    /// Whether the file has been seen with other bytes, so that no later version can continue this one.
    pub is_rewritten: AtomicBool,
}

impl Base {
    pub fn new(tenant: &Arc<Tenant>, pin: Option<Arc<FilePin>>, path: FsPath, stat: Stat) -> Self {
        Self {
            tenant: tenant.clone(),
            pin,
            whole: None,
            path,
            stat,
            is_behind_pin: false,
            is_rewritten: AtomicBool::new(false),
        }
    }

    pub fn pinned(tenant: &Arc<Tenant>, PinnedVersion { pin, handle, stat }: PinnedVersion) -> Self {
        Self::new(tenant, Some(Arc::new(pin)), handle, stat)
    }

    pub fn in_memory(grip: &Grip, stat: Stat, whole: Bytes) -> Self {
        Self { whole: Some(whole), ..Self::new(&grip.tenant, None, grip.path.clone(), stat) }
    }

    /// It keeps what `other` has in memory, if that is the same version.
    pub fn with_bytes_of(self, other: &Self) -> Self {
        let is_same = self.stat.file_version() == other.stat.file_version();
        Self { whole: other.whole.clone().filter(|_| is_same), ..self }
    }

    /// The same version, by another of its tenant's handles.
    pub fn by_handle(&self, path: FsPath) -> Self {
        let same = Self::new(&self.tenant, self.pin.clone(), path, self.stat.clone());
        Self { is_behind_pin: self.is_behind_pin, whole: self.whole.clone(), ..same }
    }

    /// Whether it was the newest version when we last heard, and we will be told when the file next changes.
    pub fn is_watched(&self) -> bool {
        !self.is_behind_pin && self.pin.as_ref().is_some_and(|pin| pin.is_watching())
    }

    pub fn is_pinned(&self) -> bool {
        self.pin.is_some()
    }

    pub async fn is_lost(&self) -> bool {
        if let Some(pin) = &self.pin { pin.is_lost().await } else { false }
    }

    /// Runs a step that only reads attributes or opens, on this version.
    pub async fn run(&self, step: Step) -> pactfs_types::Result<Vec<Answer>> {
        if let Some(pin) = &self.pin { pin.run(step).await } else { self.tenant.files.run(step).await }
    }

    /// `None` unless this has all the bytes of `older`.
    pub fn in_place_of(self, older: &Self) -> Option<Arc<Self>> {
        let is_same = self.stat.file_version() == older.stat.file_version();
        let has_all = is_same || self.stat.continues(&older.stat);
        has_all.then(|| Arc::new(Self { stat: older.stat.clone(), is_behind_pin: !is_same, ..self }))
    }
}

impl ReadSource for Base {
    fn size(&self) -> u64 {
        self.stat.size
    }

    async fn read(&self, range: Range<u64>) -> pactfs_types::Result<Bytes> {
        let files = &self.tenant.files;
        match (&self.whole, &self.pin) {
            (Some(whole), _) => Ok(cut_to(whole, &range)),
            (None, Some(pin)) if self.tenant.shares_pieces && pin.is_logged() => {
                files.read_shared(&self.stat, range, |piece| pin.read(&self.path, piece)).await
            }
            (None, Some(pin)) => pin.read(&self.path, range.start..range.end.min(self.stat.size)).await,
            (None, None) => files.read_range(&self.path, range.start, range.end - range.start).await,
        }
    }
}
