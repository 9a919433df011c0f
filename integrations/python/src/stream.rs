//! Read-ahead for a file that Python reads from start to end.

use bytes::Bytes;
use pactfs_client::Reader;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use tokio::sync::Mutex;

use crate::runtime::Local;

/// A reader, and what Python has yet to take of its last bytes.
#[pyclass(frozen)]
pub struct Stream(Local<Mutex<(Reader, Bytes)>>);

impl Stream {
    pub fn new(reader: Reader) -> Self {
        Self(Local::new(Mutex::new((reader, Bytes::new()))))
    }
}

#[pymethods]
impl Stream {
    /// Gives at most `size` of the next bytes, and none only at the end of the file.
    fn read<'py>(&self, py: Python<'py>, size: usize) -> PyResult<Bound<'py, PyBytes>> {
        let piece = self.0.call(py, async |stream| {
            let (reader, ready) = &mut *stream.lock().await;
            if ready.is_empty() {
                *ready = reader.next().await?.unwrap_or_default();
            }
            Ok(ready.split_to(size.min(ready.len())))
        })?;
        Ok(PyBytes::new(py, &piece))
    }
}
