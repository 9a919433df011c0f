//! Remote procedure calls over mutually authenticated TLS, and the certificates for them.
//!
//! [`TlsNetwork`] is the only part that touches sockets. Calls run over any [`pactfs_host::Network`], the
//! simulator's included.

#![deny(unsafe_code)]

pub mod backoff;
mod budget;
mod channel;
mod credentials;
#[expect(unsafe_code, reason = "it reads a socket's TCP_INFO")]
mod cut;
pub mod formats;
mod framing;
mod link;
mod lobby;
mod local;
mod namenodes;
mod outages;
mod pass;
mod redialing;
mod revocation;
mod revoked;
mod server;
mod shared_port;
mod shares;
#[expect(unsafe_code, reason = "it sets a socket's low-water mark")]
mod socket;
mod spans;
mod stream;
mod tls;
mod visitor;
mod vital;

pub use budget::RetryBudget;
pub use channel::{CallError, Channel, keep_idle_connections};
pub use credentials::{Authority, BadCredentials, Credentials};
pub use link::{CoordinatorLink, LinkError};
pub use local::near;
pub use namenodes::KnownNamenodes;
pub use outages::Outages;
pub use pass::BadPass;
pub use revocation::{REVOCATIONS_HOLD_TIME, RevocationList};
pub use server::{Call, Caller, RESERVED_BYTES_MAX, Reply, Reservation, box_in_place, serve};
pub use shared_port::SharedPort;
pub use stream::{Stream, divert_streams, is_of_stream};
pub use tls::{TlsNetwork, prepare_thread_for_exit};
pub use visitor::{Approach, ByteStream, Visitor};
pub use vital::vital;
