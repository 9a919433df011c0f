//! The data path: moving file bytes between this process and the datanodes. It knows nothing of sessions or commits.
//!
//! | direction | modules, in the order in which they act |
//! |---|---|
//! | writing | `pending_step`, `own_blocks`, `codec`, `tickets`, `upload` (paced by `congestion`), `sending`, `exchange`, `absence`, `restore` |
//! | writing a long stream | `own_blocks`, `gathering`, `streaming`, and then `upload` for each stretch, with `unfinished` |
//! | reading | `cache`, `locations`, `side_reads`, `read_plan`, `fetch` (steered by `runs`), `crowds`, `codec`, `stranded` |
//! | a mount's names and small files | `folders`, `folder_view` |
//!
//! `plane` holds what all of a client's transactions share, `budgets` bounds their memory, and `range` has the types in
//! which reads are asked for and answered.

pub mod absence;
pub mod budgets;
pub mod cache;
pub mod codec;
pub mod congestion;
pub mod crowds;
pub mod exchange;
pub mod fetch;
pub mod folder_view;
pub mod folders;
pub mod gathering;
pub mod locations;
pub mod maps;
pub mod own_blocks;
pub mod pending_step;
pub mod plane;
pub mod range;
pub mod read_plan;
pub mod restore;
pub mod runs;
pub mod sending;
pub mod side_reads;
pub mod stranded;
pub mod streaming;
pub mod tickets;
pub mod unfinished;
pub mod upload;
