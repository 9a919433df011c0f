//! Wide and narrow scripts under a cap on cores.

use pactfs_job_api::queues::Queue;
use pactfs_job_api::scripts::PendingReason;

use super::backfill::sized;
use super::site::*;

fn caps(cores: u32) -> [Queue; 2] {
    [Queue { cores_max: Some(cores), ..Queue::default() }, Queue { cores_each_user: Some(cores), ..Queue::default() }]
}

#[test]
fn narrow_scripts_do_not_starve_a_wide_one_at_a_cap() {
    for queue in caps(2) {
        let mut site = Site::new(&[8]);
        site.step(|board| board.shares.set_queue("default", queue));
        let first = [(); 2].map(|()| site.submit(sized(1, 0)));
        let wide = site.submit(sized(2, 0));
        let later = [(); 2].map(|()| site.submit(sized(1, 0)));
        site.end(first[0], exit(0));
        site.pass(3);
        assert_eq!(site.running(), [first[1]]);
        site.end(first[1], exit(0));
        assert_eq!(site.running(), [wide]);
        site.end(wide, exit(0));
        assert_eq!(site.running(), later);
    }
}

#[test]
fn a_script_that_cannot_delay_a_wide_one_uses_the_cores_of_the_cap_that_that_holds() {
    for queue in caps(4) {
        let mut site = Site::new(&[8]);
        site.step(|board| board.shares.set_queue("default", queue));
        let long = site.submit(sized(1, 600));
        let wide = site.submit(sized(4, 60));
        let [_, _, short] = [0, 601, 599].map(|minutes| site.submit(sized(1, minutes)));
        site.pass(1);
        assert_eq!(site.running(), [long, short]);
        [short, long].into_iter().for_each(|id| site.end(id, exit(0)));
        assert_eq!(site.running(), [wide]);
    }
}

#[test]
fn a_script_that_only_reserves_a_worker_fills_no_cap() {
    for queue in caps(4) {
        let mut site = Site::new(&[4]);
        site.step(|board| board.shares.set_queue("capped", queue));
        let long = site.submit(sized(3, 10));
        let capped = |cores, minutes| ScriptSpec { queue: "capped".into(), ..sized(cores, minutes) };
        let [wide, _, short] = [(4, 5), (1, 11), (1, 1)].map(|(cores, minutes)| site.submit(capped(cores, minutes)));
        site.pass(1);
        assert_eq!(site.running(), [long, short]);
        site.end(short, exit(0));
        site.pass(1);
        assert_eq!((site.running(), site.status(wide).reason), (vec![long], Some(PendingReason::Resources)));
    }
}

#[test]
fn a_user_who_holds_their_own_cap_holds_up_nobody_else() {
    let mut site = Site::new(&[8]);
    site.step(|board| board.shares.set_queue("default", Queue { cores_each_user: Some(2), ..Queue::default() }));
    [1, 2].into_iter().for_each(|cores| _ = site.submit(sized(cores, 0)));
    site.begin_submission("bob", sized(1, 0)).unwrap();
    site.settle();
    assert_eq!(site.running(), [1, 3]);
}

#[test]
fn nobody_holds_a_cap_for_the_cores_of_a_script_that_may_be_waiting_for_others() {
    for queue in caps(2) {
        let mut site = Site::new(&[8]);
        site.step(|board| board.shares.set_queue("default", queue));
        let engine = site.submit(sized(1, 0));
        let [_, rule] = [2, 1].map(|cores| site.submit(sized(cores, 0)));
        assert_eq!(site.running(), [engine]);
        site.step(|board| board.note_driver(pactfs_job_api::scripts::ScriptId(engine)));
        site.pass(1);
        assert_eq!(site.running(), [engine, rule]);
    }
}

#[test]
fn a_hold_with_no_known_end_gives_way_ever_more_seldom() {
    for queue in caps(2) {
        let mut site = Site::new(&[8]);
        site.step(|board| board.shares.set_queue("default", queue));
        let server = site.submit(sized(1, 0));
        let wide = site.submit(sized(2, 0));
        site.submit(sized(2, 5));
        let clients = [(); 3].map(|()| site.submit(sized(1, 0)));
        for (client, seconds) in clients.into_iter().zip([30, 60]) {
            site.pass(seconds - 1);
            assert_eq!(site.running(), [server]);
            site.pass(2);
            assert_eq!(site.running(), [server, client]);
            site.end(client, exit(0));
        }
        site.end(server, exit(0));
        assert_eq!(site.running(), [wide]);
    }
}

#[test]
fn a_hold_with_a_known_end_does_not_give_way() {
    for queue in caps(2) {
        let mut site = Site::new(&[8]);
        site.step(|board| board.shares.set_queue("default", queue));
        let [first, ..] = [(1, 10), (2, 0), (1, 0)].map(|(cores, minutes)| site.submit(sized(cores, minutes)));
        site.pass(100);
        assert_eq!(site.running(), [first]);
    }
}
