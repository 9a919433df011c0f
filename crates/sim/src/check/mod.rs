//! The promises, each checked where it can be seen.

pub mod decisions;
pub mod deletions;
pub mod rest;
pub mod serial;
