//! A save of runs that the job can do without loses none of them when it fails.

use pactfs_job_api::runs::Saving;

use super::lost_runs::{JOB, reducing};
use super::*;

fn no_room() -> Result<Vec<u32>, String> {
    Err(String::from(Saving::NO_ROOM))
}

#[test]
fn a_precaution_that_fails_loses_no_run_and_is_not_repeated_at_once() {
    let (mut scenario, reduce) = reducing();
    while scenario.savings.is_empty() {
        scenario.pass(1000, false);
    }
    scenario.report_saving("w0", no_room());
    scenario.report_saving("w1", Err("too few datanodes answered".into()));
    scenario.savings.clear();
    scenario.pass(60_000, false);
    assert!(scenario.board.jobs[&JOB].runs.lost().is_empty() && scenario.savings.is_empty());

    assert_eq!(scenario.want_saved(1), Saving::UnderWay);
    scenario.poll();
    assert_eq!(scenario.savings, [("w1".to_owned(), vec![1])]);
    scenario.commit(reduce);
    assert!(matches!(scenario.actions[..], [DeferredAction::Publish]));
}

#[test]
fn a_slow_holder_that_finds_no_room_for_a_detour_is_waited_for_but_not_for_ever() {
    let (mut scenario, _) = reducing();
    let mut refusals = 0;
    while scenario.want_saved(1) == Saving::UnderWay {
        scenario.report_saving("w1", no_room());
        scenario.now.instant = scenario.now.instant + Duration::from_secs(10);
        refusals += 1;
    }
    assert_eq!(refusals, 6);
}
