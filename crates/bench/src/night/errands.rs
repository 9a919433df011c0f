//! Making the night's input and reading its output, in pieces that can be done anywhere.
//!
//! The driver does them itself on one machine. Against many, its one network link would take far longer than the
//! night, so the workers do them as a job, and only their findings reach the driver, which judges them.

use std::io::Write;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use pactfs_client::Files;
use pactfs_types::FsPath;
use serde::{Deserialize, Serialize};

use super::data::{CELL_BYTES, Source, Tally, digest_of_cell};
use super::plan::Job;
use crate::digest::{Digest, Summary, lines};
use crate::parallel::{computing, cores, in_parallel};
use crate::place::Place;
use crate::programs::LANES;
use crate::testbed::{Testbed, run_job, submission};

/// Enough to even out errands of very different sizes.
const TASKS_PER_SLOT: usize = 3;
const LISTS_AT_ONCE: usize = 32;

/// Paths are relative to the night's folder.
#[derive(Serialize, Deserialize)]
pub enum Errand {
    /// One input file, and as much of the job's reference file.
    Make {
        job: Job,
        file: usize,
    },
    ReadPart(String),
    ReadLanes(String),
    ReadCells(String, Range<usize>),
}

#[derive(Serialize, Deserialize)]
pub enum Finding {
    Made(Tally),
    Part(Summary),
    Lanes(Vec<Digest>),
    Cells(Digest),
}

/// Who does the errands.
#[derive(Clone, Copy)]
pub enum Crew<'a> {
    Driver,
    Workers(&'a Testbed),
}

impl Crew<'_> {
    /// The findings come in the errands' order.
    pub async fn run(self, errands: Vec<Errand>, place: &Place) -> Result<Vec<Finding>> {
        match self {
            Self::Driver => in_parallel(cores(), errands.into_iter().map(|errand| errand.run(place.clone()))).await,
            Self::Workers(testbed) => run_as_job(testbed, &errands, place).await,
        }
    }
}

impl Errand {
    async fn run(self, place: Place) -> Result<Finding> {
        Ok(match self {
            Self::Make { job, file } => {
                let (input, reference_file) = (job.input_file(file), job.reference_file());
                let make = move || {
                    let source = Source::new(job);
                    (source.make_file(file), source.reference(file))
                };
                let ((text, tally), reference) = computing(make).await?;
                place.write(&input, text).await?;
                if let Some((offset, bytes)) = reference {
                    place.write_at(&reference_file, offset, bytes).await?;
                }
                Finding::Made(tally)
            }
            Self::ReadPart(file) => {
                let text = place.read(&file).await?;
                Finding::Part(computing(move || Summary::of(&text)).await?.context(file)?)
            }
            Self::ReadLanes(folder) => {
                let names: Vec<String> = (0..LANES).map(|lane| format!("lane-{lane}")).collect();
                ensure!(place.list(&folder).await? == names, "{folder} has the wrong names");
                Finding::Lanes(place.summarise(&folder).await?.iter().map(|lane| lane.digest).collect())
            }
            Self::ReadCells(file, cells) => {
                let bytes = place.read_range(&file, cells.start * CELL_BYTES, cells.len() * CELL_BYTES).await?;
                Finding::Cells(bytes.chunks(CELL_BYTES).zip(cells).map(|(it, cell)| digest_of_cell(cell, it)).sum())
            }
        })
    }
}

/// Deals the errands out to lists, each of which is one task's input.
async fn run_as_job(testbed: &Testbed, errands: &[Errand], place: &Place) -> Result<Vec<Finding>> {
    let (jobs, root) = (testbed.jobs(None)?, &testbed.root);
    let slots: usize = jobs.scheduler_status().await?.workers.iter().map(|worker| worker.slots as usize).sum();
    ensure!(slots > 0, "the cluster has no worker");
    let (name, tasks) = (format!("errands-{:08x}", rand::random::<u32>()), errands.len().min(slots * TASKS_PER_SLOT));

    let mut lists = vec![Vec::new(); tasks];
    for (number, errand) in errands.iter().enumerate() {
        writeln!(lists[number % tasks], "{}", serde_json::to_string(&(number, errand))?)?;
    }
    place.make_folder(&format!("{name}/lists")).await?;
    let stores = lists.into_iter().enumerate().map(|(task, list)| {
        let (place, file) = (place.clone(), format!("{name}/lists/{task}"));
        async move { place.write(&file, list).await }
    });
    in_parallel(LISTS_AT_ONCE, stores).await?;

    let spec = format!(
        "name = '{name}'\ninput = ['{root}/{name}/lists']\noutput = '{root}/{name}/findings'\n\
         [map]\ncommand = 'pactfs bench-task errands {root}'\n"
    );
    run_job(&jobs, &submission(&spec)?).await?;

    let reads = place.list(&format!("{name}/findings")).await?.into_iter().map(|part| {
        let (place, file) = (place.clone(), format!("{name}/findings/{part}"));
        async move { lines(&place.read(&file).await?).map(|line| Ok(serde_json::from_slice(line)?)).collect() }
    });
    let parts: Vec<Vec<(usize, Finding)>> = in_parallel(LISTS_AT_ONCE, reads).await?;
    let mut findings = Vec::from_iter(parts.into_iter().flatten());
    findings.sort_unstable_by_key(|&(number, _)| number);
    ensure!(findings.iter().map(|&(number, _)| number).eq(0..errands.len()), "{name} did not do each errand once");
    Ok(findings.into_iter().map(|(_, finding)| finding).collect())
}

/// A task's side: errands on stdin, and findings on `out`.
pub fn run_as_task(root: FsPath, out: &mut impl Write) -> Result<()> {
    let place = Place::Cluster(Files::join_from_env().context("errands are run only as a task")?, root);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    std::io::stdin().lines().try_for_each(|line| {
        let (number, errand): (usize, Errand) = serde_json::from_str(&line?)?;
        let finding = runtime.block_on(errand.run(place.clone()))?;
        Ok(writeln!(out, "{}", serde_json::to_string(&(number, finding))?)?)
    })
}
