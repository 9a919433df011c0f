//! A stepped load test: each step has four times the callers of the last, and the second keeps a cluster busy.
//!
//! That one is run again at the end, to show whether the cluster recovers. The main figure is the worst rate after
//! it, as a share of its own. A growing namespace or a tiring disk counts against that figure too.
//!
//! Other users look at files all the while, and the nodes are watched for suspicions. On a cluster of its own it ends
//! with one more step of the most callers, in the middle of which it kills the coordinator.

mod probes;

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::{Args, ValueEnum};
use pactfs_client::Client;
use pactfs_types::op::Detail;
use pactfs_types::{ErrorKind, FsPath, Role};

use self::probes::{LISTED_FILES, Probes};
use crate::BenchReport;
use crate::parallel::{cores, in_parallel};
use crate::report::Latencies;
use crate::synthetic::{noise, scaled};
use crate::testbed::{Testbed, peak_memory_mib};

const STEPS: [usize; 5] = [1, 4, 16, 64, 4];
/// For how long the cluster may still be slow once the excess has ended.
const RECOVERY_TIME: Duration = Duration::from_secs(5);
const CALLERS_PER_CLIENT: usize = 32;
const BLOCK_BYTES: usize = 1 << 20;

#[derive(Args, Debug)]
pub(crate) struct OverloadArgs {
    work: OverloadWork,
    /// For how long the callers of each step begin new calls
    #[arg(long, value_name = "SECONDS", default_value_t = 5)]
    step_time: u64,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum OverloadWork {
    /// From 1,024 to 65,536 callers create empty files
    Meta,
    /// From 256 to 16,384 callers each list a folder of 100 files
    Lists,
    /// From 64 to 4,096 callers each replace a file of 1 MiB, again and again
    Blocks,
}

pub(crate) async fn run(testbed: &Testbed, options: OverloadArgs, seed: u64, scale: f64) -> Result<BenchReport> {
    let fewest_callers = match options.work {
        OverloadWork::Meta => scaled(1024, scale),
        OverloadWork::Lists => scaled(256, scale),
        OverloadWork::Blocks => scaled(64, scale),
    };
    let (admin, noise) = (testbed.admin()?, Bytes::from(noise(seed, 2 * BLOCK_BYTES)));
    let listed = testbed.make_public(&admin, "listed").await?;
    let notes = testbed.make_public(&admin, "notes").await?;
    for file in 0..LISTED_FILES {
        admin.put(&listed.join(&file.to_string())?, noise.slice(..probes::FILE_BYTES)).await?;
    }
    let step_of = |name: &str, factor: usize, not_before| LoadLevel {
        work: options.work,
        folder: testbed.path(name),
        listed: listed.clone(),
        callers: fewest_callers * factor,
        time: Duration::from_secs(options.step_time),
        not_before,
        noise: noise.clone(),
        waits: Latencies::default(),
    };
    let (probes, mut steps) = (Probes::start(testbed, &listed, &notes)?, Vec::<Figures>::new());
    for (number, factor) in STEPS.into_iter().enumerate() {
        let excess_ended = steps.last().filter(|_| number == STEPS.len() - 1).map(|step| step.ended);
        let step =
            step_of(&number.to_string(), factor, excess_ended.map_or_else(Instant::now, |it| it + RECOVERY_TIME));
        let (figures, ()) = step.run(testbed, &probes, async { Ok(()) }).await?;
        let (namenode_mib, datanode_mib) = (peak_mib(testbed, Role::Namenode)?, peak_mib(testbed, Role::Datanode)?);
        eprintln!(
            "{:6} callers: {:6.0} calls a second, p99 {:5.2} s, {} given up; analysts' p99 {:3.0} ms; \
             peak memory so far: a namenode {namenode_mib} MiB, a datanode {datanode_mib} MiB",
            step.callers,
            figures.rate,
            step.waits.p99_s(),
            figures.given_up,
            figures.analyst_p99_ms,
        );
        steps.push(figures);
    }

    let rates = Vec::from_iter(steps.iter().map(|step| step.rate));
    let (worst, best) =
        (rates[2..].iter().copied().fold(f64::INFINITY, f64::min), rates.iter().copied().fold(0.0, f64::max));
    let sightings = probes.sightings();
    let mut report = BenchReport::new("share_kept", worst / rates[1])
        .with("calls_per_s", Vec::from_iter(rates.iter().map(|rate| rate.round() as u64)))
        .with("share_of_best", rates[3] / best)
        .with("share_after_5_s", rates[4] / rates[1])
        .with("analyst_p99_ms", Vec::from_iter(steps.iter().map(|step| step.analyst_p99_ms.round() as u64)))
        .with("nodes_suspected", sightings.suspected)
        .with("bad_statuses", sightings.bad_statuses)
        .with("given_up", steps.iter().map(|step| step.given_up).sum::<usize>())
        .with("namenode_peak_mib", peak_mib(testbed, Role::Namenode)?)
        .with("datanode_peak_mib", peak_mib(testbed, Role::Datanode)?);
    if testbed.is_own() {
        let step = step_of("failover", STEPS[3], Instant::now());
        let (_, stall) = step.run(testbed, &probes, probes.time_failover(testbed, step.time / 2)).await?;
        report = report.with("failover_s", stall.as_secs_f64());
    }
    probes.stop()?;
    testbed.clean_up(&admin).await?;
    Ok(report)
}

/// The highest peak of memory among the nodes of `role`, or 0 if they are on other machines.
fn peak_mib(testbed: &Testbed, role: Role) -> Result<u64> {
    let nodes = testbed.local().map(|cluster| cluster.ps()).unwrap_or_default();
    nodes.iter().filter(|node| node.role == role).try_fold(0, |most, node| match node.pid {
        Some(pid) => Ok(peak_memory_mib(pid)?.max(most)),
        None => anyhow::bail!("{} has stopped; see {}", node.name, node.log.display()),
    })
}

#[derive(Clone)]
struct LoadLevel {
    work: OverloadWork,
    folder: FsPath,
    listed: FsPath,
    callers: usize,
    time: Duration,
    not_before: Instant,
    /// Each write is another window on this.
    noise: Bytes,
    waits: Latencies,
}

struct Figures {
    /// Confirmed calls a second, counted until the last caller has its answer.
    rate: f64,
    given_up: usize,
    analyst_p99_ms: f64,
    ended: Instant,
}

/// A caller stops at the first call that it gives up on, which may have taken effect or not.
#[derive(Clone, Copy, Default)]
struct CallTally {
    confirmed: usize,
    gave_up: bool,
}

impl LoadLevel {
    /// `meanwhile` begins with the calls.
    async fn run<T>(
        &self,
        testbed: &Testbed,
        probes: &Probes,
        meanwhile: impl Future<Output = Result<T>>,
    ) -> Result<(Figures, T)> {
        let connect = |number| {
            let (client, folder) = (testbed.user(&format!("caller{number}")), self.folder.join(&format!("{number}")));
            async move {
                let client = client?;
                client.mkdir(&folder?).await?;
                Ok(client)
            }
        };
        let admin = testbed.admin()?;
        testbed.make_public(&admin, self.folder.name().expect("it is not the root")).await?;
        let clients = in_parallel(cores(), (0..self.callers.div_ceil(CALLERS_PER_CLIENT)).map(connect)).await?;
        let client_of = |caller: usize| clients[caller / CALLERS_PER_CLIENT].clone();

        tokio::time::sleep_until(self.not_before.into()).await;
        let (start, analysts_waits) = (Instant::now(), probes.time_analysts());
        let calling = (0..self.callers).map(|caller| self.clone().keep_calling(client_of(caller), caller, start));
        let (tallies, beside) = tokio::try_join!(in_parallel(self.callers, calling), meanwhile)?;
        let ended = Instant::now();
        probes.time_analysts();
        let rate = tallies.iter().map(|tally| tally.confirmed).sum::<usize>() as f64 / (ended - start).as_secs_f64();

        let checks = clients.iter().zip(tallies.chunks(CALLERS_PER_CLIENT)).enumerate();
        let check = |(number, (client, tallies)): (usize, (&Client, &[CallTally]))| {
            self.clone().check(client.clone(), number * CALLERS_PER_CLIENT, tallies.to_vec())
        };
        in_parallel(cores(), checks.map(check)).await?;
        admin.close().await;
        let given_up = tallies.iter().filter(|tally| tally.gave_up).count();
        Ok((Figures { rate, given_up, analyst_p99_ms: analysts_waits.p99_s() * 1e3, ended }, beside))
    }

    async fn keep_calling(self, client: Client, caller: usize, start: Instant) -> Result<CallTally> {
        let (folder, mut tally) = (self.folder_of(caller)?, CallTally::default());
        while tally.confirmed == 0 || start.elapsed() < self.time {
            let (call, called) = (tally.confirmed, Instant::now());
            let answer = match self.work {
                OverloadWork::Meta => client.create(&folder.join(&format!("{caller}-{call}"))?).await,
                OverloadWork::Lists => match client.list(&self.listed, Detail::Stats).await {
                    Ok(entries) if entries.len() != LISTED_FILES => anyhow::bail!("{} was listed wrongly", self.listed),
                    listed => listed.map(drop),
                },
                OverloadWork::Blocks => {
                    client.put(&folder.join(&format!("{caller}"))?, self.content(caller, call)).await
                }
            };
            self.waits.record(called.elapsed());
            match answer {
                Ok(()) => tally.confirmed += 1,
                Err(error) if matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Unknown) => {
                    return Ok(CallTally { gave_up: true, ..tally });
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(tally)
    }

    /// Checks what the callers of one client were told, from the caller `first` on, and closes that client.
    async fn check(self, client: Client, first: usize, tallies: Vec<CallTally>) -> Result<()> {
        let folder = self.folder_of(first)?;
        let entries = client.list(&folder, Detail::Names).await?;
        let is_listed = |name: String| entries.binary_search_by(|entry| entry.name.cmp(&name)).is_ok();
        for (CallTally { confirmed, gave_up }, caller) in tallies.into_iter().zip(first..) {
            let right = match self.work {
                OverloadWork::Meta => (0..confirmed).all(|call| is_listed(format!("{caller}-{call}"))),
                OverloadWork::Lists => true,
                OverloadWork::Blocks if confirmed == 0 => true,
                OverloadWork::Blocks => {
                    let found = client.read(&folder.join(&format!("{caller}"))?).await?;
                    (confirmed - 1..confirmed + usize::from(gave_up)).any(|call| found == self.content(caller, call))
                }
            };
            ensure!(right, "{folder} lacks what caller {caller} was told had been saved");
        }
        client.close().await;
        Ok(())
    }

    fn folder_of(&self, caller: usize) -> Result<FsPath> {
        Ok(self.folder.join(&format!("{}", caller / CALLERS_PER_CLIENT))?)
    }

    fn content(&self, caller: usize, call: usize) -> Bytes {
        self.noise.slice((caller * 251 + call) % BLOCK_BYTES..).slice(..BLOCK_BYTES)
    }
}
