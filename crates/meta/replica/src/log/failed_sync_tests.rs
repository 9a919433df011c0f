//! After a failed fsync, Linux keeps the pages that the disk refused in its cache, as if they had been written.

use std::path::{Path, PathBuf};

use pactfs_commit::LogEntry;
use pactfs_host::{DiskSpace, LocalDisk};

use super::*;

/// Shows the files of one folder, each until its cache is dropped. Then it has what another folder has.
struct CachedDisk {
    cache: LocalDisk,
    folders: [PathBuf; 2],
}

struct CachedFile {
    cache: Arc<dyn File>,
    paths: [PathBuf; 2],
}

macro_rules! from_cache {
    ($($name:ident($($argument:ident: $type:ty),*) -> $result:ty;)*) => {
        $(fn $name(&self, $($argument: $type),*) -> io::Result<$result> {
            self.cache.$name($($argument),*)
        })*
    };
}

impl Disk for CachedDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(CachedFile {
            cache: self.cache.open(name)?,
            paths: self.folders.each_ref().map(|it| it.join(name)),
        }))
    }

    from_cache! {
        create(name: &str) -> Arc<dyn File>;
        rename(from: &str, to: &str) -> ();
        remove(name: &str) -> ();
        create_folder(name: &str) -> ();
        list(folder: &str) -> Vec<String>;
        sync_folder(folder: &str) -> ();
        space() -> DiskSpace;
    }
}

impl File for CachedFile {
    fn forget_cached(&self, offset: u64, bytes: u64) {
        if offset == 0 && bytes >= self.size().unwrap() {
            std::fs::copy(&self.paths[1], &self.paths[0]).unwrap();
        }
    }

    from_cache! {
        size() -> u64;
        read_at(offset: u64, buffer: &mut [u8]) -> ();
        write_at(offset: u64, data: &[u8]) -> ();
        set_size(size: u64) -> ();
        punch_hole(offset: u64, bytes: u64) -> ();
        sync() -> ();
    }
}

fn open(disk: impl Disk) -> DiskLog {
    DiskLog::open(Arc::new(disk), Past::default(), &Config { reserve_bytes: 4096, ..Config::default() }).unwrap()
}

/// Makes so many promises in `folder`, and logs a batch after each.
fn write(folder: &Path, count: u64) {
    let log = open(LocalDisk::claim(folder, "nn1").unwrap());
    for counter in 1..=count {
        let (born, after) = (Epoch { counter, ..Epoch::default() }, log.mark_at(Position(counter - 1)).unwrap());
        let tail = Tail { after, entries: vec![LogEntry { born, batch: "batch".into() }] };
        let splice = Splice { log_epoch: born, tail, decided: Position(0) };
        log.write(&[LogWrite::Promise(born), LogWrite::Splice(splice)]).unwrap();
    }
}

#[test]
fn a_restart_vouches_for_no_batch_or_promise_that_only_the_cache_has() {
    let scratch = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let folders = scratch.each_ref().map(|it| it.path().to_owned());
    write(&folders[0], 2);
    write(&folders[1], 1);
    let stored = open(CachedDisk { cache: LocalDisk::claim(&folders[0], "nn1").unwrap(), folders }).stored().unwrap();
    assert_eq!((stored.promise.counter, stored.undecided.last().position), (1, Position(1)));
}
