//! The one door into a queue. A queue is removed only while nothing is in it, or on the way there.

use std::sync::Arc;

use pactfs_job_api::queues::DEFAULT_QUEUE;
use pactfs_types::{Error, Result, User};

use super::Board;
use super::queue_passes::QueuePass;

impl Board {
    pub fn enter_queue(&mut self, user: &User, name: &str) -> Result<QueuePass> {
        match self.shares.queue(name).filter(|_| self.queue_door.closed.as_deref() != Some(name)) {
            None => Err(Error::not_found(format!("there is no queue called {name:.64}; see `pactfs queue list`"))),
            Some(queue) if queue.admits(user) => Ok(self.queue_door.passes.entry(name.to_owned()).or_default().clone()),
            Some(queue) => {
                let group = queue.group.as_deref().unwrap_or_default();
                Err(Error::denied(format!("only members of the group {group} may use the queue {name}")))
            }
        }
    }

    /// The first step in removing a queue. The default one only loses its settings, and so stays open.
    pub fn close_queue(&mut self, name: &str) -> Result<()> {
        if name == DEFAULT_QUEUE {
            return Ok(());
        }
        let is_entered = self.queue_door.passes.get(name).is_some_and(|pass| Arc::strong_count(&pass.0) > 1);
        if is_entered || self.shares.has_work(name) || self.scripts.table.has_work_in(name) {
            return Err(Error::invalid(format!("the queue {name} still has work; wait for that, or cancel it")));
        }
        self.queue_door.passes.remove(name);
        self.queue_door.closed = Some(name.to_owned());
        Ok(())
    }
}
