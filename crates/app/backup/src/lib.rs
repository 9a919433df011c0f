//! Incremental backups of the whole filesystem, to a folder or to S3. A *point* is one snapshot.
//!
//! Blocks never change and their ids are never reused, so a range of a block that the last point has is not sent again.
//! Nothing in a target is ever overwritten. A point exists once the catalog lists it, and all that it names is durable by then.
//!
//! | module | owns |
//! |---|---|
//! | `stored` | the stored format: objects, encryption, tables and the catalog |
//! | `register` | what the cluster remembers: which points are of its history, and how each target is doing |
//! | `create` | making a point |
//! | `upkeep` | verifying and pruning |
//! | `restore` | bringing files back |

#![forbid(unsafe_code)]

mod create;
mod register;
mod restore;
mod scratch;
mod stored;
mod tasks;
mod upkeep;

pub use create::{Backup, Created, send_order};
pub use register::{TargetHealth, forget, health_of_targets};
pub use restore::{Restored, restore};
pub use stored::catalog::{Point, PointTables};
pub use stored::cipher::BackupKey;
pub use stored::objects::{PointId, Target};
pub use stored::store::{Patience, Store, TargetAddress};
pub use upkeep::{Pruned, Verified, prune, verify};
