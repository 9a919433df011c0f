//! Opening files under [file pins](crate::file_pins), reading the pinned versions, and the long polls of mounts.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use pactfs_namespace::{Snapshot, Transaction};
use pactfs_types::coordinator::{Grant, Refusal};
use pactfs_types::file_pins::{
    OPENS_MAX, OpenedFile, PIN_PAGE_MAX, POLL_HOLD_MS_MAX, PinClaim, PinRequest, PinResponse, PinTarget, PinUpdate,
};
use pactfs_types::op::{Answer, Fields, Op, Rights, Step, StepResult};
use pactfs_types::open_files::{Handle, is_handle};
use pactfs_types::ticket::Signed;
use pactfs_types::{Error, FsPath, Identity, SessionId};

use super::end::expired;
use super::steps::{StepsRun, check_count};
use crate::admission::{Applicant, Permit};
use crate::auditor::Requester;
use crate::coordinator::Coordinator;
use crate::pins::Pin;
use crate::sessions::Session;

impl Coordinator {
    pub(super) async fn serve_pins(
        self: &Arc<Self>,
        peer: &Identity,
        applicant: Applicant<'_>,
        session: SessionId,
        request: PinRequest,
    ) -> Result<PinResponse, Refusal> {
        match request {
            PinRequest::Open { targets, at, warrant } => {
                if targets.len() > OPENS_MAX || (targets.len() > 1 && targets.iter().any(|it| it.1.located_bytes > 0)) {
                    return Err(Error::invalid(format!("one request locates one file, or opens {OPENS_MAX}")).into());
                }
                let session = self.session_to_lease(peer, session, warrant.as_ref()).await?;
                let permit = self.admit(applicant, &session.user, false).await?;
                let whole = at.map_or_else(|| Ok(self.pins.newest()), |grant| self.pin_of_reader(&session, &grant));
                let opening = async {
                    let (whole, mut permit, mut opened) = (whole?, Some(permit), Vec::new());
                    for (number, target) in targets {
                        opened.push(self.open_file(peer, &session, number, target, &whole, &mut permit).await);
                    }
                    Ok::<_, Error>(opened)
                };
                // The newest version is only as new as this coordinator is.
                let (confirmed, opened) = join(self.leadership.confirm_for_client(), opening).await;
                confirmed?;
                self.check_not_deposed()?;
                Ok(PinResponse::Opened(opened?))
            }
            PinRequest::Read { pin, steps, warrant } => {
                let session = self.session_to_lease(peer, session, warrant.as_ref()).await?;
                let permit = self.admit(applicant, &session.user, false).await?;
                let read = self.read_pinned(peer, &session, &pin, steps, permit).await;
                if read.is_err() {
                    // The end of its session may still be on its way to the members.
                    self.change_for(peer, |_, _| ()).await?;
                }
                self.check_not_deposed()?;
                Ok(PinResponse::Results(read?))
            }
            PinRequest::Update(update) => {
                let session = self.open_session_of(peer, session).await?;
                let _share = self.gate.admit_bookkeeping(&session.user.name, 0).await;
                self.update_pins(&session, update)?;
                self.check_not_deposed().map(|()| PinResponse::Done)
            }
            PinRequest::AwaitChanges { heard, wait_ms } => {
                check_page(&heard)?;
                let (id, user) = self.open_session_of(peer, session).await.map(|it| (it.id, it.user.clone()))?;
                self.hold_poll(wait_ms, self.file_pins.changed(id, &user, &heard)).await.map(PinResponse::Changed)
            }
            PinRequest::AwaitRecalls { wait_ms } => {
                let holder = self.open_session_of(peer, session).await?.holder();
                self.hold_poll(wait_ms, self.file_leases.recalled(holder)).await.map(PinResponse::Recalled)
            }
        }
    }

    async fn hold_poll<T: Default>(&self, wait_ms: u32, news: impl Future<Output = T>) -> Result<T, Refusal> {
        let wait = Duration::from_millis(wait_ms.min(POLL_HOLD_MS_MAX).into());
        tokio::select! {
            biased;
            _ = self.leadership.deposed() => Err(Refusal::NotCoordinator),
            news = self.host.timeout(wait, news) => Ok(news.unwrap_or_default()),
        }
    }

    /// Pins keep rows in our store only for as long as we are not deposed.
    fn check_not_deposed(&self) -> Result<(), Refusal> {
        if self.leadership.is_deposed() { Err(Refusal::NotCoordinator) } else { Ok(()) }
    }

    /// The snapshot of an open transaction of this session. A named snapshot will not do, since its readers' rights can end.
    fn pin_of_reader(&self, session: &Arc<Session>, grant: &Signed<Grant>) -> Result<Pin, Error> {
        let Grant { txn, snapshot, read_only, .. } = grant.claim;
        let open = (txn.session == session.id && !read_only).then(|| self.resume(session, grant)).flatten();
        open.and_then(|_open| self.pins.share(snapshot)).ok_or_else(|| expired(txn))
    }

    async fn open_file(
        &self,
        peer: &Identity,
        session: &Session,
        number: u64,
        PinTarget { path, opens, located_bytes }: PinTarget,
        whole: &Pin,
        permit: &mut Option<Permit>,
    ) -> Result<OpenedFile, Error> {
        let mut step = Step::new();
        if let Some((inode, access)) = opens {
            let rights = Rights { read: access.read, write: access.write, ..Rights::default() };
            step.push(Op::Expect { path: path.clone(), inode });
            step.push(Op::CheckRights { path: path.clone(), rights });
            step.push(Op::Open { path: path.clone(), access, leases: false });
        } else if !is_handle(&path) {
            return Err(Error::invalid(format!("{path} must be opened before it can be pinned")));
        }
        step.push(Op::StatFields { path: path.clone(), follow: false, fields: Fields::Posix });
        let mut answers = self.run_pinned(peer, session, &whole.snapshot, vec![step], permit).await.remove(0)?;
        let Some(Answer::Stat(stat)) = answers.pop() else { unreachable!("a stat is answered by one") };
        let handle = if let Some(Answer::Path(handle)) = answers.pop() { handle } else { path };
        let pin = PinClaim { session: session.id, number, file: stat.inode, position: whole.position() };
        self.file_pins.open(pin, &session.user, whole, self.config.user_open_files_max)?;
        let mut located = None;
        if located_bytes > 0 && stat.size > 0 {
            let locate = vec![Op::Locate { path: handle.clone(), offset: 0, length: located_bytes }];
            located = self.run_pinned(peer, session, &whole.snapshot, vec![locate], permit).await.pop();
        }
        Ok(OpenedFile { pin: self.config.key.sign(pin), handle, stat, located })
    }

    async fn read_pinned(
        &self,
        peer: &Identity,
        session: &Session,
        pin: &Signed<PinClaim>,
        steps: Vec<Step>,
        permit: Permit,
    ) -> Result<Vec<StepResult>, Error> {
        let pin = self.verify_pin(session, pin)?;
        check_count(&steps)?;
        let is_of_file = |path: &FsPath| {
            Handle::verify(path, &self.config.key, &session.user.name).is_some_and(|(it, _)| it.inode == pin.file)
        };
        let is_allowed = |op: &Op| match op {
            Op::Locate { path, .. } | Op::ReadXattrs { path } | Op::CheckRights { path, .. } => is_of_file(path),
            Op::Open { path, leases, .. } => is_of_file(path) && !leases,
            _ => false,
        };
        if !steps.iter().flatten().all(is_allowed) {
            return Err(Error::invalid("a pin keeps only one file's bytes and attributes, which its handles reach"));
        }
        // Until its client has restored it, the inheritance keeps it.
        let inherited = if self.file_pins.holds(pin) { None } else { self.pins.share(pin.position) };
        let is_kept = || inherited.is_some() || self.file_pins.holds(pin);
        let lost = || Error::expired("the version that was open is no longer kept");
        if !is_kept() {
            return Err(lost());
        }
        let snapshot = Snapshot::of_file(self.store.clone(), pin.position, pin.file);
        let results = self.run_pinned(peer, session, &snapshot, steps, &mut Some(permit)).await;
        // If it was released meanwhile, extents may have been missing, and would be taken for holes.
        if is_kept() { Ok(results) } else { Err(lost()) }
    }

    async fn run_pinned(
        &self,
        peer: &Identity,
        session: &Session,
        snapshot: &Arc<Snapshot>,
        steps: Vec<Step>,
        permit: &mut Option<Permit>,
    ) -> Vec<StepResult> {
        let query = Transaction::for_query(session.user.clone(), snapshot.clone());
        let StepsRun { mut transaction, mut results, .. } =
            self.run_steps(query.with_handle_key(self.config.key.clone()), steps.into(), true, permit).await;
        self.auditor.note_steps(Requester { peer, txn: None, snapshot: None }, &mut transaction);
        self.add_tickets(peer, &mut results);
        results
    }

    fn update_pins(&self, session: &Session, update: PinUpdate) -> Result<(), Error> {
        let PinUpdate { serial, settled_below, restored, released } = update;
        check_page(&restored).and(check_page(&released))?;
        let mut kept = Vec::new();
        for pin in &restored {
            let pin = self.verify_pin(session, pin)?;
            // One that this reign gave is in the table, and may have no whole pin.
            kept.extend(self.pins.share(pin.position).map(|whole| (pin, whole)));
        }
        let pins_max = self.config.user_open_files_max;
        self.file_pins.update((session.id, &session.user), (serial, settled_below), &kept, &released, pins_max)
    }

    fn verify_pin(&self, session: &Session, pin: &Signed<PinClaim>) -> Result<PinClaim, Error> {
        let pin = self.config.key.verify(pin).filter(|pin| pin.session == session.id);
        pin.copied().ok_or_else(|| Error::void_handle(format_args!("pin of session {}", session.id)))
    }
}

fn check_page<T>(listed: &[T]) -> Result<(), Error> {
    match listed.len() {
        ..=PIN_PAGE_MAX => Ok(()),
        _ => Err(Error::invalid(format!("one request lists at most {PIN_PAGE_MAX} pins"))),
    }
}
