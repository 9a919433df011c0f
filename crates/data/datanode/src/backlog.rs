//! A gauge of the bytes that readers have asked for and not yet been sent. Readers compare it to choose among copies.
//!
//! It covers the wait for the disk and the wait for the link alike, since an answer counts until it has been written.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;

#[derive(Default)]
pub struct Backlog(Arc<AtomicU64>);

/// Counts until it is dropped.
pub struct Owed {
    total: Arc<AtomicU64>,
    bytes: u64,
    body: Bytes,
}

impl Backlog {
    pub fn owe(&self, bytes: u64) -> Owed {
        self.0.fetch_add(bytes, Ordering::Relaxed);
        Owed { total: self.0.clone(), bytes, body: Bytes::new() }
    }
}

impl Owed {
    pub fn bytes_owed_to_others(&self) -> u64 {
        self.total.load(Ordering::Relaxed) - self.bytes
    }

    /// The same bytes, which count for as long as they are held.
    pub fn until_sent(mut self, body: Bytes) -> Bytes {
        self.body = body;
        Bytes::from_owner(self)
    }
}

impl AsRef<[u8]> for Owed {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

impl Drop for Owed {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_counts_until_its_bytes_are_dropped() {
        let backlog = Backlog::default();
        let (unread, unsent) = (backlog.owe(10), backlog.owe(4).until_sent("body".into()));
        assert_eq!((backlog.owe(1).bytes_owed_to_others(), &unsent[..]), (14, &b"body"[..]));
        drop(unsent);
        assert_eq!(unread.bytes_owed_to_others(), 0);
    }
}
