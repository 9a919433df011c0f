//! Accounting for the time that a transaction waits, which a job's timeline shows for each attempt.

use std::sync::Arc;

use pactfs_host::Host;
use pactfs_types::figures::TxnWaits;
use parking_lot::Mutex;

/// Clones share their figures, and do not keep the transaction open.
#[derive(Clone, Default)]
pub struct WaitMeter(Arc<Mutex<TxnWaits>>);

impl WaitMeter {
    pub fn figures(&self) -> TxnWaits {
        *self.0.lock()
    }

    /// Starts a wait, which is added to `figure` when the result is dropped.
    pub(crate) fn begin<'a>(&'a self, host: &'a Host, figure: fn(&mut TxnWaits) -> &mut u64) -> impl Drop + 'a {
        Waiting { meter: self, host, began: host.now(), figure }
    }

    pub(crate) fn count(&self, figure: fn(&mut TxnWaits) -> &mut u64) {
        *figure(&mut self.0.lock()) += 1;
    }
}

struct Waiting<'a> {
    meter: &'a WaitMeter,
    host: &'a Host,
    began: pactfs_host::Instant,
    figure: fn(&mut TxnWaits) -> &mut u64,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        *(self.figure)(&mut self.meter.0.lock()) += (self.host.now() - self.began).as_micros() as u64;
    }
}
