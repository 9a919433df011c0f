//! A priority lane for the calls by which processes show that they are alive.
//!
//! A heartbeat that shares a socket or a thread with ordinary work waits behind that work, and a busy process is then
//! taken for a dead one. So such calls get connections of their own, which the caller serves on its [vital
//! thread](pactfs_host::Host::vital). Each announces itself with its first byte, before the handshake, so that a server
//! can give it to threads that serve nothing else too.

use std::sync::Arc;

use pactfs_host::Network;

use crate::redialing::Redialing;

/// `network`, with every connection that it dials in the vital lane.
pub fn vital(network: &Arc<dyn Network>) -> Arc<dyn Network> {
    Arc::new(Redialing(network.clone(), |network, addr| network.connect_vital(addr)))
}
