//! One version of a file that scripts share. Any of them that has it open may fetch for the others, with its own pin and rights.

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use fuser::INodeNo;
use futures::future::BoxFuture;
use pactfs_types::op::Stat;
use pactfs_types::{Error, ErrorKind};
use parking_lot::Mutex;

use crate::base::Base;
use crate::fault::{FuseError, Result};
use crate::read_ahead::{ReadAhead, ReadAheadBudget, ReadSource};
use crate::tenants::Grip;

pub struct SharedVersion {
    pub number: INodeNo,
    pub size: u64,
    readers: Mutex<Readers>,
}

#[derive(Default)]
struct Readers {
    sharers: Vec<Sharer>,
    /// The open files on the hidden mount. A mapping keeps one of those, and none on its script's own mount.
    handles: usize,
    read_ahead: ReadAhead,
}

/// A script's own mount.
pub trait SharersMount: Send + Sync {
    fn is_serving(&self) -> bool;
    /// Whether it has written past that version's end, and has yet to commit that.
    fn is_extending(&self, file: &Stat) -> bool;
    fn pin_newest<'a>(&'a self, grip: &'a Grip) -> BoxFuture<'a, Result<Base>>;
    fn note_failed_read(&self, error: Error) -> BoxFuture<'_, ()>;
}

#[derive(Clone)]
pub struct Sharer {
    pub mount: Weak<dyn SharersMount>,
    pub grip: Grip,
    pub base: Arc<Base>,
    /// It lives while that mount has the file open.
    pub backing: Weak<dyn Send + Sync>,
}

impl Sharer {
    fn mount(&self) -> Option<Arc<dyn SharersMount>> {
        self.mount.upgrade().filter(|mount| mount.is_serving())
    }
}

impl SharedVersion {
    pub fn new(number: INodeNo, size: u64) -> Self {
        Self { number, size, readers: Mutex::default() }
    }

    pub fn add(&self, sharer: Sharer) {
        let sharers = &mut self.readers.lock().sharers;
        let replaced = sharers.iter().position(|it| it.mount.ptr_eq(&sharer.mount) && it.backing.strong_count() == 0);
        replaced.into_iter().for_each(|place| drop(sharers.remove(place)));
        sharers.push(sharer);
    }

    pub fn open(&self) {
        self.readers.lock().handles += 1;
    }

    pub fn release(&self) {
        self.readers.lock().handles -= 1;
        self.forget_idle_sharers();
    }

    /// Lets go of their pins, and of what has been fetched ahead for nobody.
    pub fn forget_idle_sharers(&self) {
        let Readers { sharers, handles, read_ahead } = &mut *self.readers.lock();
        sharers.retain(|it| it.mount.strong_count() > 0 && (*handles > 0 || it.backing.strong_count() > 0));
        if *handles == 0 {
            *read_ahead = ReadAhead::default();
        }
    }

    /// If it fails, every sharer's mount has that on record before any program hears of it.
    pub async fn read_for_kernel(self: Arc<Self>, range: Range<u64>, budget: &ReadAheadBudget) -> Result<Vec<Bytes>> {
        let fetched = self.readers.lock().read_ahead.read(&self, range.clone(), budget);
        let error = match fetched.await {
            Ok(parts) => return Ok(parts),
            // It may have been fetched ahead long ago, during an outage that is over.
            Err(_) => match self.read(range.start..range.end.min(self.size)).await {
                Ok(data) => return Ok(vec![data]),
                Err(error) => error,
            },
        };
        for mount in self.sharers().iter().filter_map(Sharer::mount) {
            mount.note_failed_read(trouble_from(&error)).await;
        }
        Err(FuseError::IO)
    }

    /// Whether the file goes on past this version's end. That takes no request while a pin's watch has not fired.
    pub async fn is_outgrown(self: Arc<Self>) -> bool {
        let sharers = Vec::from_iter(self.sharers().into_iter().filter_map(|it| Some((it.mount()?, it))));
        if sharers.iter().any(|(mount, it)| mount.is_extending(&it.base.stat)) {
            return true;
        } else if sharers.iter().any(|(_, it)| it.base.is_watched() || it.base.is_rewritten.load(Ordering::Relaxed)) {
            return false;
        }
        for (mount, sharer) in &sharers {
            let Ok(newest) = mount.pin_newest(&sharer.grip).await else { continue };
            let size = newest.size();
            if self.renew(&sharer.base, newest).is_some() {
                return size > self.size;
            }
            sharer.base.is_rewritten.store(true, Ordering::Relaxed);
            break;
        }
        false
    }

    fn sharers(&self) -> Vec<Sharer> {
        self.readers.lock().sharers.clone()
    }

    /// A pin ends with its session, and another can be had for as long as the file has these bytes.
    async fn pin_again(&self, mount: &dyn SharersMount, Sharer { grip, base, .. }: &Sharer) -> Option<Arc<Base>> {
        self.renew(base, mount.pin_newest(grip).await.ok()?)
    }

    fn renew(&self, base: &Arc<Base>, newest: Base) -> Option<Arc<Base>> {
        let renewed = newest.in_place_of(base)?;
        let sharers = &mut self.readers.lock().sharers;
        sharers.iter_mut().filter(|it| Arc::ptr_eq(&it.base, base)).for_each(|it| it.base = renewed.clone());
        Some(renewed)
    }
}

/// A refusal may have been meant for another script.
fn trouble_from(error: &Error) -> Error {
    if error.kind == ErrorKind::Corrupt { error.clone() } else { Error::unavailable(error.to_string()) }
}

impl ReadSource for SharedVersion {
    fn size(&self) -> u64 {
        self.size
    }

    async fn read(&self, range: Range<u64>) -> pactfs_types::Result<Bytes> {
        let (mut failure, mut tried) =
            (Error::unavailable("every script that had the file open has ended"), Vec::new());
        while let Some(sharer) = self.sharers().into_iter().find(|it| !tried.iter().any(|mount| it.mount.ptr_eq(mount)))
        {
            tried.push(sharer.mount.clone());
            let Some(mount) = sharer.mount() else { continue };
            let mut read = sharer.base.read(range.clone()).await;
            let is_everybodys = |error: &Error| matches!(error.kind, ErrorKind::Corrupt | ErrorKind::Unavailable);
            if read.as_ref().is_err_and(|error| !is_everybodys(error))
                && let Some(renewed) = self.pin_again(&*mount, &sharer).await
            {
                read = renewed.read(range.clone()).await;
            }
            match read {
                // The kernel would take a short read for the end of the file.
                Ok(data) if data.len() as u64 == range.end.saturating_sub(range.start) => return Ok(data),
                Ok(_) => return Err(Error::corrupt("a pinned file has become shorter")),
                Err(error) if is_everybodys(&error) && sharer.mount().is_some() => return Err(error),
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }
}
