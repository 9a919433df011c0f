//! DeleteObject and DeleteObjects. All keys of a request go in one transaction, though each may be refused by itself.
//!
//! In S3 a prefix goes with its last key. So the folders that a PUT has [implied](IMPLIED_FOLDER) are removed once they are
//! empty. That is a transaction of its own, because reading a folder's names would make all deletions in it conflict.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use http::HeaderMap;
use pactfs_client::{Files, Transaction};
use pactfs_types::acl::Acls;
use pactfs_types::objects::IMPLIED_FOLDER;
use pactfs_types::op::{Answer, Detail, Kind, Op, Removal, Stat, Step};
use pactfs_types::{ErrorKind, FsPath, Result};
use s3s::{S3Error, S3Request, S3Response, S3Result, dto, s3_error};

use super::place::{by_no_link, check_version, find_bucket, path_of, stat_folder};
use crate::body::BodyLog;
use crate::callers::{Admitted, Caller};
use crate::checksums::{Algorithm, Hasher};
use crate::conditions;
use crate::errors::{OrS3, from_fs, is_absence};
use crate::headers::text;
use crate::object::{Look, Object};

/// As in S3.
const KEYS_MAX: usize = 1000;
const SET_GROUP_ID: u16 = 0o2000;
const USUAL_FOLDER_MODE: u16 = 0o755;

/// One key, and what its object must be like.
struct Deletion {
    path: FsPath,
    etag: Option<String>,
    size: Option<i64>,
    modified: Option<dto::Timestamp>,
}

pub async fn one(
    Admitted { caller, .. }: &Admitted,
    S3Request { input, headers, .. }: S3Request<dto::DeleteObjectInput>,
) -> S3Result<S3Response<dto::DeleteObjectOutput>> {
    let (path, etag) = (path_of(&input.bucket, &input.key)?, text(&headers, "if-match").map(str::to_owned));
    let deletion = Deletion { path, etag, size: input.if_match_size, modified: input.if_match_last_modified_time };
    match delete(caller, &input.bucket, &[deletion]).await?.pop().flatten() {
        Some(refusal) => Err(refusal),
        None => Ok(S3Response::new(dto::DeleteObjectOutput::default())),
    }
}

pub async fn many(
    Admitted { caller, .. }: &Admitted,
    S3Request { input, headers, extensions, .. }: S3Request<dto::DeleteObjectsInput>,
) -> S3Result<S3Response<dto::DeleteObjectsOutput>> {
    if let Some(body) = extensions.get::<Arc<BodyLog>>().map(|log| log.copy.lock()).filter(|body| !body.is_empty()) {
        let mut hasher = Hasher::new(Algorithm::of_request(&headers)?);
        hasher.update(&body);
        hasher.finish().check(&headers, &HeaderMap::new())?;
    }
    if input.delete.objects.len() > KEYS_MAX {
        return Err(s3_error!(MalformedXML, "one request may delete at most {KEYS_MAX} keys"));
    }
    let (mut named, mut deletions, mut outcomes) = (Vec::new(), Vec::new(), Vec::new());
    for dto::ObjectIdentifier { key, version_id, e_tag, size, last_modified_time } in input.delete.objects {
        let path = check_version(version_id.as_deref()).and_then(|()| path_of(&input.bucket, &key));
        match path
            .and_then(|path| if key.is_empty() { Err(s3_error!(InvalidArgument, "a key is empty")) } else { Ok(path) })
        {
            Ok(path) => {
                deletions.push(Deletion {
                    path,
                    etag: e_tag.map(dto::ETag::into_value),
                    size,
                    modified: last_modified_time,
                });
                named.push((key, version_id));
            }
            Err(refusal) => outcomes.push(((key, version_id), Some(refusal))),
        }
    }
    outcomes.extend(named.into_iter().zip(delete(caller, &input.bucket, &deletions).await?));
    let (mut deleted, mut errors) = (Vec::new(), Vec::new());
    for ((key, version_id), refusal) in outcomes {
        match refusal {
            None if input.delete.quiet == Some(true) => {}
            None => deleted.push(dto::DeletedObject { key: Some(key), version_id, ..Default::default() }),
            Some(refusal) => {
                let (code, message) = (Some(refusal.code().as_str().to_owned()), refusal.message().map(str::to_owned));
                errors.push(dto::Error { key: Some(key), version_id, code, message });
            }
        }
    }
    Ok(S3Response::new(dto::DeleteObjectsOutput { deleted: Some(deleted), errors: Some(errors), ..Default::default() }))
}

/// Gives the refusal of each, if it has one. As in S3, deleting what does not exist succeeds, unless there is a condition.
async fn delete(caller: &Caller, bucket: &str, deletions: &[Deletion]) -> S3Result<Vec<Option<S3Error>>> {
    find_bucket(caller, bucket).await?;
    let refusals = caller.transact(|txn| delete_within(caller, txn, deletions)).await?;
    let folders_of =
        |it: &Deletion| [it.path.must_be_folder().then(|| it.path.clone().without_final_slash()), it.path.parent()];
    // The keys are gone whatever becomes of this. What it leaves shows in listings, and can be deleted.
    let done = deletions.iter().zip(&refusals).filter(|(_, refusal)| refusal.is_none());
    _ = prune(caller, done.flat_map(|(it, _)| folders_of(it)).flatten().collect()).await;
    Ok(refusals)
}

async fn delete_within(
    caller: &Caller,
    txn: Transaction,
    deletions: &[Deletion],
) -> S3Result<(Step, Vec<Option<S3Error>>)> {
    let mut refusals = Vec::from_iter(deletions.iter().map(|_| None));
    let mut is_marker = vec![false; deletions.len()];
    let looked_at = Vec::from_iter((0..deletions.len()).filter(|&nth| deletions[nth].needs_look()));
    if !looked_at.is_empty() {
        let looks = looked_at.iter().map(|&nth| Object::ops(&deletions[nth].path, Look::Note)).collect();
        for (nth, result) in looked_at.into_iter().zip(caller.run_each(&txn, looks).await.or_s3()?) {
            match result.and_then(Object::from_answers) {
                Ok(object) if deletions[nth].allows(&object) => is_marker[nth] = object.is_marker(),
                Ok(_) => refusals[nth] = Some(conditions::failed()),
                Err(error) if !is_absence(&error) => refusals[nth] = Some(from_fs(error)),
                Err(_) => refusals[nth] = deletions[nth].is_conditional().then(conditions::failed),
            }
        }
    }
    // What is in a folder goes before the folder.
    let mut order = Vec::from_iter((0..deletions.len()).filter(|&nth| refusals[nth].is_none()));
    order.sort_by_key(|&nth| std::cmp::Reverse(&deletions[nth].path));
    let remove = |&nth: &usize| {
        let path = deletions[nth].path.clone();
        let what = if path.must_be_folder() { Removal::EmptyFolder } else { Removal::File };
        vec![by_no_link(&path), Op::Remove { what, path }]
    };
    let (results, mut unmark) = (caller.run_each(&txn, order.iter().map(remove).collect()).await.or_s3()?, Step::new());
    for (nth, error) in order.into_iter().zip(results).filter_map(|(nth, result)| Some((nth, result.err()?))) {
        if error.kind == ErrorKind::NotEmpty && is_marker[nth] {
            unmark.push(Op::WriteNote { path: deletions[nth].path.clone(), note: Bytes::from_static(IMPLIED_FOLDER) });
        } else if !is_absence(&error) && !matches!(error.kind, ErrorKind::NotEmpty | ErrorKind::IsADirectory) {
            refusals[nth] = Some(from_fs(error));
        }
    }
    Ok((unmark, refusals))
}

impl Deletion {
    fn needs_look(&self) -> bool {
        self.path.must_be_folder() || self.is_conditional()
    }

    fn is_conditional(&self) -> bool {
        self.etag.is_some() || self.size.is_some() || self.modified.is_some()
    }

    fn allows(&self, object: &Object) -> bool {
        (object.suits(&self.path) || !self.is_conditional())
            && self.etag.as_ref().is_none_or(|etags| conditions::lists(etags, &object.etag()))
            && self.size.is_none_or(|size| size as u64 == object.stat.size)
            && self.modified.as_ref().is_none_or(|time| *time == object.modified().into())
    }
}

/// Removes those of `folders` that are implied, empty and [as a PUT makes them](is_as_new), and then the same for the folders above them.
async fn prune(caller: &Caller, mut folders: BTreeSet<FsPath>) -> S3Result<()> {
    loop {
        folders.retain(|folder| folder.names().nth(1).is_some());
        let likely = needless(caller, &caller.files, Vec::from_iter(folders)).await.or_s3()?;
        if likely.is_empty() {
            return Ok(());
        }
        let remove = async |txn: Transaction| {
            let certain = needless(caller, &txn, likely.clone()).await.or_s3()?;
            // One that the user may not remove must not keep the others.
            let steps = certain.into_iter().map(|path| vec![Op::Remove { path, what: Removal::EmptyFolder }]).collect();
            caller.run_each(&txn, steps).await.or_s3().map(|_| (Step::new(), ()))
        };
        caller.transact(remove).await?;
        folders = likely.iter().filter_map(FsPath::parent).collect();
    }
}

async fn needless(caller: &Caller, files: &Files, folders: Vec<FsPath>) -> Result<Vec<FsPath>> {
    if folders.is_empty() {
        return Ok(folders);
    }
    let look = |path: &FsPath| {
        vec![
            by_no_link(path),
            Op::ReadNote { path: path.clone() },
            Op::List { path: path.clone(), after: None, limit: 1, detail: Detail::Names },
            stat_folder(path),
            stat_folder(&path.parent().expect("it is in a bucket")),
        ]
    };
    let results = caller.run_each(files, folders.iter().map(look).collect()).await?;
    let mut needless = Vec::new();
    for (path, result) in folders.into_iter().zip(results) {
        if let Ok([_, Answer::Note(note), Answer::Listing(names), Answer::Stat(folder), Answer::Stat(above)]) =
            result.as_deref()
            && note == IMPLIED_FOLDER
            && names.entries.is_empty()
            && is_as_new(caller, folder, above).await?
        {
            needless.push(path);
        }
    }
    Ok(needless)
}

/// Whether the caller's next PUT would give it the permissions, copies and coding that it has. One that its owner has closed must not come back open.
async fn is_as_new(caller: &Caller, folder: &Stat, above: &Stat) -> Result<bool> {
    let (mode, acls) = above.acls.bequest(Kind::Dir, 0o777).unwrap_or((USUAL_FOLDER_MODE, Acls::NONE));
    let inherits_group = above.mode & SET_GROUP_ID;
    Ok(match (folder.mode, &folder.acls) == (mode | inherits_group, &acls) {
        false => false,
        true if (folder.copies, folder.coding) != (above.copies, above.coding) => false,
        true if inherits_group != 0 => folder.group == above.group,
        // With the usual mode, its group has only everybody's rights.
        true => acls.is_none() || folder.group == caller.client.whoami().await?.primary_group(),
    })
}
