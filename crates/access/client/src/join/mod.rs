//! Several processes in one transaction: the owner is a proxy for the others, over a Unix socket.
//!
//! Only the owner talks to the cluster, because it alone can log every participant's requests for a replay after a
//! failover. So a participant needs no credentials, configuration or handshake. It can read, stage bytes and apply
//! steps. It cannot commit or abort, and it is never shown a ticket.
//!
//! A task's short commands need not even start the whole program. A tiny *courier* program brings their arguments, and
//! they run inside the owner, with a participant's powers and no more.
//!
//! | module | owns |
//! |---|---|
//! | `sharing` | the owner's socket and its connections |
//! | `participant` | the side of a process that has joined |
//! | `courier` | the input and output of a command that runs inside the owner |
//! | `service` | carrying out a participant's request |
//! | `settlers` | processes that gather writes, and must hand them in before others are served |
//! | `sources` | the paths that participants have read or copied |
//! | `unfinished` | files that participants have begun and not finished |
//! | `descriptors` | descriptors that a participant passes to the owner |
//! | `budget` | how much of the owner's memory participants may take |
//! | `protocol` | the messages and their framing |
//!
//! No other layer uses tokio's I/O directly. The simulator never reaches this one.

pub mod budget;
pub mod courier;
#[expect(unsafe_code, reason = "it interrupts a thread with a signal")]
pub mod descriptors;
pub mod participant;
#[expect(unsafe_code, reason = "it reads into uninitialised memory, and registers a socket with the runtime")]
pub mod protocol;
pub mod service;
pub mod settlers;
pub mod sharing;
pub mod sources;
pub mod unfinished;
