//! The main job: 40 jobs of 8 users, submitted together, while analysts work and, if it is troubled, nodes fail.

mod background_load;
mod bare;
mod check;
mod costs;
mod data;
mod data_tasks;
mod plan;
mod programs;
mod sick;
mod tree;

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use clap::Args;
use futures::future::{OptionFuture, try_join_all};
use pactfs_job_api::{AttemptReport, Interruption, JobStatus};

use self::background_load::BackgroundLoad;
use self::costs::Reading;
use self::data_tasks::DataTaskRunner;
use self::plan::{JobKind, NightPlan, USERS};
pub use self::programs::Program;
use self::sick::{Illness, Patient};
use self::tree::{LargeTree, TreeAction};
use crate::BenchReport;
use crate::faults::{self, Progress};
use crate::folder::BenchFolder;
use crate::parallel::computing;
use crate::report::write_timeline;
use crate::space::await_reclaim;
use crate::testbed::{Testbed, await_start, run_job, submission};

#[derive(Args, Debug)]
pub(crate) struct NightArgs {
    // Shows what faults cost: 11.1 s against 10.1 at f6d2868. Off, since it kills nodes and the quiet night is the
    // baseline. Turn it on for the main figure. See journal/the-night.md and journal/runs/performance.md.
    /// Attempts fail and sleep, and nodes are paused and killed; on other machines by you, at the marks printed
    #[arg(long)]
    troubled: bool,
    // Shows what a slow node costs, which was not measured. Off, since it stops nodes. Turn it on after a change to how
    // sick nodes are found. See journal/sick-datanodes.md.
    /// Throughout the night these nodes are ten times slower, by being stopped for nine tenths of the time
    #[arg(long, value_name = "NODES", value_delimiter = ',', num_args = 0..=1, conflicts_with_all = ["bare", "troubled"])]
    #[arg(default_missing_value = "coordinator,datanode")]
    sick: Vec<Patient>,
    // Gives the baseline for `--sick`, which was not measured. Off, since it tests no sickness. Turn it on for the
    // second run of that pair. See journal/sick-datanodes.md.
    /// The nodes of --sick are killed instead, to compare with
    #[arg(long, requires = "sick")]
    absent: bool,
    // Gives the floor, about 5 s against 10.1 at f6d2868. Off, since it does not run pactfs. Turn it on to see what the
    // cluster adds. See journal/runs/performance.md.
    /// Runs the same programs on local files, with no cluster
    #[arg(long, conflicts_with = "troubled")]
    bare: bool,
    // Shortens the set-up and the check; by how much was not measured. Off, since the engine under test then carries
    // its own check. Turn it on for many machines. See journal/scale.md.
    /// Has the workers make the input and read the output, which for many machines is much sooner done
    #[arg(long, conflicts_with = "bare")]
    spread: bool,
    // Has thousands of transactions open at once; that gain has no figure. Off, since the night's time then means
    // nothing. Turn it on to kill a node at that moment, as scripts/crowd does. See journal/crowd.md.
    /// Each map, its work done and its transaction open, waits for this shell command, and is not duplicated
    #[arg(long, value_name = "COMMAND", conflicts_with_all = ["bare", "troubled"])]
    hold: Option<String>,
    /// Runs only the jobs of these kinds, as for a comparison with a system that cannot run the others
    #[arg(long, value_delimiter = ',')]
    kinds: Vec<JobKind>,
    /// Runs only the N jobs whose size is nearest the mean, as for a comparison with a much slower system
    #[arg(long, value_name = "N")]
    jobs: Option<usize>,
    /// Writes the input and a list of the jobs to this local folder, for another system to run
    #[arg(long, value_name = "DIR", requires = "bare")]
    export: Option<PathBuf>,
    // Shows that orphans go, which took 0.1 to 15.4 s after troubled nights. Off, since the run lasts that much longer.
    // Turn it on after a change to reclaiming. See journal/runs/performance.md.
    /// Afterwards, waits until the orphans have left the disks, and says how long that took
    #[arg(long, conflicts_with = "bare")]
    await_reclaim: bool,
    // Shows what a huge removal or listing costs the others; it gains no speed. Off, since the million files must be
    // made first. Turn it on after a change to either. See journal/runs/performance.md.
    /// Meanwhile someone removes, or keeps listing, a tree of a million files
    #[arg(long, value_name = "ACTION", conflicts_with = "bare")]
    tree: Option<TreeAction>,
    /// Writes every attempt's start, duration and outcome to this file, as JSON lines, and prints when waits were long
    #[arg(long, value_name = "FILE", conflicts_with = "bare")]
    timeline: Option<PathBuf>,
    /// Submits the jobs at this second since 1970, so that faults on other machines can be timed by the clock
    #[arg(long, value_name = "SECOND", conflicts_with = "bare")]
    start_at: Option<u64>,
}

pub(crate) async fn run(
    testbed: impl FnOnce() -> Result<Testbed>,
    options: NightArgs,
    seed: u64,
    scale: f64,
) -> Result<BenchReport> {
    let mut plan = NightPlan::draw(seed, scale, &options.kinds, options.troubled);
    if let Some(count) = options.jobs {
        plan.keep_typical(count);
    }
    if options.bare {
        return bare::run(&plan, options.export).await;
    }
    let testbed = testbed()?;
    let admin = testbed.admin()?;
    let bench_folder = BenchFolder::Cluster(admin.files(), testbed.root.clone());
    eprintln!("making the input of {} jobs and {} tasks", plan.jobs.len(), plan.tasks());
    let runner = if options.spread { DataTaskRunner::Workers(&testbed) } else { DataTaskRunner::Driver };
    let expected = data_tasks::load(&plan, &bench_folder, runner).await?;
    testbed.make_public(&admin, "results").await?;
    let background_load = BackgroundLoad::prepare(&testbed, &plan).await?;
    let users = (0..USERS).map(|user| testbed.jobs(Some(&format!("user{user}")))).collect::<Result<Vec<_>>>()?;
    let specs = plan.jobs.iter().map(|job| submission(&job.spec(&testbed.root, options.hold.as_deref())));
    let specs = specs.collect::<Result<Vec<_>>>()?;
    let tree =
        OptionFuture::from(options.tree.map(|action| LargeTree::grow(&testbed, action, scale))).await.transpose()?;
    testbed.settle(&admin).await?;
    await_start(options.start_at).await?;

    let before = Reading::take(&testbed, &admin).await?;
    eprintln!("running");
    let progress = Progress::new(plan.jobs.iter().map(|job| job.name.clone()), plan.tasks(), &testbed)?;
    let illness = match options.sick.as_slice() {
        [] => None,
        patients => Some(Illness::begin(testbed.local()?, &admin, patients, options.absent).await?),
    };
    let start = Instant::now();
    let (background_load, tree) = (background_load.start(), tree.map(LargeTree::start));
    let jobs = try_join_all(plan.jobs.iter().zip(&specs).map(async |(job, spec)| {
        let status = run_job(&users[job.user], spec).await?;
        progress.note(&status);
        anyhow::Ok(status)
    }));
    let timed = async { Ok((jobs.await?, start.elapsed())) };
    let faults = async {
        match testbed.local() {
            Ok(_) if options.troubled => faults::inject(&testbed, &progress, start).await,
            Ok(_) => Ok(()),
            Err(_) => progress.print_marks(start).await,
        }
    };
    let ((statuses, time), ()) = tokio::try_join!(timed, faults)?;
    if let Some(illness) = illness {
        admin.status().await?.advice.iter().for_each(|advice| eprintln!("status says: {advice}"));
        computing(move || drop(illness)).await?;
    }

    let mut report = describe(BenchReport::new("seconds", time.as_secs_f64()), &statuses);
    report = Reading::take(&testbed, &admin).await?.describe(&before, plan.tasks(), report);
    // The background load goes on for as long as the work on the tree outlasts the night.
    if let Some(tree) = tree {
        report = tree.finish(report).await?;
    }
    report = background_load.finish(report, options.timeline.is_some()).await?;
    if options.await_reclaim {
        await_reclaim(&admin).await?;
        report = report.with("orphans_gone_s", (start.elapsed() - time).as_secs_f64());
    }
    let timeline = timeline(&testbed, &statuses).await?;
    report = describe_reruns(report, &timeline);
    report = costs::describe_waits(timeline.iter().map(|(_, attempt)| attempt), report);
    if let Some(file) = options.timeline {
        write_timeline(timeline.iter().map(|(job, attempt)| (job.to_string(), attempt)), &file)?;
    }
    eprintln!("the last output was published after {:.2} s; checking", time.as_secs_f64());
    check::all(&plan, expected, &bench_folder, runner).await?;
    eprintln!("all {} outputs are right", plan.jobs.len());
    testbed.clean_up(&admin).await?;
    Ok(report)
}

fn describe(report: BenchReport, jobs: &[JobStatus]) -> BenchReport {
    let total = |figure: fn(&JobStatus) -> u64| jobs.iter().map(figure).sum::<u64>();
    report
        .with("tasks", total(|job| job.tasks))
        .with("attempts", total(|job| job.attempts))
        .with("failed_attempts", total(|job| job.counters.failed_attempts))
        .with("duplicate_attempts", total(|job| job.counters.duplicate_attempts))
        .with("interrupted_attempts", total(|job| job.counters.interrupted_attempts))
        .with("recomputed_maps", total(|job| job.counters.recomputed_maps))
        .with("input_mib", total(|job| job.counters.input_bytes) >> 20)
        .with("shuffle_mib", total(|job| job.counters.shuffle_bytes) >> 20)
        .with("task_cpu_s", total(|job| job.counters.cpu_ms) as f64 / 1e3)
}

/// Every attempt, with its job's name.
async fn timeline<'a>(testbed: &Testbed, jobs: &'a [JobStatus]) -> Result<Vec<(&'a str, AttemptReport)>> {
    let (client, mut timeline) = (testbed.jobs(None)?, Vec::new());
    for job in jobs {
        timeline.extend(
            client
                .of_user(Some(&job.user))
                .attempts(&job.name)
                .await?
                .into_iter()
                .map(|attempt| (&job.name[..], attempt)),
        );
    }
    Ok(timeline)
}

/// A fault of a namenode could run a task again only by way of the first two causes, or of a needless duplicate.
fn describe_reruns(report: BenchReport, timeline: &[(&str, AttemptReport)]) -> BenchReport {
    let caused_by = |cause| timeline.iter().filter(|(_, attempt)| attempt.cause == Some(cause)).count();
    report
        .with("interrupted_by_filesystem", caused_by(Interruption::Filesystem))
        .with("interrupted_by_conflict", caused_by(Interruption::Conflict))
        .with("interrupted_by_worker", caused_by(Interruption::Worker) + caused_by(Interruption::WorkerLost))
        .with("interrupted_by_lost_run", caused_by(Interruption::Shuffle))
}
