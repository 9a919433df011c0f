use std::time::Duration;

use pactfs_client::{FileRange, Options, TO_THE_END};
use pactfs_types::ErrorKind;
use pactfs_types::checksum::Chunk;

use crate::stage::{BLOCK_BYTES, Mood, NEVER, Stage, World, patient};
use crate::{noise, path, text};

#[tokio::test]
async fn one_good_copy_is_enough_and_with_none_the_error_names_the_file() {
    let (stage, data) = (Stage::new("aaa", patient()), noise(9 * BLOCK_BYTES + 5));
    stage.client.put(&path("/reads"), data.clone()).await.unwrap();
    stage.world().disks[0].mood = Mood::Rotten;
    stage.world().disks[1].blocks.clear();
    assert_eq!(stage.client.read(&path("/reads")).await.unwrap(), data);

    stage.world().disks[2].mood = Mood::Rotten;
    let error = stage.client.read(&path("/reads")).await.unwrap_err();
    assert!(error.kind == ErrorKind::Corrupt && error.message.contains("/reads"), "{error}");
}

#[tokio::test]
async fn copies_that_the_coordinator_takes_to_be_down_are_tried_last() {
    let (stage, data) = (Stage::new("aaa", patient()), noise(1000));
    stage.client.put(&path("/a"), data.clone()).await.unwrap();
    stage.world().down = vec!["dn0".parse().unwrap(), "dn2".parse().unwrap()];
    for _ in 0..30 {
        assert_eq!(stage.client.read(&path("/a")).await.unwrap(), data);
    }
    assert_eq!(Vec::from_iter(stage.world().disks.iter().map(|disk| disk.gets)), [0, 30, 0]);

    stage.world().disks[1].mood = Mood::Rotten;
    assert_eq!(stage.client.read(&path("/a")).await.unwrap(), data);
}

#[tokio::test]
async fn text_is_stored_compressed_unless_that_is_turned_off_and_reads_the_same_in_any_range() {
    for compress in [true, false] {
        let stage = Stage::new("aaa", Options { compress, ..patient() });
        let data = [text(40 * BLOCK_BYTES + 40_000), noise(2 * BLOCK_BYTES), text(5000)].concat();
        stage.client.put(&path("/a"), data.clone().into()).await.unwrap();
        let stored: usize = stage.world().disks[0].blocks.values().map(|stored| stored.body.len()).sum();
        assert!(if compress { stored < data.len() * 2 / 3 } else { stored == data.len() });

        assert_eq!(stage.client.read(&path("/a")).await.unwrap(), data);
        let range = |nth: u64| FileRange { path: path("/a"), offset: nth * 26_003, length: nth * 401 + 1 };
        let ranges: Vec<_> = (0..100).map(range).collect();
        for (range, read) in ranges.iter().zip(stage.client.read_many(&ranges).await.unwrap()) {
            assert_eq!(read.unwrap(), data[range.offset as usize..][..range.length as usize]);
        }
    }
}

#[tokio::test]
async fn a_chunk_with_a_true_sum_that_does_not_decompress_is_corrupt() {
    let stage = Stage::new("aaa", patient());
    stage.client.put(&path("/forged"), text(9000)).await.unwrap();
    for (block, stored) in stage.world().disks.iter_mut().flat_map(|disk| &mut disk.blocks) {
        stored.body = noise(4000);
        stored.table = vec![Chunk::of(*block, 0, &stored.body)];
    }
    let error = stage.client.read(&path("/forged")).await.unwrap_err();
    assert!(error.kind == ErrorKind::Corrupt && error.message.contains("/forged"), "{error}");
}

#[tokio::test]
async fn a_read_moves_past_paused_datanodes() {
    let (stage, data) = (Stage::new("aaa", patient()), noise(20 * BLOCK_BYTES));
    stage.client.put(&path("/a"), data.clone()).await.unwrap();
    stage.world().disks[..2].iter_mut().for_each(|disk| disk.mood = Mood::Paused);
    assert_eq!(stage.client.read(&path("/a")).await.unwrap(), data);
}

#[tokio::test]
async fn a_short_read_does_not_wait_to_be_sure_that_a_datanode_is_paused() {
    let short_read_patience = Options::default().short_read_patience;
    let stage = Stage::new("aaa", Options { short_read_patience, probe_timeout: NEVER, ..patient() });
    stage.client.put(&path("/a"), noise(4000)).await.unwrap();
    stage.world().disks[..2].iter_mut().for_each(|disk| disk.mood = Mood::Paused);
    for _ in 0..20 {
        assert_eq!(stage.client.read(&path("/a")).await.unwrap(), noise(4000));
    }
}

#[tokio::test]
async fn hundreds_of_ranges_cost_one_request_to_each_datanode() {
    let (stage, data) = (Stage::new("aaa", patient()), noise(40 * BLOCK_BYTES));
    stage.client.put(&path("/a"), data.clone()).await.unwrap();
    let range = |nth: u64| FileRange { path: path("/a"), offset: nth * 7919 * 31 % data.len() as u64, length: nth * 3 };
    let ranges: Vec<_> = (0..300).map(range).collect();
    for (range, read) in ranges.iter().zip(stage.client.read_many(&ranges).await.unwrap()) {
        let end = data.len().min((range.offset + range.length) as usize);
        assert_eq!(read.unwrap(), data[range.offset as usize..end]);
    }
    let world = stage.world();
    assert!(world.disks.iter().all(|disk| disk.gets <= 1));
    assert_eq!(world.executed.len(), 1, "reading needed a transaction");
}

#[tokio::test]
async fn a_stream_gives_exactly_the_range_asked_for() {
    let (stage, data) = (Stage::new("aaa", patient()), noise(12 << 20));
    stage.client.put(&path("/a"), data.clone()).await.unwrap();
    for (offset, length) in [(0, TO_THE_END), (5, 10), (3, 9 << 20), (12 << 20, 1), (0, 0), (u64::MAX >> 1, TO_THE_END)]
    {
        let (mut reader, mut read) = (stage.client.reader(&path("/a"), offset, length), Vec::new());
        while let Some(part) = reader.next().await.unwrap() {
            assert!(!part.is_empty());
            read.extend_from_slice(&part);
        }
        let [start, end] = [offset, offset.saturating_add(length)].map(|at| data.len().min(at as usize));
        assert!(read == data[start..end], "{length} bytes from {offset}");
    }
}

/// In a starved crowd hundreds of readers each opened a session, and renewed it for ever after.
#[tokio::test]
async fn a_reader_whose_datanodes_are_slow_tries_again_without_a_transaction() {
    let options =
        Options { datanode_timeout: Duration::from_millis(500), stuck_after: Duration::from_millis(40), ..patient() };
    let (stage, data) = (Stage::new("aaa", options), noise(99));
    stage.client.put(&path("/a"), data.clone()).await.unwrap();
    stage.world().executed.clear();
    stage.world().disks.iter_mut().for_each(|disk| disk.mood = Mood::Paused);
    let recover = async {
        tokio::time::sleep(Duration::from_millis(1500)).await;
        stage.world().disks.iter_mut().for_each(|disk| disk.mood = Mood::Well);
    };
    let file = path("/a");
    assert_eq!(tokio::join!(stage.client.read(&file), recover).0.unwrap(), data);
    assert!(stage.world().executed.is_empty());
}

#[tokio::test]
async fn a_snapshot_that_is_only_read_outlasts_a_read_that_an_outage_has_failed() {
    let options = Options { timeout: Duration::from_secs(1), datanode_timeout: Duration::from_secs(1), ..patient() };
    let stage = Stage::new("aaa", options);
    let (file, data) = (path("/a"), noise(99));
    while stage.client.put(&file, data.clone()).await.is_err() {}
    let snapshot = loop {
        if let Ok(snapshot) = stage.client.consistent().await
            && snapshot.read(&file).await.is_ok()
        {
            break snapshot;
        }
    };
    let txn = snapshot.transaction_id().await.unwrap().unwrap();
    let outages: [fn(&mut World, bool); 2] = [
        |world, is_out| world.disks.iter_mut().for_each(|it| it.mood = if is_out { Mood::Unready } else { Mood::Well }),
        |world, is_out| world.swamped = is_out,
    ];
    stage.world().declines_side_reads = true;
    for outage in outages {
        outage(&mut stage.world(), true);
        let failure = snapshot.read(&file).await.unwrap_err();
        assert_eq!(failure.kind, ErrorKind::Unavailable);
        outage(&mut stage.world(), false);
        // On a busy machine a sound read may time out too, but only after it has asked.
        loop {
            let (asked, began) = (stage.world().executed.len(), std::time::Instant::now());
            match snapshot.read_range(&file, 0, 99).await {
                Ok(read) => break assert_eq!(read, data),
                Err(error) => assert!(
                    stage.world().executed.len() > asked || began.elapsed() >= Duration::from_secs(1),
                    "{error}"
                ),
            }
        }
    }
    assert!(!stage.world().aborted.contains(&txn));
}

#[tokio::test]
async fn a_client_fetches_the_list_of_datanodes_for_a_write_and_not_for_a_small_read() {
    let (stage, data) = (Stage::new("aaa", patient()), noise(1000));
    stage.world().plant(path("/a"), &data);
    stage.world().names_holders = true;
    assert_eq!(stage.client.read(&path("/a")).await.unwrap(), data);
    assert_eq!(stage.world().lists_fetched, 0);
    stage.client.put(&path("/b"), data).await.unwrap();
    assert_eq!(stage.world().lists_fetched, 1);
}

#[tokio::test]
async fn a_short_read_asks_for_no_more_than_its_bytes_and_checks_them() {
    let (stage, data) = (Stage::new("aa", patient()), noise(BLOCK_BYTES));
    stage.client.put(&path("/a"), data.clone()).await.unwrap();
    stage.world().disks[0].mood = Mood::Rotten;
    for range in [5..69, 32_000..33_000, BLOCK_BYTES - 1..BLOCK_BYTES] {
        let read = stage.client.read_range(&path("/a"), range.start as u64, range.len() as u64).await.unwrap();
        assert_eq!(read, data[range.clone()]);
        assert_eq!(stage.world().disks[1].served.pop().unwrap().excerpt, Some(range.start as u32..range.end as u32));
    }
}

#[tokio::test]
async fn standing_connections_are_opened_before_any_read_and_no_more_than_were_asked_for() {
    let stage = Stage::new("abcd", Options { near: Some("nowhere".into()), ..patient() });
    let _keeping = stage.client.keep_connections(3);
    stage.until(|world| world.lists_fetched >= 2 && world.disks.iter().filter(|it| it.probes > 0).count() >= 3).await;
    assert_eq!(stage.world().disks.iter().filter(|disk| disk.probes > 0).count(), 3);
}

#[tokio::test]
async fn a_machine_with_many_disks_gets_only_a_few_standing_connections() {
    let stage = Stage::new("aaaaaaaaaaaab", Options { near: Some("nowhere".into()), ..patient() });
    let _keeping = stage.client.keep_connections(1024);
    stage.until(|world| world.lists_fetched >= 2 && world.disks.iter().filter(|it| it.probes > 0).count() >= 5).await;
    let probed = Vec::from_iter(stage.world().disks.iter().map(|disk| disk.probes > 0));
    assert_eq!((probed.iter().filter(|&&it| it).count(), probed[12]), (5, true));
}

#[tokio::test]
async fn standing_connections_grow_no_more_when_the_list_of_datanodes_changes() {
    let stage = Stage::new("abcdef", Options { near: Some("nowhere".into()), ..patient() });
    let probed = |disks: &[crate::stage::Disk]| disks.iter().filter(|disk| disk.probes > 0).count();
    stage.world().datanodes.iter_mut().enumerate().for_each(|(place, it)| it.live = place % 3 == 0);
    let _keeping = stage.client.keep_connections(2);
    stage.until(|world| probed(&world.disks) >= 2).await;

    stage.world().datanodes.iter_mut().for_each(|it| it.live = true);
    let fetched = stage.world().lists_fetched;
    stage.until(|world| world.lists_fetched >= fetched + 2).await;
    assert_eq!(probed(&stage.world().disks), 2);
}
