//! The operations on files, for a client, a transaction and a participant alike.

use bytes::Bytes;
use pactfs_client::TO_THE_END;
use pactfs_types::FsPath;
use pactfs_types::op::{AttributeChange, Detail, Op, Removal};
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::json;
use crate::runtime::{Local, raise};

#[pyclass(frozen)]
pub struct Files(pub Local<pactfs_client::Files>);

impl Files {
    pub fn new(files: pactfs_client::Files) -> Self {
        Self(Local::new(files))
    }

    fn perform(&self, py: Python, op: Op) -> PyResult<()> {
        self.0.call(py, |files| files.run(vec![op])).map(drop)
    }
}

pub fn parse(path: &str) -> PyResult<FsPath> {
    path.parse().map_err(raise)
}

#[pymethods]
impl Files {
    #[staticmethod]
    fn join() -> Option<Self> {
        pactfs_client::Files::join_from_env().map(Self::new)
    }

    fn at(&self, snapshot: &str) -> PyResult<Self> {
        Ok(Self::new(self.0.get()?.at(snapshot)))
    }

    fn consistent(&self, py: Python) -> PyResult<Self> {
        self.0.call(py, |files| files.consistent()).map(Self::new)
    }

    fn stat(&self, py: Python, path: &str, follow: bool) -> PyResult<String> {
        let path = parse(path)?;
        self.0.call(py, async |files| if follow { files.stat(&path).await } else { files.lstat(&path).await }).map(json)
    }

    fn list(&self, py: Python, path: &str, stats: bool) -> PyResult<String> {
        let path = parse(path)?;
        self.0.call(py, |files| files.list(&path, if stats { Detail::Stats } else { Detail::Names })).map(json)
    }

    fn read<'py>(&self, py: Python<'py>, path: &str, offset: u64, size: Option<u64>) -> PyResult<Bound<'py, PyBytes>> {
        let path = parse(path)?;
        let parts = self.0.call(py, async |files| {
            let (mut reader, mut parts) = (files.reader(&path, offset, size.unwrap_or(TO_THE_END)), Vec::new());
            while let Some(part) = reader.next().await? {
                parts.push(part);
            }
            Ok(parts)
        })?;
        PyBytes::new_with(py, parts.iter().map(Bytes::len).sum(), |mut rest| {
            for part in &parts {
                rest.split_off_mut(..part.len()).expect("the lengths add up").copy_from_slice(part);
            }
            Ok(())
        })
    }

    fn put(&self, py: Python, path: &str, data: &[u8]) -> PyResult<()> {
        let path = parse(path)?;
        self.0.call(py, |files| files.put(&path, Bytes::copy_from_slice(data)))
    }

    fn write(&self, py: Python, path: &str, offset: u64, data: &[u8]) -> PyResult<()> {
        let path = parse(path)?;
        self.0.call(py, |files| files.write(&path, offset, Bytes::copy_from_slice(data)))
    }

    fn append(&self, py: Python, path: &str, data: &[u8]) -> PyResult<()> {
        let path = parse(path)?;
        self.0.call(py, |files| files.append(&path, Bytes::copy_from_slice(data)))
    }

    fn truncate(&self, py: Python, path: &str, size: u64) -> PyResult<()> {
        self.perform(py, Op::Truncate { path: parse(path)?, size })
    }

    fn mkdir(&self, py: Python, path: &str, parents: bool) -> PyResult<()> {
        self.perform(py, Op::Mkdir { path: parse(path)?, parents, mode: None })
    }

    fn rename(&self, py: Python, source: &str, target: &str, replace: bool) -> PyResult<()> {
        self.perform(py, Op::Rename { from: parse(source)?, to: parse(target)?, replace })
    }

    fn copy(&self, py: Python, source: &str, target: &str, recursive: bool) -> PyResult<()> {
        self.perform(py, Op::Clone { from: parse(source)?, to: parse(target)?, recursive })
    }

    fn remove(&self, py: Python, path: &str, recursive: bool) -> PyResult<()> {
        let what = if recursive { Removal::Tree } else { Removal::FileOrEmptyFolder };
        self.perform(py, Op::Remove { path: parse(path)?, what })
    }

    fn link(&self, py: Python, target: &str, path: &str) -> PyResult<()> {
        self.perform(py, Op::Link { target: parse(target)?, path: parse(path)? })
    }

    fn symlink(&self, py: Python, target: String, path: &str) -> PyResult<()> {
        self.perform(py, Op::Symlink { target, path: parse(path)? })
    }

    fn chmod(&self, py: Python, path: &str, mode: u16) -> PyResult<()> {
        let change = AttributeChange { mode: Some(mode), ..Default::default() };
        self.perform(py, Op::SetAttributes { path: parse(path)?, change })
    }

    fn chown(&self, py: Python, path: &str, owner: Option<String>, group: Option<String>) -> PyResult<()> {
        let change = AttributeChange { owner, group, ..Default::default() };
        self.perform(py, Op::SetAttributes { path: parse(path)?, change })
    }

    fn create_snapshot(&self, py: Python, name: String) -> PyResult<()> {
        self.0.call(py, |files| files.create_snapshot(&name))
    }

    fn delete_snapshot(&self, py: Python, name: String) -> PyResult<()> {
        self.perform(py, Op::DeleteSnapshot { name })
    }
}
