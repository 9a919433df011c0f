//! A benchmark's report: named figures and percentiles of latencies, as text or JSON.

use std::fmt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use pactfs_job_api::AttemptReport;
use parking_lot::Mutex;
use serde_json::Value;

pub struct BenchReport {
    main: (&'static str, Value),
    others: Vec<(&'static str, Value)>,
}

impl BenchReport {
    pub(crate) fn new(main: &'static str, figure: f64) -> Self {
        Self { main: (main, rounded(figure.into())), others: Vec::new() }
    }

    pub(crate) fn with(mut self, name: &'static str, figure: impl Into<Value>) -> Self {
        self.others.push((name, rounded(figure.into())));
        self
    }

    pub fn to_json(&self) -> Value {
        self.figures().map(|(name, figure)| (*name, figure.clone())).collect()
    }

    fn figures(&self) -> impl Iterator<Item = &(&'static str, Value)> {
        self.others.iter().chain([&self.main])
    }
}

fn rounded(figure: Value) -> Value {
    match figure.as_f64().filter(|_| figure.is_f64()) {
        Some(number) if number >= 1000.0 => (number.round() as u64).into(),
        Some(number) => ((number * 1000.0).round() / 1000.0).into(),
        None => figure,
    }
}

/// The main figure comes last.
impl fmt::Display for BenchReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.figures().try_for_each(|(name, figure)| writeln!(f, "{name:<26} {figure}"))
    }
}

/// Times that many tasks record.
#[derive(Clone, Default)]
pub(crate) struct Latencies(Arc<Mutex<Vec<Duration>>>);

impl Latencies {
    pub fn record(&self, time: Duration) {
        self.0.lock().push(time);
    }

    pub fn p99_s(&self) -> f64 {
        self.quantile_s(0.99)
    }

    pub fn longest_s(&self) -> f64 {
        self.quantile_s(1.0)
    }

    pub fn quantile_s(&self, share: f64) -> f64 {
        let mut times = self.0.lock();
        times.sort_unstable();
        let rank = (times.len() as f64 * share).ceil() as usize;
        times.get(rank.saturating_sub(1)).map_or(0.0, Duration::as_secs_f64)
    }
}

/// As JSON lines, each with its job's name.
pub(crate) fn write_timeline<'a>(
    timeline: impl Iterator<Item = (String, &'a AttemptReport)>,
    file: &Path,
) -> Result<()> {
    let mut text = String::new();
    for (job, attempt) in timeline {
        let mut line = serde_json::to_value(attempt)?;
        line["job"] = job.into();
        text.extend([line.to_string(), "\n".into()]);
    }
    Ok(std::fs::write(file, text)?)
}

pub(crate) fn median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}
