//! A latency probe: the three-task word count that an analyst submits again and again during a night, to see how long
//! it must wait.

use std::time::Duration;

use anyhow::{Result, ensure};
use pactfs_client::Client;
use pactfs_job_api::JobClient;
use pactfs_types::FsPath;
use tokio::time::Instant;

use crate::testbed::{Testbed, run_job, submission};

pub const SMALL_JOB_GAP: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct SmallJobs {
    root: FsPath,
    submitter: JobClient,
    reader: Client,
}

impl SmallJobs {
    /// Makes their input, and the public folder `scratch` for their output.
    pub async fn prepare(testbed: &Testbed, admin: &Client) -> Result<Self> {
        for file in ["small/a", "small/b"] {
            admin.put(&testbed.path(file), "to be or not to be\n".repeat(1000).into()).await?;
        }
        testbed.make_public(admin, "scratch").await?;
        Ok(Self { root: testbed.root.clone(), submitter: testbed.jobs(Some("analyst0"))?, reader: admin.clone() })
    }

    /// Runs one and checks it. Returns how long after `due` it was published.
    pub async fn run(&self, number: u32, due: Instant) -> Result<Duration> {
        let (root, unique) = (&self.root, self.root.name().expect("it is not the root"));
        let output = root.join(&format!("scratch/small-{number}"))?;
        let spec = format!(
            "name = '{unique}-small-{number}'\ninput = ['{root}/small']\noutput = '{output}'\n\
             [map]\ncommand = 'pactfs-bench bench-task words'\n[reduce]\ncommand = 'pactfs-bench bench-task sum'\ntasks = 1\n"
        );
        run_job(&self.submitter, &submission(&spec)?).await?;
        let wait = due.elapsed();
        let counts = self.reader.read(&output.join("part-00000")?).await?;
        ensure!(counts == "be\t4000\nnot\t2000\nor\t2000\nto\t4000\n", "a small job's output is wrong");
        Ok(wait)
    }
}
