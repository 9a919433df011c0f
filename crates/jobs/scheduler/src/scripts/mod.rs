//! What the scheduler knows of batch scripts, by event sourcing. Nothing here does I/O.
//!
//! The [table](table::ScriptTable) changes only by a batch of events that has committed, so a new scheduler that replays the log
//! has the very same one, and nobody is told of a state that could be taken back. What is only intended, such as a start or an
//! end that is yet to commit, is the board's.
//!
//! | module | owns |
//! |---|---|
//! | `events` | what the log holds |
//! | `script` | one script's states, and when it is requeued |
//! | `shape` | what a script asks of a worker |
//! | `dependencies` | what a submission waits for |
//! | `table`, with `answers` | all scripts that have not been archived, and checkpoints of them |
//! | `lookup` | finding those by user and name |
//! | `history`, with `history_pages` | the scripts that have been archived, and finding those |
//! | `compaction` | which bodies to move, so that ended scripts' can be freed |
//! | `selection` | filters |
//! | `requests`, with `queue_limits` | turning a user's request into an event, or refusing it |
//! | `lines` | the scripts that could start now, in order |
//! | `timetable` | by when a worker's scripts must have ended |
//! | `switchboard` | relaying terminals |

mod answers;
pub(crate) mod compaction;
mod dependencies;
pub(crate) mod events;
pub(crate) mod history;
pub(crate) mod history_pages;
pub(crate) mod lines;
mod lookup;
pub(crate) mod queue_limits;
pub(crate) mod requests;
pub(crate) mod script;
pub(crate) mod selection;
pub(crate) mod shape;
pub(crate) mod switchboard;
pub(crate) mod table;
pub(crate) mod timetable;
