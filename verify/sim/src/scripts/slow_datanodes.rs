//! Datanodes that are alive, but answer late.

use std::sync::atomic::AtomicUsize;

use super::*;
use crate::coding::set_datanodes;
use crate::knobs::BLOCK_SERVICE;
use crate::machine::Fate;
use crate::routes::{read_all, store};
use crate::wiretap::{Censor, Moment};

#[test]
fn short_reads_in_a_row_leave_a_datanode_that_answers_late() {
    let adjust = |knobs: &mut Knobs| {
        set_datanodes(knobs, 3, 3);
        (knobs.namenode.layout.copies, knobs.calm.latency_micros) = (3, 1000);
        knobs.namenode.block_manager = Default::default();
        // Only every other file of a simulated disk is cached, and a read that needs the disk says nothing of the machine.
        knobs.datanodes.iter_mut().for_each(|datanode| datanode.tunables.segment_copies_max = 1);
        knobs.disk_micros = 100;
    };
    play_adjusted(4, adjust, |world| async move {
        let (reader, files) = (world.client(Role::User), store(&world, [5000; 8]).await.unwrap());
        let (asked, seen) = {
            let asked = Arc::new([0, 1, 2].map(|_| AtomicUsize::new(0)));
            (asked.clone(), asked)
        };
        world.wiretap.lock().observer = Some(Box::new(move |passage, _| {
            if passage.service == BLOCK_SERVICE && !passage.is_answer {
                seen[passage.to[2..].parse::<usize>().unwrap()].fetch_add(1, Relaxed);
            }
        }));
        let read_often = async || {
            for _ in 0..4 {
                read_all(&reader, &files).await.unwrap();
            }
            asked.each_ref().map(|count| count.swap(0, Relaxed))
        };
        let at_first = read_often().await;
        let favourite = (0..3).max_by_key(|&number| at_first[number]).unwrap();
        let (from, fate) = (Some(world.knobs.datanodes[favourite].name), Fate::HeldFor(SECOND / 50));
        let _late = world.wiretap.lock().appoint(Censor { moment: Moment::BlockCall, from, to: None, fate });
        let later = read_often().await;
        assert!(later[favourite] <= 8, "{at_first:?}, and then {later:?}");
    });
}

/// Streams 8 blocks of 16 parts from the machine of dn0, while a part takes so long to reach dn1, and 200 ms to reach the three
/// others. Gives the parts that it sent to dn1 and in all, and the time until it had committed.
async fn stream_beside(world: &Arc<World>, dn1_ms: u64, lagging_parts_max: u32) -> (usize, usize, Duration) {
    store(world, []).await.unwrap();
    let (datanodes, sent) = (&world.knobs.datanodes, Arc::new([0, 1].map(|_| AtomicUsize::new(0))));
    let slow_link = |(number, ms): (usize, u64)| {
        let (to, fate) = (Some(datanodes[number].name), Fate::HeldForEachMib(Duration::from_millis(ms)));
        world.wiretap.lock().appoint(Censor { moment: Moment::BlockCall, from: None, to, fate })
    };
    let (_links, seen, dn1) =
        ([(1, dn1_ms), (2, 200), (3, 200), (4, 200)].map(slow_link), sent.clone(), datanodes[1].name);
    world.wiretap.lock().observer = Some(Box::new(move |passage, _| {
        if passage.service == BLOCK_SERVICE && !passage.is_answer && !passage.frame.body.is_empty() {
            seen[usize::from(passage.to != dn1)].fetch_add(1, Relaxed);
        }
    }));
    let near = Some(datanodes[0].host.clone());
    let options = pactfs_client::Options { near, stretch_parts: 4, lagging_parts_max, ..Default::default() };
    let network = world.fabric.attach(&world.director, pactfs_types::Identity::new(Role::Admin, "admin"));
    let writer = pactfs_client::Client::new(world.host.clone(), network, &world.knobs.roster, options);
    let (part, began) =
        (bytes::Bytes::from_iter((0..1 << 17).flat_map(|_| world.host.random().to_le_bytes())), world.host.now());
    let mut change = writer.change().await.unwrap();
    let mut stager = change.stager(None);
    for _ in 0..128 {
        stager.write(part.clone()).await.unwrap();
    }
    let if_exists = pactfs_types::op::IfExists::Refuse;
    change.push(pactfs_types::op::Op::Create { path: path("/f"), if_exists, mode: None });
    change.push(stager.finish().await.unwrap().write_op(&path("/f"), pactfs_types::op::WriteAt::Offset(0)));
    change.apply().await.unwrap();
    let took = world.host.now() - began;
    world.host.sleep(10 * SECOND).await;
    let [to_dn1, to_others] = sent.each_ref().map(|count| count.load(Relaxed));
    assert!(writer.read(&path("/f")).await.unwrap() == part.repeat(128));
    (to_dn1, to_dn1 + to_others, took)
}

fn five_machines(knobs: &mut Knobs) {
    set_datanodes(knobs, 5, 5);
    (knobs.namenode.layout.copies, knobs.namenode.layout.block_bytes) = (3, 16 << 20);
    (knobs.calm.latency_micros, knobs.disk_micros) = (1000, 100);
    (knobs.namenode.block_manager, knobs.namenode.lease) = (Default::default(), 10 * SECOND);
    knobs.datanodes.iter_mut().for_each(|datanode| (datanode.tunables, datanode.capacity_bytes) = Default::default());
}

#[test]
fn a_stream_leaves_a_slow_datanode_behind_and_does_not_return_to_it() {
    play_adjusted(2, five_machines, |world| async move {
        let (to_dn1, in_all, took) = stream_beside(&world, 900, 96).await;
        assert!((1..=12).contains(&to_dn1) && in_all <= 3 * 128 + 12, "{to_dn1} of {in_all} parts in {took:?}");
    });
}

#[test]
fn a_stream_sends_no_part_twice_because_one_copy_is_a_little_slower() {
    play_adjusted(2, five_machines, |world| async move {
        assert_eq!(stream_beside(&world, 380, 96).await.1, 3 * 128);
    });
}

#[test]
fn a_stream_with_little_memory_does_not_go_at_the_pace_of_its_slowest_copy() {
    play_adjusted(2, five_machines, |world| async move {
        let (to_dn1, _, took) = stream_beside(&world, 900, 4).await;
        assert!(to_dn1 > 0 && took < 12 * SECOND, "{to_dn1} parts in {took:?}");
    });
}
