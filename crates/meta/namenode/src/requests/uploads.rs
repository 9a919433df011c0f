//! The folders that hold the parts of S3's multipart uploads: making each user's, and removing abandoned uploads.
//!
//! A gateway can act for a user only while that user calls it, and never as a superuser. So the coordinator does both.

use std::sync::Arc;

use pactfs_namespace::{ReadView, Transaction};
use pactfs_types::coordinator::Refusal;
use pactfs_types::op::{Answer, AttributeChange, Detail, Entry, Op, PAGE_MAX, Removal, Step};
use pactfs_types::tokens::{UPLOAD_IDLE_MS_MAX, uploads_folder};
use pactfs_types::{ErrorKind, FsPath, Identity, User};

use crate::coordinator::Coordinator;

const REMOVED_AT_ONCE_MAX: usize = 64;

/// No user's name has a colon, so nobody owns what this makes.
fn coordinators_user() -> User {
    User { name: "node:coordinator".to_owned(), groups: Vec::new(), superuser: true }
}

impl Coordinator {
    pub(super) async fn make_uploads_folder(self: &Arc<Self>, owner: &Identity) -> Result<(), Refusal> {
        let path = uploads_folder().join(&owner.name)?;
        if ReadView::newest(&self.store).owner_at(&path).is_some() {
            return Ok(());
        }
        let name = Some(owner.name.clone());
        let change = AttributeChange { owner: name.clone(), group: name, ..AttributeChange::default() };
        self.commit_own(vec![
            Op::Mkdir { path: uploads_folder(), parents: true, mode: Some(0o711) },
            Op::Mkdir { path: path.clone(), parents: true, mode: Some(0o700) },
            Op::SetAttributes { path, change },
        ])
        .await
    }

    pub(crate) async fn remove_abandoned_uploads(self: &Arc<Self>) {
        if ReadView::newest(&self.store).owner_at(&uploads_folder()).is_none() || self.check_no_rollback().is_err() {
            return;
        }
        let (pin, cutoff_ms) = (self.pins.newest(), self.now_ms().saturating_sub(UPLOAD_IDLE_MS_MAX));
        let finding = self.host.blocking(move || {
            let mut query = Transaction::for_query(Arc::new(coordinators_user()), pin.snapshot.clone());
            let is_idle = |it: &Entry| it.stat.as_ref().is_some_and(|it| it.mtime_ns / 1_000_000 < cutoff_ms as i64);
            let users = names_in(&mut query, &uploads_folder(), |_| true);
            let idle = users.iter().flat_map(|user| names_in(&mut query, user, is_idle));
            Vec::from_iter(idle.take(REMOVED_AT_ONCE_MAX))
        });
        for path in finding.await {
            // One that fails is found again in the next round.
            _ = self.commit_own(vec![Op::Remove { path, what: Removal::Tree }]).await;
        }
    }

    /// Commits a step of the coordinator's own. It is refused as busy if it conflicts.
    async fn commit_own(self: &Arc<Self>, step: Step) -> Result<(), Refusal> {
        let mut _recalled = None;
        loop {
            let step = step.clone();
            let trying = self.change(move |this, draft| {
                let (pin, mut recall) = (this.pins.newest(), None);
                let mut transaction = this.begin_within(draft, coordinators_user(), &pin).beyond_limits();
                let must_wait = this.folder_leases.may_be_out().then_some(|written| {
                    recall = this.folder_leases.recall(written);
                    recall.is_some()
                });
                let committed = transaction.run(&step).and_then(|_| draft.commit_unless(&transaction, &[], must_wait));
                (committed, recall)
            });
            match trying.await? {
                (_, Some(recall)) => self.unless_deposed(_recalled.insert(recall).complete()).await?,
                (Err(error), _) if error.kind == ErrorKind::Conflict => return Err(Refusal::Busy(error.message)),
                (committed, _) => return Ok(committed?),
            }
        }
    }
}

fn names_in(query: &mut Transaction, folder: &FsPath, is_wanted: impl Fn(&Entry) -> bool) -> Vec<FsPath> {
    let (mut paths, mut after) = (Vec::new(), None);
    loop {
        let list = Op::List { path: folder.clone(), after, limit: PAGE_MAX, detail: Detail::Stats };
        let Some(Answer::Listing(page)) = query.run(&[list]).ok().and_then(|mut it| it.pop()) else { return paths };
        paths.extend(page.entries.iter().filter(|it| is_wanted(it)).filter_map(|it| folder.join(&it.name).ok()));
        after = page.entries.last().filter(|_| page.more).map(|last| last.name.clone());
        if after.is_none() {
            return paths;
        }
    }
}
