//! A datanode's part in erasure coding.
//!
//! | module | owns |
//! |---|---|
//! | `transfer` | reading and storing one fragment, here or on another datanode |
//! | `gather` | a block's chunks out of whichever fragments can be had |
//! | `degraded` | serving readers the ranges that this datanode's fragment lacks |
//! | `orders` | making fragments and proving them, when the coordinator says so |

pub mod degraded;
pub mod gather;
pub mod orders;
pub mod transfer;
