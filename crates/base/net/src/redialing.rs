//! A network whose ordinary dial is one of another network's special ones.

use std::io;
use std::sync::Arc;

use pactfs_host::{BoxFuture, Connection, Listener, Network};
use pactfs_types::Identity;

type Dial = fn(&dyn Network, &str) -> BoxFuture<'static, io::Result<Connection>>;

pub(crate) struct Redialing(pub Arc<dyn Network>, pub Dial);

impl Network for Redialing {
    fn identity(&self) -> &Identity {
        self.0.identity()
    }

    fn connect(&self, addr: &str) -> BoxFuture<'static, io::Result<Connection>> {
        self.1(&*self.0, addr)
    }

    fn dial_time_max(&self) -> std::time::Duration {
        self.0.dial_time_max()
    }

    fn listen(&self, addr: &str) -> io::Result<Box<dyn Listener>> {
        self.0.listen(addr)
    }
}
