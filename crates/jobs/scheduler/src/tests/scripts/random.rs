//! Seeded interleavings of submissions, cancellations, failovers, restarts and lost messages.

use std::time::Duration;

use pactfs_job_api::Resources;
use pactfs_job_api::queues::Queue;
use rand::prelude::*;

use super::site::*;

const SEEDS: u64 = 300;
const STEPS: u32 = 400;

fn some_spec(random: &mut StdRng, other: &str) -> ScriptSpec {
    let base = match random.random_range(0..4) {
        0 => array(4, Some(2)),
        1 => after(false, &[(*Condition::ALL.choose(random).unwrap(), other)]),
        2 => ScriptSpec { queue: "urgent".into(), ..spec() },
        _ => spec(),
    };
    let needs = Resources { cores: random.random_range(1..=2), memory_bytes: 0 };
    let time_limit = random.random_bool(0.7).then(|| Duration::from_secs(random.random_range(1..1000)));
    ScriptSpec { needs, time_limit, requeue: random.random(), kill_on_invalid_dependency: true, ..base }
}

fn end_some(site: &mut Site, nth: usize, random: &mut StdRng) {
    let ModelWorker { held, stopped, .. } = &mut site.workers[nth];
    for (run, held) in held.iter_mut().filter(|(_, ending)| ending.is_none()) {
        *held = match random.random_range(0..8) {
            0..4 => None,
            _ if stopped.contains(run) => Some(ending(ScriptVerdict::Stopped)),
            4 => Some(ending(ScriptVerdict::Lost(String::new()))),
            code => Some(exit(code % 2)),
        };
    }
    site.report(nth);
}

fn disturb(site: &mut Site, random: &mut StdRng) {
    let (nth, some_script) = (random.random_range(0..2), site.board.scripts.table.unended().choose(random));
    let script = some_script.unwrap_or_default().to_string();
    match random.random_range(0..30) {
        0..3 => _ = site.begin_submission("ada", some_spec(random, &script)),
        3 => {
            _ = site.begin_action(
                "ada",
                &script,
                *[ScriptAction::Cancel, ScriptAction::Requeue].choose(random).unwrap(),
            )
        }
        4 => {
            if site.unheard.is_some() && random.random() {
                site.log.pop();
            }
            site.fail_over();
            site.step(|board| {
                board.shares.set_queue("urgent", Queue { priority: 1, preempts: true, ..Queue::default() })
            });
            site.enrol(nth);
            end_some(site, nth, random);
            site.load();
        }
        5 => site.restart(nth, random.random()),
        6 => site.workers[nth].enrolment.into_iter().for_each(|it| site.step(|board| board.give_up(it))),
        7 => {
            site.now.wall_ms += 200_000;
            site.make_checkpoint();
        }
        8 | 9 => (0..random.random_range(1..120)).for_each(|_| site.tick()),
        10..13 => site.enrol(nth),
        13..16 => end_some(site, nth, random),
        16..20 => site.commit(),
        20..23 => site.hear(),
        23..26 => site.deliver(),
        _ => site.poll(nth),
    }
}

/// The model's workers check that no run starts twice.
#[test]
fn every_script_ends_and_none_runs_again_unless_it_may() {
    for seed in 0..SEEDS {
        let (mut site, random) = (Site::new(&[2, 3]), &mut StdRng::seed_from_u64(seed));
        (0..STEPS).for_each(|_| disturb(&mut site, random));
        (0..2).for_each(|nth| site.enrol(nth));
        site.settle();
        for round in 0.. {
            assert!(round < 1000, "seed {seed}: stuck at {:?}", site.board.scripts.table.counts);
            (0..2).for_each(|nth| end_some(&mut site, nth, random));
            site.pass(1);
            if site.board.scripts.table.unended().next().is_none() {
                break;
            }
        }
        let (table, replayed) = (&site.board.scripts.table, site.replayed());
        let total = table.counts.completed + table.counts.failed + table.counts.cancelled;
        assert_eq!((replayed.counts, (table.len() + site.archived.len()) as u64), (table.counts, total), "seed {seed}");
        for id in (1..=total).map(ScriptId) {
            let archived = site.archived.iter().find(|script| script.id == id).cloned();
            let [status, again] = [table, &replayed].map(|it| archived.clone().unwrap_or_else(|| it.status(id)));
            let runs = site.begun.iter().filter(|run| run.script == id).count();
            assert!(status == again && (status.spec.requeue || runs <= 1), "seed {seed}: {runs} runs of {status:?}");
            assert!(status.state != Completed || runs > 0, "seed {seed}: {status:?} never ran");
        }
        assert!(site.workers.iter().all(|worker| worker.held.is_empty()), "seed {seed}: a run was never released");
        assert!(site.board.fleet.workers.values().all(|it| (it.held.cores, it.victims) == (0, 0)), "seed {seed}");
        assert!(site.board.shares_of_users().is_empty(), "seed {seed}: a line is left");
    }
}
