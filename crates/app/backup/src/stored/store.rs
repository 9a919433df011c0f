//! The object store under a target: a folder or an S3 bucket. Failures that may pass are waited out.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::list::{PaginatedListOptions, PaginatedListResult, PaginatedListStore};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{
    ClientOptions, Error, GetOptions, GetResultPayload, ObjectStore, ObjectStoreExt, PutMode, PutPayload, RetryConfig,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, watch};

use super::genuine::{GenuineConnector, NO_BUCKET, NOT_GENUINE};

/// The object that makes a folder or a prefix a target.
pub const LABEL: &str = "pactfs-backup.json";
/// Random bytes that are deleted when a full target must take a new catalog.
const SPARE_ROOM: &str = "spare-room";
/// The library has this in the name of a file that it is writing.
const UNFINISHED: char = '#';
const REQUESTS_MAX: usize = 32;
const REQUEST_TIME_MAX: Duration = Duration::from_secs(3600);
/// A request that has taken this long is reported, and goes on.
const SLOW: Duration = Duration::from_secs(60);
const PAUSE_MAX: Duration = Duration::from_secs(10);
const CONFIRMATIONS_MAX: usize = 10;
const SET_GROUP_ID: u32 = 0o2000;

/// How long a request may go on.
#[derive(Clone, Copy)]
pub struct Patience {
    /// It is tried again until it has waited this long. Time in which the target was sending does not count.
    pub failing: Duration,
    /// It is given up once the target has sent nothing for this long.
    pub silent: Duration,
}

impl From<Duration> for Patience {
    fn from(time: Duration) -> Self {
        Self { failing: time, silent: time.max(Duration::from_secs(1)) }
    }
}

/// The target has answered, and an object is not what was stored.
#[derive(Debug)]
pub struct Damaged(String);

impl fmt::Display for Damaged {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl std::error::Error for Damaged {}

/// Where a target is, with what it takes to get in. Since format 4.
#[derive(Clone, Serialize, Deserialize)]
pub enum TargetAddress {
    Folder(PathBuf),
    S3 { bucket: String, prefix: String, variables: BTreeMap<String, String> },
}

impl TargetAddress {
    /// Of `environment`, the `AWS_*` variables count. They must hold a key, or the library would ask the network for one.
    pub fn parse(text: &str, environment: impl IntoIterator<Item = (String, String)>) -> Result<Self> {
        let Some(rest) = text.strip_prefix("s3://") else {
            ensure!(!text.contains("://"), "{text} is neither a folder nor s3://BUCKET/PREFIX");
            return Ok(Self::Folder(std::path::absolute(text)?.components().collect()));
        };
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        ensure!(!bucket.is_empty(), "{text} names no bucket");
        let counts = |(name, value): &(String, String)| name.starts_with("AWS_") && !value.is_empty();
        let variables = BTreeMap::from_iter(environment.into_iter().filter(counts));
        for name in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"] {
            ensure!(variables.contains_key(name), "set {name} to reach {text}");
        }
        Ok(Self::S3 { bucket: bucket.to_owned(), prefix: prefix.trim_matches('/').to_owned(), variables })
    }

    /// The machine or the server on which the address means this target.
    pub(crate) fn host(&self) -> String {
        let Self::S3 { variables, .. } = self else {
            return rustix::system::uname().nodename().to_string_lossy().into_owned();
        };
        let url =
            ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"].iter().find_map(|name| variables.get(*name));
        let without_password = url.and_then(|url| url.trim_end_matches('/').rsplit('@').next());
        without_password.unwrap_or("Amazon").to_owned()
    }
}

impl fmt::Display for TargetAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(folder) => folder.display().fmt(f),
            Self::S3 { bucket, prefix, .. } => write!(f, "s3://{bucket}/{prefix}"),
        }
    }
}

pub struct Store {
    pub address: TargetAddress,
    /// Why a request is waiting, if one is.
    pub trouble: watch::Sender<Option<String>>,
    /// Where a folder's address led when this was opened. A link on the way may since lead to another.
    folder: Option<PathBuf>,
    /// For S3, the same as `objects`.
    bucket: Option<AmazonS3>,
    objects: Box<dyn ObjectStore>,
    top: Path,
    label: OnceLock<Bytes>,
    patience: Patience,
    last_heard: Mutex<Instant>,
    /// When part of a download last came.
    last_moved: Mutex<Instant>,
    /// If it is set, an object that stays unreadable while the rest of the target answers is [`Damaged`].
    judges_after: Option<Patience>,
    requests: Semaphore,
}

/// The last parts of the names directly below a prefix.
#[derive(Default)]
pub struct Children {
    pub objects: Vec<String>,
    pub folders: Vec<String>,
}

impl Store {
    pub async fn open(address: TargetAddress, patience: Patience) -> Result<Arc<Self>> {
        Self::open_with(&address, address.clone(), patience, None).await
    }

    /// The same target, for a reader that would rather give an object up than wait for it without end.
    pub async fn judging_after(&self, patience: Patience) -> Result<Arc<Self>> {
        let place = self.folder.clone().map_or_else(|| self.address.clone(), TargetAddress::Folder);
        let mut store = Self::open_with(&place, self.address.clone(), self.patience, Some(patience)).await?;
        Arc::get_mut(&mut store).expect("it is new").trouble = self.trouble.clone();
        self.label.get().into_iter().for_each(|label| store.expect_label(label.clone()));
        Ok(store)
    }

    async fn open_with(
        place: &TargetAddress,
        address: TargetAddress,
        patience: Patience,
        judges_after: Option<Patience>,
    ) -> Result<Arc<Self>> {
        let (objects, top, folder, bucket): (Box<dyn ObjectStore>, _, _, _) = match place {
            TargetAddress::Folder(folder) => {
                let folder = folder.clone();
                let resolving = tokio::task::spawn_blocking(move || {
                    let existing = folder.ancestors().find(|it| it.exists()).context("there is no root folder")?;
                    anyhow::Ok(existing.canonicalize()?.join(folder.strip_prefix(existing)?))
                });
                let resolved = tokio::time::timeout(patience.silent, resolving).await;
                let top = resolved.map_err(|_| silent(&address, patience))???;
                (Box::new(LocalFileSystem::new().with_fsync(true)), Path::from_absolute_path(&top)?, Some(top), None)
            }
            TargetAddress::S3 { bucket, prefix, variables } => {
                let is_plain =
                    |(name, url): (&String, &String)| name.contains("ENDPOINT") && url.starts_with("http://");
                let options = ClientOptions::new().with_timeout(REQUEST_TIME_MAX);
                let mut s3 = AmazonS3Builder::new()
                    .with_http_connector(GenuineConnector)
                    .with_client_options(options.with_allow_http(variables.iter().any(is_plain)))
                    .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
                for (name, value) in variables {
                    if let Ok(key) = name.to_ascii_lowercase().parse::<AmazonS3ConfigKey>() {
                        s3 = s3.with_config(key, value);
                    }
                }
                let bucket = s3.with_bucket_name(bucket).build()?;
                (Box::new(bucket.clone()), Path::parse(prefix)?, None, Some(bucket))
            }
        };
        let (trouble, requests) = (watch::Sender::new(None), Semaphore::new(REQUESTS_MAX));
        Ok(Arc::new(Self {
            address,
            trouble,
            folder,
            bucket,
            objects,
            top,
            label: OnceLock::new(),
            patience,
            last_heard: Mutex::new(Instant::now()),
            last_moved: Mutex::new(Instant::now()),
            judges_after,
            requests,
        }))
    }

    pub async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        let path = self.path(name);
        self.read(name, || async { if_found(self.fetch(&path, None).await) }).await
    }

    /// Gives fewer bytes if the object ends early.
    pub async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        let path = self.path(name);
        let request = || async {
            match if_found(self.fetch(&path, Some(range.clone())).await) {
                Err(_) if self.objects.head(&path).await.is_ok_and(|it| it.size < range.end) => Ok(Some(Bytes::new())),
                read => read,
            }
        };
        self.read(name, request).await
    }

    async fn read<T, F: Future<Output = Result<T, Error>>>(&self, name: &str, request: impl Fn() -> F) -> Result<T> {
        let Some(patience) = self.judges_after else { return self.persist(request).await };
        // One failure may be an outage that has just ended. So it must fail again, with the label readable before and after.
        let mut was_label_read = false;
        loop {
            let error = match self.persist_for(patience, &request).await {
                Ok(read) => return Ok(read),
                Err(error) if error.to_string().contains(NO_BUCKET) => return Err(error),
                Err(error) => error,
            };
            let is_label_read = self.is_answering(patience).await;
            if !is_label_read {
                self.persist(|| self.check_identity()).await?;
            } else if was_label_read && !is_busy(&error) {
                return Err(self.damaged(name, &format!("stays unreadable: {error:#}")));
            }
            was_label_read = is_label_read;
        }
    }

    /// Runs `read`, which checks what it fetches. A proxy's page fails any such check. So damage is believed only if a second
    /// reading finds it too, and the target shows its label both before and after that.
    pub async fn confirming<T, F: Future<Output = Result<T>>>(&self, read: impl Fn() -> F) -> Result<T> {
        let is_damage = |read: &Result<T>| read.as_ref().is_err_and(|error| error.is::<Damaged>());
        let first = read().await;
        // Each request to a folder is made between two readings of its label anyway.
        if !is_damage(&first) || self.folder.is_some() {
            return first;
        }
        for _ in 0..CONFIRMATIONS_MAX {
            self.persist(|| self.check_identity()).await?;
            let again = read().await;
            if !is_damage(&again) || self.is_answering(self.patience).await {
                return again;
            }
        }
        bail!("cannot use {}: {NOT_GENUINE} keeps coming", self.address)
    }

    /// Whether the target itself answers at the first try.
    async fn is_answering(&self, patience: Patience) -> bool {
        self.persist_for(Patience { failing: Duration::ZERO, ..patience }, || self.check_identity()).await.is_ok()
    }

    async fn fetch(&self, path: &Path, range: Option<Range<u64>>) -> Result<Bytes, Error> {
        let found = self.objects.get_opts(path, GetOptions::new().with_range(range)).await?;
        let GetResultPayload::Stream(parts) = found.payload else { return found.bytes().await };
        let note = |_: &Bytes| [&self.last_heard, &self.last_moved].iter().for_each(|it| *it.lock() = Instant::now());
        let parts: Vec<Bytes> = parts.inspect_ok(note).try_collect().await?;
        Ok(parts.concat().into())
    }

    /// Stores an object durably and whole, unless there is one of that name. Nothing is ever overwritten.
    pub async fn put_if_absent(&self, name: &str, content: PutPayload) -> Result<()> {
        self.persist(|| self.try_put(name, content.clone())).await
    }

    /// The same, but a refusal costs the spare room. Not every server says when it is full, so any refusal does.
    pub async fn put_in_spare_room(&self, name: &str, content: PutPayload) -> Result<()> {
        self.persist(|| async {
            if self.try_put(name, content.clone()).await.is_ok() {
                return Ok(());
            }
            _ = self.objects.delete(&self.path(SPARE_ROOM)).await;
            self.try_put(name, content.clone()).await
        })
        .await
    }

    pub async fn keep_spare_room(&self, bytes: usize) -> Result<()> {
        let path = self.path(SPARE_ROOM);
        let kept = self.persist(|| async { if_found(self.objects.head(&path).await) }).await?;
        match kept {
            Some(kept) if kept.size >= bytes as u64 => return Ok(()),
            Some(_) => self.delete(SPARE_ROOM).await?,
            None => {}
        }
        let mut noise = vec![0_u8; bytes];
        rand::fill(&mut noise[..]);
        self.put_if_absent(SPARE_ROOM, noise.into()).await
    }

    async fn try_put(&self, name: &str, content: PutPayload) -> Result<(), Error> {
        match self.objects.put_opts(&self.path(name), content, PutMode::Create.into()).await {
            // S3 also says this of a rival's request that may yet fail.
            Err(Error::AlreadyExists { .. }) => {
                self.objects.head(&self.path(name)).await.map_err(passing)?;
                // An earlier try of ours may have linked the file, and then failed to sync its folders.
                self.sync_way_to(name).await?;
            }
            result => drop(result?),
        }
        Ok(())
    }

    /// Makes a folder durably, for every account that may write to the target's own folder or to the one above this.
    pub async fn make_shared_folder(&self, prefix: &str) -> Result<()> {
        let Some(top) = &self.folder else { return Ok(()) };
        let make = |top: PathBuf, folder: PathBuf| {
            std::fs::create_dir_all(&folder)?;
            let above = [top.metadata()?, folder.join("..").metadata()?];
            let model = above.iter().max_by_key(|it| (it.mode() & 0o002, it.mode() & 0o020)).expect("there are two");
            // Some filesystems have neither groups nor modes.
            _ = std::os::unix::fs::chown(&folder, Some(model.uid()), None);
            _ = std::os::unix::fs::chown(&folder, None, Some(model.gid()));
            _ = std::fs::set_permissions(&folder, PermissionsExt::from_mode(model.mode() | SET_GROUP_ID | 0o700));
            std::io::Result::Ok(())
        };
        self.persist(|| async {
            let (top, folder) = (top.clone(), top.join(prefix));
            tokio::task::spawn_blocking(move || make(top, folder)).await.map_err(passing)?.map_err(passing)?;
            self.sync_way_to(prefix).await
        })
        .await
    }

    /// Some servers ignore the condition on a write, and the catalog's compare-and-swap would then be none.
    pub async fn check_refuses_to_overwrite(&self) -> Result<()> {
        let (path, content) = (self.path(LABEL), self.label.get().context("the target is not open")?);
        let is_refused = self.persist(|| async {
            match self.objects.put_opts(&path, content.clone().into(), PutMode::Create.into()).await {
                Err(Error::AlreadyExists { .. }) => Ok(true),
                result => result.map(|_| false),
            }
        });
        ensure!(is_refused.await?, "{} ignores If-None-Match, so backups there would not be safe", self.address);
        Ok(())
    }

    async fn sync_way_to(&self, name: &str) -> Result<(), Error> {
        if let Some(top) = &self.folder {
            for folder in top.join(name).ancestors().take_while(|it| it.starts_with(top)) {
                tokio::fs::File::open(folder).await.map_err(passing)?.sync_all().await.map_err(passing)?;
            }
        }
        Ok(())
    }

    /// From now on, no request to a folder counts unless that has this label before and after it.
    pub fn expect_label(&self, label: Bytes) {
        _ = self.label.set(label);
    }

    /// A folder's disk may have been unmounted, or another put in its place.
    async fn check_mounted(&self) -> Result<(), Error> {
        if self.folder.is_some() { self.check_identity().await } else { Ok(()) }
    }

    /// Fails unless the target shows its label. Until that is known, it is enough that S3 itself answers.
    async fn check_identity(&self) -> Result<(), Error> {
        let Some(expected) = self.label.get() else {
            let Some(bucket) = &self.bucket else { return Ok(()) };
            return self.list_page(bucket, "", None).await.map(drop);
        };
        let for_now = |why: String| Err(passing(std::io::Error::other(why)));
        match (if_found(self.fetch(&self.path(LABEL), None).await)?, &self.folder) {
            (Some(label), _) if label == *expected => Ok(()),
            // It may be there to stay, so this is not waited out.
            (Some(_), Some(_)) => Err(Error::Precondition {
                path: LABEL.to_owned(),
                source: "it is now that of another target; mount the right disk, and run this again".into(),
            }),
            (None, Some(_)) => for_now(format!("it now has no {LABEL}; mount its disk")),
            (Some(_), None) => for_now(format!("{NOT_GENUINE}, or another target's, came for {LABEL}")),
            (None, None) => {
                Err(Error::Precondition { path: LABEL.to_owned(), source: "the target has lost it".into() })
            }
        }
    }

    /// Each page of a bucket's listing is a request of its own, with its own retries and timeout.
    pub async fn list(&self, prefix: &str) -> Result<Children> {
        let Some(bucket) = &self.bucket else {
            let list = || async {
                let folder = self.folder.as_ref().expect("a target is a bucket or a folder").join(prefix);
                tokio::task::spawn_blocking(move || list_folder(folder)).await.map_err(passing)?.map_err(passing)
            };
            return self.persist(list).await;
        };
        let (path, mut children, mut token) = (self.path(prefix), Children::default(), None);
        let name = |path: &Path| path.filename().map(str::to_owned);
        loop {
            let page = self.persist(|| self.list_page(bucket, prefix, token.clone())).await?;
            // Consoles make a folder as an empty object that is named like it.
            let objects = page.result.objects.iter().filter(|object| object.location != path);
            children.objects.extend(objects.filter_map(|object| name(&object.location)));
            children.folders.extend(page.result.common_prefixes.iter().filter_map(name));
            let next = page.page_token.filter(|token| !token.is_empty());
            if next.is_none() {
                return Ok(children);
            }
            ensure!(next != token, "cannot use {}: its listing of {prefix} repeats a page", self.address);
            token = next;
        }
    }

    async fn list_page(
        &self,
        bucket: &AmazonS3,
        prefix: &str,
        page_token: Option<String>,
    ) -> Result<PaginatedListResult, Error> {
        let prefix = Some(format!("{}/", self.path(prefix))).filter(|prefix| prefix != "/");
        let options = PaginatedListOptions { delimiter: Some("/".into()), page_token, ..Default::default() };
        bucket.list_paginated(prefix.as_deref(), options).await
    }

    pub async fn delete(&self, name: &str) -> Result<()> {
        let path = self.path(name);
        self.persist(|| async { if_found(self.objects.delete(&path).await) }).await.map(drop)
    }

    /// Removes what killed writers have left in a folder, which no listing shows, and then the folder if it is empty.
    pub async fn sweep(&self, prefix: &str) -> Result<()> {
        let Some(top) = &self.folder else { return Ok(()) };
        let sweep = |folder: PathBuf| {
            for file in std::fs::read_dir(&folder).into_iter().flatten().flatten() {
                if file.file_name().to_string_lossy().contains(UNFINISHED) {
                    _ = std::fs::remove_file(file.path());
                }
            }
            _ = std::fs::remove_dir(folder);
        };
        self.persist(|| async {
            let folder = top.join(prefix);
            tokio::task::spawn_blocking(move || sweep(folder)).await.map_err(passing)
        })
        .await
    }

    fn path(&self, name: &str) -> Path {
        self.top.parts().chain(Path::from(name).parts()).collect()
    }

    async fn persist<T, F: Future<Output = Result<T, Error>>>(&self, request: impl Fn() -> F) -> Result<T> {
        self.persist_for(self.patience, request).await
    }

    async fn persist_for<T, F>(&self, patience: Patience, request: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let _turn = self.requests.acquire().await?;
        let (mut waited, mut pause, mut has_waited) = (Duration::ZERO, Duration::from_millis(100), false);
        loop {
            let checked = async {
                self.check_mounted().await?;
                let answer = request().await;
                self.check_mounted().await.and(answer)
            };
            let (mut answer, sent) = (std::pin::pin!(checked), Instant::now());
            let silence = || sent.max(*self.last_heard.lock()).elapsed();
            let answer = loop {
                let wait = SLOW.min(patience.silent.saturating_sub(silence()));
                if let Ok(answer) = tokio::time::timeout(wait, &mut answer).await {
                    break answer;
                }
                ensure!(silence() < patience.silent, silent(&self.address, patience));
                if sent.elapsed() >= SLOW {
                    self.trouble.send_replace(Some("the target is slow to answer".to_owned()));
                    has_waited = true;
                }
            };
            *self.last_heard.lock() = Instant::now();
            waited += sent.max(*self.last_moved.lock()).elapsed();
            match answer {
                Ok(value) => {
                    self.trouble.send_if_modified(|trouble| has_waited && trouble.take().is_some());
                    return Ok(value);
                }
                Err(error) if may_pass(&error) && waited < patience.failing => {
                    self.trouble.send_replace(Some(format!("waiting for the target: {error}")));
                }
                Err(error) => bail!("cannot use {}: {error}", self.address),
            }
            tokio::time::sleep(pause).await;
            (waited, pause, has_waited) = (waited + pause, PAUSE_MAX.min(pause * 2), true);
        }
    }

    pub fn damaged(&self, name: &str, how: &str) -> anyhow::Error {
        Damaged(format!("the backup in {} is damaged: {name} {how}", self.address)).into()
    }
}

/// The library's listing leaves out each name that it fails to look at, and so takes a failing disk for an empty one.
fn list_folder(folder: PathBuf) -> std::io::Result<Children> {
    let mut children = Children::default();
    let entries = match std::fs::read_dir(folder) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(children),
        entries => entries?,
    };
    for entry in entries {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if entry.file_type()?.is_dir() {
            children.folders.push(name);
        } else if !name.contains(UNFINISHED) {
            children.objects.push(name);
        }
    }
    Ok(children)
}

fn silent(address: &TargetAddress, patience: Patience) -> anyhow::Error {
    anyhow::anyhow!("cannot use {address}: it has not answered for {}", humantime::format_duration(patience.silent))
}

/// Whether a write was refused for lack of room, by the words of Linux and of the usual S3 servers.
pub fn is_full(error: &anyhow::Error) -> bool {
    let words = ["No space left", "quota exceeded", "QuotaExceeded", "StorageFull", "Insufficient Storage"];
    words.iter().any(|words| error.to_string().contains(words))
}

/// Whether the server has asked for patience, or a proxy has answered for it. Neither says anything of the object.
fn is_busy(error: &anyhow::Error) -> bool {
    ["503 Service Unavailable", "429 Too Many Requests", NOT_GENUINE]
        .iter()
        .any(|words| error.to_string().contains(words))
}

/// The library sorts a listing's errors into no kinds, so those are known by S3's codes.
fn may_pass(error: &Error) -> bool {
    const LASTING: [&str; 8] = [
        NO_BUCKET,
        "AccessDenied",
        "InvalidAccessKeyId",
        "SignatureDoesNotMatch",
        "ExpiredToken",
        "InvalidToken",
        "TokenRefreshRequired",
        "Permission denied",
    ];
    let text = error.to_string();
    // This is all that a HEAD says of an expired token, since its answer has no body.
    let is_bad_head = text.contains("performing HEAD") && text.contains("400 Bad Request");
    matches!(error, Error::Generic { .. }) && !is_bad_head && !LASTING.iter().any(|code| text.contains(code))
}

fn passing(error: impl std::error::Error + Send + Sync + 'static) -> Error {
    Error::Generic { store: "target", source: Box::new(error) }
}

fn if_found<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::NotFound { .. }) => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests;
