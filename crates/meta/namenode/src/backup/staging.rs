//! Loading a backup by shadow copy: a whole new store and log are built beside the namenode's own, and take their place
//! when it next starts.
//!
//! ```text
//! DATA/store, DATA/log                   the empty filesystem that the namenode is serving
//! DATA/restore/store, DATA/restore/log   the backup, in a new era
//! DATA/restore/committed                 from now on, every start finishes the change
//! ```
//!
//! A crash before `committed` leaves the empty filesystem. Each namenode makes the same changes to the same rows, so
//! all begin the era with equal stores and logs, and form a view as after any cold start.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use pactfs_host::{LocalDisk, replace_file};
use pactfs_namespace::{Draft, Sequencer};
use pactfs_store::{Import, Page, Store};
use pactfs_types::backup::Manifest;
use pactfs_types::{Era, Position, wire};

use crate::txn_table;

const FOLDER: &str = "restore";
const COMMITTED: &str = "committed";
const STORE: &str = "store";
const LOG: &str = "log";
const BATCH_ROWS: usize = 64 << 10;

/// Call this before the store in `data` is opened. It finishes a restore that was committed, and discards any other.
pub fn complete_restore(data: &Path) -> io::Result<()> {
    let staged = data.join(FOLDER);
    if staged.join(COMMITTED).try_exists()? {
        for part in [STORE, LOG] {
            if staged.join(part).try_exists()? {
                remove_tree(&data.join(part))?;
                fs::rename(staged.join(part), data.join(part))?;
            }
        }
        [data, &staged].into_iter().try_for_each(|folder| fs::File::open(folder)?.sync_all())?;
        tracing::info!("starting on a restored filesystem");
    }
    remove_tree(&staged)
}

fn remove_tree(folder: &Path) -> io::Result<()> {
    fs::remove_dir_all(folder)
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Every call blocks.
pub(crate) struct Staging {
    data: PathBuf,
    load: Option<Load>,
    is_committed: bool,
}

struct Load {
    id: u64,
    manifest: Manifest,
    era: Era,
    disk: Arc<LocalDisk>,
    phase: LoadPhase,
}

enum LoadPhase {
    Receiving { store: Store, import: Box<Import>, pages: u64 },
    Failed,
    Prepared,
}

impl Staging {
    pub fn new(data: PathBuf) -> Self {
        Self { data, load: None, is_committed: false }
    }

    pub fn begin(&mut self, id: u64, manifest: Manifest, era: Era) -> io::Result<()> {
        if self.is_committed || era <= manifest.position.era() || era > Era::LAST {
            return Err(io::Error::other(format!("a restore cannot begin era {era} here")));
        }
        if self.load(id).is_ok() {
            return Ok(());
        }
        self.load = None;
        let folder = self.data.join(FOLDER);
        remove_tree(&folder)?;
        let disk = Arc::new(LocalDisk::claim(&folder, "a restore")?);
        let store = Store::open(folder.join(STORE))?;
        let phase = LoadPhase::Receiving { import: Box::new(store.import(manifest.position)?), store, pages: 0 };
        self.load = Some(Load { id, manifest, era, disk, phase });
        Ok(())
    }

    fn load(&mut self, id: u64) -> io::Result<&mut Load> {
        let gone = || io::Error::other("it has restarted, or another restore has begun");
        self.load.as_mut().filter(|load| load.id == id).ok_or_else(gone)
    }

    pub fn add(&mut self, id: u64, number: u64, page: &[u8]) -> io::Result<()> {
        if let LoadPhase::Receiving { import, pages, .. } = &mut self.load(id)?.phase
            && number >= *pages
        {
            import.add(&wire::decode::<Page>(page).map_err(io::Error::other)?)?;
            *pages += 1;
        }
        Ok(())
    }

    pub fn prepare(&mut self, id: u64) -> io::Result<()> {
        let load = self.load(id)?;
        match std::mem::replace(&mut load.phase, LoadPhase::Failed) {
            LoadPhase::Receiving { store, import, .. } => {
                import.finish_at(Position(load.era.start()))?;
                enter_era(&store, &load.manifest, load.era)?;
                pactfs_replica::found_log(load.disk.clone(), store.applied(), id)?;
            }
            LoadPhase::Failed => return Err(io::Error::other("it could not store the backup; see its log")),
            LoadPhase::Prepared => {}
        }
        load.phase = LoadPhase::Prepared;
        Ok(())
    }

    /// The id of the restore that is prepared for this era, if there is one.
    pub fn prepared_for(&self, era: Era) -> Option<u64> {
        self.load.as_ref().filter(|load| load.era == era && matches!(load.phase, LoadPhase::Prepared)).map(|it| it.id)
    }

    /// The namenode must restart after this.
    pub fn commit(&mut self, id: u64) -> io::Result<()> {
        let data = self.data.clone();
        let Load { disk, phase: LoadPhase::Prepared, .. } = self.load(id)? else {
            return Err(io::Error::other("the restore is not prepared"));
        };
        replace_file(&**disk, COMMITTED, b"")?;
        self.is_committed = true;
        fs::File::open(data)?.sync_all()
    }
}

/// Makes a backup's rows fit to be served. It reads no clock and draws nothing at random.
fn enter_era(store: &Store, manifest: &Manifest, era: Era) -> io::Result<()> {
    let mut sequencer = Sequencer::new(store.clone());
    let mut repeat = |step: &dyn Fn(&mut Draft) -> bool| loop {
        let has_more = step(sequencer.draft(0));
        if let Some((position, batch)) = sequencer.seal() {
            store.apply(position, &batch);
            sequencer.decided(position);
            store.flush()?;
        }
        if !has_more {
            return io::Result::Ok(());
        }
    };
    repeat(&|draft| txn_table::enter_era(draft, era, BATCH_ROWS))?;
    repeat(&|draft| pactfs_block_manager::enter_era(draft, era, BATCH_ROWS))?;
    repeat(&|draft| {
        draft.begin_restore(manifest);
        false
    })
}
