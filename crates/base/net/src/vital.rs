//! A priority lane for the calls by which processes show that they are alive.
//!
//! A heartbeat that shares a socket or a thread with ordinary work waits behind that work, and a busy process is then
//! taken for a dead one. So such calls get connections of their own, which the caller serves on its [vital
//! thread](pactfs_host::Host::vital). Each announces itself with its first byte, before the handshake, so that a server
//! can give it to threads that serve nothing else too.

use std::io;
use std::sync::Arc;

use pactfs_host::{BoxFuture, Connection, Listener, Network};
use pactfs_types::Identity;

/// `network`, with every connection that it dials in the vital lane.
pub fn vital(network: &Arc<dyn Network>) -> Arc<dyn Network> {
    Arc::new(Vital(network.clone()))
}

struct Vital(Arc<dyn Network>);

impl Network for Vital {
    fn identity(&self) -> &Identity {
        self.0.identity()
    }

    fn connect(&self, addr: &str) -> BoxFuture<'static, io::Result<Connection>> {
        self.0.connect_vital(addr)
    }

    fn dial_time_max(&self) -> std::time::Duration {
        self.0.dial_time_max()
    }

    fn listen(&self, addr: &str) -> io::Result<Box<dyn Listener>> {
        self.0.listen(addr)
    }
}
