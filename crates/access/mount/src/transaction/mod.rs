//! What only a mounted transaction needs: a mount namespace of its own, and a place for files that are removed while
//! they are open.

pub mod hidden;
#[expect(unsafe_code, reason = "it makes namespaces between fork and exec")]
pub mod isolation;
