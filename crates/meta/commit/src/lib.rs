//! Two-phase commit, leader election and view changes, as deterministic state machines. No step takes a majority vote.
//!
//! A *view* names the namenodes that must all vote on every batch, its *members*, and one diskless *arbiter*. One
//! member is the *coordinator*, which gives batches their order. When a member fails, commits stop until a *view
//! change* has replaced the view. `verify/model/PROTOCOL.md` specifies the protocol, and the model checker beside it
//! explores it.
//!
//! | to understand | read |
//! |---|---|
//! | how a batch commits, with an example | `coordinator.rs`, then `member.rs` |
//! | a view change, with an example | `proposer.rs`, then `cover.rs` and `acceptor.rs` |
//! | why a deposed coordinator cannot serve stale reads | `reads.rs` |
//! | how the other members serve reads | `member_reads.rs` |
//! | when a view change is tried, and who is chosen | `detector.rs`, `namenode/election.rs` and `plan.rs` |
//! | nodes that are alive but unwell | `outliers.rs` and `namenode/self_checks.rs` |
//!
//! A [`NamenodeMachine`] or an [`ArbiterMachine`] takes [`Event`]s and yields [`Effect`]s. It touches no socket, disk or clock, and
//! to it a batch is only bytes. Messages may be lost, repeated, reordered and late. Time decides when we act, and
//! never what is safe.
//!
//! Each rule that the model has a mutant for is kept in one function:
//!
//! | mutants | function |
//! |---|---|
//! | `vote_any_incarnation`, `vote_when_sealed` | `Member::seat_for` |
//! | `decide_early` | `CommitCoordinator::decide` |
//! | `promise_in_memory` | `Member::seal` |
//! | `no_rule_a`, `no_rule_b`, `arbiter_alone`, `member_alone`, `cover_any_incarnation` | `cover::covers_view` |
//! | `no_view_is_covered`, `ignore_pending` | `cover::covers_history` |
//! | `no_rule_c`, `cold_all_but_one`, `lost_without_arbiters` | `cover::has_every_namenode` |
//! | `lost_outlives_restart` | `NamenodeMachine::declared_lost_for` |
//! | `longest_log` | [`Standing::rank`] |
//! | `one_member` | [`MEMBERS_MIN`] |
//! | `install_members_only`, `active_early` | `Sealing::choose` |
//! | `install_twice`, `install_any_incarnation`, `install_any_promise` | `Acceptor::judge_install` |
//! | `keep_last_pending` | `Acceptor::accept` |
//! | `read_skip_self`, `member_read_skip_self` | `ReadConfirmer::ask` |
//! | `read_unconfirmed`, `read_any_arbiter`, `member_read_unconfirmed` | `reads::is_confirmed` |
//! | `member_read_any_incarnation` | [`NamenodeMachine::readable_as_member`] |
//! | `member_read_behind` | [`NamenodeMachine::read_as_member`] |

#![forbid(unsafe_code)]

mod acceptor;
mod arbiter;
mod context;
mod coordinator;
mod cover;
mod detector;
mod handover;
mod jitter;
mod log;
mod member;
mod member_reads;
mod message;
mod namenode;
mod objection;
mod outliers;
mod packet_loss;
mod plan;
mod proposer;
mod reads;
mod rejoin_backoff;
mod settings;
mod starvation;
mod view;
mod yielding;

pub use arbiter::ArbiterMachine;
pub use context::{Effect, Event, LogWrite};
pub use log::{BATCH_BYTES_MAX, LogEntry, Mark, Past, Splice, Standing, Tail};
pub use member::Recovered;
pub use message::{Damage, Message};
pub use namenode::{NamenodeMachine, ReplicaStatus};
pub use settings::{Names, Settings};
pub use view::{Epoch, MEMBERS_MIN, Process, View};
