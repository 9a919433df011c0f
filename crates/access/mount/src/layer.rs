//! A layer: some edits to one file, kept in memory until they have committed together.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use bytes::{Bytes, BytesMut};
use fuser::FileHandle;
use pactfs_client::{Change, LockHolder};
use pactfs_types::op::{AttributeChange, Op, Piece, WriteAt};
use pactfs_types::{Error, FsPath};

use crate::attributes::now_ns;
use crate::parking::Parked;
use crate::tenants::Grip;

/// The largest block, so that a stream fills whole ones.
pub const LAYER_BYTES_MAX: usize = 64 << 20;
/// Keeps a commit well within the metadata that one transaction may change.
const PATCHES_MAX: usize = 4096;
/// Consecutive writes are joined up to this size.
const JOINED_BYTES_MAX: usize = 1 << 20;
/// About what a patch takes, besides its bytes.
const PATCH_BYTES: usize = 64;

/// What some range of a file is to hold.
#[derive(Clone)]
pub enum Patch {
    Data(Bytes),
    Parked(Parked),
    Zeros(u64),
}

impl Patch {
    pub fn len(&self) -> u64 {
        match self {
            Self::Data(data) => data.len() as u64,
            Self::Parked(parked) => parked.len() as u64,
            Self::Zeros(bytes) => *bytes,
        }
    }

    pub fn has_data(&self) -> bool {
        !matches!(self, Self::Zeros(_))
    }

    /// `None` for zeros. It blocks if they are parked.
    pub fn data(&self) -> io::Result<Option<Bytes>> {
        match self {
            Self::Data(data) => Ok(Some(data.clone())),
            Self::Parked(parked) => parked.read().map(Some),
            Self::Zeros(_) => Ok(None),
        }
    }

    /// What lies in `range` of a patch that begins at `start`.
    fn within(&self, start: u64, range: &Range<u64>) -> Option<(u64, Self)> {
        let (from, to) = (start.max(range.start), (start + self.len()).min(range.end));
        (from < to).then(|| match self {
            Self::Data(data) => (from, Self::Data(data.slice((from - start) as usize..(to - start) as usize))),
            Self::Parked(parked) => (from, Self::Parked(parked.slice((from - start) as usize..(to - start) as usize))),
            Self::Zeros(_) => (from, Self::Zeros(to - from)),
        })
    }
}

/// The memory that all of a mount's layers hold.
#[derive(Default)]
pub struct Buffers(Arc<AtomicUsize>);

impl Buffers {
    pub fn bytes(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }
}

struct Charge {
    total: Arc<AtomicUsize>,
    own: AtomicUsize,
}

impl Charge {
    fn add(&self, bytes: usize) {
        self.own.fetch_add(bytes, Ordering::Relaxed);
        self.total.fetch_add(bytes, Ordering::Relaxed);
    }

    fn subtract(&self, bytes: usize) {
        let own = self.own.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |own| Some(own.saturating_sub(bytes)));
        self.total.fetch_sub(bytes.min(own.unwrap_or(0)), Ordering::Relaxed);
    }

    fn cancel(&self) {
        self.total.fetch_sub(self.own.swap(0, Ordering::Relaxed), Ordering::Relaxed);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.cancel();
    }
}

#[derive(Clone)]
pub struct Layer {
    /// Later layers have higher numbers.
    pub number: u64,
    pub author: Grip,
    pub begun: Instant,
    /// If so it can be committed at the file's true end, whatever others have done.
    pub only_appends: bool,
    /// Whether its last edit was an append, of which more may be on its way.
    pub ends_in_append: bool,
    /// The session of a lock on some file, under which it was edited. It commits only while that lasts.
    pub fence: Option<LockHolder>,
    /// The file's, with this layer.
    pub size: u64,
    pub times: AttributeChange,
    /// Whether a program has named the time of modification.
    pub has_chosen_time: bool,
    /// The sum of all its writes, overwritten ones too.
    pub written_bytes: usize,
    /// How many of those have been [parked](crate::parking).
    pub parked_bytes: usize,
    /// Nothing of what lies beneath shows from here on.
    cut: Option<u64>,
    /// A size that was asked for outright.
    floor: u64,
    /// By offset. They do not overlap.
    patches: BTreeMap<u64, Patch>,
    /// The latest writes, which lie over the patches.
    tail: (u64, BytesMut),
    /// Which open file has appended each range.
    appends: Vec<(FileHandle, Range<u64>)>,
    charge: Arc<Charge>,
}

impl Layer {
    pub fn new(number: u64, author: Grip, size: u64, buffers: &Buffers) -> Self {
        Self {
            number,
            author,
            begun: Instant::now(),
            only_appends: true,
            ends_in_append: false,
            fence: None,
            has_chosen_time: false,
            size,
            times: AttributeChange::written_at(now_ns()),
            written_bytes: 0,
            parked_bytes: 0,
            cut: None,
            floor: 0,
            patches: BTreeMap::new(),
            tail: Default::default(),
            appends: Vec::new(),
            charge: Arc::new(Charge { total: buffers.0.clone(), own: AtomicUsize::new(0) }),
        }
    }

    pub fn is_full(&self) -> bool {
        self.written_bytes >= LAYER_BYTES_MAX || self.patches.len() >= PATCHES_MAX
    }

    /// Whether nothing is left of the bytes before it.
    pub fn empties(&self) -> bool {
        self.cut == Some(0)
    }

    /// For one that will never commit, and so must not keep other files' writers waiting.
    pub fn cancel_charge(&self) {
        self.charge.cancel();
    }

    pub fn write(&mut self, offset: u64, data: Bytes) {
        self.charge.add(data.len());
        (self.written_bytes, self.size) = (self.written_bytes + data.len(), self.size.max(offset + data.len() as u64));
        let (start, tail) = &self.tail;
        if offset != start + tail.len() as u64 || tail.len() + data.len() > JOINED_BYTES_MAX {
            self.close_tail();
            self.tail.0 = offset;
        }
        if self.tail.1.is_empty() && data.len() >= JOINED_BYTES_MAX / 8 {
            self.insert(offset, Patch::Data(data));
        } else {
            self.tail.1.extend_from_slice(&data);
        }
    }

    pub fn bytes_in_memory(&self) -> usize {
        self.written_bytes - self.parked_bytes
    }

    /// With their offsets.
    pub fn writes_in_memory(&mut self) -> Vec<(u64, Bytes)> {
        self.close_tail();
        let in_memory = |(&offset, patch): (&u64, &Patch)| {
            if let Patch::Data(data) = patch { Some((offset, data.clone())) } else { None }
        };
        self.patches.iter().filter_map(in_memory).collect()
    }

    /// Lets go of one of those, unless it has been overwritten since.
    pub fn park(&mut self, offset: u64, data: &Bytes, parked: Parked) {
        if let Some(patch) = self.patches.get_mut(&offset)
            && matches!(patch, Patch::Data(own) if std::ptr::eq(&**own, &**data))
        {
            (*patch, self.parked_bytes) = (Patch::Parked(parked), self.parked_bytes + data.len());
            self.charge.subtract(data.len());
        }
    }

    pub fn note_append(&mut self, file: FileHandle, range: Range<u64>) {
        match self.appends.last_mut() {
            Some((last, before)) if *last == file && before.end == range.start => before.end = range.end,
            _ => {
                self.charge.add(size_of::<(FileHandle, Range<u64>)>());
                self.appends.push((file, range));
            }
        }
    }

    pub fn appenders(&self) -> impl Iterator<Item = FileHandle> {
        self.appends.iter().map(|(file, _)| *file)
    }

    /// Returns whether it had any. The rest of a layer that only appends closes up as it commits.
    pub fn remove_appends_of(&mut self, files: &[FileHandle]) -> bool {
        self.close_tail();
        let removed = Vec::from_iter(self.appends.extract_if(.., |(file, _)| files.contains(file)));
        removed.iter().for_each(|(_, range)| self.clear(range.clone()));
        !removed.is_empty()
    }

    pub fn truncate(&mut self, size: u64) {
        self.close_tail();
        self.clear(size..u64::MAX);
        (self.cut, self.floor, self.size) = (Some(self.cut.map_or(size, |cut| cut.min(size))), size, size);
    }

    pub fn extend(&mut self, size: u64) {
        (self.floor, self.size) = (self.floor.max(size), self.size.max(size));
    }

    pub fn punch(&mut self, range: Range<u64>) {
        self.close_tail();
        let end = range.end.min(self.size);
        if range.start < end {
            // It may replace the write that gave the file its size.
            self.extend(end);
            self.insert(range.start, Patch::Zeros(end - range.start));
        }
    }

    /// Call this before [`Self::stage`].
    pub fn close_tail(&mut self) {
        let tail = std::mem::take(&mut self.tail.1).freeze();
        if !tail.is_empty() {
            self.insert(self.tail.0, Patch::Data(tail));
        }
    }

    fn insert(&mut self, offset: u64, patch: Patch) {
        self.charge.add(PATCH_BYTES);
        self.clear(offset..offset + patch.len());
        self.patches.insert(offset, patch);
    }

    fn meeting(&self, range: &Range<u64>) -> impl Iterator<Item = (&u64, &Patch)> {
        let from = range.start;
        self.patches.range(..range.end).rev().take_while(move |(start, patch)| **start + patch.len() > from)
    }

    fn clear(&mut self, range: Range<u64>) {
        for start in Vec::from_iter(self.meeting(&range).map(|(&start, _)| start)) {
            let patch = self.patches.remove(&start).expect("it was just found");
            let sides = [0..range.start, range.end..u64::MAX];
            self.patches.extend(sides.iter().filter_map(|side| patch.within(start, side)));
        }
    }

    /// What to lay over `range` of the bytes beneath, in order.
    pub fn patches_in(&self, range: &Range<u64>) -> Vec<(u64, Patch)> {
        let cut = self.cut.and_then(|cut| Patch::Zeros(u64::MAX - cut).within(cut, range));
        let own = self.meeting(range).filter_map(|(&start, patch)| patch.within(start, range));
        let (start, tail) = &self.tail;
        let (from, to) = (range.start.max(*start), range.end.min(start + tail.len() as u64));
        let tail = (from < to).then(|| Bytes::copy_from_slice(&tail[(from - start) as usize..(to - start) as usize]));
        cut.into_iter().chain(own).chain(tail.map(|tail| (from, Patch::Data(tail)))).collect()
    }

    /// Two that do the same in turn, each to half the range. `size_before` is the file's without this.
    pub fn halves(&self, size_before: u64) -> Option<[Self; 2]> {
        let ((&start, _), (&last, patch)) = self.patches.first_key_value().zip(self.patches.last_key_value())?;
        let middle = Some(start.midpoint(last + patch.len())).filter(|&middle| middle > start)?;
        let (mut first, mut second) = (self.clone(), Self { cut: None, floor: 0, ..self.clone() });
        first.clear(middle..u64::MAX);
        second.clear(0..middle);
        let written_to = first.patches.last_key_value().map_or(0, |(start, patch)| start + patch.len());
        first.size = self.cut.unwrap_or(size_before).max(self.floor).max(written_to);
        Some([first, second])
    }

    /// Sends its bytes to datanodes as one stream, so that scattered writes fill blocks as well as a sequential one.
    pub async fn stage(&self, change: &Change) -> pactfs_types::Result<Vec<Piece>> {
        let mut stager = change.stager(None);
        for patch in self.patches.values() {
            let data = if let Patch::Parked(_) = patch { on_another_thread(patch.clone()).await } else { patch.data() };
            let lost = |error| Error::unavailable(format!("cannot read back what was kept in $TMPDIR: {error}"));
            if let Some(data) = data.map_err(lost)? {
                stager.write(data).await?;
            }
        }
        Ok(stager.finish().await?.pieces)
    }

    /// The file's, if others come to see this layer at `time_ns`.
    pub fn times_if_shown_at(&self, time_ns: i64) -> AttributeChange {
        let mtime_ns = self.times.mtime_ns.filter(|_| self.has_chosen_time).or(Some(time_ns));
        AttributeChange { mtime_ns, ctime_ns: Some(time_ns), ..self.times.clone() }
    }

    /// `staged` is what [`Self::stage`] gave.
    pub fn ops(&self, path: &FsPath, mut staged: Vec<Piece>, times: AttributeChange) -> Vec<Op> {
        staged.reverse();
        let mut ops = Vec::from_iter(self.cut.map(|size| Op::Truncate { path: path.clone(), size }));
        if self.floor > self.cut.unwrap_or(0) {
            ops.push(Op::Extend { path: path.clone(), size: self.floor });
        }
        let mut patches = self.patches.iter().peekable();
        while let Some((&start, patch)) = patches.next() {
            let mut end = start + patch.len();
            if let Patch::Zeros(_) = patch {
                ops.push(Op::PunchHole { path: path.clone(), range: start..end });
                continue;
            }
            while let Some((_, next)) = patches.next_if(|(at, next)| **at == end && next.has_data()) {
                end += next.len();
            }
            let at = if self.only_appends { WriteAt::End } else { WriteAt::Offset(start) };
            ops.push(Op::Write { path: path.clone(), at, pieces: take(&mut staged, end - start) });
        }
        // Namenodes that are full still take a truncation, if it sets no other time.
        let only_cuts = matches!(ops[..], [Op::Truncate { .. }]);
        let change = AttributeChange { ctime_ns: times.ctime_ns.filter(|_| !only_cuts), ..times };
        ops.push(Op::SetAttributes { path: path.clone(), change });
        ops
    }
}

/// Takes the first `bytes` off a stream whose pieces are in reverse order.
fn take(stream: &mut Vec<Piece>, mut bytes: u64) -> Vec<Piece> {
    let mut taken = Vec::new();
    while bytes > 0 {
        let next = stream.last_mut().expect("every write's bytes were staged");
        let part = Piece { bytes: bytes.min(next.bytes.into()) as u32, ..*next };
        (next.offset, next.bytes) = (next.offset + part.bytes, next.bytes - part.bytes);
        stream.pop_if(|next| next.bytes == 0);
        bytes -= u64::from(part.bytes);
        taken.push(part);
    }
    taken
}

async fn on_another_thread(parked: Patch) -> io::Result<Option<Bytes>> {
    tokio::task::spawn_blocking(move || parked.data()).await?
}

/// Lays patches over `bytes`, which begin at `start` and cover them all. It blocks if any is parked.
pub fn lay_over(bytes: &mut [u8], start: u64, patches: &[(u64, Patch)]) -> io::Result<()> {
    for (offset, patch) in patches {
        let place = &mut bytes[(offset - start) as usize..][..patch.len() as usize];
        match patch.data()? {
            Some(data) => place.copy_from_slice(&data),
            None => place.fill(0),
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use pactfs_client::Files;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::tenants::Tenant;

    fn shown(beneath: &[u8], layer: &Layer) -> Vec<u8> {
        let mut bytes = beneath.to_vec();
        bytes.resize(layer.size as usize, 0);
        lay_over(&mut bytes, 0, &layer.patches_in(&(0..layer.size))).unwrap();
        bytes
    }

    /// As the cluster works it out from the layer's operations.
    fn committed_size(size_before: u64, layer: &Layer) -> u64 {
        let stream = Piece { block_index: 0, offset: 0, bytes: u32::MAX };
        let in_place = Layer { only_appends: false, ..layer.clone() };
        in_place.ops(&FsPath::root(), vec![stream], layer.times.clone()).into_iter().fold(size_before, |before, op| {
            match op {
                Op::Truncate { size, .. } => size,
                Op::Extend { size, .. } => before.max(size),
                Op::Write { at: WriteAt::Offset(start), pieces, .. } => before.max(start + u64::from(pieces[0].bytes)),
                _ => before,
            }
        })
    }

    #[test]
    fn a_layer_and_its_halves_show_what_the_same_edits_leave_in_a_vector() {
        let (mut random, buffers) = (SmallRng::seed_from_u64(1), Buffers::default());
        let tenant = Arc::new(Tenant {
            number: 0,
            files: Files::join("unused"),
            client: None,
            shares_pieces: false,
            headroom: None,
        });
        for _ in 0..2000 {
            let beneath = vec![255; random.random_range(0..60)];
            let author = Grip { tenant: tenant.clone(), path: FsPath::root() };
            let (mut model, mut layer) = (beneath.clone(), Layer::new(0, author, beneath.len() as u64, &buffers));
            for value in 1..10 {
                let start = if random.random() { model.len() } else { random.random_range(0..70) };
                let (end, size) = (start + random.random_range(1..20), model.len());
                match random.random_range(0..7) {
                    0 => (model.resize(start, 0), layer.truncate(start as u64)),
                    1 => (model.resize(size.max(end), 0), layer.extend(end as u64)),
                    2 => (model[start.min(size)..end.min(size)].fill(0), layer.punch(start as u64..end as u64)),
                    _ => {
                        model.resize(size.max(end), 0);
                        (model[start..end].fill(value), layer.write(start as u64, vec![value; end - start].into()))
                    }
                };
                assert_eq!(shown(&beneath, &layer), model);
            }
            layer.close_tail();
            assert_eq!(committed_size(beneath.len() as u64, &layer), layer.size);
            if let Some([first, second]) = layer.halves(beneath.len() as u64) {
                assert_eq!(committed_size(beneath.len() as u64, &first), first.size);
                assert_eq!(committed_size(first.size, &second), layer.size);
                assert_eq!(shown(&shown(&beneath, &first), &second), model);
            }
        }
        assert_eq!(buffers.bytes(), 0);
    }
}
