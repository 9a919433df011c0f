//! What only an everyday mount needs, because others can change a file while it is open here.
//!
//! To keep the kernel's page cache coherent, such a mount may give one file several FUSE nodes. The kernel keeps locks
//! for each node, so the mount has to keep them itself.

pub mod locks;
#[expect(unsafe_code, reason = "it hands the kernel an address that cannot be read")]
pub mod page_cache;
