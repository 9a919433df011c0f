//! Commit, election and in-doubt recovery without a majority vote: `model/PROTOCOL.md` as state machines.
//!
//! A [`Namenode`] or an [`Arbiter`] takes [`Event`]s and yields [`Effect`]s. It touches no socket, disk or clock, and
//! to it a batch is only bytes. Messages may be lost, repeated, reordered and late. Time decides when we act, and
//! never what is safe.
//!
//! Each rule that the model has a mutant for is kept in one function:
//!
//! | mutants | function |
//! |---|---|
//! | `vote_any_incarnation`, `vote_when_sealed` | `Member::seat_for` |
//! | `decide_early` | `Coordinator::decide` |
//! | `promise_in_memory` | `Member::seal` |
//! | `no_rule_a`, `no_rule_b`, `arbiter_alone`, `member_alone`, `cover_any_incarnation` | `cover::covers_view` |
//! | `no_view_is_covered`, `ignore_pending` | `cover::covers_history` |
//! | `no_rule_c`, `cold_all_but_one`, `lost_without_arbiters` | `cover::has_every_namenode` |
//! | `lost_outlives_restart` | `Namenode::declared_lost_for` |
//! | `longest_log` | [`Standing::rank`] |
//! | `one_member` | [`MEMBERS_MIN`] |
//! | `install_members_only`, `active_early` | `Sealing::choose` |
//! | `install_twice`, `install_any_incarnation`, `install_any_promise` | `Acceptor::judge_install` |
//! | `keep_last_pending` | `Acceptor::accept` |
//! | `read_skip_self` | `Reads::ask` |
//! | `read_unconfirmed`, `read_any_arbiter` | `reads::is_confirmed` |

mod acceptor;
mod admission;
mod advice;
mod arbiter;
mod context;
mod coordinator;
mod cover;
mod damage;
mod declaration;
mod detector;
mod election;
mod founding;
mod log;
mod loss;
mod member;
mod message;
mod namenode;
mod pace;
mod past;
mod plan;
mod proposer;
mod reach;
mod reads;
mod settings;
mod starvation;
mod view;
mod yielding;

pub use advice::Status;
pub use arbiter::Arbiter;
pub use context::{Effect, Event, Write};
pub use damage::Damage;
pub use log::{BATCH_BYTES_MAX, Entry, Mark, Splice, Standing, Tail};
pub use member::Stored;
pub use message::Message;
pub use namenode::Namenode;
pub use past::Past;
pub use settings::{Names, Settings};
pub use view::{Epoch, MEMBERS_MIN, Process, View};
