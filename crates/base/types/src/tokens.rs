//! Bearer tokens, with which a gateway acts for a user: S3 keys, and links for people who have no account.
//!
//! A gateway's own key gives no rights over files. It shows the token that a request has brought, and gets no more than
//! that token's maker has put in it. The namenodes store no secret for a token: they sign its row with their master key.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::op::SYSTEM_FOLDER;
use crate::{Error, FsPath, NodeName, Position, Result};

/// Begins the name of a pinned link's snapshot. It expires as a user's does, whoever made it.
pub const LINK_SNAPSHOT_PREFIX: &str = ".link-";
/// In the system folder: a folder for each user with an S3 key, and in that one for each unfinished multipart upload.
pub const UPLOADS_FOLDER: &str = "uploads";
/// An upload is removed once no part has been added to it for this long.
pub const UPLOAD_IDLE_MS_MAX: u64 = 7 * 24 * 3600 * 1000;
/// How often a gateway tells the coordinator that it runs.
pub const ANNOUNCE_EVERY_MS: u64 = 1000;

const UNKNOWN: &str = "there is no such key or link, or it has been revoked";
const EXPIRED: &str = "this key or link has expired";

/// Names a token, and gives no rights. Since format 8.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TokenId(pub u64);

/// An S3 access key, or the secret part of a link's URL. As text it begins with its id. Since format 8.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Token {
    pub id: TokenId,
    pub proof: [u8; 16],
}

/// What a token allows. Since format 8.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    /// What the S3 API does, with its maker's rights.
    S3,
    /// Reading one file or one tree, as far as its maker may.
    Link {
        path: FsPath,
        is_folder: bool,
        /// The position of [its snapshot](TokenId::snapshot_name), if it shows that rather than the present.
        pinned_at: Option<Position>,
    },
}

/// Since format 8.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TokenInfo {
    pub token: Token,
    pub user: String,
    pub scope: Scope,
    pub created_ms: u64,
    pub expires_ms: u64,
    /// An S3 key's secret key. A list leaves it out.
    pub secret: Option<String>,
}

/// Since format 8.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// The caller draws the id at random, so a repeat makes no second token. Answered by `Token`.
    Add { id: TokenId, scope: Scope, lasts_ms: u64 },
    /// Answered by `Tokens`: the caller's own that are good, or for an administrator everybody's.
    List,
    /// For its maker or an administrator. Answered by `Done`.
    Revoke(TokenId),
    /// From a gateway. Answered by `Token`.
    Redeem(Token),
    /// From a gateway. Answered by `Done`.
    Announce(Announcement),
    /// Answered by `Gateways`.
    Gateways,
}

/// Since format 8.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    Done,
    Token(Box<TokenInfo>),
    Tokens(Vec<TokenInfo>),
    Gateways(Vec<GatewayInfo>),
}

/// The counts are of all that it has served since it started. Since format 8.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Announcement {
    pub url: String,
    pub requests: u64,
    /// Those that it answered with a status of 500 or above.
    pub failures: u64,
    pub bytes_in: u64,
    pub bytes_out: u64,
}

/// A gateway that this coordinator has heard from. Since format 8.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GatewayInfo {
    pub name: NodeName,
    pub live: bool,
    pub announcement: Announcement,
}

pub fn uploads_folder() -> FsPath {
    format!("/{SYSTEM_FOLDER}/{UPLOADS_FOLDER}").parse().expect("it is a valid path")
}

impl Scope {
    /// How many names of a path are [confined](crate::op::Op::Confine): a bucket's, or all of a link's own.
    pub fn depth(&self) -> u16 {
        match self {
            Self::S3 => 1,
            Self::Link { path, .. } => path.names().count() as u16,
        }
    }
}

impl TokenId {
    pub fn snapshot_name(self) -> String {
        format!("{LINK_SNAPSHOT_PREFIX}{self}")
    }
}

impl Error {
    /// It says the same of a token that never existed, so that guessing teaches nothing.
    pub fn unknown_token() -> Self {
        Self::denied(UNKNOWN)
    }

    pub fn is_unknown_token(&self) -> bool {
        self.message == UNKNOWN
    }

    pub fn expired_token() -> Self {
        Self::denied(EXPIRED)
    }

    pub fn is_expired_token(&self) -> bool {
        self.message == EXPIRED
    }
}

impl fmt::Display for TokenId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for TokenId {
    type Err = Error;

    /// It takes a whole token too.
    fn from_str(text: &str) -> Result<Self> {
        let mut id = [0; 8];
        match hex::decode_to_slice(text, &mut id) {
            Ok(()) => Ok(Self(u64::from_be_bytes(id))),
            Err(_) => {
                text.parse().map(|token: Token| token.id).map_err(|_| Error::invalid("an id has 16 hexadecimal digits"))
            }
        }
    }
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.id, hex::encode(self.proof))
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Token({}..)", self.id)
    }
}

impl FromStr for Token {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (mut id, mut proof) = ([0; 8], [0; 16]);
        let (first, rest) = text.as_bytes().split_at_checked(2 * id.len()).ok_or_else(Error::unknown_token)?;
        let decoded = hex::decode_to_slice(first, &mut id).and(hex::decode_to_slice(rest, &mut proof));
        decoded.map(|()| Self { id: TokenId(u64::from_be_bytes(id)), proof }).map_err(|_| Error::unknown_token())
    }
}
