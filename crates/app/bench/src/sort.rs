//! A sort in the manner of TeraSort: records of 100 bytes with random keys of 10, through a full shuffle.

use std::time::Instant;

use anyhow::{Result, ensure};

use crate::BenchReport;
use crate::digest::{LineDigest, sorted_as_a_whole};
use crate::folder::BenchFolder;
use crate::parallel::{computing, cores, in_parallel};
use crate::synthetic::{noise, scaled};
use crate::testbed::{Testbed, run_job, submission};

const RECORDS: usize = 20_000_000;
const RECORD_BYTES: usize = 100;
const KEY_BYTES: usize = 10;
const FILES: usize = 32;
const REDUCES: usize = 32;

pub async fn run(testbed: &Testbed, incompressible: bool, seed: u64, scale: f64) -> Result<BenchReport> {
    let (admin, root, records) = (testbed.admin()?, &testbed.root, scaled(RECORDS / FILES, scale));
    let bench_folder = BenchFolder::Cluster(admin.files(), root.clone());
    let files = (0..FILES).map(|file| {
        let bench_folder = bench_folder.clone();
        async move {
            let (text, digest) =
                computing(move || make_file(records, incompressible, seed.wrapping_add(file as u64))).await?;
            bench_folder.write(&format!("input/{file}"), text).await.map(|()| digest)
        }
    });
    let expected: LineDigest = in_parallel(cores(), files).await?.into_iter().sum();
    testbed.settle(&admin).await?;

    let spec = format!(
        "name = 'sort-{seed}'\ninput = ['{root}/input']\nsplit = '16MiB'\noutput = '{root}/sorted'\n\
         [map]\ncommand = 'cat'\n[reduce]\ncommand = 'cat'\ntasks = {REDUCES}\npartition = 'range'\n"
    );
    let (submitter, start) = (testbed.jobs(None)?, Instant::now());
    run_job(&submitter, &submission(&spec)?).await?;
    let seconds = start.elapsed().as_secs_f64();

    let parts = bench_folder.summarise("sorted").await?;
    ensure!(sorted_as_a_whole(&parts), "the output is out of order");
    ensure!(parts.iter().map(|part| part.digest).sum::<LineDigest>() == expected, "the output has other records");
    testbed.clean_up(&admin).await?;
    Ok(BenchReport::new("seconds", seconds))
}

fn make_file(records: usize, incompressible: bool, seed: u64) -> (Vec<u8>, LineDigest) {
    let symbol = |random: u8| match random {
        _ if !incompressible => b'0' + random % 64,
        // These could end a key or a line.
        ..=b'\r' => !random,
        _ => random,
    };
    let mut text = noise(seed, records * RECORD_BYTES);
    let finish = |record: &mut [u8]| {
        record.iter_mut().for_each(|byte| *byte = symbol(*byte));
        (record[KEY_BYTES], record[RECORD_BYTES - 1]) = (b'\t', b'\n');
        LineDigest::of(&record[..RECORD_BYTES - 1])
    };
    let digest = text.chunks_mut(RECORD_BYTES).map(finish).sum();
    (text, digest)
}
