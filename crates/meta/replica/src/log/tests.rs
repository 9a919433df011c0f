use std::fs;
use std::path::PathBuf;

use pactfs_commit::LogEntry;
use pactfs_host::LocalDisk;

use super::*;

fn epoch(counter: u64) -> Epoch {
    Epoch { counter, ..Epoch::default() }
}

fn mark(position: u64, born: u64) -> Mark {
    // The first batch of each log here is born in epoch 7 if any is, and otherwise in epoch 1.
    let origin = epoch(if born == 7 { 7 } else { born.min(1) });
    Mark { position: Position(position), born: epoch(born), origin }
}

/// Batches born in `log_epoch`, each holding one of `words`.
fn splice(log_epoch: u64, after: Mark, words: &[&'static str], decided: u64) -> LogWrite {
    let entries = words.iter().map(|word| LogEntry { born: epoch(log_epoch), batch: (*word).into() }).collect();
    LogWrite::Splice(Splice { log_epoch: epoch(log_epoch), tail: Tail { after, entries }, decided: Position(decided) })
}

struct Folder(tempfile::TempDir);

impl Folder {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn open(&self, applied: u64, segment_bytes: u64) -> DiskLog {
        let (retained_bytes, absence_bytes_max) = (0, 1000);
        let config =
            Config { segment_bytes, reserve_bytes: 16, retained_bytes, absence_bytes_max, ..Config::default() };
        let store = Past { position: Position(applied), ..Past::default() };
        DiskLog::open(Arc::new(LocalDisk::claim(self.0.path(), "nn1").unwrap()), store, &config).unwrap()
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// The log epoch and the batches after `applied` that a restart finds.
    fn recovered(&self, applied: u64) -> (u64, String) {
        let log = self.open(applied, 4096);
        let tail = log.read(Position(applied), Position::NEWEST, usize::MAX).unwrap();
        let words: Vec<_> = tail.entries.iter().map(|entry| String::from_utf8_lossy(&entry.batch)).collect();
        (log.stored().unwrap().log_epoch.counter, words.join(" "))
    }
}

#[test]
fn a_log_of_another_format_is_refused_and_left_alone() {
    let (folder, mut older) = (Folder::new(), Vec::new());
    folder.open(0, 4096).write(&[splice(1, mark(0, 0), &["a"], 0)]).unwrap();
    record::put_record(record::RecordAddress { segment: 1, offset: 0 }, b"pactfs log 0", &mut older);
    fs::write(folder.path(&segment_name(1)), &older).unwrap();

    let disk = Arc::new(LocalDisk::claim(folder.0.path(), "nn1").unwrap());
    let refusal = DiskLog::open(disk, Past::default(), &Config::default()).err().unwrap().to_string();
    assert!(refusal.contains("run the pactfs that wrote it"), "{refusal}");
    assert_eq!(fs::read(folder.path(&segment_name(1))).unwrap(), older);
}

#[test]
fn a_log_torn_or_rotten_at_any_byte_is_one_that_we_once_had() {
    let folder = Folder::new();
    let writes =
        [splice(1, mark(0, 0), &["a"], 0), splice(1, mark(1, 1), &["b"], 0), splice(2, mark(1, 1), &["x", "y"], 1)];
    folder.open(0, 4096).write(&writes).unwrap();
    let once_had = [(0, ""), (1, "a"), (1, "a b"), (2, "a x y")].map(|(epoch, words)| (epoch, words.to_owned()));
    assert_eq!(folder.recovered(0), once_had[3]);

    let file = folder.path(&segment_name(1));
    let whole = fs::read(&file).unwrap();
    for at in 0..whole.len() {
        let mut rotten = whole.clone();
        rotten[at] ^= 0x40;
        for damaged in [&whole[..at], &rotten] {
            fs::write(&file, damaged).unwrap();
            assert!(once_had.contains(&folder.recovered(0)), "damage at byte {at}");
        }
    }
}

#[test]
fn an_intact_record_behind_a_torn_one_never_comes_back() {
    let folder = Folder::new();
    folder.open(0, 4096).write(&[splice(1, mark(0, 0), &["torn"], 0), splice(1, mark(1, 1), &["ghost"], 0)]).unwrap();
    let file = folder.path(&segment_name(1));
    let mut content = fs::read(&file).unwrap();
    let at = content.windows(4).position(|window| window == b"torn").unwrap();
    content[at] = 0;
    fs::write(&file, content).unwrap();
    folder.open(0, 4096).write(&[splice(1, mark(0, 0), &["anew"], 0)]).unwrap();
    assert_eq!(folder.recovered(0), (1, "anew".into()));
}

#[test]
fn trimming_keeps_the_log_epoch_what_is_unflushed_and_what_is_held() {
    let folder = Folder::new();
    let log = folder.open(0, 1);
    for (length, word) in (0..).zip(["a", "b", "c", "d"]) {
        log.write(&[splice(7, mark(length, if length == 0 { 0 } else { 7 }), &[word], length)]).unwrap();
    }
    log.set_decided(Position(4));
    let hold = log.hold(Position(1));
    log.trim(|| Position(3), &[], false).unwrap();
    assert!(matches!(log.fetch(mark(0, 0), 100), LogLookup::Gone));
    assert!(matches!(log.fetch(mark(1, 7), 100), LogLookup::Found(tail) if tail.entries.len() == 3));
    assert!(matches!(log.fetch(mark(2, 6), 100), LogLookup::Unknown { .. }));
    drop(hold);
    log.trim(|| Position(4), &[], false).unwrap();
    drop(log);
    assert_eq!(folder.recovered(3), (7, "d".into()));
    // A store that has lost what was trimmed leaves a gap, and a log with a gap has no rank.
    assert_eq!(folder.recovered(1), (0, String::new()));
}

#[test]
fn the_log_is_kept_for_a_namenode_that_is_away_until_that_takes_too_much() {
    for is_store_full in [false, true] {
        let folder = Folder::new();
        let log = folder.open(0, 1);
        let mut has_kept = Vec::new();
        for length in 0..100 {
            log.write(&[splice(7, mark(length, if length == 0 { 0 } else { 7 }), &["a"], length)]).unwrap();
            log.set_decided(Position(length + 1));
            log.trim(|| Position(length + 1), &[Position(length), Position(0)], is_store_full).unwrap();
            has_kept.push(matches!(log.fetch(mark(0, 0), 100), LogLookup::Found(_)));
        }
        assert_eq!((has_kept[5], has_kept[99]), (!is_store_full, false));
        assert_eq!(log.first_position(), Position(99), "nothing more is kept for one that has fallen off");
    }
}

#[test]
fn a_crash_during_an_import_leaves_the_log_fitting_whichever_store_is_there() {
    let folder = Folder::new();
    let log = folder.open(0, 4096);
    log.write(&[splice(1, mark(0, 0), &["a", "b"], 0)]).unwrap();
    log.import(mark(9, 3), || Err(io::Error::other("crash"))).unwrap_err();
    drop(log);
    assert_eq!(folder.recovered(0), (1, "a b".into()));
    let stored = folder.open(9, 4096).stored().unwrap();
    assert_eq!((stored.log_epoch, stored.undecided.last()), (epoch(1), mark(9, 3)));
}

#[test]
fn a_torn_promise_leaves_the_one_before() {
    let folder = Folder::new();
    let promise = || folder.open(0, 4096).stored().unwrap().promise;
    (1..=3).for_each(|counter| folder.open(0, 4096).write(&[LogWrite::Promise(epoch(counter))]).unwrap());
    assert_eq!(promise(), epoch(3));
    let mut content = fs::read(folder.path("log/promise")).unwrap();
    content[8] ^= 1;
    fs::write(folder.path("log/promise"), content).unwrap();
    assert_eq!(promise(), epoch(2));
}

#[test]
fn a_disk_without_room_for_a_whole_segment_gets_short_ones_that_can_be_trimmed() {
    let folder = Folder::new();
    let log = folder.open(0, u64::MAX);
    for (length, word) in (0..).zip(["a", "b", "c"]) {
        log.write(&[splice(7, mark(length, if length == 0 { 0 } else { 7 }), &[word], length)]).unwrap();
        log.set_decided(Position(length + 1));
        log.trim(|| Position(length + 1), &[], false).unwrap();
    }
    assert_eq!(log.first_position(), Position(2));
}

#[test]
fn a_log_that_has_gone_on_since_its_store_was_given_up_is_set_aside_when_the_next_is_lost() {
    let folder = Folder::new();
    let log = folder.open(0, 1);
    for is_given_up in [true, false] {
        for (length, word) in (0..).zip(["a", "b", "c"]) {
            log.write(&[splice(7, mark(length, if length == 0 { 0 } else { 7 }), &[word], length)]).unwrap();
        }
        log.set_decided(Position(3));
        if is_given_up {
            log.import(Mark::default(), || Ok(())).unwrap();
            log.trim(|| Position(0), &[], false).unwrap();
            assert_eq!(log.contents.lock().segments.len(), 1, "the log goes with its store");
        }
    }
    log.trim(|| Position(3), &[], false).unwrap();
    drop(log);
    let stored = folder.open(0, 1).stored().unwrap();
    assert_eq!((stored.log_epoch, stored.set_aside.position), (Epoch::default(), Position(2)));
}

#[test]
fn room_that_has_been_found_is_not_looked_for_again() {
    let folder = Folder::new();
    let log = folder.open(0, 1 << 20);
    let file_bytes = || log.appender.lock().segment.as_ref().map(|segment| segment.file_bytes);
    log.reserve().unwrap();
    let found = file_bytes();
    log.reserve().unwrap();
    assert_eq!(file_bytes(), found);
}

#[test]
fn batches_are_copied_only_if_they_are_cut_and_are_not_cut_without_a_copy() {
    let folder = Folder::new();
    let log = folder.open(0, 4096);
    let copies = || log.disk.list(FOLDER).unwrap().into_iter().filter(|name| name.contains(".cut")).collect::<Vec<_>>();
    log.write(&[splice(1, mark(0, 0), &["a"], 0), splice(1, mark(1, 1), &["b"], 0)]).unwrap();
    log.write(&[splice(1, mark(2, 1), &["c"], 1), splice(2, mark(3, 1), &[], 1)]).unwrap();
    assert!(copies().is_empty());

    let (cutting, obstacle) = ([splice(3, mark(1, 1), &["x"], 1)], folder.path("log/3-1-0.cut.new"));
    fs::create_dir(&obstacle).unwrap();
    log.write(&cutting).unwrap_err();
    assert_eq!(log.mark_at(Position(3)), Some(mark(3, 1)));
    fs::remove_dir(obstacle).unwrap();
    log.write(&cutting).unwrap();
    assert_eq!(copies(), ["3-1-0.cut"]);
    drop(log);
    assert_eq!(folder.recovered(0), (3, "a x".into()));

    let copy = fs::read(folder.path("log/3-1-0.cut")).unwrap();
    for _ in 0..2 {
        assert_eq!(recovery::recover_cut(&folder.open(0, 4096), &copy).unwrap(), Position(3));
        assert_eq!(folder.recovered(0), (3, "a b c".into()));
        assert_eq!(folder.open(0, 4096).stored().unwrap().undecided.after, mark(3, 1));
    }
    assert!(folder.path("log/2-3-0.cut").exists(), "what it replaces is copied in its turn");
}

#[test]
fn a_copy_of_cut_batches_is_refused_by_a_log_that_it_does_not_follow() {
    let source = Folder::new();
    let log = source.open(0, 4096);
    log.write(&[splice(1, mark(0, 0), &["a", "b", "c"], 2)]).unwrap();
    log.write(&[splice(2, mark(2, 1), &["x"], 2)]).unwrap();
    let copy = fs::read(source.path("log/3-1-0.cut")).unwrap();

    let check = |writes: &[LogWrite], copy: &[u8], words: &str| {
        let folder = Folder::new();
        folder.open(0, 4096).write(writes).unwrap();
        let before = folder.recovered(0);
        let refusal = recovery::recover_cut(&folder.open(0, 4096), copy).unwrap_err().to_string();
        assert!(refusal.contains(words), "{refusal}");
        assert_eq!(folder.recovered(0), before);
    };
    let both = || splice(1, mark(0, 0), &["a", "b"], 2);
    check(&[splice(1, mark(0, 0), &["a"], 1)], &copy, "restore a newer backup");
    check(&[both(), splice(2, mark(2, 1), &["x"], 3)], &copy, "other commits in its place");
    check(&[splice(7, mark(0, 0), &["a", "b"], 2)], &copy, "another filesystem");
    check(&[both()], &copy[..copy.len() - 1], "is damaged");
}
