//! Connections to the cluster's nodes, and what to do when they do not answer. It knows nothing of files or blocks'
//! bytes.
//!
//! | module | owns |
//! |---|---|
//! | `retry` | deadlines and pauses for what is tried again |
//! | `members` | choosing a namenode for a read that any member can answer |
//! | `cluster` | requests to the coordinator and the other namenodes |
//! | `datanodes` | the directory of datanodes |
//! | `peer` | calls to one datanode, and its failure detector |
//! | `standing` | dialing datanodes before they are needed |
//! | `paces` | telling a datanode's slow link from our own |
//! | `intake` | whether our reads fill our own link |
//! | `latencies` | which datanodes answer short reads late |
//! | `hedging` | concurrent calls, any of which may stall |
//! | `witnesses` | telling datanodes of a commit |
//! | `confirmed` | how far our commits reach, in case a restore undoes them |
//! | `errors` | the errors of a call, as the library reports them |

pub mod cluster;
pub mod confirmed;
pub mod datanodes;
pub mod errors;
pub mod hedging;
pub mod intake;
pub mod latencies;
pub mod members;
pub mod paces;
pub mod peer;
pub mod retry;
pub mod standing;
pub mod witnesses;
