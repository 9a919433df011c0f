//! Differential testing: the right answer is a checksum of every file that the same commands left on local files.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::plan::PipelinePlan;
use crate::folder::{BenchFolder, PIECE_BYTES};
use crate::parallel::in_parallel;

#[derive(Serialize, Deserialize)]
pub struct Answers {
    /// The seed and the scale.
    made_from: (u64, f64),
    checksums: BTreeMap<String, u64>,
}

impl Answers {
    pub async fn read_from(bench_folder: &BenchFolder, plan: &PipelinePlan, scale: f64) -> Result<Self> {
        let mut files = Vec::new();
        for output in plan.jobs().map(|job| job.output()) {
            files.extend(bench_folder.list(&output).await?.iter().map(|name| format!("{output}/{name}")));
        }
        let checksums =
            in_parallel(16, Vec::from_iter(files.iter().map(|file| checksum(bench_folder.clone(), file.clone()))));
        Ok(Self { made_from: (plan.seed, scale), checksums: files.into_iter().zip(checksums.await?).collect() })
    }

    /// None if the file is missing, or holds the answers of another night.
    pub fn load(file: &Path, plan: &PipelinePlan, scale: f64) -> Option<Self> {
        let answers: Self = serde_json::from_slice(&std::fs::read(file).ok()?).ok()?;
        (answers.made_from == (plan.seed, scale)).then_some(answers)
    }

    pub fn save(&self, file: &Path) -> Result<()> {
        Ok(std::fs::write(file, serde_json::to_vec(self)?)?)
    }

    /// Returns how many files there are.
    pub fn check(&self, found: &Self) -> Result<usize> {
        if let Some(file) = found.checksums.keys().find(|file| !self.checksums.contains_key(*file)) {
            bail!("{file} was published, but the same commands on local files left no such file");
        }
        for (file, checksum) in &self.checksums {
            ensure!(found.checksums.get(file) == Some(checksum), "{file} is missing, or differs from the local one");
        }
        Ok(self.checksums.len())
    }
}

async fn checksum(bench_folder: BenchFolder, file: String) -> Result<u64> {
    let mut hasher = Box::new(Xxh3::new());
    for offset in (0..).step_by(PIECE_BYTES) {
        let piece = bench_folder.read_range(&file, offset, PIECE_BYTES).await?;
        tokio::task::block_in_place(|| hasher.update(&piece));
        if piece.len() < PIECE_BYTES {
            break;
        }
    }
    Ok(hasher.digest())
}
