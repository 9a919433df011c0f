//! The right answers: a checksum of every file that the same commands left on local files.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::PIECE_BYTES;
use super::plan::Plan;
use crate::parallel::in_parallel;
use crate::place::Place;

#[derive(Serialize, Deserialize)]
pub struct Answers {
    /// The seed and the scale.
    made_from: (u64, f64),
    checksums: BTreeMap<String, u64>,
}

impl Answers {
    pub async fn read_from(place: &Place, plan: &Plan, scale: f64) -> Result<Self> {
        let mut files = Vec::new();
        for output in plan.jobs().map(|job| job.output()) {
            files.extend(place.list(&output).await?.iter().map(|name| format!("{output}/{name}")));
        }
        let checksums = in_parallel(16, Vec::from_iter(files.iter().map(|file| checksum(place.clone(), file.clone()))));
        Ok(Self { made_from: (plan.seed, scale), checksums: files.into_iter().zip(checksums.await?).collect() })
    }

    /// None if the file is missing, or holds the answers of another night.
    pub fn load(file: &Path, plan: &Plan, scale: f64) -> Option<Self> {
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

async fn checksum(place: Place, file: String) -> Result<u64> {
    let mut hasher = Box::new(Xxh3::new());
    for offset in (0..).step_by(PIECE_BYTES) {
        let piece = place.read_range(&file, offset, PIECE_BYTES).await?;
        tokio::task::block_in_place(|| hasher.update(&piece));
        if piece.len() < PIECE_BYTES {
            break;
        }
    }
    Ok(hasher.digest())
}
