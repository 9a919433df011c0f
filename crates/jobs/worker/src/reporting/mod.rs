//! What a worker tells the scheduler. Each module keeps only the newest state, so nothing piles up while there is no
//! scheduler.
//!
//! | module | tells it |
//! |---|---|
//! | `heartbeat` | that the worker is alive, however busy it is, and whether its disk answers |
//! | `held_attempts` | how far each attempt has got |
//! | `held_scripts` | which runs of batch scripts it has, and how they ended |
//! | `log_tails` | what running attempts have written to stderr |
//! | `kept_lines` | the entries of jobs' timelines that an earlier scheduler had not saved |
//! | `forwarding` | nothing: it passes the answers on to the executors from before a restart |

pub(crate) mod forwarding;
pub(crate) mod heartbeat;
pub(crate) mod held_attempts;
pub(crate) mod held_scripts;
pub(crate) mod kept_lines;
pub(crate) mod log_tails;
