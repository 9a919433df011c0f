//! An administrator's requests to take a worker out of service, and back in.

use std::sync::Arc;

use pactfs_types::{Error, Format, NodeName, Result, User};

use super::Active;

impl Active {
    pub(super) async fn set_drained(self: &Arc<Self>, user: &User, worker: NodeName, is_drained: bool) -> Result<()> {
        if !user.superuser {
            return Err(Error::denied("only an administrator may drain a worker, or take it back"));
        }
        self.await_format(Format(3), "draining a worker").await?;
        if !self.read(|board| board.fleet.capacities.contains_key(&worker) || board.fleet.drained.contains(&worker)) {
            return Err(Error::not_found(format!("the scheduler knows no worker called {worker}")));
        }
        self.change_setting(move |active| async move {
            active.ledger.set_drained(worker, is_drained).await?;
            active.step(|board| board.set_drained(worker, is_drained));
            Ok(())
        })
        .await
    }
}
