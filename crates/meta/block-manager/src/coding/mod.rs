//! The block manager's part in erasure coding.
//!
//! It is a reconciliation loop: each step is worked out from a block's row as it stands, so a failover costs only the orders that
//! were running.
//!
//! ```text
//!           make                       prove                 fetch, if its files no longer want coding
//!  copies ────────► copies, and twelve ───────► fragments ───────► fragments and copies ───────► copies
//!                   unproved fragments            ▲    │ make: rebuild one, or move one
//!                                                 └────┘
//! ```
//!
//! # Invariants
//!
//! - **Whole copies give way to fragments only in the batch that hears of a proof**, of twelve that are still listed, trusted
//!   and properly spread. If a copy is what keeps them from being spread, that one alone goes, and only if the block still
//!   survives a rack and two more machines.
//! - **Fragments give way to copies only in the batch that hears of a copy which was just written or read whole.** Before that, one
//!   goes only to make way for a copy, and only if the block still survives any three losses, or a rack. That too takes a copy
//!   just read whole, or a proof if it has none.
//! - **Once a block is proved, a fragment is listed only if it has the sum that was recorded for its number.**
//! - **A corrupt fragment stays until another of its number has just been written or proved.**
//!
//! | module | owns |
//! |---|---|
//! | `placement` | how crowded fragments are, and where another should go |
//! | `decoding` | which fragment makes way for a copy that has no other place |
//! | `jobs` | the orders that are running, and the limits on them |
//! | `planner` | the next order for a block |
//! | `listing` | the changes to the rows, and so every deletion that coding causes |

pub mod decoding;
pub mod jobs;
pub mod listing;
pub mod placement;
pub mod planner;
