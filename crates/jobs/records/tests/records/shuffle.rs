use std::collections::HashMap;
use std::process::{Command, Stdio};

use pactfs_records::{Error, Partition, Partitioning, RunIndex, SortBudget, Sorter, merge};
use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

fn budget(memory_bytes: usize) -> SortBudget {
    SortBudget { memory_bytes, scratch: std::env::temp_dir() }
}

fn lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split_inclusive(|&byte| byte == b'\n')
}

fn key(line: &[u8]) -> &[u8] {
    line.split(|&byte| byte == b'\t' || byte == b'\n').next().unwrap()
}

fn encoded(index: &RunIndex) -> Vec<u8> {
    postcard::to_extend(index, Vec::new()).unwrap()
}

/// What each reduce gets from these maps' outputs.
fn shuffle(maps: &[Vec<u8>], partitioning: Partitioning, memory_bytes: usize, piece_bytes: usize) -> Vec<Vec<u8>> {
    let sort = |printed: &Vec<u8>| {
        let mut sorter = Sorter::new(partitioning, budget(memory_bytes));
        printed.chunks(piece_bytes).for_each(|piece| sorter.push(piece).unwrap());
        let mut run = Vec::new();
        let index = sorter.finish(&mut run).unwrap();
        assert_eq!(index.run_bytes(), run.len() as u64);
        assert_eq!(postcard::from_bytes(&encoded(&index)), Ok(index.clone()));
        (run, index)
    };
    let runs: Vec<_> = maps.iter().map(sort).collect();
    let reduce = |partition: &Partition| {
        let located = runs.iter().map(|(run, index)| {
            let range = index.locate(partition);
            &run[range.start as usize..range.end as usize]
        });
        let trimmed_bytes: usize = located.clone().map(|lines| partition.trim(lines).len()).sum();
        for ((run, index), lines) in runs.iter().zip(located.clone()) {
            let read = |range: std::ops::Range<u64>| Ok(&run[range.start as usize..range.end as usize]);
            let exact = read(index.locate_exactly(partition, read).unwrap()).unwrap();
            assert!(exact[partition.trim(exact)] == lines[partition.trim(lines)]);
            assert!(partition.trim(exact) == (0..exact.len()) || lines.len() > 4 << 20);
        }
        let (mut input, mut from_trimmed) = (Vec::new(), Vec::new());
        let trimmed = located.clone().map(|lines| &lines[partition.trim(lines)]);
        merge(trimmed, partition, &budget(memory_bytes), &mut from_trimmed).unwrap();
        assert_eq!(merge(located, partition, &budget(memory_bytes), &mut input).unwrap(), input.len() as u64);
        assert!(from_trimmed == input && trimmed_bytes == input.len());
        input
    };
    let (Partitioning::Hash { parts } | Partitioning::Range { parts }) = partitioning;
    let samples = Vec::from_iter((0..).zip(&runs).map(|(map, (_, index))| index.sample(map, runs.len() as u32, parts)));
    let partitions = partitioning.partitions(&samples);
    partitions.iter().map(reduce).collect()
}

/// Each reduce gets what a stable sort of everything would give it, and no key goes to two.
fn check(maps: &[Vec<u8>], partitioning: Partitioning, memory_bytes: usize, piece_bytes: usize) -> Vec<Vec<u8>> {
    let parts = shuffle(maps, partitioning, memory_bytes, piece_bytes);
    let mut sorted: Vec<&[u8]> = maps.iter().flat_map(|printed| lines(printed)).collect();
    sorted.sort_by_key(|line| key(line));
    if let Partitioning::Hash { .. } = partitioning {
        let part_of: HashMap<&[u8], usize> = parts
            .iter()
            .enumerate()
            .flat_map(|(number, part)| lines(part).map(move |line| (key(line), number)))
            .collect();
        sorted.sort_by_key(|line| part_of[key(line)]);
    }
    assert!(parts.concat() == sorted.concat());
    let filled: Vec<_> = parts.iter().filter(|part| !part.is_empty()).collect();
    assert!(filled.windows(2).all(|pair| lines(pair[0]).last().map(key) != lines(pair[1]).next().map(key)));
    parts
}

/// Keys that tie for long, and end on each side of every cached length, with the bytes that padding could hide.
fn line() -> impl Strategy<Value = Vec<u8>> {
    let stem = (prop::sample::select(vec![b'k', 0xff]), prop::sample::select(vec![0, 8, 13, 18, 28, 126]));
    let tail = prop::collection::vec(prop::sample::select(vec![0, 1, b'a', 0xff]), 0..4);
    (stem, tail, "(\t[0-9\t]{0,6})?\n")
        .prop_map(|((byte, length), tail, value)| [vec![byte; length], tail, value.into_bytes()].concat())
}

proptest! {
    #[test]
    fn agrees_with_a_naive_sort(
        maps in prop::collection::vec(prop::collection::vec(line(), 0..80).prop_map(|lines| lines.concat()), 0..7),
        (parts, by_range) in (1..6u32, any::<bool>()),
        (memory_bytes, piece_bytes) in (prop::sample::select(vec![1, 900, 100_000, 1 << 20]), 1..300usize),
    ) {
        let partitioning = if by_range { Partitioning::Range { parts } } else { Partitioning::Hash { parts } };
        prop_assert_eq!(check(&maps, partitioning, memory_bytes, piece_bytes).len(), parts as usize);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    /// Long enough for the table of repeats to grow, to be given up, and to see its keys again with other values.
    #[test]
    fn agrees_with_a_naive_sort_however_common_repeats_are(
        stems in prop::collection::vec(line(), 1..20),
        key_counts in prop::collection::vec(prop::sample::select(vec![1, 30, 3000, 1 << 30]), 1..4),
        (seed, parts) in (any::<u64>(), 1..4u32),
        (memory_bytes, piece_bytes) in (prop::sample::select(vec![300_000, 64 << 20]), 50..200_000usize),
    ) {
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut printed = Vec::new();
        for keys in key_counts.into_iter().flat_map(|keys| std::iter::repeat_n(keys, 8000)) {
            let number = random.random_range(0..keys);
            let stem = &stems[(number + random.random_range(0..10) / 9) % stems.len()];
            let (key, rest) = stem.split_at(key(stem).len());
            printed.extend([key, number.to_string().as_bytes(), rest].concat());
        }
        check(&[printed], Partitioning::Hash { parts }, memory_bytes, piece_bytes);
    }

    /// Keys of two letters tie in every column, and each has many equals.
    #[test]
    fn merges_many_runs_whose_keys_part_at_any_depth(
        keys in prop::collection::vec("a{0,45}b?a{0,12}", 1..60),
        (seed, maps) in (any::<u64>(), 1..70usize),
    ) {
        let random = &mut SmallRng::seed_from_u64(seed);
        let map = |map| (0..30).flat_map(|_| format!("{}\t{map}\n", keys.choose(random).unwrap()).into_bytes()).collect();
        check(&(0..maps).map(map).collect::<Vec<_>>(), Partitioning::Range { parts: 3 }, 64 << 20, 4096);
    }
}

#[test]
fn repeats_take_no_memory_and_so_need_no_scratch() {
    let printed = "pear\t1\napple\t1\n".repeat(200_000);
    let mut sorter = Sorter::new(Partitioning::WHOLE, SortBudget { memory_bytes: 200_000, scratch: "/nowhere".into() });
    sorter.push(printed.as_bytes()).unwrap();
    assert_eq!((sorter.lines(), sorter.bytes()), (400_000, printed.len() as u64));
    let mut run = Vec::new();
    sorter.finish(&mut run).unwrap();
    assert!(run == ["apple\t1\n".repeat(200_000), "pear\t1\n".repeat(200_000)].concat().as_bytes());
}

#[test]
fn thousands_of_runs_with_a_hot_key_larger_than_memory() {
    let map = |number: usize| format!("k{}\t{number}\n{}", number * 7919 % 1000, format!("hot\t{number}\n").repeat(40));
    let maps: Vec<_> = (0..3000).map(|number| map(number).into_bytes()).collect();
    check(&maps, Partitioning::Hash { parts: 3 }, 256 << 10, 4096);
    check(&maps, Partitioning::Range { parts: 3 }, 256 << 10, 4096);
}

#[test]
fn lines_may_be_longer_than_memory() {
    let long = |end: &str| format!("{}{end}\n", "x".repeat(1 << 20));
    let printed = [long("b"), "y\n".into(), long("a\tvalue"), long("")].concat().into_bytes();
    check(&[printed.clone(), printed], Partitioning::Range { parts: 2 }, 10_000, 50_000);
}

#[test]
fn ranges_are_even_when_each_map_has_its_own_keys() {
    let map = |number: usize| (0..500 * number).flat_map(|line| format!("{number}-{line:06}\n").into_bytes()).collect();
    let parts = check(&(1..10).map(map).collect::<Vec<_>>(), Partitioning::Range { parts: 7 }, 1 << 20, 4096);
    let even_bytes = parts.concat().len() / 7;
    assert!(parts.iter().all(|part| part.len().abs_diff(even_bytes) < even_bytes / 10));
}

#[test]
fn ranges_are_even_when_so_many_maps_are_alike_that_their_samples_are_thinned() {
    let map = |number: usize| (0..200).flat_map(|line| format!("{line:03}-{number:04}\n").into_bytes()).collect();
    let parts = check(&(0..1200).map(map).collect::<Vec<_>>(), Partitioning::Range { parts: 7 }, 1 << 20, 4096);
    let even_bytes = parts.concat().len() / 7;
    assert!(parts.iter().all(|part| part.len().abs_diff(even_bytes) < even_bytes / 5));
}

#[test]
fn ranges_are_even_when_keys_share_a_long_start() {
    for (shared_bytes, maps, lines) in [(140, 1, 4000), (300, 5, 800), (4000, 4, 500), (200, 400, 1)] {
        let (top, random) = ("/cohort".repeat(600), &mut SmallRng::seed_from_u64(1));
        let mut line =
            |_| format!("{top:.shared_bytes$}/{:08}.cram\t1\n", random.random_range(0..100_000_000)).into_bytes();
        let maps = Vec::from_iter((0..maps).map(|_| (0..lines).flat_map(&mut line).collect()));
        let parts = check(&maps, Partitioning::Range { parts: 8 }, 1 << 20, 4096);
        let even_bytes = parts.concat().len() / 8;
        assert!(parts.iter().all(|part| part.len().abs_diff(even_bytes) < even_bytes / 4), "{shared_bytes}");
    }
}

/// The first map's samples differ early and so are cut short, as all were before format 8. The second's give long split points.
#[test]
fn no_line_is_missed_where_a_sample_is_shorter_than_a_split_point() {
    let line = |folder: &str, number: usize| format!("{}{number:04}\n", folder.repeat(200)).into_bytes();
    let maps =
        [[line("a", 0), line("b", 999), line("c", 0)].concat(), (0..1000).flat_map(|it| line("b", it)).collect()];
    check(&maps, Partitioning::Range { parts: 8 }, 1 << 20, 4096);
    let mut sorter = Sorter::new(Partitioning::Range { parts: 8 }, budget(1 << 20));
    sorter.push(&[line("a", 0), line("b", 999)].concat()).unwrap();
    let index = sorter.finish(&mut Vec::new()).unwrap();
    let from = format!("{}0500", "b".repeat(200)).into_bytes();
    assert_eq!(index.locate(&Partition::Range { from, until: None }), 0..410);
}

/// An index is stored with a saved run, and whoever locates that run's partitions must fetch it.
#[test]
fn an_index_is_small_beside_its_run_however_many_ranges_there_are() {
    let (mut sorter, mut random) =
        (Sorter::new(Partitioning::Range { parts: 600 }, budget(4 << 20)), SmallRng::seed_from_u64(1));
    for _ in 0..4096 {
        let (chromosome, position) = (random.random_range(1..25), random.random_range(0..100_000_000));
        sorter.push(format!("chr{chromosome:02}:{position:09}\t{:239}\n", "").as_bytes()).unwrap();
    }
    let index = sorter.finish(&mut Vec::new()).unwrap();
    assert!(encoded(&index).len() as u64 <= index.run_bytes() / 150);
}

#[test]
fn the_hash_never_changes() {
    let parts = shuffle(&[b"a\nb\nc\nd\ne\nf".to_vec()], Partitioning::Hash { parts: 3 }, 1000, 1000);
    let parts: Vec<_> = parts.iter().map(|part| str::from_utf8(part).unwrap()).collect();
    assert_eq!(parts, ["d\nf\n", "b\nc\n", "a\ne\n"]);
}

#[test]
fn a_run_that_was_cut_short_is_an_error() {
    let result = merge([&b"a\t1\nb\t"[..]], &Partition::Hash { number: 0 }, &budget(1 << 20), &mut Vec::new());
    assert!(matches!(result, Err(Error::Malformed(_))));
}

#[test]
fn a_combiner_may_print_anything_and_stop_early() {
    let combine = |command: &str| {
        let mut sorter = Sorter::new(Partitioning::WHOLE, budget(1 << 20));
        sorter.push("b\na\nb\n".repeat(100_000).as_bytes()).unwrap();
        let mut child =
            Command::new("sh").args(["-c", command]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut combined = Sorter::new(Partitioning::WHOLE, budget(1 << 20));
        sorter.combine(child.stdin.take().unwrap(), child.stdout.take().unwrap(), &mut combined).unwrap();
        assert!(child.wait().unwrap().success());
        let mut run = Vec::new();
        combined.finish(&mut run).unwrap();
        String::from_utf8(run).unwrap()
    };
    assert_eq!(combine("uniq -c | tr -d ' ' | sort -r"), "100000a\n200000b\n");
    assert_eq!(combine("head -n 1"), "a\n");
    assert_eq!(combine("cat").len(), 600_000);
}

/// The index was made for two parts, so its gaps are large.
#[test]
fn the_exact_bytes_of_a_range_are_found_with_a_few_small_reads() {
    for (line_bytes, count, read_bytes_max) in [(100, 200_000, 400 << 10), (40_000, 500, 3 << 20)] {
        let mut sorter = Sorter::new(Partitioning::Range { parts: 2 }, budget(64 << 20));
        let line = |number: u64| format!("{number:08}\t{}\n", "x".repeat(line_bytes as usize - 10));
        (0..count).for_each(|number| sorter.push(line(number).as_bytes()).unwrap());
        let mut run = Vec::new();
        let index = sorter.finish(&mut run).unwrap();
        for (first, end) in [(0, 1), (7, 7), (count / 3, count / 3 + 5), (count / 7, count - 1), (count - 1, count)] {
            let [from, until] = [first, end].map(|number| format!("{number:08}").into_bytes());
            let read_bytes = std::cell::Cell::new(0);
            let read = |range: std::ops::Range<u64>| {
                read_bytes.set(read_bytes.get() + range.end - range.start);
                Ok(&run[range.start as usize..range.end as usize])
            };
            let exact = index.locate_exactly(&Partition::Range { from, until: Some(until) }, read).unwrap();
            assert!(exact == (first * line_bytes..end * line_bytes) || (first == end && exact.is_empty()));
            assert!(read_bytes.get() <= read_bytes_max, "{read_bytes:?}");
        }
    }
}

#[test]
fn a_sample_keeps_to_its_budget_though_a_few_long_lines_hold_most_bytes() {
    let mut sorter = Sorter::new(Partitioning::Range { parts: 200 }, budget(64 << 20));
    (0..20_000).for_each(|nth| sorter.push(format!("b{nth:05}{:095}\n", 0).as_bytes()).unwrap());
    (0..60).for_each(|nth| sorter.push(format!("{nth:03000}{:027000}\n", 0).as_bytes()).unwrap());
    let index = sorter.finish(&mut Vec::new()).unwrap();
    for (maps, bytes_max) in [(1, 96 << 10), (1_000_000, 67)] {
        for map in 0..maps.min(20) {
            let bytes = index.sample(map, maps, 200).bytes();
            assert!((1..=bytes_max).contains(&bytes), "{bytes} bytes for one of {maps} maps");
        }
    }
}
