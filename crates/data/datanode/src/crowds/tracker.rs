//! Matching the machines that want ranges of one block with those that have them.
//!
//! A machine sends one range at a time, and receives one. A range can be passed on only once it has arrived, so ranges that
//! shared a link would each spread more slowly. For example, with 48 readers the holder sends a range twice, those two pass
//! it on, and after five rounds all have it. By then the next four ranges are spreading too.
//!
//! Nobody is sent to a machine that is still waiting for the range. So a slow one gets fewer turns, and no chain forms behind it.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::time::Duration;

use futures::channel::oneshot;
use pactfs_host::Instant;
use pactfs_net::Caller;
use pactfs_types::NodeName;
use pactfs_types::checksum::CHUNK_BYTES;
use pactfs_types::datanode::TurnEnd;
use pactfs_types::ticket::Bearer;

/// Where a turn is quicker than this, its round trips would leave the links idle. So a machine then has several at once.
const TURN_TIME_GOAL: Duration = Duration::from_millis(20);
const TURNS_AT_ONCE_MAX: usize = 16;
/// A turn stops counting after this many usual ones, and after the least time.
const LAPSE_TURNS: u32 = 4;
const LAPSE_TIME_MIN: Duration = Duration::from_millis(100);
const IDLE_TIME_MAX: Duration = Duration::from_secs(15);
/// Among more machines than this, each takes only from its *neighbours*, or nearly every range would need a new connection.
const ALL_MEET_MACHINES_MAX: usize = 64;
/// One machine in so many is a neighbour.
const NEIGHBOUR_ODDS: u8 = 8;
/// For each machine.
const WAITING_MAX: usize = 256;
/// Twice as many as can count. Beyond it the oldest is forgotten, since readers need not end their turns.
const TURNS_MAX: usize = 2 * TURNS_AT_ONCE_MAX * Seats::BITS as usize;

/// One bit for each seat.
type Seats = u128;
type Seat = u32;

pub struct TurnRequest {
    /// These rise with time.
    pub number: u64,
    pub range: Range<u32>,
    pub shuns_passers: bool,
    pub bearer: Bearer,
    pub caller: Caller,
    pub answer: oneshot::Sender<Grant>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant {
    pub number: u64,
    /// `None` stands for the holder.
    pub from: Option<NodeName>,
}

#[derive(Default)]
pub struct Tracker {
    members: BTreeMap<Seat, Member>,
    /// Who has each chunk.
    owners: Vec<Seats>,
    turns: BTreeMap<u64, Turn>,
    /// A moving mean.
    turn_time: Option<Duration>,
    lapses_sought_at: Instant,
}

struct Member {
    passer: NodeName,
    heard_at: Instant,
    neighbours: Seats,
    /// Whether the last turn to take from it ended with nothing.
    has_disappointed: bool,
    /// The end of the furthest range that it has got.
    reached: u32,
    /// Oldest first.
    waiting: VecDeque<TurnRequest>,
}

struct Turn {
    from: Option<Seat>,
    to: Seat,
    range: Range<u32>,
    bearer: Bearer,
    began: Instant,
    has_lapsed: bool,
}

fn chunks_of(range: &Range<u32>) -> Range<usize> {
    (range.start / CHUNK_BYTES) as usize..range.end.div_ceil(CHUNK_BYTES) as usize
}

/// Every tracker gives the same answer, so a machine keeps its neighbours from block to block.
fn are_neighbours(one: NodeName, other: NodeName) -> bool {
    let pair = BuildHasherDefault::<DefaultHasher>::new().hash_one((&*one.min(other), &*one.max(other)));
    pair.is_multiple_of(NEIGHBOUR_ODDS.into())
}

impl Tracker {
    pub fn machines(&self) -> usize {
        self.members.len()
    }

    pub fn has_room(&self) -> bool {
        self.members.len() < Seats::BITS as usize
    }

    pub fn knows(&self, passer: NodeName) -> bool {
        self.seat_of(passer).is_some()
    }

    /// It must know `passer`, or have room.
    pub fn ask(&mut self, passer: NodeName, request: TurnRequest, now: Instant) {
        let seat = self.seat_of(passer).unwrap_or_else(|| self.admit(passer, now));
        self.owners.resize(self.owners.len().max(chunks_of(&request.range).end), 0);
        let member = self.members.get_mut(&seat).expect("it has a seat");
        member.heard_at = now;
        if member.waiting.len() < WAITING_MAX {
            member.waiting.push_back(request);
        }
        self.grant_turns(now);
    }

    pub fn end_turn(&mut self, number: u64, bearer: Bearer, end: TurnEnd, now: Instant) {
        if self.turns.get(&number).is_none_or(|turn| turn.bearer != bearer) {
            return;
        }
        let Turn { from, to, range, began, has_lapsed, .. } = self.turns.remove(&number).expect("it was just found");
        if let Some(source) = from.and_then(|seat| self.members.get_mut(&seat)) {
            source.has_disappointed = end != TurnEnd::Deposited;
        }
        match end {
            TurnEnd::Deposited => {
                self.owners[chunks_of(&range)].iter_mut().for_each(|owners| *owners |= 1 << to);
                self.members
                    .entry(to)
                    .and_modify(|member| (member.reached, member.heard_at) = (member.reached.max(range.end), now));
                // One reader that was paused must not make every later turn last long.
                let took = if has_lapsed { self.lapse_time() } else { now - began };
                self.turn_time = Some((self.turn_time.unwrap_or(took) * 7 + took) / 8);
            }
            TurnEnd::SourceFailed => from.into_iter().for_each(|seat| self.disown(seat)),
            TurnEnd::NotKept => {}
        }
        self.grant_turns(now);
    }

    pub fn end_lapsed_turns(&mut self, now: Instant) {
        if now - self.lapses_sought_at < TURN_TIME_GOAL {
            return;
        }
        self.lapses_sought_at = now;
        let (lapse_time, mut has_any) = (self.lapse_time(), false);
        for turn in self.turns.values_mut().filter(|turn| !turn.has_lapsed && now - turn.began > lapse_time) {
            (turn.has_lapsed, has_any) = (true, true);
        }
        if has_any {
            self.grant_turns(now);
        }
    }

    pub fn forget_the_idle(&mut self, now: Instant) {
        let idle = self.members.iter().filter(|(_, member)| now - member.heard_at > IDLE_TIME_MAX);
        for seat in Vec::from_iter(idle.map(|(&seat, _)| seat)) {
            self.members.remove(&seat);
            self.turns.retain(|_, turn| turn.to != seat && turn.from != Some(seat));
            self.disown(seat);
        }
        self.turns.retain(|_, turn| now - turn.began <= IDLE_TIME_MAX);
        for Member { waiting, .. } in self.members.values_mut() {
            waiting.retain(|request| !request.answer.is_canceled());
            waiting.shrink_to_fit();
        }
        self.grant_turns(now);
    }

    fn admit(&mut self, passer: NodeName, heard_at: Instant) -> Seat {
        let seat = (0..Seats::BITS).find(|seat| !self.members.contains_key(seat)).expect("it has room");
        let mut neighbours = 0;
        for (&other, member) in &mut self.members {
            let bit = Seats::from(are_neighbours(passer, member.passer));
            member.neighbours = member.neighbours & !(1 << seat) | bit << seat;
            neighbours |= bit << other;
        }
        let waiting = VecDeque::new();
        self.members
            .insert(seat, Member { passer, heard_at, neighbours, has_disappointed: false, reached: 0, waiting });
        seat
    }

    fn seat_of(&self, passer: NodeName) -> Option<Seat> {
        self.members.iter().find(|(_, member)| member.passer == passer).map(|(&seat, _)| seat)
    }

    fn disown(&mut self, seat: Seat) {
        self.owners.iter_mut().for_each(|owners| *owners &= !(1 << seat));
    }

    fn lapse_time(&self) -> Duration {
        self.turn_time.map_or(LAPSE_TIME_MIN * LAPSE_TURNS, |usual| LAPSE_TIME_MIN.max(usual * LAPSE_TURNS))
    }

    fn owners_of(&self, range: &Range<u32>) -> Seats {
        self.owners[chunks_of(range)].iter().fold(Seats::MAX, |all, owners| all & owners)
    }

    /// Those who have waited longest come first. The holder is kept for ranges that nobody has, while any is wanted.
    fn grant_turns(&mut self, now: Instant) {
        let at_once = self.turn_time.map_or(1, |usual| TURN_TIME_GOAL.div_duration_f64(usual) as usize);
        let mut links = Links::new(at_once.clamp(1, TURNS_AT_ONCE_MAX));
        self.turns.values().filter(|turn| !turn.has_lapsed).for_each(|turn| links.count(turn));
        let oldest = |(&seat, member): (&Seat, &Member)| Some((member.waiting.front()?.number, seat));
        let mut receivers = Vec::from_iter(self.members.iter().filter_map(oldest));
        receivers.sort_unstable();
        for is_holder_spare in [false, true] {
            for &(_, to) in &receivers {
                while links.can_receive(to)
                    && let Some((place, from)) = self.find_match(to, &links, is_holder_spare)
                {
                    let member = self.members.get_mut(&to).expect("it was just listed");
                    let request = member.waiting.remove(place).expect("it was just found");
                    let TurnRequest { number, range, bearer, caller, answer, .. } = request;
                    let grant = Grant { number, from: from.map(|seat| self.members[&seat].passer) };
                    if !caller.has_gone() && answer.send(grant).is_ok() {
                        let turn = Turn { from, to, range, bearer, began: now, has_lapsed: false };
                        links.count(&turn);
                        if self.turns.len() >= TURNS_MAX {
                            self.turns.pop_first();
                        }
                        self.turns.insert(number, turn);
                    }
                }
            }
        }
    }

    /// Which of a member's requests to serve now, and from whom. The rarest range comes first, so that the member will have
    /// something that others lack. But one that most have is holding its stream back.
    fn find_match(&self, to: Seat, links: &Links, is_holder_spare: bool) -> Option<(usize, Option<Seat>)> {
        let sources =
            if self.members.len() > ALL_MEET_MACHINES_MAX { self.members[&to].neighbours } else { Seats::MAX };
        let free_sources = sources & !links.full_senders;
        let rank = |(place, TurnRequest { range, shuns_passers, .. }): (usize, &TurnRequest)| {
            let owners = self.owners_of(range);
            let copies = owners.count_ones() as usize + links.under_way.get(&range.start).unwrap_or(&0);
            let free = if *shuns_passers { 0 } else { owners & free_sources };
            let is_common = 3 * copies > 2 * self.members.len();
            let can_be_sent = free != 0 || (links.can_holder_send() && (copies == 0 || is_holder_spare));
            can_be_sent.then_some((if is_common { 0 } else { copies }, place, free))
        };
        let (_, place, free) = self.members[&to].waiting.iter().enumerate().filter_map(rank).min()?;
        // The least advanced, since those ahead have more that others want.
        let senders = self.members.iter().filter(|&(seat, _)| free & 1 << seat != 0);
        Some((
            place,
            senders.min_by_key(|(_, member)| (member.has_disappointed, member.reached)).map(|(&seat, _)| seat),
        ))
    }
}

/// What the turns that count are taking.
struct Links {
    at_once: usize,
    sending: [usize; Seats::BITS as usize],
    receiving: [usize; Seats::BITS as usize],
    full_senders: Seats,
    holder_sending: usize,
    /// How often the range at each offset is being sent.
    under_way: BTreeMap<u32, usize>,
}

impl Links {
    fn new(at_once: usize) -> Self {
        Self {
            at_once,
            sending: [0; _],
            receiving: [0; _],
            full_senders: 0,
            holder_sending: 0,
            under_way: BTreeMap::new(),
        }
    }

    fn count(&mut self, turn: &Turn) {
        self.receiving[turn.to as usize] += 1;
        *self.under_way.entry(turn.range.start).or_default() += 1;
        let Some(from) = turn.from else { return self.holder_sending += 1 };
        self.sending[from as usize] += 1;
        self.full_senders |= Seats::from(self.sending[from as usize] >= self.at_once) << from;
    }

    fn can_receive(&self, seat: Seat) -> bool {
        self.receiving[seat as usize] < self.at_once
    }

    /// Everything comes through its link, so one slow reader must not leave that idle.
    fn can_holder_send(&self) -> bool {
        self.holder_sending < 2 * self.at_once
    }
}

#[cfg(test)]
mod tests {
    use pactfs_types::datanode::PART_BYTES;
    use pactfs_types::{Identity, Role};

    use super::*;

    const ROUND: Duration = Duration::from_millis(40);

    fn bearer(name: &str) -> Bearer {
        Bearer::of(&Identity::new(Role::User, name))
    }

    #[derive(Default)]
    struct Scene {
        tracker: Tracker,
        now: Instant,
        asked: u64,
    }

    impl Scene {
        fn ask(&mut self, reader: usize, part: u32) -> oneshot::Receiver<Grant> {
            let ((answer, granted), range) = (oneshot::channel(), part * PART_BYTES..(part + 1) * PART_BYTES);
            self.asked += 1;
            let request = TurnRequest {
                number: self.asked,
                range,
                shuns_passers: false,
                bearer: bearer("ann"),
                caller: Caller::default(),
                answer,
            };
            self.tracker.ask(format!("dn{reader}").parse().unwrap(), request, self.now);
            granted
        }

        fn turn(&mut self, reader: usize, part: u32) -> Grant {
            self.ask(reader, part).try_recv().unwrap().expect("it is granted at once")
        }

        fn end(&mut self, grant: Grant, end: TurnEnd) {
            self.tracker.end_turn(grant.number, bearer("ann"), end, self.now);
        }
    }

    #[test]
    fn a_hundred_readers_of_a_block_need_few_more_rounds_than_one_would() {
        const PARTS: u32 = 64;
        let mut scene = Scene::default();
        let requests = (0..16).flat_map(|part| (0..100).map(move |reader| (reader, part)));
        let mut waiting = Vec::from_iter(requests.map(|(reader, part)| (reader, part, scene.ask(reader, part))));
        let mut rounds = 0;
        while !waiting.is_empty() {
            let mut granted = Vec::new();
            waiting.retain_mut(|(reader, part, answer)| {
                answer.try_recv().unwrap().map(|grant| granted.push((*reader, *part, grant))).is_none()
            });
            let senders = std::collections::BTreeSet::from_iter(granted.iter().filter_map(|it| it.2.from));
            assert!((1..=senders.len() + 2).contains(&granted.len()), "{granted:?}");
            (scene.now, rounds) = (scene.now + ROUND, rounds + 1);
            for (reader, part, grant) in granted {
                scene.end(grant, TurnEnd::Deposited);
                waiting.extend((part + 16 < PARTS).then(|| (reader, part + 16, scene.ask(reader, part + 16))));
            }
        }
        assert!(rounds < 2 * PARTS, "{rounds}");
    }

    #[test]
    fn a_reader_that_never_ends_its_turn_holds_others_up_only_until_that_lapses() {
        let mut scene = Scene::default();
        (0..2).for_each(|reader| _ = scene.turn(reader, 0));
        let mut third = scene.ask(2, 0);
        assert_eq!(third.try_recv(), Ok(None));
        scene.tracker.end_lapsed_turns(scene.now + Duration::from_secs(1));
        assert_eq!(third.try_recv(), Ok(Some(Grant { number: 3, from: None })));
    }

    #[test]
    fn nobody_is_sent_to_a_passer_that_has_failed_and_only_its_reader_ends_a_turn() {
        let mut scene = Scene::default();
        let first = scene.turn(0, 0);
        scene.tracker.end_turn(first.number, bearer("bob"), TurnEnd::NotKept, scene.now);
        scene.end(first, TurnEnd::Deposited);
        let second = scene.turn(1, 0);
        assert_eq!(second.from, "dn0".parse().ok());
        scene.end(second, TurnEnd::SourceFailed);
        assert_eq!(scene.turn(1, 0).from, None);
    }
}
