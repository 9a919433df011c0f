//! Random faults from a seed. `SEEDS=1000..50000 cargo test --release -p pactfs-commit` tries others.

use std::ops::Range;
use std::panic::catch_unwind;
use std::time::Duration;

use pactfs_commit::{Epoch, Event, Settings};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::node::Disk;
use crate::world::World;

struct Trouble {
    world: World,
    /// Every disk that a namenode has stopped with, any of which may come back.
    backups: Vec<(char, Disk)>,
    /// Assumption D: no other disk is lost until a view above this epoch is active.
    disk_lost_at: Option<Epoch>,
}

impl Trouble {
    fn new(seed: u64) -> Self {
        let pick = |choices: [u64; 2], bit: u32| choices[(seed >> bit & 1) as usize];
        let settings = Settings {
            silence: Duration::from_millis(pick([600, 150], 0)),
            stagger: Duration::from_millis(pick([100, 0], 1)),
            in_flight_bytes: pick([1 << 20, 3000], 2) as usize,
            recent_bytes: pick([1 << 20, 30_000], 3) as usize,
            readmission_max: Duration::from_secs(2),
            ..Settings::default()
        };
        let mut world = World::new(if seed.is_multiple_of(5) { "abcde" } else { "abc" }, settings, seed);
        world.chaos = *[0.001, 0.02, 0.1].choose(&mut world.random).unwrap();
        Self { world, backups: Vec::new(), disk_lost_at: None }
    }

    fn strike(&mut self) {
        let world = &mut self.world;
        let letters = world.letters();
        let victim = *letters.choose(&mut world.random).unwrap();
        match world.random.random_range(0..12) {
            _ if !world.node(victim).is_up() => world.start(victim),
            _ if world.node(victim).is_paused => world.node(victim).is_paused = false,
            0 => world.kill(victim),
            1..=3 => self.restart(victim),
            4 => world.node(victim).is_paused = true,
            5 => {
                let side: Vec<_> = letters.into_iter().filter(|_| world.random.random()).collect();
                world.catch(move |it| side.contains(&it.from()) != side.contains(&it.to));
            }
            6 => {
                let pairs = letters.iter().flat_map(|from| letters.iter().map(|to| (*from, *to)));
                let cut: Vec<_> = pairs.filter(|_| world.random.random_bool(0.15)).collect();
                world.catch(move |it| cut.contains(&(it.from(), it.to)));
            }
            7 => world.node(victim).ticks_per_sync = world.random.random_range(1..40),
            8 if !world.node(victim).is_full => world.node(victim).is_full = true,
            _ => {
                self.mend(victim);
                self.world.catch(|_| false);
                // What a cut held up arrives after all, however late.
                for packet in std::mem::take(&mut self.world.caught) {
                    if !packet.message.is_heartbeat() && self.world.node(packet.to).is_awake() {
                        self.world.deliver(packet);
                    }
                }
            }
        }
    }

    fn restart(&mut self, victim: char) {
        let world = &mut self.world;
        world.kill(victim);
        self.backups.push((victim, world.node(victim).disk.clone()));
        let active = world.view.as_ref().map(|view| view.epoch);
        if victim.is_lowercase() && self.disk_lost_at < active && world.random.random() {
            self.disk_lost_at = Some(world.highest_sealed);
            let backups = self.backups.iter().filter(|(owner, _)| *owner == victim);
            let disks: Vec<_> = backups.map(|(_, disk)| disk.clone()).chain([Disk::default()]).collect();
            world.node(victim).disk = disks.choose(&mut world.random).unwrap().clone();
        }
        world.start(victim);
    }

    fn mend(&mut self, letter: char) {
        if !self.world.node(letter).is_up() {
            self.world.start(letter);
        }
        self.world.act(letter, |node| {
            (node.is_paused, node.is_full, node.ticks_per_sync) = (false, false, 1);
            node.step(Event::DiskFreed);
        });
    }
}

fn schedule(seed: u64) -> usize {
    let mut trouble = Trouble::new(seed);
    let longest_calm = *[0.1, 0.4, 1.5].choose(&mut trouble.world.random).unwrap();
    trouble.world.work(0.5);
    for _ in 0..40 {
        trouble.strike();
        let calm = trouble.world.random.random_range(0.0..longest_calm);
        trouble.world.work(calm);
    }

    trouble.world.letters().into_iter().for_each(|letter| trouble.mend(letter));
    let mut world = trouble.world;
    world.catch(|_| false);
    world.chaos = 0.0;
    let everyone = world.letters().len() - 2;
    let is_whole =
        |world: &World| world.view.as_ref().is_some_and(|it| it.members.len() == everyone && it.arbiter.is_some());
    let has_healed = (0..20).any(|_| world.serves() && is_whole(&world));
    assert!(has_healed, "L3: the view is still {}\n{}", world.view(), world.describe());

    // Once the last late packet has landed, any one process may go.
    world.work(6.0);
    assert!(is_whole(&world), "the view has not settled");
    let victim = *world.letters().choose(&mut world.random).unwrap();
    if world.random.random() {
        world.kill(victim);
    } else {
        world.node(victim).is_paused = true;
    }
    world.work(0.5);
    assert!(world.serves(), "L1: no progress within 1.5 s of losing {victim}\n{}", world.describe());
    world.promises.reigns.len()
}

#[test]
fn promises_hold_through_random_faults_and_commits_resume_after_healing() {
    let parse = |text: String| Some(text.split_once("..")?).and_then(|(a, b)| Some(a.parse().ok()?..b.parse().ok()?));
    let seeds: Range<u64> = std::env::var("SEEDS").map_or(0..200, |text| parse(text).expect("SEEDS=FROM..TO"));
    let run = |seed| catch_unwind(|| schedule(seed)).unwrap_or_else(|_| panic!("seed {seed} fails"));
    println!("{} takeovers", seeds.map(run).sum::<usize>());
}
