//! Bindings for the operations on files, for a client, a transaction and a participant alike.

use std::path::PathBuf;

use bytes::Bytes;
use pactfs_client::{TO_THE_END, check_joinable};
use pactfs_types::op::{Answer, AttributeChange, Detail, Fields, Listing, Op, Removal, WriteAt};
use pactfs_types::{Error, ErrorKind, FsPath, Result};
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::convert::{entries_without_acls, json, without_acls};
use crate::replacing;
use crate::runtime::{Local, raise};
use crate::stream::Stream;

#[pyclass(frozen)]
pub struct Files {
    pub files: Local<pactfs_client::Files>,
    at_snapshot: bool,
}

impl Files {
    pub fn new(files: pactfs_client::Files) -> Self {
        Self { files: Local::new(files), at_snapshot: false }
    }

    /// A missing snapshot must not pass for a missing file, which callers take in their stride.
    fn look<'a, R: Send, F>(&'a self, py: Python, work: impl FnOnce(&'a pactfs_client::Files) -> F) -> PyResult<R>
    where
        F: Future<Output = Result<R>> + Send,
    {
        let is_missing = |error: &Error| self.at_snapshot && error.kind == ErrorKind::NotFound;
        self.files.call(py, |files| {
            let work = work(files);
            async move {
                match work.await {
                    Err(error) if is_missing(&error) => match files.lstat(&FsPath::root()).await {
                        Ok(_) => Err(error),
                        Err(of_root) if is_missing(&of_root) => Err(Error::invalid(of_root.message)),
                        Err(other) => Err(other),
                    },
                    result => result,
                }
            }
        })
    }

    fn perform(&self, py: Python, op: Op) -> PyResult<()> {
        self.perform_below(py, None, op)
    }

    /// In the same step it makes `parent`, so that a failure leaves no new folder.
    fn perform_below(&self, py: Python, parent: Option<&str>, op: Op) -> PyResult<()> {
        let make = parent.map(parse).transpose()?.map(|path| Op::Mkdir { path, parents: true, mode: None });
        self.files.call(py, |files| files.run(make.into_iter().chain([op]).collect())).map(drop)
    }
}

pub fn parse(path: &str) -> PyResult<FsPath> {
    path.parse().map_err(raise)
}

/// `inode` is as `stat` gave it.
fn expect(path: &FsPath, inode: &str) -> PyResult<Op> {
    Ok(Op::Expect { path: path.clone(), inode: from_json(inode)? })
}

fn from_json<T: serde::de::DeserializeOwned>(record: &str) -> PyResult<T> {
    serde_json::from_str(record).map_err(|error| raise(Error::invalid(error.to_string())))
}

#[pymethods]
impl Files {
    #[staticmethod]
    fn join(cluster: Option<PathBuf>) -> PyResult<Option<Self>> {
        let Some(joined) = pactfs_client::Files::join_from_env() else { return Ok(None) };
        check_joinable(cluster.as_deref()).map_err(raise)?;
        Ok(Some(Self::new(joined)))
    }

    fn at(&self, snapshot: &str) -> PyResult<Self> {
        Ok(Self { at_snapshot: true, ..Self::new(self.files.get()?.at(snapshot)) })
    }

    fn consistent(&self, py: Python) -> PyResult<Self> {
        let files = self.look(py, |files| files.consistent())?;
        Ok(Self { at_snapshot: self.at_snapshot, ..Self::new(files) })
    }

    fn owe(&self, py: Python, name: &str) -> PyResult<()> {
        self.files.call(py, |files| files.owe(name))
    }

    fn settle(&self, py: Python, name: &str) -> PyResult<()> {
        self.files.call(py, |files| files.settle(name))
    }

    /// A transaction conflicts with a change to any of the `fields` that it asks for.
    #[pyo3(signature = (path, follow, fields = "basic"))]
    fn stat(&self, py: Python, path: &str, follow: bool, fields: &str) -> PyResult<String> {
        let path = parse(path)?;
        let fields = match fields {
            "basic" => Fields::Basic,
            "posix" => Fields::Posix,
            _ => Fields::All,
        };
        self.look(py, async |files| files.stat_fields(&path, follow, fields).await).map(without_acls).and_then(json)
    }

    fn link_destination(&self, py: Python, target: &str) -> PyResult<String> {
        let site = self.look(py, |files| files.site())?;
        Ok(pactfs_types::site::link_destination(site.as_ref(), target).to_owned())
    }

    fn list(&self, py: Python, path: &str, prefix: &str, stats: bool) -> PyResult<String> {
        let path = parse(path)?;
        self.look(py, |files| {
            files.list_starting(&path, prefix, if stats { Detail::Fields(Fields::Posix) } else { Detail::Names })
        })
        .map(entries_without_acls)
        .and_then(json)
    }

    #[pyo3(signature = (path, prefix, after))]
    fn list_page(&self, py: Python, path: &str, prefix: &str, after: Option<&str>) -> PyResult<String> {
        let path = parse(path)?;
        self.look(py, |files| {
            files.list_page_starting(&path, prefix, after.map(str::to_owned), Detail::Fields(Fields::Posix))
        })
        .and_then(|page| json(Listing { entries: entries_without_acls(page.entries), ..page }))
    }

    /// Which version of the file this transaction has now. It counts as no read.
    fn version(&self, py: Python, path: &str) -> PyResult<String> {
        let path = parse(path)?;
        self.look(py, |files| files.version(&path)).and_then(json)
    }

    /// With a `version`, it fails if the transaction has rewritten those bytes since.
    #[pyo3(signature = (path, offset, size, version = None))]
    fn read<'py>(
        &self,
        py: Python<'py>,
        path: &str,
        offset: u64,
        size: Option<u64>,
        version: Option<&str>,
    ) -> PyResult<Bound<'py, PyBytes>> {
        let (path, version) = (parse(path)?, version.map(from_json).transpose()?);
        let parts = self.look(py, async |files| {
            let (mut reader, mut parts) = (files.reader(&path, offset, size.unwrap_or(TO_THE_END)), Vec::new());
            if let Some(version) = version {
                reader = reader.of_version(version);
            }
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

    /// It reads ahead, and so is not for a transaction that may write: all that it fetches would count as read.
    fn stream(&self, path: &str, offset: u64) -> PyResult<Stream> {
        Ok(Stream::new(self.files.get()?.reader(&parse(path)?, offset, TO_THE_END)))
    }

    /// Where a file's stored bytes lie. Blocks are written once, so equal extents mean equal bytes.
    fn extents(&self, py: Python, path: &str) -> PyResult<String> {
        let path = parse(path)?;
        self.look(py, async |files| {
            let (mut found, mut offset) = (Vec::new(), 0);
            loop {
                let step = vec![Op::Locate { path: path.clone(), offset, length: TO_THE_END }];
                let Some(Answer::Located(page)) = files.run(step).await?.pop() else {
                    return Err(Error::unavailable("the coordinator did not say where the bytes are"));
                };
                for extent in &page.extents {
                    let block = page.blocks[extent.block as usize].id;
                    found.push((extent.file_offset, extent.bytes, block, extent.block_offset));
                }
                if page.end_of_file {
                    return Ok(found);
                }
                offset = page.end;
            }
        })
        .and_then(json)
    }

    fn put(&self, py: Python, path: &str, data: &[u8]) -> PyResult<()> {
        let path = parse(path)?;
        self.files.call(py, |files| files.put(&path, Bytes::copy_from_slice(data)))
    }

    fn write(&self, py: Python, path: &str, offset: u64, data: &[u8]) -> PyResult<()> {
        let path = parse(path)?;
        self.files.call(py, |files| files.write(&path, offset, Bytes::copy_from_slice(data)))
    }

    fn append(&self, py: Python, path: &str, data: &[u8]) -> PyResult<()> {
        let path = parse(path)?;
        self.files.call(py, |files| files.append(&path, Bytes::copy_from_slice(data)))
    }

    fn truncate(&self, py: Python, path: &str, size: u64) -> PyResult<()> {
        self.perform(py, Op::Truncate { path: parse(path)?, size })
    }

    fn expect(&self, py: Python, path: &str, inode: &str) -> PyResult<()> {
        self.perform(py, expect(&parse(path)?, inode)?)
    }

    /// Creates nothing, and with no offset appends. `inode` is expected last, since that would waive the file's mode.
    fn write_open(
        &self,
        py: Python,
        path: &str,
        inode: Option<&str>,
        offset: Option<u64>,
        data: &[u8],
    ) -> PyResult<()> {
        let path = parse(path)?;
        let expected = inode.map(|inode| expect(&path, inode)).transpose()?;
        self.files.call(py, async |files| {
            let mut change = files.change().await?;
            change.write(&path, offset.map_or(WriteAt::End, WriteAt::Offset), Bytes::copy_from_slice(data)).await?;
            change.extend(expected);
            change.apply().await
        })
    }

    fn truncate_open(&self, py: Python, path: &str, inode: Option<&str>, size: u64) -> PyResult<()> {
        let path = parse(path)?;
        let expected = inode.map(|inode| expect(&path, inode)).transpose()?;
        let step = [Op::Truncate { path, size }].into_iter().chain(expected).collect();
        self.files.call(py, |files| files.run(step)).map(drop)
    }

    fn mkdir(&self, py: Python, path: &str, parents: bool) -> PyResult<()> {
        self.perform(py, Op::Mkdir { path: parse(path)?, parents, mode: None })
    }

    fn rename(&self, py: Python, source: &str, target: &str, replace: bool, parent: Option<&str>) -> PyResult<()> {
        self.perform_below(py, parent, Op::Rename { from: parse(source)?, to: parse(target)?, replace })
    }

    fn copy(&self, py: Python, source: &str, target: &str, recursive: bool, parent: Option<&str>) -> PyResult<()> {
        self.perform_below(py, parent, Op::Clone { from: parse(source)?, to: parse(target)?, recursive })
    }

    /// Whether everybody may pass through it.
    fn is_open_to_all(&self, py: Python, folder: &str) -> PyResult<bool> {
        let path = parse(folder)?;
        let stat = self.look(py, async |files| files.stat_fields(&path, true, Fields::Basic).await)?;
        Ok(stat.plain_mode() & 0o011 == 0o011)
    }

    /// As `copy` of a file, for fsspec, whose callers count on a file that is written over keeping its permissions.
    fn copy_over(&self, py: Python, source: &str, target: &str, is_private: bool) -> PyResult<()> {
        let (from, to) = (&parse(source)?, &parse(target)?);
        self.files.call(py, |files| files.atomically(move |files| replacing::copy_over(files, from, to, is_private)))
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
        self.files.call(py, |files| files.create_snapshot(&name))
    }

    fn delete_snapshot(&self, py: Python, name: String) -> PyResult<()> {
        self.perform(py, Op::DeleteSnapshot { name })
    }
}
