//! Scripts and jobs on the same workers.

use std::collections::VecDeque;
use std::time::Duration;

use pactfs_types::{Identity, Role};

use super::site::spec;
use crate::scripts::events::{BodyPlace, ScriptBatch};
use crate::scripts::requests::{Admission, CheckedSpec};
use crate::scripts::table::ScriptTable;
use crate::tests::Scenario;

#[test]
fn quick_tasks_that_are_sent_ahead_do_not_starve_a_script() {
    let mut scenario = Scenario::new(&[2]);
    scenario.board.fleet.workers.values_mut().for_each(|worker| worker.runs_scripts = true);
    scenario.step(|board| board.load_scripts(ScriptTable::default(), Duration::ZERO));
    scenario.submit(0, "bob", 1000);
    let mut held = VecDeque::from(scenario.poll());
    let mut turn_over = |scenario: &mut Scenario, tasks| {
        for _ in 0..tasks {
            scenario.commit(held.pop_front().unwrap());
            held.extend(scenario.poll());
        }
        held.len()
    };
    assert_eq!(turn_over(&mut scenario, 10), 4);

    let (ada, spec) = (Identity::new(Role::User, "ada"), CheckedSpec::new(spec(), 0).unwrap());
    let event = Admission::new(&scenario.board.scripts.table).submit(&ada, spec, BodyPlace::default(), 0, 0).unwrap();
    scenario.step(|board| board.apply_script_batch(&ScriptBatch { at_ms: 0, events: vec![event] }));
    turn_over(&mut scenario, 3);
    assert_eq!(scenario.step(|board| board.draft_script_events(|| 0)).len(), 1);
}
