//! An open file of a snapshot. It reads in a transaction of its own, so it outlasts the snapshot's deletion.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use pactfs_client::Files;
use pactfs_types::op::{Op, Rights};
use pactfs_types::{Error, FsPath};
use parking_lot::Mutex;

use super::nodes::{PastNode, version_of};
use crate::fault::{FuseError, Result};
use crate::read_ahead::{ReadAhead, ReadAheadBudget, ReadSource};
use crate::stats::{last_stat, stat_op};
use crate::tenants::Tenant;

pub struct PastFile {
    source: Arc<Source>,
    read_ahead: Mutex<ReadAhead>,
}

struct Source {
    tenant: Arc<Tenant>,
    node: PastNode,
    /// It has been seen to show the node's version.
    reader: Mutex<Files>,
}

impl PastFile {
    pub async fn open(tenant: Arc<Tenant>, node: PastNode) -> Result<Self> {
        let reader = begin_reader(&tenant, &node).await.map_err(FuseError::of_known_file)?.into();
        Ok(Self { source: Arc::new(Source { tenant, node, reader }), read_ahead: Mutex::default() })
    }

    pub async fn read(&self, range: Range<u64>, budget: &ReadAheadBudget) -> Result<Vec<Bytes>> {
        let fetched = self.read_ahead.lock().read(&self.source, range.clone(), budget);
        match fetched.await {
            // It may have been fetched ahead long ago, during an outage that is over.
            Err(_) => Ok(vec![self.source.read(range).await.map_err(FuseError::of_known_file)?]),
            Ok(parts) => Ok(parts),
        }
    }

    pub fn size(&self) -> u64 {
        self.source.size()
    }

    pub fn tenant(&self) -> &Tenant {
        &self.source.tenant
    }

    /// Shares a range's blocks with a live file, for as long as the snapshot has this version.
    pub fn clone_op(&self, range: Range<u64>, to: &FsPath, offset: u64) -> Op {
        let PastNode { place, stat } = &self.source.node;
        let (snapshot, from, original) =
            (place.snapshot.clone(), place.path.clone(), (stat.inode, stat.file_version()));
        Op::CloneRangeAt { snapshot, from, original, range, to: to.clone(), offset }
    }
}

async fn begin_reader(tenant: &Tenant, PastNode { place, stat }: &PastNode) -> pactfs_types::Result<Files> {
    let may_read = Op::CheckRights { path: place.path.clone(), rights: Rights { read: true, ..Rights::default() } };
    let steps = || vec![vec![stat_op(&place.path), may_read.clone()]];
    let (reader, mut results) = place.files(tenant).consistent_with(steps).await?;
    match results.pop().transpose()?.and_then(|answers| last_stat(answers).ok()) {
        Some(found) if version_of(&found) == version_of(stat) => Ok(reader),
        _ => Err(Error::not_found(format!("snapshot {} has been replaced", place.snapshot))),
    }
}

impl ReadSource for Source {
    fn size(&self) -> u64 {
        self.node.stat.size
    }

    async fn read(&self, range: Range<u64>) -> pactfs_types::Result<Bytes> {
        let (path, length, reader) = (&self.node.place.path, range.end - range.start, self.reader.lock().clone());
        match reader.read_range(path, range.start, length).await {
            Err(error) if error.kind.ends_transaction() => {
                let reader = begin_reader(&self.tenant, &self.node).await?;
                *self.reader.lock() = reader.clone();
                reader.read_range(path, range.start, length).await
            }
            read => read,
        }
    }
}
