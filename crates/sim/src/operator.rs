//! What an administrator would ask.

use pactfs_client::Client;
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::keeper::{self, Fsck};

use crate::world::World;

pub async fn fsck(world: &World, operator: &Client) -> Result<Fsck, String> {
    let request = Request::Keeper(keeper::Request::Fsck { id: world.dice.roll() });
    loop {
        match operator.request(&request).await {
            Ok(Response::Keeper(keeper::Response::Fsck(found))) if found.finished => return Ok(found),
            Ok(_) => {}
            Err(error) => return Err(error.to_string()),
        }
    }
}

pub fn is_clean(found: &Fsck) -> bool {
    found.missing_blocks + found.corrupt_copies + found.under_replicated_blocks == 0
        && found.datanodes_unread.is_empty()
}
