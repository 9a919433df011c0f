//! Read-ahead for a file that Python reads from start to end.

use bytes::Bytes;
use pactfs_client::Reader;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyMemoryView, PySlice};
use tokio::sync::Mutex;

use crate::recycling::Recycling;
use crate::runtime::Local;

/// A reader, and what Python has yet to take of its last bytes.
#[pyclass(frozen)]
pub struct Stream {
    reading: Local<Mutex<(Reader, Bytes)>>,
    _recycling: Recycling,
}

impl Stream {
    pub fn new(reader: Reader) -> Self {
        Self { reading: Local::new(Mutex::new((reader, Bytes::new()))), _recycling: Recycling::begin() }
    }
}

#[pymethods]
impl Stream {
    /// Gives at most `size` of the next bytes, and none only at the end of the file.
    fn read(&self, py: Python, size: usize) -> PyResult<Piece> {
        let piece = self.reading.call(py, async |stream| {
            let (reader, ready) = &mut *stream.lock().await;
            if ready.is_empty() {
                *ready = reader.next().await?.unwrap_or_default();
            }
            Ok(ready.split_to(size.min(ready.len())))
        })?;
        Ok(Piece(piece))
    }
}

/// Bytes that can go into a caller's buffer without first being copied into a `bytes`. The stable ABI has the buffer protocol only
/// from Python 3.11.
#[pyclass(frozen)]
pub struct Piece(Bytes);

#[pymethods]
impl Piece {
    fn __len__(&self) -> usize {
        self.0.len()
    }

    fn __bytes__<'py>(&self, py: Python<'py>) -> Bound<'py, PyBytes> {
        PyBytes::new(py, &self.0)
    }

    /// `target` must be just as long.
    fn copy_to(&self, target: &Bound<PyMemoryView>) -> PyResult<()> {
        const READ_ONLY: std::ffi::c_int = 0x100;
        let (py, start, bytes) = (target.py(), self.0.as_ptr().cast_mut().cast(), self.0.len() as isize);
        // SAFETY: nothing writes through this view, and it is gone before `self` can be: a memoryview keeps no value that is assigned to it.
        let source =
            unsafe { Bound::from_owned_ptr_or_err(py, pyo3::ffi::PyMemoryView_FromMemory(start, bytes, READ_ONLY)) }?;
        target.set_item(PySlice::full(py), source)
    }
}
