//! A file that several views share.
//!
//! The kernel's `open` names the node but not the path, and a read fills pages for everybody. So we have it look a file's
//! name up before each use, and take an `open` to belong to the view in which that thread has just done so. Any view that
//! has opened the file may fetch for the others, and a read that fails dooms them all.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use fuser::Errno;
use futures::TryFutureExt;
use pactfs_client::PinnedFile;
use pactfs_types::op::Stat;
use pactfs_types::{Error, ErrorKind, FsPath};
use parking_lot::Mutex;

use super::view::SnapshotView;
use crate::fault::{FuseError, Result};
use crate::read_ahead::{ReadAhead, ReadAheadBudget, ReadSource, cut_to};

const THREADS_REMEMBERED_MAX: usize = 64;

type Place = (Arc<SnapshotView>, Arc<str>, FsPath, bool);

pub struct SharedFile {
    stat: Stat,
    is_readable: bool,
    names: Mutex<Vec<Name>>,
    reading: Mutex<Reading>,
}

/// What has been fetched for the handles that are open.
#[derive(Default)]
struct Reading {
    handles: usize,
    /// All of a small file.
    whole: Option<Bytes>,
    read_ahead: ReadAhead,
}

/// Where a view has found the file.
struct Name {
    view: Weak<SnapshotView>,
    pin: Arc<str>,
    path: FsPath,
    /// Those that have looked it up lately, and not opened it since.
    threads: VecDeque<u32>,
    opened: Option<Arc<PinnedFile>>,
    /// Whether the audit log has heard that the view reads it.
    is_logged: bool,
}

impl Name {
    fn view(&self) -> Option<Arc<SnapshotView>> {
        self.view.upgrade().filter(|view| !view.has_ended())
    }
}

impl SharedFile {
    pub fn new(stat: &Stat, is_readable: bool) -> Self {
        Self { stat: stat.clone(), is_readable, names: Mutex::default(), reading: Mutex::default() }
    }

    pub fn note_lookup(&self, view: &Arc<SnapshotView>, pin: Arc<str>, path: &FsPath, is_logged: bool, thread: u32) {
        let (mut names, view) = (self.names.lock(), Arc::downgrade(view));
        names.retain(|name| name.view().is_some());
        let place = names.iter().position(|name| name.view.ptr_eq(&view) && name.path == *path).unwrap_or_else(|| {
            names.push(Name { view, pin, path: path.clone(), threads: VecDeque::new(), opened: None, is_logged });
            names.len() - 1
        });
        names[place].threads.truncate(THREADS_REMEMBERED_MAX - 1);
        names[place].threads.push_front(thread);
    }

    pub async fn open(&self, account: u32, thread: u32) -> Result<()> {
        let mut whole = None;
        for (view, pin, path, is_logged) in self.note_open(account, thread)? {
            whole = view.open(&pin, &path, is_logged).await?.or(whole);
        }
        let reading = &mut *self.reading.lock();
        reading.handles += 1;
        reading.whole = whole.or(reading.whole.take());
        Ok(())
    }

    /// Says where the thread has found the file, and whether that has been logged. If it came by no name, as through
    /// `/proc/self/fd`, this counts for every view of its account.
    fn note_open(&self, account: u32, thread: u32) -> Result<Vec<Place>> {
        let mut names = self.names.lock();
        let own = names.iter_mut().filter_map(|name| Some((name.view().filter(|view| view.account == account)?, name)));
        let mut own: Vec<_> = own.collect();
        if own.is_empty() || !self.is_readable {
            return Err(FuseError(Errno::EACCES));
        }
        if own.iter().any(|(_, name)| name.threads.contains(&thread)) {
            own.retain(|(_, name)| name.threads.contains(&thread));
        }
        let open = |(view, name): (Arc<SnapshotView>, &mut Name)| {
            name.threads.retain(|&other| other != thread);
            name.opened.get_or_insert_with(|| Arc::new(view.snapshot.files().at(&name.pin).pinned_file(&name.path)));
            (view, name.pin.clone(), name.path.clone(), std::mem::replace(&mut name.is_logged, true))
        };
        Ok(own.into_iter().map(open).collect())
    }

    pub fn release(&self) {
        let reading = &mut *self.reading.lock();
        reading.handles -= 1;
        if reading.handles == 0 {
            *reading = Reading::default();
        }
    }

    /// Starts at once, so that reads are noted in the order of their coming.
    pub fn read(
        self: Arc<Self>,
        range: Range<u64>,
        budget: &ReadAheadBudget,
    ) -> impl Future<Output = Result<Vec<Bytes>>> + use<> {
        let fetched = match &mut *self.reading.lock() {
            Reading { whole: Some(whole), .. } => Err(cut_to(whole, &range)),
            Reading { read_ahead, .. } => Ok(read_ahead.read(&self, range.clone(), budget)),
        };
        async move {
            let fetched = match fetched {
                Ok(fetched) => fetched,
                Err(in_memory) => return Ok(vec![in_memory]),
            };
            let _waits = Vec::from_iter(self.readers().iter().map(|(view, _)| view.wait()));
            let read = match fetched.await {
                // It may have been fetched ahead long ago, during an outage that is over.
                Err(_) => {
                    ReadSource::read(&*self, range.start..range.end.min(self.stat.size)).await.map(|data| vec![data])
                }
                read => read,
            };
            read.map_err(|error| {
                self.readers().iter().for_each(|(view, _)| _ = view.fail(error.clone()));
                FuseError::IO
            })
        }
    }

    fn readers(&self) -> Vec<(Arc<SnapshotView>, Arc<PinnedFile>)> {
        self.names.lock().iter().filter_map(|name| name.view().zip(name.opened.clone())).collect()
    }
}

impl ReadSource for SharedFile {
    fn size(&self) -> u64 {
        self.stat.size
    }

    async fn read(&self, range: Range<u64>) -> pactfs_types::Result<Bytes> {
        let mut tried = Vec::new();
        let mut failure = Error::unavailable("every task that had a file of `data` open has ended");
        while let Some((view, file)) =
            self.readers().into_iter().find(|(_, file)| !tried.iter().any(|it| Arc::ptr_eq(it, file)))
        {
            let fetch = |range| {
                file.read(range)
                    .map_ok(|mut parts| if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() })
            };
            let read = tokio::select! {
                read = view.snapshot.files().read_around(&self.stat, range.clone(), fetch) => read,
                () = view.ended() => continue,
            };
            match read {
                Ok(data) => {
                    // The kernel would take a short read for the end of the file.
                    let is_whole = data.len() as u64 == range.end.saturating_sub(range.start);
                    return is_whole.then_some(data).ok_or_else(|| Error::corrupt("a pinned file has become shorter"));
                }
                // Its job has just ended, and taken its snapshot with it.
                Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Denied | ErrorKind::Expired) => {
                    failure = error
                }
                Err(error) => return Err(error),
            }
            tried.push(file);
        }
        Err(failure)
    }
}
