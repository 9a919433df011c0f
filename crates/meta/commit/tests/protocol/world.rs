//! Namenodes `a`, `b`, `c` and so on, arbiters `X` and `Y`, and the network between them. Every step checks S0 to S4.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use pactfs_commit::{ArbiterMachine, Effect, Epoch, Event, Message, NamenodeMachine, Names, Process, Settings, View};
use pactfs_types::{Incarnation, NodeName};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::node::{Fetched, Machine, Node};
use crate::promises::{Promises, batch};

pub const TICKS_PER_SECOND: u64 = 100;

#[derive(Clone)]
pub struct Packet {
    pub from: Process,
    pub to: char,
    pub message: Message,
    due: u64,
}

impl Packet {
    pub fn from(&self) -> char {
        letter(self.from.name)
    }
}

pub struct World {
    names: Names,
    settings: Settings,
    pub random: StdRng,
    pub now: u64,
    nodes: Vec<Node>,
    packets: Vec<Packet>,
    /// Packets that this picks go to `caught` instead of arriving.
    catch: Box<dyn Fn(&Packet) -> bool>,
    pub caught: Vec<Packet>,
    /// The chance of each mishap to each packet, write and fetch: loss, repetition, a delay.
    pub chaos: f64,
    /// If set, packets travel as over TCP, and those to these processes are lost with this chance.
    pub lossy: Option<(&'static str, f64)>,
    /// When the last packet on each connection arrives: from, to, and whether it is the one for heartbeats alone.
    connections: BTreeMap<(char, char, bool), u64>,
    pub promises: Promises,
    pub highest_sealed: Epoch,
    /// The newest that has been active.
    pub view: Option<View>,
}

fn name(letter: char) -> NodeName {
    letter.to_string().parse().unwrap()
}

fn letter(name: NodeName) -> char {
    name.chars().next().unwrap()
}

impl World {
    pub fn new(namenodes: &str, settings: Settings, seed: u64) -> Self {
        let names = Names {
            namenodes: namenodes.chars().map(name).collect(),
            arbiters: vec![name('X'), name('Y')],
            ..Names::default()
        };
        let mut world = Self {
            nodes: names.all().map(|name| Node::new(Process { name, incarnation: Incarnation(0) })).collect(),
            names,
            settings,
            random: StdRng::seed_from_u64(seed),
            now: 0,
            packets: Vec::new(),
            catch: Box::new(|_| false),
            caught: Vec::new(),
            chaos: 0.0,
            lossy: None,
            connections: BTreeMap::new(),
            promises: Promises::default(),
            highest_sealed: Epoch::default(),
            view: None,
        };
        world.letters().into_iter().rev().for_each(|letter| world.start(letter));
        world
    }

    pub fn letters(&self) -> Vec<char> {
        self.names.all().map(letter).collect()
    }

    pub fn node(&mut self, letter: char) -> &mut Node {
        self.nodes.iter_mut().find(|node| node.process.name.starts_with(letter)).unwrap()
    }

    /// The newest view, as in `b:abc+X` for coordinator, members and arbiter.
    pub fn view(&self) -> String {
        let Some(View { coordinator, members, arbiter, .. }) = &self.view else { return String::new() };
        let members: String = members.iter().map(|member| letter(member.name)).collect();
        format!("{coordinator}:{members}+{}", arbiter.map_or('-', |arbiter| letter(arbiter.name)))
    }

    /// What each running namenode has on its disk, and says of itself.
    pub fn describe(&self) -> String {
        let line = |Node { process, machine, disk, store, .. }: &Node| {
            let Machine::Namenode(namenode) = machine else { return None };
            let (promise, log_epoch, length, applied) = (disk.promise, disk.log_epoch, disk.log.len(), store.len());
            Some(format!("{}: {promise}, log {log_epoch} {applied}/{length}, {:?}\n", process.name, namenode.status()))
        };
        self.nodes.iter().filter_map(line).collect()
    }

    pub fn start(&mut self, letter: char) {
        let me = Process { name: name(letter), incarnation: Incarnation(self.random.random()) };
        let (names, settings, node) = (self.names.clone(), self.settings.clone(), self.node(letter));
        *node = Node { disk: node.disk.clone(), is_full: node.is_full, ..Node::new(me) };
        node.store = node.disk.log[..node.disk.decided].iter().map(|entry| entry.batch.clone()).collect();
        node.machine = match letter.is_lowercase() {
            true => Machine::Namenode(Box::new(NamenodeMachine::new(me, names, settings, node.disk.stored()))),
            false => Machine::Arbiter(Box::new(ArbiterMachine::new(me, names, settings))),
        };
        for other in self.letters() {
            if other != letter && self.node(other).is_up() {
                self.act(other, |node| node.step(Event::Connected(me.name)));
                self.act(letter, |node| node.step(Event::Connected(name(other))));
            }
        }
    }

    /// Kills a node. Any prefix of its unfinished writes may survive.
    pub fn kill(&mut self, letter: char) {
        let count = self.node(letter).writes.len();
        let (surviving, node) = (self.random.random_range(0..=count), self.node(letter));
        std::mem::take(&mut node.writes).into_iter().take(surviving).for_each(|write| node.disk.write(write));
        (node.machine, node.reign, node.fetched) = (Machine::Down, None, None);
        for other in self.letters() {
            self.act(other, |node| node.step(Event::Disconnected(name(letter))));
        }
    }

    pub fn catch(&mut self, catch: impl Fn(&Packet) -> bool + 'static) {
        self.catch = Box::new(catch);
    }

    pub fn append(&mut self, letter: char) {
        self.act(letter, |node| {
            if let Some((reign, last)) = node.reign {
                node.reign = Some((reign, last + 1));
                node.namenode().append(batch(reign, last + 1));
            }
        });
    }

    pub fn read(&mut self, letter: char) {
        let node = self.node(letter);
        if let Some((reign, _)) = node.reign {
            let round = node.namenode().read().unwrap();
            self.promises.read_began(reign, round);
            self.act(letter, |_| {});
        } else if let Machine::Namenode(namenode) = &mut node.machine
            && let Some(((epoch, _), (round, includes))) = namenode.readable_as_member().zip(namenode.read_as_member())
        {
            self.promises.member_read_began(letter, epoch, round, includes);
            self.act(letter, |_| {});
        }
    }

    pub fn act(&mut self, who: char, action: impl FnOnce(&mut Node)) {
        let node = self.nodes.iter_mut().find(|node| node.process.name.starts_with(who)).unwrap();
        action(node);
        let mut sent = Vec::new();
        let mut effects = VecDeque::from(node.take_effects());
        while let Some(effect) = effects.pop_front() {
            match effect {
                Effect::Send { to, message } => {
                    node.check_sent(&message);
                    match &message {
                        Message::Seal { epoch, .. } => self.highest_sealed = self.highest_sealed.max(*epoch),
                        Message::Active { view } if self.view.as_ref().is_none_or(|it| it.epoch < view.epoch) => {
                            self.view = Some((**view).clone());
                        }
                        _ => {}
                    }
                    sent.push(Packet { from: node.process, to: letter(to), message, due: self.now });
                }
                Effect::Write(write) => node.writes.push_back(write),
                Effect::Apply { position, batch } => {
                    assert_eq!(position.0, node.store.len() as u64 + 1, "batches are applied in order");
                    assert_eq!(node.disk.log[node.store.len()].batch, batch, "only what is on disk is applied");
                    self.promises.applied(position, &batch);
                    node.store.push(batch);
                    node.namenode().note_applied(position);
                }
                Effect::Lead { reign, position, .. } => {
                    assert_eq!((node.reign, node.store.len() as u64), (None, position.0));
                    self.promises.took_over(reign, position);
                    node.reign = Some((reign, position.0));
                    node.namenode().let_members_read(position);
                }
                Effect::Deposed => node.reign = None,
                Effect::Confirmed { round } => self.promises.confirmed(node.reign.unwrap().0, round, node.store.len()),
                Effect::ConfirmedAsMember { round } => {
                    self.promises.confirmed_as_member(who, node.disk.log_epoch, round)
                }
            }
            effects.extend(node.take_effects());
        }
        for packet in sent {
            if self.lossy.is_some()
                && let Some(message) = packet.message.express_copy()
            {
                self.send(Packet { message, ..packet.clone() }, true);
            }
            self.send(packet, false);
        }
    }

    /// TCP sends a lost packet again after 200 ms, and then after twice as long. Those behind it go with it.
    fn send(&mut self, mut packet: Packet, is_express: bool) {
        if let Some((_, chance)) = self.lossy.filter(|(victims, _)| victims.contains(packet.to)) {
            let due = self.connections.entry((packet.from(), packet.to, is_express)).or_default();
            if *due <= self.now {
                let losses = (0..6).take_while(|_| self.random.random_bool(chance)).count();
                *due = self.now + ((1 << losses) - 1) * TICKS_PER_SECOND / 5;
            }
            packet.due = *due;
        }
        self.packets.push(packet);
    }

    pub fn deliver(&mut self, Packet { from, to, message, .. }: Packet) {
        self.act(to, |node| node.step(Event::Received { from, message }));
    }

    fn is_unlucky(&mut self) -> bool {
        self.chaos > 0.0 && self.random.random_bool(self.chaos)
    }

    /// Time passes, disks finish writing, and each packet makes one hop.
    pub fn tick(&mut self) {
        self.now += 1;
        for letter in self.letters() {
            if self.node(letter).is_awake() {
                let now = Duration::from_millis(self.now * 1000 / TICKS_PER_SECOND);
                // With no wall clock to help, only the protocol keeps epochs rising.
                self.act(letter, |node| node.step(Event::Tick { now, wall_clock: Duration::ZERO }));
                if letter.is_lowercase() {
                    self.sync(letter);
                    self.catch_up(letter);
                }
            }
        }
        let mut packets = std::mem::take(&mut self.packets);
        if self.chaos > 0.0 {
            packets.shuffle(&mut self.random);
        }
        for packet in packets {
            if packet.due > self.now || self.node(packet.to).is_paused {
                self.packets.push(packet);
            } else if (self.catch)(&packet) {
                self.caught.push(packet);
            } else {
                if self.is_unlucky() {
                    let delay = 1 << self.random.random_range(0..9);
                    self.packets.push(Packet { due: self.now + delay, ..packet.clone() });
                }
                if !self.is_unlucky() {
                    self.deliver(packet);
                }
            }
        }
    }

    fn sync(&mut self, letter: char) {
        let (count, ticks_per_sync) = (self.node(letter).writes.len(), self.node(letter).ticks_per_sync);
        let count = if self.is_unlucky() { count / 2 } else { count };
        if count > 0 && self.now.is_multiple_of(ticks_per_sync) {
            self.act(letter, |node| node.sync(count));
        }
    }

    fn catch_up(&mut self, letter: char) {
        if self.node(letter).fetched.is_some() {
            if self.chaos == 0.0 || self.random.random_bool(0.2) {
                self.act(letter, Node::take_fetched);
            }
        } else if let Some((source, ours)) = self.node(letter).namenode().catch_up_source() {
            let (is_trimmed, most) = (self.random.random_bool(0.2), self.random.random_range(1..20));
            let learns = self.node(letter).learns;
            let (is_trimmed, most) = match learns {
                Some((batches, ticks)) if self.now.is_multiple_of(ticks) => (false, batches),
                Some(_) => return,
                None => (is_trimmed, most),
            };
            let (source, after) = (self.node(self::letter(source)), ours.decided.position.0 as usize);
            let (disk, applied) = (&source.disk, source.store.len());
            let fetched = match disk.holds(ours.decided) {
                _ if !source.is_awake() => return,
                true if !is_trimmed || applied <= after => {
                    Fetched::Batches(disk.tail(after, applied.min(after + most)))
                }
                false if disk.log_epoch <= ours.log_epoch => return,
                _ => Fetched::Checkpoint(disk.tail(0, applied)),
            };
            self.node(letter).fetched = Some((ours, fetched));
        }
    }

    pub fn run(&mut self, seconds: f64) {
        (0..(seconds * TICKS_PER_SECOND as f64) as u64).for_each(|_| self.tick());
    }

    /// As [`Self::run`], while whoever thinks that it is the coordinator writes and reads.
    pub fn work(&mut self, seconds: f64) {
        for _ in 0..(seconds * TICKS_PER_SECOND as f64) as u64 {
            for letter in self.letters() {
                let node = self.node(letter);
                let has_room = node.reign.is_some_and(|(_, last)| last < node.store.len() as u64 + 8);
                if node.is_awake() && self.random.random_bool(0.3) {
                    self.read(letter);
                    if has_room {
                        self.append(letter);
                    }
                }
            }
            self.tick();
        }
    }

    /// Whether, from now, batches are decided and reads confirmed within a second.
    pub fn serves(&mut self) -> bool {
        let before = (self.promises.decided.len(), self.promises.reads_confirmed);
        self.work(1.0);
        self.promises.decided.len() > before.0 && self.promises.reads_confirmed > before.1
    }
}
