//! The object store under a target: a folder or an S3 bucket. Failures that may pass are waited out.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ClientOptions, Error, ObjectStore, ObjectStoreExt, PutMode, PutPayload, RetryConfig};
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, watch};

/// The object that makes a folder or a prefix a target.
pub const LABEL: &str = "pactfs-backup.json";
const REQUESTS_MAX: usize = 32;
const REQUEST_TIME_MAX: Duration = Duration::from_secs(3600);
/// A request that has taken this long is reported, and goes on.
const SLOW: Duration = Duration::from_secs(60);
const PAUSE_MAX: Duration = Duration::from_secs(10);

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
    objects: Box<dyn ObjectStore>,
    top: Path,
    patience: Duration,
    requests: Semaphore,
}

/// The last parts of the names directly below a prefix.
pub struct Children {
    pub objects: Vec<String>,
    pub folders: Vec<String>,
}

impl Store {
    /// A request is tried again until `patience` has passed.
    pub fn new(address: TargetAddress, patience: Duration) -> Result<Arc<Self>> {
        let (objects, top): (Box<dyn ObjectStore>, _) = match &address {
            TargetAddress::Folder(folder) => {
                let existing = folder.ancestors().find(|it| it.exists()).context("there is no root folder")?;
                let top = existing.canonicalize()?.join(folder.strip_prefix(existing)?);
                (Box::new(LocalFileSystem::new().with_fsync(true)), Path::from_absolute_path(top)?)
            }
            TargetAddress::S3 { bucket, prefix, variables } => {
                let is_plain =
                    |(name, url): (&String, &String)| name.contains("ENDPOINT") && url.starts_with("http://");
                let options = ClientOptions::new().with_timeout(REQUEST_TIME_MAX);
                let mut s3 = AmazonS3Builder::new()
                    .with_client_options(options.with_allow_http(variables.iter().any(is_plain)))
                    .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
                for (name, value) in variables {
                    if let Ok(key) = name.to_ascii_lowercase().parse::<AmazonS3ConfigKey>() {
                        s3 = s3.with_config(key, value);
                    }
                }
                (Box::new(s3.with_bucket_name(bucket).build()?), Path::parse(prefix)?)
            }
        };
        let (trouble, requests) = (watch::Sender::new(None), Semaphore::new(REQUESTS_MAX));
        Ok(Arc::new(Self { address, trouble, objects, top, patience, requests }))
    }

    pub async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        let path = self.path(name);
        self.persist(|| async { if_found(async { self.objects.get(&path).await?.bytes().await }.await) }).await
    }

    /// Gives fewer bytes if the object ends early.
    pub async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        let path = self.path(name);
        self.persist(|| async {
            match if_found(self.objects.get_range(&path, range.clone()).await) {
                Err(_) if self.objects.head(&path).await?.size < range.end => Ok(Some(Bytes::new())),
                read => read,
            }
        })
        .await
    }

    /// Stores an object durably and whole, unless there is one of that name. Nothing is ever overwritten.
    pub async fn put_if_absent(&self, name: &str, content: PutPayload) -> Result<()> {
        let path = self.path(name);
        self.persist(|| async {
            self.check_mounted(name).await?;
            match self.objects.put_opts(&path, content.clone(), PutMode::Create.into()).await {
                // S3 also says this of a rival's request that may yet fail.
                Err(Error::AlreadyExists { .. }) => self.confirm(name).await?,
                result => drop(result?),
            }
            self.check_mounted(name).await
        })
        .await
    }

    /// Some servers ignore the condition on a write, and the catalog's compare-and-swap would then be none.
    pub async fn check_refuses_to_overwrite(&self, name: &str, content: Bytes) -> Result<()> {
        let path = self.path(name);
        let is_refused = self.persist(|| async {
            match self.objects.put_opts(&path, content.clone().into(), PutMode::Create.into()).await {
                Err(Error::AlreadyExists { .. }) => Ok(true),
                result => result.map(|_| false),
            }
        });
        ensure!(is_refused.await?, "{} ignores If-None-Match, so backups there would not be safe", self.address);
        Ok(())
    }

    /// An earlier try of ours may have linked the file, and then failed to sync its folders.
    async fn confirm(&self, name: &str) -> Result<(), Error> {
        self.objects.head(&self.path(name)).await.map_err(passing)?;
        if let TargetAddress::Folder(top) = &self.address {
            for folder in top.join(name).ancestors().take_while(|it| it.starts_with(top)) {
                tokio::fs::File::open(folder).await.map_err(passing)?.sync_all().await.map_err(passing)?;
            }
        }
        Ok(())
    }

    /// What is written where a disk should be mounted is not on that disk.
    async fn check_mounted(&self, name: &str) -> Result<(), Error> {
        if name != LABEL && matches!(self.address, TargetAddress::Folder(_)) {
            self.objects.head(&self.path(LABEL)).await.map_err(passing)?;
        }
        Ok(())
    }

    pub async fn list(&self, prefix: &str) -> Result<Children> {
        let path = self.path(prefix);
        let found = self.persist(|| self.objects.list_with_delimiter(Some(&path))).await?;
        let name = |path: &Path| path.filename().map(str::to_owned);
        Ok(Children {
            objects: found.objects.iter().filter_map(|object| name(&object.location)).collect(),
            folders: found.common_prefixes.iter().filter_map(name).collect(),
        })
    }

    pub async fn delete(&self, name: &str) -> Result<()> {
        let path = self.path(name);
        self.persist(|| async { if_found(self.objects.delete(&path).await) }).await.map(drop)
    }

    /// Removes what killed writers have left in a folder, which no listing shows, and then the folder if it is empty.
    pub fn sweep(&self, prefix: &str) {
        let TargetAddress::Folder(top) = &self.address else { return };
        for file in std::fs::read_dir(top.join(prefix)).into_iter().flatten().flatten() {
            if file.file_name().to_string_lossy().contains('#') {
                _ = std::fs::remove_file(file.path());
            }
        }
        _ = std::fs::remove_dir(top.join(prefix));
    }

    fn path(&self, name: &str) -> Path {
        self.top.parts().chain(Path::from(name).parts()).collect()
    }

    async fn persist<T, F: Future<Output = Result<T, Error>>>(&self, request: impl Fn() -> F) -> Result<T> {
        let _turn = self.requests.acquire().await?;
        let (began, mut pause, mut has_waited) = (Instant::now(), Duration::from_millis(100), false);
        loop {
            let mut answer = std::pin::pin!(request());
            let answer = loop {
                match tokio::time::timeout(SLOW, &mut answer).await {
                    Ok(answer) => break answer,
                    Err(_) => self.trouble.send_replace(Some("the target is slow to answer".to_owned())),
                };
                has_waited = true;
            };
            match answer {
                Ok(value) => {
                    self.trouble.send_if_modified(|trouble| has_waited && trouble.take().is_some());
                    return Ok(value);
                }
                Err(error) if may_pass(&error) && began.elapsed() < self.patience => {
                    self.trouble.send_replace(Some(format!("waiting for the target: {error}")));
                }
                Err(error) => bail!("cannot use {}: {error}", self.address),
            }
            tokio::time::sleep(pause).await;
            (pause, has_waited) = (PAUSE_MAX.min(pause * 2), true);
        }
    }

    pub fn damaged(&self, name: &str, how: &str) -> anyhow::Error {
        anyhow!("the backup in {} is damaged: {name} {how}", self.address)
    }
}

/// The library sorts a listing's errors into no kinds, so those are known by S3's codes.
fn may_pass(error: &Error) -> bool {
    let lasting = ["NoSuchBucket", "AccessDenied", "InvalidAccessKeyId", "SignatureDoesNotMatch", "Permission denied"];
    matches!(error, Error::Generic { .. }) && !lasting.iter().any(|code| error.to_string().contains(code))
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
