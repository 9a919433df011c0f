//! Telling a script's worker which threads change its mount.

use std::sync::OnceLock;

/// The requests that change something. Bytes can be written only after one of them, or after an `open` for writing.
const CHANGES: [&str; 11] =
    ["create", "link", "mkdir", "mknod", "removexattr", "rename", "rmdir", "setattr", "setxattr", "symlink", "unlink"];

/// Whoever is told which threads change the mount.
#[derive(Default)]
pub struct ChangeListener(pub OnceLock<Box<dyn Fn(u32) + Send + Sync>>);

impl ChangeListener {
    pub fn note_request(&self, name: &str, thread: u32) {
        if let Some(listener) = self.0.get().filter(|_| CHANGES.contains(&name)) {
            listener(thread);
        }
    }

    pub fn note_open(&self, flags: i32, thread: u32) {
        if let Some(listener) = self.0.get().filter(|_| flags & (nix::libc::O_ACCMODE | nix::libc::O_TRUNC) != 0) {
            listener(thread);
        }
    }
}
