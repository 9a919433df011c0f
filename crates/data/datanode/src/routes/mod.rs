//! Application-level multicast: a block that many machines want at once reaches them through trees of datanodes.
//!
//! 1. A holder that sees a [crowd](crate::crowds) refuses its reads as `Crowded`.
//! 2. Each of those readers then asks the datanode on its own machine, its *relay*, and shows its ordinary tickets there.
//! 3. The relay fetches whole pieces along fixed routes, which the `map` gives. Each datanode on the way fetches a piece once,
//!    however many ask for it, and keeps it in its `cache` for some seconds.
//! 4. A `peer` that is silent, or that `outliers` finds slow, is passed over, and the others of its group take its pieces.
//!
//! Only datanodes may ask for pieces, and only what datanodes have sent is cached, so no reader can plant bytes. What the relay
//! gives a reader goes through the ticket gate and redaction, just as if it had come from the disk. Addresses come from the
//! coordinator's `directory`, so no reader chooses what is dialed.

mod cache;
mod directory;
mod link_meter;
mod map;
mod outliers;
mod peer;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_coding::Cell;
use pactfs_host::Host;
use pactfs_net::Caller;
use pactfs_types::checksum::{self, CHUNK_BYTES};
use pactfs_types::coding::{Fragment, PARITY_FRAGMENTS};
use pactfs_types::datanode::{Refusal, Request, Response};
use pactfs_types::routes::{GetPiece, Holder, LinkSpeed, PIECE_BYTES, RoutedBlock, Sharing};
use pactfs_types::{BlockId, NodeName};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use self::cache::{Fetching, Piece, PieceCache};
pub use self::directory::Directory;
use self::directory::Machines;
use self::outliers::Departing;
use self::peer::{GiveUp, RoutePeer};
use crate::coding::degraded::DegradedReader;
use crate::crowds::Crowds;
use crate::redaction::Admitted;
use crate::store::{BlockStore, WantedChunks};

const TIDY_EVERY: Duration = Duration::from_secs(1);
/// The holders of a block take turns of this length.
const TURN_BYTES: u32 = 2 << 20;
/// Any more are refused as busy. Each may hold one piece.
const FETCHES_MAX: usize = 2048;
/// After so many relays have failed to bring one piece, its holders are asked.
const RELAYS_TRIED_MAX: usize = 8;

pub struct Router {
    host: Host,
    name: NodeName,
    store: Arc<BlockStore>,
    degraded: Arc<DegradedReader>,
    directory: Arc<Directory>,
    /// A call fails when nothing has crossed its connection for this long.
    timeout: Duration,
    pub crowds: Crowds,
    cache: Mutex<PieceCache>,
    fetches: Arc<Semaphore>,
}

/// Whom to ask for one piece, each in the order in which to try them.
struct Route {
    machines: Arc<Machines>,
    /// Each with the hops that it has left.
    relays: Vec<(NodeName, u8)>,
    holders: Vec<NodeName>,
    /// Holders of other fragments, which would have to read eight.
    decoders: Vec<NodeName>,
}

impl Router {
    pub fn new(
        host: Host,
        name: NodeName,
        store: Arc<BlockStore>,
        degraded: Arc<DegradedReader>,
        directory: Arc<Directory>,
        tunables: &crate::Tunables,
    ) -> Arc<Self> {
        Arc::new(Self {
            host,
            name,
            store,
            degraded,
            directory,
            timeout: tunables.fetch_timeout,
            crowds: Crowds::new(tunables.crowd_machines_min),
            cache: Mutex::new(PieceCache::new(tunables.routed_bytes_max)),
            fetches: Arc::new(Semaphore::new(FETCHES_MAX)),
        })
    }

    /// Gets whole chunks for a reader of our machine, and begins to fetch the `ahead_bytes` that follow them.
    pub async fn read(
        self: &Arc<Self>,
        block: &RoutedBlock,
        range: Range<u32>,
        ahead_bytes: u32,
    ) -> Result<(Vec<Cell>, Sharing), Refusal> {
        let (block, machines) = self.prepare(block, &range).await?;
        let start = |piece: Range<u32>| (piece.start, self.start(&machines, &block, piece, None));
        let mut pieces = Vec::from_iter(block.pieces_of(range.start..range.end + ahead_bytes).map(start));
        pieces.retain(|&(start, _)| start < range.end);
        let (mut chunks, mut sharing) = (Vec::new(), Sharing::default());
        for (start, fetching) in pieces {
            let piece = fetching?.await.map_err(|_| Refusal::NoCopy)?;
            let placed = piece.chunks.iter().zip((start..).step_by(CHUNK_BYTES as usize));
            chunks.extend(placed.filter(|(_, offset)| range.contains(offset)).map(|(chunk, _)| chunk.clone()));
            sharing = self.sharing_of(&block, start, piece.sharing);
        }
        Ok((chunks, sharing))
    }

    /// Gets one piece for another datanode.
    pub async fn serve(self: &Arc<Self>, asker: NodeName, get: GetPiece) -> Result<(Vec<Cell>, Sharing), Refusal> {
        let GetPiece { block, offset, hops_left, is_crowded } = get;
        let chunk = offset..block.bytes.min(offset.saturating_add(CHUNK_BYTES));
        if hops_left == 0 {
            check(&block, &chunk)?;
            if is_crowded {
                self.crowds.note_crowd(block.id, self.host.now());
            }
            let is_crowded = self.crowds.is_crowded(block.id, self.host.now());
            let chunks = self.read_own_copy(&block, block.piece_at(offset)).await?;
            return Ok((chunks, Sharing { is_crowded, lone_hops: 0 }));
        }
        let (block, machines) = self.prepare(&block, &chunk).await?;
        let range = block.piece_at(offset);
        let fetching = self.start(&machines, &block, range.clone(), Some((asker, hops_left)))?;
        let piece = fetching.await.map_err(|_| Refusal::NoCopy)?;
        Ok((piece.chunks.to_vec(), self.sharing_of(&block, range.start, piece.sharing)))
    }

    pub fn link_speed(&self) -> LinkSpeed {
        self.directory.outliers.link_speed(self.host.now())
    }

    /// The same bytes of a piece, which count as sent once they are dropped.
    pub fn until_sent(&self, body: Bytes) -> Bytes {
        Bytes::from_owner(Departing { body, host: self.host.clone(), outliers: self.directory.outliers.clone() })
    }

    pub async fn tidy(self: Arc<Self>) {
        loop {
            self.host.sleep(TIDY_EVERY).await;
            self.crowds.tidy(self.host.now());
            self.cache.lock().evict(self.host.now());
        }
    }

    async fn prepare(
        &self,
        block: &RoutedBlock,
        range: &Range<u32>,
    ) -> Result<(Arc<RoutedBlock>, Arc<Machines>), Refusal> {
        check(block, range)?;
        let holders = Vec::from_iter(block.holders.iter().map(|holder| holder.datanode));
        let machines = self.directory.machines(holders.into_iter()).await.ok_or(Refusal::Busy)?;
        Ok((Arc::new(block.clone()), machines))
    }

    /// Adds what we have seen ourselves to what came with a piece.
    fn sharing_of(&self, block: &Arc<RoutedBlock>, start: u32, upstream: Sharing) -> Sharing {
        let now = self.host.now();
        if self.cache.lock().is_shared(&(block.clone(), start)) {
            self.crowds.note_crowd(block.id, now);
            return Sharing { is_crowded: true, lone_hops: 0 };
        }
        let is_crowded = upstream.is_crowded || self.crowds.is_crowded(block.id, now);
        Sharing { is_crowded, lone_hops: upstream.lone_hops.saturating_add(1) }
    }

    /// Joins a fetch of the piece, or begins one. `asker` is another datanode, with the hops that it has left.
    fn start(
        self: &Arc<Self>,
        machines: &Arc<Machines>,
        block: &Arc<RoutedBlock>,
        range: Range<u32>,
        asker: Option<(NodeName, u8)>,
    ) -> Result<Fetching, Refusal> {
        let (key, cache) = ((block.clone(), range.start), &mut *self.cache.lock());
        let (name, hops_left) = asker.unwrap_or((self.name, u8::MAX));
        if let Some(fetching) = cache.join(&key, hops_left, name, asker.is_some()) {
            return Ok(fetching);
        }
        let room = self.fetches.clone().try_acquire_owned().map_err(|_| Refusal::Busy)?;
        let route = self.route(machines, block, range.start, asker.is_some(), hops_left);
        let hops = route.relays.first().map_or(0, |&(_, hops)| hops) + 1;
        let is_owner = route.relays.first().and_then(|&(relay, _)| machines.machine_of(relay));
        let is_owner = is_owner.is_none_or(|machine| !machines.map.are_in_one_group(machine, machines.own));
        let (deliver, fetching) = cache.begin(key.clone(), hops, name, asker.is_some() || is_owner);
        let (router, begun) = (self.clone(), fetching.clone());
        self.host.detach(async move {
            let (piece, _room) = (router.fetch(&key.0, range, route).await, room);
            router.cache.lock().end(key, &begun, piece.as_ref(), router.host.now());
            piece.map(|piece| deliver.send(piece));
        });
        Ok(fetching)
    }

    /// Every relay in it needs fewer hops than `hops_left`. A holder's link has work enough, so its machine is none of them.
    fn route(
        &self,
        machines: &Arc<Machines>,
        block: &RoutedBlock,
        offset: u32,
        is_owner: bool,
        hops_left: u8,
    ) -> Route {
        let (mut holders, decoders) = sources(block, offset);
        let places = Vec::from_iter(holders.iter().filter_map(|&holder| machines.machine_of(holder)));
        let target = places.first().copied().or_else(|| decoders.iter().find_map(|&it| machines.machine_of(it)));
        let mut relays = Vec::new();
        if let Some(target) = target.filter(|_| !places.contains(&machines.own)) {
            let upstream = machines.map.upstream(machines.own, is_owner, target, turn(block.id, offset));
            let usable = upstream.into_iter().filter(|(machine, hops)| *hops < hops_left && !places.contains(machine));
            relays.extend(usable.filter_map(|(machine, hops)| Some((machines.relays[machine]?, hops))));
        }
        // Those before the first sound one are not tried, so the fetch can be joined by all who have fewer hops left.
        let is_sound = |name| self.directory.peer(machines, name).is_some_and(|it| !it.is_silent() && !it.is_slow());
        relays.drain(..relays.iter().position(|&(name, _)| is_sound(name)).unwrap_or(relays.len()));
        holders.sort_by_key(|&holder| machines.machine_of(holder) != Some(machines.own));
        Route { machines: machines.clone(), relays, holders, decoders }
    }

    async fn fetch(&self, block: &RoutedBlock, range: Range<u32>, route: Route) -> Option<Piece> {
        let peer = |name| self.directory.peer(&route.machines, name);
        let mut tried = 0;
        for &(name, hops_left) in &route.relays {
            let Some(peer) = peer(name).filter(|peer| !peer.is_silent() && !peer.is_slow()) else { continue };
            match self.ask(&peer, block, &range, hops_left, GiveUp::IfSilentOrSlow).await {
                Ok(piece) => return Some(piece),
                // It has tried every holder. If all on the route tried again, their work would grow exponentially.
                Err(Refusal::NoCopy) => return None,
                Err(_) if tried + 1 == RELAYS_TRIED_MAX => break,
                Err(_) => tried += 1,
            }
        }
        // Any holder will do at the end of a route, so one that is passed over costs only a new connection.
        let mut holders = Vec::from_iter(route.holders.iter().chain(&route.decoders).filter_map(|&name| peer(name)));
        let is_slow = |holder: &Arc<RoutePeer>| holder.is_slow() || route.decoders.contains(&holder.name);
        let rank = |holder: &Arc<RoutePeer>| (holder.is_silent() || holder.is_stuck(), is_slow(holder));
        while let Some(best) = (0..holders.len()).min_by_key(|&at| rank(&holders[at])) {
            let holder = holders.remove(best);
            let give_up = match holders.iter().map(rank).min() {
                Some((false, false)) => GiveUp::IfSilentOrSlow,
                Some((false, true)) => GiveUp::IfSilent,
                _ => GiveUp::Never,
            };
            let fetched = if holder.name == self.name {
                let chunks = self.read_own_copy(block, range.clone()).await;
                chunks.map(|chunks| Piece { chunks: chunks.into(), sharing: Sharing::default() })
            } else {
                // A decoder may rightly take long, since it waits for others.
                let may_be_stuck = give_up != GiveUp::Never && route.holders.contains(&holder.name);
                tokio::select! {
                    biased;
                    fetched = self.ask(&holder, block, &range, 0, give_up) => fetched,
                    () = holder.gets_stuck(), if may_be_stuck => continue,
                }
            };
            if let Ok(piece) = fetched {
                return Some(piece);
            }
        }
        None
    }

    async fn ask(
        &self,
        peer: &Arc<RoutePeer>,
        block: &RoutedBlock,
        range: &Range<u32>,
        hops_left: u8,
        give_up: GiveUp,
    ) -> Result<Piece, Refusal> {
        let asked_at = self.host.now();
        let is_crowded = self.crowds.is_crowded(block.id, asked_at);
        let request = Request::GetPiece(GetPiece { block: block.clone(), offset: range.start, hops_left, is_crowded });
        let (answer, body) = peer.call(&request, give_up, self.timeout).await.map_err(|_| Refusal::Busy)?;
        let Response::Piece { chunks, sharing, waited, link_speed } = answer? else { return Err(Refusal::Corrupt) };
        if !checksum::matches(block.id, range.clone(), &chunks, &body) {
            return Err(Refusal::Corrupt);
        }
        let (outliers, now) = (&self.directory.outliers, self.host.now());
        if range.len() == PIECE_BYTES as usize {
            outliers.note_piece(peer.name, asked_at + waited, now);
        }
        outliers.note_link_speed(peer.name, link_speed, now);
        Ok(Piece { chunks: Cell::split(&chunks, &body).into(), sharing })
    }

    /// A writer can store other bytes under its block's id, on a datanode that it leaves out of the commit. Only the nonce tells
    /// that copy from a true one, which may take its place at any time.
    async fn read_own_copy(&self, block: &RoutedBlock, range: Range<u32>) -> Result<Vec<Cell>, Refusal> {
        let is_named = || {
            let nonce = self.store.held(block.id).map(|held| held.stored.copy.nonce);
            block.holders.iter().any(|holder| holder.datanode == self.name && Some(holder.nonce) == nonce)
        };
        if !is_named() {
            return Err(Refusal::NoCopy);
        }
        let wanted = WantedChunks { block: block.id, range: range.clone(), reads_on: true };
        let (mut stored, _) = self.store.read_for(vec![Ok(wanted)], Caller::default()).await;
        if stored.0[0].is_err() {
            let asked = [Ok(Admitted::whole(block.id, range))];
            stored = Box::pin(self.degraded.complete(&asked, stored, &Caller::default())).await;
        }
        let (mut tables, body) = stored;
        if is_named() { Ok(Cell::split(&tables.remove(0)?, &body)) } else { Err(Refusal::NoCopy) }
    }
}

fn check(block: &RoutedBlock, range: &Range<u32>) -> Result<(), Refusal> {
    let why = || Refusal::Invalid(format!("{range:?} is not whole chunks of a block that has holders"));
    block.has_chunks(range).then_some(()).ok_or_else(why)
}

/// The holders that have this byte, beginning with the one whose turn it is; and enough of those that could decode it.
fn sources(block: &RoutedBlock, offset: u32) -> (Vec<NodeName>, Vec<NodeName>) {
    let fragment = Fragment::holding(offset, block.bytes).number;
    let has_it = |holder: &&Holder| holder.fragment.is_none_or(|number| number == fragment);
    let mut holders = Vec::from_iter(block.holders.iter().filter(has_it).map(|holder| holder.datanode));
    let first = (offset / TURN_BYTES) as usize % holders.len().max(1);
    holders.rotate_left(first);
    let decoders = block.holders.iter().filter(|holder| !has_it(holder)).map(|holder| holder.datanode);
    (holders, decoders.take(usize::from(PARITY_FRAGMENTS) + 1).collect())
}

/// It counts up through a block's pieces, from a start that spreads small blocks over all owners.
fn turn(block: BlockId, offset: u32) -> usize {
    let start =
        (block.txn.session.0 ^ block.txn.seq << 20 ^ u64::from(block.index)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (start >> 40) as usize + (offset / PIECE_BYTES) as usize
}
