//! Linearizable follower reads: queries, and the listings of a job's snapshot, at a member that is not the coordinator.
//!
//! The replica gives a position that has every acknowledged commit, and keeps its versions while we read. Rights,
//! revocations and named snapshots are rows, so they are as fresh here as at the coordinator.
//!
//! A member answers or *declines*, and the client then asks the coordinator. It declines whatever is long, and every refusal
//! of a whole request, so that those are worded and recorded in one place. It also declines while the rows may be old ones,
//! which only the coordinator can find out from the datanodes.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use pactfs_block_manager::{is_cold, is_rollback_pending, unfinished_restore};
use pactfs_namespace::{ReadView, Snapshot, Transaction};
use pactfs_replica::{ConfirmedRead, ReadPoint};
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::delegation::Delegation;
use pactfs_types::folder_leases::{self, Fetch, List, Source};
use pactfs_types::op::{Detail, Step};
use pactfs_types::ticket::Bearer;
use pactfs_types::{Identity, accounts};
use tokio::sync::OwnedSemaphorePermit;

use super::NamenodeState;
use crate::admission::{Applicant, Permit};
use crate::auditor::Requester;
use crate::reading::{has_small_answer, list_tree, located_file, named_snapshot, open_and_locate, paths_to_fetch};
use crate::requests::require_client;
use crate::requests::steps::{check_count, may_be_brief, run_briefly, run_within};
use crate::rights::rights_of;

/// A batch may stay in doubt for any time. The client has asked the coordinator long before this.
const WAIT_MAX: Duration = Duration::from_secs(1);
/// Reads hold up the applier, so even a long one looks up only about so many rows.
const LONG_READ_ROWS_MAX: usize = 1 << 15;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Size {
    /// It is not queued.
    Small,
    Brief,
    /// It runs on a thread of its own.
    Long,
}

/// A read that has been confirmed and admitted. Its snapshot is whole until this is dropped.
struct Reading {
    transaction: Transaction,
    _point: ReadPoint,
    _permits: (Option<Permit>, Option<OwnedSemaphorePermit>),
}

impl NamenodeState {
    /// For a request that [suits members](Request::suits_members). Returns `None` to decline.
    pub(super) async fn answer_as_member(
        &self,
        peer: &Identity,
        applicant: Applicant<'_>,
        request: Request,
    ) -> Option<Response> {
        require_client(peer).ok()?;
        match request {
            Request::Query { as_user, at, steps } => self.query(peer, applicant, as_user, at, steps).await,
            Request::Accounts(accounts::Request::WhoAmI(as_user)) => {
                let reading = self.begin_reading(peer, applicant, as_user.as_ref(), None, Size::Small).await?;
                Some(Response::Accounts(accounts::Response::User(reading.transaction.user().clone())))
            }
            Request::Folders(request) => Some(Response::Folders(match *request {
                folder_leases::Request::List(list) => Box::pin(self.list_folders(peer, applicant, list)).await?,
                folder_leases::Request::Fetch(fetch) => Box::pin(self.locate_files(peer, applicant, fetch)).await?,
                _ => return None,
            })),
            _ => None,
        }
    }

    async fn query(
        &self,
        peer: &Identity,
        applicant: Applicant<'_>,
        as_user: Option<Delegation>,
        at: Option<String>,
        steps: Vec<Step>,
    ) -> Option<Response> {
        check_count(&steps).ok()?;
        let (count, size) = match () {
            () if has_small_answer(&steps) => (steps.len(), Size::Small),
            () if may_be_brief(&steps) => (steps.len(), Size::Brief),
            () => (steps.len(), Size::Long),
        };
        let mut reading = self.begin_reading(peer, applicant, as_user.as_ref(), at.as_deref(), size).await?;
        let mut results = run_briefly(&mut reading.transaction, &steps, true);
        if size == Size::Long {
            let running = self.host.blocking(move || {
                run_within(LONG_READ_ROWS_MAX, &mut reading.transaction, &steps, true, &mut results);
                (reading, results)
            });
            (reading, results) = Box::pin(running).await;
        }
        (results.len() == count).then(|| {
            self.auditor.note_steps(Requester { peer, txn: None, snapshot: at.as_deref() }, &mut reading.transaction);
            Response::Results(results)
        })
    }

    async fn list_folders(
        &self,
        peer: &Identity,
        applicant: Applicant<'_>,
        List { as_user, source, path, names_max, has_stats, names_ahead }: List,
    ) -> Option<folder_leases::Response> {
        let Source::Snapshot { name, rights } = source else { return None };
        let mut reading = self.begin_reading(peer, applicant, as_user.as_ref(), Some(&name), Size::Brief).await?;
        let transaction = Some(&mut reading.transaction).filter(|it| !it.rechecks_rights() && *it.user() == rights)?;
        let detail = if has_stats { Detail::Stats } else { Detail::Names };
        let listed = list_tree(path, (names_max, names_ahead), |path, limit| {
            transaction.list_for_cache(path, limit, detail, |_| true, |_| true)
        });
        Some(folder_leases::Response::Folders(listed.into_iter().map(|(folder, _)| folder).collect()))
    }

    async fn locate_files(
        &self,
        peer: &Identity,
        applicant: Applicant<'_>,
        Fetch { as_user, at, folder, names, ticket }: Fetch,
    ) -> Option<folder_leases::Response> {
        let (paths, bearer) = (paths_to_fetch(&folder, &names).ok()?, Bearer::of(peer));
        let validity = self.ticket_key.verify(&ticket?).filter(|it| it.bearer == bearer)?.validity;
        let mut reading = self.begin_reading(peer, applicant, as_user.as_ref(), at.as_deref(), Size::Brief).await?;
        let transaction = Some(&mut reading.transaction).filter(|it| !it.rechecks_rights())?;
        let requester = Requester { peer, txn: None, snapshot: at.as_deref() };
        let results = open_and_locate(transaction, &paths, &self.auditor, requester);
        let mut files = Vec::from_iter(results.into_iter().map(located_file));
        files.iter_mut().flatten().for_each(|file| file.located.sign_tickets(&self.ticket_key, bearer, validity));
        Some(folder_leases::Response::Files(files))
    }

    async fn begin_reading(
        &self,
        peer: &Identity,
        applicant: Applicant<'_>,
        as_user: Option<&Delegation>,
        at: Option<&str>,
        size: Size,
    ) -> Option<Reading> {
        let rights = || rights_of(ReadView::newest(&self.store), peer, as_user).ok();
        let read = self.replica.confirm_as_member().await?;
        let (mut point, mut permits) = (self.await_point(&read).await?, (None, None));
        if size != Size::Small {
            // A request that queues must not hold up the applier. Nor must its wait for a batch be taken for overload.
            drop(point);
            permits.0 = Some(self.as_member.admission.admit(applicant, &rights()?.name).await.ok()?);
            if size == Size::Long {
                permits.1 = self.as_member.long_reads.clone().acquire_owned().await.ok();
            }
            point = self.await_point(&read).await?;
        }
        let newest = self.snapshot_at(&point)?;
        self.revocations.check(peer).ok()?;
        let user = Arc::new(rights()?);
        let transaction = match at {
            None => Transaction::for_query(user, newest),
            Some(name) => {
                let (named, rechecks_rights) = named_snapshot(newest.view(), name, &user).ok()?;
                let snapshot = Snapshot::keeping(self.store.clone(), named.position, newest.view().kept_files(name));
                let mut transaction = Transaction::for_query(user, snapshot).rechecking_rights(rechecks_rights);
                transaction.judge_by(newest);
                transaction
            }
        };
        Some(Reading {
            transaction: transaction.with_handle_key(self.config.key.clone()),
            _point: point,
            _permits: permits,
        })
    }

    async fn await_point(&self, read: &ConfirmedRead) -> Option<ReadPoint> {
        // Most need not wait, and so set no timer.
        match read.point().now_or_never() {
            Some(point) => point,
            None => Box::pin(self.host.timeout(WAIT_MAX, read.point())).await.ok()?,
        }
    }

    /// Gives `None` if the rows may be old ones. Otherwise the list of revoked keys now has all that the snapshot has.
    fn snapshot_at(&self, point: &ReadPoint) -> Option<Arc<Snapshot>> {
        if let Some((epoch, snapshot)) = &*self.as_member.newest.read()
            && (*epoch, snapshot.position()) == (point.epoch, point.position)
        {
            return Some(snapshot.clone());
        }
        let view = ReadView::newest(&self.store);
        if is_cold(view) || is_rollback_pending(view) || unfinished_restore(view).is_some() {
            return None;
        }
        self.revocations.catch_up();
        let snapshot = Snapshot::new(self.store.clone(), point.position);
        *self.as_member.newest.write() = Some((point.epoch, snapshot.clone()));
        Some(snapshot)
    }
}
