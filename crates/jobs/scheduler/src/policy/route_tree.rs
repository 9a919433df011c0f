//! Tree broadcast of a job's routes.
//!
//! The routes name every map's run, and every worker that runs a reduce needs them. For 10,000 maps on 500 workers that is 75 MB, all
//! wanted at one moment. So the scheduler sends them itself only to the first few workers, and each later one fetches them from an
//! earlier one. If a reduce then lacks its input, for this reason or another, the scheduler goes back to sending that job's itself.

use std::sync::{Arc, Weak};

use pactfs_job_api::runs::Routes;
use pactfs_types::NodeName;

/// The default of what the scheduler sends of one version of a job's routes, to all workers together.
pub const ROUTE_BYTES_SENT: usize = 1 << 20;
const FAN_OUT: usize = 8;

#[derive(Default)]
pub(crate) struct RouteTree {
    routes: Weak<Routes>,
    /// The workers that have been given those, in order.
    members: Vec<NodeName>,
    pub is_given_up: bool,
}

impl RouteTree {
    /// Adds a worker, and returns the one that it is to fetch these routes from, unless the scheduler is to send them.
    pub fn add(&mut self, worker: NodeName, routes: &Arc<Routes>, bytes_sent_max: usize) -> Option<NodeName> {
        if !self.routes.ptr_eq(&Arc::downgrade(routes)) {
            (self.routes, self.members) = (Arc::downgrade(routes), Vec::new());
        }
        let roots = (bytes_sent_max / routes.about_bytes).max(1);
        let parent = self.members.len().checked_sub(roots).map(|nth| self.members[nth / FAN_OUT]);
        self.members.push(worker);
        parent.filter(|&parent| parent != worker && !self.is_given_up)
    }
}
