//! Strict serializability, from what clients saw.
//!
//! The order file lists the commits. Running them on the model in that order gives a row of states, and then:
//!
//! - each commit must have seen, in every step, what it would have seen alone at its place in the row;
//! - everything else, failed transactions included, must have seen one state of the row, plus its own changes;
//! - that state is no earlier than any that was acknowledged or seen before it began, and holds no commit that was
//!   asked for after it was answered;
//! - whoever was told that a transaction committed, or never will, was told the truth.
//!
//! Where several states fit a reader it is given the earliest, which leaves the most room for those after it.

use std::collections::BTreeMap;

use pactfs_types::coordinator::Outcome;

use crate::history::{NEVER, Record, Stamp, Telling};
use crate::model::{Model, ModelEdit, ModelStep};

/// `order` is the content of the order file, once no transaction can commit any more.
pub fn check(records: &[Record], order: &[u8]) -> Result<(), String> {
    let order: Vec<usize> = order.as_chunks().0.iter().map(|number| u32::from_le_bytes(*number) as usize).collect();
    let mut row = SerialOrder::replay(records, &order)?;
    for (number, record) in records.iter().enumerate() {
        let place = order.iter().position(|&committed| committed == number);
        let checked = check_tellings(record, place.is_some()).and_then(|()| row.place(record, place));
        checked.map_err(|why| format!("transaction #{number} {why}: {record:?}"))?;
    }
    Ok(())
}

fn check_tellings(record: &Record, is_in_order_file: bool) -> Result<(), String> {
    // A commit that only read leaves no trace but what is said of it, which must agree with itself.
    let is_said_to_have = record.told.iter().any(|told| told.outcome == Outcome::Committed);
    let has_committed = is_in_order_file || (record.finished_reading.is_some() && is_said_to_have);
    // A client that gives up before its commit has left knows the outcome before the coordinator does.
    let is_own = |told: &Telling| record.asked_to_commit() == Some(told.asked);
    let finals = record.told.iter().filter(|told| match told.outcome {
        Outcome::Committed => true,
        Outcome::Aborted => !is_own(told),
        Outcome::Open => false,
    });
    let settled = finals.map(|told| told.answered).min().unwrap_or(NEVER);
    record.told.iter().try_for_each(|told| match told.outcome {
        Outcome::Committed if !has_committed => Err("was acknowledged, and is lost".to_owned()),
        Outcome::Aborted if has_committed => Err("committed, though someone was told that it never would".to_owned()),
        Outcome::Open if told.asked > settled => Err("was open again after its end".to_owned()),
        _ => Ok(()),
    })
}

struct SerialOrder {
    /// Before each commit, and after the last.
    states: Vec<Model>,
    /// When each commit was asked for.
    asked: Vec<Stamp>,
    /// From each stamp on, nobody who begins may see a state before that one.
    floors: Vec<(Stamp, usize)>,
    /// The states that each named snapshot could be.
    snapshots: BTreeMap<String, Vec<usize>>,
}

impl SerialOrder {
    fn replay(records: &[Record], order: &[usize]) -> Result<Self, String> {
        let mut row =
            Self { states: vec![Model::default()], asked: Vec::new(), floors: Vec::new(), snapshots: BTreeMap::new() };
        for (place, &number) in order.iter().enumerate() {
            let record = records.get(number).ok_or("the order file holds bytes that nobody wrote")?;
            let complain = |why: String| format!("transaction #{number}, commit {place}, {why}: {record:?}");
            let (asked, last) = record.commit.as_ref().ok_or_else(|| complain("never asked to commit".into()))?;
            if order[..place].contains(&number) {
                return Err(complain("committed twice".into()));
            }
            let mut state = rerun(record, &row.states[place]).map_err(complain)?;
            state.run(last).map_err(|kind| complain(format!("should have failed with {kind:?}")))?;
            row.states.push(state);
            row.asked.push(*asked);
            let acknowledged = record.told.iter().filter(|told| told.outcome == Outcome::Committed);
            row.floors.extend(acknowledged.map(|told| (told.answered, place + 1)));
        }
        Ok(row)
    }

    /// Finds the states that `record` may have had as its snapshot. Records come in the order in which they began.
    fn place(&mut self, record: &Record, commit: Option<usize>) -> Result<(), String> {
        let floors = self.floors.iter().filter(|(since, _)| *since < record.began);
        let floor = floors.map(|(_, state)| *state).max().unwrap_or(0);
        let ceiling = self.asked.iter().take_while(|asked| **asked < record.answered).count();
        let window = floor..=commit.map_or(ceiling, |place| place.min(ceiling));
        if record.answered == NEVER && commit.is_none() {
            return Ok(());
        }
        let fits = |state: &usize| match &record.at {
            Some(name) => self.states[*state].snapshots.contains(name) != record.lacked_snapshot,
            None => rerun(record, &self.states[*state]).is_ok(),
        };
        let Some(earliest) = window.clone().find(fits) else {
            let elsewhere: Vec<_> = (0..self.states.len()).filter(fits).collect();
            let why = rerun(record, &self.states[floor]).err().unwrap_or_default();
            return Err(format!("should have seen a state in {window:?}, and fits only {elsewhere:?} ({why})"));
        };
        if let Some(name) = commit.and_then(|_| snapshot_made_by(record)) {
            self.snapshots.insert(name.to_owned(), window.filter(fits).collect());
        }
        self.floors.push((record.answered, earliest));
        let Some(name) = record.at.as_ref().filter(|_| !record.lacked_snapshot) else { return Ok(()) };
        let candidates = self.snapshots.entry(name.clone()).or_default();
        candidates.retain(|&state| rerun(record, &self.states[state]).is_ok());
        if candidates.is_empty() { Err(format!("saw what snapshot {name} never held")) } else { Ok(()) }
    }
}

/// Runs a record's steps from `state`, if they get the replies that they really got.
fn rerun(record: &Record, state: &Model) -> Result<Model, String> {
    let mut state = state.clone();
    for (step, reply) in &record.steps {
        let expected = state.run(step);
        if expected != *reply {
            return Err(format!("got {reply:?} and not {expected:?} for {step:?}"));
        }
    }
    Ok(state)
}

/// A transaction names any snapshot that it makes after itself.
fn snapshot_made_by(record: &Record) -> Option<&str> {
    let steps = record.steps.iter().map(|(step, _)| step).chain(record.commit.iter().map(|(_, step)| step));
    let mut edits = steps.flat_map(|step| if let ModelStep::Change(edits) = step { &edits[..] } else { &[] });
    edits.find_map(|edit| if let ModelEdit::CreateSnapshot(name) = edit { Some(name.as_str()) } else { None })
}
