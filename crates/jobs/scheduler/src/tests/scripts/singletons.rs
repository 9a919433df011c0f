//! Dependencies cost no more than what was typed.

use pactfs_job_api::scripts::{Condition, Dependencies};
use rand::prelude::*;

use super::backfill::take_over;
use super::site::*;

fn singleton() -> ScriptSpec {
    ScriptSpec { dependencies: Dependencies { singleton: true, ..Dependencies::default() }, ..spec() }
}

#[test]
fn a_long_chain_of_singletons_and_an_array_with_many_dependencies_are_within_a_users_limit() {
    let mut site = Site::new(&[1]);
    let chain = Vec::from_iter((0..3000).map(|_| site.submit(singleton()).to_string()));
    let list = Vec::from_iter(chain[..600].iter().map(|id| (Condition::AfterOk, &id[..])));
    site.submit(ScriptSpec { dependencies: after(false, &list).dependencies, ..array(100_000, None) });
    assert_eq!(site.running(), [1]);
}

#[test]
fn a_singleton_runs_exactly_when_all_its_earlier_namesakes_have_ended_whichever_are_cancelled() {
    for seed in 0..30 {
        let (mut random, mut site) = (StdRng::seed_from_u64(seed), Site::new(&[64]));
        let mut unended: Vec<(u64, bool)> = Vec::new();
        for _ in 0..40 {
            match random.random_range(0..10) {
                0..4 => unended.push((site.submit(singleton()), true)),
                4..6 => unended.push((site.submit(spec()), false)),
                6 => take_over(&mut site),
                _ if unended.is_empty() => {}
                _ => match unended.remove(random.random_range(0..unended.len())) {
                    (id, _) if site.running().contains(&id) => site.end(id, exit(0)),
                    (id, _) => site.act(&id.to_string(), ScriptAction::Cancel),
                },
            }
            site.settle();
            let free =
                unended.iter().enumerate().filter(|&(earlier, &(_, is_singleton))| earlier == 0 || !is_singleton);
            assert_eq!(site.running(), Vec::from_iter(free.map(|(_, &(id, _))| id)), "seed {seed}");
        }
    }
}
