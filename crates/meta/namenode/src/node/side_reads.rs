//! Follower reads, which we call *side reads*: any member can tell a reader where a file's bytes are, to spare the
//! coordinator.
//!
//! Only the coordinator knows which snapshots are pinned, so a member cannot be sure that the versions of this snapshot
//! are all still there. But garbage collection only ever makes a row go missing, and a row that is found is the right
//! one. So a member gives only answers that do not rest on a row's absence: every name on the path was found, and
//! extents cover every byte. Holes, the end of the file and all errors are left to the coordinator.
//!
//! The same holds for a file's map. An extent that is missing from its layout is only not read by the map, and there is no
//! bitmap unless every patch has been found.
//!
//! A job's pinned input is different, since that pin is a row. For as long as a member has the row, it has all the
//! versions too, and so it can tell of holes and of the end of the file as well.

use std::sync::Arc;

use pactfs_namespace::{ReadView, Snapshot, Transaction};
use pactfs_types::coordinator::{Grant, ReadGrant, Refusal, Response, SideRead};
use pactfs_types::delegation::Delegation;
use pactfs_types::file_pins::PinClaim;
use pactfs_types::op::{Answer, FileMap, Located, Op};
use pactfs_types::ticket::Bearer;
use pactfs_types::{Error, Identity, User};

use super::NamenodeState;
use crate::auditor::Requester;
use crate::rights::{check_keeps_rights, check_still_acts_for, rights_of};
use crate::txn_table;

/// Where the bytes are, and the file's map if that was wanted.
type Found = (Located, Option<Box<FileMap>>);

impl NamenodeState {
    pub(crate) fn side_read(&self, peer: &Identity, request: &SideRead) -> Result<Response, Refusal> {
        let bearer = Bearer::of(peer);
        let forged = || Error::denied("that grant or ticket is forged, or is somebody else's");
        let ticket = self.ticket_key.verify(&request.ticket).filter(|it| it.bearer == bearer).ok_or_else(forged)?;
        if !self.replica.is_member() {
            return Err(Refusal::Busy(format!("{} is not a member", self.name)));
        }
        let key = &self.config.key;
        let found = match &request.grant {
            ReadGrant::Transaction(it) => {
                self.locate_for_transaction(peer, key.verify(it).ok_or_else(forged)?, request)?
            }
            ReadGrant::File(pin) => self.locate_for_open_file(peer, key.verify(pin).ok_or_else(forged)?, request),
            ReadGrant::Job => self.locate_for_job(peer, request),
        };
        let Some((mut located, map)) = found else { return Ok(Response::Located(None)) };
        located.sign_tickets(&self.ticket_key, bearer, ticket.validity);
        let Some(mut map) = map else { return Ok(Response::Located(Some(located))) };
        map.sign(&self.ticket_key, bearer, ticket.validity);
        Ok(Response::Mapped(Box::new((located, *map))))
    }

    fn locate_for_transaction(
        &self,
        peer: &Identity,
        grant: &Grant,
        request: &SideRead,
    ) -> Result<Option<Found>, Error> {
        // Only the coordinator is sure to have the newest permissions. And until the snapshot's batch is applied, a version
        // that it superseded would still look current.
        if grant.rechecks_rights || self.store.applied() < grant.snapshot {
            return Ok(None);
        }
        let (view, warrant) = (ReadView::newest(&self.store), request.warrant.as_ref());
        let Some(session) = txn_table::session_if_open(view, grant.txn) else { return Ok(None) };
        if session.opener != Bearer::of(peer) {
            return Err(Error::denied(format!("transaction {} is somebody else's", grant.txn)));
        }
        let user = grant.user.clone().unwrap_or_else(|| Arc::new(session.user));
        let has_lost_rights = grant.user.is_some()
            && warrant.is_some_and(|warrant| check_keeps_rights(view, &warrant.submitter, &user).is_err());
        if has_lost_rights || check_still_acts_for(view, peer, &user, warrant).is_err() {
            return Ok(None);
        }
        let is_sure = |located: &Located| located.is_solid(request.length);
        Ok(self.locate(
            Requester::within(peer, grant.txn),
            user,
            Snapshot::new(self.store.clone(), grant.snapshot),
            request,
            is_sure,
        ))
    }

    fn locate_for_open_file(&self, peer: &Identity, pin: &PinClaim, request: &SideRead) -> Option<Found> {
        let view = ReadView::newest(&self.store);
        let session = txn_table::open_session(view, pin.session).filter(|it| it.opener == Bearer::of(peer))?;
        check_still_acts_for(view, peer, &session.user, request.warrant.as_ref()).ok()?;
        let snapshot = Snapshot::of_file(self.store.clone(), pin.position, pin.file);
        let (requester, is_applied) =
            (Requester { peer, txn: None, snapshot: None }, self.store.applied() >= pin.position);
        self.locate(requester, Arc::new(session.user), snapshot, request, |it| {
            is_applied && it.is_solid(request.length)
        })
    }

    fn locate_for_job(&self, peer: &Identity, request: &SideRead) -> Option<Found> {
        let (view, warrant) = (|| ReadView::newest(&self.store), request.warrant.as_ref()?);
        let user = rights_of(view(), peer, Some(&Delegation::Job(warrant.clone()))).ok()?;
        // A job's pin gives its submitter the rights of that time, so the newest permissions do not matter.
        let pin =
            view().named_pin(&warrant.pin).filter(|it| it.only_for.is_some() && it.check_open_to(&user).is_ok())?;
        // Asked after the read, since the pin may have been deleted or narrowed during it.
        let is_sure = |located: &Located| {
            let is_kept = view().kept_files(&warrant.pin).is_none_or(|files| files.contains(located.version.inode));
            is_kept && view().named_pin(&warrant.pin).is_some_and(|still| still.position == pin.position)
        };
        let requester = Requester { peer, txn: None, snapshot: Some(&warrant.pin) };
        self.locate(requester, Arc::new(user), Snapshot::new(self.store.clone(), pin.position), request, is_sure)
    }

    fn locate(
        &self,
        requester: Requester<'_>,
        user: Arc<User>,
        snapshot: Arc<Snapshot>,
        request: &SideRead,
        is_sure: impl FnOnce(&Located) -> bool,
    ) -> Option<Found> {
        let mut query = Transaction::for_query(user, snapshot).with_handle_key(self.config.key.clone());
        let locate = Op::Locate { path: request.path.clone(), offset: request.offset, length: request.length };
        let Some(Answer::Located(located)) = query.run(&[locate]).ok()?.pop() else { return None };
        is_sure(&located).then_some(())?;
        self.auditor.note_steps(requester, &mut query);
        let wanted = request.map.filter(|_| matches!(request.grant, ReadGrant::Transaction(_)));
        let answer = wanted.and_then(|wanted| query.run(&[Op::Map { path: request.path.clone(), wanted }]).ok()?.pop());
        Some((located, if let Some(Answer::Map(map)) = answer { map } else { None }))
    }
}
