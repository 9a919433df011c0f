//! Serving the caches of mounts: listing whole folders under [leases](crate::folder_leases), renewing those, and locating a
//! folder's small files together.

use std::sync::Arc;
use std::time::Duration;

use pactfs_namespace::{Coverage, Draft, ReadView, RowHash, Transaction};
use pactfs_replica::Deposed;
use pactfs_types::coordinator::Refusal;
use pactfs_types::delegation::Delegation;
use pactfs_types::folder_leases::{Fetch, HolderId, List, ListedFolder, LocatedFile, Request, Response, Source};
use pactfs_types::op::{Detail, Stat};
use pactfs_types::ticket::Bearer;
use pactfs_types::{Error, Format, FsPath, Identity, User};

use super::begin::PinnedSnapshot;
use super::require_client;
use crate::admission::{Applicant, Permit};
use crate::auditor::Requester;
use crate::coordinator::Coordinator;
use crate::folder_leases::Rights;
use crate::kept_listings::Question;
use crate::pins::Pin;
use crate::reading::{list_tree, located_file, open_and_locate, paths_to_fetch};
use crate::rights::rights_of;

/// Less than the time after which a client sends a request again.
const LISTENING_TIME: Duration = Duration::from_millis(2500);
const TIDYING_GAP: Duration = Duration::from_secs(1);

/// A query that has been admitted.
struct Reading {
    transaction: Transaction,
    pin: Pin,
    _permit: Permit,
}

impl Coordinator {
    pub(super) async fn serve_folders(
        self: &Arc<Self>,
        peer: &Identity,
        applicant: Applicant<'_>,
        request: Request,
    ) -> Result<Response, Refusal> {
        require_client(peer)?;
        let (leases, key) = (&self.folder_leases, Bearer::of(peer));
        let is_served = |holder| self.gives_leases() && leases.knows(holder, key);
        match request {
            Request::Renew { holder, heard } => {
                let holder = holder.or_else(|| self.gives_leases().then(|| leases.enrol(key))?);
                let Some(holder) = holder.filter(|&holder| is_served(holder)) else { return Ok(Response::Ended) };
                leases.acknowledge(holder, heard);
                while leases.renew(holder, self.store.applied()).is_err() {
                    // Reads go on while nothing can commit, though without leases.
                    if self.check_writable().is_err() {
                        return Ok(Response::Ended);
                    }
                    self.change(|this, draft| this.folder_leases.announce(draft)).await?;
                }
                self.leadership.confirm_for_client().await?;
                Ok(leases.recalls_of(holder))
            }
            Request::Listen { holder, heard } if is_served(holder) => {
                leases.acknowledge(holder, heard);
                _ = self.host.timeout(LISTENING_TIME, leases.await_recall(holder)).await;
                Ok(leases.recalls_of(holder))
            }
            Request::Listen { .. } => Ok(Response::Ended),
            Request::Leave { holder } => {
                leases.leave(holder, key);
                Ok(Response::Ended)
            }
            Request::List(List { source: Source::Leased(holder), .. }) if !is_served(holder) => Ok(Response::Ended),
            Request::List(request) => self.list_folders(peer, applicant, request).await,
            Request::Fetch(request) => self.locate_files(peer, applicant, request).await.map(Response::Files),
        }
    }

    /// Accepting a rollback and finishing a restore change files and rights without a recall.
    fn gives_leases(&self) -> bool {
        let view = ReadView::newest(&self.store);
        view.format_in_force() >= Some(Format(8))
            && self.check_no_rollback().is_ok()
            && pactfs_block_manager::unfinished_restore(view).is_none()
    }

    async fn begin_reading(
        &self,
        peer: &Identity,
        applicant: Applicant<'_>,
        as_user: Option<&Delegation>,
        at: Option<&str>,
    ) -> Result<Reading, Refusal> {
        let rights = || rights_of(ReadView::newest(&self.store), peer, as_user);
        let user = rights()?;
        let permit = self.admit(applicant, &user, false).await?;
        let PinnedSnapshot { pin, rechecks_rights: false } = self.pin(at, &user)? else {
            return Err(Error::invalid("only a job's snapshot may be cached").into());
        };
        // A lease vouches for no rights that are older than its snapshot.
        let transaction =
            Transaction::for_query(Arc::new(rights()?), pin.snapshot.clone()).with_handle_key(self.config.key.clone());
        Ok(Reading { transaction, pin, _permit: permit })
    }

    /// It need not confirm the reign: a job's snapshot never changes, and a lease is of use only with a renewal, which does.
    async fn list_folders(
        self: &Arc<Self>,
        peer: &Identity,
        applicant: Applicant<'_>,
        List { as_user, source, path, names_max, has_stats, names_ahead }: List,
    ) -> Result<Response, Refusal> {
        let (holder, at) = match &source {
            Source::Leased(holder) => (Some(*holder), None),
            Source::Snapshot { name, .. } => (None, Some(name.as_str())),
        };
        let Reading { mut transaction, pin, _permit } =
            self.begin_reading(peer, applicant, as_user.as_ref(), at).await?;
        if matches!(&source, Source::Snapshot { rights, .. } if rights != transaction.user()) {
            return Ok(Response::Ended);
        }
        let (leases, now) = (&self.folder_leases, self.host.wall_clock());
        let is_wanted = |stat: &Stat| holder.is_none() || leases.is_worth_leasing(stat.inode, unchanged_for(stat, now));
        let is_quiet = |stat: &Stat| holder.is_none() || unchanged_for(stat, now) >= self.config.lease_after;
        let (detail, user) =
            (if has_stats { Detail::Stats } else { Detail::Names }, Arc::new(transaction.user().clone()));
        let question = |path: &FsPath| Question { user: user.clone(), path: path.clone(), has_stats };
        let listed = list_tree(path, (names_max, names_ahead), |path, limit| {
            if let Some(holder) = holder
                && let Some(kept) = leases.listings.get(&question(path)).filter(|it| it.entries.len() <= limit as usize)
                && kept.lease.is_some_and(|lease| leases.join_if_standing(holder, lease))
            {
                return Some((ListedFolder::clone(&kept), None));
            }
            let (folder, coverage) = transaction.list_for_cache(path, limit, detail, is_wanted, is_quiet)?;
            Some((folder, Some(coverage)))
        });
        drop(_permit);
        // The snapshot stays whole in our store only for as long as we are not deposed.
        if self.leadership.is_deposed() {
            return Err(Refusal::NotCoordinator);
        }
        let (mut folders, mut unleased) = (Vec::new(), Vec::new());
        for (folder, coverage) in listed {
            match coverage.filter(|_| holder.is_some()) {
                Some(coverage) => unleased.push((folder, coverage)),
                None => folders.push(folder),
            }
        }
        if let Some(holder) = holder {
            for folder in self.lease(holder, (peer, as_user, User::clone(&user)), pin, unleased).await? {
                leases.listings.keep(question(&folder.path), &folder);
                folders.push(folder);
            }
        }
        Ok(Response::Folders(folders))
    }

    /// Gives those of the folders that could be leased. `user` has listed them at `pin`.
    async fn lease(
        self: &Arc<Self>,
        holder: HolderId,
        (peer, as_user, user): (&Identity, Option<Delegation>, User),
        pin: Pin,
        listed: Vec<(ListedFolder, Coverage)>,
    ) -> Result<Vec<ListedFolder>, Refusal> {
        let (mut folders, mut unjoined) = (Vec::new(), Vec::new());
        for (folder, coverage) in listed {
            let mut rows =
                Vec::from_iter(coverage.hashes().chain([Rights::OfAll, Rights::OfUser(&user.name)].map(Rights::hash)));
            rows.sort_unstable();
            rows.dedup();
            match self.folder_leases.join(holder, &rows, pin.position()) {
                lease @ Some(_) => folders.push(ListedFolder { lease, ..folder }),
                None => unjoined.push((folder, coverage, Arc::<[RowHash]>::from(rows))),
            }
        }
        if unjoined.is_empty() || self.check_writable().is_err() {
            return Ok(folders);
        }
        let peer = peer.clone();
        let granting = self.change(move |this, draft| {
            let has_same_rights = rights_of(draft.view(), &peer, as_user.as_ref()).is_ok_and(|now| now == user);
            unjoined.retain(|(_, coverage, _)| has_same_rights && coverage.is_unchanged(&pin.snapshot, draft));
            let grant = |(folder, _, rows): (ListedFolder, _, _)| {
                let lease = this.folder_leases.grant(
                    draft,
                    holder,
                    (folder.stat.inode, unchanged_for(&folder.stat, this.host.wall_clock())),
                    rows,
                )?;
                Some(ListedFolder { lease: Some(lease), ..folder })
            };
            Vec::from_iter(unjoined.into_iter().filter_map(grant))
        });
        folders.extend(granting.await?);
        Ok(folders)
    }

    async fn locate_files(
        &self,
        peer: &Identity,
        applicant: Applicant<'_>,
        Fetch { as_user, at, folder, names, .. }: Fetch,
    ) -> Result<Vec<Option<LocatedFile>>, Refusal> {
        let paths = paths_to_fetch(&folder, &names)?;
        self.leadership.confirm_for_client().await?;
        let Reading { mut transaction, pin: _pin, _permit } =
            self.begin_reading(peer, applicant, as_user.as_ref(), at.as_deref()).await?;
        let requester = Requester { peer, txn: None, snapshot: at.as_deref() };
        let mut results = open_and_locate(&mut transaction, &paths, &self.auditor, requester);
        if self.leadership.is_deposed() {
            return Err(Refusal::NotCoordinator);
        }
        self.add_tickets(peer, &mut results);
        Ok(results.into_iter().map(located_file).collect())
    }

    /// As [`Self::change`], for a change to these `rights`. It first recalls the leases that were taken with them.
    pub(super) async fn change_rights<T, F>(self: &Arc<Self>, rights: RowHash, mut change: F) -> Result<T, Refusal>
    where
        T: Send + 'static,
        F: FnOnce(&Self, &mut Draft) -> T + Send + 'static,
    {
        let mut _recalled = None;
        loop {
            let trying = self.change(move |this, draft| match this.folder_leases.recall(vec![rights]) {
                None => Ok(change(this, draft)),
                Some(recall) => Err((recall, change)),
            });
            let recall;
            (recall, change) = match trying.await? {
                Ok(changed) => return Ok(changed),
                Err(waiting) => waiting,
            };
            self.unless_deposed(_recalled.insert(recall).complete()).await?;
        }
    }

    pub(crate) async fn tidy_folder_leases_forever(self: Arc<Self>) -> Result<(), Deposed> {
        loop {
            self.host.sleep(TIDYING_GAP).await;
            self.folder_leases.forget_idle_holders();
            if self.folder_leases.is_announced_needlessly() {
                let leases = self.folder_leases.clone();
                self.pipeline.submit(move |draft| leases.withdraw_announcement(draft)).await?;
            }
        }
    }
}

/// Times only say what is worth leasing. A wrong clock costs speed.
fn unchanged_for(stat: &Stat, now: Duration) -> Duration {
    Duration::from_nanos(stat.ctime_ns.abs_diff(now.as_nanos() as i64))
}
