//! `user`, and `node revoke`: issuing and revoking keys, and setting groups, in a running cluster's registry.

use std::collections::BTreeMap;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, bail, ensure};
use clap::Subcommand;
use pactfs_client::{Client, ClientConfig};
use pactfs_types::accounts::{self, Account, AccountChange};
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::{Error, Identity, NodeName, Role};
use serde_json::{Value, json};
use pactfs_cluster::{Blueprint, check_replaceable, lock, write_private, write_toml};

use crate::context::Context;
use crate::context::Threads::One;
use crate::output;

const UNEXPECTED: &str = "the coordinator gave an answer of the wrong kind";

/// Give people access, or take it away
#[derive(Subcommand)]
#[command(after_help = "Example:\n  pactfs user add ada --group genomics --out ada.toml")]
#[command(defer = true)]
pub enum UserCommand {
    /// Write the file with which someone reaches this cluster. It takes the administrator's own
    #[command(after_help = "\
Example:
  pactfs user add ada --group genomics --out ada.toml

A user who exists gets another file, and the old ones stay good. To replace a key, revoke the user first.")]
    Add {
        name: String,
        /// A group to be in. New files get the first [default: those that the user is in]
        #[arg(long = "group", value_name = "G", value_delimiter = ',')]
        groups: Vec<String>,
        /// A new file, or one that this command wrote for this cluster
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Shut out every key that someone has been given. Nodes refuse them once they restart
    #[command(after_help = "Example:\n  pactfs user revoke --dir keys ada")]
    Revoke {
        /// The folder that `init` or `cluster up` wrote
        #[arg(long)]
        dir: PathBuf,
        name: String,
    },
    /// List the users, with their groups and whether they are revoked
    #[command(after_help = "Example:\n  pactfs user list")]
    List,
    /// Replace a user's groups. Their key stays the same
    #[command(after_help = "\
Example:
  pactfs user set ada --group genomics --group imaging

If the user leaves a group, their open transactions are aborted and their running tasks start again.")]
    Set {
        name: String,
        /// A group to be in. New files get the first
        #[arg(long = "group", value_name = "G", value_delimiter = ',', required_unless_present = "no_groups")]
        groups: Vec<String>,
        /// Take the user out of every group
        #[arg(long, conflicts_with = "groups")]
        no_groups: bool,
    },
    /// Refuse all of a user's keys from now on, abort their transactions and fail their jobs. Their files stay
    #[command(after_help = "Example:\n  pactfs user revoke ada")]
    Revoke {
        name: String,
        /// Revoke a name that the cluster does not list, as when a restore has undone adding it
        #[arg(long)]
        force: bool,
    },
    /// Write your own credentials as the PEM files that Prometheus and curl take
    #[command(after_help = "Example:\n  pactfs user pem --cluster prometheus.toml --dir /etc/prometheus/pactfs")]
    Pem {
        /// The folder to write them into
        #[arg(long)]
        dir: PathBuf,
    },
}

impl UserCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
<<<<<<< aside
            Self::Add { name, groups, out } => {
                context.with_client(One, async |client| add(context, client, &name, groups, &out).await)
            }
            Self::List => context.with_client(One, async |client| list(context, client).await),
            Self::Set { name, groups, .. } => {
                context.with_client(One, async |client| set(context, client, &name, groups).await)
            }
            Self::Revoke { name, force } => {
                context.with_client(One, async |client| revoke(context, client, &name, force).await)
            }
            Self::Pem { dir } => write_pem(context, &dir),
||||||| base
            Self::Add { name, groups, out } => Self::add(context, name, groups, out),
            Self::Pem { dir } => Self::write_pem(context, &dir),
=======
            Self::Add { name, groups, out } => Self::add(context, name, groups, out),
            Self::Revoke { dir, name } => {
                let _lock = lock(&dir)?;
                let mut blueprint = Blueprint::load(&dir)?;
                blueprint.revoke_user(&name)?;
                blueprint.save(&dir)?;
                context.announce(&json!({"name": name}), || not_yet_obeyed(&name, "the namenodes"))
            }
            Self::Pem { dir } => Self::write_pem(context, &dir),
>>>>>>> fixes
        }
    }
}

<<<<<<< aside
async fn add(context: &Context, client: &Client, name: &str, groups: Vec<String>, out: &Path) -> Result<()> {
    let ClientConfig { roster, authority, .. } = context.config()?;
    let authority = authority.context("only an administrator may add users; use the cluster's own client.toml")?;
    let holds_authority = ClientConfig::load(out).is_ok_and(|existing| existing.authority.is_some());
    ensure!(!holds_authority, "{} is an administrator's file; give --out another name", out.display());
    let account = change(client, name, |account| {
        // A revoked name may be going to someone else.
        let kept = account.filter(|account| groups.is_empty() && !account.is_revoked);
        Ok(AccountChange::Admit(kept.map_or(&groups, |account| &account.groups).clone()))
    })
    .await?;
    let identity = Identity { generation: account.generation, ..Identity::new(Role::User, name) };
    ClientConfig { roster, credentials: authority.issue(&identity)?, authority: None }.save(out)?;
    context.report(&json!({"name": name, "groups": account.groups, "file": out}), || {
        format!("Give {} to {name} (in {}), who sets PACTFS_CLUSTER to it", out.display(), groups_of(&account))
    })
}
||||||| base
    fn add(context: &Context, name: String, groups: Vec<String>, out: PathBuf) -> Result<()> {
        let ClientConfig { roster, authority, credentials } = context.config()?;
        let authority = authority.context("only an administrator may add users; use the cluster's own client.toml")?;
        ensure!(
            name != credentials.identity()?.name,
            "{name} would own the administrator's files; choose another name"
        );
        let holds_authority = ClientConfig::load(&out).is_ok_and(|existing| existing.authority.is_some());
        ensure!(!holds_authority, "{} is an administrator's file; give --out another name", out.display());
        let identity = Identity { role: Role::User, name, groups };
        ClientConfig { roster, credentials: authority.issue(&identity)?, authority: None }.save(&out)?;
        let Identity { name, groups, .. } = &identity;
        context.report(&json!({"name": name, "groups": groups, "file": out}), || {
            let groups = if groups.is_empty() { String::new() } else { format!(" (in {})", output::list(groups)) };
            format!("Give {} to {name}{groups}, who sets PACTFS_CLUSTER to it", out.display())
        })
    }
=======
    fn add(context: &Context, name: String, groups: Vec<String>, out: PathBuf) -> Result<()> {
        let ClientConfig { roster, authority, credentials } = context.config()?;
        let authority = authority.context("only an administrator may add users; use the cluster's own client.toml")?;
        ensure!(
            name != credentials.identity()?.name,
            "{name} would own the administrator's files; choose another name"
        );
        let is_a_users = |old: ClientConfig| {
            old.authority.is_none()
                && old.credentials.cluster_id() == authority.cluster_id()
                && old.credentials.identity().is_ok_and(|identity| identity.role == Role::User)
        };
        check_replaceable(&out, |_| ClientConfig::load(&out).is_ok_and(is_a_users))?;
        let identity = Identity { role: Role::User, name, groups };
        write_toml(&out, &ClientConfig { roster, credentials: authority.issue(&identity)?, authority: None })?;
        let Identity { name, groups, .. } = &identity;
        context.announce(&json!({"name": name, "groups": groups, "file": out}), || {
            let groups = if groups.is_empty() { String::new() } else { format!(" (in {})", output::list(groups)) };
            format!("Give {} to {name}{groups}, who sets PACTFS_CLUSTER to it", out.display())
        })
    }
>>>>>>> fixes

async fn list(context: &Context, client: &Client) -> Result<()> {
    let users = users(client).await?;
    context.report(&Vec::from_iter(users.iter().map(|(name, account)| describe(name, account))), || {
        let row = |(name, account): (&String, &Account)| {
            [name.clone(), (if account.is_revoked { "revoked" } else { "good" }).to_owned(), account.groups.join(",")]
        };
        output::table(std::iter::once(["USER", "KEY", "GROUPS"].map(String::from)).chain(users.iter().map(row)))
    })
}

async fn set(context: &Context, client: &Client, name: &str, groups: Vec<String>) -> Result<()> {
    let account = change(client, name, |account| match account.ok_or_else(|| no_such_user(name))? {
        account if account.is_revoked => {
            bail!("{name} is revoked; `pactfs user add` issues a new key, and sets groups")
        }
        _ => Ok(AccountChange::Admit(groups.clone())),
    })
    .await?;
    context.report(&describe(name, &account), || format!("{name} is now in {}", groups_of(&account)))
}

async fn revoke(context: &Context, client: &Client, name: &str, force: bool) -> Result<()> {
    let account = change(client, name, |account| {
        let hint = "If a restore has undone adding them, give --force";
        let unknown = || Error::not_found(format!("{}. {hint}", no_such_user(name).message));
        Ok((account.is_some() || force).then_some(AccountChange::Revoke).ok_or_else(unknown)?)
    });
    context.report(&describe(name, &account.await?), || {
        format!("Every key of {name} is revoked. Their files and snapshots stay; `pactfs user add` issues a new key")
    })
}

pub async fn revoke_node(client: &Client, name: NodeName) -> Result<()> {
    ask(client, accounts::Request::RevokeNode(name)).await.map(drop)
}

pub async fn revoked_nodes(client: &Client) -> Result<Vec<String>> {
    let Response::Revocations(list) = client.request(&Request::Revocations { other_than: None }).await? else {
        bail!(UNEXPECTED)
    };
    Ok(list.nodes.into_keys().collect())
}

/// Makes the change that `decide` asks for on seeing the user's account, and returns the new account.
async fn change(
    client: &Client,
    name: &str,
    decide: impl Fn(Option<&Account>) -> Result<AccountChange>,
) -> Result<Account> {
    loop {
        let seen = users(client).await?.remove(name);
        let (version, change) = (seen.as_ref().map_or(0, |account| account.version), decide(seen.as_ref())?);
        match ask(client, accounts::Request::ChangeUser { name: name.to_owned(), version, change }).await? {
            accounts::Response::Changed(Some(account)) => return Ok(account),
            // Another change came first, which may be an earlier copy of this one.
            accounts::Response::Changed(None) => {}
            _ => bail!(UNEXPECTED),
        }
    }
}

async fn users(client: &Client) -> Result<BTreeMap<String, Account>> {
    let accounts::Response::Users(users) = ask(client, accounts::Request::Users).await? else { bail!(UNEXPECTED) };
    Ok(users)
}

async fn ask(client: &Client, request: accounts::Request) -> Result<accounts::Response> {
    let Response::Accounts(response) = client.request(&Request::Accounts(request)).await? else { bail!(UNEXPECTED) };
    Ok(response)
}

fn no_such_user(name: &str) -> Error {
    Error::not_found(format!("there is no user called {name}; `pactfs user list` shows them"))
}

fn describe(name: &str, account: &Account) -> Value {
    json!({"name": name, "groups": account.groups, "revoked": account.is_revoked})
}

fn groups_of(account: &Account) -> String {
    if account.groups.is_empty() { "no groups".to_owned() } else { output::list(&account.groups) }
}

    fn write_pem(context: &Context, dir: &Path) -> Result<()> {
        let files = ["authority.pem", "certificate.pem", "key.pem"].map(|name| dir.join(name));
        let texts = context.config()?.credentials.pem()?;
        files.iter().zip(&texts).try_for_each(|(file, text)| check_replaceable(file, |old| old == text))?;
        files.iter().zip(&texts).try_for_each(|(file, text)| write_private(file, text))?;
        context.announce(&files, || format!("Wrote {}", output::list(files.iter().map(|file| file.display()))))
    }
