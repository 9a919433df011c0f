//! Keeping workers full: backfilling and packing.

use std::time::Duration;

use pactfs_job_api::Resources;
use rand::prelude::*;

use super::site::*;

const MINUTE_MS: u64 = 60_000;

/// With 0 `minutes` it has no limit.
pub fn sized(cores: u32, minutes: u64) -> ScriptSpec {
    let time_limit = (minutes > 0).then(|| Duration::from_millis(minutes * MINUTE_MS));
    ScriptSpec { needs: Resources { cores, memory_bytes: 0 }, time_limit, ..spec() }
}

fn leap(site: &mut Site, ms: u64) {
    site.now.wall_ms += ms;
    site.now.instant = site.now.instant + Duration::from_millis(ms);
    site.tick();
    site.settle();
}

pub fn take_over(site: &mut Site) {
    site.fail_over();
    site.load();
    (0..site.workers.len()).for_each(|nth| site.enrol(nth));
    site.settle();
}

#[test]
fn only_scripts_that_cannot_delay_a_wide_one_pass_it_and_a_new_scheduler_knows_how_long_is_left() {
    let mut site = Site::new(&[8]);
    let long = site.submit(sized(1, 600));
    let wide = site.submit(sized(8, 60));
    let [_, _, short] = [0, 601, 599].map(|minutes| site.submit(sized(1, minutes)));
    site.pass(1);
    assert_eq!(site.running(), [long, short]);

    leap(&mut site, 500 * MINUTE_MS);
    site.act("3", ScriptAction::Cancel);
    site.act("4", ScriptAction::Cancel);
    take_over(&mut site);
    let [_, shorter] = [101, 99].map(|minutes| site.submit(sized(1, minutes)));
    site.pass(1);
    assert_eq!(site.running(), [long, short, shorter]);
    [short, long, shorter].into_iter().for_each(|id| site.end(id, exit(0)));
    assert_eq!(site.running(), [wide]);
}

#[test]
fn a_long_script_gets_the_cores_that_the_wide_one_will_not_need() {
    let mut site = Site::new(&[8]);
    let first = site.submit(sized(4, 60));
    let wide = site.submit(sized(6, 60));
    let long = [0; 3].map(|minutes| site.submit(sized(1, minutes)));
    assert_eq!(site.running(), [first, long[0], long[1]]);
    site.end(first, exit(0));
    assert_eq!(site.running(), [wide, long[0], long[1]]);
}

#[test]
fn nothing_is_backfilled_behind_a_script_that_may_end_at_any_moment() {
    let mut site = Site::new(&[4]);
    for spec in [sized(1, 0), sized(4, 60), sized(1, 1)] {
        site.submit(spec);
    }
    site.pass(1);
    assert_eq!(site.running(), [1]);
}

#[test]
fn a_wide_script_waits_for_the_worker_that_comes_free_first_though_that_is_full() {
    let mut site = Site::new(&[4, 4]);
    let [long, first, second] = [sized(3, 600), sized(2, 10), sized(2, 10)].map(|spec| site.submit(spec));
    let wide = site.submit(sized(4, 60));
    let narrow = [0; 3].map(|minutes| site.submit(sized(1, minutes)));
    site.end(first, exit(0));
    site.end(second, exit(0));
    assert_eq!(site.running(), [long, wide, narrow[0]]);
}

#[test]
fn long_scripts_fill_few_workers_and_keep_off_gpus() {
    let mut site = Site::new(&[4, 4, 4, 4]);
    site.workers[0].counted.set("gpu", 1).unwrap();
    site.enrol(0);
    site.submit(sized(3, 5));
    site.submit(sized(2, 600));
    let ids = [(1, 600), (1, 5), (1, 600)].map(|(cores, minutes)| site.submit(sized(cores, minutes)));
    let workers = [1, 2, ids[0], ids[1], ids[2]].map(|id| site.status(id).worker.unwrap().to_string());
    assert_eq!(workers, ["w1", "w2", "w2", "w1", "w2"]);
}

/// Narrow scripts never stop coming, and end at any time within their limits.
#[test]
fn a_wide_script_starts_by_the_time_that_the_limits_promised() {
    let mut backfilled = 0;
    for seed in 0..40 {
        let (mut site, random) = (Site::new(&[8, 8, 8]), &mut StdRng::seed_from_u64(seed));
        let (mut wide, mut promised_ms) = (0, u64::MAX);
        let end_ms = |it: &ScriptStatus| it.started_ms.unwrap() + it.spec.time_limit.unwrap().as_millis() as u64;
        for minute in 0.. {
            for id in site.running() {
                if end_ms(&site.status(id)) <= site.now.wall_ms || random.random_ratio(1, 60) {
                    site.end(id, exit(0));
                }
            }
            if wide > 0 && site.status(wide).state != Pending {
                break;
            }
            assert!(site.now.wall_ms < promised_ms, "seed {seed}: it still waits in minute {minute}");
            if minute == 20 {
                wide = site.submit(sized(8, 60));
                let running = Vec::from_iter(site.running().into_iter().map(|id| site.status(id)));
                let free_ms = |name| running.iter().filter(|it| it.worker == Some(name)).map(end_ms).max();
                promised_ms = site.workers.iter().map(|it| free_ms(it.name).unwrap_or(0)).min().unwrap();
            }
            for _ in 0..2 {
                site.submit(sized(1, *[2, 10, 40, 120].choose(random).unwrap()));
            }
            backfilled += usize::from(wide > 0 && site.running().len() == 24);
            leap(&mut site, MINUTE_MS);
        }
    }
    assert!(backfilled > 100, "all cores were in use in only {backfilled} minutes of waiting");
}

#[test]
fn a_changed_limit_counts_for_backfilling_and_reaches_a_worker_that_was_out_of_touch() {
    let (mut site, hours) = (Site::new(&[4]), |hours: u64| Some(Duration::from_millis(hours * 60 * MINUTE_MS)));
    let [first, _, narrow] = [sized(1, 30), sized(4, 60), sized(1, 600)].map(|spec| site.submit(spec));
    site.act(&narrow.to_string(), ScriptAction::Limit(hours(1)));
    site.pass(1);
    assert_eq!(site.running(), [first]);
    site.workers[0].enrolment = None;
    site.act(&first.to_string(), ScriptAction::Limit(hours(2)));
    site.tick();
    site.commit();
    take_over(&mut site);
    assert_eq!((site.running(), site.workers[0].limits[&first]), (vec![first, narrow], hours(2)));
}
