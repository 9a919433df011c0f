//! Credentials, TLS connections, and calls over them.
//!
//! [`TlsNetwork`] is the only part that touches sockets. Calls run over any [`pactfs_host::Network`], the
//! simulator's included.

pub mod backoff;
mod budget;
mod channel;
mod credentials;
mod cut;
mod framing;
mod link;
mod lobby;
mod pass;
mod revoked;
mod server;
mod shares;
mod socket;
mod tls;
mod visitor;
mod vital;

pub use budget::RetryBudget;
pub use channel::{CallError, Channel};
pub use credentials::{Authority, BadCredentials, Credentials};
pub use link::{CoordinatorLink, LinkError};
pub use pass::BadPass;
pub use server::{Call, Caller, Reply, serve};
pub use tls::TlsNetwork;
pub use visitor::{Approach, Stream, Visitor};
pub use vital::vital;
