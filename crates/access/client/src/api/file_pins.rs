//! Reading one version of an open file under a [file pin](pactfs_types::file_pins), with no transaction.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use pactfs_types::coordinator::{Grant, ReadGrant, SIDE_READ_BYTES_MAX};
use pactfs_types::delegation::Warrant;
use pactfs_types::file_pins::{OpenedFile, PinClaim, PinRequest, PinResponse, PinTarget};
use pactfs_types::op::{Answer, Located, Stat, Step, StepResult};
use pactfs_types::open_files::OpenAccess;
use pactfs_types::ticket::Signed;
use pactfs_types::{Error, ErrorKind, FsPath, InodeId, Result};

use super::backend::{Autocommit, Backend};
use super::client::Client;
use super::files::Files;
use crate::data::locations::{Locations, REGION_BYTES};
use crate::data::own_blocks::OwnBlocks;
use crate::data::plane::DataPlane;
use crate::data::range::{FileRange, concatenate, locate_step};
use crate::data::read_plan::read_as_located;
use crate::link::errors::unexpected;
use crate::txn::file_pins::{ChangedFiles, PinSlot, ask, long_poll};
use crate::txn::login::Login;
use crate::txn::read::{Locator, locate_and_fetch};
use crate::txn::session::ClientSession;

/// So many reads of a region have only themselves located.
const MISSES_BEFORE_LOCATING: u32 = 2;

/// Keeps one version of one file, whatever becomes of the file, for as long as its session lasts. Dropping it releases that.
pub struct FilePin {
    login: Arc<Login>,
    claim: Signed<PinClaim>,
    slot: PinSlot,
    session: Arc<ClientSession>,
    locations: Locations,
    /// Whether the coordinator's last answer had a hole, of which no other member could have told.
    is_sparse: AtomicBool,
    is_logged: AtomicBool,
}

/// What [`Files::open_pinned`] and [`Files::pin_newest`] give.
pub struct PinnedVersion {
    pub pin: FilePin,
    pub handle: FsPath,
    pub stat: Stat,
}

impl Files {
    /// Checks that `path` leads to `inode` and may be opened so, and pins its version, in one request. That also locates the
    /// start of a file that is opened only to read. A transaction pins what its snapshot has, and its own writes do not count.
    ///
    /// The file is added to `changed` once, when a later commit has changed it or the pin has been lost.
    pub async fn open_pinned(
        &self,
        path: &FsPath,
        inode: InodeId,
        access: OpenAccess,
        changed: &ChangedFiles,
    ) -> Result<PinnedVersion> {
        let located_bytes = if access.write { 0 } else { REGION_BYTES };
        let target = PinTarget { path: path.clone(), opens: Some((inode, access)), located_bytes };
        self.pin(vec![target], changed).await?.pop().ok_or_else(unexpected)?
    }

    /// The same for up to [`OPENS_MAX`](pactfs_types::file_pins::OPENS_MAX) files that are open already. No rights are checked,
    /// since their handles have them.
    pub async fn pin_newest(&self, handles: Vec<FsPath>, changed: &ChangedFiles) -> Result<Vec<Result<PinnedVersion>>> {
        let targets = handles.into_iter().map(|path| PinTarget { path, opens: None, located_bytes: 0 });
        self.pin(targets.collect(), changed).await
    }

    async fn pin(&self, targets: Vec<PinTarget>, changed: &ChangedFiles) -> Result<Vec<Result<PinnedVersion>>> {
        match &self.0 {
            Backend::Autocommit(Autocommit { login, at: None, .. }) => {
                let session = login.session().await?;
                match pin_in(login, session.clone(), None, targets.clone(), changed).await {
                    // The session may have ended unnoticed, as it does when its user leaves a group.
                    Err(error) if error.kind == ErrorKind::Expired && session.has_expired().await => {
                        pin_in(login, login.session().await?, None, targets, changed).await
                    }
                    pinned => pinned,
                }
            }
            Backend::Owned(owner, _) => {
                let grant =
                    owner.driver.grant().ok_or_else(|| Error::invalid("the transaction has no snapshot yet"))?;
                pin_in(&owner.login, owner.session.clone(), Some(grant), targets, changed).await
            }
            _ => Err(Error::invalid("no file can be pinned at a named snapshot, or in another process's transaction")),
        }
    }
}

async fn pin_in(
    login: &Arc<Login>,
    session: Arc<ClientSession>,
    at: Option<Signed<Grant>>,
    targets: Vec<PinTarget>,
    changed: &ChangedFiles,
) -> Result<Vec<Result<PinnedVersion>>> {
    let (slots, asked_at) =
        (Vec::from_iter(targets.iter().map(|_| session.pins.reserve(changed))), login.cluster.host.now());
    let targets = slots.iter().map(|slot| slot.number).zip(targets).collect();
    let request = PinRequest::Open { targets, at, warrant: login.warrant().cloned() };
    let (reign, opened) = match ask(&login.cluster, session.id, request).await.map_err(|error| login.met(error))? {
        (reign, PinResponse::Opened(opened)) if opened.len() == slots.len() => (reign, opened),
        _ => return Err(unexpected()),
    };
    let take = |slot: PinSlot, OpenedFile { pin: claim, handle, stat, located }| {
        slot.fill(claim.clone(), reign);
        let (mut locations, mut is_logged) = (Locations::new(MISSES_BEFORE_LOCATING), false);
        if let Some(Answer::Located(located)) = located.and_then(|answers| answers.ok()?.pop()) {
            login.plane.side_reader.keep_ticket_of(asked_at, &located);
            locations.begin_with(handle.clone(), asked_at, located);
            is_logged = true;
        }
        let (is_sparse, is_logged) = (false.into(), is_logged.into());
        let pin =
            FilePin { login: login.clone(), claim, slot, session: session.clone(), locations, is_sparse, is_logged };
        PinnedVersion { pin, handle, stat }
    };
    Ok(slots.into_iter().zip(opened).map(|(slot, opened)| opened.map(|opened| take(slot, opened))).collect())
}

impl FilePin {
    /// Whether the file is unchanged and the pin stands, as far as we have heard.
    pub fn is_watching(&self) -> bool {
        self.slot.is_watching()
    }

    /// Whether a namenode has let it read, and so has put that into the audit log. Until then it may use no shared bytes.
    pub fn is_logged(&self) -> bool {
        self.is_logged.load(Ordering::Relaxed)
    }

    /// Whether its session has ended. This asks the coordinator.
    pub async fn is_lost(&self) -> bool {
        self.session.has_expired().await
    }

    /// The bytes of `range`, cut short at the end of the version. `handle` is any of the file's that may read.
    pub async fn read(&self, handle: &FsPath, range: Range<u64>) -> Result<Bytes> {
        let read = self.fetch(handle, range).await;
        read.inspect(|bytes| _ = self.is_logged.fetch_or(!bytes.is_empty(), Ordering::Relaxed))
    }

    async fn fetch(&self, handle: &FsPath, range: Range<u64>) -> Result<Bytes> {
        let length = range.end.saturating_sub(range.start);
        let mut rest = FileRange { path: handle.clone(), offset: range.start, length };
        if let Some(located) = self.locate_cheaply(&rest).await? {
            match read_as_located(&self.login.plane, &rest, located).await.map_err(|error| self.met(error))? {
                Some(portion) if portion.finished => return Ok(concatenate(portion.parts)),
                Some(_) => {}
                None => self.locations.forget().await,
            }
        }
        let mut parts = Vec::new();
        loop {
            let portion = locate_and_fetch(self, std::slice::from_ref(&rest)).await?.pop().ok_or_else(unexpected)??;
            let bytes: u64 = portion.parts.iter().map(|part| part.len() as u64).sum();
            (rest.offset, rest.length) = (rest.offset + bytes, rest.length - bytes);
            parts.extend(portion.parts);
            if portion.finished {
                return Ok(concatenate(parts));
            }
        }
    }

    /// From the cached locations, or else by a [side read](crate::data::side_reads) if the range is short.
    async fn locate_cheaply(&self, range: &FileRange) -> Result<Option<Located>> {
        let now = self.login.cluster.host.now();
        let cached = self.locations.locate(range, now, |region| self.locate(vec![region])).await?;
        if cached.is_some() || range.length > SIDE_READ_BYTES_MAX || self.is_sparse.load(Ordering::Relaxed) {
            return Ok(cached);
        }
        Ok(self.plane().side_reader.locate(ReadGrant::File(self.claim.clone()), self.warrant().cloned(), range).await)
    }

    /// Runs a step on the pinned version. [`PinRequest::Read`] says which operations may be in it.
    pub async fn run(&self, step: Step) -> Result<Vec<Answer>> {
        self.run_steps(vec![step]).await?.pop().ok_or_else(unexpected)?
    }

    async fn run_steps(&self, steps: Vec<Step>) -> Result<Vec<StepResult>> {
        let request = PinRequest::Read { pin: self.claim.clone(), steps, warrant: self.warrant().cloned() };
        match ask(&self.login.cluster, self.session.id, request).await.map_err(|error| self.met(error))? {
            (_, PinResponse::Results(results)) => Ok(results),
            _ => Err(unexpected()),
        }
    }
}

impl Locator for FilePin {
    fn plane(&self) -> &DataPlane {
        &self.login.plane
    }

    fn warrant(&self) -> Option<&Warrant> {
        self.login.warrant()
    }

    fn own_blocks(&self) -> Option<&OwnBlocks> {
        None
    }

    async fn locate(&self, ranges: Vec<FileRange>) -> Result<Vec<StepResult>> {
        let (asked_at, offset) = (self.login.cluster.host.now(), ranges.first().map_or(0, |range| range.offset));
        let results = self.run_steps(ranges.into_iter().map(locate_step).collect()).await?;
        if let Some(Ok([Answer::Located(located)])) = results.first().map(Result::as_deref) {
            self.plane().side_reader.keep_ticket_of(asked_at, located);
            self.is_sparse.store(!located.is_solid(located.end.saturating_sub(offset)), Ordering::Relaxed);
        }
        Ok(results)
    }

    fn met(&self, error: Error) -> Error {
        self.login.met(error)
    }
}

impl Client {
    /// Waits up to a minute for recalls of this client's file leases, and gives their files. Each is given again until its
    /// lease has been [tended](Self::tend_leases). After `None` or an error, any lease may have been recalled or broken.
    pub async fn await_recalls(&self) -> Result<Option<Vec<InodeId>>> {
        // A holder that has no session is not waited for.
        let session = self.login.session().await?;
        let polling = long_poll(&self.login.cluster, session.id, |wait_ms| PinRequest::AwaitRecalls { wait_ms });
        let answer = tokio::select! {
            biased;
            answer = polling => answer,
            () = session.ended() => Ok(None),
        };
        match answer {
            Ok(Some(PinResponse::Recalled(files))) => Ok(Some(files)),
            Ok(Some(_)) => Err(unexpected()),
            Err(error) if error.kind == ErrorKind::Expired && session.has_expired().await => Ok(None),
            other => other.map(|_| None),
        }
    }
}
