//! A simulated network, whose connections are worse than TCP's: frames are also lost, repeated and reordered.
//!
//! An address is `MACHINE:SERVICE`. News of a connection's opening or closing is never lost, but waits out any cut.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::channel::oneshot;
use pactfs_host::{BoxFuture, Connection, Frame, FrameReceiver, FrameSender, Listener, Network};
use pactfs_types::{Identity, NodeName};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::{Executor, Process};

const STRAGGLING_MS: RangeInclusive<u64> = 1..=4000;

/// The chances are in percent, for each frame.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub latency_micros: u64,
    pub loss: usize,
    pub repetition: usize,
    /// The chance that a frame is delayed by up to some seconds, so that others overtake it.
    pub straggling: usize,
}

/// Nothing gets from any machine of `from` to any other of `to`.
#[derive(Clone, Debug)]
pub struct LinkCut {
    pub from: Vec<NodeName>,
    pub to: Vec<NodeName>,
    /// Whether frames are lost, or all arrive when the cut is mended.
    pub loses_frames: bool,
}

/// A frame that is setting out.
pub struct Passage<'a> {
    pub from: NodeName,
    pub to: NodeName,
    /// That of the end that listened.
    pub service: &'a str,
    pub is_answer: bool,
    pub frame: &'a Frame,
}

/// What is done to a frame, whatever the weather.
#[derive(Clone, Copy, Debug)]
pub enum Fate {
    Unharmed,
    Lost,
    HeldFor(Duration),
    /// As on a slow link, which lets short messages through at once.
    #[cfg(test)]
    HeldForEachMib(Duration),
}

type Tap = Box<dyn Fn(Passage<'_>) -> Fate + Send + Sync>;

pub struct Fabric {
    executor: Arc<Executor>,
    tap: Tap,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    weather: Weather,
    listeners: BTreeMap<String, mpsc::UnboundedSender<Dial>>,
    cuts: Vec<Weak<LinkCut>>,
    held_up: Vec<Packet>,
    pipes: Vec<Weak<Pipe>>,
    refused_dials: usize,
}

struct Packet {
    from: NodeName,
    to: NodeName,
    is_frame: bool,
    arrive: Box<dyn FnOnce() + Send>,
}

/// The cut lasts until this is dropped.
pub struct Severed(Arc<Fabric>, Option<Arc<LinkCut>>);

impl Drop for Severed {
    fn drop(&mut self) {
        self.1 = None;
        let held_up = std::mem::take(&mut self.0.state.lock().held_up);
        let arrival = self.0.executor.now() + self.0.latency();
        held_up.into_iter().for_each(|packet| self.0.carry(arrival, packet));
    }
}

impl Fabric {
    pub fn new(executor: Arc<Executor>, weather: Weather, tap: Tap) -> Arc<Self> {
        Arc::new(Self { executor, tap, state: Mutex::new(State { weather, ..State::default() }) })
    }

    pub fn attach(self: &Arc<Self>, process: &Arc<Process>, identity: Identity) -> Arc<dyn Network> {
        Arc::new(Endpoint { fabric: self.clone(), process: process.clone(), identity: Arc::new(identity) })
    }

    pub fn set_weather(&self, weather: Weather) {
        self.state.lock().weather = weather;
    }

    pub fn sever(self: &Arc<Self>, cut: LinkCut) -> Severed {
        let (cut, cuts) = (Arc::new(cut), &mut self.state.lock().cuts);
        cuts.retain(|cut| cut.strong_count() > 0);
        cuts.push(Arc::downgrade(&cut));
        Severed(self.clone(), Some(cut))
    }

    /// Closes about half of a machine's connections.
    pub fn reset_connections(&self, machine: NodeName) {
        let pipes: Vec<_> = self.state.lock().pipes.iter().filter_map(Weak::upgrade).collect();
        let theirs = pipes.iter().filter(|pipe| pipe.to == machine && self.executor.dice.percent(50));
        theirs.for_each(|pipe| pipe.close());
    }

    /// How many dials have found nobody listening.
    #[cfg(test)]
    pub fn refused_dials(&self) -> usize {
        self.state.lock().refused_dials
    }

    /// Drops all that is on its way, which would otherwise keep itself alive.
    pub fn shut_down(&self) {
        let _dropped_unlocked = std::mem::take(&mut *self.state.lock());
    }

    fn latency(&self) -> Duration {
        let most = self.state.lock().weather.latency_micros;
        Duration::from_micros(self.executor.dice.within(most / 4..=most) + 1)
    }

    fn signal(self: &Arc<Self>, from: NodeName, to: NodeName, arrive: impl FnOnce() + Send + 'static) {
        let packet = Packet { from, to, is_frame: false, arrive: Box::new(arrive) };
        self.carry(self.executor.now() + self.latency(), packet);
    }

    fn carry(self: &Arc<Self>, arrival: Duration, packet: Packet) {
        let this = self.clone();
        self.executor.run_at(arrival, Box::new(move || this.land(packet)));
    }

    fn land(&self, packet: Packet) {
        let mut state = self.state.lock();
        let is_in_the_way = |cut: &Arc<LinkCut>| cut.from.contains(&packet.from) && cut.to.contains(&packet.to);
        match state.cuts.iter().filter_map(Weak::upgrade).find(is_in_the_way) {
            Some(cut) if cut.loses_frames && packet.is_frame => drop(state),
            Some(_) => state.held_up.push(packet),
            None => {
                drop(state);
                (packet.arrive)();
            }
        }
    }
}

#[derive(Clone)]
struct Endpoint {
    fabric: Arc<Fabric>,
    process: Arc<Process>,
    identity: Arc<Identity>,
}

struct Dial {
    caller: Endpoint,
    answer: oneshot::Sender<Connection>,
}

impl Network for Endpoint {
    fn identity(&self) -> &Identity {
        &self.identity
    }

    fn connect(&self, addr: &str) -> BoxFuture<'static, io::Result<Connection>> {
        let to = addr.split(':').next().and_then(|name| name.parse().ok()).expect("an address names a machine");
        let (answer, answered) = oneshot::channel();
        let (dial, fabric, addr) = (Dial { caller: self.clone(), answer }, self.fabric.clone(), addr.to_owned());
        self.fabric.signal(self.process.name, to, move || {
            let listener = fabric.state.lock().listeners.get(&addr).filter(|it| !it.is_closed()).cloned();
            match listener {
                Some(listener) => _ = listener.send(dial),
                None => {
                    fabric.state.lock().refused_dials += 1;
                    fabric.signal(to, dial.caller.process.name, move || drop(dial));
                }
            }
        });
        Box::pin(async move { answered.await.map_err(|_| io::ErrorKind::ConnectionRefused.into()) })
    }

    fn listen(&self, addr: &str) -> io::Result<Box<dyn Listener>> {
        let (listener, dials) = mpsc::unbounded_channel();
        self.fabric.state.lock().listeners.insert(addr.to_owned(), listener);
        Ok(Box::new(Listening { endpoint: self.clone(), addr: addr.to_owned(), dials }))
    }
}

struct Listening {
    endpoint: Endpoint,
    addr: String,
    dials: mpsc::UnboundedReceiver<Dial>,
}

impl Listener for Listening {
    fn addr(&self) -> String {
        self.addr.clone()
    }

    fn accept(&mut self) -> BoxFuture<'_, Connection> {
        Box::pin(async move {
            let Some(Dial { caller, answer }) = self.dials.recv().await else { return std::future::pending().await };
            let (server, service) = (&self.endpoint, self.addr.rsplit(':').next().unwrap_or_default());
            let (requests, requests_in) = Pipe::new(&caller, server, service, false);
            let (answers, answers_in) = Pipe::new(server, &caller, service, true);
            let end = |peer: &Endpoint, outgoing: &Arc<Pipe>, incoming: &Arc<Pipe>, frames| Connection {
                detects_cuts: false,
                format: pactfs_types::Formats::KNOWN.newest,
                peer: peer.identity.clone(),
                sender: Arc::new(SimSender(outgoing.clone())),
                receiver: Box::new(SimReceiver { frames, outgoing: outgoing.clone(), _incoming: incoming.clone() }),
            };
            let theirs = end(server, &requests, &answers, answers_in);
            server.fabric.signal(server.process.name, caller.process.name, move || _ = answer.send(theirs));
            end(&caller, &answers, &requests, requests_in)
        })
    }
}

/// One direction of a connection.
struct Pipe {
    fabric: Arc<Fabric>,
    sender: Arc<Process>,
    to: NodeName,
    service: String,
    is_answer: bool,
    is_shut: AtomicBool,
    /// `None` once the receiver has seen it close.
    inbox: Mutex<Option<mpsc::UnboundedSender<Frame>>>,
    /// The latest arrival among the frames that keep their order, and the latest among all frames.
    last_arrivals: Mutex<(Duration, Duration)>,
}

impl Pipe {
    fn new(
        from: &Endpoint,
        to: &Endpoint,
        service: &str,
        is_answer: bool,
    ) -> (Arc<Self>, mpsc::UnboundedReceiver<Frame>) {
        let (inbox, frames) = mpsc::unbounded_channel();
        let pipe = Arc::new(Self {
            fabric: from.fabric.clone(),
            sender: from.process.clone(),
            to: to.process.name,
            service: service.to_owned(),
            is_answer,
            is_shut: false.into(),
            inbox: Mutex::new(Some(inbox)),
            last_arrivals: Mutex::default(),
        });
        let pipes = &mut from.fabric.state.lock().pipes;
        pipes.retain(|pipe| pipe.strong_count() > 0);
        pipes.push(Arc::downgrade(&pipe));
        (pipe, frames)
    }

    fn close(&self) {
        self.inbox.lock().take();
    }

    fn dispatch(self: &Arc<Self>, frame: Frame, lateness: Duration) {
        let (executor, this) = (&self.fabric.executor, self.clone());
        let (in_order, latest) = &mut *self.last_arrivals.lock();
        *in_order = (*in_order).max(executor.now() + self.fabric.latency());
        let arrival = *in_order + lateness;
        *latest = arrival.max(*latest);
        let arrive = Box::new(move || _ = this.inbox.lock().as_ref().map(|inbox| inbox.send(frame)));
        self.fabric.carry(arrival, Packet { from: self.sender.name, to: self.to, is_frame: true, arrive });
    }

    /// Sometimes the close waits for stragglers, so that they can come from a process that is long dead.
    fn shut(self: &Arc<Self>) {
        self.is_shut.store(true, Relaxed);
        let (executor, this, (in_order, latest)) = (&self.fabric.executor, self.clone(), *self.last_arrivals.lock());
        let after = if executor.dice.percent(50) { latest } else { in_order };
        let packet =
            Packet { from: self.sender.name, to: self.to, is_frame: false, arrive: Box::new(move || this.close()) };
        self.fabric.carry(after.max(executor.now() + self.fabric.latency()), packet);
    }
}

struct SimSender(Arc<Pipe>);

impl FrameSender for SimSender {
    fn send(&self, frame: Frame) {
        let Pipe { fabric, sender, to, service, is_answer, is_shut, .. } = &*self.0;
        if !sender.is_alive() || is_shut.load(Relaxed) {
            return;
        }
        let fate = (fabric.tap)(Passage { from: sender.name, to: *to, service, is_answer: *is_answer, frame: &frame });
        let (dice, weather) = (&fabric.executor.dice, fabric.state.lock().weather);
        let held = match fate {
            Fate::Unharmed => Duration::ZERO,
            Fate::Lost => return,
            Fate::HeldFor(time) => time,
            #[cfg(test)]
            Fate::HeldForEachMib(time) => time.mul_f64(frame.body.len() as f64 / f64::from(1 << 20)),
        };
        if dice.percent(weather.repetition) {
            self.0.dispatch(frame.clone(), held + dice.millis(STRAGGLING_MS));
        }
        if !dice.percent(weather.loss) {
            self.0.dispatch(
                frame,
                if dice.percent(weather.straggling) { held + dice.millis(STRAGGLING_MS) } else { held },
            );
        }
    }

    fn has_room(&self) -> bool {
        true
    }

    fn room(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }
}

struct SimReceiver {
    frames: mpsc::UnboundedReceiver<Frame>,
    outgoing: Arc<Pipe>,
    _incoming: Arc<Pipe>,
}

impl FrameReceiver for SimReceiver {
    fn receive(&mut self) -> BoxFuture<'_, Option<Frame>> {
        Box::pin(self.frames.recv())
    }
}

impl Drop for SimReceiver {
    fn drop(&mut self) {
        self.outgoing.shut();
    }
}
