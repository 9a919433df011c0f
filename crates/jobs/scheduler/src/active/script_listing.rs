//! Listing scripts in pages: first the table, and then the history, since they move from the one to the other.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use pactfs_job_api::scripts::{ScriptId, ScriptPage, ScriptResponse, ScriptStatus};
use pactfs_net::formats;
use pactfs_types::{Format, Identity, Result};

use super::Active;
use crate::board::Board;
use crate::scripts::history::{HistoryIndex, HistorySegment, statuses_in};
use crate::scripts::history_pages::SegmentPages;
use crate::scripts::requests::is_owner;
use crate::scripts::selection::Selection;

/// Bounds both the time for which a page holds the board, and its size.
const PAGE_WEIGHT_MAX: u64 = 8192;
/// A page of a listing takes no further segment once it has this much of the history to read.
const PAGE_HISTORY_BYTES: u64 = 2 << 20;
/// What it counts as, to load or make a segment's index.
const INDEXING_BYTES: u64 = PAGE_HISTORY_BYTES / 8;
const RANGES_READ_AT_ONCE: usize = 16;
const SAMPLED_OF_EACH_KIND: usize = 25;

impl Active {
    pub(super) async fn list_scripts(
        &self,
        caller: &Identity,
        which: Selection,
        page: Option<ScriptPage>,
    ) -> Result<ScriptResponse> {
        let (mut scripts, mut next) = match page.unwrap_or(ScriptPage::Recent(ScriptId(0))) {
            ScriptPage::Recent(from) => {
                let (scripts, next) = self.read(|board| recent_page(board, &which, from));
                (scripts, next.map(ScriptPage::Recent).or(which.filter.history.then_some(ScriptPage::History(0))))
            }
            history => (Vec::new(), Some(history)),
        };
        if let Some(ScriptPage::History(from)) = next {
            let (archived, rest) = self.search_history(which, from).await?;
            scripts.extend(archived);
            next = rest.map(ScriptPage::History);
        }
        Ok(listed(caller, scripts, next))
    }

    pub(super) fn sample_scripts(&self, caller: &Identity) -> ScriptResponse {
        let sample = |board: &Board| {
            board.scripts.sample(SAMPLED_OF_EACH_KIND).into_iter().map(|id| board.script_status(id)).collect()
        };
        listed(caller, self.read(sample), None)
    }

    /// Searches some segments, and says with which to go on.
    async fn search_history(&self, which: Selection, from: u64) -> Result<(Vec<ScriptStatus>, Option<u64>)> {
        let is_wanted = |segment: &&HistorySegment| segment.number >= from && segment.may_have(&which.filter);
        let mut segments =
            Vec::from_iter(self.desk.history.lock().segments.iter().filter(is_wanted).cloned()).into_iter();
        let (mut ranges, mut bytes) = (Vec::new(), 0);
        while bytes < PAGE_HISTORY_BYTES
            && let Some(segment) = segments.next()
        {
            bytes += self.known_pages(&segment).map_or(INDEXING_BYTES, |_| 0);
            for range in self.pages_of(&segment).await?.ranges_for(&which.filter) {
                bytes += range.end - range.start;
                ranges.push((segment.number, range));
            }
        }
        let next = segments.next().map(|segment| segment.number);
        if ranges.is_empty() {
            return Ok((Vec::new(), next));
        }
        let _turn = self.desk.history_readers.acquire().await;
        let reads = stream::iter(ranges).map(|(segment, range)| self.ledger.history_records(segment, range));
        let parts: Vec<_> = reads.buffered(RANGES_READ_AT_ONCE).try_collect().await?;
        let sift = move || {
            let mut found = Vec::new();
            for records in parts {
                found.extend(statuses_in(&records)?.into_iter().filter(|script| which.admits(script)));
            }
            Ok((found, next))
        };
        self.host.blocking(sift).await
    }

    /// Has each segment's index ready before anybody asks, and stores those that are new and will grow no more.
    pub(super) async fn index_history(&self, history: &HistoryIndex) -> Result<()> {
        self.desk.history_pages.lock().retain(|&number, _| number >= history.first_number());
        let stored = self.ledger.indexed_segments().await?;
        for (later, segment) in history.segments.iter().rev().enumerate() {
            let pages = self.pages_of(segment).await?;
            let is_final = later > 0 && pages.bytes() == segment.bytes;
            if is_final && stored.binary_search(&segment.number).is_err() && formats::in_force() >= Format(8) {
                self.ledger.store_history_pages(segment.number, &pages).await?;
            }
        }
        Ok(())
    }

    fn known_pages(&self, segment: &HistorySegment) -> Option<Arc<SegmentPages>> {
        self.desk.history_pages.lock().get(&segment.number).filter(|pages| pages.bytes() >= segment.bytes).cloned()
    }

    async fn pages_of(&self, segment: &HistorySegment) -> Result<Arc<SegmentPages>> {
        if let Some(pages) = self.known_pages(segment) {
            return Ok(pages);
        }
        let _only_one = self.desk.indexing.lock().await;
        let known = self.desk.history_pages.lock().get(&segment.number).map(|pages| SegmentPages::clone(pages));
        let mut pages = match known {
            Some(pages) => pages,
            None => self.ledger.history_pages(segment.number).await.unwrap_or_default(),
        };
        if pages.bytes() < segment.bytes {
            let records = self.ledger.history_records(segment.number, pages.bytes()..segment.bytes).await?;
            pages = self.host.blocking(move || pages.extended_by(&records)).await?;
        }
        let pages = Arc::new(pages);
        self.desk.history_pages.lock().insert(segment.number, pages.clone());
        Ok(pages)
    }
}

fn recent_page(board: &Board, which: &Selection, from: ScriptId) -> (Vec<ScriptStatus>, Option<ScriptId>) {
    let (table, mut scripts, mut weight) = (&board.scripts.table, Vec::new(), 0);
    for id in which.candidates(table, from) {
        if weight >= PAGE_WEIGHT_MAX {
            return (scripts, Some(id));
        }
        weight += table.submission(id).weight;
        scripts.extend(which.admits(&table.status(id)).then(|| board.script_status(id)));
    }
    (scripts, None)
}

fn listed(caller: &Identity, mut scripts: Vec<ScriptStatus>, next: Option<ScriptPage>) -> ScriptResponse {
    scripts.iter_mut().filter(|script| !is_owner(caller, script)).for_each(ScriptStatus::hide_secrets);
    ScriptResponse::Listed { scripts, next }
}
