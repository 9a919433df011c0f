//! What batch scripts have used in the last two days, by user and by the minute, and their bars on the timeline.
//!
//! There may be millions, so each is listed once and folded in. Nothing is asked unless somebody watches.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::Host;
use pactfs_job_api::ScriptClient;
use pactfs_job_api::scripts::{
    MIN_JOB_AGE, ScriptFilter, ScriptId, ScriptRequest, ScriptResponse, ScriptState, ScriptStatus,
};
use pactfs_types::Result;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::Notify;

use super::usage::Usage;

/// The longest time that the page shows.
pub(super) const SPAN_MAX_MS: u64 = 2 * 86_400_000;
const MINUTE_MS: u64 = 60_000;
/// Of the bars that ended in each such period, only the largest are kept.
const PERIOD_MS: u64 = 10 * MINUTE_MS;
const BARS_PER_PERIOD: usize = 200;
/// After a listing it rests for a multiple of what that took, but the first may take very long.
const REST_FOR_COST: u32 = 10;
const REST_MIN: Duration = Duration::from_millis(500);
const REST_MAX: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct ScriptAccounts {
    books: Mutex<Books>,
    pub wanted: Notify,
}

#[derive(Default)]
struct Books {
    /// By the minute in which the scripts ended, and by user.
    usage: BTreeMap<(u64, String), Usage>,
    /// By period, and by the id of the script or of its array.
    bars: BTreeMap<u64, HashMap<ScriptId, Bar>>,
    running: HashMap<ScriptId, Bar>,
    /// All that ended before this have been counted.
    through_ms: u64,
    /// The others that have been, with their ends.
    counted: HashMap<ScriptId, u64>,
}

/// A script, or the tasks of an array. Any user may know these facts.
#[derive(Clone, Serialize)]
pub(super) struct Bar {
    script: ScriptId,
    name: String,
    user: String,
    /// In a job's words. An array has that of its worst task.
    state: BarState,
    scripts: u64,
    pub submitted_ms: u64,
    started_ms: u64,
    ended_ms: Option<u64>,
    slot_ms: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum BarState {
    Published,
    Cancelled,
    Failed,
    Running,
}

impl ScriptAccounts {
    pub async fn keep(self: Arc<Self>, host: Host, client: ScriptClient) {
        loop {
            self.wanted.notified().await;
            let asked = host.now();
            // After an error the next listing goes over the same time, and counts nothing twice.
            _ = self.catch_up(&client, host.wall_clock().as_millis() as u64).await;
            host.sleep(((host.now() - asked) * REST_FOR_COST).clamp(REST_MIN, REST_MAX)).await;
        }
    }

    async fn catch_up(&self, client: &ScriptClient, now_ms: u64) -> Result<()> {
        // An end is recorded in the order of its time, so none that this listing misses is before the latest that there is now.
        let latest_ms = client.sample().await?.iter().filter_map(|script| script.ended_ms).max();
        // With none, all have been archived, which takes this long.
        let latest_ms = latest_ms.unwrap_or(now_ms.saturating_sub(MIN_JOB_AGE.as_millis() as u64));
        let since_ms = self.books.lock().through_ms.max(now_ms.saturating_sub(SPAN_MAX_MS));
        let states = ScriptState::ALL.into_iter().filter(|&state| state != ScriptState::Pending).collect();
        let filter = ScriptFilter { states, since_ms: Some(since_ms), history: true, ..ScriptFilter::default() };
        let (mut page, mut running) = (None, HashMap::new());
        while let ScriptResponse::Listed { scripts, next } =
            client.call(ScriptRequest::List { filter: filter.clone(), page }).await?
        {
            let mut books = self.books.lock();
            for script in &scripts {
                match script.ended_ms {
                    Some(ended_ms) => books.count(script, ended_ms),
                    None => add_bar(&mut running, Bar::of(script, now_ms)),
                }
            }
            page = next;
            if page.is_none() {
                books.running = running;
                books.close_through(latest_ms.min(now_ms), now_ms);
                break;
            }
        }
        Ok(())
    }

    /// What each user's scripts have used since then.
    pub fn add_usage(&self, from_ms: u64, users: &mut BTreeMap<String, Usage>) {
        for ((_, user), usage) in self.books.lock().usage.range((from_ms / MINUTE_MS, String::new())..) {
            users.entry(user.clone()).or_default().add(usage);
        }
    }

    /// Those that run come first, and then the largest.
    pub fn bars(&self, from_ms: u64) -> Vec<Bar> {
        let books = self.books.lock();
        let ended = books.bars.range(from_ms / PERIOD_MS..).flat_map(|(_, bars)| bars.values());
        let mut joined = books.running.clone();
        ended.filter(|bar| bar.ended_ms >= Some(from_ms)).for_each(|bar| add_bar(&mut joined, Some(bar.clone())));
        let mut bars = Vec::from_iter(joined.into_values());
        bars.sort_by_key(|bar| (bar.ended_ms.is_some(), Reverse(bar.slot_ms), bar.script));
        bars
    }
}

impl Books {
    /// A script that was cancelled before it started has used nothing.
    fn count(&mut self, script: &ScriptStatus, ended_ms: u64) {
        if script.started_ms.is_none()
            || ended_ms < self.through_ms
            || self.counted.insert(script.id, ended_ms).is_some()
        {
            return;
        }
        self.usage.entry((ended_ms / MINUTE_MS, script.user.clone())).or_default().add(&Usage::of_script(script));
        let bars = self.bars.entry(ended_ms / PERIOD_MS).or_default();
        add_bar(bars, Bar::of(script, ended_ms));
        if bars.len() > 2 * BARS_PER_PERIOD {
            let mut all = Vec::from_iter(bars.drain());
            all.sort_by_key(|(_, bar)| Reverse(bar.slot_ms));
            bars.extend(all.into_iter().take(BARS_PER_PERIOD));
        }
    }

    fn close_through(&mut self, through_ms: u64, now_ms: u64) {
        self.through_ms = self.through_ms.max(through_ms);
        self.counted.retain(|_, ended_ms| *ended_ms >= through_ms);
        self.counted.shrink_to_fit();
        let earliest_ms = now_ms.saturating_sub(SPAN_MAX_MS);
        self.usage = self.usage.split_off(&(earliest_ms / MINUTE_MS, String::new()));
        self.bars = self.bars.split_off(&(earliest_ms / PERIOD_MS));
    }
}

impl Bar {
    fn of(script: &ScriptStatus, until_ms: u64) -> Option<Self> {
        let state = match script.state {
            ScriptState::Completed => BarState::Published,
            ScriptState::Cancelled => BarState::Cancelled,
            state if state.is_final() => BarState::Failed,
            _ => BarState::Running,
        };
        Some(Self {
            script: script.reference().id,
            name: format!("{:.60}", script.spec.name),
            user: script.user.clone(),
            state,
            scripts: 1,
            submitted_ms: script.submitted_ms,
            started_ms: script.started_ms?,
            ended_ms: script.ended_ms,
            slot_ms: until_ms.saturating_sub(script.started_ms?).saturating_mul(script.spec.needs.cores.into()),
        })
    }
}

fn add_bar(bars: &mut HashMap<ScriptId, Bar>, bar: Option<Bar>) {
    let Some(mut bar) = bar else { return };
    if let Some(other) = bars.get(&bar.script) {
        (bar.state, bar.started_ms) = (bar.state.max(other.state), bar.started_ms.min(other.started_ms));
        (bar.scripts, bar.slot_ms) = (bar.scripts + other.scripts, bar.slot_ms.saturating_add(other.slot_ms));
        bar.ended_ms = bar.ended_ms.zip(other.ended_ms).map(|(one, other)| one.max(other));
    }
    bars.insert(bar.script, bar);
}

#[cfg(test)]
mod tests {
    use pactfs_job_api::scripts::ArrayTask;
    use serde_json::json;

    use super::*;

    #[test]
    fn a_script_counts_once_however_often_it_is_listed_and_an_array_is_one_bar() {
        let task = |id: u64, state| ScriptStatus {
            id: ScriptId(id),
            task: Some(ArrayTask { array: ScriptId(1), index: id as u32, count: 3, index_min: 1, index_max: 3 }),
            user: "ada".into(),
            state,
            started_ms: Some(0),
            ended_ms: Some(id * PERIOD_MS),
            ..ScriptStatus::default()
        };
        let (accounts, mut users) = (ScriptAccounts::default(), BTreeMap::new());
        for through in 1..=3 {
            let mut books = accounts.books.lock();
            for id in (1..=through).chain([through]) {
                books.count(
                    &task(id, if id == 2 { ScriptState::Failed } else { ScriptState::Completed }),
                    id * PERIOD_MS,
                );
            }
            books.close_through(through * PERIOD_MS, through * PERIOD_MS);
        }
        accounts.add_usage(2 * PERIOD_MS, &mut users);
        let (ada, bars) = (json!(users["ada"]), json!(accounts.bars(0)));
        assert_eq!(
            [&ada["scripts"], &ada["slot_ms"], &ada["wasted_slot_ms"]["failures"]],
            [2, 5 * PERIOD_MS, 2 * PERIOD_MS]
        );
        assert_eq!((&bars[0]["scripts"], &bars[0]["state"], &bars[1]), (&json!(3), &json!("failed"), &json!(null)));
    }
}
