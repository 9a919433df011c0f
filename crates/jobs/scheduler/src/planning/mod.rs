//! Job planning: from a spec to a list of map tasks. A plan is made from the job's pinned snapshot, so it is
//! deterministic and is never stored: a new scheduler makes the same one again.
//!
//! | module | owns |
//! |---|---|
//! | `provenance` | whether what a job read and published is still as it was |
//! | `splits` | cutting the input files into tasks |
//! | `lists` | the lines of an `each-line` input |
//! | `inputs` | finding the input files |
//! | `budget` | bounding the memory that plans take |

pub(crate) mod budget;
pub(crate) mod inputs;
mod lists;
pub(crate) mod provenance;
pub(crate) mod splits;
