//! Marshalling: Python's arguments become our types, and our records become JSON.

use std::path::PathBuf;
use std::time::Duration;

use pactfs_client::ClientConfig;
use pactfs_types::op::{Entry, Stat};
use pactfs_types::{Error, Result};
use pyo3::PyResult;

use crate::runtime::raise;

pub fn config(cluster: Option<PathBuf>) -> Result<ClientConfig> {
    cluster.map_or_else(ClientConfig::from_env, ClientConfig::load)
}

pub fn timeout(seconds: f64) -> Result<Duration> {
    const YEAR_S: f64 = 365.0 * 86_400.0;
    let positive = (seconds > 0.0).then(|| Duration::from_secs_f64(seconds.min(YEAR_S)));
    positive.ok_or_else(|| Error::invalid(format!("a timeout is a positive number of seconds, not {seconds}")))
}

/// A failure is an ordinary exception, since `except Exception` does not catch a panic.
pub fn json(record: impl serde::Serialize) -> PyResult<String> {
    serde_json::to_string(&record)
        .map_err(|error| raise(Error::invalid(format!("Python cannot be given this: {error}"))))
}

/// Python has no use for them, and JSON cannot hold them: their keys are not strings.
pub fn without_acls(stat: Stat) -> Stat {
    Stat { acls: Default::default(), ..stat }
}

pub fn entries_without_acls(entries: Vec<Entry>) -> Vec<Entry> {
    entries.into_iter().map(|entry| Entry { stat: entry.stat.map(without_acls), ..entry }).collect()
}
