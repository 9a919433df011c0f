//! The write-ahead log of scripts. The commit of a batch also begins and ends the warrants of its runs.
//!
//! ```text
//! /.pactfs/jobs/scripts/
//!     running/ID.RUN-HASH/      a run's warrant is good while this exists
//!         won                   made by an atomic run's own commit
//!     private/                  closed to users
//!         log/SEGMENT/NUMBER    a batch, or a part of a large one: in its note, or in the file if it is one large submission
//!         bodies/SEGMENT        the scripts and environments that were submitted in that segment, end to end
//!         checkpoints/SEGMENT   the table as it was before that segment, which replaces all earlier ones
//!         history/NUMBER        the statuses of archived scripts
//!         pages/NUMBER          the index of that part of the history, once it is full
//! ```
//!
//! A note needs no datanode, so scripts start, end and are cancelled at the namenodes' pace, and even when the datanodes are full.

use bytes::Bytes;
use pactfs_client::{Files, Transaction};
use pactfs_job_api::failpoint::failpoint;
use pactfs_job_api::job;
use pactfs_job_api::record::{decode, encode};
use pactfs_job_api::scripts::ScriptRun;
use pactfs_types::op::{Detail, IfExists, JOBS_FOLDER, Op, Removal, SYSTEM_FOLDER, WriteAt};
use pactfs_types::{Error, FsPath, Result};

use super::{Ledger, absent_as_none, stat};
use crate::scripts::events::{BodyPlace, DraftEvent, RunFence, ScriptBatch, ScriptEvent};
use crate::scripts::table::ScriptTable;

const NOTE_BYTES_MAX: usize = 64 << 10;
/// So many fit in a note.
const SCRIPTS_PER_ACTION_MAX: usize = 4096;
/// What a batch adds to a segment's cost beside its own bytes.
const BATCH_COST_BYTES: u64 = 16 << 10;

/// Where the next batch goes.
#[derive(Clone, Copy, Default)]
pub(crate) struct LogEnd {
    pub segment: u64,
    batches: u64,
    pub bodies_bytes: u64,
    /// How much a checkpoint would free, roughly.
    pub cost_bytes: u64,
}

/// What one commit is to record.
pub(crate) struct DraftBatch {
    pub at_ms: u64,
    pub events: Vec<DraftEvent>,
    pub bodies: Bytes,
}

impl LogEnd {
    pub fn start_of(segment: u64) -> Self {
        Self { segment, ..Self::default() }
    }

    fn path(self) -> FsPath {
        scripts_path(&format!("private/log/{:012}/{:012}", self.segment, self.batches))
    }

    fn after(self, record: &[u8]) -> Self {
        Self { batches: self.batches + 1, cost_bytes: self.cost_bytes + BATCH_COST_BYTES + record.len() as u64, ..self }
    }

    fn with_bodies(self, bodies: &[u8]) -> Self {
        let bytes = bodies.len() as u64;
        Self { bodies_bytes: self.bodies_bytes + bytes, cost_bytes: self.cost_bytes + bytes, ..self }
    }
}

impl Ledger {
    /// Tries once. After any error it may have committed, so call it again as a repeat. It returns the batch of
    /// whichever try has committed.
    pub async fn append_batch(
        &self,
        end: LogEnd,
        draft: &DraftBatch,
        is_repeat: bool,
    ) -> Result<(ScriptBatch, LogEnd)> {
        let work = |txn: Transaction| async move {
            if is_repeat && let [Some(_)] = self.look(&txn, [stat(end.path())]).await? {
                return self.read_parts(&txn, end, draft).await;
            }
            let batch = with_wins(&txn, draft).await?;
            let (mut after, mut change) = (end.with_bodies(&draft.bodies), txn.change().await?);
            change.push(stat(job::lease(self.term)));
            if end.batches == 0 {
                let folders = [("", 0o711), ("running", 0o711), ("private", 0o700), ("private/bodies", 0o700)];
                change.extend(folders.map(|(below, mode)| ensure_folder(scripts_path(below), mode)));
                change.extend([
                    ensure_folder(numbered("log", end.segment), 0o700),
                    new_file(numbered("bodies", end.segment)),
                ]);
            }
            for record in parts_of(&batch) {
                change.push(new_file(after.path()));
                if record.len() <= NOTE_BYTES_MAX {
                    change.push(Op::WriteNote { path: after.path(), note: record.clone() });
                } else {
                    change.write(&after.path(), WriteAt::Offset(0), record.clone()).await?;
                }
                after = after.after(&record);
            }
            if !draft.bodies.is_empty() {
                change
                    .write(&numbered("bodies", end.segment), WriteAt::Offset(end.bodies_bytes), draft.bodies.clone())
                    .await?;
            }
            change.extend(draft.events.iter().flat_map(fencing));
            failpoints("recording", &batch).await;
            change.commit().await?;
            failpoints("recorded", &batch).await;
            Ok((batch, after))
        };
        self.client.transact(work).await
    }

    /// The batch that we have committed at `end`. Nobody else has written to the log, or `look` would fail.
    async fn read_parts(&self, txn: &Transaction, end: LogEnd, draft: &DraftBatch) -> Result<(ScriptBatch, LogEnd)> {
        let (mut end, mut events) = (end.with_bodies(&draft.bodies), Vec::new());
        while let [Some(_)] = self.look(txn, [stat(end.path())]).await? {
            let record = read_batch(txn, end, txn.read_note(&end.path()).await?).await?;
            events.extend(decode::<ScriptBatch>(&record)?.events);
            end = end.after(&record);
        }
        Ok((ScriptBatch { at_ms: draft.at_ms, events }, end))
    }

    pub async fn script_body(&self, BodyPlace { segment, offset, bytes }: BodyPlace) -> Result<Bytes> {
        self.client.read_range(&numbered("bodies", segment), offset, bytes).await
    }
}

/// Encodes a batch as several that together have its effect. Each fits in a note, unless it is one submission.
fn parts_of(batch: &ScriptBatch) -> Vec<Bytes> {
    let events = batch.events.iter().flat_map(|event| match *event {
        ScriptEvent::Acted { nonce, action, ref scripts } if !scripts.is_empty() => {
            let some = |scripts: &[_]| ScriptEvent::Acted { nonce, action, scripts: scripts.to_vec() };
            scripts.chunks(SCRIPTS_PER_ACTION_MAX).map(some).collect()
        }
        _ => vec![event.clone()],
    });
    // One with no events takes its place in the log too.
    let (mut parts, mut last_bytes) = (vec![ScriptBatch { at_ms: batch.at_ms, events: Vec::new() }], 0);
    for event in events {
        let alone = ScriptBatch { at_ms: batch.at_ms, events: vec![event] };
        let bytes = encode(&alone).len();
        last_bytes += bytes;
        match parts.last_mut() {
            Some(last) if last_bytes <= NOTE_BYTES_MAX => last.events.extend(alone.events),
            _ => {
                parts.push(alone);
                last_bytes = bytes;
            }
        }
    }
    parts.iter().map(encode).collect()
}

/// Applies all batches from the start of `segment` on.
pub(super) async fn replay(files: &Files, table: &mut ScriptTable, segment: u64) -> Result<LogEnd> {
    let mut end = LogEnd::start_of(segment);
    // A segment with no batch has no folder.
    for segment in numbers_in(files, "log").await?.into_iter().filter(|&number| number >= segment) {
        let batches = files.list(&numbered("log", segment), Detail::StatsAndNotes).await?;
        let bodies_bytes = files.stat(&numbered("bodies", segment)).await?.size;
        end = LogEnd { segment, batches: 0, bodies_bytes, cost_bytes: end.cost_bytes + bodies_bytes };
        for entry in batches {
            if entry.name.parse() != Ok(end.batches) {
                return Err(Error::corrupt(format!("{} is missing", end.path())));
            }
            let record = read_batch(files, end, entry.note.unwrap_or_default()).await?;
            table.apply(&decode(&record)?);
            end = end.after(&record);
        }
    }
    Ok(end)
}

async fn read_batch(files: &Files, at: LogEnd, note: Bytes) -> Result<Bytes> {
    if note.is_empty() { files.read(&at.path()).await } else { Ok(note) }
}

/// Looks whether each atomic run that ends has committed. If one commits after that, `txn` loses a conflict.
async fn with_wins(txn: &Transaction, draft: &DraftBatch) -> Result<ScriptBatch> {
    let mut events = Vec::from_iter(draft.events.iter().map(|draft| draft.event.clone()));
    let (mut verdicts, mut looks) = (Vec::new(), Vec::new());
    for (event, DraftEvent { fence, .. }) in events.iter_mut().zip(&draft.events) {
        if let (ScriptEvent::Ended { has_won, .. }, Some(RunFence { warrant, is_atomic: true })) = (event, fence) {
            verdicts.push(has_won);
            looks.push(vec![stat(ScriptRun::won_path_of(warrant))]);
        }
    }
    if !looks.is_empty() {
        for (has_won, found) in verdicts.into_iter().zip(txn.run_steps(looks).await?) {
            *has_won = absent_as_none(found)?.is_some();
        }
    }
    Ok(ScriptBatch { at_ms: draft.at_ms, events })
}

fn fencing(DraftEvent { event, fence }: &DraftEvent) -> Vec<Op> {
    let Some(RunFence { warrant, is_atomic }) = fence else { return Vec::new() };
    let path = warrant.run_folder().expect("it is a run's warrant");
    // Only the warrant's holder knows its name. Were it given to the submitter, their quota could refuse the whole batch.
    let mut ops = vec![ensure_folder(path.clone(), if *is_atomic { 0o733 } else { 0o700 })];
    // An end makes sure of the folder too, since an administrator may have removed it.
    ops.extend(matches!(event, ScriptEvent::Ended { .. }).then_some(Op::Remove { path, what: Removal::Tree }));
    ops
}

async fn failpoints(when: &str, batch: &ScriptBatch) {
    for event in batch.events.iter().filter(|_| cfg!(debug_assertions)) {
        let what = match event {
            ScriptEvent::Submitted { .. } => "submission",
            ScriptEvent::Acted { .. } => "action",
            ScriptEvent::Started(..) => "start",
            ScriptEvent::SkippedThrough(_) => "skip",
            ScriptEvent::Ended { .. } => "end",
        };
        failpoint(&format!("{when}-script-{what}")).await;
    }
}

pub(super) fn scripts_path(below: &str) -> FsPath {
    format!("/{SYSTEM_FOLDER}/{JOBS_FOLDER}/scripts/{below}").trim_end_matches('/').parse().expect("it is a path")
}

/// Names sort as their numbers do.
pub(super) fn numbered(folder: &str, number: u64) -> FsPath {
    scripts_path(&format!("private/{folder}/{number:012}"))
}

pub(super) async fn numbers_in(files: &Files, folder: &str) -> Result<Vec<u64>> {
    let entries = absent_as_none(files.list(&scripts_path(&format!("private/{folder}")), Detail::Names).await)?;
    Ok(entries.into_iter().flatten().filter_map(|entry| entry.name.parse().ok()).collect())
}

pub(super) fn ensure_folder(path: FsPath, mode: u16) -> Op {
    Op::Mkdir { path, parents: true, mode: Some(mode) }
}

pub(super) fn new_file(path: FsPath) -> Op {
    Op::Create { path, if_exists: IfExists::Refuse, mode: Some(0o600) }
}
