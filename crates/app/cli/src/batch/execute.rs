//! Dispatch: carrying out one request, and wording its reply.

use base64::prelude::{BASE64_STANDARD, Engine};
use pactfs_client::{Change, Client, Files, Transaction};
use pactfs_types::coordinator::Outcome;
use pactfs_types::op::{Detail, Entry};
use pactfs_types::{Conflict, Error, ErrorKind, Result, TxnId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::request::{BatchAction, BatchEdit, BatchRequest, not_begun};
use crate::context::{Context, refuse_under_transaction};
use crate::description::Description;

/// Labels that are never used again must not pile up.
const LOSERS_MAX: usize = 16_384;

pub struct BatchExecutor {
    /// Where requests with no label go, if this process was started under a transaction.
    joined: Option<Files>,
    /// A task has a transaction to join but no credentials, which matters only if it asks for an outcome.
    client: Result<Client>,
    /// The labels whose last commit lost a conflict. The next transaction under each is taken for a retry.
    losers: Mutex<FxHashMap<String, TxnId>>,
}

/// A label, and its transaction if it has one.
pub type Labelled<'a> = (&'a str, &'a mut Option<Transaction>);

/// All but its `id`.
#[derive(Serialize)]
struct JsonReply {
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
        /// Each ends in a slash, which no name holds. So they take no more memory than the reply does.
        #[serde(serialize_with = "as_list")]
        names: String,
    },
    Data {
        data: String,
    },
    Failed {
        error: ErrorKind,
        message: String,
        #[serde(skip_serializing_if = "Option::is_none")]
        txid: Option<String>,
        #[serde(skip_serializing_if = "Option::is_none")]
        conflict: Option<Box<Conflict>>,
    },
}

fn as_list<S: serde::Serializer>(names: &str, encoder: S) -> std::result::Result<S::Ok, S::Error> {
    encoder.collect_seq(names.split_terminator('/'))
}

impl BatchExecutor {
    pub fn new(context: &Context) -> Result<Self> {
        match (context.joined()?, context.client()) {
            (None, Err(error)) => Err(error),
            (joined, client) => Ok(Self { joined, client, losers: Mutex::default() }),
        }
    }

    pub fn has_joined(&self) -> bool {
        self.joined.is_some()
    }

    /// Aborts the transactions that are still open.
    pub async fn close(&self) {
        if let Ok(client) = &self.client {
            client.close().await;
        }
    }

    /// The reply, as a line.
    pub async fn answer(&self, request: BatchRequest, lane: Option<Labelled<'_>>) -> Vec<u8> {
        if let (Some(line), Some(joined)) = (request.unreadable_line, &self.joined) {
            // Our exit status may be ignored. This debt is never settled, and fails only if the transaction has ended.
            _ = joined.owe(&format!("the batch whose line {line} could not be read")).await;
        }
        let mut concerned = lane.as_ref().and_then(|(_, txn)| txn.as_ref()).map(Transaction::id);
        let result = async { self.perform(request.action?, lane, &mut concerned).await }.await;
        let ok = result.is_ok();
        let body = result.unwrap_or_else(|Error { kind, message, conflict }| {
            let txid = concerned.filter(|_| kind == ErrorKind::Unknown).map(|txn| txn.to_string());
            Body::Failed { error: kind, message, txid, conflict }
        });
        let mut line = [b"{\"id\":", request.id.as_bytes()].concat();
        let second_brace = line.len();
        serde_json::to_writer(&mut line, &JsonReply { ok, body }).expect("a reply always encodes");
        line[second_brace] = b',';
        line.push(b'\n');
        line
    }

    /// Leaves in `concerned` the transaction that an `unknown` error would be about.
    async fn perform(
        &self,
        action: BatchAction,
        lane: Option<Labelled<'_>>,
        concerned: &mut Option<TxnId>,
    ) -> Result<Body> {
        let (label, lane) = lane.map_or(("", None), |(label, txn)| (label, Some(txn)));
        match (action, lane) {
            (BatchAction::Outcome(txn), _) => {
                *concerned = Some(txn);
                return Ok(Body::Outcome { state: self.client()?.outcome(txn).await? });
            }
            (BatchAction::Begin | BatchAction::Commit | BatchAction::Abort, None) => {
                return Err(Error::invalid("this op needs `txn`, a label of your choice"));
            }
            (BatchAction::Begin, Some(Some(_))) => {
                return Err(Error::invalid("this label is in use; commit or abort first"));
            }
            (BatchAction::Begin, Some(lane)) => {
                return Ok(Body::Begun { txid: lane.insert(self.begin(label).await?).id().to_string() });
            }
            (BatchAction::Commit, Some(lane)) => self.commit(label, lane.take().ok_or_else(not_begun)?).await?,
            (BatchAction::Abort, Some(lane)) => drop(lane.take().ok_or_else(not_begun)?.abort().await?),
            (BatchAction::RefusedEnd(error), lane) => {
                if let Some(txn) = lane.and_then(Option::take) {
                    txn.abort().await?;
                }
                return Err(error);
            }
            (BatchAction::Edit(edit), None) if self.joined.is_none() => {
                let attempt = |txn: Transaction| {
                    *concerned = Some(txn.id());
                    let edit = edit.clone();
                    async move { stage(&txn, edit).await?.commit().await }
                };
                self.client()?.transact(attempt).await?;
            }
            (BatchAction::Edit(edit), lane) => stage(self.files(lane)?, edit).await?.apply().await?,
            (BatchAction::Flush, lane) => self.files(lane)?.flush().await?,
            (BatchAction::Stat(path), lane) => {
                return Ok(Body::Stat(Description::new(None, self.files(lane)?.lstat(&path).await?)));
            }
            (BatchAction::List(path), lane) => {
                let mut names = String::new();
                let add = |page: Vec<Entry>| names.extend(page.iter().flat_map(|entry| [entry.name.as_str(), "/"]));
                self.files(lane)?.list_in_pages(&path, "", Detail::Names, add).await?;
                return Ok(Body::Names { names });
            }
            (BatchAction::Read { path, offset, length }, lane) => {
                let data = self.files(lane)?.read_range(&path, offset, length).await?;
                return Ok(Body::Data { data: BASE64_STANDARD.encode(data) });
            }
        }
        Ok(Body::Done {})
    }

    async fn begin(&self, label: &str) -> Result<Transaction> {
        refuse_under_transaction("a transaction with a label")?;
        let lost = self.losers.lock().remove(label);
        match lost {
            Some(lost) => self.client()?.begin_again(lost).await?.with_snapshot().await,
            None => self.client()?.begin_now().await,
        }
    }

    async fn commit(&self, label: &str, txn: Transaction) -> Result<()> {
        let committed = txn.commit().await;
        if committed.as_ref().is_err_and(|error| error.kind == ErrorKind::Conflict) {
            let mut losers = self.losers.lock();
            if losers.len() == LOSERS_MAX {
                losers.clear();
            }
            losers.insert(label.to_owned(), txn.id());
        }
        committed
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

async fn stage(files: &Files, BatchEdit { op, write }: BatchEdit) -> Result<Change> {
    let mut change = files.change().await?;
    change.push(op);
    if let Some((path, at, data)) = write {
        change.write(&path, at, data).await?;
    }
    Ok(change)
}
