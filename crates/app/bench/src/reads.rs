//! CPU accounting of reads: the core-seconds for each GB that each way into a task adds to a read of a local file.
//!
//! Every process of the machine is counted, so it must be quiet. The bytes cannot be compressed. Each round reads files that
//! no worker has seen, from datanodes that have them in memory, as the local files are.

use std::process::Stdio;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tempfile::TempDir;

use crate::report::median;
use crate::synthetic::{noise, scaled};
use crate::testbed::{Testbed, run_job, submission};
use crate::{BenchReport, cpu};

const FILES: usize = 8;
const FILE_MIB: usize = 256;
const ROUNDS: usize = 5;

/// What each way is reported as, its job's format, and its map.
const WAYS: [(&str, &str, &str); 4] = [
    ("lines_adds", "lines", "command = 'cksum'"),
    ("bytes_adds", "bytes", "command = 'cksum'"),
    ("data_adds", "files", "data = true\ncommand = 'cksum < $PACTFS_DATA$PACTFS_INPUT'"),
    ("mount_adds", "files", "mount = true\ncommand = 'cksum < $PACTFS_MOUNT$PACTFS_INPUT'"),
];

pub async fn run(testbed: &Testbed, seed: u64, scale: f64) -> Result<BenchReport> {
    let (admin, local, file_bytes) =
        (testbed.admin()?, TempDir::with_prefix("pactfs-bench-")?, scaled(FILE_MIB, scale) << 20);
    let (original, gb) = (testbed.path("original"), (FILES * file_bytes) as f64 / 1e9);
    for file in 0..FILES {
        let text = noisy_text(seed.wrapping_add(file as u64), file_bytes);
        std::fs::write(local.path().join(file.to_string()), &text)?;
        admin.put(&original.join(&file.to_string())?, text.into()).await?;
    }
    testbed.settle(&admin).await?;
    rustix::fs::sync();

    let sum_local = async |file: usize| {
        let input = std::fs::File::open(local.path().join(file.to_string()))?;
        anyhow::Ok(tokio::process::Command::new("cksum").stdin(input).stderr(Stdio::inherit()).output().await?.stdout)
    };
    let (mut local_costs, mut costs) = (Vec::new(), WAYS.map(|_| Vec::new()));
    for round in 0..ROUNDS {
        let before_s = cpu::machine_s()?;
        let sums = try_join_all((0..FILES).map(sum_local)).await?;
        local_costs.push((cpu::machine_s()? - before_s) / gb);
        for ((way, format, map), costs) in WAYS.into_iter().zip(&mut costs) {
            let (input, output) =
                (testbed.path(&format!("{way}-{round}")), testbed.path(&format!("sums/{way}-{round}")));
            admin.copy(&original, &input, true).await?;
            let name = input.as_str().replace('/', "-");
            let job = submission(&format!(
                "name = 'reads{name}'\ninput = ['{input}']\nformat = '{format}'\nsplit = {file_bytes}\noutput = '{output}'\n\
                 duplicates = false\n[map]\n{map}"
            ))?;
            let (jobs, before_s) = (testbed.jobs(None)?, cpu::machine_s()?);
            run_job(&jobs, &job).await?;
            costs.push((cpu::machine_s()? - before_s) / gb);
            for (file, sum) in sums.iter().enumerate() {
                ensure!(
                    admin.read(&output.join(&format!("part-{file:05}"))?).await? == sum,
                    "file {file} reads wrong by {way}"
                );
            }
        }
    }
    testbed.clean_up(&admin).await?;
    let local_cost = median(local_costs);
    let added = costs.map(|costs| median(costs) - local_cost);
    let report = BenchReport::new("most_added_cpu_s_per_gb", added.into_iter().fold(0.0, f64::max));
    let report = report.with("local_cpu_s_per_gb", local_cost);
    Ok(WAYS.iter().zip(added).fold(report, |report, ((way, ..), added)| report.with(way, added)))
}

/// Noise that passes for lines: it has no NUL, does not begin as gzip does, and ends with a newline.
fn noisy_text(seed: u64, bytes: usize) -> Vec<u8> {
    let mut text = noise(seed, bytes);
    text.iter_mut().for_each(|byte| *byte = (*byte).max(1));
    (text[0], text[bytes - 1]) = (b'\n', b'\n');
    text
}
