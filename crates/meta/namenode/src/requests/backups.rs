//! The coordinator's answers to `admin backup`, and to the part of `admin restore` that follows the loading.

use std::collections::BTreeSet;
use std::sync::Arc;

use pactfs_namespace::ReadView;
use pactfs_types::backup::{Manifest, Request, Response};
use pactfs_types::coordinator::Refusal;
use pactfs_types::{Error, NodeName};

use crate::backup::{Export, find_losses};
use crate::coordinator::Coordinator;

impl Coordinator {
    pub(super) async fn serve_backup(self: &Arc<Self>, request: Request) -> Result<Response, Refusal> {
        match request {
            Request::Begin { id, name } => self.begin_backup(id, name).await.map(Response::Begun),
            Request::Page { id, cursor } => {
                let export = self.exports.get(id, self.host.now())?;
                Ok(self.host.blocking(move || export.page(cursor)).await?)
            }
            Request::Keep { id, manifest } => self.keep_backup(id, manifest).await.map(|()| Response::Done),
            Request::List => self.change(|_, draft| Response::Backups(draft.view().backups().collect())).await,
            Request::Delete { name } => {
                let missing = Error::not_found(format!("no backup is named {name}; see `pactfs admin backup list`"));
                let deleting =
                    self.change(move |_, draft| draft.view().backup(&name).map(|it| draft.expire_snapshot(it)));
                Ok(deleting.await?.map(|()| Response::Done).ok_or(missing)?)
            }
            Request::FindLosses { cursor } => {
                let (store, live) = (self.store.clone(), self.live_datanodes());
                let losses = self.host.blocking(move || find_losses(&store, &live, cursor)).await;
                self.leadership.confirm().await?;
                Ok(losses?)
            }
            Request::FinishRestore => self.block_manager.finish_restore().await.map(|()| Response::Done),
        }
    }

    fn live_datanodes(&self) -> BTreeSet<NodeName> {
        self.block_manager.datanodes().into_iter().filter(|it| it.live).map(|it| it.name).collect()
    }

    async fn begin_backup(self: &Arc<Self>, id: u64, name: String) -> Result<Manifest, Refusal> {
        self.check_writable()?;
        let (this, datanodes) = (self.clone(), self.block_manager.datanodes().iter().map(|it| it.name).collect());
        // With no batch in flight, the pin, the checkpoint and the counters are all of one position.
        let export = self.pipeline.submit_alone(move |_| {
            let (pin, view) = (this.pins.newest(), ReadView::newest(&this.store));
            view.check_room_for_backup(&name)?;
            let manifest = Manifest {
                format: view.format_in_force().expect("a filesystem has a format"),
                name,
                filesystem: view.filesystem().expect("a coordinator has a filesystem"),
                position: pin.position(),
                created_ms: this.host.wall_clock().as_millis() as u64,
                files: view.counters().files,
                datanodes,
            };
            Ok::<_, Error>(Export { manifest, checkpoint: this.store.checkpoint(), _pin: pin })
        });
        let export = export.await??;
        assert_eq!(export.checkpoint.position(), export.manifest.position, "a backup's pin keeps what it holds");
        Ok(self.exports.add(id, export, self.host.now())?.manifest.clone())
    }

    async fn keep_backup(self: &Arc<Self>, id: u64, manifest: Manifest) -> Result<(), Refusal> {
        let keeping = self.change(move |this, draft| {
            if draft.view().backup(&manifest.name).is_some_and(|kept| kept.position == manifest.position) {
                return Ok(None);
            }
            let export = this.exports.get(id, this.host.now())?;
            draft.view().check_room_for_backup(&export.manifest.name)?;
            draft.keep_backup(&export.manifest);
            // Its pin lasts until the batch has one of its own.
            Ok::<_, Error>(Some(export))
        });
        let kept = keeping.await?;
        self.exports.remove(id);
        Ok(kept.map(drop)?)
    }
}
