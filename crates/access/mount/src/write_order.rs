//! Keeping a page that is filled from overtaking a write to it, in a transaction.
//!
//! There the kernel makes a write in its own page before it sends it, and may drop that page and ask for it again meanwhile.
//! Served without the write, the page would undo it once it was stored to. A file has one such write at a time.
//!
//! A write that is sent only after the page has been served is still missed.

use parking_lot::Mutex;
use tokio::sync::watch;

use crate::fault::Result;

/// It closes when that has been made.
#[derive(Default)]
pub struct LastWrite(Mutex<Option<watch::Receiver<()>>>);

impl LastWrite {
    /// Call this in the order of the kernel's requests, and keep the result until the write has been made.
    pub fn hear(&self) -> watch::Sender<()> {
        let (heard, made) = watch::channel(());
        *self.0.lock() = Some(made);
        heard
    }

    /// Reads after the last write, and once more if another is heard of meanwhile.
    pub async fn read_after<T, F: Future<Output = Result<T>>>(&self, read: impl Fn() -> F) -> Result<T> {
        let mut earlier = self.0.lock().clone();
        if let Some(made) = &mut earlier {
            _ = made.changed().await;
        }
        let found = read().await?;
        let later = self.0.lock().clone().filter(|later| earlier.is_none_or(|earlier| !earlier.same_channel(later)));
        let Some(mut made) = later else { return Ok(found) };
        _ = made.changed().await;
        read().await
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::pin::pin;

    use futures::poll;
    use tokio::task::yield_now;

    use super::*;

    #[tokio::test]
    async fn a_page_has_the_write_that_was_heard_of_before_or_while_it_was_read() {
        for is_heard_first in [true, false] {
            let (last_write, file) = (LastWrite::default(), &Cell::new("old"));
            let early = is_heard_first.then(|| last_write.hear());
            let mut filling = pin!(last_write.read_after(|| async move {
                let found = file.get();
                yield_now().await;
                Ok(found)
            }));
            assert!(poll!(&mut filling).is_pending());
            let heard = early.unwrap_or_else(|| last_write.hear());
            assert!(poll!(&mut filling).is_pending());
            file.set("new");
            drop(heard);
            assert_eq!(filling.await, Ok("new"));
        }
    }
}
