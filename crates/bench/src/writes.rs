//! What writing costs a task: the core-seconds for each GB stored, with all of its copies, by each way out.
//!
//! Every process of the machine is counted, so it must be quiet. The bytes cannot be compressed.

use anyhow::{Result, ensure};
use tempfile::NamedTempFile;

use crate::place::Place;
use crate::report::median;
use crate::testbed::{Testbed, run_job, submission};
use crate::{Report, cpu, noise, scaled};

const TASKS: usize = 8;
const FILE_MIB: usize = 128;
const ROUNDS: usize = 3;

/// What each way is reported as, and its map.
const WAYS: [(&str, &str); 2] = [
    ("stdout_costs", "command = 'cat $PACTFS_LINE'"),
    ("mount_costs", "mount = true\ncommand = 'cat $PACTFS_LINE > $PACTFS_MOUNT$PACTFS_OUT/$PACTFS_TASK'"),
];

pub async fn run(testbed: &Testbed, seed: u64, scale: f64) -> Result<Report> {
    let (admin, jobs, local) = (testbed.admin()?, testbed.jobs(None)?, NamedTempFile::with_prefix("pactfs-bench-")?);
    let (place, content) =
        (Place::Cluster(admin.files(), testbed.root.clone()), noise(seed, scaled(FILE_MIB, scale) << 20));
    let (input, gb) = (testbed.path("sources"), (TASKS * content.len()) as f64 / 1e9);
    std::fs::write(&local, &content)?;
    admin.put(&input, format!("{}\n", local.path().display()).repeat(TASKS).into()).await?;
    testbed.settle(&admin).await?;

    let mut costs = WAYS.map(|_| Vec::new());
    for round in 0..ROUNDS {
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
            let files = place.list(&folder).await?;
            ensure!(files.len() == TASKS, "{folder} has {} files", files.len());
            for file in files {
                ensure!(place.read(&format!("{folder}/{file}")).await? == content, "{folder}/{file} is wrong");
            }
        }
    }
    testbed.clean_up(&admin).await?;
    let costs = costs.map(median);
    let report = Report::new("most_cpu_s_per_gb", costs.into_iter().fold(0.0, f64::max));
    Ok(WAYS.iter().zip(costs).fold(report, |report, ((way, _), cost)| report.with(way, cost)))
}
