//! Deduplication for `job logs --follow`. The scheduler sends the tail of each attempt's stderr again and again, and
//! the tails overlap. This turns them into one stream in which each line comes once.
//!
//! For example, if the tail `b\nc\nd\n` comes with a count of 4 lines, and 2 have been shown, then `c` and `d` are new.

use std::collections::HashMap;

use serde::Serialize;

use crate::job::AttemptId;
use crate::report::{AttemptOutcome, AttemptReport, Stage};

/// What [`JobClient::follow_logs`](crate::JobClient::follow_logs) tells of one attempt.
#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct LogNews {
    pub stage: Stage,
    pub task: u32,
    pub attempt: u32,
    /// Lines that came before `lines`, and too fast to be shown.
    pub skipped: u64,
    pub lines: Vec<String>,
    pub outcome: AttemptOutcome,
    /// Why it did not commit, or nothing.
    pub reason: String,
}

#[derive(Default)]
pub(crate) struct LogFollower {
    /// How many of each attempt's lines have been told or skipped, and its outcome as last told.
    told: HashMap<AttemptId, (u64, AttemptOutcome)>,
}

impl LogFollower {
    pub fn news(&mut self, id: AttemptId, report: AttemptReport) -> Option<LogNews> {
        let AttemptReport { stage, task, attempt, outcome, reason, stderr, stderr_lines, .. } = report;
        let (lines_told, outcome_told) = self.told.entry(id).or_insert((0, AttemptOutcome::Running));
        let has_ended = outcome != AttemptOutcome::Running;
        if !has_ended && *outcome_told != AttemptOutcome::Running {
            return None;
        }
        let (skipped, lines) = new_lines(&stderr, stderr_lines, has_ended, lines_told);
        let is_news = std::mem::replace(outcome_told, outcome) != outcome || !lines.is_empty();
        is_news.then_some(LogNews { stage, task, attempt, skipped, lines, outcome, reason })
    }
}

/// `tail` is the end of a text with so many `newlines`. An unfinished line counts only once the text `has_ended`.
fn new_lines(tail: &str, newlines: u64, has_ended: bool, told: &mut u64) -> (u64, Vec<String>) {
    let mut lines: Vec<&str> = tail.split('\n').collect();
    let counts_last = has_ended && lines.last().is_some_and(|last| !last.is_empty());
    lines.truncate(lines.len() - usize::from(!counts_last));
    let new = newlines.saturating_add(counts_last.into()).saturating_sub(*told);
    *told += new;
    let shown = new.min(lines.len() as u64);
    (new - shown, lines[lines.len() - shown as usize..].iter().map(|&line| line.to_owned()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_line_comes_once_or_is_counted_as_skipped() {
        let mut told = 0;
        let mut next = |tail, newlines, has_ended| {
            let (skipped, lines) = new_lines(tail, newlines, has_ended, &mut told);
            (skipped, lines.join(" "))
        };
        assert_eq!(next("a\na\nb", 2, false), (0, "a a".into()));
        assert_eq!(next("a\n", 1, false), (0, "".into()));
        assert_eq!(next("a\na\nbb\n", 3, false), (0, "bb".into()));
        assert_eq!(next("y\nz\nend", 9, true), (4, "y z end".into()));
        assert_eq!(next("y\nz\nend", 9, true), (0, "".into()));
    }
}
