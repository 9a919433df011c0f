//! `s3-key` and `share`: the keys and links with which people reach the filesystem through a gateway.

use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use clap::Subcommand;
use pactfs_client::Client;
use pactfs_types::op::{Answer, Kind, Op, Rights};
use pactfs_types::tokens::{ANNOUNCE_EVERY_MS, Request, Response, Scope, TokenId, TokenInfo};
use pactfs_types::{ErrorKind, FsPath};
use serde_json::{Value, json};

use crate::context::{Context, refuse_under_transaction};
use crate::output::{row, table};
use crate::units;

const UNEXPECTED: &str = "the coordinator gave an answer of the wrong kind";
/// A coordinator that has just taken over hears of every gateway within this time.
const GATEWAY_WAIT_MAX: Duration = Duration::from_millis(3 * ANNOUNCE_EVERY_MS);
const GATEWAY_LOOK_GAP: Duration = Duration::from_millis(100);

/// Make keys for programs that speak S3. They act as you, through a gateway
#[derive(Subcommand)]
#[command(after_help = "Example:\n  pactfs s3-key add --for 30d")]
#[command(defer = true)]
pub enum S3KeyCommand {
    /// Make one, and print the variables that S3 clients read. The secret is not shown again
    #[command(after_help = "\
Example:
  eval \"$(pactfs s3-key add --for 30d)\" && aws s3 ls

An administrator's key has the rights of an ordinary user of that name.")]
    Add {
        /// How long it works, up to a year
        #[arg(long = "for", value_name = "TIME", default_value = "90d", value_parser = units::parse_period)]
        lasts: Duration,
    },
    /// List yours, or as an administrator everybody's
    #[command(after_help = "Example:\n  pactfs s3-key list")]
    List,
    /// End one at once, and abort what it is writing
    #[command(after_help = "Example:\n  pactfs s3-key revoke 5f0c2a91d37be864")]
    Revoke {
        /// Its id, or its access key
        id: TokenId,
    },
}

/// Make read-only links to your files, for people who have no account
#[derive(Subcommand)]
#[command(after_help = "Example:\n  pactfs share add /runs/42 --for 7d --pinned")]
#[command(defer = true)]
pub enum ShareCommand {
    /// Make one to a folder or a file, and print its URL. Whoever has that can read there what you can
    #[command(
        after_help = "Example:\n  samtools view \"$(pactfs share add /runs/42 --for 7d --pinned)sample.bam\" chr1:1000-2000"
    )]
    Add {
        path: FsPath,
        /// How long it works: up to a year, or if it is pinned a week
        #[arg(long = "for", value_name = "TIME", default_value = "7d", value_parser = units::parse_period)]
        lasts: Duration,
        /// Show the files as they are now, whatever becomes of them. It takes a snapshot, which ends with the link
        #[arg(long)]
        pinned: bool,
    },
    /// List yours, or as an administrator everybody's
    #[command(after_help = "Example:\n  pactfs share list")]
    List,
    /// End one at once. Downloads that are under way break off
    #[command(after_help = "Example:\n  pactfs share revoke 5f0c2a91d37be864")]
    Revoke { id: TokenId },
}

impl S3KeyCommand {
    pub async fn run(self, context: &Context, client: &Client) -> Result<()> {
        match self {
            Self::Add { lasts } => {
                refuse_under_transaction("making a key")?;
                let gateway = gateway_url(client).await?;
                let key = add(client, TokenId(rand::random()), Scope::S3, lasts).await?;
                let secret = key.secret.as_ref().context(UNEXPECTED)?;
                let mut described = describe(&key, None);
                (described["secret_key"], described["endpoint"]) = (json!(secret), json!(gateway));
                // The lines are meant for `eval`, and a gateway chooses its own URL.
                let endpoint = gateway.map(|url| format!("export AWS_ENDPOINT_URL='{}'\n", url.replace('\'', "%27")));
                context.announce(&described, || {
                    format!(
                        "# The S3 key {} expires at {}.\nexport AWS_ACCESS_KEY_ID={}\nexport AWS_SECRET_ACCESS_KEY={secret}\n{}",
                        key.token.id,
                        units::date(key.expires_ms),
                        key.token,
                        endpoint.unwrap_or_default()
                    )
                })
            }
            Self::List => {
                let keys = list(client, |scope| *scope == Scope::S3).await?;
                let rows = keys
                    .iter()
                    .map(|it| row![it.token.id, it.user, units::date(it.created_ms), units::date(it.expires_ms)]);
                context.report(&Vec::from_iter(keys.iter().map(|key| describe(key, None))), || {
                    table([row!["ID", "USER", "MADE", "EXPIRES"]].into_iter().chain(rows))
                })
            }
            Self::Revoke { id } => revoke(context, client, id).await,
        }
    }
}

impl ShareCommand {
    pub async fn run(self, context: &Context, client: &Client) -> Result<()> {
        match self {
            Self::Add { path, lasts, pinned } => {
                refuse_under_transaction("making a link")?;
                let advice = "no gateway is running; an administrator starts one with `pactfs gateway`, or `pactfs cluster up --gateway`";
                let gateway = gateway_url(client).await?.context(advice)?;
                let link = add_link(client, path.as_str().parse()?, lasts, pinned).await?;
                context.announce(&describe(&link, Some(&gateway)), || pactfs_gateway::link_url(&gateway, &link))
            }
            Self::List => {
                let links = list(client, |scope| *scope != Scope::S3).await?;
                let gateway = if links.is_empty() { None } else { gateway_url(client).await? };
                let described = Vec::from_iter(links.iter().map(|link| describe(link, gateway.as_deref())));
                let rows = links.iter().zip(&described).map(|(link, it)| {
                    let (shows, text) =
                        (if it["pinned"] == true { "pinned" } else { "live" }, |name| it[name].as_str().unwrap_or("-"));
                    row![
                        link.token.id,
                        link.user,
                        units::date(link.expires_ms),
                        shows,
                        text("path").escape_debug(),
                        text("url")
                    ]
                });
                context.report(&described, || {
                    table([row!["ID", "USER", "EXPIRES", "SHOWS", "PATH", "URL"]].into_iter().chain(rows))
                })
            }
            Self::Revoke { id } => revoke(context, client, id).await,
        }
    }
}

async fn add_link(client: &Client, path: FsPath, lasts: Duration, is_pinned: bool) -> Result<TokenInfo> {
    let stat = Op::Stat { path: path.clone(), follow: false };
    let check = Op::CheckRights { path: path.clone(), rights: Rights { read: true, ..Rights::default() } };
    let Some(Answer::Stat(stat)) = client.run(vec![check, stat]).await?.pop() else { bail!(UNEXPECTED) };
    let confined =
        vec![Op::Confine { depth: path.names().count() as u16 }, Op::Stat { path: path.clone(), follow: true }];
    match client.run(confined).await {
        Err(error) if error.kind == ErrorKind::Denied => {
            bail!("{path} is a symbolic link or leads through one; give the real path")
        }
        checked => checked?,
    };
    ensure!(matches!(stat.kind, Kind::File | Kind::Dir), "{path} is neither a file nor a folder");

    let id = TokenId(rand::random());
    let scope = |pinned_at| Scope::Link { path, is_folder: stat.kind == Kind::Dir, pinned_at };
    if !is_pinned {
        return add(client, id, scope(None), lasts).await;
    }
    client.create_snapshot(&id.snapshot_name()).await?;
    let adding = async {
        let snapshot = client.snapshots().await?.into_iter().find(|it| it.name == id.snapshot_name());
        add(client, id, scope(Some(snapshot.context("the link's snapshot has been deleted")?.position)), lasts).await
    };
    let added = adding.await;
    if added.is_err() {
        // If this fails too, the snapshot expires in a week.
        _ = client.delete_snapshot(&id.snapshot_name()).await;
    }
    added
}

async fn add(client: &Client, id: TokenId, scope: Scope, lasts: Duration) -> Result<TokenInfo> {
    match client.request_tokens(Request::Add { id, scope, lasts_ms: lasts.as_millis() as u64 }).await? {
        Response::Token(info) => Ok(*info),
        _ => bail!(UNEXPECTED),
    }
}

async fn list(client: &Client, is_wanted: impl Fn(&Scope) -> bool) -> Result<Vec<TokenInfo>> {
    let Response::Tokens(mut tokens) = client.request_tokens(Request::List).await? else { bail!(UNEXPECTED) };
    tokens.retain(|info| is_wanted(&info.scope));
    tokens.sort_by_key(|info| info.created_ms);
    Ok(tokens)
}

async fn revoke(context: &Context, client: &Client, id: TokenId) -> Result<()> {
    refuse_under_transaction("revoking a key or a link")?;
    client.request_tokens(Request::Revoke(id)).await?;
    context.announce(&json!({"id": id.to_string(), "revoked": true}), || format!("Revoked {id}."))
}

/// That of the first gateway which is running.
async fn gateway_url(client: &Client) -> Result<Option<String>> {
    let deadline = tokio::time::Instant::now() + GATEWAY_WAIT_MAX;
    loop {
        let url = client.gateways().await?.into_iter().find(|it| it.live).map(|it| it.announcement.url);
        if url.is_some() || tokio::time::Instant::now() >= deadline {
            return Ok(url);
        }
        tokio::time::sleep(GATEWAY_LOOK_GAP).await;
    }
}

fn describe(info: &TokenInfo, gateway: Option<&str>) -> Value {
    let TokenInfo { token, user, created_ms, expires_ms, .. } = info;
    let mut described =
        json!({"id": token.id.to_string(), "user": user, "created_ms": created_ms, "expires_ms": expires_ms});
    match &info.scope {
        Scope::S3 => described["access_key"] = json!(token.to_string()),
        Scope::Link { path, pinned_at, .. } => {
            (described["path"], described["pinned"]) = (json!(path), json!(pinned_at.is_some()));
            described["url"] = json!(gateway.map(|gateway| pactfs_gateway::link_url(gateway, info)));
        }
    }
    described
}
