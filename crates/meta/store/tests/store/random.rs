//! Random batches against the model, with flushes, crashes, full disks and checkpoints at random moments.

use std::io::ErrorKind;
use std::ops::{Bound, RangeBounds};

use pactfs_store::{Checkpoint, Digest, Store};
use pactfs_types::Position;
use pactfs_types::batch::RowKey;
use pactfs_types::batch::{Batch, Mutation};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::disk::FaultyDisk;
use crate::model::Model;
use crate::{BTREE, IMAGE, Open, PACKED, copy};

/// Keys that are prefixes of each other, and full of the bytes that escaping treats specially.
const PUT_KEYS: [&[u8]; 8] = [b"", b"\0", b"\0\0", b"\0\xff", b"a", b"a\0", b"a\0\x01", b"\xff\xff"];
const SET_KEYS: [&[u8]; 3] = [b"\0\x01", b"a\x01", b"\xff"];

#[derive(Clone, Debug)]
enum Step {
    /// Each `Forget` names how many batches ago its version was written.
    Apply(Vec<Mutation>),
    Flush,
    FlushOntoFullDisk {
        writes_left: usize,
    },
    Pack {
        bytes: usize,
        writes_left: Option<usize>,
    },
    FlushCheckpoints,
    Crash,
    Checkpoint,
    ImportCheckpoint {
        page_bytes: usize,
    },
    Scan {
        range: (Bound<RowKey>, Bound<RowKey>),
        at: Index,
        limit: usize,
    },
    Superseded {
        after: Option<(Index, RowKey)>,
        until: Index,
        limit: usize,
    },
}

fn key(keys: &[&'static [u8]]) -> impl Strategy<Value = RowKey> + Clone + use<> {
    select(keys.to_vec()).prop_map(RowKey::from_slice)
}

fn steps(put_keys: &[&'static [u8]], set_keys: &[&'static [u8]]) -> impl Strategy<Value = Vec<Step>> + use<> {
    let value = || proptest::option::weighted(0.7, vec(any::<u8>(), 0..3).prop_map(Into::into));
    let any_key = key(&[put_keys, set_keys].concat());
    let mutation = prop_oneof![
        3 => (key(put_keys), value()).prop_map(|(key, value)| Mutation::Put { key, value }),
        1 => (key(set_keys), value()).prop_map(|(key, value)| Mutation::Set { key, value }),
        5 => (any_key.clone(), 0..8u64).prop_map(|(key, age)| Mutation::Forget { key, from: Position(age) }),
    ];
    let bound = || {
        prop_oneof![
            Just(Bound::Unbounded),
            any_key.clone().prop_map(Bound::Included),
            any_key.clone().prop_map(Bound::Excluded)
        ]
    };
    let after = proptest::option::of((any::<Index>(), any_key.clone()));
    let step = prop_oneof![
        16 => vec(mutation, 0..12).prop_map(Step::Apply),
        3 => Just(Step::Flush),
        1 => (0..12usize).prop_map(|writes_left| Step::FlushOntoFullDisk { writes_left }),
        2 => (0..60usize, proptest::option::of(0..20usize)).prop_map(|(bytes, writes_left)| Step::Pack { bytes, writes_left }),
        1 => Just(Step::FlushCheckpoints),
        1 => Just(Step::Crash),
        3 => Just(Step::Checkpoint),
        1 => (0..200usize).prop_map(|page_bytes| Step::ImportCheckpoint { page_bytes }),
        4 => ((bound(), bound()), any::<Index>(), 0..8usize).prop_map(|(range, at, limit)| Step::Scan { range, at, limit }),
        4 => (after, any::<Index>(), 0..8usize).prop_map(|(after, until, limit)| Step::Superseded { after, until, limit }),
    ];
    vec(step, 0..60)
}

struct Run {
    open: Open,
    disk: FaultyDisk,
    store: Store,
    batches: Vec<Batch>,
    checkpoint: Option<(Checkpoint, Vec<Batch>)>,
}

impl Run {
    fn new(open: Open) -> Self {
        let disk = FaultyDisk::default();
        Self { open, store: open(disk.shared()).unwrap(), disk, batches: Vec::new(), checkpoint: None }
    }

    fn position(&self, index: Index) -> Position {
        Position(index.index(self.batches.len() + 2) as u64)
    }

    /// Makes a change, or a read of what is specified only if no key mixes `Put` and `Set`.
    fn step(&mut self, step: Step, is_mixed: bool) {
        match step {
            Step::Apply(mut mutations) => {
                let position = self.store.applied().next();
                for mutation in &mut mutations {
                    if let Mutation::Forget { from, .. } = mutation {
                        from.0 = position.0.saturating_sub(from.0);
                    }
                }
                self.batches.push(Batch { mutations });
                self.store.apply(position, self.batches.last().unwrap());
            }
            Step::Flush => assert_eq!(self.store.flush().unwrap(), self.store.applied()),
            Step::FlushOntoFullDisk { writes_left } => {
                self.disk.fill_after(Some(writes_left));
                assert_eq!(self.store.flush().is_ok(), self.store.unflushed_bytes() == 0);
                self.disk.fill_after(None);
            }
            Step::Pack { bytes, writes_left } => {
                self.disk.fill_after(writes_left);
                let refusal = self.store.pack(bytes).err().map(|error| error.kind());
                assert!(matches!(refusal, None | Some(ErrorKind::StorageFull | ErrorKind::Unsupported)), "{refusal:?}");
                self.disk.fill_after(None);
            }
            Step::FlushCheckpoints => self.store.flush_checkpoints().unwrap(),
            Step::Crash => {
                let flushed = self.store.flushed();
                self.disk = self.disk.wreck();
                self.store = (self.open)(self.disk.shared()).unwrap();
                assert!(self.store.applied() >= flushed && !self.store.was_damaged());
                self.batches.truncate(self.store.applied().0 as usize);
            }
            Step::Checkpoint => self.checkpoint = Some((self.store.checkpoint(), self.batches.clone())),
            Step::ImportCheckpoint { page_bytes } => {
                if let Some((checkpoint, batches)) = &self.checkpoint {
                    copy(checkpoint, &self.store, page_bytes).unwrap();
                    assert_eq!(checkpoint.digest(), digest_without_flushing(batches));
                    self.batches = batches.clone();
                }
            }
            Step::Scan { range, at, limit } => {
                let at = if is_mixed { Position::NEWEST } else { self.position(at) };
                let rows: Vec<_> =
                    Model::after(&self.batches).rows(at).into_iter().filter(|(key, _)| range.contains(key)).collect();
                assert_eq!(self.store.scan(range, at, limit), Vec::from_iter(rows.into_iter().take(limit)));
            }
            Step::Superseded { after, until, limit } => {
                let (after, until) =
                    (after.as_ref().map(|(at, key)| (self.position(*at), &key[..])), self.position(until));
                let model = Model::after(&self.batches);
                let expected =
                    model.superseded().filter(|old| Some((old.until, &old.key[..])) > after && old.until <= until);
                assert_eq!(self.store.superseded(after, until, limit), Vec::from_iter(expected.take(limit).cloned()));
            }
        }
    }

    fn check_everything(&self, is_mixed: bool) {
        let model = Model::after(&self.batches);
        assert_eq!(self.store.applied().0, self.batches.len() as u64);
        assert_eq!(
            self.store.superseded(None, Position::NEWEST, usize::MAX),
            Vec::from_iter(model.superseded().cloned())
        );
        for at in (0..=self.store.applied().0).filter(|_| !is_mixed).map(Position).chain([Position::NEWEST]) {
            let rows = model.rows(at);
            for key in PUT_KEYS.iter().chain(&SET_KEYS) {
                assert_eq!(self.store.get(key, at).as_ref(), rows.get(*key), "{key:?} at {at}");
            }
            assert_eq!(self.store.scan::<RowKey>(.., at, usize::MAX), Vec::from_iter(rows));
        }
    }
}

fn digest_without_flushing(batches: &[Batch]) -> Digest {
    let store = Store::in_memory();
    batches.iter().for_each(|batch| store.apply(store.applied().next(), batch));
    store.checkpoint().digest()
}

fn check(open: Open, steps: Vec<Step>, is_mixed: bool) {
    let mut run = Run::new(open);
    for step in steps {
        run.step(step, is_mixed);
        run.check_everything(is_mixed);
    }
    assert_eq!(run.store.checkpoint().digest(), digest_without_flushing(&run.batches));
    if let Some((checkpoint, batches)) = &run.checkpoint {
        assert_eq!(checkpoint.digest(), digest_without_flushing(batches));
    }
}

/// Large flushes use threads, and take short cuts through runs of new keys.
#[test]
fn large_flushes_of_runs_and_of_scattered_rows_behave_like_the_model() {
    // Plain, packed, and on the way from one to the other.
    [None, Some(usize::MAX), Some(150_000)].into_iter().for_each(check_large_flushes);
}

fn check_large_flushes(pack_bytes: Option<usize>) {
    let (mut run, mut rng) = (Run::new(BTREE), SmallRng::seed_from_u64(0));
    for _ in 0..6 {
        let mut mutations = Vec::new();
        while mutations.len() < 12_000 {
            let (kind, first) = (rng.random_range(0..4u8), rng.random_range(0..20_000u32));
            let (rows, stride) = (1 << rng.random_range(0..8), rng.random_range(1..4));
            let removes = rng.random_range(0.0..1.0f64).powi(4);
            for row in (first..).step_by(stride).take(rows) {
                let key = RowKey::from([&[kind][..], &row.to_be_bytes()].concat());
                let value = (!rng.random_bool(removes)).then(|| vec![rng.random(); 20].into());
                mutations.push(if kind == 0 { Mutation::Set { key, value } } else { Mutation::Put { key, value } });
            }
        }
        run.step(Step::Apply(mutations), false);
        run.step(Step::Flush, false);
        if let Some(bytes) = pack_bytes {
            run.store.pack(bytes).unwrap();
        }
    }
    run.step(Step::Crash, false);
    run.check_everything(false);
}

proptest! {
    #[test]
    fn the_image_engine_behaves_like_the_model(steps in steps(&PUT_KEYS, &SET_KEYS)) {
        check(IMAGE, steps, false);
    }

    #[test]
    fn the_btree_engine_behaves_like_the_model(steps in steps(&PUT_KEYS, &SET_KEYS)) {
        check(BTREE, steps, false);
    }

    #[test]
    fn packs_behave_like_the_model(steps in steps(&PUT_KEYS, &SET_KEYS)) {
        check(PACKED, steps, false);
    }

    #[test]
    fn replicas_agree_even_if_a_key_mixes_put_and_set(steps in steps(&SET_KEYS, &SET_KEYS)) {
        check(IMAGE, steps, true);
    }
}
