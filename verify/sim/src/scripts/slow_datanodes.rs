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
