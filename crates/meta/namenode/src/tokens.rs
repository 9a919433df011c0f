//! The rows of [tokens](pactfs_types::tokens), and what makes one good.
//!
//! A token's proof is a MAC of its row, so the store and its backups hold no secret, and a new master key ends all tokens.
//! So does a restore or an accepted rollback, since either may have undone a revocation.

use std::collections::BTreeMap;

use pactfs_host::Instant;
use pactfs_namespace::{Draft, Key, ReadView, Table};
use pactfs_types::format::Since;
use pactfs_types::ticket::{self, Claim};
use pactfs_types::tokens::{Announcement, Scope, Token, TokenId, TokenInfo};
use pactfs_types::{Error, Identity, NodeName};
use serde::{Deserialize, Serialize};

/// These continue the tags of the [registry's](crate::registry) rows in [`Table::Account`]. (id): the token. Since format 8.
const TOKEN_TAG: u8 = 3;
/// (its maker's name and a slash, id): the id. Since format 8.
const MAKER_TAG: u8 = 4;

/// What each gateway has last announced to this coordinator, and when.
pub(crate) type Gateways = parking_lot::Mutex<BTreeMap<NodeName, (Instant, Announcement)>>;

/// Since format 8.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TokenRow {
    /// The key that made it. Revoking that ends it.
    pub maker: Identity,
    pub scope: Scope,
    pub created_ms: u64,
    /// Once it has been revoked, this is when.
    pub expires_ms: u64,
    /// Its row stays for a while, so that a late copy of the request that made it does not make it again.
    pub is_revoked: bool,
    /// The [generation of the history](pactfs_block_manager::settled_generation) in which it was made.
    pub generation: u32,
    /// A MAC by which the master key that it was made under can be known. It gives no right.
    #[serde(with = "Since::<9>")]
    pub seal: Option<[u8; 16]>,
}

#[derive(Serialize)]
struct TokenClaim<'a> {
    purpose: &'static str,
    id: TokenId,
    user: &'a str,
    created_ms: u64,
}

impl Claim for TokenClaim<'_> {
    const KIND: &'static str = "token";
}

impl TokenRow {
    fn mac(&self, id: TokenId, purpose: &'static str, key: &ticket::Key) -> [u8; 16] {
        key.sign(TokenClaim { purpose, id, user: &self.maker.name, created_ms: self.created_ms }).mac
    }

    pub fn sealed(self, id: TokenId, key: &ticket::Key) -> Self {
        Self { seal: Some(self.mac(id, "seal", key)), ..self }
    }

    /// Under another key it must not be described, which would give it a new proof. An unsealed row cannot tell.
    pub fn is_of_key(&self, id: TokenId, key: &ticket::Key) -> bool {
        self.seal.is_none_or(|seal| seal == self.mac(id, "seal", key))
    }

    pub fn is_proved_by(&self, token: Token, key: &ticket::Key) -> bool {
        // One comparison of two integers, so the time taken does not tell how many bytes matched.
        u128::from_le_bytes(self.mac(token.id, "proof", key)) == u128::from_le_bytes(token.proof)
    }

    pub fn check_in_force(&self, view: ReadView, now_ms: u64) -> Result<(), Error> {
        if self.is_revoked || pactfs_block_manager::settled_generation(view) != Some(self.generation) {
            Err(Error::unknown_token())
        } else if now_ms >= self.expires_ms {
            Err(Error::expired_token())
        } else {
            Ok(())
        }
    }

    pub fn describe(self, id: TokenId, key: &ticket::Key) -> TokenInfo {
        let token = Token { id, proof: self.mac(id, "proof", key) };
        let secret =
            (self.scope == Scope::S3).then(|| format!("{:032x}", u128::from_le_bytes(self.mac(id, "s3", key))));
        let Self { maker, scope, created_ms, expires_ms, .. } = self;
        TokenInfo { token, user: maker.name, scope, created_ms, expires_ms, secret }
    }
}

fn token_key(id: TokenId) -> Key {
    Key::new(Table::Account).with(TOKEN_TAG).with(id.0)
}

fn maker_key(name: &str) -> Key {
    Key::new(Table::Account).with(MAKER_TAG).with_name(&format!("{name}/"))
}

pub(crate) fn get(view: ReadView, id: TokenId) -> Option<TokenRow> {
    view.get(&token_key(id))
}

pub(crate) fn all(view: ReadView) -> Vec<(TokenId, TokenRow)> {
    let rows = view.scan(Key::new(Table::Account).with(TOKEN_TAG).all());
    rows.map(|(key, row)| (TokenId(key.parts().skip::<u8>().take()), row)).collect()
}

pub(crate) fn made_by(view: ReadView, name: &str) -> Vec<(TokenId, TokenRow)> {
    view.scan(maker_key(name).all()).filter_map(|(_, id)| Some((id, get(view, id)?))).collect()
}

pub(crate) fn put(draft: &mut Draft, id: TokenId, row: &TokenRow) {
    draft.set_in_force(token_key(id), row);
    draft.set(maker_key(&row.maker.name).with(id.0), &id);
}

pub(crate) fn remove(draft: &mut Draft, id: TokenId, row: &TokenRow) {
    draft.remove(token_key(id));
    draft.remove(maker_key(&row.maker.name).with(id.0));
}
