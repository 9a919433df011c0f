//! Fencing a copy of many transactions against the loss of its earlier ones.
//!
//! A command may wait through a restore of the metadata, or a rollback. That undoes commits which were confirmed, so a draft
//! may then lack what the command remembers having put there.

use pactfs_client::Client;
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::{Error, Result};

#[derive(Clone)]
pub struct History {
    client: Client,
    generation: Option<u32>,
}

impl History {
    /// Call this before the first look at the destination.
    pub async fn of(client: &Client) -> Result<Self> {
        match client.request(&Request::Generation).await? {
            Response::Generation(generation) => Ok(Self { client: client.clone(), generation }),
            _ => Err(Error::invalid("the coordinator's answer makes no sense")),
        }
    }

    /// Fails if commits may have been undone since. Call this within the transaction that relies on them, after its first request.
    pub async fn check_unbroken(&self) -> Result<()> {
        if Self::of(&self.client).await?.generation == self.generation {
            return Ok(());
        }
        Err(Error::invalid(
            "the cluster was restored or rolled back meanwhile, and may have lost part of this copy; run this again to go on",
        ))
    }
}
