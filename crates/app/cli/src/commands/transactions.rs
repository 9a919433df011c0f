//! `txn`: managing open transactions.

use anyhow::{Result, ensure};
use clap::Subcommand;
use pactfs_client::Client;
use pactfs_types::TxnId;
use pactfs_types::coordinator::Outcome;
use serde_json::json;

use crate::context::Context;
use crate::output::{or_dash, row, table};
use crate::units;

/// See and end transactions
#[derive(Subcommand)]
#[command(after_help = "Example:\n  pactfs txn outcome 12-345")]
#[command(defer = true)]
pub enum TxnCommand {
    /// List open transactions: your own, or for an administrator everyone's
    #[command(after_help = "Example:\n  pactfs txn list --json")]
    List,
    /// Say whether one is committed, aborted or still open. Ask this after exit code 3
    #[command(after_help = "Example:\n  pactfs txn outcome 12-345")]
    Outcome { txid: TxnId },
    /// Abort one. Fails if it has committed
    #[command(after_help = "Example:\n  pactfs txn abort 12-345")]
    Abort { txid: TxnId },
}

impl TxnCommand {
    pub async fn run(self, context: &Context, client: &Client) -> Result<()> {
        let object = |txid: TxnId, state: Outcome| json!({"txid": txid.to_string(), "state": state});
        let word = |state: Outcome| format!("{state:?}").to_lowercase();
        match self {
            Self::Outcome { txid } => {
                let state = client.outcome(txid).await?;
                context.report(&object(txid, state), || word(state))
            }
            Self::Abort { txid } => {
                let state = client.abort(txid).await?;
                ensure!(state != Outcome::Committed, "transaction {txid} has committed, and cannot be aborted");
                context.announce(&object(txid, state), || word(state))
            }
            Self::List => {
                let (status, open) = (client.status().await?, client.transactions().await?);
                if status.clients_unheard > 0 || !status.is_confirmed {
                    eprintln!(
                        "this list may be incomplete: the coordinator is new, and has not heard from every client"
                    );
                }
                let objects = open.iter().map(|it| {
                    let txid = it.txn.to_string();
                    json!({"txid": txid, "user": it.user, "host": it.host, "snapshot": it.snapshot, "age_ms": it.age_ms})
                });
                let rows =
                    open.iter().map(|it| row![it.txn, it.user, units::duration(it.age_ms), or_dash(it.host.as_ref())]);
                context.report(&objects.collect::<Vec<_>>(), || {
                    table([row!["TXID", "USER", "AGE", "HOST"]].into_iter().chain(rows))
                })
            }
        }
    }
}
