//! Whatever a search cannot return, it reports as a gap.

use std::path::Path;
use std::sync::Arc;

use pactfs_audit::AuditLog;
use pactfs_host::{Host, LocalDisk};
use pactfs_types::audit::{Access, Actor, AuditAction, AuditEvent, AuditOutcome, AuditRecord, AuditSearch};

const BYTES_MAX: u64 = 64 << 10;
/// For a filesystem that is younger than its log.
const LATER: u64 = u64::MAX;

fn start(folder: &Path) -> AuditLog {
    AuditLog::new(&Host::current(), Arc::new(LocalDisk::claim(folder, "test").unwrap()), BYTES_MAX)
}

fn read(log: &AuditLog, path: impl Into<String>) {
    read_as(log, "ada", path);
}

fn read_as(log: &AuditLog, user: &str, path: impl Into<String>) {
    let access = Access { path: Some(path.into()), ..Access::new(AuditAction::Read) };
    log.record(Actor { user: user.into(), ..Actor::default() }, AuditOutcome::Done, vec![access]);
}

/// The paths that were read, and "gap" for each gap.
async fn all(log: &AuditLog, formatted_ms: u64) -> Vec<String> {
    let line = |record: AuditRecord| match record.event {
        AuditEvent::Accesses { mut accesses, .. } => accesses.remove(0).path.unwrap(),
        _ => "gap".to_owned(),
    };
    records(log, formatted_ms).await.into_iter().map(line).collect()
}

async fn records(log: &AuditLog, formatted_ms: u64) -> Vec<AuditRecord> {
    let (mut found, mut search) = (Vec::new(), Some(AuditSearch::default()));
    while let Some(this) = search {
        let page = log.search(this.clone(), formatted_ms).await.unwrap();
        found.extend(page.records);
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
async fn a_newest_segment_that_was_removed_leaves_a_gap() {
    let folder = tempfile::tempdir().unwrap();
    let log = start(folder.path());
    (0..200).for_each(|number| read(&log, format!("/{number}")));
    assert_eq!(all(&log, LATER).await.len(), 200);
    drop(log);
    let [_, .., newest] = &segments(folder.path())[..] else { panic!("it has one segment") };
    std::fs::remove_file(newest).unwrap();
    let log = start(folder.path());
    read(&log, "/later");
    assert!(all(&log, LATER).await.ends_with(&["gap".into(), "/later".into()]));
}

#[tokio::test]
async fn the_oldest_records_go_to_keep_the_bound_and_tampering_shows() {
    let folder = tempfile::tempdir().unwrap();
    let log = start(folder.path());
    let paths = Vec::from_iter((0..5000).map(|number| format!("/{number}")));
    paths.iter().for_each(|path| read(&log, path));
    let kept = all(&log, LATER).await;
    assert!(kept.ends_with(&paths[4500..]), "{kept:?}");
    let places =
        Vec::from_iter(kept.iter().filter(|line| *line != "gap").map(|line| line[1..].parse::<u32>().unwrap()));
    assert!(places.is_sorted_by(|earlier, later| earlier < later), "{kept:?}");
    assert_eq!(kept.iter().zip(&paths).find(|(line, path)| line != path).unwrap().0, "gap");
    let files = segments(folder.path());
    assert!(files.iter().map(|file| file.metadata().unwrap().len()).sum::<u64>() <= BYTES_MAX);

    let [.., damaged, _, removed, _] = &files[..] else { panic!("{files:?}") };
    let mut content = std::fs::read(damaged).unwrap();
    content[100] ^= 1;
    std::fs::write(damaged, content).unwrap();
    std::fs::remove_file(removed).unwrap();
    let gaps = |lines: &[String]| lines.iter().filter(|line| *line == "gap").count();
    assert_eq!(gaps(&all(&log, LATER).await), gaps(&kept) + 2);
}

#[tokio::test]
async fn each_record_that_goes_lies_within_a_gap() {
    let folder = tempfile::tempdir().unwrap();
    let (mut log, mut made) = (start(folder.path()), Vec::new());
    let now_ms = || Host::current().wall_clock().as_millis() as u64;
    let users = ["ada", "ada", "bob", "ada", "eve"];
    for round in 0..300 {
        let began_ms = now_ms();
        let paths = Vec::from_iter((0..30).map(|nth| format!("/{}/{round}/{nth}", nth % 4)));
        paths.iter().zip(users.iter().cycle()).for_each(|(it, by)| read_as(&log, by, it));
        made.push((began_ms, now_ms(), paths));
        tokio::time::sleep(std::time::Duration::from_millis(2)).await;
        if round % 100 == 50 {
            all(&log, LATER).await;
            drop(log);
            log = start(folder.path());
        }
    }
    let (kept, records) = (all(&log, LATER).await, records(&log, LATER).await);
    assert!(kept.len() < 3000);
    for (began_ms, ended_ms, paths) in made {
        for (path, user) in paths.iter().zip(users.iter().cycle()).filter(|(path, _)| !kept.contains(path)) {
            let covers = |record: &AuditRecord| match &record.event {
                AuditEvent::Gap { until_ms, reason } => {
                    record.at_ms <= ended_ms && began_ms <= *until_ms && reason.ends_with(user)
                }
                _ => false,
            };
            assert!(records.iter().any(covers), "{path}");
        }
    }
}

#[tokio::test]
async fn a_flood_displaces_neither_others_records_nor_what_else_its_user_did() {
    let long = "x".repeat(4000);
    // The last also overflows the buffer.
    let floods: [&dyn Fn(u32) -> String; 3] =
        [&|_| "/home/bob/one".into(), &|nth| format!("/home/bob/{nth}"), &|nth| format!("/home/bob/{nth}/{long}")];
    for flood in floods {
        let folder = tempfile::tempdir().unwrap();
        let log = AuditLog::new(&Host::current(), Arc::new(LocalDisk::claim(folder.path(), "test").unwrap()), 1 << 20);
        let adas = Vec::from_iter((0..2000).map(|nth| format!("/home/ada/{nth}")));
        adas.iter().for_each(|path| read(&log, path));
        for secret in ["/home/ada/before", "/patients/during"] {
            read_as(&log, "bob", secret);
            (0..20_000).for_each(|nth| read_as(&log, "bob", flood(nth)));
        }
        let kept = all(&log, LATER).await;
        assert!(kept.starts_with(&adas));
        for line in ["/home/ada/before", "/patients/during", "gap"] {
            assert!(kept.iter().any(|it| it == line), "{line}");
        }
    }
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

#[tokio::test]
async fn a_smaller_bound_takes_nothing_from_a_user_who_has_less() {
    let folder = tempfile::tempdir().unwrap();
    let with = |mib: u64| {
        AuditLog::new(&Host::current(), Arc::new(LocalDisk::claim(folder.path(), "test").unwrap()), mib << 20)
    };
    let (log, long) = (with(1024), "x".repeat(4000));
    let adas = Vec::from_iter((0..800).map(|nth| format!("/{nth}/{long}")));
    adas.iter().for_each(|path| read(&log, path));
    for _ in 0..3 {
        (0..10_000).for_each(|_| read_as(&log, "bob", format!("/{long}")));
        all(&log, LATER).await;
    }
    drop(log);
    let log = with(8);
    (0..5000).for_each(|_| read_as(&log, "bob", format!("/{long}")));
    assert!(all(&log, LATER).await.starts_with(&adas));
}
