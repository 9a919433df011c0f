//! Measures the store on rows shaped like a namespace's. journal/database.md has the results.
//!
//! ```text
//! cargo run --release -p pactfs-store --example measure -- SCRATCH_FOLDER FILES
//! ```
//!
//! A child process loads the files and is killed while it loads more. This one then reopens the store and reads it.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{env, fs, io, thread};

use pactfs_store::Store;
use pactfs_types::Position;
use pactfs_types::batch::RowKey;
use pactfs_types::batch::{Batch, Mutation};
use rand::rngs::SmallRng;
use rand::seq::{IndexedMutRandom, IndexedRandom};
use rand::{Rng, SeedableRng};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LIVE_SESSIONS: u64 = 1000;
/// Each session fills one folder.
const FILES_PER_SESSION: u64 = 1000;
const DATANODES: u64 = 500;
const FILES_PER_BATCH: u64 = 100;
const FLUSH_BYTES: u64 = 64 << 20;
const READ_THREADS: u64 = 8;
const LOADED: &str = "loaded";

fn main() -> io::Result<()> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [scratch, files, role @ ..] = &arguments[..] else { panic!("usage: measure SCRATCH_FOLDER FILES") };
    let (scratch, files) = (Path::new(scratch), files.parse().expect("FILES is a number"));
    let folder = scratch.join("namespace");
    match role.first().map(String::as_str) {
        Some("load") => return load_until_killed(&folder, files),
        Some("digest") => return Store::open(&folder).map(|store| print_digest(&store)),
        _ => fs::create_dir(scratch)?,
    }
    let mut loader = child("load")?.spawn()?;
    let lines = BufReader::new(loader.stdout.take().expect("piped")).lines();
    lines.map_while(Result::ok).take_while(|line| line != LOADED).for_each(|line| println!("{line}"));
    thread::sleep(Duration::from_millis(1300));
    loader.kill()?;
    loader.wait()?;

    let started = Instant::now();
    let store = Store::open(&folder)?;
    println!("reopen after kill -9: {:.1?}, at batch {}", started.elapsed(), store.applied());
    read(&store, files);
    copy(&store, &scratch.join("copy"), files)?;
    drain_queue(&store, "beside the files")?;
    println!("reader's peak memory: {}", peak_memory()?);
    drop(store);
    drain_queue(&Store::open(scratch.join("queue"))?, "alone")?;
    flip_bits(scratch)?;
    fs::remove_dir_all(scratch)
}

/// The session that made a file, and the file's inode, which ascends within that session.
fn ids(file: u64) -> (u64, u64) {
    let session = file / (LIVE_SESSIONS * FILES_PER_SESSION) * LIVE_SESSIONS + file % LIVE_SESSIONS;
    (session, (session << 32) | (file / LIVE_SESSIONS % FILES_PER_SESSION))
}

fn key(tag: u8, id: u64, rest: &[u8]) -> RowKey {
    [&[tag][..], &id.to_be_bytes(), rest].concat().into()
}

fn entry_key(file: u64) -> RowKey {
    key(b'e', ids(file).0, format!("{:016x}", file.wrapping_mul(0x9e37_79b9_7f4a_7c15)).as_bytes())
}

fn create(files: std::ops::Range<u64>, rng: &mut SmallRng) -> Batch {
    let mut mutations = Vec::new();
    for file in files {
        // Half of each value is noise, so that compression gains about what it would on real rows.
        let mut value = |bytes: usize| {
            Some(Vec::from_iter((0..bytes).map(|index| if index < bytes / 2 { rng.random() } else { 1 })).into())
        };
        let inode = ids(file).1;
        mutations.push(Mutation::Put { key: entry_key(file), value: value(10) });
        mutations.push(Mutation::Put { key: key(b'i', inode, &[]), value: value(30) });
        mutations.push(Mutation::Put { key: key(b's', inode, &[]), value: value(20) });
        for index in 0..1 + inode % 2 {
            let block = inode * 2 + index;
            mutations.push(Mutation::Put { key: key(b'x', inode, &[0, 0, 0, 0, index as u8]), value: value(22) });
            mutations.push(Mutation::Set { key: key(b'b', block, &[]), value: value(45) });
            for copy in 0..3 {
                let datanode = ((block.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) + copy * 167) % DATANODES;
                let key = [&[b'c'][..], &(datanode as u32).to_be_bytes(), &block.to_be_bytes(), &[0]].concat().into();
                mutations.push(Mutation::Set { key, value: value(4) });
            }
        }
    }
    Batch { mutations }
}

fn load_until_killed(folder: &Path, files: u64) -> io::Result<()> {
    let started = Instant::now();
    let store = Store::open(folder)?;
    println!("open empty: {:.1?}", started.elapsed());
    load(&store, 0..files)?;
    let disk_bytes: u64 = list(folder)?.iter().map(|(_, bytes)| bytes).sum();
    println!("disk: {} bytes a file\nloader's peak memory: {}\n{LOADED}", disk_bytes / files, peak_memory()?);
    load(&store, files..u64::MAX)
}

/// Applies batches as fast as a second thread can flush them.
fn load(store: &Store, files: std::ops::Range<u64>) -> io::Result<()> {
    let (started, done) = (Instant::now(), AtomicBool::new(false));
    let (mut applying, mut mutations) = (Duration::ZERO, 0);
    let mut rng = SmallRng::seed_from_u64(files.start);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Ordering::Relaxed) {
                if store.unflushed_bytes() < FLUSH_BYTES {
                    thread::sleep(Duration::from_millis(1));
                } else {
                    store.flush().expect("flush");
                }
            }
        });
        for first in files.clone().step_by(FILES_PER_BATCH as usize) {
            let batch = create(first..first + FILES_PER_BATCH, &mut rng);
            while store.unflushed_bytes() > 4 * FLUSH_BYTES {
                thread::sleep(Duration::from_millis(1));
            }
            let before = Instant::now();
            store.apply(store.applied().next(), &batch);
            applying += before.elapsed();
            mutations += batch.mutations.len();
        }
        done.store(true, Ordering::Relaxed);
    });
    store.flush()?;
    let (seconds, count) = (started.elapsed().as_secs_f64(), files.end - files.start);
    println!("load: {count} files in {seconds:.0} s, {:.0} files/s", count as f64 / seconds);
    println!("apply alone: {:.0} mutations/s", mutations as f64 / applying.as_secs_f64());
    Ok(())
}

fn read(store: &Store, files: u64) {
    let at = store.applied();
    // A file's chance is in inverse proportion to its rank, and the ranks are scattered.
    let uneven = |rng: &mut SmallRng| (files as f64).powf(rng.random()) as u64 * 7_368_787 % files;
    let stat = |file| {
        let inode = ids(file).1;
        for key in [entry_key(file), key(b'i', inode, &[]), key(b's', inode, &[])] {
            assert!(store.get(&key, at).is_some());
        }
    };
    rate("gets, 10,000 hot files", 3, |rng| stat(rng.random_range(0..10_000) * 7_368_787 % files));
    rate("gets, uneven", 3, |rng| stat(uneven(rng)));
    rate("gets, uniform", 3, |rng| stat(rng.random_range(0..files)));
    rate("gets, absent", 1, |rng| {
        let name = format!("{:016x}?", rng.random::<u64>());
        assert!(store.get(&key(b'e', ids(rng.random_range(0..files)).0, name.as_bytes()), at).is_none());
    });
    rate("scans of a file's extents", 1, |rng| {
        let inode = ids(uneven(rng)).1;
        assert!(!store.scan(key(b'x', inode, &[])..key(b'x', inode + 1, &[]), at, 100).is_empty());
    });
    rate("rows listed, 100 a scan", 100, |rng| {
        assert_eq!(store.scan(key(b'e', ids(uneven(rng)).0, &[]).., at, 100).len(), 100)
    });
}

fn rate(name: &str, units_per_step: u64, step: impl Fn(&mut SmallRng) + Sync) {
    const SECONDS: u64 = 3;
    let end = Instant::now() + Duration::from_secs(SECONDS);
    let run = &|seed| {
        let mut rng = SmallRng::seed_from_u64(seed);
        (0..).take_while(|_| Instant::now() < end).map(|_| step(&mut rng)).fold(0, |steps, ()| steps + 1)
    };
    let steps: u64 = thread::scope(|scope| {
        let threads: Vec<_> = (0..READ_THREADS).map(|seed| scope.spawn(move || run(seed))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a reader panicked")).sum()
    });
    println!("{name}: {} a second on {READ_THREADS} threads", steps * units_per_step / SECONDS);
}

/// What fsck and a replica that catches up from nothing would do, without the network.
fn copy(store: &Store, folder: &Path, files: u64) -> io::Result<()> {
    let (checkpoint, started) = (store.checkpoint(), Instant::now());
    checkpoint.digest();
    println!("digest: {:.1?}", started.elapsed());
    let started = Instant::now();
    let mut import = Store::open(folder)?.import(checkpoint.position())?;
    while let Some(start) = import.wanted() {
        import.add(&checkpoint.page(start, 1 << 20))?;
    }
    import.finish()?;
    let disk_bytes: u64 = list(folder)?.iter().map(|(_, bytes)| bytes).sum();
    println!("export and import: {:.1?}, to {} bytes a file", started.elapsed(), disk_bytes / files);
    fs::remove_dir_all(folder)
}

/// Passes a million rows through a queue, and times a look at its head after each flush.
fn drain_queue(store: &Store, name: &str) -> io::Result<()> {
    const STEP: u64 = 50_000;
    let mut looks = Vec::new();
    for tail in (0..20).map(|step| step * STEP) {
        let added =
            (tail..tail + STEP).map(|row| Mutation::Set { key: key(b'q', row, &[]), value: Some("row".into()) });
        let removed =
            (tail.saturating_sub(STEP)..tail).map(|row| Mutation::Set { key: key(b'q', row, &[]), value: None });
        store.apply(store.applied().next(), &Batch { mutations: added.chain(removed).collect() });
        store.flush()?;
        let started = Instant::now();
        assert_eq!(store.scan(key(b'q', 0, &[]).., store.applied(), 1)[0].0, key(b'q', tail, &[]));
        looks.push(started.elapsed());
    }
    looks.sort();
    println!("head of a queue {name}: median {:.1?}, worst {:.1?}", looks[looks.len() / 2], looks[looks.len() - 1]);
    Ok(())
}

/// Flips one bit of a small store at a time, and has a child process read every row, since that may stop it.
fn flip_bits(scratch: &Path) -> io::Result<()> {
    let folder = scratch.join("namespace");
    let mut rng = SmallRng::seed_from_u64(0);
    let mut outcomes = BTreeMap::new();
    for _ in 0..300 {
        fs::remove_dir_all(&folder)?;
        let store = Store::open(&folder)?;
        store.apply(Position(1), &create(0..300, &mut SmallRng::seed_from_u64(0)));
        store.flush()?;
        let digest = format!("{:?}\n", store.checkpoint().digest());
        drop(store);
        let files = list(&folder)?;
        let (path, _) = files.choose_weighted(&mut rng, |(_, bytes)| *bytes).expect("a store has files");
        let mut content = fs::read(path)?;
        let mut in_use: Vec<_> = content.iter_mut().filter(|byte| **byte != 0).collect();
        **in_use.choose_mut(&mut rng).expect("a file is not all zeros") ^= 1 << rng.random_range(0..8);
        fs::write(path, content)?;
        let served = child("digest")?.output()?.stdout;
        let outcome = match served {
            _ if served.is_empty() => "detected",
            _ if served == digest.as_bytes() => "harmless",
            _ => "wrong rows served",
        };
        *outcomes.entry(outcome).or_insert(0) += 1;
    }
    println!("flipped bits: {outcomes:?}");
    Ok(())
}

fn print_digest(store: &Store) {
    if !store.was_damaged() {
        println!("{:?}", store.checkpoint().digest());
    }
}

fn child(role: &str) -> io::Result<Command> {
    let mut command = Command::new(env::current_exe()?);
    command.args(env::args().skip(1)).arg(role).stdout(Stdio::piped());
    Ok(command)
}

/// The files under a folder, with the disk that each takes.
fn list(folder: &Path) -> io::Result<Vec<(std::path::PathBuf, u64)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        match fs::metadata(&path) {
            Ok(metadata) if metadata.is_dir() => files.extend(list(&path)?),
            Ok(metadata) => files.push((path, std::os::unix::fs::MetadataExt::blocks(&metadata) * 512)),
            Err(_compacted_away) => {}
        }
    }
    Ok(files)
}

fn peak_memory() -> io::Result<String> {
    let status = fs::read_to_string("/proc/self/status")?;
    Ok(status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("unknown").trim().to_owned())
}
