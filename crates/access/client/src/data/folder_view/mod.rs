//! Reading through a machine's [cache of folders](super::folders), and filling it.
//!
//! | module | owns |
//! |---|---|
//! | `view` | one user's way into the cache: answering queries, and deciding when to list a folder |
//! | `opening` | opening a small file from memory, and fetching its neighbours with it |

pub mod opening;
pub mod view;
