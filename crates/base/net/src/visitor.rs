//! Port sharing by protocol detection: HTTP clients, such as Prometheus and browsers, visit the same port as a node's
//! peers.
//!
//! Sharing the port leaves operators nothing more to configure or to open. The first byte tells TLS from plain text,
//! and within TLS the protocol that was agreed tells a visitor from a peer.

use pactfs_types::Identity;
use tokio::io::{AsyncRead, AsyncWrite};

pub trait ByteStream: AsyncRead + AsyncWrite + Unpin + Send {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send> ByteStream for T {}

pub struct Visitor {
    pub stream: Box<dyn ByteStream>,
    pub approach: Approach,
}

#[derive(Clone, Debug)]
pub enum Approach {
    /// Over TLS, with this certificate.
    Certified(Identity),
    /// Unknown, but out of any eavesdropper's reach: from this machine, or through a tunnel. A tunnel's own
    /// certificate counts for nothing, since anyone on its owner's machine can enter it.
    Private,
    /// In plain text, across a network.
    Exposed,
}
