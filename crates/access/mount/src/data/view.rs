//! One attempt's view of a snapshot: its questions to the cluster, what it has read, and what has gone wrong for it.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use fuser::Errno;
use pactfs_client::{Shown, TrackedSnapshot};
use pactfs_types::op::{Entry, Kind, Stat};
use pactfs_types::{Error, ErrorKind, FsPath};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::watch;

use super::links::LinkRules;
use crate::fault::{FuseError, Result};
use crate::stats::{planting_probes, shows_planting};

const REMEMBERED_PATHS_MAX: usize = 10_000;

pub struct SnapshotView {
    /// The kernel can show nothing of a view that it has not looked up or listed there.
    pub snapshot: Arc<TrackedSnapshot>,
    pub account: u32,
    pub owns_all: bool,
    pub links: LinkRules,
    pub top: PathBuf,
    found: Mutex<FxHashMap<FsPath, FoundPath>>,
    waits: Mutex<Vec<Instant>>,
    failure: watch::Sender<Option<Error>>,
    has_ended: watch::Sender<bool>,
}

#[derive(Clone)]
pub struct FoundPath {
    pub stat: Stat,
    /// The named snapshot that has it.
    pub pin: Arc<str>,
    /// Whether it is a file that the view's user may read.
    pub may_read: bool,
    /// Whether finding it has put a read into the audit log.
    pub is_logged: bool,
}

/// Counts as a wait for the cluster until it is dropped.
pub struct ViewWait(Arc<SnapshotView>, Instant);

impl SnapshotView {
    pub fn new(snapshot: Arc<TrackedSnapshot>, account: u32, owns_all: bool, links: LinkRules, top: PathBuf) -> Self {
        Self {
            snapshot,
            account,
            owns_all,
            links,
            top,
            found: Mutex::default(),
            waits: Mutex::default(),
            failure: watch::Sender::new(None),
            has_ended: watch::Sender::new(false),
        }
    }

    pub async fn find(self: &Arc<Self>, path: &FsPath) -> Result<FoundPath> {
        if let Some(found) = self.found.lock().get(path) {
            return Ok(found.clone());
        }
        let found = self.ask(self.snapshot.find(path)).await?;
        let Shown { stat, pin, may_read, is_logged } = found.map_err(|error| self.classify(error))?;
        let is_planted = stat.kind == Kind::Symlink && self.is_planted(&pin, path).await?;
        let stat = Stat { target: stat.target.filter(|_| !is_planted), ..stat };
        let mut remembered = self.found.lock();
        if remembered.len() >= REMEMBERED_PATHS_MAX {
            remembered.clear();
        }
        Ok(remembered.entry(path.clone()).or_insert(FoundPath { stat, pin: pin.into(), may_read, is_logged }).clone())
    }

    async fn is_planted(self: &Arc<Self>, pin: &str, link: &FsPath) -> Result<bool> {
        let answers = self.ask(self.snapshot.files().at(pin).run_steps(planting_probes(link))).await?;
        Ok(shows_planting(answers))
    }

    /// Gives all of the file's bytes, if it is small.
    pub async fn open(self: &Arc<Self>, pin: &str, path: &FsPath, is_logged: bool) -> Result<Option<Bytes>> {
        // Its lookup has found that it may be read, so any error is a failure to find out.
        self.ask(async { Ok(self.snapshot.open(pin, path, is_logged).await) }).await?.map_err(|error| self.fail(error))
    }

    /// One page of a folder, and whether more may follow.
    pub async fn list(self: &Arc<Self>, folder: &FsPath, after: Option<String>) -> Result<(Vec<Entry>, bool)> {
        let page = self.ask(self.snapshot.list(folder, after)).await?.map_err(|error| self.classify(error))?;
        Ok((page.entries, page.more))
    }

    /// Gives up when the view ends, since a process cannot die while it waits for us.
    async fn ask<T>(self: &Arc<Self>, question: impl Future<Output = pactfs_types::Result<T>>) -> Result<T> {
        let _wait = self.wait();
        tokio::select! {
            // What a path lacks comes as a step's result, or was known from its lookup.
            answer = question => answer.map_err(|error| if error.kind == ErrorKind::Denied { error.into() } else { self.fail(error) }),
            () = self.ended() => Err(FuseError::STALE),
        }
    }

    /// Tells an answer about a path from a failure to get one.
    fn classify(&self, error: Error) -> FuseError {
        match error.kind {
            ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::Denied => error.into(),
            ErrorKind::Invalid => FuseError(Errno::EINVAL),
            _ => self.fail(error),
        }
    }

    /// Dooms the attempt, whatever its command makes of the error.
    pub fn fail(&self, error: Error) -> FuseError {
        self.failure.send_modify(|first| _ = first.get_or_insert(error));
        FuseError::IO
    }

    pub async fn failure(&self) -> Error {
        let mut failure = self.failure.subscribe();
        let failure = failure.wait_for(Option::is_some).await.expect("we hold the sender");
        failure.clone().expect("just seen")
    }

    pub fn end(&self) {
        self.has_ended.send_replace(true);
    }

    pub fn has_ended(&self) -> bool {
        *self.has_ended.borrow()
    }

    pub async fn ended(&self) {
        _ = self.has_ended.subscribe().wait_for(|&has_ended| has_ended).await;
    }

    pub fn wait(self: &Arc<Self>) -> ViewWait {
        let now = Instant::now();
        self.waits.lock().push(now);
        ViewWait(self.clone(), now)
    }

    pub fn unanswered_since(&self) -> Option<Instant> {
        self.waits.lock().iter().copied().min()
    }
}

impl Drop for ViewWait {
    fn drop(&mut self) {
        let mut waits = self.0.waits.lock();
        let place = waits.iter().position(|&since| since == self.1).expect("it was added");
        waits.swap_remove(place);
    }
}
