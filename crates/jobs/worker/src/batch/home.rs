//! Results that a script has left in its account's home, which is removed when the run ends.
//!
//! Hidden names are taken for programs' settings and caches, and links, empty files and empty folders for nothing.

use std::fs;

use super::process::{PreparedRun, nothing};
use crate::error::{AttemptError, AttemptResult};
use crate::supervisor::Exit;

/// Exits 0 if the folder `$0` has no results, and 3 once it has copied them to `$1`.
const RESCUE: &str = r#"found=$(find "$0"/* -type f ! -empty -print -quit) && test -z "$found" && exit
test "$1" && mkdir -p "$1" && cp -R "$0"/* "$1" && exit 3; exit 1"#;

/// Fails if there are any. They are first copied to the script's folder, unless it is atomic and so has changed nothing.
pub(super) async fn check_has_no_results(run: &PreparedRun) -> AttemptResult<()> {
    let home = run.home.folder.path.clone();
    let is_hidden = |entry: fs::DirEntry| entry.file_name().as_encoded_bytes().starts_with(b".");
    if run.host.blocking(move || fs::read_dir(home).into_iter().flatten().flatten().all(is_hidden)).await {
        return Ok(());
    }
    let copy = match run.spec().atomic {
        true => String::new(),
        false => format!("{}/slurm-{}.home", run.spec().folder.trim_end_matches('/'), run.run.id()),
    };
    let words = [RESCUE.as_ref(), run.home.folder.path.as_os_str(), copy.as_ref()];
    let fate = match run.run_helper(&words, nothing()?, None, || {}).await {
        Ok(Exit::Code(0)) => return Ok(()),
        Ok(Exit::Code(3)) => format!("they are now in {copy}"),
        _ => "they are gone".to_owned(),
    };
    Err(AttemptError::Failed(format!(
        "left files in a home that lasts only for the run, and {fate}; set HOME to a folder under {}",
        run.site.path
    )))
}
