//! Comparing every output, byte for byte or line for line, with what it must be.

use anyhow::{Context, Result, ensure};
use xxhash_rust::xxh3::xxh3_64;

use super::data::Expected;
use super::plan::{Job, Plan};
use crate::digest::{Digest, Summary, sorted_as_a_whole};
use crate::place::Place;
use crate::programs::LANES;
use crate::testbed::{cores, in_parallel};

pub async fn all(plan: &Plan, expected: Vec<Expected>, place: &Place) -> Result<()> {
    let checks = plan.jobs.iter().cloned().zip(expected).map(|(job, expected)| {
        let place = place.clone();
        async move { one(&job, expected, &place).await.with_context(|| format!("the output of {} is wrong", job.name)) }
    });
    in_parallel(cores(), checks).await.map(drop)
}

async fn one(job: &Job, expected: Expected, place: &Place) -> Result<()> {
    let output = job.output();
    let same = |found: Digest, expected: Digest| {
        ensure!(found == expected, "it has {found:?}, and should have {expected:?}");
        Ok(())
    };
    match expected {
        Expected::Counts(digest) | Expected::Sorted(digest) => {
            let parts = place.summarise(&output).await?;
            let in_order = match expected {
                Expected::Sorted(_) => sorted_as_a_whole(&parts),
                _ => parts.iter().all(Summary::is_sorted),
            };
            ensure!(in_order, "its lines are out of order");
            same(parts.iter().map(|part| part.digest).sum(), digest)
        }
        Expected::Patched(hash) => {
            ensure!(place.list(&output).await? == ["depth.bin"], "it has other files than depth.bin");
            ensure!(xxh3_64(&place.read(&format!("{output}/depth.bin")).await?) == hash, "its bytes differ");
            Ok(())
        }
        Expected::Lanes(digests) => {
            let lane_names: Vec<String> = (0..LANES).map(|lane| format!("lane-{lane}")).collect();
            let tasks = place.list(&output).await?;
            ensure!(tasks.len() == job.maps, "it has {} folders for {} tasks", tasks.len(), job.maps);
            let mut found = [Digest::default(); LANES];
            for folder in tasks.iter().map(|task| format!("{output}/{task}")) {
                ensure!(place.list(&folder).await? == lane_names, "{folder} has the wrong names");
                found.iter_mut().zip(place.summarise(&folder).await?).for_each(|(sum, lane)| *sum += lane.digest);
            }
            found.into_iter().zip(digests).try_for_each(|(found, expected)| same(found, expected))
        }
    }
}
