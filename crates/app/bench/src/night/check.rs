//! The night's oracle: comparing every output, byte for byte or line for line, with what it must be.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};

use super::data::Expected;
use super::data_tasks::{DataTask, DataTaskResult, DataTaskRunner};
use super::plan::{JobKind, LANES, NightJob, NightPlan};
use crate::digest::{LineDigest, Summary, sorted_as_a_whole};
use crate::folder::BenchFolder;

const CELLS_PER_ERRAND: usize = 1024;

pub async fn all(
    plan: &NightPlan,
    expected: Vec<Expected>,
    bench_folder: &BenchFolder,
    runner: DataTaskRunner<'_>,
) -> Result<()> {
    let wrong = |job: &NightJob| format!("the output of {} is wrong", job.name);
    let (mut data_tasks, mut counts) = (Vec::new(), Vec::new());
    for job in &plan.jobs {
        let own = errands_of(job, bench_folder).await.with_context(|| wrong(job))?;
        counts.push(own.len());
        data_tasks.extend(own);
    }
    let mut findings = runner.run(data_tasks, bench_folder).await?.into_iter();
    for ((job, expected), count) in plan.jobs.iter().zip(expected).zip(counts) {
        judge(findings.by_ref().take(count), expected).with_context(|| wrong(job))?;
    }
    Ok(())
}

async fn errands_of(job: &NightJob, bench_folder: &BenchFolder) -> Result<Vec<DataTask>> {
    let output = job.output();
    let names = bench_folder.list(&output).await?;
    let paths = names.iter().map(|name| format!("{output}/{name}"));
    Ok(match job.kind {
        JobKind::Words | JobKind::Kmers | JobKind::Sort => paths.map(DataTask::ReadPart).collect(),
        JobKind::Patch => {
            ensure!(names == ["depth.bin"], "it has other files than depth.bin");
            // The last range reaches past the end, and so finds a file that is too long.
            let ranges = (0..=job.cells()).step_by(CELLS_PER_ERRAND).map(|first| first..first + CELLS_PER_ERRAND);
            ranges.map(|cells| DataTask::ReadCells(format!("{output}/depth.bin"), cells)).collect()
        }
        JobKind::Scatter => {
            let folders = BTreeSet::from_iter((0..job.maps).map(|task| format!("task-{task}")));
            ensure!(names.iter().eq(&folders), "its {} names are not those of its {} tasks", names.len(), job.maps);
            paths.map(DataTask::ReadLanes).collect()
        }
    })
}

fn judge(findings: impl Iterator<Item = DataTaskResult>, expected: Expected) -> Result<()> {
    let (mut parts, mut lanes, mut cells) = (Vec::new(), [LineDigest::default(); LANES], LineDigest::default());
    for finding in findings {
        match finding {
            DataTaskResult::Part(part) => parts.push(part),
            DataTaskResult::Lanes(found) => lanes.iter_mut().zip(found).for_each(|(sum, lane)| *sum += lane),
            DataTaskResult::Cells(found) => cells += found,
            DataTaskResult::Made(_) => bail!("nothing was to be made"),
        }
    }
    let same = |found: LineDigest, expected: LineDigest| {
        ensure!(found == expected, "it has {found:?}, and should have {expected:?}");
        Ok(())
    };
    match expected {
        Expected::Counts(digest) | Expected::Sorted(digest) => {
            let in_order = match expected {
                Expected::Sorted(_) => sorted_as_a_whole(&parts),
                _ => parts.iter().all(Summary::is_sorted),
            };
            ensure!(in_order, "its lines are out of order");
            same(parts.iter().map(|part| part.digest).sum(), digest)
        }
        Expected::Patched(digest) => same(cells, digest),
        Expected::Lanes(digests) => lanes.into_iter().zip(digests).try_for_each(|(found, wanted)| same(found, wanted)),
    }
}

#[cfg(test)]
mod tests {
    use super::super::data_tasks::load;
    use super::*;

    #[tokio::test]
    async fn a_patched_file_must_be_right_in_every_byte() {
        let (folder, mut plan) = (tempfile::tempdir().unwrap(), NightPlan::draw(1, 0.001, &[JobKind::Patch], false));
        plan.keep_typical(1);
        let (bench_folder, job) = (BenchFolder::Local(folder.path().to_owned()), &plan.jobs[0]);
        let expected = load(&plan, &bench_folder, DataTaskRunner::Driver).await.unwrap();

        let mut right = bench_folder.read(&job.reference_file()).await.unwrap().to_vec();
        for line in std::str::from_utf8(&bench_folder.read(&job.input_file(0)).await.unwrap()).unwrap().lines() {
            let (offset, tracks) = line.split_once('\t').unwrap();
            for track in tracks.split('\t') {
                let bytes = right[offset.parse().unwrap()..].iter_mut();
                bytes.zip(track.bytes()).for_each(|(byte, depth)| *byte = byte.wrapping_add(depth));
            }
        }
        let passes = async |change: fn(&mut Vec<u8>)| {
            let mut bytes = right.clone();
            change(&mut bytes);
            bench_folder.write(&format!("{}/depth.bin", job.output()), bytes).await.unwrap();
            all(&plan, expected.clone(), &bench_folder, DataTaskRunner::Driver).await.is_ok()
        };
        assert!(passes(|_| ()).await);
        assert!(!passes(|bytes| bytes[70_000] ^= 1).await);
        assert!(!passes(|bytes| bytes.push(0)).await);
        assert!(!passes(|bytes| _ = bytes.pop()).await);
        assert!(!passes(|bytes| bytes.rotate_left(super::super::data::CELL_BYTES)).await);
    }
}
