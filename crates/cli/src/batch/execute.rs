//! Carrying out one request, and wording its reply.

use base64::prelude::{BASE64_STANDARD, Engine};
use pactfs_client::{Change, Client, Files, Transaction};
use pactfs_types::coordinator::Outcome;
use pactfs_types::op::Detail;
use pactfs_types::{Error, ErrorKind, Result, TxnId};
use serde::Serialize;
use serde_json::Value;

use super::request::{Action, Edit, Request};
use crate::commands::Description;
use crate::context::Context;

pub struct Executor {
    /// Where requests with no label go, if this process was started under a transaction.
    joined: Option<Files>,
    /// A task has a transaction to join but no credentials, which matters only if it begins another.
    client: Result<Client>,
}

#[derive(Serialize)]
struct Reply {
    id: Value,
    ok: bool,
    #[serde(flatten)]
    body: Body,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Body {
    Done {},
    Begun {
        txid: String,
    },
    Outcome {
        state: Outcome,
    },
    Stat(Description),
    Names {
        names: Vec<String>,
    },
    Data {
        data: String,
    },
    Failed {
        error: ErrorKind,
        message: String,
        #[serde(skip_serializing_if = "Option::is_none")]
        txid: Option<String>,
    },
}

impl Executor {
    pub fn new(context: &Context) -> Result<Self> {
        match (Files::join_from_env(), context.client()) {
            (None, Err(error)) => Err(error),
            (joined, client) => Ok(Self { joined, client }),
        }
    }

    /// Aborts the transactions that are still open.
    pub async fn close(&self) {
        if let Ok(client) = &self.client {
            client.close().await;
        }
    }

    /// The reply, as a line. `lane` is the transaction of the request's label, if it has a label.
    pub async fn answer(&self, request: Request, lane: Option<&mut Option<Transaction>>) -> Vec<u8> {
        let mut concerned = lane.as_deref().and_then(Option::as_ref).map(Transaction::id);
        let result = async { self.perform(request.action?, lane, &mut concerned).await }.await;
        let ok = result.is_ok();
        let body = result.unwrap_or_else(|Error { kind, message }| {
            let txid = concerned.filter(|_| kind == ErrorKind::Unknown).map(|txn| txn.to_string());
            Body::Failed { error: kind, message, txid }
        });
        let mut line = serde_json::to_vec(&Reply { id: request.id, ok, body }).expect("a reply always encodes");
        line.push(b'\n');
        line
    }

    /// Leaves in `concerned` the transaction that an `unknown` error would be about.
    async fn perform(
        &self,
        action: Action,
        lane: Option<&mut Option<Transaction>>,
        concerned: &mut Option<TxnId>,
    ) -> Result<Body> {
        match (action, lane) {
            (Action::Outcome(txn), _) => {
                *concerned = Some(txn);
                return Ok(Body::Outcome { state: self.client()?.outcome(txn).await? });
            }
            (Action::Begin | Action::Commit | Action::Abort, None) => {
                return Err(Error::invalid("this op needs `txn`, a label of your choice"));
            }
            (Action::Begin, Some(Some(_))) => {
                return Err(Error::invalid("this label is in use; commit or abort first"));
            }
            (Action::Begin, Some(lane)) => {
                return Ok(Body::Begun { txid: lane.insert(self.client()?.begin_now().await?).id().to_string() });
            }
            (Action::Commit, Some(lane)) => lane.take().ok_or_else(not_begun)?.commit().await?,
            (Action::Abort, Some(lane)) => drop(lane.take().ok_or_else(not_begun)?.abort().await?),
            (Action::Edit(edit), None) if self.joined.is_none() => {
                let attempt = |txn: Transaction| {
                    *concerned = Some(txn.id());
                    let edit = edit.clone();
                    async move { stage(&txn, edit).await?.commit().await }
                };
                self.client()?.transact(attempt).await?;
            }
            (Action::Edit(edit), lane) => stage(self.files(lane)?, edit).await?.apply().await?,
            (Action::Flush, lane) => self.files(lane)?.flush().await?,
            (Action::Stat(path), lane) => {
                return Ok(Body::Stat(Description::new(None, self.files(lane)?.lstat(&path).await?)));
            }
            (Action::List(path), lane) => {
                let entries = self.files(lane)?.list(&path, Detail::Names).await?;
                return Ok(Body::Names { names: entries.into_iter().map(|entry| entry.name).collect() });
            }
            (Action::Read { path, offset, length }, lane) => {
                let data = self.files(lane)?.read_range(&path, offset, length).await?;
                return Ok(Body::Data { data: BASE64_STANDARD.encode(data) });
            }
        }
        Ok(Body::Done {})
    }

    fn client(&self) -> Result<&Client> {
        self.client.as_ref().map_err(Error::clone)
    }

    fn files<'a>(&'a self, lane: Option<&'a mut Option<Transaction>>) -> Result<&'a Files> {
        match (lane, &self.joined) {
            (Some(lane), _) => lane.as_deref().ok_or_else(not_begun),
            (None, Some(joined)) => Ok(joined),
            (None, None) => Ok(self.client()?),
        }
    }
}

async fn stage(files: &Files, Edit { op, write }: Edit) -> Result<Change> {
    let mut change = files.change().await?;
    change.push(op);
    if let Some((path, at, data)) = write {
        change.write(&path, at, data).await?;
    }
    Ok(change)
}

fn not_begun() -> Error {
    Error::invalid("no transaction has this label; send `begin` first")
}
