//! Systematic Reed-Solomon coding within one block: eight data fragments and four of parity.
//!
//! [`pactfs_types::coding`] shows how a block is cut. The code is defined here, and not by the library that computes it. In
//! GF(2^8) with the polynomial 0x11d, each byte of parity fragment `p` is the sum over the data fragments `d` of their byte divided
//! by `p XOR d`. That is a Cauchy matrix, so any eight fragments determine the rest. A row's chunks are taken as they are
//! stored, and padded with zeros to the longest.
//!
//! A block always gives the same fragments, byte for byte. Rebuilt ones are compared with sums that may be years old, so this
//! must never change.
//!
//! No decoded chunk is returned unless it matches its writer's checksum. All of it is synchronous, and does no I/O.

#![forbid(unsafe_code)]

mod block;
mod cell;
mod label;
mod rows;

pub use crate::block::{Disproof, Encoder, PART_ROWS, Prover, stripes};
pub use crate::cell::Cell;
pub use crate::label::Label;
pub use crate::rows::{Stripe, decode};
