//! Planned absences of a machine or a rack.

use std::time::Duration;

use pactfs_types::block_manager::{HostOrRack, Maintenance, Request, Response};
use pactfs_types::coordinator::Refusal;
use pactfs_types::{CopyId, ErrorKind};

use crate::assert_refused;
use crate::rig::{Rig, name};

const FOUR_RACKS: &str = "a@1/a a2@1/a b@2/b c@3/c d@4/d";
const HOUR: Duration = Duration::from_secs(3600);

/// Any datanode that is down without leave is written off at once.
async fn impatient() -> Rig {
    Rig::finalized(FOUR_RACKS, |config| config.grace = Duration::ZERO).await
}

fn rack(name: &str) -> HostOrRack {
    HostOrRack::Rack(name.into())
}

async fn start(rig: &mut Rig, of: HostOrRack, lasts: Duration) -> Result<Response, Refusal> {
    loop {
        match rig.ask(Request::StartMaintenance(Maintenance { of: of.clone(), lasts })).await {
            Ok(Response::Waiting(_)) => rig.rounds(1).await,
            answer => return answer,
        }
    }
}

fn takes_copies(rig: &Rig, datanode: &str) -> bool {
    rig.block_manager.place(8, None, &[]).unwrap().contains(&name(datanode))
}

#[tokio::test]
async fn a_rack_that_is_away_costs_no_repair_across_a_failover_and_reads_nothing_on_its_return() {
    let mut rig = impatient().await;
    let blocks = rig.committed_blocks(150, "a b c").await;
    start(&mut rig, rack("1"), HOUR).await.unwrap();
    assert!(!takes_copies(&rig, "a2"));
    rig.stop("a").await;
    rig.rounds(50).await;
    rig.fail_over();
    rig.restart("a");
    rig.until("it is back", |rig| rig.block_manager.census().unchecked == 0).await;
    rig.stop("a").await;
    rig.rounds(50).await;
    assert!(blocks.iter().all(|&block| rig.is_whole(block, "a b c")));

    rig.restart("a");
    let mut compared = 0;
    while compared < blocks.len() {
        let check = rig.report("a").await.check;
        assert!(check.iter().all(|check| !check.read));
        compared += check.map_or(0, |check| check.listed.len());
    }
    rig.ask(Request::EndMaintenance(rack("1"))).await.unwrap();
    assert!(takes_copies(&rig, "a") && rig.fetched.is_empty());
}

#[tokio::test]
async fn it_is_refused_if_a_block_would_be_left_on_one_machine() {
    let mut rig = Rig::finalized(FOUR_RACKS, |_| ()).await;
    let block = rig.committed_block("a b c").await;
    rig.stop("b").await;
    assert_refused(start(&mut rig, rack("1"), HOUR).await, ErrorKind::Invalid, "b is away too");
    assert!(takes_copies(&rig, "a"));

    rig.restart("b");
    start(&mut rig, HostOrRack::Host("b".into()), HOUR).await.unwrap();
    assert_refused(start(&mut rig, rack("1"), HOUR).await, ErrorKind::Invalid, "end the maintenance of b");
    rig.ask(Request::EndMaintenance(HostOrRack::Host("b".into()))).await.unwrap();

    assert_refused(start(&mut rig, rack("9"), HOUR).await, ErrorKind::NotFound, "no rack 9");
    assert_refused(start(&mut rig, rack("3"), 200 * HOUR).await, ErrorKind::Invalid, "up to 7 days");
    assert!(rig.is_whole(block, "a b c"));
}

#[tokio::test]
async fn blocks_that_would_be_left_on_one_machine_are_copied_first() {
    // A request waits for some heartbeats for a copy to be begun.
    let mut rig = Rig::finalized(FOUR_RACKS, |config| config.heartbeat = HOUR).await;
    let mut blocks = rig.committed_blocks(40, "b d").await;
    blocks.iter().for_each(|&block| rig.set_copies(block, 2));
    blocks.push(rig.committed_block("a a2 d").await);
    start(&mut rig, rack("4"), HOUR).await.unwrap();
    for block in blocks {
        let holders = rig.on_disks(block);
        assert!(["a", "b", "c"].iter().filter(|&host| holders.contains(host)).count() >= 2, "{holders}");
    }
}

/// What a survey still waits for after many rounds.
async fn lasting_hazard(rig: &mut Rig) -> String {
    let (mut survey, mut last) = (None, String::new());
    for _ in 0..20 {
        match rig.ask(Request::Survey { only: None, so_far: survey }).await.unwrap() {
            Response::Surveying { hazard, so_far } => (last, survey) = (hazard, so_far),
            answer => panic!("{answer:?}"),
        }
        rig.rounds(1).await;
    }
    last
}

#[tokio::test]
async fn nothing_is_safe_during_a_maintenance_or_before_a_change_of_copies_has_reached_the_blocks() {
    let mut rig = Rig::finalized(FOUR_RACKS, |_| ()).await;
    let block = rig.committed_block("a b c").await;
    start(&mut rig, rack("3"), HOUR).await.unwrap();
    assert!(lasting_hazard(&mut rig).await.contains("c is in maintenance"));
    rig.ask(Request::EndMaintenance(rack("3"))).await.unwrap();

    rig.commit_copies(block, 4);
    assert!(lasting_hazard(&mut rig).await.contains("have yet to reach their blocks"));
    rig.do_deferred_work(1);
    assert!(lasting_hazard(&mut rig).await.contains("have yet to reach their blocks"));
    rig.do_deferred_work(usize::MAX);
    rig.ask_until(Request::Survey { only: None, so_far: None }).await;
    assert_eq!(rig.on_disks(block), "a b c d");
}

#[tokio::test]
async fn a_second_that_is_only_being_asked_for_costs_no_repair() {
    let mut rig = Rig::finalized(FOUR_RACKS, |_| ()).await;
    let block = rig.committed_block("a b c").await;
    start(&mut rig, rack("2"), HOUR).await.unwrap();
    for _ in 0..3 {
        // A new coordinator keeps the request waiting until it has heard the datanodes.
        rig.fail_over();
        let answer = rig.ask(Request::StartMaintenance(Maintenance { of: rack("1"), lasts: HOUR })).await;
        assert!(matches!(answer, Ok(Response::Waiting(_))), "{answer:?}");
        rig.rounds(40).await;
    }
    assert!(rig.is_whole(block, "a b c"));
}

#[tokio::test]
async fn it_is_refused_though_the_machines_copies_have_left_the_rows() {
    let mut rig = Rig::finalized(FOUR_RACKS, |config| (config.grace, config.fetches_max) = (Duration::ZERO, 0)).await;
    let block = rig.committed_block("b c").await;
    rig.stop("c").await;
    rig.until("it is written off", |rig| rig.listed(block) == "b").await;
    assert_refused(start(&mut rig, rack("3"), HOUR).await, ErrorKind::Invalid, "run `pactfs admin wait-safe` first");
}

#[tokio::test]
async fn it_is_refused_until_the_upgrade_is_finalized() {
    assert_refused(start(&mut Rig::start(FOUR_RACKS).await, rack("1"), HOUR).await, ErrorKind::Invalid, "finalized");
}

#[tokio::test]
async fn a_machine_that_outstays_its_deadline_is_written_off() {
    let mut rig = impatient().await;
    let block = rig.committed_block("a b c").await;
    start(&mut rig, rack("3"), HOUR).await.unwrap();
    rig.stop("c").await;
    start(&mut rig, rack("3"), Duration::from_millis(1)).await.unwrap();
    rig.until("it is repaired", |rig| rig.listed(block) == "a b d").await;
    rig.fail_over();
    assert!(matches!(rig.ask(Request::Maintenances).await, Ok(Response::Maintenances(all)) if all.is_empty()));
}

#[tokio::test]
async fn a_block_that_comes_to_lack_its_margin_is_repaired_meanwhile() {
    let mut rig = impatient().await;
    let (old, late) = (rig.committed_block("a b c").await, rig.store_block("a a2 c"));
    start(&mut rig, rack("3"), HOUR).await.unwrap();
    assert!(rig.commit(late, "a a2 c"));
    rig.stop("c").await;
    rig.stop("b").await;
    rig.until("both are on another machine", |rig| [old, late].iter().all(|&it| rig.listed(it).contains('d'))).await;
}

#[tokio::test]
async fn no_copy_is_given_up_for_one_that_is_about_to_be_switched_off() {
    let mut rig = impatient().await;
    let block = rig.committed_block("a b c").await;
    start(&mut rig, rack("1"), HOUR).await.unwrap();
    rig.set_copies(block, 2);
    rig.until("one has gone", |rig| rig.on_disks(block).len() == 3).await;
    assert_eq!(rig.on_disks(block), "b c");
}

#[tokio::test]
async fn an_open_transactions_block_gets_its_margin_before_a_maintenance_is_granted() {
    let mut rig = Rig::finalized(FOUR_RACKS, |_| ()).await;
    let block = rig.store_block("b c");
    rig.rounds(1).await;
    start(&mut rig, rack("2"), HOUR).await.unwrap();
    start(&mut rig, rack("3"), HOUR).await.unwrap();
    assert!(["a b c d", "a2 b c d"].contains(&&*rig.on_disks(block)), "{}", rig.on_disks(block));
}

#[tokio::test]
async fn it_waits_until_writers_have_moved_the_blocks_that_they_are_filling() {
    let mut rig = impatient().await;
    let block = rig.store_block("");
    rig.datanode("b").unfinished = vec![(block, 1)];
    assert!(!rig.report("b").await.is_leaving);
    let answer = rig.ask(Request::StartMaintenance(Maintenance { of: rack("2"), lasts: HOUR })).await;
    assert!(matches!(&answer, Ok(Response::Waiting(why)) if why.contains("only its writer")), "{answer:?}");
    rig.datanode("b").unfinished.clear();
    start(&mut rig, rack("2"), HOUR).await.unwrap();
    assert!(rig.report("b").await.is_leaving);
}

#[tokio::test]
async fn a_block_with_two_copies_in_the_rack_gets_another_unless_there_are_only_two_racks() {
    // A request waits for a copy for some heartbeats.
    let mut rig = Rig::finalized(FOUR_RACKS, |config| config.heartbeat = HOUR).await;
    let block = rig.committed_block("a a2 b").await;
    start(&mut rig, rack("1"), HOUR).await.unwrap();
    assert!(["b c", "b d"].iter().any(|outside| rig.listed(block).contains(outside)), "{}", rig.listed(block));
    rig.until("it has left the rack", |rig| rig.is_whole(block, "b c d")).await;

    let mut rig = Rig::finalized("a@1/a b@1/b c@2/c d@2/d", |_| ()).await;
    rig.committed_block("a b c").await;
    assert_refused(start(&mut rig, rack("1"), HOUR).await, ErrorKind::Invalid, "two copies on different machines");
}

#[tokio::test]
async fn a_drain_elsewhere_does_not_wait_for_it_to_end() {
    let mut rig = Rig::finalized("a@1/a b@2/b c@3/c d@4/d e@5/e", |_| ()).await;
    let block = rig.committed_block("a b c").await;
    start(&mut rig, rack("1"), HOUR).await.unwrap();
    rig.stop("a").await;
    rig.ask(Request::Drain(name("b"))).await.unwrap();
    rig.ask_until(Request::Survey { only: Some(name("b")), so_far: None }).await;
    assert_eq!(rig.listed(block), "c d e");
}

#[tokio::test]
async fn one_machine_is_not_said_to_have_left_its_racks_maintenance() {
    let mut rig = impatient().await;
    start(&mut rig, rack("1"), HOUR).await.unwrap();
    let end = |host: &str| rig.ask(Request::EndMaintenance(HostOrRack::Host(host.into())));
    assert_refused(end("a").await, ErrorKind::Invalid, "the maintenance is of rack 1");
    end("b").await.unwrap();
}

#[tokio::test]
async fn a_disk_that_returns_empty_is_made_up_for_at_once() {
    let mut rig = impatient().await;
    let block = rig.committed_block("a b c").await;
    start(&mut rig, rack("1"), HOUR).await.unwrap();
    rig.stop("a").await;
    rig.wipe("a");
    rig.restart("a");
    rig.until("it is repaired", |rig| rig.is_whole(block, "b c d")).await;
}

#[tokio::test]
async fn a_machine_is_drained_whole_or_not_at_all() {
    let mut rig = impatient().await;
    let block = rig.committed_block("a b c").await;
    let drain = |draining| Request::SetDraining { of: HostOrRack::Host("a".into()), draining };
    rig.ask(Request::Drain(name("d"))).await.unwrap();
    assert_refused(rig.ask(drain(true)).await, ErrorKind::Invalid, "without these 2 only 2");
    assert!(takes_copies(&rig, "a") && takes_copies(&rig, "a2"));

    rig.ask(Request::Undrain(name("d"))).await.unwrap();
    rig.ask(drain(true)).await.unwrap();
    rig.until("it has left the machine", |rig| rig.is_whole(block, "b c d")).await;
    rig.ask(drain(false)).await.unwrap();
    assert!(takes_copies(&rig, "a") && takes_copies(&rig, "a2"));
}

#[tokio::test]
async fn it_does_not_count_on_a_copy_that_an_undecided_batch_gives_up() {
    let mut rig = Rig::finalized(FOUR_RACKS, |_| ()).await;
    let block = rig.committed_block("a b c").await;
    rig.log.hold();
    rig.log.write(None, |draft| {
        let row = draft.view().block(block).unwrap();
        let &(holder, nonce) = row.copies.iter().find(|(holder, _)| *holder == name("b")).unwrap();
        draft.doom_copy(holder, CopyId { block, nonce }, row.bytes);
    });
    let deciding = async {
        rig.pause().await;
        rig.log.release();
    };
    let asking = rig.ask(Request::StartMaintenance(Maintenance { of: rack("1"), lasts: HOUR }));
    let (answer, ()) = futures::future::join(asking, deciding).await;
    assert!(matches!(answer, Ok(Response::Waiting(_))), "{answer:?}");
}

#[tokio::test]
async fn a_request_that_lapses_while_it_is_checked_is_not_granted() {
    let mut rig = Rig::finalized(FOUR_RACKS, |_| ()).await;
    rig.committed_block("a a2 b").await;
    rig.log.hold();
    let mut asking = std::pin::pin!(rig.ask(Request::StartMaintenance(Maintenance { of: rack("1"), lasts: HOUR })));
    assert!(futures::poll!(&mut asking).is_pending());
    while !takes_copies(&rig, "a") {
        rig.pause().await;
    }
    rig.log.release();
    let answer = asking.await;
    assert!(matches!(&answer, Ok(Response::Waiting(why)) if why.contains("lapsed")), "{answer:?}");
}
