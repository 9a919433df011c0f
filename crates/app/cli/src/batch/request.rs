//! Tolerant parsing of requests. Whatever a line holds, it becomes one request and earns one reply, with its `id`
//! if that can be made out; nothing that a caller sends ends the batch.
//!
//! A script sends its commit without waiting for replies. So if a line is *unreadable*, which means that it does not
//! spell a request, the commit of each transaction that it may have belonged to is turned into an abort here.

use std::borrow::Cow;
use std::io::{self, BufRead, Read};

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use pactfs_client::TO_THE_END;
use pactfs_types::op::{IfExists, Op, Removal, WriteAt};
use pactfs_types::{Error, FsPath, Result, TxnId};
use rustc_hash::FxHashMap;
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::Value;

/// Room for 96 MiB of data.
const LINE_BYTES_MAX: usize = 128 << 20;
/// How much of a line that is not JSON is searched for its id and label.
const SALVAGE_BYTES: usize = 8 << 10;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub struct BatchRequest {
    /// As JSON.
    pub id: String,
    pub label: Option<String>,
    pub action: Result<BatchAction>,
    /// The number of its line, if that is unreadable.
    pub unreadable_line: Option<u64>,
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
    path: Option<String>,
    from: Option<String>,
    to: Option<String>,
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

/// Which transactions an unreadable line may have belonged to.
#[derive(Clone, Copy)]
enum Doubt {
    /// The one that its label names, or its own if it has none.
    Labelled,
    AnyOpen,
}

/// Follows which labels are open in the order of the input, which is ahead of what has been carried out.
#[derive(Default)]
pub struct RequestReader {
    lines: u64,
    open: FxHashMap<String, Begun>,
    /// The last line with [`Doubt::AnyOpen`].
    stray_line: Option<u64>,
    /// Its number, and what is wrong with it.
    pub first_unreadable_line: Option<(u64, String)>,
}

struct Begun {
    line: u64,
    /// One that has its label.
    unreadable_line: Option<u64>,
}

impl RequestReader {
    /// The next request, whose text is left in `line`, or `None` at the end of input. Blank lines are skipped.
    pub fn read(&mut self, input: &mut impl BufRead, line: &mut Vec<u8>) -> io::Result<Option<BatchRequest>> {
        let (mut request, doubt) = loop {
            line.clear();
            if input.take(LINE_BYTES_MAX as u64).read_until(b'\n', line)? == 0 {
                return Ok(None);
            }
            self.lines += 1;
            if line.len() == LINE_BYTES_MAX && !line.ends_with(b"\n") {
                input.skip_until(b'\n')?;
                let why = format!("a line may have {} MiB; send the data in several writes", LINE_BYTES_MAX >> 20);
                break BatchRequest::refuse(line, why);
            }
            // Files that were joined have a mark each.
            let text = line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line);
            if !text.trim_ascii_start().is_empty() {
                break BatchRequest::parse(text);
            }
        };
        if let Some(doubt) = self.doubt_label(&mut request, doubt) {
            request.unreadable_line = Some(self.lines);
            self.note_unreadable(doubt, &request);
        }
        self.follow_label(&mut request);
        Ok(Some(request))
    }

    /// A label that is not open may be a misspelling of any that is, whose other requests would all succeed.
    fn doubt_label(&self, request: &mut BatchRequest, doubt: Option<Doubt>) -> Option<Doubt> {
        if self.open.is_empty() || request.label.as_ref().is_none_or(|label| self.open.contains_key(label)) {
            return doubt;
        }
        if matches!(request.action, Ok(BatchAction::Edit(_))) {
            request.action = Err(not_begun());
            return Some(Doubt::AnyOpen);
        }
        doubt.and(Some(Doubt::AnyOpen))
    }

    fn note_unreadable(&mut self, doubt: Doubt, request: &BatchRequest) {
        if let Err(why) | Ok(BatchAction::RefusedEnd(why)) = &request.action {
            self.first_unreadable_line.get_or_insert_with(|| (self.lines, why.message.clone()));
        }
        match (doubt, request.label.as_ref().and_then(|label| self.open.get_mut(label))) {
            (Doubt::AnyOpen, _) => self.stray_line = Some(self.lines),
            (Doubt::Labelled, Some(begun)) => begun.unreadable_line = Some(self.lines),
            (Doubt::Labelled, None) => {}
        }
    }

    fn follow_label(&mut self, request: &mut BatchRequest) {
        let Some(label) = &request.label else { return };
        match request.action {
            Ok(BatchAction::Begin) => {
                self.open.entry(label.clone()).or_insert(Begun { line: self.lines, unreadable_line: None });
            }
            Ok(BatchAction::Abort | BatchAction::RefusedEnd(_)) => _ = self.open.remove(label),
            Ok(BatchAction::Commit) => {
                let Some(begun) = self.open.remove(label) else { return };
                if let Some(line) = begun.unreadable_line.or(self.stray_line.filter(|&stray| stray > begun.line)) {
                    request.action = Ok(BatchAction::RefusedEnd(Error::invalid(format!(
                        "the transaction was aborted, since line {line} could not be read and may have belonged to it"
                    ))));
                }
            }
            _ => {}
        }
    }
}

impl BatchRequest {
    fn parse(line: &[u8]) -> (Self, Option<Doubt>) {
        let fields = match serde_json::from_slice::<Fields>(line) {
            Ok(fields) => fields,
            Err(_) if line.contains(&0) => {
                return Self::refuse(line, "the line holds a NUL byte, as UTF-16 does; send UTF-8".to_owned());
            }
            // The error may quote a value of any length.
            Err(error) => return Self::refuse(line, format!("{:.300}; see `pactfs batch --help`", error.to_string())),
        };
        let (id, label) = (exact(&fields.id, line, "id"), label(&fields.txn, line));
        let (action, doubt) = match fields.action() {
            Ok(action) => (Ok(action), None),
            Err(Refusal::Value(error)) => (Err(error), None),
            Err(Refusal::Unreadable(why, doubt)) => (Err(Error::invalid(why)), Some(doubt)),
        };
        (Self { id, label, action, unreadable_line: None }, doubt)
    }

    fn refuse(line: &[u8], why: String) -> (Self, Option<Doubt>) {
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
        let envelope = serde_json::from_slice::<Envelope>(line);
        // A line that is not JSON may hold several requests, and one with no `txn` may have misspelt that.
        let doubt = if envelope.as_ref().is_ok_and(|it| !it.txn.is_null()) { Doubt::Labelled } else { Doubt::AnyOpen };
        let Envelope { id, txn, op } = envelope.unwrap_or_else(salvaged);
        let error = Error::invalid(why);
        let action = if op == "commit" || op == "abort" { Ok(BatchAction::RefusedEnd(error)) } else { Err(error) };
        (Self { id: exact(&id, line, "id"), label: label(&txn, line), action, unreadable_line: None }, Some(doubt))
    }
}

pub fn not_begun() -> Error {
    Error::invalid("no transaction has this label; send `begin` first")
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

enum Refusal {
    Unreadable(String, Doubt),
    /// The request is clear, but names a path or a transaction that cannot exist. That is like one that does not.
    Value(Error),
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Self::Value(error)
    }
}

impl Fields<'_> {
    fn action(self) -> Result<BatchAction, Refusal> {
        if self.txid.is_some() && self.txn.is_null() && self.op != "outcome" {
            let why = "only `outcome` takes `txid`; give the transaction's label as `txn`";
            return Err(Refusal::Unreadable(why.to_owned(), Doubt::AnyOpen));
        }
        let unreadable = |why: String| Refusal::Unreadable(why, Doubt::Labelled);
        let missing = |field: &str| unreadable(format!("{} needs `{field}`", self.op));
        let path = self.path.ok_or_else(|| missing("path")).and_then(|path| Ok(FsPath::try_from(path)?));
        let ends = self.from.zip(self.to).ok_or_else(|| missing("from` and `to"));
        let ends = ends.and_then(|(from, to)| Ok((FsPath::try_from(from)?, FsPath::try_from(to)?)));
        let write = |path: FsPath, at| {
            let text = &self.data.as_ref().ok_or_else(|| missing("data"))?.0;
            let data = BASE64_STANDARD.decode(text.as_bytes());
            let data = data.map_err(|error| unreadable(format!("`data` is not base64: {error}")))?;
            let op = Op::Create { path: path.clone(), if_exists: IfExists::Keep, mode: None };
            Ok(BatchAction::Edit(BatchEdit { op, write: Some((path, at, data.into())) }))
        };
        let op = match self.op.as_str() {
            "begin" => return Ok(BatchAction::Begin),
            "commit" => return Ok(BatchAction::Commit),
            "abort" => return Ok(BatchAction::Abort),
            "flush" => return Ok(BatchAction::Flush),
            "outcome" => return Ok(BatchAction::Outcome(self.txid.as_ref().ok_or_else(|| missing("txid"))?.parse()?)),
            "stat" => return path.map(BatchAction::Stat),
            "list" => return path.map(BatchAction::List),
            "read" => {
                let (offset, length) = (self.offset.unwrap_or(0), self.length.unwrap_or(TO_THE_END));
                return Ok(BatchAction::Read { path: path?, offset, length });
            }
            "write" => return write(path?, WriteAt::Offset(self.offset.ok_or_else(|| missing("offset"))?)),
            "append" => return write(path?, WriteAt::End),
            "mkdir" => Op::Mkdir { path: path?, parents: self.parents == Some(true), mode: None },
            "create" if self.data.as_ref().is_some_and(|data| !data.0.is_empty()) => {
                return Err(unreadable("create makes an empty file, and takes no `data`; use write".to_owned()));
            }
            "create" => Op::Create { path: path?, if_exists: IfExists::Refuse, mode: None },
            "truncate" => Op::Truncate { path: path?, size: self.size.ok_or_else(|| missing("size"))? },
            "rename" => ends.map(|(from, to)| Op::Rename { from, to, replace: true })?,
            "clone" => ends.map(|(from, to)| Op::Clone { from, to, recursive: true })?,
            "remove" if self.recursive == Some(true) => Op::Remove { path: path?, what: Removal::Tree },
            "remove" => Op::Remove { path: path?, what: Removal::FileOrEmptyFolder },
            other => return Err(unreadable(format!("there is no op \"{other:.40}\"; see `pactfs batch --help`"))),
        };
        Ok(BatchAction::Edit(BatchEdit { op, write: None }))
    }
}
