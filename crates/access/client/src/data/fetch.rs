//! Fetching ranges of blocks from datanodes, with end-to-end checksums and hedged requests.
//!
//! Ranges are widened to whole chunks and merged into *spans*, and the spans that go to one datanode share a request.
//! If a span's copy is bad or missing, or its datanode stalls, we ask for the span from its next copy. The spans of a long
//! read from disks keep to one copy for each [run](super::runs): the one whose datanode has the least backlog.
//!
//! A span of a coded block lies within one data fragment, and goes to its holder. If that fails, the holder of another decodes it.
//!
//! A span that a [crowd](super::crowds) wants goes to a relay instead. If the relays fail, the holders decide what becomes of it.
//!
//! No byte is returned before its chunk's checksum has been verified. The writer made that checksum, unless our tickets
//! cover only part of the chunk, or we ask for a short *excerpt* of it. Then the datanode verifies the writer's, blanks the
//! bytes that we may not see, and makes a new one. A chunk that passes its checksum and yet does not decompress is the same in every copy, so no
//! other copy is tried.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use pactfs_compression::StoredChunks;
use pactfs_host::Instant;
use pactfs_types::coding::{Fragment, PARITY_FRAGMENTS, cut_at_fragments};
use pactfs_types::datanode::{
    BlockRange, GET_BYTES_MAX, ReadPermit, Refusal, Request, Response, RoutedRange, SMALL_BLOCK_BYTES_MAX,
};
use pactfs_types::routes::{self, RoutedBlock};
use pactfs_types::{BlockId, NodeName, Result, checksum};

use super::codec::Codec;
use super::crowds::Crowds;
use super::plane::DataPlane;
use super::runs::{InRun, Runs, caching_holder};
use super::tickets::TICKET_LIFE;
use crate::link::cluster::ClusterLink;
use crate::link::hedging::{CallProgress, HedgedCalls};
use crate::link::peer::{CallFailure, DataLane, DatanodePeer};

/// No span crosses a multiple of this, so a large block that is cached is read from all of its copies at once.
const SPAN_BYTES_MAX: u32 = 1 << 20;
const GET_RANGES_MAX: usize = 1024;
/// Each ticket takes about a hundred of the values that a user's request may hold.
const GET_TICKETS_MAX: usize = 4096;
/// About what one more request costs. Below this it is better to add to a request than to spread the load.
const REQUEST_WORTH_BYTES: usize = 256 << 10;
/// A datanode that has just been slow counts as if it had this much more backlog: all that one stream asks for at once.
const LAG_WORTH_BYTES: u64 = 16 << 20;
/// For a long read, a copy that is not cached counts as if it had so many more of our calls, or MiB of backlog.
const UNCACHED_WORTH: usize = 16;
const SHORT_READ_BYTES_MAX: usize = routes::SHORT_READ_BYTES_MAX as usize;
/// A longer excerpt might be larger than its chunk is when compressed.
const EXCERPT_BYTES_MAX: usize = checksum::CHUNK_BYTES as usize / 4;

/// Where a block's copies are, and our right to read them.
pub struct BlockSource {
    pub bytes: u32,
    pub datanodes: Vec<NodeName>,
    /// Those of them that are probably down, or may have no copy.
    pub unlikely: Vec<NodeName>,
    /// Those of them that have only a fragment, each after its number.
    pub fragments: Vec<(u8, NodeName)>,
    pub permit: ReadPermit,
    /// Only a committed block can be routed.
    pub routed: Option<Arc<RoutedBlock>>,
}

impl BlockSource {
    /// Where the fragment that has this byte begins, or 0 if the block has none.
    fn fragment_start(&self, offset: u32) -> u32 {
        if self.fragments.is_empty() { 0 } else { Fragment::holding(offset, self.bytes).data_range().start }
    }

    /// The datanodes that would have to ask others for this byte.
    fn decoders_of(&self, offset: u32) -> Vec<NodeName> {
        let lacks_it = |&&(number, _): &&(u8, NodeName)| number != Fragment::holding(offset, self.bytes).number;
        self.fragments.iter().filter(lacks_it).map(|&(_, datanode)| datanode).collect()
    }

    /// As much of the permit as bears on `span`.
    fn permit_for(&self, span: &Range<u32>) -> ReadPermit {
        let ReadPermit::Reader(tickets) = &self.permit else { return self.permit.clone() };
        let meets = |range: &Range<u32>| range.start < span.end && span.start < range.end;
        ReadPermit::Reader(tickets.iter().filter(|ticket| ticket.claim.ranges.iter().any(meets)).cloned().collect())
    }
}

/// Not empty, and within a block that has a source. It is had whole or not at all, so cut it with [`spans_of`].
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct WantedRange {
    pub block: BlockId,
    pub range: Range<u32>,
}

/// What the last try of a read has had, if it missed anything. The next may find the file changed, but never a block.
#[derive(Default)]
pub struct Kept {
    had: HashMap<WantedRange, Vec<Bytes>>,
    /// The fewest wants that any try has missed. To get some is no progress in a file that keeps gaining others.
    missed_min: Option<usize>,
    got_further: bool,
    time_well_spent: Duration,
}

impl Kept {
    /// Whether the last try came nearer to the end than any before it.
    pub fn got_further(&self) -> bool {
        self.got_further
    }

    /// How long the last try took, if that should not count against the timeout: it got further, or it was the first
    /// and bytes kept it going for longer than its tickets lived.
    pub fn time_well_spent(&self) -> Duration {
        self.time_well_spent
    }
}

/// Why a range could not be fetched.
#[derive(Clone, Debug)]
pub enum BlockMiss {
    /// Every copy that we know of is corrupt or gone. The block may have been moved or freed since it was located.
    NoGoodCopy,
    /// Some copy may be good, but could not be had, for the reason given.
    NotNow(String),
    /// Every copy that may be good is on a datanode that the coordinator has lost too, and this client waits out outages.
    /// Its work would fare no better elsewhere. The wait ends when one of them returns, or all are forgotten.
    Outage,
    /// Its ticket grew old while other answers were crossing a slow link. That is no reason to give up.
    Queued,
}

impl fmt::Display for BlockMiss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NoGoodCopy => f.write_str("every copy is corrupt or missing"),
            Self::NotNow(why) => f.write_str(why),
            Self::Outage => f.write_str("its datanodes are down"),
            Self::Queued => Refusal::OldTicket.fmt(f),
        }
    }
}

/// The bytes of each want, in parts. Each copy is tried at most once, and only for what is not `kept`.
pub async fn fetch(
    plane: &DataPlane,
    sources: &BTreeMap<BlockId, BlockSource>,
    wants: &[WantedRange],
    kept: &mut Kept,
) -> Result<Vec<Result<Vec<Bytes>, BlockMiss>>> {
    let host = &plane.cluster.host;
    let (began, had) = (host.now(), std::mem::take(&mut kept.had));
    let lacking = Vec::from_iter(wants.iter().filter(|want| !had.contains_key(want)).cloned());
    let fetched = fetch_all(plane, sources, &lacking).await?;
    let (took, is_first) = (host.now() - began, kept.missed_min.is_none());
    let (missed, before) = (fetched.iter().filter(|it| it.is_err()).count(), kept.missed_min.unwrap_or(wants.len()));
    (kept.got_further, kept.missed_min) = (missed < before, Some(missed.min(before)));
    let is_well_spent = kept.got_further || (is_first && took > TICKET_LIFE);
    kept.time_well_spent = if is_well_spent { took } else { Duration::ZERO };

    let mut fetched = fetched.into_iter();
    let result = |want| had.get(want).cloned().map(Ok).or_else(|| fetched.next()).expect("one result for each want");
    let results = Vec::from_iter(wants.iter().map(result));
    if results.iter().any(Result::is_err) {
        kept.had =
            wants.iter().zip(&results).filter_map(|(want, had)| Some((want.clone(), had.clone().ok()?))).collect();
    }
    Ok(results)
}

async fn fetch_all(
    plane: &DataPlane,
    sources: &BTreeMap<BlockId, BlockSource>,
    wants: &[WantedRange],
) -> Result<Vec<Result<Vec<Bytes>, BlockMiss>>> {
    let cluster = &*plane.cluster;
    let names: Vec<NodeName> = sources.values().flat_map(|source| source.datanodes.iter().copied()).collect();
    let is_small = wants.iter().map(|want| want.range.len()).sum::<usize>() <= SMALL_BLOCK_BYTES_MAX as usize;
    cluster.datanodes.learn_for_read(&names, is_small, cluster.deadline()).await?;
    let (now, relays) = (cluster.host.now(), cluster.datanodes.relays());
    let spans = cover(sources, wants).into_iter().map(|(want, needed)| {
        let mut untried: Vec<_> =
            sources[&want.block].datanodes.iter().filter_map(|&name| cluster.datanodes.peer(name)).collect();
        let turn = cluster.host.random() as usize % untried.len().max(1);
        untried.rotate_left(turn);
        let decoders = sources[&want.block].decoders_of(want.range.start);
        if !decoders.is_empty() {
            // Each may read eight fragments. Of so many, one is up if the block can be read at all.
            let is_unlikely = |peer: &Arc<DatanodePeer>| sources[&want.block].unlikely.contains(&peer.name);
            untried.sort_by_key(|peer| (decoders.contains(&peer.name), is_unlikely(peer)));
            untried.truncate(
                untried.partition_point(|peer| !decoders.contains(&peer.name)) + usize::from(PARITY_FRAGMENTS) + 1,
            );
        }
        let is_short = want.range.len() <= SHORT_READ_BYTES_MAX;
        let is_near = untried.iter().any(|peer| peer.is_near && !decoders.contains(&peer.name));
        let routed = sources[&want.block].routed.clone().filter(|_| !is_near && !relays.is_empty());
        let BlockSource { bytes, datanodes, fragments, .. } = &sources[&want.block];
        let cached_at =
            caching_holder(want.block, *bytes, want.range.start, datanodes.iter().copied()).filter(|&name| {
                fragments.is_empty()
                    && untried.iter().any(|peer| peer.name == name && peer.answers_sooner_than_a_disk())
            });
        ChunkSpan {
            cached_at,
            may_be_unchecked: true,
            to_ask_again: None,
            is_crowded: routed.as_ref().is_some_and(|block| plane.crowds.is_expected_at(block, now)),
            routing: routed.map(|block| Routing::new(block, want.range.start, &relays)),
            in_run: if is_short {
                None
            } else {
                plane.runs.note(want.block, sources[&want.block].bytes, &want.range, now)
            },
            permit: sources[&want.block].permit_for(&want.range),
            unlikely: sources[&want.block].unlikely.clone(),
            excerpt: Some(needed).filter(|it| it.len() <= EXCERPT_BYTES_MAX && it.len() < want.range.len()),
            want,
            untried,
            decoders,
            calls_running: 0,
            result: Err(BlockMiss::NoGoodCopy),
        }
    });
    let spans = Vec::from_iter(spans);
    learn_backlogs(&spans).await;
    let mut fetch = BlockFetch {
        cluster,
        runs: &plane.runs,
        crowds: &plane.crowds,
        spans,
        gets: Vec::new(),
        calls: HedgedCalls::new(),
    };
    fetch.run().await;
    let spans = decompress(&plane.codec, fetch.spans).await;
    Ok(wants.iter().map(|want| cut_out(&spans, want)).collect())
}

/// Asks those datanodes how busy they are among which a run has to choose.
async fn learn_backlogs(spans: &[ChunkSpan]) {
    let mut asked = BTreeMap::new();
    for span in spans.iter().filter(|span| !span.is_crowded && span.in_run.is_some_and(|it| !it.is_ranked)) {
        let usable = Vec::from_iter(
            span.untried.iter().filter(|peer| !span.is_last_resort(peer) && !span.decoders.contains(&peer.name)),
        );
        if usable.len() > 1 && !usable.iter().any(|peer| peer.is_near) {
            asked.extend(usable.into_iter().map(|peer| (peer.name, peer)));
        }
    }
    join_all(asked.into_values().map(DatanodePeer::learn_backlog)).await;
}

/// A span, and its bytes as they were written.
type Fetched = (WantedRange, Result<Bytes, BlockMiss>);

async fn decompress(codec: &Codec, spans: Vec<ChunkSpan>) -> Vec<Fetched> {
    let stored = spans.iter().filter_map(|span| span.result.clone().ok()).collect();
    let mut decompressed = codec.decompress(stored).await.into_iter();
    let mut next = |_| decompressed.next().expect("one result for each span").ok_or(BlockMiss::NoGoodCopy);
    spans.into_iter().map(|span| (span.sent(), span.result.and_then(&mut next))).collect()
}

fn cut_out(spans: &[Fetched], WantedRange { block, range }: &WantedRange) -> Result<Vec<Bytes>, BlockMiss> {
    let first = spans.partition_point(|(span, _)| (span.block, span.range.end) <= (*block, range.start));
    let within = |(span, _): &&Fetched| span.block == *block && span.range.start < range.end;
    let parts = spans[first..].iter().take_while(within).map(|(span, data)| {
        let Range { start, end } = span.range;
        let cut = (range.start.max(start) - start) as usize..(range.end.min(end) - start) as usize;
        data.as_ref().map(|data| data.slice(cut)).map_err(BlockMiss::clone)
    });
    parts.collect()
}

/// A range of a block, cut wherever a span must end.
pub fn spans_of(Range { mut start, end }: Range<u32>) -> impl Iterator<Item = Range<u32>> {
    std::iter::from_fn(move || {
        let cut = end.min((start / SPAN_BYTES_MAX + 1) * SPAN_BYTES_MAX);
        (start < end).then(|| std::mem::replace(&mut start, cut)..cut)
    })
}

/// The fewest spans of whole chunks that hold all the wants, in order. With each comes the range from its first wanted byte to its last.
fn cover(sources: &BTreeMap<BlockId, BlockSource>, wants: &[WantedRange]) -> Vec<(WantedRange, Range<u32>)> {
    let mut pieces = Vec::with_capacity(wants.len());
    for &WantedRange { block, ref range } in wants {
        let chunks = checksum::whole_chunks(range.clone(), sources[&block].bytes);
        let piece = |span: Range<u32>| {
            let needed = range.start.max(span.start)..range.end.min(span.end);
            (WantedRange { block, range: span }, needed)
        };
        if sources[&block].fragments.is_empty() {
            pieces.extend(spans_of(chunks).map(piece));
        } else {
            pieces.extend(cut_at_fragments(chunks, sources[&block].bytes).flat_map(|(_, it)| spans_of(it)).map(piece));
        }
    }
    pieces.sort_unstable_by_key(|(piece, needed)| (piece.block, needed.start));
    pieces.dedup_by(|(next, next_needed), (span, needed)| {
        let cell = |offset| (offset / SPAN_BYTES_MAX, sources[&span.block].fragment_start(offset));
        let same_cell = next.block == span.block && cell(next.range.start) == cell(span.range.start);
        let joins = same_cell && next.range.start <= span.range.end;
        if joins {
            (span.range.end, needed.end) = (span.range.end.max(next.range.end), needed.end.max(next_needed.end));
        }
        joins
    });
    pieces
}

struct BlockFetch<'a> {
    cluster: &'a ClusterLink,
    runs: &'a Runs,
    crowds: &'a Crowds,
    spans: Vec<ChunkSpan>,
    gets: Vec<GetCall>,
    /// Keyed by index into `gets`.
    calls: HedgedCalls<usize, Result<(Response, Bytes), CallFailure>>,
}

struct ChunkSpan {
    want: WantedRange,
    /// See [`BlockRange::excerpt`].
    excerpt: Option<Range<u32>>,
    in_run: Option<InRun>,
    /// The only holder that is likely to have it in memory.
    cached_at: Option<NodeName>,
    /// Until some bytes have failed their sums. Their datanode is then asked again, so that it checks its copy and reports rot.
    may_be_unchecked: bool,
    to_ask_again: Option<Arc<DatanodePeer>>,
    /// Set for as long as it could be routed.
    routing: Option<Routing>,
    /// Whether it is to be.
    is_crowded: bool,
    permit: ReadPermit,
    untried: Vec<Arc<DatanodePeer>>,
    unlikely: Vec<NodeName>,
    /// Those that have a fragment without these chunks.
    decoders: Vec<NodeName>,
    calls_running: u32,
    result: Result<StoredChunks, BlockMiss>,
}

struct Routing {
    block: Arc<RoutedBlock>,
    /// Relays, best first.
    untried: Vec<Arc<DatanodePeer>>,
    /// The same for all of our spans, so that a holder counts us as one machine.
    first_relay: NodeName,
}

impl Routing {
    /// The substitutes take turns, since one that sent us a whole file besides its usual share would hold up its group.
    fn new(block: Arc<RoutedBlock>, offset: u32, relays: &[Arc<DatanodePeer>]) -> Self {
        let (own, substitutes) = relays.split_at(usize::from(relays[0].is_near));
        let turn = block.id.index as usize + (offset / SPAN_BYTES_MAX) as usize;
        let in_turn = (0..substitutes.len().min(2)).map(|nth| &substitutes[(turn + nth) % substitutes.len()]);
        Self { untried: own.iter().chain(in_turn).cloned().collect(), first_relay: relays[0].name, block }
    }
}

impl ChunkSpan {
    /// What its datanode sends.
    fn sent(&self) -> WantedRange {
        WantedRange { block: self.want.block, range: self.excerpt.as_ref().unwrap_or(&self.want.range).clone() }
    }

    fn is_last_resort(&self, peer: &Arc<DatanodePeer>) -> bool {
        self.unlikely.contains(&peer.name) || peer.is_suspect()
    }

    /// Whether this datanode would have to decode it, and may need a holder that is down for that. Counting those that are up
    /// cannot rule it out, since any of their fragments may be corrupt or gone.
    fn may_lack_sources(&self, name: NodeName) -> bool {
        self.decoders.contains(&name) && !self.unlikely.is_empty()
    }

    /// The relay to ask next, if it is to be routed.
    fn take_relay(&mut self) -> Option<Arc<DatanodePeer>> {
        let Routing { untried, .. } = self.routing.as_mut().filter(|_| self.is_crowded)?;
        if let Some(best) = (0..untried.len()).min_by_key(|&at| untried[at].is_lost_as_relay()) {
            return Some(untried.remove(best));
        }
        self.routing = None;
        None
    }

    fn as_asked(&self) -> BlockRange {
        let (range, routing) = (&self.want.range, self.routing.as_ref());
        BlockRange {
            permit: self.permit.clone(),
            offset: range.start,
            bytes: range.len() as u32,
            reads_on: self.in_run.is_some_and(|it| it.reads_on),
            relay: routing.map(|routing| routing.first_relay),
            excerpt: self.excerpt.clone(),
            may_be_unchecked: self.may_be_unchecked,
        }
    }

    /// Only our own machine's relay is asked for the bytes that follow, and so only it should fetch them.
    fn as_routed(&self, crowds: &Crowds, relay: &DatanodePeer) -> RoutedRange {
        let (Routing { block, .. }, range) = (self.routing.as_ref().expect("it has had a relay"), &self.want.range);
        let tickets = if let ReadPermit::Reader(tickets) = &self.permit { &tickets[..] } else { &[] };
        let named = tickets.iter().flat_map(|ticket| &ticket.claim.ranges).filter(|it| it.contains(&range.end));
        let named_bytes = named.map(|named| named.end - range.end).max().unwrap_or(0);
        let ahead_bytes = crowds.note_read(block, range).min(if relay.is_near { named_bytes } else { 0 });
        RoutedRange { asked: self.as_asked(), block: RoutedBlock::clone(block), ahead_bytes }
    }

    /// The place in `untried` of the copy to ask next. `asked` gives the bytes that are about to be asked of a datanode.
    fn best_copy(&self, runs: &Runs, asked: impl Fn(NodeName) -> Option<usize>) -> Option<usize> {
        let is_short = self.want.range.len() <= SHORT_READ_BYTES_MAX;
        let uncached = |peer: &DatanodePeer| match self.cached_at {
            Some(name) if name != peer.name => {
                if is_short {
                    1
                } else {
                    UNCACHED_WORTH
                }
            }
            _ => 0,
        };
        let rank = || {
            let mut peers = Vec::from_iter(&self.untried);
            peers.sort_by_cached_key(|peer| {
                let ours =
                    asked(peer.name).unwrap_or(0) + (peer.calls_in_flight() + uncached(peer)) * SPAN_BYTES_MAX as usize;
                let lag = if peer.lags() { LAG_WORTH_BYTES } else { 0 };
                (self.is_last_resort(peer), peer.backlog_bytes().saturating_add(ours as u64 + lag))
            });
            peers.into_iter().map(|peer| peer.name).collect()
        };
        let ranking = self.in_run.map(|it| runs.ranking(it.run, rank));
        let load = |peer: &DatanodePeer| match &ranking {
            Some(ranking) => ranking.iter().position(|&name| name == peer.name).unwrap_or(usize::MAX),
            None => {
                // A handshake costs both ends more than a short read does.
                let first_request = || if peer.is_dialed(DataLane::Read) { 1 } else { 3 };
                asked(peer.name).map_or_else(first_request, |bytes| bytes / REQUEST_WORTH_BYTES * 2)
                    + peer.calls_in_flight()
                    + uncached(peer)
                    + if peer.is_sluggish() { 3 } else { 0 }
            }
        };
        let cost = |peer: &Arc<DatanodePeer>| {
            (self.is_last_resort(peer), self.decoders.contains(&peer.name), !peer.is_near, load(peer))
        };
        (0..self.untried.len()).min_by_key(|&at| cost(&self.untried[at]))
    }
}

struct GetCall {
    peer: Arc<DatanodePeer>,
    /// Indexes into `spans`.
    spans: Vec<usize>,
    bytes: usize,
    tickets: usize,
    asked_at: Instant,
    had_to_dial: bool,
    /// Whether its spans have already been asked for elsewhere.
    stalled: bool,
    is_routed: bool,
}

impl BlockFetch<'_> {
    async fn run(&mut self) {
        self.ask_for(0..self.spans.len());
        while self.spans.iter().any(|span| span.result.is_err() && span.calls_running > 0) {
            let Some((get, progress)) = self.calls.next().await else { return };
            let had_stalled = std::mem::replace(&mut self.gets[get].stalled, true);
            match progress {
                CallProgress::Ended(answer) if self.gets[get].is_routed => self.take_routed_answer(get, answer),
                CallProgress::Ended(answer) => self.take_answer(get, answer),
                CallProgress::Stalled => {}
            }
            let mut spans = self.gets[get].spans.clone();
            spans.retain(|&index| !had_stalled || self.spans[index].calls_running == 0);
            self.ask_for(spans);
        }
    }

    /// Asks for each of these spans that we still lack from its best untried copy.
    fn ask_for(&mut self, spans: impl IntoIterator<Item = usize>) {
        let first_new = self.gets.len();
        // For each datanode and whether it relays, its newest request and the bytes asked of it in all.
        let mut asked: BTreeMap<(NodeName, bool), (usize, usize)> = BTreeMap::new();
        for index in spans {
            let span = &mut self.spans[index];
            if span.result.is_ok() {
                continue;
            }
            let again = span.to_ask_again.take();
            let relay = if again.is_some() { None } else { span.take_relay() };
            let (is_routed, bytes) = (relay.is_some(), span.want.range.len());
            let best_copy = || {
                let best = span.best_copy(self.runs, |name| asked.get(&(name, false)).map(|&(_, bytes)| bytes))?;
                Some(span.untried.remove(best))
            };
            let Some(peer) = again.or(relay).or_else(best_copy) else { continue };
            let (get, total) = asked.entry((peer.name, is_routed)).or_insert((usize::MAX, 0));
            let tickets = if let ReadPermit::Reader(tickets) = &span.permit { tickets.len() } else { 1 };
            // A block's list of holders takes no more of a request than two tickets.
            let tickets = tickets + 2 * usize::from(is_routed);
            let has_room = |get: &GetCall| {
                get.tickets + tickets <= GET_TICKETS_MAX
                    && get.bytes + bytes <= GET_BYTES_MAX as usize
                    && get.spans.len() < GET_RANGES_MAX
            };
            if !self.gets.get(*get).is_some_and(has_room) {
                *get = self.gets.len();
                let asked_at = self.cluster.host.now();
                self.gets.push(GetCall {
                    had_to_dial: !peer.is_dialed(DataLane::Read),
                    peer,
                    spans: Vec::new(),
                    bytes: 0,
                    tickets: 0,
                    asked_at,
                    stalled: false,
                    is_routed,
                });
            }
            self.gets[*get].spans.push(index);
            self.gets[*get].bytes += bytes;
            self.gets[*get].tickets += tickets;
            *total += bytes;
            span.calls_running += 1;
        }
        for (key, get) in self.gets.iter().enumerate().skip(first_new) {
            let (spans, peer) = (get.spans.iter().map(|&index| &self.spans[index]), get.peer.clone());
            if get.is_routed {
                let request = Request::GetRouted(spans.map(|span| span.as_routed(self.crowds, &peer)).collect());
                let call = async move { peer.call_routed(&request).await };
                self.calls.start(key, call, get.peer.clone().stalled_routed_read());
                continue;
            }
            let request = Request::Get(spans.map(ChunkSpan::as_asked).collect());
            let call = async move { peer.call(DataLane::Read, &request, Bytes::new()).await };
            match get.bytes {
                ..=SHORT_READ_BYTES_MAX => self.calls.start(key, call, get.peer.clone().stalled_short_read()),
                _ if get.spans.iter().any(|&index| self.spans[index].in_run.is_some()) => {
                    self.calls.start(key, call, get.peer.clone().stalled_in_run())
                }
                _ => self.calls.start(key, call, get.peer.clone().stalled(DataLane::Read)),
            }
        }
    }

    /// No failure of a route is the read's. One that a relay tells of would befall the next too, so the holders are asked then.
    fn take_routed_answer(&mut self, get: usize, answer: Result<(Response, Bytes), CallFailure>) {
        let spans = &self.gets[get].spans;
        spans.iter().for_each(|&index| self.spans[index].calls_running -= 1);
        let Ok((Response::Routed(results), mut body)) = answer else { return };
        for (&index, result) in spans.iter().zip(results) {
            let span = &mut self.spans[index];
            let WantedRange { block, range } = &span.sent();
            if matches!(result, Err(Refusal::NotReady | Refusal::Busy)) {
                continue;
            }
            let (routing, Ok((table, sharing))) = (span.routing.take(), result) else { continue };
            let stored = body.split_to(checksum::stored_bytes(&table).min(body.len()));
            if let Some(chunks) = StoredChunks::verified(*block, range.clone(), table, stored) {
                span.result = Ok(chunks);
            }
            if let Some(Routing { block, .. }) = routing {
                self.crowds.note_answer(&block, range.len() as u32, sharing, self.cluster.host.now());
            }
        }
    }

    fn take_answer(&mut self, get: usize, answer: Result<(Response, Bytes), CallFailure>) {
        let GetCall { peer, spans, asked_at, bytes, had_to_dial, .. } = &self.gets[get];
        // A call lasts this long only while bytes are crossing.
        let has_queued = self.cluster.host.now() - *asked_at > self.cluster.options.datanode_timeout;
        let waits_out = self.cluster.options.outages.is_some();
        let not_now = |why: &dyn fmt::Display| Err(BlockMiss::NotNow(format!("datanode {}: {why}", peer.name)));
        match answer {
            Ok((Response::Ranges { used_disk: true, .. }, _)) => self.runs.note_disk_used(self.cluster.host.now()),
            Ok(_) if *bytes <= SHORT_READ_BYTES_MAX && !had_to_dial && !peer.is_near => peer.note_short_read(*asked_at),
            _ => {}
        }
        let (ranges, mut body) = match answer {
            Ok((Response::Ranges { tables: ranges, .. }, body)) if ranges.len() == spans.len() => (Ok(ranges), body),
            Ok(_) => (Err("its answer is malformed".to_owned()), Bytes::new()),
            Err(failure) => (Err(failure.to_string()), Bytes::new()),
        };
        for (place, &index) in spans.iter().enumerate() {
            let span = &mut self.spans[index];
            let WantedRange { block, range } = &span.sent();
            let result = match ranges.as_ref().map(|ranges| &ranges[place]) {
                Ok(Ok(table)) => {
                    let stored = body.split_to(checksum::stored_bytes(table).min(body.len()));
                    StoredChunks::verified(*block, range.clone(), table.clone(), stored).ok_or_else(|| {
                        tracing::warn!(%block, datanode = %peer.name, "a copy fails its checksum");
                        span.to_ask_again = std::mem::take(&mut span.may_be_unchecked).then(|| peer.clone());
                        BlockMiss::NoGoodCopy
                    })
                }
                Ok(Err(Refusal::NoCopy | Refusal::Corrupt)) => Err(BlockMiss::NoGoodCopy),
                Ok(Err(Refusal::OldTicket)) if has_queued => Err(BlockMiss::Queued),
                Ok(Err(Refusal::Crowded)) => {
                    span.routing.iter().for_each(|it| self.crowds.note_refusal(&it.block, self.cluster.host.now()));
                    span.is_crowded = true;
                    span.untried.push(peer.clone());
                    // That says nothing of the copy, which will be tried again.
                    Err(BlockMiss::NoGoodCopy)
                }
                Ok(Err(Refusal::Busy)) | Err(_) if waits_out && span.may_lack_sources(peer.name) => {
                    Err(BlockMiss::Outage)
                }
                Ok(Err(refusal)) => not_now(refusal),
                Err(_) if waits_out && span.unlikely.contains(&peer.name) => Err(BlockMiss::Outage),
                Err(why) => not_now(why),
            };
            span.calls_running -= 1;
            if matches!(
                (&span.result, &result),
                (_, Ok(_))
                    | (Err(_), Err(BlockMiss::Queued))
                    | (Err(BlockMiss::NoGoodCopy), _)
                    | (Err(BlockMiss::Outage), Err(BlockMiss::NotNow(_)))
            ) {
                span.result = result;
            }
        }
    }
}
