//! Scheduling policies. Each is a small calculation with no I/O, which the board consults.
//!
//! | module | technique | decides |
//! |---|---|---|
//! | `shares` | priorities, and weighted dominant resource fairness | which job gets the next slot |
//! | `crew` | job affinity | how many workers one job spreads over |
//! | `route_tree` | tree broadcast | where a worker gets a job's routes |
//! | `congestion` | congestion control | how many attempts may start while commits queue up |
//! | `retries` | bounded retries with back-off | whether and when a task gets another attempt |
//! | `exclusions` | per-job exclusion | which workers a job avoids |
//! | `slow_workers` | earliest-finish placement | when a task waits for a quick worker |
//! | `stragglers` | speculative execution | when a slow attempt gets a duplicate |

pub(crate) mod congestion;
pub(crate) mod crew;
pub(crate) mod exclusions;
pub(crate) mod pushing;
pub(crate) mod retries;
pub(crate) mod route_tree;
pub(crate) mod shares;
pub(crate) mod slow_workers;
pub(crate) mod stragglers;
