//! Searching the log by a sequential scan, one segment for each page. Gaps are worked out here, from what is missing.

use pactfs_types::audit::{AuditCursor, AuditEvent, AuditPage, AuditRecord, AuditSearch};

use crate::frame::gap;
use crate::segments::{Contents, LogSegments};

const DROPPED: &str = "these records were dropped to keep the log within its size, or lost with a disk";

/// The log is whole only if it reaches back to `formatted_ms`.
pub(crate) fn page(segments: &LogSegments, search: &AuditSearch, formatted_ms: u64) -> AuditPage {
    let all = segments.all();
    let cursor = search.resume.unwrap_or_else(|| match all.iter().rfind(|it| it.begun_ms < search.since_ms) {
        Some(segment) => AuditCursor { segment: segment.number, at_ms: segment.begun_ms },
        None => AuditCursor { segment: 0, at_ms: formatted_ms },
    });
    let place = all.partition_point(|segment| segment.number < cursor.segment);
    let Some(segment) = all.get(place) else { return AuditPage::default() };

    let Contents { mut records, last_ms, next } = segments.contents(place);
    if segment.number != cursor.segment || (segment.number == 0 && segment.begun_ms > cursor.at_ms) {
        records.insert(0, gap(cursor.at_ms.min(segment.begun_ms), segment.begun_ms, DROPPED));
    }
    records.retain_mut(|record| narrow(record, search));
    AuditPage { records, next: next.map(|segment| AuditCursor { segment, at_ms: last_ms }), retired: Vec::new() }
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
