//! Comparing every output, byte for byte or line for line, with what it must be.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};

use super::data::Expected;
use super::errands::{Crew, Errand, Finding};
use super::plan::{Job, Kind, Plan};
use crate::digest::{Digest, Summary, sorted_as_a_whole};
use crate::place::Place;
use crate::programs::LANES;

const CELLS_PER_ERRAND: usize = 1024;

pub async fn all(plan: &Plan, expected: Vec<Expected>, place: &Place, crew: Crew<'_>) -> Result<()> {
    let wrong = |job: &Job| format!("the output of {} is wrong", job.name);
    let (mut errands, mut counts) = (Vec::new(), Vec::new());
    for job in &plan.jobs {
        let own = errands_of(job, place).await.with_context(|| wrong(job))?;
        counts.push(own.len());
        errands.extend(own);
    }
    let mut findings = crew.run(errands, place).await?.into_iter();
    for ((job, expected), count) in plan.jobs.iter().zip(expected).zip(counts) {
        judge(findings.by_ref().take(count), expected).with_context(|| wrong(job))?;
    }
    Ok(())
}

async fn errands_of(job: &Job, place: &Place) -> Result<Vec<Errand>> {
    let output = job.output();
    let names = place.list(&output).await?;
    let paths = names.iter().map(|name| format!("{output}/{name}"));
    Ok(match job.kind {
        Kind::Words | Kind::Kmers | Kind::Sort => paths.map(Errand::ReadPart).collect(),
        Kind::Patch => {
            ensure!(names == ["depth.bin"], "it has other files than depth.bin");
            // The last errand reaches past the end, and so finds a file that is too long.
            let ranges = (0..=job.cells()).step_by(CELLS_PER_ERRAND).map(|first| first..first + CELLS_PER_ERRAND);
            ranges.map(|cells| Errand::ReadCells(format!("{output}/depth.bin"), cells)).collect()
        }
        Kind::Scatter => {
            let folders = BTreeSet::from_iter((0..job.maps).map(|task| format!("task-{task}")));
            ensure!(names.iter().eq(&folders), "its {} names are not those of its {} tasks", names.len(), job.maps);
            paths.map(Errand::ReadLanes).collect()
        }
    })
}

fn judge(findings: impl Iterator<Item = Finding>, expected: Expected) -> Result<()> {
    let (mut parts, mut lanes, mut cells) = (Vec::new(), [Digest::default(); LANES], Digest::default());
    for finding in findings {
        match finding {
            Finding::Part(part) => parts.push(part),
            Finding::Lanes(found) => lanes.iter_mut().zip(found).for_each(|(sum, lane)| *sum += lane),
            Finding::Cells(found) => cells += found,
            Finding::Made(_) => bail!("nothing was to be made"),
        }
    }
    let same = |found: Digest, expected: Digest| {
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
    use super::super::load;
    use super::*;

    #[tokio::test]
    async fn a_patched_file_must_be_right_in_every_byte() {
        let (folder, mut plan) = (tempfile::tempdir().unwrap(), Plan::draw(1, 0.001, &[Kind::Patch], false));
        plan.keep_typical(1);
        let (place, job) = (Place::Local(folder.path().to_owned()), &plan.jobs[0]);
        let expected = load(&plan, &place, Crew::Driver).await.unwrap();

        let mut right = place.read(&job.reference_file()).await.unwrap().to_vec();
        for line in std::str::from_utf8(&place.read(&job.input_file(0)).await.unwrap()).unwrap().lines() {
            let (offset, tracks) = line.split_once('\t').unwrap();
            for track in tracks.split('\t') {
                let bytes = right[offset.parse().unwrap()..].iter_mut();
                bytes.zip(track.bytes()).for_each(|(byte, depth)| *byte = byte.wrapping_add(depth));
            }
        }
        let passes = async |change: fn(&mut Vec<u8>)| {
            let mut bytes = right.clone();
            change(&mut bytes);
            place.write(&format!("{}/depth.bin", job.output()), bytes).await.unwrap();
            all(&plan, expected.clone(), &place, Crew::Driver).await.is_ok()
        };
        assert!(passes(|_| ()).await);
        assert!(!passes(|bytes| bytes[70_000] ^= 1).await);
        assert!(!passes(|bytes| bytes.push(0)).await);
        assert!(!passes(|bytes| _ = bytes.pop()).await);
        assert!(!passes(|bytes| bytes.rotate_left(super::super::data::CELL_BYTES)).await);
    }
}
