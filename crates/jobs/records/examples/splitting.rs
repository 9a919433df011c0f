//! Times splitting and checking a file on one core: `cargo run --release --example splitting FILE`.

use std::io;
use std::time::Instant;

use pactfs_records::{HEAD_BYTES, RecordFormat, plan_splits};

fn main() {
    let file = std::fs::read(std::env::args().nth(1).expect("a file of interleaved FASTQ")).unwrap();
    for format in [RecordFormat::Lines, RecordFormat::Fastq, RecordFormat::FastqInterleaved] {
        for (how, split_bytes) in [("split", 16 << 20), ("whole", u64::MAX)] {
            let start = Instant::now();
            let splits = plan_splits(format, file.len() as u64, split_bytes, &file[..file.len().min(HEAD_BYTES)]);
            let copied = splits.map(|split| split.copy_records(format, &mut &file[..], &mut io::sink()).unwrap());
            let megabytes = copied.sum::<u64>() as f64 / 1e6;
            println!("{format:?}, {how}: {:.0} MB/s", megabytes / start.elapsed().as_secs_f64());
        }
    }
}
