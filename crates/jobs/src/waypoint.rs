//! Places at which a test can hold a real process, so as to kill someone at exactly that step.
//!
//! If a node was started with `PACTFS_WAYPOINTS=FOLDER`, the first to pass a waypoint for which `FOLDER/NAME` exists
//! renames that file to `NAME.reached`, and waits until it is removed. Otherwise a waypoint costs one load.

use std::path::PathBuf;
use std::sync::LazyLock;
use std::time::Duration;

// Lets a test hit a gap that sleeping cannot; that gain has no figure. Off, since a file in that folder can hold a node
// for ever. Turn it on only in tests. See journal/jobs-exactly-once.md.
static FOLDER: LazyLock<Option<PathBuf>> = LazyLock::new(|| std::env::var_os("PACTFS_WAYPOINTS").map(PathBuf::from));

pub async fn waypoint(name: &str) {
    let Some(folder) = &*FOLDER else { return };
    let reached = folder.join(format!("{name}.reached"));
    if std::fs::rename(folder.join(name), &reached).is_ok() {
        while reached.exists() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }
}

/// A waypoint that holds everyone who comes while the first is held. It is for a step that a caller repeats when it is
/// kept waiting, and that would otherwise go through behind the test's back.
pub async fn barrier(name: &str) {
    waypoint(name).await;
    while FOLDER.as_ref().is_some_and(|folder| folder.join(format!("{name}.reached")).exists()) {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}
