//! A block that is still being written needs its datanodes for as long as its transaction lives, even if its writer is silent.

use std::time::Duration;

use pactfs_types::BlockId;
use pactfs_types::block_manager::{HostOrRack, Maintenance, Request, Response};

use crate::rig::{Rig, name};

const FOUR: &str = "a@r/a b@r/b c@r/c d@r/d";

/// Has `datanode` report so many parts of `block`, which its writer has lately asked after or not.
fn keep(rig: &mut Rig, datanode: &str, block: BlockId, parts: u32, is_wanted: bool) {
    rig.datanode(datanode).unfinished = vec![(block, parts)];
    rig.datanode(datanode).left_behind = Vec::from_iter((!is_wanted).then_some(block));
}

async fn ends(rig: &mut Rig, mut request: Request) -> bool {
    for _ in 0..60 {
        match (rig.ask(request.clone()).await.unwrap(), &mut request) {
            (Response::Done, _) => return true,
            (Response::Surveying { so_far: further, .. }, Request::Survey { so_far, .. }) => *so_far = further,
            _ => {}
        }
        rig.rounds(1).await;
    }
    false
}

#[tokio::test]
async fn a_drain_and_a_maintenance_wait_for_a_silent_writer_but_not_for_a_copy_that_it_has_replaced() {
    let maintenance = Maintenance { of: HostOrRack::Host("a".into()), lasts: Duration::from_secs(3600) };
    for request in [Request::Survey { only: Some(name("a")), so_far: None }, Request::StartMaintenance(maintenance)] {
        let mut rig = Rig::finalized(FOUR, |_| ()).await;
        let block = rig.store_block("");
        ["a", "b"].into_iter().for_each(|datanode| keep(&mut rig, datanode, block, 32, false));
        rig.rounds(2).await;
        if matches!(request, Request::Survey { .. }) {
            rig.ask(Request::Drain(name("a"))).await.unwrap();
        }
        assert!(!ends(&mut rig, request.clone()).await, "{request:?}");
        ["b", "c"].into_iter().for_each(|datanode| keep(&mut rig, datanode, block, 32, true));
        rig.ask_until(request).await;
    }
}

#[tokio::test]
async fn a_dead_datanode_with_the_last_copy_of_a_stream_is_needed_until_its_transaction_ends() {
    let mut rig = Rig::finalized(FOUR, |config| config.grace = Duration::ZERO).await;
    let block = rig.store_block("");
    keep(&mut rig, "a", block, 32, true);
    rig.rounds(2).await;
    rig.stop("a").await;
    rig.ask(Request::Drain(name("a"))).await.unwrap();
    let surveys = [None, Some(name("a"))].map(|only| Request::Survey { only, so_far: None });
    let requests = Vec::from_iter(surveys.into_iter().chain([Request::Forget { datanode: name("a"), force: false }]));
    for request in &requests {
        assert!(!ends(&mut rig, request.clone()).await, "{request:?}");
    }
    rig.abort(block);
    for request in requests {
        rig.ask_until(request).await;
    }
}
