//! One large sort: records of 100 bytes with random keys of 10, through a full shuffle.

use std::time::Instant;

use anyhow::{Result, ensure};

use crate::digest::{Digest, sorted_as_a_whole};
use crate::parallel::{computing, cores, in_parallel};
use crate::place::Place;
use crate::testbed::{Testbed, run_job, submission};
use crate::{Report, noise, scaled};

const RECORDS: usize = 20_000_000;
const RECORD_BYTES: usize = 100;
const KEY_BYTES: usize = 10;
const FILES: usize = 32;
const REDUCES: usize = 32;

pub async fn run(testbed: &Testbed, seed: u64, scale: f64) -> Result<Report> {
    let (admin, root, records) = (testbed.admin()?, &testbed.root, scaled(RECORDS / FILES, scale));
    let place = Place::Cluster(admin.files(), root.clone());
    let files = (0..FILES).map(|file| {
        let place = place.clone();
        async move {
            let (text, digest) = computing(move || make_file(records, seed.wrapping_add(file as u64))).await?;
            place.write(&format!("input/{file}"), text).await.map(|()| digest)
        }
    });
    let expected: Digest = in_parallel(cores(), files).await?.into_iter().sum();
    testbed.settle(&admin).await?;

    let spec = format!(
        "name = 'sort-{seed}'\ninput = ['{root}/input']\nsplit = '16MiB'\noutput = '{root}/sorted'\n\
         [map]\ncommand = 'cat'\n[reduce]\ncommand = 'cat'\ntasks = {REDUCES}\npartition = 'range'\n"
    );
    let (submitter, start) = (testbed.jobs(None)?, Instant::now());
    run_job(&submitter, &submission(&spec)?).await?;
    let seconds = start.elapsed().as_secs_f64();

    let parts = place.summarise("sorted").await?;
    ensure!(sorted_as_a_whole(&parts), "the output is out of order");
    ensure!(parts.iter().map(|part| part.digest).sum::<Digest>() == expected, "the output has other records");
    testbed.clean_up(&admin).await?;
    Ok(Report::new("seconds", seconds))
}

fn make_file(records: usize, seed: u64) -> (Vec<u8>, Digest) {
    let mut text = noise(seed, records * RECORD_BYTES);
    let finish = |record: &mut [u8]| {
        record.iter_mut().for_each(|byte| *byte = b'0' + *byte % 64);
        (record[KEY_BYTES], record[RECORD_BYTES - 1]) = (b'\t', b'\n');
        Digest::of(&record[..RECORD_BYTES - 1])
    };
    let digest = text.chunks_mut(RECORD_BYTES).map(finish).sum();
    (text, digest)
}
