//! Several processes in one transaction.
//!
//! Only the owner talks to the cluster, since it alone can log every participant's requests for a replay. A
//! participant needs no credentials, configuration or handshake: it connects to a Unix socket and asks. It can read,
//! stage bytes and apply steps, but has no way to say "commit" or "abort", and is never shown a ticket.
//!
//! A task's short commands need not even start: a courier brings their arguments, and they run in the owner, with
//! a participant's powers and no more.
//!
//! This module alone uses tokio's I/O directly. The simulator never reaches it.

mod budget;
mod courier;
mod descriptors;
mod participant;
mod protocol;
mod settlers;
mod sharing;
mod unfinished;

pub use courier::{Commands, Courier};
pub use participant::Participant;
pub use protocol::JOIN_VERSION;
pub use settlers::Settler;
pub use sharing::Sharing;
