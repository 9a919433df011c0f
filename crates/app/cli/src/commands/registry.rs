//! Reading and changing the cluster's registry of users.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use pactfs_client::Client;
use pactfs_types::accounts::{self, Account, AccountChange};
use pactfs_types::coordinator::{Request, Response};

use crate::output;

pub const UNEXPECTED: &str = "the coordinator gave an answer of the wrong kind";

/// Gives the new account, or `None` if it is no longer as it was `seen`.
pub async fn try_change(
    client: &Client,
    name: &str,
    seen: Option<&Account>,
    change: AccountChange,
) -> Result<Option<Account>> {
    let request =
        accounts::Request::ChangeUser { name: name.to_owned(), version: seen.map_or(0, |it| it.version), change };
    let accounts::Response::Changed(account) = ask(client, request).await? else { bail!(UNEXPECTED) };
    Ok(account)
}

pub async fn users(client: &Client) -> Result<BTreeMap<String, Account>> {
    let accounts::Response::Users(users) = ask(client, accounts::Request::Users).await? else { bail!(UNEXPECTED) };
    Ok(users)
}

pub async fn ask(client: &Client, request: accounts::Request) -> Result<accounts::Response> {
    let Response::Accounts(response) = client.request(&Request::Accounts(request)).await? else { bail!(UNEXPECTED) };
    Ok(response)
}

pub fn describe_groups(groups: &[String]) -> String {
    if groups.is_empty() { "no groups".to_owned() } else { output::list(groups) }
}
