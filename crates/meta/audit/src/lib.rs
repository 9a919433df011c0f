//! A segmented append-only log, written behind: one namenode's record of who changed, read or was refused what.
//!
//! Whichever thread serves a request adds its records to a buffer, which is written and synced once a second. So the
//! log costs the sequencer nothing, and no answer waits for its disk. The price is that it can have *gaps*, and a search
//! reports every one:
//!
//! | what happened | how a search knows |
//! |---|---|
//! | the process ended, or a segment was damaged | that segment does not end with a seal |
//! | segments were removed, by hand or from a full disk | their numbers are missing |
//! | the disk was replaced | the log begins later than the filesystem |
//! | the log or its buffer was full | a record says whose records were thinned |
//!
//! Each of these parts imports only those below it:
//!
//! | part | owns |
//! |---|---|
//! | `log` | the buffer, and the task that writes it |
//! | `search` | reading a page, and finding the gaps |
//! | `segments` | the files, and their bound |
//! | `thinning` | which records go when not all fit |
//! | `frame`, `repeats` | a record's bytes; telling what has been recorded lately |

#![forbid(unsafe_code)]

mod frame;
mod log;
mod repeats;
mod search;
mod segments;
mod thinning;

pub use log::AuditLog;
