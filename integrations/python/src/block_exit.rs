//! A file's `__exit__`, which ends the file even if Ctrl-C comes before its first line.
//!
//! The program gets that exception. If the file were left open, it would later be reported as lost with nobody told.

use pyo3::prelude::*;
use pyo3::types::PyTuple;

/// A method that calls `exit`, and then `abandon` with the file and the exception if that raises.
#[pyclass(frozen)]
pub struct BlockExit {
    exit: Py<PyAny>,
    abandon: Py<PyAny>,
    /// `types.MethodType`. It is kept, since an import fails while Python exits.
    bind: Py<PyAny>,
}

#[pymethods]
impl BlockExit {
    #[new]
    fn new(py: Python, exit: Py<PyAny>, abandon: Py<PyAny>) -> PyResult<Self> {
        Ok(Self { exit, abandon, bind: py.import("types")?.getattr("MethodType")?.unbind() })
    }

    fn __get__<'py>(
        this: &Bound<'py, Self>,
        file: Option<&Bound<'py, PyAny>>,
        _kind: &Bound<'py, PyAny>,
    ) -> PyResult<Bound<'py, PyAny>> {
        file.map_or_else(|| Ok(this.clone().into_any()), |file| this.get().bind.bind(this.py()).call1((this, file)))
    }

    #[pyo3(signature = (*arguments))]
    fn __call__(&self, py: Python, arguments: &Bound<'_, PyTuple>) -> PyResult<()> {
        let Err(failure) = self.exit.call1(py, arguments) else { return Ok(()) };
        self.abandon.call1(py, (arguments.get_item(0)?, failure.value(py)))?;
        Err(failure)
    }
}
