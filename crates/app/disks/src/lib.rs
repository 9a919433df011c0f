//! One process for all of a machine's disks: a supervisor, with a whole [`Datanode`] for each.
//!
//! The rest of the cluster sees each disk as a datanode, with its own name, reports and connections. They share a key and a
//! [port](SharedPort). Each runs behind a [`Bulkhead`], so a disk that fails or hangs stops by itself, as a process would, and is
//! then opened again. A disk's name is in its folder's label, so it may be mounted anywhere.
//!
//! `folders` finds the folders, and says which blank ones are new disks. `joining` first asks the cluster which disks it expects.

#![forbid(unsafe_code)]

mod folders;
mod joining;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{Either, join_all, select};
use pactfs_datanode::Datanode;
use pactfs_host::{Bulkhead, Disk, Host, Listener, Network, Task};
use pactfs_net::{SharedPort, formats};
use pactfs_types::ticket::Key;
use pactfs_types::{Backoff, Format, NodeName};
use pactfs_upgrade::DataFolder;
use parking_lot::Mutex;

pub use crate::folders::Folders;
use crate::folders::Found;

/// How often it looks for new folders, and at each disk that is being served.
const LOOK_EVERY: Duration = Duration::from_secs(1);
const REOPENING: Backoff = Backoff { first: Duration::from_secs(1), max: Duration::from_secs(5) };
/// At the start, a disk that hangs holds up the others for this long.
const FIRST_LOOK_TIME_MAX: Duration = Duration::from_secs(10);
/// A disk that cannot be marked with a new format holds up the others for this long.
const MARKING_TIME_MAX: Duration = Duration::from_secs(10);
/// For each disk's tasks. Its reads and writes have others.
const THREADS_OF_DISK: usize = 2;
/// An added disk is named as its process, with a dot and so many of these.
const NAME_LETTERS: (usize, &[u8]) = (4, b"0123456789abcdefghjkmnpqrstvwxyz");

pub struct Config {
    /// The settings of a disk that has the process's own name. The others' follow from them.
    pub template: pactfs_datanode::Config,
    /// The keys of the receipts of other datanodes, whose folders it may serve.
    pub gathered: BTreeMap<NodeName, Key>,
    /// The cluster's id.
    pub cluster: String,
    pub folders: Folders,
}

impl Config {
    fn receipt_key(&self, disk: NodeName) -> Option<Key> {
        match disk.adder() {
            Some(adder) => Some(self.receipt_key(adder)?.for_added_disk(disk)),
            None if disk == self.template.name => Some(self.template.receipt_key.clone()),
            None => self.gathered.get(&disk).cloned(),
        }
    }
}

pub struct FolderStatus {
    pub path: PathBuf,
    /// That of the disk which was last served from it.
    pub name: Option<NodeName>,
    /// `None` unless one is now.
    pub datanode: Option<Arc<Datanode>>,
}

/// They are served until this is dropped.
pub struct Disks {
    supervisor: Arc<Supervisor>,
    _supervising: Task,
}

impl Disks {
    pub fn start(host: Host, network: Arc<dyn Network>, listener: Box<dyn Listener>, config: Config) -> Result<Self> {
        let port = SharedPort::new(&host, listener);
        let (served, coming) = (Mutex::default(), Mutex::new(Format::FIRST));
        let supervisor = Arc::new(Supervisor { host: host.clone(), network, port, config, served, coming });
        supervisor.new_name()?;
        Ok(Self { _supervising: host.spawn(supervisor.clone().run()), supervisor })
    }

    pub fn folders(&self) -> Vec<FolderStatus> {
        let status = |(path, it): (&PathBuf, &Served)| FolderStatus {
            path: path.clone(),
            name: it.name,
            datanode: it.datanode.upgrade(),
        };
        self.supervisor.served.lock().iter().map(status).collect()
    }

    /// Waits until the disks that are being served are marked with a format that is about to come into force.
    pub async fn mark(&self, format: Format) {
        let Supervisor { host, served, coming, .. } = &*self.supervisor;
        *coming.lock() = format;
        let lags = |it: &Served| it.datanode.strong_count() > 0 && it.marked < Some(format);
        let marked = async {
            while served.lock().values().any(lags) {
                host.sleep(LOOK_EVERY / 20).await;
            }
        };
        if host.timeout(MARKING_TIME_MAX, marked).await.is_err() {
            tracing::warn!(%format, "not every disk could be marked with the cluster's format; trying on");
        }
    }
}

#[derive(Default)]
struct Served {
    name: Option<NodeName>,
    datanode: Weak<Datanode>,
    marked: Option<Format>,
}

struct OpenDisk {
    name: NodeName,
    datanode: Arc<Datanode>,
    folder: Arc<DataFolder>,
    bulkhead: Bulkhead,
}

struct Supervisor {
    host: Host,
    network: Arc<dyn Network>,
    port: SharedPort,
    config: Config,
    served: Mutex<BTreeMap<PathBuf, Served>>,
    coming: Mutex<Format>,
}

impl Supervisor {
    async fn run(self: Arc<Self>) {
        let mut expected_new = self.join().await;
        let mut tending = BTreeMap::new();
        loop {
            // A listing that fails says nothing of the disks.
            if let Ok(paths) = self.list_folders().await {
                tending.retain(|path, _| paths.contains(path));
                self.served.lock().retain(|path, _| paths.contains(path));
                for path in paths {
                    self.served.lock().entry(path.clone()).or_default();
                    let tend =
                        |path: &PathBuf| self.host.spawn(self.clone().tend(path.clone(), expected_new.remove(path)));
                    tending.entry(path).or_insert_with_key(tend);
                }
            }
            self.host.sleep(LOOK_EVERY).await;
        }
    }

    async fn list_folders(self: &Arc<Self>) -> Result<BTreeSet<PathBuf>> {
        let this = self.clone();
        self.host.blocking(move || this.config.folders.list()).await
    }

    /// Waits for a coordinator, and returns the blank folders that are sure to be new disks.
    async fn join(self: &Arc<Self>) -> BTreeMap<PathBuf, Found> {
        let paths = self.list_folders().await.unwrap_or_else(|error| self.host.halt(&format!("{error:#}")));
        let look = |path: &PathBuf| {
            let path = path.clone();
            self.host.timeout(FIRST_LOOK_TIME_MAX, self.host.blocking(move || Found::at(path)))
        };
        let found = Vec::from_iter(join_all(paths.iter().map(look)).await.into_iter().flatten());
        let has_filesystem = found.len() < paths.len() || found.iter().any(|folder| folder.has_filesystem);
        let filesystem = found.iter().find_map(|folder| folder.filesystem);
        let known = joining::known_datanodes(
            &self.host,
            &self.network,
            &self.config.template.roster,
            has_filesystem,
            filesystem,
        );
        let ours = known.await.into_iter().filter(|&name| self.config.receipt_key(name).is_some());
        let new = folders::expected_new(&found, ours, self.config.folders.base_device());
        found.into_iter().filter(|it| new.contains(&it.path)).map(|it| (it.path.clone(), it)).collect()
    }

    async fn tend(self: Arc<Self>, path: PathBuf, mut expected_new: Option<Found>) {
        let (mut pause, mut said) = (Duration::ZERO, String::new());
        loop {
            let Err(error) = self.serve(&path, expected_new.take(), &mut said).await;
            let why = format!("{error:#}");
            if why != said {
                tracing::error!(folder = %path.display(), why, "a folder is not being served; trying on");
            }
            (pause, said) = (REOPENING.after(pause), why);
            self.host.sleep(pause).await;
        }
    }

    async fn serve(
        self: &Arc<Self>,
        path: &Path,
        expected_new: Option<Found>,
        said: &mut String,
    ) -> Result<Infallible> {
        let is_expected_new = expected_new.is_some();
        let first = match expected_new {
            Some(found) => found.identity,
            None => self.identity_of(path).await,
        };
        let (this, folder) = (self.clone(), path.to_owned());
        let opening = pin!(self.host.blocking(move || this.open(&folder, first, is_expected_new)));
        let OpenDisk { name, datanode, folder, bulkhead } =
            match select(opening, pin!(self.until_replaced(path, first))).await {
                Either::Left((opened, _)) => opened?,
                Either::Right(_) => bail!("another disk has taken the place of one that was being opened"),
            };
        tracing::info!(disk = %name, folder = %path.display(), "serving a disk");
        said.clear();
        let served = Served { name: Some(name), datanode: Arc::downgrade(&datanode), marked: None };
        self.served.lock().insert(path.to_owned(), served);
        let _marking = self.host.spawn(self.clone().keep_marked(path.to_owned(), folder.clone()));
        loop {
            self.host.sleep(LOOK_EVERY).await;
            if let Some(why) = bulkhead.why_halted() {
                bail!("{name} has stopped: {why}");
            }
            let disk = folder.disk();
            ensure!(self.host.blocking(move || disk.is_in_place()).await, "{name} has been unmounted or moved");
        }
    }

    /// It has a task of its own, since a write to a disk that has failed may never end.
    async fn keep_marked(self: Arc<Self>, path: PathBuf, folder: Arc<DataFolder>) {
        let (mut marked, mut has_warned) = (None, false);
        loop {
            let (format, folder) = (formats::in_force().max(*self.coming.lock()), folder.clone());
            if marked < Some(format) {
                match self.host.blocking(move || folder.mark(format)).await {
                    Ok(()) => marked = Some(format),
                    Err(_) if std::mem::replace(&mut has_warned, true) => {}
                    Err(error) => {
                        tracing::warn!(folder = %path.display(), %error, "cannot mark the data folder with the cluster's format");
                    }
                }
                self.served.lock().entry(path.clone()).and_modify(|it| it.marked = marked);
            }
            self.host.sleep(LOOK_EVERY).await;
        }
    }

    /// Opening a disk that has failed may never end.
    async fn until_replaced(&self, path: &Path, mut first: Option<(u64, u64)>) {
        loop {
            self.host.sleep(LOOK_EVERY).await;
            if let Some(now) = self.identity_of(path).await
                && *first.get_or_insert(now) != now
            {
                return;
            }
        }
    }

    async fn identity_of(&self, path: &Path) -> Option<(u64, u64)> {
        let path = path.to_owned();
        self.host.blocking(move || folders::identity_of(&path)).await
    }

    /// The folder's lock keeps it from being opened while any thread of its last datanode still has it.
    ///
    /// Any read may hang until the disk has been unmounted. So nothing is written but in the folder that the path led to `first`,
    /// before anything was read. Only a new one may have been missing then.
    fn open(&self, path: &Path, first: Option<(u64, u64)>, is_expected_new: bool) -> Result<OpenDisk> {
        let template = &self.config.template;
        let name = match DataFolder::name_of(path) {
            Some(name) => name,
            None if is_expected_new => self.new_name()?,
            None => folders::check_is_new(path).and_then(|()| self.new_name())?,
        };
        let receipt_key = self.config.receipt_key(name).with_context(|| {
            format!(
                "it belongs to {name}; run `pactfs node gather` if {} is to replace that node for good, \
                 and otherwise put the disk back in its own machine",
                template.name
            )
        })?;
        let listener = self.port.listen(&name).with_context(|| format!("{name} is served from another folder"))?;
        let owner = DataFolder::owner(name, &self.config.cluster);
        let (folder, ()) = DataFolder::claim(path, &owner, |disk| {
            let is_same = first.map_or(is_expected_new, |first| disk.identity() == Some(first));
            ensure!(is_same, "it was unmounted or replaced while it was being opened");
            Ok(pactfs_datanode::check_format(disk)?)
        })?;
        if let Err(error) = folder.mark(formats::in_force()) {
            tracing::warn!(disk = %name, %error, "cannot mark the data folder with the cluster's format");
        }
        let disk = folder.disk();
        _ = disk.remove(folders::NEW_DISK_FILE);

        let (addr, process) = (format!("{}/{name}", template.addr), Some(template.name));
        let config = pactfs_datanode::Config { name, addr, receipt_key, process, ..template.clone() };
        let bulkhead = Bulkhead::within(self.host.clone(), &name, THREADS_OF_DISK)?;
        let datanode = Arc::new(Datanode::start(bulkhead.host(), self.network.clone(), listener, disk, config)?);
        Ok(OpenDisk { name, datanode, folder: Arc::new(folder), bulkhead })
    }

    /// It is drawn at random, since the disks that have the others may be away.
    fn new_name(&self) -> Result<NodeName> {
        let ((count, letters), process) = (NAME_LETTERS, self.config.template.name);
        let ending =
            String::from_iter((0..count).map(|_| char::from(letters[self.host.random() as usize % letters.len()])));
        let name = format!("{process}.{ending}").parse().ok();
        name.with_context(|| {
            format!("{process} is too long a name for a datanode with several disks; use up to 15 letters")
        })
    }
}
