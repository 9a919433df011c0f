//! Rolling upgrades, gated by a replicated cluster version: programs are replaced first, and formats only afterwards.
//!
//! One row holds the cluster's *format in force*. A new program goes on writing that format, so any node can return to
//! the old program, until an operator *finalizes*. That is one commit, which raises the row.
//!
//! | step | the row | a data folder's mark | a node with the old program |
//! |---|---|---|---|
//! | nodes get the new program, one at a time | 1 | 1 | works |
//! | `finalize` finds every node ready ([`Rollout`]), and commits | 2 | 1 | stops as soon as it hears |
//! | each node hears of it ([`Follower`]), and marks its folder | 2 | 2 | is refused by its peers, and by the folder |
//!
//! A crash between the last two steps is harmless. A node changes its own layouts only once its folder is marked, and
//! a namenode that finds the row too high stops before it serves. So safety does not rest on the check of every node,
//! which only keeps an operator from stopping those that were forgotten.

#![forbid(unsafe_code)]

mod follower;
mod mark;
mod rollout;

pub use follower::Follower;
pub use mark::DataFolder;
pub use rollout::{NodeRollout, Rollout};
