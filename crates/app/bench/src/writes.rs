//! CPU accounting of writes: the core-seconds for each GB stored, with all of its copies, by each way out of a task.
//!
//! Every process of the machine is counted, so it must be quiet. The bytes cannot be compressed. The figures include the
//! tasks' own `cat`, so the cost of the same programs writing one local copy is given beside them.

use std::path::Path;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tempfile::{NamedTempFile, TempDir};

use crate::folder::BenchFolder;
use crate::report::median;
use crate::space::await_reclaim;
use crate::synthetic::{noise, scaled};
use crate::testbed::{Testbed, run_job, submission};
use crate::{BenchReport, cpu};

const TASKS: usize = 4;
/// Eight of the largest blocks, so that a task's start counts for little.
const FILE_MIB: usize = 512;
const ROUNDS: usize = 3;

/// What each way is reported as, and its map.
const WAYS: [(&str, &str); 2] = [
    ("stdout_costs", "command = 'cat $PACTFS_LINE'"),
    ("mount_costs", "mount = true\ncommand = 'cat $PACTFS_LINE > $PACTFS_MOUNT$PACTFS_OUT/$PACTFS_TASK'"),
];

pub async fn run(testbed: &Testbed, seed: u64, scale: f64) -> Result<BenchReport> {
    let (admin, jobs, local) = (testbed.admin()?, testbed.jobs(None)?, NamedTempFile::with_prefix("pactfs-bench-")?);
    let (bench_folder, content) =
        (BenchFolder::Cluster(admin.files(), testbed.root.clone()), noise(seed, scaled(FILE_MIB, scale) << 20));
    let (input, gb) = (testbed.path("sources"), (TASKS * content.len()) as f64 / 1e9);
    std::fs::write(&local, &content)?;
    admin.put(&input, format!("{}\n", local.path().display()).repeat(TASKS).into()).await?;
    testbed.settle(&admin).await?;
    rustix::fs::sync();

    let (mut local_costs, mut costs) = (Vec::new(), WAYS.map(|_| Vec::new()));
    for round in 0..ROUNDS {
        local_costs.push(cpu_s_of_local_copies(local.path()).await? / gb);
        for ((way, map), costs) in WAYS.into_iter().zip(&mut costs) {
            let folder = format!("{way}-{round}");
            let output = testbed.path(&folder);
            let name = output.as_str().replace('/', "-");
            let job = submission(&format!(
                "name = 'writes{name}'\ninput = ['{input}']\nformat = 'each-line'\noutput = '{output}'\n\
                 duplicates = false\n[map]\n{map}"
            ))?;
            let before_s = cpu::machine_s()?;
            run_job(&jobs, &job).await?;
            // The last copies may follow the commit.
            testbed.settle(&admin).await?;
            costs.push((cpu::machine_s()? - before_s) / gb);
            let files = bench_folder.list(&folder).await?;
            ensure!(files.len() == TASKS, "{folder} has {} files", files.len());
            for file in files {
                ensure!(bench_folder.read(&format!("{folder}/{file}")).await? == content, "{folder}/{file} is wrong");
            }
            // Or the next round would pay for deleting it.
            admin.remove_tree(&output).await?;
            await_reclaim(&admin).await?;
        }
    }
    testbed.clean_up(&admin).await?;
    let costs = costs.map(median);
    let report = BenchReport::new("most_cpu_s_per_gb", costs.into_iter().fold(0.0, f64::max));
    let report = report.with("local_cpu_s_per_gb", median(local_costs));
    Ok(WAYS.iter().zip(costs).fold(report, |report, ((way, _), cost)| report.with(way, cost)))
}

async fn cpu_s_of_local_copies(source: &Path) -> Result<f64> {
    let (folder, before_s) = (TempDir::with_prefix("pactfs-bench-")?, cpu::machine_s()?);
    let copy = |task: usize| {
        let mut shell = tokio::process::Command::new("sh");
        shell
            .args(["-c", r#"cat "$0" > "$1" && sync "$1""#])
            .arg(source)
            .arg(folder.path().join(task.to_string()))
            .status()
    };
    ensure!(try_join_all((0..TASKS).map(copy)).await?.iter().all(|status| status.success()), "a local copy failed");
    Ok(cpu::machine_s()? - before_s)
}
