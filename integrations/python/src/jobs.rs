//! Bindings for submitting jobs and watching them.

use std::path::PathBuf;

use pactfs_job_api::{JobClient, Submission};
use pactfs_types::{Error, Result};
use pyo3::prelude::*;

use crate::convert::{config, json, timeout};
use crate::files::parse;
use crate::runtime::Local;

#[pyclass(frozen)]
pub struct Jobs(Local<JobClient>);

#[pymethods]
impl Jobs {
    #[new]
    fn new(cluster: Option<PathBuf>, timeout_s: f64) -> PyResult<Self> {
        Local::make(|| JobClient::connect(&config(cluster)?, timeout(timeout_s)?)).map(Self)
    }

    fn submit_file(&self, py: Python, spec: PathBuf, again: bool) -> PyResult<String> {
        self.0.call(py, async |jobs| jobs.submit(&Submission::load(&spec)?.again(again)).await).and_then(json)
    }

    /// The spec's `files` are relative to the working folder.
    fn submit_json(&self, py: Python, spec: &str, again: bool) -> PyResult<String> {
        let parse = || Submission::parse(&as_toml(spec)?, ".".as_ref());
        self.0.call(py, async |jobs| jobs.submit(&parse()?.again(again)).await).and_then(json)
    }

    /// Waits for the job that `status` describes.
    fn follow(&self, py: Python, status: &str) -> PyResult<String> {
        let parse = || serde_json::from_str(status).map_err(|error| Error::invalid(error.to_string()));
        self.0.call(py, async |jobs| jobs.follow(parse()?, |_| {}).await).and_then(json)
    }

    fn resume(&self, py: Python, name: &str, accept: Vec<String>, skip: bool, user: Option<&str>) -> PyResult<String> {
        let accept = accept.iter().map(|path| parse(path)).collect::<PyResult<Vec<_>>>()?;
        self.0.call(py, async |jobs| jobs.of_user(user).resume_with(name, &accept, skip).await).and_then(json)
    }

    fn wait(&self, py: Python, name: &str, user: Option<&str>) -> PyResult<String> {
        self.0.call(py, async |jobs| jobs.of_user(user).wait(name, |_| {}).await).and_then(json)
    }

    fn status(&self, py: Python, name: &str, user: Option<&str>) -> PyResult<String> {
        self.0.call(py, async |jobs| jobs.of_user(user).status(name).await).and_then(json)
    }

    fn cancel(&self, py: Python, name: &str, user: Option<&str>) -> PyResult<String> {
        self.0.call(py, async |jobs| jobs.of_user(user).cancel(name).await).and_then(json)
    }

    fn attempts(&self, py: Python, name: &str, user: Option<&str>) -> PyResult<String> {
        self.0.call(py, async |jobs| jobs.of_user(user).attempts(name).await).and_then(json)
    }

    fn list(&self, py: Python, user: Option<&str>) -> PyResult<String> {
        self.0.call(py, async |jobs| jobs.of_user(user).list().await).and_then(json)
    }
}

fn as_toml(spec: &str) -> Result<String> {
    let table: toml::Table =
        serde_json::from_str(spec).map_err(|error| Error::invalid(format!("the spec: {error}")))?;
    Ok(table.to_string())
}
