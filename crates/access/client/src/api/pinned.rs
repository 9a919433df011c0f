//! Random reads of one file at a named snapshot, with [cached locations](crate::data::locations).
//!
//! That takes no session and no transaction. If anything goes wrong, the read is made in the ordinary way.

use std::ops::Range;

use bytes::Bytes;
use pactfs_types::op::{Answer, StepResult};
use pactfs_types::{FsPath, Result};

use super::backend::{Autocommit, Backend};
use super::read::read_whole;
use crate::data::locations::Locations;
use crate::data::range::{FileRange, locate_step};
use crate::data::read_plan::read_as_located;
use crate::link::errors::unexpected;

/// A file for many random reads. Made by [`Files::pinned_file`](crate::Files::pinned_file).
pub struct PinnedFile {
    pub(super) backend: Backend,
    pub(super) path: FsPath,
    locations: Locations,
}

impl PinnedFile {
    pub(crate) fn new(backend: Backend, path: FsPath) -> Self {
        Self { backend, path, locations: Locations::new(0) }
    }

    /// The bytes of `range` in parts, cut short at the end of the file.
    pub async fn read(&self, range: Range<u64>) -> Result<Vec<Bytes>> {
        let asked = FileRange { path: self.path.clone(), offset: range.start, length: range.end - range.start };
        if let Backend::Autocommit(autocommit) = &self.backend
            && autocommit.at.is_some()
            && let Some(located) =
                self.locations.locate(&asked, self.backend.host().now(), |region| locate(autocommit, region)).await?
        {
            if let Some(portion) = read_as_located(&autocommit.login.plane, &asked, located).await? {
                return Ok(portion.parts);
            }
            self.locations.forget().await;
        }
        read_whole(&self.backend, &[asked]).await?.pop().ok_or_else(unexpected)?
    }
}

async fn locate(autocommit: &Autocommit, region: FileRange) -> Result<Vec<StepResult>> {
    match autocommit.locate_at_member(&region).await {
        Some(located) => Ok(vec![Ok(vec![Answer::Located(located)])]),
        None => autocommit.query(vec![locate_step(region)]).await,
    }
}
