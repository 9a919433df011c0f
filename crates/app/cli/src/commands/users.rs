//! `user`, and `node revoke`: issuing and revoking keys, and setting groups, in a running cluster's registry.
//!
//! A key states its groups too, and the nodes' files list revoked keys too. Those serve when there is no registry.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, bail, ensure};
use clap::Subcommand;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pactfs_client::{Client, ClientConfig};
use pactfs_cluster::{PrivateDraft, check_replaceable, write_private};
use pactfs_net::TlsNetwork;
use pactfs_types::accounts::{self, Account, AccountChange};
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::{Error, ErrorKind, Format, Identity, NodeName, Role};
use serde_json::{Value, json};

use super::keys_folder::{load_locked, not_yet_obeyed};
use super::registry::{UNEXPECTED, ask, describe_groups, try_change, users};
use super::user_sync::SyncArgs;
use crate::context::Threads::One;
use crate::context::{Context, block_on, refuse_under_transaction};
use crate::output;

/// Give people access, or take it away
#[derive(Subcommand)]
#[command(after_help = "Example:\n  pactfs user add ada --group genomics --out ada.toml")]
#[command(defer = true)]
pub enum UserCommand {
    /// Write the file with which someone reaches this cluster. It takes the administrator's own
    #[command(after_help = "\
Example:
  pactfs user add ada --group genomics --out ada.toml

A user who exists gets another file, and the old ones stay good, with the groups given here. To replace a key, revoke
the user first. With no cluster running it still writes the file, but `user list` will not show the user.")]
    Add {
        name: String,
        /// A group to be in. New files get the first [default: those that the user is in]
        #[arg(long = "group", value_name = "G", value_delimiter = ',')]
        groups: Vec<String>,
        /// A new file, or one that this command wrote for this cluster
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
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
    #[command(after_help = "\
Example:
  pactfs user revoke ada
  pactfs user revoke --dir keys ada   # with no cluster, or before `admin upgrade finalize`")]
    Revoke {
        name: String,
        /// Revoke a name that `user list` does not show, since its key was made without the cluster's knowledge
        #[arg(long)]
        force: bool,
        /// Revoke the keys in the nodes' files instead, which are in the folder that `init` or `cluster up` wrote.
        /// Nodes refuse them once they restart with those files
        #[arg(long, conflicts_with = "force")]
        dir: Option<PathBuf>,
    },
    /// Add, update and revoke users, to match a group of this machine's. LDAP and Active Directory are read through NSS
    Sync(SyncArgs),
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
            Self::Add { name, groups, out } => block_on(One, add(context, &name, groups, &out)),
            Self::List => context.with_client(One, async |client| list(context, client).await),
            Self::Set { name, groups, .. } => {
                refuse_under_transaction("changing a user")?;
                context.with_client(One, async |client| set(context, client, &name, groups).await)
            }
            Self::Revoke { name, dir: Some(dir), .. } => revoke_in_files(context, &dir, &name),
            Self::Revoke { name, dir: None, force } => {
                refuse_under_transaction("revoking a key")?;
                context.with_client(One, async |client| revoke(context, client, &name, force).await)
            }
            Self::Sync(sync) => {
                refuse_under_transaction("changing users")?;
                context.with_client(One, async |client| sync.run(context, client).await)
            }
            Self::Pem { dir } => write_pem(context, &dir),
        }
    }
}

async fn add(context: &Context, name: &str, groups: Vec<String>, out: &Path) -> Result<()> {
    let mut config = context.config()?;
    let authority = config.authority.as_ref();
    let authority = authority.context("only an administrator may add users; use the cluster's own client.toml")?;
    ensure!(
        name != config.credentials.identity()?.name,
        "{name} would own the administrator's files; choose another name"
    );
    let is_a_users = |old: ClientConfig| {
        old.authority.is_none()
            && old.credentials.cluster_id() == authority.cluster_id()
            && old.credentials.identity().is_ok_and(|identity| identity.role == Role::User)
    };
    check_replaceable(out, |_| ClientConfig::load(out).is_ok_and(is_a_users))?;
    config.roster.namenodes = context.client()?.find_namenodes().await;
    let text_for = |groups: &[String], generation| {
        let identity = Identity { groups: groups.to_vec(), generation, ..Identity::new(Role::User, name) };
        let (roster, credentials) = (config.roster.clone(), authority.issue(&identity)?);
        anyhow::Ok(toml::to_string(&ClientConfig { roster, credentials, authority: None })?)
    };
    // Blanks take the file's room before the registry changes, and are no key if a kill leaves them.
    let draft = PrivateDraft::new(out, &" ".repeat(text_for(&groups, Account::default().generation)?.len()))?;
    let account = register(context, &config, name, &groups).await?;
    let is_registered = account.is_some();
    let Account { groups, generation, .. } = account.unwrap_or(Account { groups, ..Account::default() });
    match text_for(&groups, generation).and_then(|text| draft.holding(&text)?.publish()) {
        Err(error) if is_registered => bail!(Error::unknown(format!(
            "{name} is now registered, in {}, but has no new key; run this again: {error:#}",
            describe_groups(&groups)
        ))),
        written => written?,
    }
    context.announce(&json!({"name": name, "groups": groups, "file": out, "registered": is_registered}), || {
        format!("Give {} to {name} (in {}), who sets PACTFS_CLUSTER to it", out.display(), describe_groups(&groups))
    })
}

/// `None` if there is no registry to write to. The key then speaks for itself.
async fn register(context: &Context, config: &ClientConfig, name: &str, groups: &[String]) -> Result<Option<Account>> {
    let network = TlsNetwork::new(&config.credentials)?;
    let asked = config.roster.namenodes.iter().map(|namenode| network.about(&namenode.addr, Role::Namenode));
    let unregistered = |why: &str| {
        output::note(format!(
            "pactfs: {why}, so only the key says which groups {name} is in. If `pactfs user list` shows {name}, what \
             it says holds instead, and a revoked name stays so; run this again when the cluster is up"
        ));
        Ok(None)
    };
    if !FuturesUnordered::from_iter(asked).any(async |answer| answer.is_ok()).await {
        return unregistered("no namenode answered");
    }
    let client = context.client()?;
    let admit = |account: Option<&Account>| {
        // A revoked name may be going to someone else.
        let kept = account.filter(|account| groups.is_empty() && !account.is_revoked);
        Ok(AccountChange::Admit(kept.map_or(groups, |account| &account.groups).to_vec()))
    };
    let registered = async {
        if client.status().await?.format == Format::FIRST {
            return Ok(None);
        }
        change(&client, name, admit).await.map(Some)
    };
    let registered = registered.await;
    client.close().await;
    match registered {
        // The client has ridden out any failover. A cluster that still cannot commit is as good as stopped.
        Err(error)
            if error
                .downcast_ref::<Error>()
                .is_some_and(|it| matches!(it.kind, ErrorKind::Unavailable | ErrorKind::Unknown)) =>
        {
            unregistered("the cluster cannot commit")
        }
        registered => registered,
    }
}

fn revoke_in_files(context: &Context, dir: &Path, name: &str) -> Result<()> {
    let (mut blueprint, _lock) = load_locked(dir)?;
    blueprint.revoke_user(name)?;
    blueprint.save(dir)?;
    context.announce(&json!({"name": name}), || not_yet_obeyed(name, "the namenodes"))
}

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
    context.announce(&describe(name, &account), || format!("{name} is now in {}", describe_groups(&account.groups)))
}

async fn revoke(context: &Context, client: &Client, name: &str, force: bool) -> Result<()> {
    let account = change(client, name, |account| {
        let hint = "If their key was made with no cluster or by release 0.1.0, give --force, or --dir until the upgrade is finalized";
        let unknown = || Error::not_found(format!("{}. {hint}", no_such_user(name).message));
        Ok((account.is_some() || force).then_some(AccountChange::Revoke).ok_or_else(unknown)?)
    });
    context.announce(&describe(name, &account.await?), || {
        format!("Every key of {name} is revoked. Their files and snapshots stay; `pactfs user add` issues a new key")
    })
}

pub async fn revoke_node(client: &Client, name: NodeName) -> Result<()> {
    ask(client, accounts::Request::RevokeNode(name)).await.map(drop)
}

pub async fn revoked_nodes(client: &Client) -> Result<Vec<String>> {
    let Response::Revocations(list) =
        client.request(&Request::Revocations { other_than: None, list_version: None, remembered: None }).await?
    else {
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
        // Another change may come first, which may be an earlier copy of this one.
        if let Some(account) = try_change(client, name, seen.as_ref(), decide(seen.as_ref())?).await? {
            return Ok(account);
        }
    }
}

fn no_such_user(name: &str) -> Error {
    Error::not_found(format!("there is no user called {name}; `pactfs user list` shows them"))
}

fn describe(name: &str, account: &Account) -> Value {
    json!({"name": name, "groups": account.groups, "revoked": account.is_revoked})
}

fn write_pem(context: &Context, dir: &Path) -> Result<()> {
    let files = ["authority.pem", "certificate.pem", "key.pem"].map(|name| dir.join(name));
    let texts = context.config()?.credentials.pem()?;
    files.iter().zip(&texts).try_for_each(|(file, text)| check_replaceable(file, |old| old == text))?;
    files.iter().zip(&texts).try_for_each(|(file, text)| write_private(file, text))?;
    context.announce(&files, || format!("Wrote {}", output::list(files.iter().map(|file| file.display()))))
}
