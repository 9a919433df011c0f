//! Reconfiguration: adding and retiring namenodes, a [step](NamenodeList::step_towards) at a time.
//!
//! Each step is committed as a row before anyone goes by it, so all lists form one line. None is taken until every namenode
//! that stays has the last on its disk. All that is needed to go on is in the list, so any coordinator can.
//! A request quotes the version that it starts from, as in a compare-and-swap.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pactfs_namespace::ReadView;
use pactfs_types::config::NamenodeAddress;
use pactfs_types::coordinator::{Refusal, Request, Response};
use pactfs_types::namenodes::{NamenodeChange, NamenodeList};
use pactfs_types::{Error, Format, Identity, NodeName};

use crate::coordinator::Coordinator;
use crate::rights::require_admin;
use crate::{registry, txn_table};

const ANSWER_TIME_MAX: Duration = Duration::from_secs(2);

impl Coordinator {
    pub(super) async fn change_namenodes(
        self: &Arc<Self>,
        peer: &Identity,
        change: &NamenodeChange,
        mut expected_version: Option<u64>,
    ) -> Result<Response, Refusal> {
        require_admin(peer)?;
        if ReadView::newest(&self.store).format_in_force() < Some(Format(4)) {
            return Err(Error::before_finalize("changing the namenodes of a running cluster").into());
        }
        self.check_no_rollback()?;
        let known = self.leadership.namenodes();
        loop {
            known.adopt(self.change(|_, draft| txn_table::namenodes(draft.view())).await?);
            let list = known.list();
            let staying = self.staying(&list, change)?;
            if let Some(name) = self.first_without(&list, &staying).await {
                return Ok(Response::Waiting(format!(
                    "{name} has not said that it holds the same list of namenodes; it must be running, or be retired"
                )));
            }
            let Some(mut next) = list.step_towards(change) else { return Ok(Response::Done) };
            let members = self.leadership.members();
            if staying.iter().filter(|name| members.contains(name)).count() < 2 {
                return Ok(Response::Waiting(format!("2 of {staying:?} must be members first")));
            }
            if let Some(name) = members.into_iter().find(|name| next.get(*name).is_none()) {
                return Ok(Response::Waiting(format!(
                    "{name} has yet to leave the view, which takes a running arbiter"
                )));
            }
            if expected_version != Some(list.version) {
                return Ok(Response::Namenodes(NamenodeList::clone(&list)));
            }
            // A reign is at least the time at which it began, so no version is used twice even if every disk is rolled back.
            next.version = next.version.max(self.leadership.reign().0);
            expected_version = Some(next.version);
            self.change(move |this, draft| {
                if txn_table::namenodes(draft.view()).version <= list.version {
                    txn_table::set_namenodes(draft, &next);
                    for dropped in list.names().filter(|name| next.get(*name).is_none()) {
                        txn_table::note_retired(draft, dropped, this.host.wall_clock().as_millis() as u64);
                    }
                }
            })
            .await?;
        }
    }

    /// Those that may be members both before and after `change`, unless that must be refused.
    fn staying(&self, list: &NamenodeList, change: &NamenodeChange) -> Result<Vec<NodeName>, Error> {
        let changing = match change {
            NamenodeChange::Join(new) => self.check_newcomer(list, new).map(|()| std::slice::from_ref(&new.name))?,
            NamenodeChange::Retire(names) => names,
        };
        let staying =
            Vec::from_iter(list.names().filter(|name| !changing.contains(name) && !list.barred.contains(name)));
        if staying.len() < 2 {
            return Err(Error::invalid(
                "fewer than 2 namenodes would be left, and nothing could commit; add one first",
            ));
        }
        Ok(staying)
    }

    fn check_newcomer(&self, list: &NamenodeList, new: &NamenodeAddress) -> Result<(), Error> {
        let name = new.name;
        if let Some(other) = list.namenodes.iter().find(|it| *it != new && (it.name == name || it.addr == new.addr)) {
            return Err(Error::invalid(format!("the cluster already has {} at {}", other.name, other.addr)));
        }
        if self.config.replica.roster.arbiters.iter().any(|arbiter| arbiter.name == name)
            || registry::is_node_revoked(ReadView::newest(&self.store), &name)
        {
            return Err(Error::invalid(format!("{name} is an arbiter's name, or is revoked; choose another")));
        }
        Ok(())
    }

    /// One of `names` that cannot say that `list` is on its disk. Lists of version 0 come from files, and so may differ.
    async fn first_without(&self, list: &NamenodeList, names: &[NodeName]) -> Option<NodeName> {
        let addresses = self.leadership.namenodes().addresses();
        let has_it = async |name: &NodeName| {
            let Some(at) = addresses.iter().find(|it| it.name == *name) else { return false };
            let answer = self.reserve.namenodes.ask(at, &Request::StoredNamenodes, ANSWER_TIME_MAX).await;
            matches!(answer, Some(Response::Namenodes(theirs)) if theirs.version == list.version && theirs.names().eq(list.names()))
        };
        let answers = join_all(names.iter().map(has_it)).await;
        names.iter().zip(answers).find(|(_, has_it)| !has_it).map(|(name, _)| *name)
    }
}
