//! Listing scripts in pages: first the table, and then the history, since they move from the one to the other.

use pactfs_job_api::scripts::{ScriptId, ScriptPage, ScriptResponse, ScriptStatus};
use pactfs_types::{Identity, Result};
use xxhash_rust::xxh3::xxh3_64;

use super::Active;
use crate::board::Board;
use crate::scripts::history::{HistorySegment, statuses_in};
use crate::scripts::requests::is_owner;
use crate::scripts::selection::Selection;

/// Bounds both the time for which a page holds the board, and its size.
const PAGE_WEIGHT_MAX: u64 = 8192;
const NAMES_LOOKED_UP_MAX: usize = 16;
const SAMPLED_OF_EACH_KIND: usize = 25;

impl Active {
    pub(super) async fn list_scripts(
        &self,
        caller: &Identity,
        which: Selection,
        page: Option<ScriptPage>,
    ) -> Result<ScriptResponse> {
        let in_history = |from| self.next_segment(&which, from).map(|segment| ScriptPage::History(segment.number));
        let (scripts, next) = match page.unwrap_or(ScriptPage::Recent(ScriptId(0))) {
            ScriptPage::Recent(from) => {
                let (scripts, next) = self.read(|board| recent_page(board, &which, from));
                (scripts, next.map(ScriptPage::Recent).or_else(|| in_history(0)))
            }
            ScriptPage::History(from) => match self.next_segment(&which, from) {
                Some(segment) => (self.search(&segment, which.clone()).await?, in_history(segment.number + 1)),
                None => Default::default(),
            },
        };
        Ok(listed(caller, scripts, next))
    }

    pub(super) fn sample_scripts(&self, caller: &Identity) -> ScriptResponse {
        let sample = |board: &Board| {
            board.scripts.sample(SAMPLED_OF_EACH_KIND).into_iter().map(|id| board.script_status(id)).collect()
        };
        listed(caller, self.read(sample), None)
    }

    fn next_segment(&self, Selection { filter, .. }: &Selection, from: u64) -> Option<HistorySegment> {
        let (history, mut names) =
            (filter.history.then(|| self.desk.history.lock())?, self.desk.names_in_history.lock());
        *names = names.split_off(&history.first_number());
        let may_have_name = |segment: &HistorySegment| match names.get(&segment.number) {
            Some((bytes, hashes))
                if *bytes == segment.bytes && (1..=NAMES_LOOKED_UP_MAX).contains(&filter.names.len()) =>
            {
                filter.names.iter().any(|name| hashes.binary_search(&hash(name)).is_ok())
            }
            _ => true,
        };
        history.segments.iter().find(|it| it.number >= from && it.may_have(filter) && may_have_name(it)).cloned()
    }

    /// It notes which names the segment has, since an engine asks for its own every few seconds, over days of history.
    async fn search(&self, segment: &HistorySegment, which: Selection) -> Result<Vec<ScriptStatus>> {
        let _turn = self.desk.history_readers.acquire().await;
        let data = self.ledger.history_segment(segment).await?;
        let sift = move |mut scripts: Vec<ScriptStatus>| {
            let mut hashes = Vec::from_iter(scripts.iter().map(|script| hash(&script.spec.name)));
            hashes.sort_unstable();
            hashes.dedup();
            hashes.shrink_to_fit();
            scripts.retain(|script| which.admits(script));
            (scripts, hashes)
        };
        let (scripts, hashes) = self.host.blocking(move || statuses_in(&data).map(sift)).await?;
        self.desk.names_in_history.lock().insert(segment.number, (segment.bytes, hashes));
        Ok(scripts)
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

fn hash(name: &str) -> u32 {
    xxh3_64(name.as_bytes()) as u32
}
