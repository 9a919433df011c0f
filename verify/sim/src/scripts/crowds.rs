//! What it costs when every machine reads the same files: the bytes that each datanode sends, and the peers that each machine calls.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::future::try_join_all;
use pactfs_types::config::Layout;
use pactfs_types::datanode::Request;
use pactfs_types::{NodeName, coordinator, wire};
use parking_lot::Mutex;

use super::*;
use crate::coding::set_datanodes;
use crate::knobs::BLOCK_SERVICE;
use crate::routes::{code, read_all, readers, store};

const MACHINES: usize = 96;
const FILE_BYTES: u64 = 12 << 20;

/// Between machines, which are known by their numbers.
#[derive(Default)]
struct Traffic {
    sent_bytes: BTreeMap<usize, u64>,
    called: BTreeMap<usize, BTreeSet<(NodeName, NodeName)>>,
    /// The readers that have used another machine's datanode as their relay.
    routed_elsewhere: BTreeSet<NodeName>,
}

impl Traffic {
    /// Without routes, a holder of one block would send ten times the file. With them it sends about half a file more than
    /// others, before it has noticed the crowd. The limits leave room for an unlucky placement, but not for twice the usual.
    fn assert_at_most(&self, files_sent: f64, connections: usize) {
        let most_sent = *self.sent_bytes.values().max().unwrap() as f64 / FILE_BYTES as f64;
        let mut sent = Vec::from_iter(self.sent_bytes.values().copied());
        sent.sort_unstable();
        assert!(sent[sent.len() / 2] <= FILE_BYTES * 9 / 8, "{sent:?}");
        assert!(most_sent <= files_sent, "a machine has sent {most_sent} times the file");
        assert!(self.connections().iter().all(|&count| count <= connections), "{:?}", self.connections());
    }

    fn connections(&self) -> Vec<usize> {
        let mut counts = Vec::from_iter(self.called.values().map(BTreeSet::len));
        counts.sort_unstable();
        counts
    }
}

fn adjust(knobs: &mut Knobs) {
    set_datanodes(knobs, MACHINES, 12);
    knobs.clients.clear();
    knobs.namenode.layout = Layout { block_bytes: 4 << 20, copies: 3 };
    knobs.namenode.block_manager = Default::default();
    (knobs.calm.latency_micros, knobs.disk_micros) = (2000, 400);
    knobs.datanodes.iter_mut().for_each(|datanode| datanode.tunables = Default::default());
}

async fn all_read(world: &World, readers: &[Client], files: &[(FsPath, Bytes)]) -> Traffic {
    let (traffic, number) = (Arc::<Mutex<Traffic>>::default(), |name: NodeName| {
        name.trim_start_matches(char::is_alphabetic).parse::<usize>().unwrap()
    });
    let seen = traffic.clone();
    world.wiretap.lock().observer = Some(Box::new(move |passage, _| {
        if passage.service != BLOCK_SERVICE || number(passage.from) == number(passage.to) {
        } else if passage.is_answer {
            *seen.lock().sent_bytes.entry(number(passage.from)).or_default() += passage.frame.body.len() as u64;
        } else {
            seen.lock().called.entry(number(passage.from)).or_default().insert((passage.from, passage.to));
            if let Ok(Request::GetRouted(_)) = wire::decode(&passage.frame.head) {
                seen.lock().routed_elsewhere.insert(passage.from);
            }
        }
    }));
    try_join_all(readers.iter().map(|reader| read_all(reader, files))).await.unwrap();
    std::mem::take(&mut *traffic.lock())
}

#[test]
fn no_machine_sends_much_more_than_the_file_that_all_read() {
    play_adjusted(2, adjust, |world| async move {
        let files = store(&world, [FILE_BYTES]).await.unwrap();
        let traffic = all_read(&world, &readers(&world), &files).await;
        traffic.assert_at_most(2.25, 24);
    });
}

#[test]
fn nor_if_it_is_coded() {
    play_adjusted(1, adjust, |world| async move {
        let files = store(&world, [FILE_BYTES]).await.unwrap();
        code(&world).await.unwrap();
        let traffic = all_read(&world, &readers(&world), &files).await;
        traffic.assert_at_most(2.25, 44);
    });
}

#[test]
fn nor_if_a_holder_and_others_are_paused_or_dead() {
    play_adjusted(2, adjust, |world| async move {
        let files = store(&world, [FILE_BYTES]).await.unwrap();
        let (_, block) = ReadView::newest(&world.decided_rows()).blocks(None).next().unwrap();
        let machine = |name: &str| world.machine(name.parse().unwrap());
        for paused in [world.machine(block.copies[0].0), machine("dn7"), machine("dn30")] {
            paused.process().unwrap().pause();
        }
        machine("dn50").kill();
        let traffic = all_read(&world, &readers(&world), &files).await;
        traffic.assert_at_most(2.75, 26);
    });
}

#[test]
fn small_files_on_all_datanodes_come_through_a_few_dozen_connections() {
    play_adjusted(2, adjust, |world| async move {
        let files = store(&world, [300_000].into_iter().chain([5000; 300])).await.unwrap();
        let traffic = all_read(&world, &readers(&world), &files).await;
        // The few that were served before the crowd was noticed are ahead of it, and go on reading from the holders.
        assert!(traffic.connections()[MACHINES * 3 / 4] <= 24, "{:?}", traffic.connections());
    });
}

#[test]
fn a_machine_whose_datanode_is_sick_still_relays_for_itself() {
    play_adjusted(1, adjust, |world| async move {
        let (files, sick) = (store(&world, [FILE_BYTES]).await.unwrap(), "dn7".parse().unwrap());
        let operator = world.client(Role::Admin);
        let is_sick = async || {
            let listed = operator.request(&coordinator::Request::Datanodes).await.unwrap();
            let coordinator::Response::Datanodes(listed) = listed else { panic!("{listed:?}") };
            listed.iter().any(|it| it.name == sick && it.sickness.is_some())
        };
        let process = world.machine(sick).process().unwrap();
        let starving = world.host.spawn({
            let host = world.host.clone();
            async move {
                loop {
                    process.pause();
                    host.sleep(SECOND / 8).await;
                    process.resume();
                    host.sleep(SECOND / 50).await;
                }
            }
        });
        while !is_sick().await {
            world.host.sleep(SECOND).await;
        }
        let traffic = all_read(&world, &readers(&world), &files).await;
        drop(starving);
        assert!(traffic.routed_elsewhere.is_empty(), "{:?}", traffic.routed_elsewhere);
    });
}

/// Such a holder answers every probe, and sends whatever its page cache has.
async fn read_past_a_hung_disk(world: &World, files: &[(FsPath, Bytes)], holder: NodeName) {
    let (readers, began) = (readers(world), world.host.now());
    world.machine(holder).environment.disk_micros.store(1_000_000_000, Relaxed);
    all_read(world, &readers, files).await;
    // It takes about 2 s. To wait for the holder's calls to time out took 10 to 20.
    assert!(world.host.now() - began < 8 * SECOND, "the reads took {:?}", world.host.now() - began);
}

#[test]
fn a_holder_whose_disk_hangs_is_passed_over() {
    play_adjusted(3, adjust, |world| async move {
        let files = store(&world, [FILE_BYTES]).await.unwrap();
        let (_, block) = ReadView::newest(&world.decided_rows()).blocks(None).next().unwrap();
        read_past_a_hung_disk(&world, &files, block.copies[0].0).await;
    });
}

#[test]
fn so_is_the_holder_of_a_fragment() {
    play_adjusted(3, adjust, |world| async move {
        let files = store(&world, [FILE_BYTES]).await.unwrap();
        code(&world).await.unwrap();
        let (_, block) = ReadView::newest(&world.decided_rows()).blocks(None).next().unwrap();
        read_past_a_hung_disk(&world, &files, block.fragments()[3].datanode).await;
    });
}
