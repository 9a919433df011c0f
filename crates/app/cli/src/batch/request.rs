//! Tolerant parsing of requests. Whatever a line holds, it becomes one request and earns one reply, with its `id`
//! if that can be made out; nothing that a caller sends ends the batch.

use std::borrow::Cow;
use std::io::{self, BufRead, Read};

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use pactfs_client::TO_THE_END;
use pactfs_types::op::{IfExists, Op, Removal, WriteAt};
use pactfs_types::{Error, FsPath, Result, TxnId};
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::Value;

/// Room for 96 MiB of data.
const LINE_BYTES_MAX: usize = 128 << 20;
/// How much of a line that is not JSON is searched for its id and label.
const SALVAGE_BYTES: usize = 8 << 10;

pub struct BatchRequest {
    /// As JSON.
    pub id: String,
    pub label: Option<String>,
    pub action: Result<BatchAction>,
}

pub enum BatchAction {
    Begin,
    Commit,
    Abort,
    /// A commit or an abort that is refused. It aborts, or the label's next commit would keep what was to be given up.
    RefusedEnd(Error),
    Outcome(TxnId),
    Flush,
    Stat(FsPath),
    List(FsPath),
    Read {
        path: FsPath,
        offset: u64,
        length: u64,
    },
    Edit(BatchEdit),
}

#[derive(Clone)]
pub struct BatchEdit {
    pub op: Op,
    /// Follows `op`.
    pub write: Option<(FsPath, WriteAt, Bytes)>,
}

/// A misspelt `txn` would otherwise have its request commit by itself.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Fields<'a> {
    #[serde(default)]
    id: Value,
    #[serde(default)]
    txn: Value,
    op: String,
    txid: Option<String>,
    path: Option<FsPath>,
    from: Option<FsPath>,
    to: Option<FsPath>,
    offset: Option<u64>,
    length: Option<u64>,
    size: Option<u64>,
    parents: Option<bool>,
    recursive: Option<bool>,
    #[serde(borrow)]
    data: Option<Base64<'a>>,
}

/// Named, because serde borrows a `Cow` only when it is a field by itself.
#[derive(Deserialize)]
struct Base64<'a>(#[serde(borrow)] Cow<'a, str>);

impl BatchRequest {
    /// The next request, whose text is left in `line`, or `None` at the end of input. Blank lines are skipped.
    pub fn read(input: &mut impl BufRead, line: &mut Vec<u8>) -> io::Result<Option<BatchRequest>> {
        loop {
            line.clear();
            if input.take(LINE_BYTES_MAX as u64).read_until(b'\n', line)? == 0 {
                return Ok(None);
            }
            if line.len() == LINE_BYTES_MAX && !line.ends_with(b"\n") {
                input.skip_until(b'\n')?;
                let why = format!("a line may have {} MiB; send the data in several writes", LINE_BYTES_MAX >> 20);
                return Ok(Some(Self::refuse(line, why)));
            }
            if !line.trim_ascii_start().is_empty() {
                return Ok(Some(Self::parse(line)));
            }
        }
    }

    fn parse(line: &[u8]) -> BatchRequest {
        match serde_json::from_slice::<Fields>(line) {
            Ok(fields) => BatchRequest {
                id: exact(&fields.id, line, "id"),
                label: label(&fields.txn, line),
                action: fields.action(),
            },
            // The error may quote a value of any length.
            Err(error) => Self::refuse(line, format!("{:.300}; see `pactfs batch --help`", error.to_string())),
        }
    }

    fn refuse(line: &[u8], why: String) -> BatchRequest {
        #[derive(Deserialize)]
        struct Envelope {
            #[serde(default)]
            id: Value,
            #[serde(default)]
            txn: Value,
            #[serde(default)]
            op: Value,
        }
        let salvaged =
            |_| Envelope { id: salvage(line, "\"id\""), txn: salvage(line, "\"txn\""), op: salvage(line, "\"op\"") };
        let Envelope { id, txn, op } = serde_json::from_slice(line).unwrap_or_else(salvaged);
        let error = Error::invalid(why);
        let action = if op == "commit" || op == "abort" { Ok(BatchAction::RefusedEnd(error)) } else { Err(error) };
        BatchRequest { id: exact(&id, line, "id"), label: label(&txn, line), action }
    }
}

fn label(txn: &Value, line: &[u8]) -> Option<String> {
    (!txn.is_null()).then(|| exact(txn, line, "txn"))
}

/// The JSON of a field's value. A number that is no integer of 64 bits has been rounded, so it is taken from the line.
fn exact(value: &Value, line: &[u8], field: &str) -> String {
    value.is_f64().then(|| spelling(line, field)).flatten().unwrap_or_else(|| value.to_string())
}

fn spelling(mut line: &[u8], field: &str) -> Option<String> {
    /// Takes a `{`, `:` or `,`, and the value after it.
    fn take<'a, T: DeserializeOwned>(line: &mut &'a [u8]) -> Option<(T, &'a [u8])> {
        let rest = line.trim_ascii_start().get(1..)?.trim_ascii_start();
        let mut values = serde_json::Deserializer::from_slice(rest).into_iter();
        let (value, text) = (values.next()?.ok()?, &rest[..values.byte_offset()]);
        *line = &rest[text.len()..];
        Some((value, text))
    }
    loop {
        let ((name, _), (IgnoredAny, text)): ((String, _), _) = (take(&mut line)?, take(&mut line)?);
        if name == field {
            return Some(String::from_utf8_lossy(text).into_owned());
        }
    }
}

/// The value that follows `key` near the start of a line that is not JSON as a whole, or else null.
fn salvage(line: &[u8], key: &str) -> Value {
    let head = String::from_utf8_lossy(&line[..line.len().min(SALVAGE_BYTES)]);
    let value = head.split_once(key).and_then(|(_, rest)| rest.trim_start().strip_prefix(':'));
    value.and_then(|value| serde_json::Deserializer::from_str(value).into_iter().next()?.ok()).unwrap_or_default()
}

impl Fields<'_> {
    fn action(self) -> Result<BatchAction> {
        if self.txid.is_some() && self.txn.is_null() && self.op != "outcome" {
            return Err(Error::invalid("only `outcome` takes `txid`; give the transaction's label as `txn`"));
        }
        let missing = |field: &str| Error::invalid(format!("{} needs `{field}`", self.op));
        let path = self.path.ok_or_else(|| missing("path"));
        let ends = self.from.zip(self.to).ok_or_else(|| missing("from` and `to"));
        let write = |path: FsPath, at| {
            let text = &self.data.as_ref().ok_or_else(|| missing("data"))?.0;
            let data = BASE64_STANDARD.decode(text.as_bytes());
            let data = data.map_err(|error| Error::invalid(format!("`data` is not base64: {error}")))?;
            let op = Op::Create { path: path.clone(), if_exists: IfExists::Keep, mode: None };
            Ok(BatchAction::Edit(BatchEdit { op, write: Some((path, at, data.into())) }))
        };
        let op = match self.op.as_str() {
            "begin" => return Ok(BatchAction::Begin),
            "commit" => return Ok(BatchAction::Commit),
            "abort" => return Ok(BatchAction::Abort),
            "flush" => return Ok(BatchAction::Flush),
            "outcome" => return self.txid.as_ref().ok_or_else(|| missing("txid"))?.parse().map(BatchAction::Outcome),
            "stat" => return path.map(BatchAction::Stat),
            "list" => return path.map(BatchAction::List),
            "read" => {
                let (offset, length) = (self.offset.unwrap_or(0), self.length.unwrap_or(TO_THE_END));
                return Ok(BatchAction::Read { path: path?, offset, length });
            }
            "write" => return write(path?, WriteAt::Offset(self.offset.ok_or_else(|| missing("offset"))?)),
            "append" => return write(path?, WriteAt::End),
            "mkdir" => Op::Mkdir { path: path?, parents: self.parents == Some(true), mode: None },
            "create" => Op::Create { path: path?, if_exists: IfExists::Refuse, mode: None },
            "truncate" => Op::Truncate { path: path?, size: self.size.ok_or_else(|| missing("size"))? },
            "rename" => ends.map(|(from, to)| Op::Rename { from, to, replace: true })?,
            "clone" => ends.map(|(from, to)| Op::Clone { from, to, recursive: true })?,
            "remove" if self.recursive == Some(true) => Op::Remove { path: path?, what: Removal::Tree },
            "remove" => Op::Remove { path: path?, what: Removal::FileOrEmptyFolder },
            other => return Err(Error::invalid(format!("there is no op \"{other:.40}\"; see `pactfs batch --help`"))),
        };
        Ok(BatchAction::Edit(BatchEdit { op, write: None }))
    }
}
