//! What a poll looks at, in the table and in the history.

use std::sync::Arc;

use rand::prelude::*;

use super::site::*;
use crate::scripts::history::{HistoryIndex, statuses_in};
use crate::scripts::history_pages::SegmentPages;
use crate::scripts::selection::Selection;

const USERS: [&str; 3] = ["ada", "bob", "eve"];
const NAMES: [&str; 4] = ["align", "call", "", "ada"];

fn some_filter(random: &mut StdRng) -> Selection {
    let mut some =
        |all: &[&str]| Vec::from_iter(all.iter().filter(|_| random.random_bool(0.3)).map(|&it| it.to_owned()));
    let (users, names) = (some(&USERS), some(&NAMES));
    let states = ScriptState::ALL.into_iter().filter(|_| random.random_bool(0.2)).collect();
    Selection::new(ScriptFilter { users, names, states, history: true, ..ScriptFilter::default() }, "", 0)
}

#[test]
fn a_poll_looks_at_no_other_users_scripts_and_at_none_that_ended_unless_it_asks() {
    let mut site = Site::new(&[1]);
    site.begin_submission("bob", ScriptSpec { hold: true, ..array(10_000, None) }).unwrap();
    let ended = site.submit(ScriptSpec { hold: true, ..array(1000, None) });
    site.act(&ended.to_string(), ScriptAction::Cancel);
    let mine = site.submit(ScriptSpec { name: "mine".into(), ..spec() });
    let own = ScriptFilter { own: true, states: vec![Pending, Running], ..ScriptFilter::default() };
    let named = ScriptFilter { names: vec!["mine".into()], ..ScriptFilter::default() };
    let running = ScriptFilter { states: vec![Running], ..ScriptFilter::default() };
    for filter in [own, named, running] {
        let (which, inherited) = (Selection::new(filter, "ada", 0), site.replayed());
        for table in [&site.board.scripts.table, &inherited] {
            assert_eq!(Vec::from_iter(which.candidates(table, ScriptId(0))), [ScriptId(mine)]);
        }
    }
}

#[test]
fn the_tables_index_misses_nothing_that_a_scan_finds() {
    let (mut site, random) = (Site::new(&[4]), &mut StdRng::seed_from_u64(1));
    for _ in 0..400 {
        let base = if random.random() { array(3, None) } else { spec() };
        let spec = ScriptSpec { name: (*NAMES.choose(random).unwrap()).into(), ..base };
        site.begin_submission(USERS.choose(random).unwrap(), spec).unwrap();
        site.settle();
        for id in site.running().choose_multiple(random, 2) {
            site.end(*id, if random.random() { exit(0) } else { ending(ScriptVerdict::Undelivered) });
        }
        site.now.wall_ms += 10_000;
        if random.random_ratio(1, 20) {
            site.make_checkpoint();
        }
        let (which, table) = (some_filter(random), &site.board.scripts.table);
        let from = random.random_range(0..=table.last_id.0);
        let is_admitted = |id: &ScriptId| table.has(*id) && which.admits(&table.status(*id));
        let scanned = Vec::from_iter((from..=table.last_id.0).map(ScriptId).filter(is_admitted));
        assert_eq!(Vec::from_iter(which.candidates(table, ScriptId(from)).filter(is_admitted)), scanned);
    }
}

#[test]
fn a_segments_index_misses_nothing_and_finds_a_rare_name_on_one_page() {
    let random = &mut StdRng::seed_from_u64(1);
    let script = |id: u64| {
        let name = if id == 7777 { "rare" } else { NAMES[id as usize / 700 % 4] };
        let (user, spec) = (USERS[id as usize / 300 % 3].into(), Arc::new(ScriptSpec { name: name.into(), ..spec() }));
        ScriptStatus { id: ScriptId(id), user, spec, state: Completed, ended_ms: Some(0), ..ScriptStatus::default() }
    };
    let (all, mut history) = (Vec::from_iter((1..=20_000).map(script)), HistoryIndex::default());
    let (mut segment, mut pages) = (Vec::new(), SegmentPages::default());
    for some in all.chunks(1234) {
        let records = history.archive(some, 0, u64::MAX).remove(0).data;
        pages = pages.extended_by(&records).unwrap();
        segment.extend(records);
    }
    let read = |which: &Selection| {
        let parts = pages.ranges_for(&which.filter).into_iter().map(|it| &segment[it.start as usize..it.end as usize]);
        Vec::from_iter(parts.flat_map(|records| statuses_in(records).unwrap()))
    };
    for which in (0..50).map(|_| some_filter(random)) {
        assert!(read(&which).iter().filter(|it| which.admits(it)).eq(all.iter().filter(|it| which.admits(it))));
    }
    let by_name = ScriptFilter { names: vec!["rare".into()], ..ScriptFilter::default() };
    let by_id = ScriptFilter { ids: vec![ScriptId(7777).into()], ..ScriptFilter::default() };
    for found in [by_name, by_id].map(|filter| read(&Selection::new(filter, "", 0))) {
        assert!(found.contains(&script(7777)) && found.len() < 1000, "{}", found.len());
    }
}
