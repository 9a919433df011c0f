//! Making, listing and revoking [tokens], and the list of gateways that take them.
//!
//! A query shows its token each time. A session keeps the rights with which it was opened, so the batch that revokes a
//! token also ends its sessions, and upkeep ends those of a token that has expired.

use std::sync::Arc;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_namespace::{Draft, ReadView};
use pactfs_types::coordinator::{Outcome, Refusal};
use pactfs_types::op::NamedSnapshot;
use pactfs_types::tokens::{
    ANNOUNCE_EVERY_MS, Announcement, GatewayInfo, Request, Response, Scope, Token, TokenId, TokenInfo,
};
use pactfs_types::{Error, Format, Identity, NodeName, Role, TxnId};

use crate::coordinator::Coordinator;
use crate::registry;
use crate::rights::{may_not, rights_of};
use crate::sessions::Session;
use crate::tokens::{self, TokenRow};

/// The most rows that one user has. One that ended over [`ENDED_KEPT_MS`] ago gives way to a new one.
const TOKENS_MAX: usize = 1000;
const ENDED_KEPT_MS: u64 = 3600 * 1000;
const LASTS_MS_MAX: u64 = 366 * 24 * 3600 * 1000;
const URL_BYTES_MAX: usize = 512;
const GATEWAY_SILENCE_MAX: Duration = Duration::from_millis(5 * ANNOUNCE_EVERY_MS);

impl Coordinator {
    pub(super) async fn serve_tokens(self: &Arc<Self>, peer: &Identity, request: Request) -> Result<Response, Refusal> {
        match (peer.role, request) {
            (Role::User | Role::Admin, Request::Add { id, scope, lasts_ms }) => {
                Ok(Response::Token(Box::new(self.add_token(peer.clone(), id, scope, lasts_ms).await?)))
            }
            (Role::User | Role::Admin, Request::List) => self.list_tokens(peer.clone()).await.map(Response::Tokens),
            (Role::User | Role::Admin, Request::Revoke(id)) => {
                self.check_no_rollback()?;
                let peer = peer.clone();
                let aborted = self.change(move |this, draft| this.revoke_token(draft, &peer, id)).await??;
                aborted.into_iter().for_each(|txn| self.announce_end(txn, Outcome::Aborted));
                Ok(Response::Done)
            }
            (Role::Gateway, Request::Redeem(token)) => {
                self.check_witnessed()?;
                self.leadership.confirm_for_client().await?;
                Ok(Response::Token(Box::new(self.redeem(token)?.describe(token.id, &self.config.key))))
            }
            (Role::Gateway, Request::Announce(announcement)) => {
                // It ends up on users' terminals.
                if announcement.url.len() > URL_BYTES_MAX || !announcement.url.bytes().all(|it| it.is_ascii_graphic()) {
                    return Err(Error::invalid("a gateway's URL is too long, or is not printable").into());
                }
                self.gateways.lock().insert(peer.name.parse()?, (self.host.now(), announcement));
                Ok(Response::Done)
            }
            (Role::User | Role::Admin | Role::Scheduler, Request::Gateways) => Ok(Response::Gateways(self.gateways())),
            _ => Err(may_not(peer).into()),
        }
    }

    /// The row of a token that is good now. A refusal may rest on a stale store, so only a confirmed coordinator may give it.
    pub(crate) fn redeem(&self, token: Token) -> Result<TokenRow, Error> {
        let row = tokens::get(ReadView::newest(&self.store), token.id);
        let row = row.filter(|row| row.is_proved_by(token, &self.config.key)).ok_or_else(Error::unknown_token)?;
        self.check_token(&row).map(|()| row)
    }

    /// Checks that whoever uses a gateway's session has the S3 key that opened it. New secrets fail this too.
    ///
    /// The refusal is a revocation, so that a client does not take it to mean that an earlier copy of its commit failed.
    pub(super) fn check_shows_token(&self, session: &Session, shown: Option<Token>) -> Result<(), Error> {
        let Some(id) = session.token else { return Ok(()) };
        match shown.filter(|token| token.id == id).zip(tokens::get(ReadView::newest(&self.store), id)) {
            Some((token, row)) if row.is_proved_by(token, &self.config.key) => Ok(()),
            _ => Err(Error::revoked(&format!("session {}", session.id))),
        }
    }

    fn check_token(&self, row: &TokenRow) -> Result<(), Error> {
        let view = ReadView::newest(&self.store);
        // The list has what the nodes' files revoke, and the registry has the newest commits.
        let maker = self.revocations.check(&row.maker).and_then(|()| rights_of(view, &row.maker, None));
        maker.map_err(|_| Error::unknown_token())?;
        row.check_in_force(view, self.now_ms())
    }

    pub(crate) fn now_ms(&self) -> u64 {
        self.host.wall_clock().as_millis() as u64
    }

    async fn add_token(
        self: &Arc<Self>,
        maker: Identity,
        id: TokenId,
        scope: Scope,
        lasts_ms: u64,
    ) -> Result<TokenInfo, Refusal> {
        self.check_no_rollback()?;
        if ReadView::newest(&self.store).format_in_force() < Some(Format(8)) {
            self.leadership.confirm_for_client().await?;
            return Err(Error::before_finalize("S3 keys and links").into());
        } else if !(1..=LASTS_MS_MAX).contains(&lasts_ms) {
            return Err(Error::invalid("a key or a link lasts for some time, and at most for a year").into());
        } else if scope.depth() == 0 {
            return Err(Error::invalid("the top folder cannot be shared; give a folder in it").into());
        }
        if scope == Scope::S3 {
            self.make_uploads_folder(&maker).await?;
        }
        let adding = self.change(move |this, draft| {
            rights_of(draft.view(), &maker, None)?;
            match tokens::get(draft.view(), id) {
                Some(row)
                    if row.maker.name == maker.name
                        && row.scope == scope
                        && !row.is_revoked
                        && row.is_of_key(id, &this.config.key) =>
                {
                    Ok(row)
                }
                Some(_) => Err(Error::exists(format!("the id {id} has been used; try again"))),
                None => this.make_token(draft, maker, id, scope, lasts_ms),
            }
        });
        Ok(adding.await??.describe(id, &self.config.key))
    }

    fn make_token(
        &self,
        draft: &mut Draft,
        maker: Identity,
        id: TokenId,
        scope: Scope,
        lasts_ms: u64,
    ) -> Result<TokenRow, Error> {
        let (created_ms, rows) = (self.now_ms(), tokens::made_by(draft.view(), &maker.name));
        // A row goes only to make room, since by a clock that is far ahead all of them have ended.
        if rows.len() >= TOKENS_MAX {
            let ended = rows.iter().filter(|(_, row)| row.expires_ms + ENDED_KEPT_MS < created_ms);
            let Some((id, row)) = ended.min_by_key(|(_, row)| (!row.is_revoked, row.expires_ms)) else {
                return Err(Error::no_space(format!(
                    "{} has {TOKENS_MAX} S3 keys and links, the most allowed; revoke some, and wait for an hour",
                    maker.name
                )));
            };
            tokens::remove(draft, *id, row);
        }
        let generation = pactfs_block_manager::settled_generation(draft.view()).ok_or_else(Error::unknown_token)?;
        let mut row = TokenRow {
            maker,
            scope,
            created_ms,
            expires_ms: created_ms + lasts_ms,
            is_revoked: false,
            generation,
            seal: None,
        }
        .sealed(id, &self.config.key);
        if matches!(row.scope, Scope::Link { pinned_at: Some(_), .. }) {
            let missing =
                || Error::not_found(format!("there is no snapshot {} to pin the link to", id.snapshot_name()));
            let snapshot = snapshot_of(draft.view(), id, &row).ok_or_else(missing)?;
            let snapshot_ends_ms = snapshot.expires_ms.unwrap_or(u64::MAX);
            if lasts_ms > snapshot_ends_ms.saturating_sub(snapshot.created_ms) {
                return Err(Error::invalid("a pinned link lasts at most for 7 days, as its snapshot does"));
            }
            row.expires_ms = row.expires_ms.min(snapshot_ends_ms);
            draft.shorten_snapshot(snapshot, row.expires_ms);
        }
        tokens::put(draft, id, &row);
        Ok(row)
    }

    async fn list_tokens(self: &Arc<Self>, peer: Identity) -> Result<Vec<TokenInfo>, Refusal> {
        self.check_witnessed()?;
        self.leadership.confirm_for_client().await?;
        let user = rights_of(ReadView::newest(&self.store), &peer, None)?;
        let (this, _admitted) = (self.clone(), self.sessions.admit_long_request(&user).await);
        let listing = self.host.blocking(move || {
            let view = ReadView::newest(&this.store);
            let rows = if user.superuser { tokens::all(view) } else { tokens::made_by(view, &user.name) };
            let good = rows
                .into_iter()
                .filter(|(id, row)| row.is_of_key(*id, &this.config.key) && this.check_token(row).is_ok());
            good.map(|(id, row)| TokenInfo { secret: None, ..row.describe(id, &this.config.key) }).collect()
        });
        Ok(listing.await)
    }

    /// Returns the transactions that end with it.
    fn revoke_token(&self, draft: &mut Draft, peer: &Identity, id: TokenId) -> Result<Vec<TxnId>, Error> {
        let user = rights_of(draft.view(), peer, None)?;
        let row = tokens::get(draft.view(), id).filter(|row| user.superuser || row.maker.name == user.name);
        let row = row.ok_or_else(|| Error::not_found(format!("{} has no key or link with the id {id}", user.name)))?;
        if let Some(snapshot) = snapshot_of(draft.view(), id, &row) {
            draft.expire_snapshot(snapshot);
        }
        tokens::put(draft, id, &TokenRow { is_revoked: true, expires_ms: row.expires_ms.min(self.now_ms()), ..row });
        Ok(self.end_sessions(draft, |session| session.token == Some(id)))
    }

    pub(crate) async fn end_sessions_of_expired_tokens(self: &Arc<Self>) {
        let is_good =
            |id| tokens::get(ReadView::newest(&self.store), id).is_some_and(|it| self.check_token(&it).is_ok());
        for session in self.sessions.all().into_iter().filter(|it| it.token.is_some_and(|id| !is_good(id))) {
            _ = self.clone().end_session(session.id).await;
        }
    }

    fn gateways(&self) -> Vec<GatewayInfo> {
        let (view, now, mut gateways) = (ReadView::newest(&self.store), self.host.now(), self.gateways.lock());
        gateways.retain(|name, _| !registry::is_node_revoked(view, name));
        let describe = |(&name, (heard, announcement)): (&NodeName, &(Instant, Announcement))| GatewayInfo {
            name,
            live: now < *heard + GATEWAY_SILENCE_MAX,
            announcement: announcement.clone(),
        };
        gateways.iter().map(describe).collect()
    }
}

/// A pinned link's snapshot, unless that has been deleted. Anybody may have made another of the same name since.
pub(super) fn snapshot_of(view: ReadView, id: TokenId, row: &TokenRow) -> Option<NamedSnapshot> {
    let Scope::Link { pinned_at: Some(position), .. } = row.scope else { return None };
    view.named_pin(&id.snapshot_name()).filter(|it| it.position == position && it.owner == row.maker.name)
}
