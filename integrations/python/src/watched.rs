//! A descriptor that tells a file which library is about to write to it.
//!
//! It is not in Python, where Ctrl-C could be raised within it: a text layer loses what it holds if that happens.

use pyo3::prelude::*;
use pyo3::types::{PyDict, PyFrozenSet, PyString};
use pyo3::{ffi, intern};

/// Gives an object's `_plain_write`. If the code that asks is in one of `modules`, it calls `note` with the object first.
#[pyclass(frozen)]
pub struct WatchedWrite {
    modules: Py<PyFrozenSet>,
    note: Py<PyAny>,
}

#[pymethods]
impl WatchedWrite {
    #[new]
    fn new(modules: Py<PyFrozenSet>, note: Py<PyAny>) -> Self {
        Self { modules, note }
    }

    fn __get__<'py>(
        this: &Bound<'py, Self>,
        file: Option<&Bound<'py, PyAny>>,
        kind: &Bound<'py, PyAny>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let py = this.py();
        if let (Some(file), Some(module)) = (file, calling_module(py)?)
            && module.is_instance_of::<PyString>()
            && this.get().modules.bind(py).contains(module)?
        {
            this.get().note.call1(py, (file,))?;
        }
        file.unwrap_or(kind).getattr(intern!(py, "_plain_write"))
    }
}

/// None on a thread that runs no Python code, such as one of Arrow's.
fn calling_module(py: Python<'_>) -> PyResult<Option<Bound<'_, PyAny>>> {
    // SAFETY: this thread is attached, and the function returns null or a reference that the running frame holds.
    let globals = unsafe { Bound::from_borrowed_ptr_or_opt(py, ffi::PyEval_GetGlobals()) };
    match globals {
        Some(globals) => globals.cast::<PyDict>()?.get_item(intern!(py, "__name__")),
        None => Ok(None),
    }
}
