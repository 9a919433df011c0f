//! The history: what clients sent and got back, and in what order. [`Recorder`] makes the calls and writes them down.
//!
//! Each transaction that writes also appends its number to one file, [`ORDER_FILE`]. Appends read nothing and land in
//! the order of their commits, so that adds no conflict, and the file's final content says which transactions
//! committed, how often, and in what order.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pactfs_client::{Change, Client, Files, Transaction};
use pactfs_types::coordinator::Outcome;
use pactfs_types::op::{AttributeChange, Detail, IfExists, Op, Removal, WriteAt};
use pactfs_types::{Error, ErrorKind, FsPath, Result, TxnId};
use parking_lot::{Mutex, MutexGuard};

use crate::model::{ModelAnswer, ModelData, ModelEdit, ModelReply, ModelStep, Question};

pub static ORDER_FILE: LazyLock<FsPath> = LazyLock::new(|| "/order".parse().expect("it is a path"));

/// Orders the events of a history as they really happened.
pub type Stamp = u64;
pub const NEVER: Stamp = Stamp::MAX;

/// A transaction, or a read outside any. Its number is its place in the history.
#[derive(Debug)]
pub struct Record {
    pub txn: Option<TxnId>,
    /// The named snapshot that it reads, and whether it was told that there is none.
    pub at: Option<String>,
    pub lacked_snapshot: bool,
    pub began: Stamp,
    /// When its first answer came. By then it had its snapshot.
    pub answered: Stamp,
    pub steps: Vec<(ModelStep, ModelReply)>,
    /// For one that writes: when it asked to commit, and its last step, which went with that request.
    pub commit: Option<(Stamp, ModelStep)>,
    /// For one that only reads: when it asked to commit.
    pub finished_reading: Option<Stamp>,
    /// What anyone was told of its outcome.
    pub told: Vec<Telling>,
}

impl Record {
    pub fn asked_to_commit(&self) -> Option<Stamp> {
        self.commit.as_ref().map(|(asked, _)| *asked).or(self.finished_reading)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Telling {
    pub asked: Stamp,
    pub answered: Stamp,
    pub outcome: Outcome,
}

#[derive(Default)]
pub struct History {
    last_stamp: AtomicU64,
    records: Mutex<Vec<Record>>,
}

impl History {
    pub fn records(&self) -> MutexGuard<'_, Vec<Record>> {
        self.records.lock()
    }

    fn stamp(&self) -> Stamp {
        self.last_stamp.fetch_add(1, Relaxed)
    }

    /// Asks what became of the transaction with this number, and notes the answer.
    pub async fn learn(&self, number: usize, asking: impl Future<Output = Result<Outcome>>) -> Result<Outcome> {
        let asked = self.stamp();
        asking.await.inspect(|&outcome| self.tell(number, asked, outcome))
    }

    fn tell(&self, number: usize, asked: Stamp, outcome: Outcome) {
        tracing::debug!(number, ?outcome, "told");
        self.records()[number].told.push(Telling { asked, answered: self.stamp(), outcome });
    }
}

/// Its calls fail only with errors after which nothing more can be asked.
pub struct Recorder<'a> {
    history: &'a History,
    pub number: usize,
    files: Files,
    txn: Option<Transaction>,
}

impl<'a> Recorder<'a> {
    pub async fn begin(history: &'a History, client: &Client, at: Option<String>) -> Result<Self> {
        let txn = match &at {
            Some(snapshot) => client.begin_at(snapshot).await?,
            None => client.begin().await?,
        };
        Ok(Self::new(history, Files::clone(&txn), Some(txn), at))
    }

    pub async fn begin_again(history: &'a History, client: &Client, lost: TxnId) -> Result<Self> {
        let txn = client.begin_again(lost).await?;
        Ok(Self::new(history, Files::clone(&txn), Some(txn), None))
    }

    /// For one question, outside any transaction.
    pub fn query(history: &'a History, client: &Client, at: Option<String>) -> Self {
        Self::new(history, at.as_ref().map_or(client.files(), |snapshot| client.at(snapshot)), None, at)
    }

    fn new(history: &'a History, files: Files, txn: Option<Transaction>, at: Option<String>) -> Self {
        let mut records = history.records();
        tracing::debug!(number = records.len(), txn = ?txn.as_ref().map(|txn| txn.id().to_string()), ?at, "begins");
        records.push(Record {
            txn: txn.as_ref().map(Transaction::id),
            at,
            lacked_snapshot: false,
            began: history.stamp(),
            answered: NEVER,
            steps: Vec::new(),
            commit: None,
            finished_reading: None,
            told: Vec::new(),
        });
        Self { history, number: records.len() - 1, files, txn }
    }

    pub fn id(&self) -> TxnId {
        self.txn.as_ref().expect("it is a transaction").id()
    }

    pub async fn ask(&self, question: Question) -> Result<ModelReply> {
        let files = &self.files;
        let answer = match &question {
            Question::Read { file, offset, length } => {
                files.read_range(file, *offset, *length).await.map(|bytes| ModelAnswer::Data(ModelData(bytes)))
            }
            Question::Size(file) => files.stat(file).await.map(|stat| ModelAnswer::Size(stat.size)),
            Question::List(folder) => {
                let entries = files.list(folder, Detail::Names).await;
                entries.map(|entries| ModelAnswer::Names(entries.into_iter().map(|entry| entry.name).collect()))
            }
            Question::Snapshots => {
                files.snapshots().await.map(|all| ModelAnswer::Names(all.into_iter().map(|it| it.name).collect()))
            }
        };
        self.note(ModelStep::Ask(question), answer)
    }

    pub async fn change(&self, edits: Vec<ModelEdit>) -> Result<ModelReply> {
        let applied = self.stage(&edits).await?.apply().await;
        self.note(ModelStep::Change(edits), applied.map(|()| ModelAnswer::Done))
    }

    /// Sends its bytes to datanodes now, rather than at the commit.
    pub async fn flush(&self) -> Result<()> {
        self.files.flush().await
    }

    /// Commits a transaction that has only read.
    pub async fn finish_reading(self) -> Result<()> {
        let asked = self.history.stamp();
        self.history.records()[self.number].finished_reading = Some(asked);
        let committed = self.txn.as_ref().expect("it is a transaction").commit().await;
        self.note_end(asked, &committed);
        committed
    }

    pub async fn abort(self) -> Result<Outcome> {
        self.history.learn(self.number, self.txn.expect("it is a transaction").abort()).await
    }

    pub async fn commit(self, mut last: Vec<ModelEdit>) -> Result<()> {
        let data = ModelData((self.number as u32).to_le_bytes().to_vec().into());
        last.push(ModelEdit::Write { file: ORDER_FILE.clone(), at: WriteAt::End, data });
        let (change, step) = (self.stage(&last).await?, ModelStep::Change(last));
        let asked = self.history.stamp();
        tracing::debug!(number = self.number, ?step, "commits");
        self.history.records()[self.number].commit = Some((asked, step.clone()));
        let committed = change.commit().await;
        self.note_end(asked, &committed);
        if let Err(error) = &committed {
            // A step that failed has read something, like any other.
            _ = self.note(step, Err(error.clone()));
        }
        committed
    }

    fn note_end(&self, asked: Stamp, committed: &Result<()>) {
        match committed {
            Ok(()) => self.history.tell(self.number, asked, Outcome::Committed),
            Err(error) if error.kind == ErrorKind::Unknown => {}
            Err(_) => self.history.tell(self.number, asked, Outcome::Aborted),
        }
    }

    async fn stage(&self, edits: &[ModelEdit]) -> Result<Change> {
        let mut change = self.files.change().await?;
        for edit in edits.iter().cloned() {
            let op = match edit {
                ModelEdit::Write { file, at, data } => {
                    change.extend(file.parent().map(|path| Op::Mkdir { path, parents: true, mode: None }));
                    change.push(Op::Create { path: file.clone(), if_exists: IfExists::Keep, mode: None });
                    change.write(&file, at, data.0).await?;
                    continue;
                }
                ModelEdit::Truncate { file, size } => Op::Truncate { path: file, size },
                ModelEdit::SetCopies { file, copies } => {
                    let change = AttributeChange { copies: Some(copies), ..AttributeChange::default() };
                    Op::SetAttributes { path: file, change }
                }
                ModelEdit::Rename { from, to } => Op::Rename { from, to, replace: true },
                ModelEdit::Clone { from, to } => Op::Clone { from, to, recursive: true },
                ModelEdit::Remove(path) => Op::Remove { path, what: Removal::Tree },
                ModelEdit::CreateSnapshot(name) => Op::CreateSnapshot { name },
                ModelEdit::DeleteSnapshot(name) => Op::DeleteSnapshot { name },
            };
            change.push(op);
        }
        Ok(change)
    }

    fn note(&self, step: ModelStep, result: Result<ModelAnswer>) -> Result<ModelReply> {
        tracing::debug!(number = self.number, ?step, ?result, "answered");
        let record = &mut self.history.records()[self.number];
        let reply = match result {
            Err(error) if error.kind.ends_transaction() || error.kind == ErrorKind::Corrupt => return Err(error),
            Err(error) if lacks_snapshot(&error) && record.at.is_some() => {
                (record.lacked_snapshot, record.answered) = (true, self.history.stamp());
                return Err(error);
            }
            result => result.map_err(|error| error.kind),
        };
        record.answered = record.answered.min(self.history.stamp());
        record.steps.push((step, reply.clone()));
        Ok(reply)
    }
}

/// Only its message tells this from a file that the snapshot lacks.
fn lacks_snapshot(error: &Error) -> bool {
    error.kind == ErrorKind::NotFound && error.message.contains("snapshot")
}
