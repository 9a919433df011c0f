//! Searching the log by a sequential scan, one segment for each page. Gaps are worked out here, from what is missing.

use pactfs_types::audit::{AuditCursor, AuditEvent, AuditPage, AuditRecord, AuditSearch};

use crate::frame;
use crate::segments::LogSegments;

const DROPPED: &str = "these records were dropped to keep the log within its size, or lost with a disk";
const UNSEALED: &str = "the namenode stopped before it had written its last records, or they are damaged";

/// The log is whole only if it reaches back to `formatted_ms`.
pub(crate) fn page(segments: &LogSegments, search: &AuditSearch, formatted_ms: u64) -> AuditPage {
    let all = segments.all();
    let cursor = search.resume.unwrap_or_else(|| match all.iter().rfind(|it| it.begun_ms < search.since_ms) {
        Some(segment) => AuditCursor { segment: segment.number, at_ms: segment.begun_ms },
        None => AuditCursor { segment: 0, at_ms: formatted_ms },
    });
    let mut rest = all.iter().skip_while(|segment| segment.number < cursor.segment);
    let (Some(segment), successor) = (rest.next(), rest.next()) else { return AuditPage::default() };

    let mut records = Vec::new();
    if segment.number != cursor.segment || (segment.number == 0 && segment.begun_ms > cursor.at_ms) {
        records.push(gap(cursor.at_ms.min(segment.begun_ms), segment.begun_ms, DROPPED));
    }
    let content = segments.read(segment).unwrap_or_default();
    let (mut unread, mut at_ms) = (&content[..], segment.begun_ms);
    while let Some(record) = frame::take_record(&mut unread) {
        at_ms = record.at_ms;
        records.push(record);
    }
    let is_cut_short = content.len() - unread.len() < segment.bytes as usize;
    match successor {
        Some(successor) if !unread.starts_with(&frame::seal()) => {
            records.push(gap(at_ms, successor.begun_ms.max(at_ms), UNSEALED))
        }
        None if is_cut_short => records.push(gap(at_ms, u64::MAX, UNSEALED)),
        _ => {}
    }
    records.retain_mut(|record| narrow(record, search));
    AuditPage { records, next: successor.map(|_| AuditCursor { segment: segment.number + 1, at_ms }) }
}

pub(crate) fn gap(at_ms: u64, until_ms: u64, reason: &str) -> AuditRecord {
    AuditRecord { at_ms, event: AuditEvent::Gap { until_ms, reason: reason.to_owned() } }
}

/// Leaves in a record what the search asks for, and says whether that is anything.
fn narrow(record: &mut AuditRecord, search: &AuditSearch) -> bool {
    match &mut record.event {
        AuditEvent::Accesses { actor, accesses, .. } => {
            accesses.retain(|access| search.path.as_ref().is_none_or(|path| access.concerns(path.as_str())));
            let is_wanted_user = search.user.as_ref().is_none_or(|user| *user == actor.user);
            is_wanted_user && record.at_ms >= search.since_ms && !accesses.is_empty()
        }
        AuditEvent::Gap { until_ms, .. } => *until_ms >= search.since_ms,
        AuditEvent::Tick => false,
    }
}
