//! `pactfs._native`: the client library as blocking calls, and a list of unsaved files that outlasts Python.
//!
//! All that makes it feel like Python is in `pactfs/*.py`, and `_native.pyi` describes what is here. Records cross as
//! JSON, so that Python's dataclasses are their only description on that side.

#![deny(unsafe_code)]

mod block_exit;
mod convert;
mod files;
mod jobs;
#[expect(unsafe_code, reason = "it is the allocator")]
mod recycling;
mod replacing;
mod runtime;
#[expect(unsafe_code, reason = "it lends Python a view of bytes")]
mod stream;
#[expect(unsafe_code, reason = "it declares two functions of the C library")]
mod unsaved;
#[expect(unsafe_code, reason = "it asks CPython for the running frame's globals")]
mod watched;
mod writer;

use std::path::PathBuf;

use pactfs_client::Options;
use pactfs_types::TxnId;
use pactfs_types::coordinator::Outcome;
use pyo3::prelude::*;

use crate::convert::{config, timeout};
use crate::files::Files;
use crate::runtime::{Local, raise};

// `runtime` counts on the GIL to keep a fork from catching its lock held.
#[pymodule(gil_used = true)]
mod _native {
    use pyo3::prelude::*;

    #[pymodule_export]
    use super::stream::{Piece, Stream};
    #[pymodule_export]
    use super::unsaved::{exit_report, note_ended, note_unsaved, remove_at_exit, take_losses};
    #[pymodule_export]
    use super::{
        Client, Transaction, block_exit::BlockExit, files::Files, jobs::Jobs, watched::WatchedWrite, writer::Writer,
    };

    #[pymodule_init]
    fn init(_module: &Bound<PyModule>) -> PyResult<()> {
        super::unsaved::watch_exit()
    }
}

#[pyclass(frozen)]
struct Client(Local<pactfs_client::Client>);

#[pymethods]
impl Client {
    #[new]
    fn new(cluster: Option<PathBuf>, timeout_s: f64) -> PyResult<Self> {
        let near = Some(rustix::system::uname().nodename().to_string_lossy().into_owned());
        Local::make(|| {
            let options = Options { timeout: timeout(timeout_s)?, near, ..Options::from_env() };
            pactfs_client::Client::connect(&config(cluster)?, options)
        })
        .map(Self)
    }

    fn files(&self) -> PyResult<Files> {
        Ok(Files::new(self.0.get()?.files()))
    }

    fn begin(&self, py: Python) -> PyResult<Transaction> {
        self.0.call(py, |client| client.begin()).map(|txn| Transaction(Local::new(txn)))
    }

    fn begin_again(&self, py: Python, lost: &str) -> PyResult<Transaction> {
        let lost: TxnId = lost.parse().map_err(raise)?;
        self.0.call(py, |client| client.begin_again(lost)).map(|txn| Transaction(Local::new(txn)))
    }

    fn outcome(&self, py: Python, txn: &str) -> PyResult<&'static str> {
        let txn: TxnId = txn.parse().map_err(raise)?;
        Ok(match self.0.call(py, |client| client.outcome(txn))? {
            Outcome::Open => "open",
            Outcome::Committed => "committed",
            Outcome::Aborted => "aborted",
        })
    }

    /// In a forked child it does nothing: the session is the parent's.
    fn close(&self, py: Python) -> PyResult<()> {
        let Ok(client) = self.0.get() else { return Ok(()) };
        runtime::wait(py, client.close())
    }
}

#[pyclass(frozen)]
struct Transaction(Local<pactfs_client::Transaction>);

#[pymethods]
impl Transaction {
    fn files(&self) -> PyResult<Files> {
        Ok(Files::new(self.0.get()?.files()))
    }

    fn id(&self) -> PyResult<String> {
        Ok(self.0.get()?.id().to_string())
    }

    fn commit(&self, py: Python) -> PyResult<()> {
        self.0.call(py, |txn| txn.commit())
    }

    fn abort(&self, py: Python) -> PyResult<()> {
        self.0.call(py, |txn| txn.abort()).map(drop)
    }
}
