//! Times sorting and merging on one core, beside the obvious way: `cargo run --release --example throughput`.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Instant;

use pactfs_records::{Partition, Partitioning, SortBudget, Sorter, merge};
use rand::prelude::*;

const MAPS: usize = 128;
const MAP_BYTES: usize = 1 << 20;

fn main() {
    let mut random = StdRng::seed_from_u64(1);
    compare("Zipf words", || {
        let rank = 100_000f64.powf(random.random()) as u64;
        format!("{:x}\t1\n", rank.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (48 - 4 * (rank % 8)))
    });
    compare("21-mers", || {
        (0..21).map(|_| ['A', 'C', 'G', 'T'][random.random_range(0..4)]).collect::<String>() + "\t1\n"
    });
    compare("200-byte alignments", || {
        format!(
            "chr{:02}:{:09}\t{}\n",
            random.random_range(1..23),
            random.random_range(0..250_000_000),
            "x".repeat(183)
        )
    });
}

fn compare(name: &str, mut line: impl FnMut() -> String) {
    let mut maps = vec![Vec::new(); MAPS];
    for printed in &mut maps {
        while printed.len() < MAP_BYTES {
            printed.extend_from_slice(line().as_bytes());
        }
    }
    let budget = SortBudget { memory_bytes: 64 << 20, scratch: std::env::temp_dir() };
    let sort = |printed: &Vec<u8>| {
        let (mut sorter, mut run) = (Sorter::new(Partitioning::WHOLE, budget.clone()), Vec::new());
        sorter.push(printed).unwrap();
        sorter.finish(&mut run).unwrap();
        run
    };
    println!("{name}");
    let runs: Vec<Vec<u8>> = time("sort", || maps.iter().map(sort).collect());
    assert!(
        runs == time("sort, comparing slices", || maps.iter().map(|printed| sort_slices(printed)).collect::<Vec<_>>())
    );
    let merged = time("merge", || {
        let mut merged = Vec::new();
        merge(runs.iter().map(Vec::as_slice), &Partition::Hash { number: 0 }, &budget, &mut merged).unwrap();
        merged
    });
    assert!(merged == time("merge, with a heap", || merge_with_heap(&runs)));
}

fn time<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    println!("  {what:24}{:5.0} MB/s", (MAPS * MAP_BYTES) as f64 / 1e6 / start.elapsed().as_secs_f64());
    result
}

fn keyed_lines(text: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    memchr::memchr_iter(b'\n', text).scan(0, |start, newline| {
        let line = &text[std::mem::replace(start, newline + 1)..=newline];
        Some((&line[..memchr::memchr2(b'\t', b'\n', line)?], line))
    })
}

fn sort_slices(printed: &[u8]) -> Vec<u8> {
    let mut lines: Vec<_> = keyed_lines(printed).collect();
    lines.sort_by_key(|&(key, _)| key);
    lines.iter().map(|&(_, line)| line).collect::<Vec<_>>().concat()
}

fn merge_with_heap(runs: &[Vec<u8>]) -> Vec<u8> {
    let mut runs: Vec<_> = runs.iter().map(|run| keyed_lines(run)).collect();
    let count = runs.len();
    let mut next = |run: usize| runs[run].next().map(|(key, line)| Reverse((key, run, line)));
    let mut heap: BinaryHeap<_> = (0..count).filter_map(&mut next).collect();
    let mut merged = Vec::new();
    while let Some(Reverse((_, run, line))) = heap.pop() {
        merged.extend_from_slice(line);
        heap.extend(next(run));
    }
    merged
}
