//! Which copy of a large block is asked, and for how much.

use std::collections::BTreeSet;

use bytes::Bytes;
use pactfs_client::{Options, TO_THE_END};
use pactfs_types::datanode::{BlockRange, RUN_BYTES};

use crate::stage::{Mood, NEVER, Stage, patient};
use crate::{noise, path};

const MIB: u32 = 1 << 20;
const RUNS: u32 = 4;

/// Its client has already met a disk.
async fn stage(options: Options) -> (Stage, Bytes) {
    let stage = Stage::new("abc", Options { probe_timeout: NEVER, ..options });
    let data = noise((RUNS * RUN_BYTES) as usize);
    stage.world().plant(path("/a"), &data);
    stage.world().disks.iter_mut().for_each(|disk| disk.is_cold = true);
    check_range(&stage, &data, 0, 1).await;
    stage.world().disks.iter_mut().for_each(|disk| disk.served.clear());
    (stage, data)
}

async fn stream(stage: &Stage) -> Vec<u8> {
    let (mut reader, mut read) = (stage.client.reader(&path("/a"), 0, TO_THE_END), Vec::new());
    while let Some(part) = reader.next().await.unwrap() {
        read.extend_from_slice(&part);
    }
    read
}

async fn check_range(stage: &Stage, data: &Bytes, offset: u32, bytes: u32) {
    let read = stage.client.read_range(&path("/a"), offset.into(), bytes.into()).await.unwrap();
    assert!(read == data[offset as usize..][..bytes as usize]);
}

/// Each range that was served, with the place of its datanode.
fn served(stage: &Stage) -> Vec<(usize, BlockRange)> {
    let world = stage.world();
    (0..3).flat_map(|place| world.disks[place].served.iter().map(move |range| (place, range.clone()))).collect()
}

fn assert_each_run_came_once_from_one_copy(stage: &Stage) {
    let served = served(stage);
    assert_eq!(served.iter().map(|(_, range)| range.bytes).sum::<u32>(), RUNS * RUN_BYTES);
    let sources = BTreeSet::from_iter(served.iter().map(|(place, range)| (range.offset / RUN_BYTES, *place)));
    assert_eq!(sources.len(), RUNS as usize, "{sources:?}");
}

#[tokio::test]
async fn a_stream_reads_each_run_from_one_copy() {
    let (stage, data) = stage(patient()).await;
    assert!(stream(&stage).await == data);
    assert_each_run_came_once_from_one_copy(&stage);
}

/// As the mount and `data` read.
#[tokio::test]
async fn separate_reads_in_a_row_keep_to_one_copy_for_each_run() {
    let (stage, data) = stage(patient()).await;
    for offset in (0..RUNS * RUN_BYTES).step_by(MIB as usize) {
        check_range(&stage, &data, offset, MIB).await;
    }
    assert_each_run_came_once_from_one_copy(&stage);
    let unannounced = served(&stage).into_iter().filter(|(_, range)| !range.reads_on);
    assert_eq!(Vec::from_iter(unannounced.map(|(_, range)| range.offset)), [0, MIB]);
}

#[tokio::test]
async fn scattered_reads_have_no_disk_read_ahead() {
    let (stage, data) = stage(patient()).await;
    let short = (0..400).map(|nth| (nth * 37 % 1024 * (32 << 10), 32 << 10));
    let ranges = Vec::from_iter(short.chain((0..RUNS).map(|run| (run * RUN_BYTES, 2 * MIB))));
    for &(offset, bytes) in &ranges {
        check_range(&stage, &data, offset, bytes).await;
    }
    let served = served(&stage);
    assert!(served.iter().all(|(_, range)| !range.reads_on));
    assert_eq!(served.iter().map(|it| it.1.bytes).sum::<u32>(), ranges.iter().map(|it| it.1).sum::<u32>());
}

#[tokio::test]
async fn runs_go_to_the_datanode_with_the_least_backlog() {
    let (stage, data) = stage(patient()).await;
    [0, 2].into_iter().for_each(|place| stage.world().disks[place].backlog_bytes = 1 << 30);
    assert!(stream(&stage).await == data);
    assert!(served(&stage).iter().all(|(place, _)| *place == 1));
}

/// No probe times out here, so a read that was asked of a paused datanode would never end.
#[tokio::test]
async fn a_stream_asks_nothing_of_a_datanode_that_does_not_tell_its_backlog() {
    let (stage, data) = stage(Options { short_read_patience: std::time::Duration::from_secs(5), ..patient() }).await;
    stage.world().disks[..2].iter_mut().for_each(|disk| disk.mood = Mood::Paused);
    assert!(stream(&stage).await == data);
}

#[tokio::test]
async fn all_of_a_run_moves_to_one_other_copy_if_the_first_is_gone() {
    let (stage, data) = stage(patient()).await;
    stage.world().disks[0].blocks.clear();
    stage.world().disks[1..].iter_mut().for_each(|disk| disk.backlog_bytes = 1 << 30);
    assert!(stream(&stage).await == data);
    stage.world().disks[0].served.clear();
    assert_each_run_came_once_from_one_copy(&stage);
}

#[tokio::test]
async fn a_cached_run_is_read_from_all_copies_at_once() {
    let (stage, data) = (Stage::new("abc", Options { probe_timeout: NEVER, ..patient() }), noise(RUN_BYTES as usize));
    stage.world().plant(path("/a"), &data);
    check_range(&stage, &data, 0, RUN_BYTES).await;
    assert!(stage.world().disks.iter().all(|disk| !disk.served.is_empty()));
    assert!(served(&stage).iter().all(|(_, range)| !range.reads_on));
}
