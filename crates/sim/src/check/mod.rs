//! The promises, each checked where it can be seen.

pub mod copies;
pub mod decisions;
pub mod jobs;
pub mod rest;
pub mod serial;
