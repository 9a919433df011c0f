//! Changing the [registry]: admitting users, setting their groups, and revoking keys.
//!
//! A session keeps the rights with which it was opened, so that a replay gives the same answers. A change that takes
//! rights away therefore ends the sessions that have them, in the same batch, and no transaction commits with those
//! rights after it. A change that only adds groups ends nothing: renewals tell clients to move to a new session.
//!
//! A worker's shared session serves other users too. So it is not ended, but gets a [`Bar`] against the user.

use std::sync::Arc;

use pactfs_namespace::{Draft, ReadView};
use pactfs_types::accounts::{Account, AccountChange, Request, Response, Revocations, check_account_name};
use pactfs_types::coordinator::{Outcome, Refusal};
use pactfs_types::{Error, Identity, KeyGeneration, NodeName, Role, TxnId, User};

use crate::coordinator::Coordinator;
use crate::folder_leases::Rights;
use crate::registry;
use crate::rights::{check_group_count, require_admin, require_registry, rights_of};
use crate::sessions::{Bar, Session};

impl Coordinator {
    pub(super) async fn serve_accounts(
        self: &Arc<Self>,
        peer: &Identity,
        request: Request,
    ) -> Result<Response, Refusal> {
        if !matches!(request, Request::WhoAmI(_)) {
            require_admin(peer)?;
        }
        // What a restore has undone must be done again before anybody can write.
        let is_restoring = || pactfs_block_manager::unfinished_restore(ReadView::newest(&self.store)).is_some();
        if matches!(request, Request::ChangeUser { .. } | Request::RevokeNode(_)) && !is_restoring() {
            self.check_no_rollback()?;
        }
        let (response, aborted) = match request {
            Request::WhoAmI(delegation) => {
                self.leadership.confirm().await?;
                return Ok(Response::User(rights_of(ReadView::newest(&self.store), peer, delegation.as_ref())?));
            }
            Request::Users => {
                self.leadership.confirm().await?;
                return Ok(Response::Users(registry::accounts(ReadView::newest(&self.store))));
            }
            Request::ChangeUser { name, version, change } => {
                check_user(peer, &name, &change)?;
                let rights = Rights::OfUser(&name).hash();
                self.change_rights(rights, move |this, draft| this.change_user(draft, &name, version, change)).await??
            }
            Request::RevokeNode(name) => {
                self.change_rights(Rights::OfAll.hash(), move |this, draft| this.revoke_node(draft, name)).await??
            }
        };
        self.revocations.catch_up();
        aborted.into_iter().for_each(|txn| self.announce_end(txn, Outcome::Aborted));
        Ok(response)
    }

    pub(super) async fn record_revocations_of_rollback(self: &Arc<Self>) -> Result<(), Refusal> {
        match self.block_manager.rollback() {
            Some(_) => self.record_revocations(self.revocations.unrecorded()).await,
            None => Ok(()),
        }
    }

    /// A datanode may bring the proof long after a rollback was accepted, or one that nobody noticed.
    pub(crate) async fn record_lost_revocations(self: &Arc<Self>) -> Result<(), Refusal> {
        let lost = self.revocations.unrecorded();
        if lost.is_empty() {
            return Ok(());
        }
        self.check_no_rollback()?;
        self.record_revocations(lost).await
    }

    async fn record_revocations(self: &Arc<Self>, list: Revocations) -> Result<(), Refusal> {
        let recording = self.change_rights(Rights::OfAll.hash(), move |this, draft| {
            let generation = |name| registry::account(draft.view(), name).unwrap_or_default().generation;
            let names = Vec::from_iter(list.users.iter().filter(|(name, it)| generation(name) < **it).map(|it| it.0));
            tracing::info!(users = ?names, nodes = ?list.nodes.keys(), "repeating the revocations that datanodes remember");
            registry::revoke_all(draft, &list, this.leadership.reign());
            this.end_work_of(draft, |user| names.contains(&&user.name) && !user.superuser)
        });
        let aborted = recording.await?;
        self.revocations.catch_up();
        aborted.into_iter().for_each(|txn| self.announce_end(txn, Outcome::Aborted));
        Ok(())
    }

    fn change_user(
        &self,
        draft: &mut Draft,
        name: &str,
        version: u64,
        change: AccountChange,
    ) -> Result<(Response, Vec<TxnId>), Error> {
        require_registry(draft.view(), "the registry of users")?;
        let registered = registry::account(draft.view(), name);
        let before = registered.clone().unwrap_or_default();
        if before.version != version {
            return Ok((Response::Changed(None), Vec::new()));
        }
        let account = match change {
            AccountChange::Admit(groups) => Account { groups, is_revoked: false, version: version + 1, ..before },
            AccountChange::Revoke => {
                // The last may be from a history that was left, whose clock was ahead.
                let next = registry::next_generation(draft, self.leadership.reign());
                let generation =
                    next.max(KeyGeneration { number: before.generation.number.saturating_add(1), ..before.generation });
                Account { generation, is_revoked: true, version: version + 1, ..before }
            }
        };
        registry::put_account(draft, name, &account);
        let now = User { name: name.to_owned(), groups: account.groups.clone(), superuser: false };
        match registered {
            // The warrants of a revoked key have ended.
            _ if account.is_revoked => {}
            None => self.bar_tasks_of(draft, Bar::FirstRegistered, name),
            Some(Account { groups, is_revoked, .. }) => {
                if !is_revoked && !now.covers(&User { groups, ..now.clone() }) {
                    self.bar_tasks_of(draft, Bar::LeftGroup, name);
                }
            }
        }
        let aborted = self.end_work_of(draft, |user| {
            user.name == name && !user.superuser && (account.is_revoked || !now.covers(user))
        });
        Ok((Response::Changed(Some(account)), aborted))
    }

    fn revoke_node(&self, draft: &mut Draft, name: NodeName) -> Result<(Response, Vec<TxnId>), Error> {
        require_registry(draft.view(), "revocation in a running cluster")?;
        let namenodes = &self.leadership.namenodes().list().namenodes;
        let left = namenodes.iter().filter(|it| it.name != name && !registry::is_node_revoked(draft.view(), &it.name));
        if left.count() < 2 {
            return Err(Error::invalid(format!(
                "without {name} fewer than 2 namenodes would be left, and nothing could commit; add one first"
            )));
        }
        registry::revoke_node(draft, name, self.leadership.reign());
        let keys = [Role::Scheduler, Role::Worker, Role::Mount, Role::Gateway].map(|role| Identity::new(role, &name));
        let aborted = self.end_sessions(draft, |session| keys.iter().any(|key| session.was_opened_by(key)));
        Ok((Response::NodeRevoked, aborted))
    }

    /// Closes the workers' shared sessions to a user, if any job of theirs is running.
    fn bar_tasks_of(&self, draft: &mut Draft, bar: Bar, name: &str) {
        if draft.view().named_pins().any(|pin| pin.only_for.as_deref() == Some(name)) {
            self.sessions.all().iter().filter(|it| it.is_shared()).for_each(|it| it.bar(draft, bar, name));
        }
    }

    /// Ends these users' sessions, and their tasks' transactions in workers' shared sessions. Returns all that it aborts.
    fn end_work_of(&self, draft: &mut Draft, is_meant: impl Fn(&User) -> bool) -> Vec<TxnId> {
        let shared = self.sessions.all().into_iter().filter(|session| session.is_shared());
        let mut aborted = Vec::from_iter(shared.flat_map(|session| session.transactions_for(&is_meant)));
        aborted.retain(|&txn| self.end(draft, txn) == Some(Outcome::Aborted));
        aborted.extend(self.end_sessions(draft, |session| is_meant(&session.user)));
        aborted
    }

    /// Returns the transactions that end with them.
    pub(super) fn end_sessions(&self, draft: &mut Draft, is_meant: impl Fn(&Session) -> bool) -> Vec<TxnId> {
        let sessions = self.sessions.all().into_iter().filter(|session| is_meant(session));
        sessions.flat_map(|session| self.remove_session(draft, session.id)).collect()
    }
}

fn check_user(administrator: &Identity, name: &str, change: &AccountChange) -> Result<(), Error> {
    if name == administrator.name {
        return Err(Error::invalid(format!("{name} is the administrator's name, which cannot be a user's")));
    }
    if let AccountChange::Admit(groups) = change {
        check_group_count(groups)?;
        groups.iter().try_for_each(|group| check_account_name(group))?;
    }
    check_account_name(name)
}
