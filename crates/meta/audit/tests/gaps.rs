//! Whatever a search cannot return, it reports as a gap.

use std::path::Path;
use std::sync::Arc;

use pactfs_audit::AuditLog;
use pactfs_host::{Host, LocalDisk};
use pactfs_types::audit::{Access, Actor, AuditAction, AuditEvent, AuditOutcome, AuditSearch};

const BYTES_MAX: u64 = 64 << 10;
/// For a filesystem that is younger than its log.
const LATER: u64 = u64::MAX;

fn start(folder: &Path) -> AuditLog {
    AuditLog::new(&Host::current(), Arc::new(LocalDisk::claim(folder, "test").unwrap()), BYTES_MAX)
}

fn read(log: &AuditLog, path: impl Into<String>) {
    let access = Access { path: Some(path.into()), ..Access::new(AuditAction::Read) };
    log.record(Actor::default(), AuditOutcome::Done, vec![access]);
}

/// The paths that were read, and "gap" for each gap.
async fn all(log: &AuditLog, formatted_ms: u64) -> Vec<String> {
    let (mut found, mut search) = (Vec::new(), Some(AuditSearch::default()));
    while let Some(this) = search {
        let page = log.search(this.clone(), formatted_ms).await.unwrap();
        found.extend(page.records.into_iter().map(|record| match record.event {
            AuditEvent::Accesses { mut accesses, .. } => accesses.remove(0).path.unwrap(),
            _ => "gap".to_owned(),
        }));
        search = page.next.map(|next| AuditSearch { resume: Some(next), ..this });
    }
    found
}

fn segments(folder: &Path) -> Vec<std::path::PathBuf> {
    let mut paths = Vec::from_iter(folder.join("audit").read_dir().unwrap().map(|entry| entry.unwrap().path()));
    paths.sort();
    paths
}

#[tokio::test]
async fn a_crash_and_a_new_disk_each_leave_a_gap() {
    let folder = tempfile::tempdir().unwrap();
    let log = start(folder.path());
    read(&log, "/written");
    assert_eq!(all(&log, LATER).await, ["/written"]);
    assert_eq!(all(&log, 0).await, ["gap", "/written"]);
    read(&log, "/lost");
    drop(log);
    let log = start(folder.path());
    read(&log, "/later");
    assert_eq!(all(&log, LATER).await, ["/written", "gap", "/later"]);
}

#[tokio::test]
async fn the_oldest_records_go_to_keep_the_bound_and_tampering_shows() {
    let folder = tempfile::tempdir().unwrap();
    let log = start(folder.path());
    let paths = Vec::from_iter((0..5000).map(|number| format!("/{number}")));
    paths.iter().for_each(|path| read(&log, path));
    let kept = all(&log, LATER).await;
    assert!(kept[0] == "gap" && kept.len() > 500 && paths.ends_with(&kept[1..]), "{kept:?}");
    let files = segments(folder.path());
    assert!(files.iter().map(|file| file.metadata().unwrap().len()).sum::<u64>() <= BYTES_MAX);

    let mut damaged = std::fs::read(&files[1]).unwrap();
    damaged[100] ^= 1;
    std::fs::write(&files[1], damaged).unwrap();
    std::fs::remove_file(&files[3]).unwrap();
    assert_eq!(all(&log, LATER).await.iter().filter(|line| *line == "gap").count(), 3);
}

#[tokio::test]
async fn records_wait_for_a_disk_that_fails_and_those_beyond_the_buffer_leave_a_gap() {
    let folder = tempfile::tempdir().unwrap();
    let log = start(folder.path());
    std::fs::write(folder.path().join("audit"), "in the way").unwrap();
    read(&log, "/waits");
    let failure = log.search(AuditSearch::default(), LATER).await.unwrap_err();
    assert_eq!(failure.kind(), std::io::ErrorKind::NotADirectory);
    read(&log, "/".repeat(64 << 20));
    std::fs::remove_file(folder.path().join("audit")).unwrap();
    assert_eq!(all(&log, LATER).await, ["/waits", "gap"]);
    assert_eq!(log.figures().dropped, 1);
}
