//! Comparing the bytes of local files with those of their namesakes in pactfs.
//!
//! Equal sizes and times prove nothing: all files of one commit have one time, and `touch` can give a file any.
//!
//! A file that cannot be read counts as different. If it is the copy, it is replaced. If it is the original, copying
//! it reports the cause. But in an outage each file would wait for the whole timeout, so the caller is asked whether to go on.

use std::fs::File;
use std::io::Read;

use anyhow::Result;
use bytes::Bytes;
use pactfs_client::{FileRange, TO_THE_END};
use pactfs_types::{Error, ErrorKind};

use crate::facts::Facts;
use crate::local::LocalTree;
use crate::stored::StoredTree;
use crate::tree::{join, split};

/// A file up to this long is fetched in one request with the others of its batch.
const SMALL_FILE_BYTES_MAX: u64 = 4 << 20;

/// For each of `files` in `folder`, as the local tree has listed it, whether both trees have the same bytes there.
pub async fn have_same_bytes(
    local: &LocalTree,
    stored: &StoredTree,
    folder: &str,
    files: Vec<(String, Facts)>,
    on_outage: impl AsyncFn(Error) -> Result<()>,
) -> Result<Vec<bool>> {
    let (mut are_same, mut ranges, mut small_files) = (Vec::new(), Vec::new(), Vec::new());
    for (place, (name, listed)) in files.into_iter().enumerate() {
        let path = join(folder, &name);
        if listed.size > SMALL_FILE_BYTES_MAX {
            let compared = compare_large(local, stored, path, listed).await;
            if let Some(outage) = compared.as_ref().err().and_then(|it| it.downcast_ref()).filter(|it| is_outage(it)) {
                on_outage(outage.clone()).await?;
            }
            are_same.push(compared.unwrap_or(false));
        } else {
            are_same.push(false);
            ranges.push(FileRange { path: stored.path(&path)?, offset: 0, length: listed.size + 1 });
            small_files.push((place, path, listed));
        }
    }
    let read = if ranges.is_empty() { Vec::new() } else { stored.files.read_many(&ranges).await? };
    if let Some(outage) = read.iter().filter_map(|it| it.as_ref().err()).find(|it| is_outage(it)) {
        on_outage(outage.clone()).await?;
    }
    let folder = folder.to_owned();
    let compare_small = move |local: &LocalTree| {
        let folder = local.open_folder(&folder)?;
        for ((place, path, listed), bytes) in small_files.into_iter().zip(read) {
            let compare = || {
                let (file, bytes) = (local.open_file(&folder, &path, &listed)?, bytes?);
                let is_same = bytes.len() as u64 == listed.size && goes_on_with(&file, &bytes)?;
                local.check_unchanged(&file, &path, &listed).map(|()| is_same)
            };
            are_same[place] = compare().unwrap_or(false);
        }
        Ok(are_same)
    };
    local.with(compare_small).await
}

fn is_outage(error: &Error) -> bool {
    error.kind == ErrorKind::Unavailable
}

async fn compare_large(local: &LocalTree, stored: &StoredTree, path: String, listed: Facts) -> Result<bool> {
    let mut reader = stored.files.reader(&stored.path(&path)?, 0, TO_THE_END);
    let (opened, expected) = (path.clone(), listed.clone());
    let open = move |local: &LocalTree| local.open_file(&local.open_folder(split(&opened).0)?, &opened, &expected);
    let (mut file, mut compared) = (local.with(open).await?, 0);
    while let Some(bytes) = reader.next().await? {
        compared += bytes.len() as u64;
        let is_same;
        (is_same, file) = local.with(move |_| Ok((goes_on_with(&file, &bytes)?, file))).await?;
        if !is_same {
            return Ok(false);
        }
    }
    local.with(move |local| local.check_unchanged(&file, &path, &listed).map(|()| compared == listed.size)).await
}

fn goes_on_with(mut file: &File, bytes: &Bytes) -> Result<bool> {
    let mut next = vec![0; bytes.len()];
    file.read_exact(&mut next)?;
    Ok(next == *bytes)
}
