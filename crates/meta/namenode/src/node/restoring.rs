//! A namenode's part in the two-phase commit of a restore, which the administrator's command coordinates.
//!
//! The command loads a backup into every namenode, has each prepare, and only then tells them to commit. It may be killed
//! at any point. A prepared namenode that hears a peer speak in the new era knows the decision, and commits too.

use std::io;
use std::sync::Arc;

use pactfs_namespace::ReadView;
use pactfs_types::backup::{Holding, Response, RestoreRequest};
use pactfs_types::{Error, Result};

use super::NamenodeState;
use crate::backup::Staging;

impl NamenodeState {
    pub(super) async fn restore(&self, request: RestoreRequest) -> Result<Response> {
        match request {
            RestoreRequest::Inspect => return Ok(Response::Holding(self.holding())),
            RestoreRequest::Begin { id, manifest, era } => {
                self.require_empty()?;
                pactfs_net::formats::known().check("the backup", manifest.format).map_err(Error::invalid)?;
                if era <= self.replica.era() {
                    return Err(Error::invalid(format!("{} is in era {era} already", self.name)));
                }
                self.stage(move |staging| staging.begin(id, manifest, era)).await?;
            }
            RestoreRequest::Page { id, number, page } => self.stage(move |it| it.add(id, number, &page)).await?,
            RestoreRequest::Prepare { id } => {
                self.require_empty()?;
                self.stage(move |staging| staging.prepare(id)).await?;
            }
            RestoreRequest::Commit { id } => self.commit_restore(id).await?,
        }
        Ok(Response::Done)
    }

    fn holding(&self) -> Holding {
        let view = ReadView::newest(&self.store);
        Holding {
            filesystem: view.filesystem(),
            era: self.replica.era(),
            is_empty: view.counters().files + view.counters().blocks == 0,
            unfinished_restore: view.unfinished_restore(),
            datanodes: self.callers.origins(),
        }
    }

    pub(super) fn advice_on_restoring(&self) -> Option<String> {
        let holding = self.holding();
        if let Some(backup) = &holding.unfinished_restore {
            return Some(format!(
                "The restore of backup {} is unfinished, so no space is reclaimed. Check it, and then run `pactfs admin \
                 restore --finish`.",
                backup.name
            ));
        }
        holding.awaits_restore().then(|| {
            "The namenodes are empty, and the datanodes belong to another filesystem. Bring back the namenodes' disks, or \
             run `pactfs admin restore`."
                .to_owned()
        })
    }

    fn require_empty(&self) -> Result<()> {
        let refusal = || Error::invalid(format!("{} holds files, and a restore would destroy them", self.name));
        self.holding().is_empty.then_some(()).ok_or_else(refusal)
    }

    async fn stage<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Staging) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let staging = self.staging.clone().ok_or_else(|| Error::invalid("this namenode has no data folder"))?;
        let staged = self.host.blocking(move || work(&mut staging.lock())).await;
        staged.map_err(|error| Error::invalid(format!("{} cannot load the backup: {error}", self.name)))
    }

    async fn commit_restore(&self, id: u64) -> Result<()> {
        let restored = self.restored.clone();
        // Together, since the caller may hang up, and this future be dropped.
        self.stage(move |staging| staging.commit(id).map(|()| _ = restored.set(()))).await
    }

    /// Follows a restore that has been committed elsewhere, or stops if this namenode had no part in it.
    pub(super) async fn await_later_era(self: Arc<Self>) {
        let era = self.replica.superseded().await;
        if let Ok(Some(id)) = self.stage(move |staging| Ok(staging.prepared_for(era))).await
            && self.commit_restore(id).await.is_ok()
        {
            return;
        }
        self.host.halt(
            "the filesystem has been restored from a backup, and this data folder is from before that; \
             keep it somewhere safe if it may hold later work, and start this namenode on an empty folder",
        )
    }
}
