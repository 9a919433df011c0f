//! An administrator's requests to make, change and remove queues.

use std::sync::Arc;

use pactfs_job_api::queues::{Queue, QueueChange};
use pactfs_types::{Error, Format, Result, User};

use super::Active;

impl Active {
    /// With no `change` it removes the queue, if there is one.
    pub(super) async fn set_queue(
        self: &Arc<Self>,
        user: &User,
        name: String,
        change: Option<QueueChange>,
    ) -> Result<()> {
        if !user.superuser {
            return Err(Error::denied("only an administrator may set or remove a queue"));
        }
        Queue::check_name(&name)?;
        self.await_format(Format(4), "a queue").await?;
        self.change_setting(move |active| async move {
            let former = active.read(|board| board.shares.queue(&name).cloned());
            let settings = change.map(|change| former.unwrap_or_default().changed(change)).transpose()?;
            if settings.as_ref().is_some_and(Queue::has_limits) {
                active.await_format(Format(8), "a queue's limit of time, memory, users' cores or hosts").await?;
            }
            if settings.is_none() {
                active.await_scripts().await?;
                active.step(|board| board.close_queue(&name))?;
            }
            let recorded = active.ledger.set_queue(&name, settings.as_ref()).await;
            active.step(|board| {
                board.queue_door.closed = None;
                recorded.map(|()| match settings {
                    Some(settings) => board.shares.set_queue(&name, settings),
                    None => board.shares.remove_queue(&name),
                })
            })
        })
        .await
    }
}
