//! The few names on which the random workloads work.

pub const FOLDERS: [&str; 3] = ["/p", "/q", "/r"];
pub const FILES: [&str; 6] = ["/a", "/p/a", "/p/b", "/q/a", "/q/b", "/r/a"];
