//! How many bytes the datanodes serve, by their own metrics.
//!
//! During the night nobody can say which bytes were whose. So the reference and the region queries are each tried again
//! afterwards, alone, and on a new copy of their files that no cache has seen.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use anyhow::{Context, Result};
use pactfs_client::Client;
use pactfs_types::Role;

use super::plan::{PipelinePlan, queries};
use crate::BenchReport;
use crate::folder::PIECE_BYTES;
use crate::testbed::{Testbed, run_job, submission};

const REFERENCE_READERS: usize = 32;
const PATIENCE: Duration = Duration::from_secs(10);

/// Since each datanode started. It needs a cluster on this machine.
pub fn served_bytes(testbed: &Testbed) -> Result<u64> {
    let pass = testbed.config.credentials.make_pass(Duration::from_secs(3600))?;
    let datanodes = testbed.local()?.ps().into_iter().filter(|node| node.role == Role::Datanode);
    let served = datanodes.map(|node| {
        let (mut stream, mut page) = (TcpStream::connect(&node.addr)?, String::new());
        stream.set_read_timeout(Some(PATIENCE))?;
        stream.write_all(format!("GET /metrics HTTP/1.1\r\nauthorization: Bearer {pass}\r\n\r\n").as_bytes())?;
        stream.read_to_string(&mut page)?;
        let sent =
            page.lines().find_map(|line| line.strip_prefix("pactfs_datanode_sent_bytes_total ")?.parse::<u64>().ok());
        sent.with_context(|| format!("{} does not say how many bytes it has sent", node.name))
    });
    served.sum()
}

pub async fn measure(
    report: BenchReport,
    plan: &PipelinePlan,
    testbed: &Testbed,
    admin: &Client,
) -> Result<BenchReport> {
    let probe = Probe { testbed, admin };
    let reference_bytes = probe.copy("reference/genome.mmi", "probes/genome.mmi").await?;
    let loading = "minimap2 -v 1 -t 1 -a -x sr genome.mmi /dev/null > /dev/null";
    let fetched_bytes = probe.run("reference", REFERENCE_READERS, loading).await?;

    let largest = format!("results/{}-merge/s0.bam", plan.projects[0].user);
    probe.copy(&largest, "probes/sample.bam").await?;
    probe.copy(&format!("{largest}.bai"), "probes/sample.bam.bai").await?;
    // The kernel adds to a shell's count what the processes that it has waited for have read.
    let querying = format!(
        "read _ before < /proc/$$/io; samtools view sample.bam {} > /dev/null\n\
         read _ after < /proc/$$/io; echo $((after - before))",
        queries(plan.chromosome_bases)
    );
    let served_bytes = probe.run("queries", 1, &querying).await?;
    let asked = admin.read(&testbed.path("probes/queries/part-00000")).await?;
    let asked_bytes: u64 = std::str::from_utf8(&asked)?.trim().parse()?;
    Ok(report
        .with("reference_mib", reference_bytes >> 20)
        .with("reference_readers", REFERENCE_READERS)
        .with("reference_fetched_mib", fetched_bytes >> 20)
        .with("query_asked_kib", asked_bytes >> 10)
        .with("query_served_over_asked", served_bytes as f64 / asked_bytes as f64))
}

struct Probe<'a> {
    testbed: &'a Testbed,
    admin: &'a Client,
}

impl Probe<'_> {
    /// Into new blocks. Returns the size.
    async fn copy(&self, from: &str, to: &str) -> Result<u64> {
        let (from, to) = (self.testbed.path(from), self.testbed.path(to));
        let size = self.admin.stat(&from).await?.size;
        self.admin.put(&to, Default::default()).await?;
        for offset in (0..size).step_by(PIECE_BYTES) {
            self.admin.write(&to, offset, self.admin.read_range(&from, offset, PIECE_BYTES as u64).await?).await?;
        }
        Ok(size)
    }

    /// Runs `tasks` tasks in the folder `probes`, and returns how many bytes the datanodes served meanwhile.
    async fn run(&self, name: &str, tasks: usize, script: &str) -> Result<u64> {
        let (root, folder) = (&self.testbed.root, self.testbed.path("probes"));
        for task in 0..tasks {
            self.admin.put(&folder.join(&format!("{name}-tasks/{task}"))?, Default::default()).await?;
        }
        let spec = format!(
            "name = '{}-{name}'\ninput = ['{folder}/{name}-tasks']\nformat = 'files'\noutput = '{folder}/{name}'\n\
             duplicates = false\n[map]\ndata = true\ncommand = '''set -e; cd \"$PACTFS_DATA\"{folder}\n{script}'''",
            root.name().expect("it is not the root")
        );
        self.testbed.settle(self.admin).await?;
        let before = served_bytes(self.testbed)?;
        run_job(&self.testbed.jobs(None)?, &submission(&spec)?).await?;
        Ok(served_bytes(self.testbed)?.saturating_sub(before))
    }
}
