//! Failpoints: named places at which a test can hold a real process, so as to kill a node at exactly that step.
//!
//! If a node was started with `PACTFS_FAILPOINTS=FOLDER`, the first caller to pass a failpoint for which `FOLDER/NAME`
//! exists renames that file to `NAME.reached`, and waits until the test removes it.
//!
//! They exist only in builds with debug assertions, which is how tests are built. A release build compiles them away.

use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::Duration;

/// Holds the first caller, if a test has armed the failpoint `name`.
pub async fn failpoint(name: &str) {
    let Some(folder) = folder() else { return };
    let reached = folder.join(format!("{name}.reached"));
    if std::fs::rename(folder.join(name), &reached).is_ok() {
        await_removal(&reached).await;
    }
}

/// A failpoint that holds everyone who comes while the first is held. It is for a step that a caller repeats when it is
/// kept waiting, and that would otherwise go through behind the test's back.
pub async fn barrier(name: &str) {
    failpoint(name).await;
    if let Some(folder) = folder() {
        await_removal(&folder.join(format!("{name}.reached"))).await;
    }
}

fn folder() -> Option<&'static Path> {
    static FOLDER: LazyLock<Option<PathBuf>> =
        LazyLock::new(|| std::env::var_os("PACTFS_FAILPOINTS").map(PathBuf::from));
    if cfg!(debug_assertions) { FOLDER.as_deref() } else { None }
}

async fn await_removal(file: &Path) {
    while file.exists() {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}
