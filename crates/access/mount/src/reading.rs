//! Reading an open file: its base, with its spill and layers laid over that.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use pactfs_types::ErrorKind;
use parking_lot::MutexGuard;

use crate::base::Base;
use crate::fault::{FuseError, Result};
use crate::layer::{Patch, lay_over};
use crate::nodes::Node;
use crate::open_file::OpenFile;
use crate::read_ahead::{ReadAhead, ReadSource};
use crate::spill::{covered_by, on_local_disk};
use crate::state::State;
use crate::tree::{Tree, describe};

impl Tree {
    /// The kernel would take a short answer for the end of the file.
    pub async fn read(&self, file: &OpenFile, range: Range<u64>) -> Result<Vec<Bytes>> {
        let (range, base, spill, layers) = {
            let state = self.wait_for_cut(&file.node, range.end).await?;
            state.check_not_misled(file.handle)?;
            let range = range.start..range.end.min(state.stat.size);
            if range.is_empty() {
                return Ok(Vec::new());
            } else if state.is_broken_off && state.sound_size.is_some_and(|size| range.end > size) {
                return Err(FuseError::STALE);
            }
            let layers = Vec::from_iter(state.layers().flat_map(|layer| layer.patches_in(&range)));
            (range, state.base.clone(), state.spill.clone(), layers)
        };
        let mut patches = match spill {
            Some(spill) => spill.read().await.patches_beneath(&layers, &range).await?,
            None => Vec::new(),
        };
        patches.extend(layers);
        let mut parts = Vec::new();
        if let Some(gap) = covered_by(&patches).gaps(&range).next() {
            let base = base.ok_or(FuseError::STALE)?;
            if gap.start < base.size() {
                parts = self.read_base(file, base.clone(), range.start..range.end.min(base.size())).await?;
            }
        }
        let wanted = (range.end - range.start) as usize;
        if patches.is_empty() && parts.iter().map(Bytes::len).sum::<usize>() == wanted {
            return Ok(parts);
        }
        let mut bytes = parts.concat();
        bytes.resize(wanted, 0);
        let is_parked = patches.iter().any(|(_, patch)| matches!(patch, Patch::Parked(_)));
        let laid = move || lay_over(&mut bytes, range.start, &patches).map(|()| vec![bytes.into()]);
        if is_parked { on_local_disk(laid).await } else { laid().map_err(|_| FuseError::IO) }
    }

    /// The kernel fills what a read lacks with zeros, and shows those up to the size that it knows. So a read that reaches past
    /// a truncation waits until the kernel has taken the new size, which it does before it needs the read's pages.
    async fn wait_for_cut<'n>(&self, node: &'n Node, end: u64) -> Result<MutexGuard<'n, State>> {
        loop {
            let cut_at = {
                let state = node.state.lock();
                if state.cut_at.is_none() || end <= state.stat.size {
                    return Ok(state);
                }
                state.cut_at
            };
            if self.await_kernels_size(node, true).await.is_err_and(|error| error.kind() == io::ErrorKind::TimedOut) {
                node.state.lock().check_no_loss()?;
                return Err(FuseError::IO);
            }
            node.state.lock().cut_at.take_if(|at| Some(*at) == cut_at);
        }
    }

    /// A pin ends with its session, as when its user leaves a group. So each reader of another user's base keeps one of its own.
    pub async fn spare_base(&self, file: &OpenFile, base: &Base) -> Option<Arc<Base>> {
        let version = base.stat.file_version();
        if base.tenant.number == file.grip.tenant.number {
            return None;
        } else if let Some((_, spare)) = file.spare_base.lock().as_ref().filter(|(spared, _)| *spared == version) {
            return spare.clone();
        }
        let spare = match self.pin(&file.grip).await {
            Ok(newest) => newest.in_place_of(base),
            Err(FuseError::STALE) => None,
            Err(_) => return None,
        };
        *file.spare_base.lock() = Some((version, spare.clone()));
        spare
    }

    async fn read_base(&self, file: &OpenFile, base: Arc<Base>, range: Range<u64>) -> Result<Vec<Bytes>> {
        if base.tenant.number != file.grip.tenant.number || base.whole.is_some() {
            self.tenants.check_not_revoked(&file.grip.tenant).await?;
        }
        if base.whole.is_some() {
            return Ok(vec![base.read(range).await?]);
        }
        let spare = self.spare_base(file, &base).await;
        let fetched = {
            let (read, read_ahead) = &mut *file.read_ahead.lock();
            if !std::ptr::eq(read.as_ptr(), &*base) {
                (*read, *read_ahead) = (Arc::downgrade(&base), ReadAhead::default());
            }
            let is_stray = !self.is_transaction && read_ahead.note_if_stray(&range);
            (!is_stray).then(|| read_ahead.read(&base, range.clone(), &self.read_ahead_budget))
        };
        if let Some(fetched) = fetched
            && let Ok(parts) = fetched.await
        {
            return Ok(parts);
        }
        // A piece that failed may have been fetched long ago, during an outage that is over.
        let error = match base.read(range.clone()).await {
            Ok(data) => return Ok(vec![data]),
            Err(error) => error,
        };
        if self.is_transaction || matches!(error.kind, ErrorKind::Corrupt | ErrorKind::Unavailable) {
            return Err(error.into());
        }
        // Its pin may have expired while we were paused, or have been another user's who has been revoked.
        let renewed = match spare {
            Some(spare) if !spare.is_lost().await => Some(spare),
            _ => self.pin(&file.grip).await?.in_place_of(&base),
        };
        let Some(renewed) = renewed else {
            tracing::warn!(
                "{} has changed, and the version that was open is no longer kept: {error}",
                describe(&file.node)
            );
            return Err(FuseError::STALE);
        };
        file.node
            .state
            .lock()
            .base
            .iter_mut()
            .filter(|own| Arc::ptr_eq(own, &base))
            .for_each(|own| *own = renewed.clone());
        Ok(vec![renewed.read(range).await?])
    }
}
