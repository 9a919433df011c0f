//! A streaming writer: a file that is only written. Its bytes stream to datanodes, and one step names them all when it
//! closes.
//!
//! So nobody sees half of it, a writer that dies changes nothing, and outside a transaction it has read nothing that
//! could conflict, however long it stayed open.

use bytes::Bytes;
use pactfs_client::{Change, Stager};
use pactfs_types::op::{IfExists, Op, WriteAt};
use pactfs_types::{Error, FsPath, Result};
use pyo3::prelude::*;
use tokio::sync::Mutex;

use crate::files::{Files, parse};
use crate::runtime::Local;

/// Below this a write is left to share a block with its neighbours.
const STREAMED_BYTES_MIN: usize = 128 << 10;

/// Empty once it is finished, or after a write that failed or was interrupted, which may have left a hole.
#[pyclass(frozen)]
pub struct Writer(Local<Mutex<Option<Unfinished>>>);

struct Unfinished {
    path: FsPath,
    change: Change,
    stream: Option<SequentialWrites>,
}

/// Writes that follow one another, and so fill whole blocks.
struct SequentialWrites {
    stager: Stager,
    start: WriteAt,
    next: WriteAt,
}

#[pymethods]
impl Writer {
    /// `mode` is `w`, `x` or `a`, as for Python's `open`.
    #[new]
    fn new(py: Python, files: &Files, path: &str, mode: char, parents: bool) -> PyResult<Self> {
        let (path, mut change) = (parse(path)?, files.files.call(py, |files| files.change())?);
        change.extend(path.parent().filter(|_| parents).map(|path| Op::Mkdir { path, parents, mode: None }));
        let if_exists = match mode {
            'w' => IfExists::Truncate,
            'x' => IfExists::Refuse,
            _ => IfExists::Keep,
        };
        change.push(Op::Create { path: path.clone(), if_exists, mode: None });
        Ok(Self(Local::new(Mutex::new(Some(Unfinished { path, change, stream: None })))))
    }

    /// With no offset, wherever the file ends at commit.
    fn write(&self, py: Python, offset: Option<u64>, data: &[u8]) -> PyResult<()> {
        self.continue_with(py, |mut file| async move {
            file.write(offset.map_or(WriteAt::End, WriteAt::Offset), Bytes::copy_from_slice(data)).await?;
            Ok(Some(file))
        })
    }

    /// The writer's transaction, for reads that must still hold when it commits.
    fn files(&self, py: Python) -> PyResult<Files> {
        let files = self.0.call(py, |state| async move {
            Ok(pactfs_client::Files::beneath(&state.lock().await.as_ref().ok_or_else(failed)?.change))
        });
        files.map(Files::new)
    }

    fn truncate(&self, py: Python, size: u64) -> PyResult<()> {
        self.continue_with(py, |mut file| async move {
            file.end_stream().await?;
            file.change.push(Op::Truncate { path: file.path.clone(), size });
            Ok(Some(file))
        })
    }

    fn finish(&self, py: Python) -> PyResult<()> {
        self.continue_with(py, |mut file| async move {
            file.end_stream().await?;
            file.change.apply().await.map(|()| None)
        })
    }
}

impl Writer {
    fn continue_with<F>(&self, py: Python, work: impl FnOnce(Unfinished) -> F + Send) -> PyResult<()>
    where
        F: Future<Output = Result<Option<Unfinished>>> + Send,
    {
        self.0.call(py, |state| async move {
            let mut state = state.lock().await;
            *state = work(state.take().ok_or_else(failed)?).await?;
            Ok(())
        })
    }
}

fn failed() -> Error {
    Error::invalid("an earlier write to this file failed, so none of it was kept")
}

impl Unfinished {
    async fn write(&mut self, at: WriteAt, data: Bytes) -> Result<()> {
        if self.stream.as_ref().is_none_or(|stream| stream.next != at) {
            self.end_stream().await?;
            if data.len() < STREAMED_BYTES_MIN {
                return self.change.write(&self.path, at, data).await;
            }
        }
        let stream = self.stream.get_or_insert_with(|| SequentialWrites {
            stager: self.change.stager(None),
            start: at,
            next: at,
        });
        if let WriteAt::Offset(next) = &mut stream.next {
            *next = next.saturating_add(data.len() as u64);
        }
        stream.stager.write(data).await
    }

    async fn end_stream(&mut self) -> Result<()> {
        if let Some(SequentialWrites { stager, start, .. }) = self.stream.take() {
            self.change.push(stager.finish().await?.write_op(&self.path, start));
        }
        Ok(())
    }
}
