//! Hot restart, as in nginx and Envoy: after a restart the old process finishes its work, and a new one takes all new work.
//!
//! An attempt is a transaction, pipes, sockets and a mount, none of which can be moved to another process, let alone to another
//! release. So `pactfs worker` itself holds none of them. It starts an *executor*, the process that this crate's `Worker` runs
//! in, which outlives it:
//!
//! ```text
//! the old executor                        the new one                       the scheduler
//! its parent has gone: frees its port,
//!   saves its runs, and says Drain     ------------------------------->     gives it no more attempts
//!                                    <-   connects, and names its formats
//! stops polling; sends its attempts  ->   enrols with them            ->    keeps them, and sends new ones
//! sends their news                   ->   reports it as its own
//!                                    <-   passes on orders to stop, and confirmations
//! exits after the last
//! ```
//!
//! An executor answers only for attempts that it runs. After several restarts the newest, the *successor*, talks to each of
//! its *predecessors* directly. One that has no successor for `WorkerConfig::restart_grace` exits, which ends its attempts.
//!
//! No result rests on any of this: the filesystem decides which attempt won. A crash of an executor loses its attempts.
//!
//! | module | owns |
//! |---|---|
//! | `retiring` | the old executor's side |
//! | `adopting` | the new one's |
//! | `folders` | a folder for each executor, by which they find each other |
//! | `protocol` | the messages between them |

pub(crate) mod adopting;
pub(crate) mod folders;
mod protocol;
pub(crate) mod retiring;
