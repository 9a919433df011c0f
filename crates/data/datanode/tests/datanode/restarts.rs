//! What a restart is spared: reading every table, and beginning to scrub afresh.

use std::sync::Arc;
use std::time::Duration;

use pactfs_datanode::Tunables;
use pactfs_datanode::store::{BlockStore, Condition};
use pactfs_host::{Disk, Host};
use pactfs_net::formats;
use pactfs_types::CopyId;

use crate::cluster::Cluster;
use crate::disk::TestDisk;
use crate::support::{Block, TestStore, eventually};

fn tunables() -> Tunables {
    formats::raise_in_force(formats::known().newest);
    Tunables { segment_copies_max: 2, unsummarized_max: 0, ..Tunables::default() }
}

fn open(disk: &TestDisk) -> TestStore {
    TestStore::open_with(Host::current(), disk.clone(), None, tunables())
}

/// A disk with a summary of all its segments but the last.
async fn summarized(copies: u64) -> (TestDisk, Vec<(Block, CopyId)>) {
    let (disk, mut saved) = (TestDisk::default(), Vec::new());
    let store =
        BlockStore::open(Host::current(), Arc::new(disk.clone()), None, &pactfs_types::ticket::Key([0; _]), tunables())
            .unwrap();
    for block in (0..copies).map(|seq| Block::new(seq, 9000)) {
        let copy = store.put(block.part(0)).await.unwrap().unwrap().copy;
        saved.push((block, copy));
    }
    assert!(store.summarize());
    (disk, saved)
}

#[tokio::test]
async fn a_start_costs_the_same_reads_and_fsyncs_however_many_segments_there_are() {
    for copies in [10, 400] {
        let disk = summarized(copies).await.0.state().after_kill();
        let store = BlockStore::open(
            Host::current(),
            Arc::new(disk.clone()),
            None,
            &pactfs_types::ticket::Key([0; _]),
            tunables(),
        )
        .unwrap();
        let state = disk.state();
        assert_eq!((store.copies(None).count() as u64, state.reads, state.syncs), (copies, 2, 2));
    }
}

#[tokio::test]
async fn no_power_cut_makes_the_summary_lose_a_copy_or_bring_one_back() {
    let (whole, saved) = summarized(8).await;
    for step in 0.. {
        let (disk, mut deleted) = (whole.state().after_kill(), Vec::new());
        disk.state().cut_power_at = Some(step);
        let (store, doomed) = (open(&disk), [0, 2, 3, 7]);
        for nth in doomed {
            store.delete(saved[nth].1).await;
            deleted.extend(disk.state().wreck.is_none().then_some(nth));
            store.summarize();
        }
        let Some(wreck) = disk.state().wreck.take() else { return assert!(step > 20) };
        let store = open(&wreck);
        for (nth, (block, copy)) in saved.iter().enumerate() {
            match store.condition(*copy) {
                None => assert!(doomed.contains(&nth), "{nth} is lost at step {step}"),
                Some(_) => assert!(!deleted.contains(&nth) && store.load(block).await.is_ok(), "{nth} at step {step}"),
            }
        }
    }
}

#[tokio::test]
async fn a_summary_that_is_nearly_all_struck_out_is_removed() {
    let (disk, saved) = summarized(80).await;
    let never_again = Tunables { unsummarized_max: usize::MAX, ..tunables() };
    let store = TestStore::open_with(Host::current(), disk.clone(), None, never_again);
    for (doomed, is_kept) in [(&saved[40..], true), (&saved[2..40], false)] {
        for (_, copy) in doomed {
            store.delete(*copy).await;
        }
        assert_eq!(disk.open("summary").is_ok(), is_kept);
    }
    assert_eq!(open(&disk.state().after_kill()).copies(None).count(), 2);
}

#[tokio::test]
async fn rot_anywhere_in_the_summary_costs_no_copy() {
    let (whole, saved) = summarized(6).await;
    for offset in 0..whole.content("summary").len() {
        let disk = whole.state().after_kill();
        disk.flip_bit("summary", offset, offset % 8);
        let store = open(&disk);
        for (block, _) in &saved {
            assert_eq!(store.load(block).await, Ok(()), "at {offset}");
        }
    }
}

#[tokio::test]
async fn the_summary_hides_no_segment_that_was_removed_cut_or_ruined_meanwhile() {
    let (disk, saved) = summarized(10).await;
    let segment = |number: u32| format!("segments/{number:08x}");
    let ruined = disk.open(&segment(2)).unwrap();
    ruined.write_at(0, &vec![7; ruined.size().unwrap() as usize]).unwrap();
    disk.remove(&segment(0)).unwrap();
    disk.create(&segment(1)).unwrap();
    let store = open(&disk);
    store.tables_read().await;
    let are_good = Vec::from_iter(saved.iter().map(|(_, copy)| store.condition(*copy) == Some(Condition::Good)));
    assert_eq!(are_good, [&[false; 6][..], &[true; 4]].concat());
}

/// At this rate each process reads one copy.
#[tokio::test]
async fn scrubbing_goes_on_where_it_was() {
    let (mut disk, saved) = summarized(4).await;
    let cluster = Cluster::new();
    let tied = cluster.ready_node("dn1").await.disk.content("filesystem");
    disk.create("filesystem").unwrap().write_at(0, &tied).unwrap();
    saved.iter().for_each(|(block, _)| disk.rot(&block.data));
    for (_, copy) in &saved {
        let place = |disk: &TestDisk| disk.open("scrub").and_then(|file| file.read_all()).ok();
        let (before, slowly) =
            (place(&disk), Tunables { scrub_pause: Duration::ZERO, scrub_bytes_per_s: 1, ..Tunables::default() });
        let node = cluster.start("dn1", disk, slowly).unwrap();
        eventually("its place is saved", || place(&node.disk) != before).await;
        let corrupt = node.datanode.store().copies(None).filter(|held| held.condition == Condition::Corrupt);
        assert_eq!(Vec::from_iter(corrupt.map(|held| held.stored.copy)), [*copy]);
        disk = node.disk.state().after_kill();
    }
}
