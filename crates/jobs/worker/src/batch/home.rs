//! Keeping what a script has left in its account's home, which is removed when the run ends.
//!
//! Nothing tells a result from a cache, so all of it is kept but the run's `TMPDIR`.

use std::ffi::OsStr;
use std::fs;
use std::path::Path;

use pactfs_mount::Scope;

use super::process::{PreparedRun, nothing};
use crate::error::{AttemptError, AttemptResult};
use crate::supervisor::Exit;
use crate::supervisor::launch::SCRIPTS_TMP;

/// Exits 0 if the folder `$0` has only folders beside `$1`. Otherwise it copies them to the first of its other arguments that it can
/// make, and exits with [`FIRST_PLACE`] plus that one's index. The copy is private, since a home may hold keys.
/// If some name cannot be stored, as one that is not UTF-8, it adds an archive of everything.
const COPY: &str = r#"cd "$0" || exit 1; tmp=./$1; shift; code=10
find . -path "$tmp" -prune -o ! -type l \( ! -readable -o -type d ! -executable \) -exec chmod u+rX {} \;
found=$(find . -path "$tmp" -prune -o ! -type d -print -quit) && test -z "$found" && exit
for place; do
    if mkdir -m 700 "$place"; then
        find . -mindepth 1 -maxdepth 1 ! -path "$tmp" -exec cp -dR --preserve=timestamps -t "$place" {} + && exit $code
        tar -cf "$place/${place##*/}.tar" --anchored --exclude="$tmp" . && exit $code
        exit 1
    fi
    code=$((code + 1))
done
exit 1"#;
const FIRST_PLACE: i32 = 10;
/// Each has two names, and each of those an exit code.
const FOLDERS_MAX: usize = 50;

/// Copies it to the script's folder in `scope`, or else beside a log or above one of those, and says where. It fails if it cannot.
pub(super) async fn keep(run: &PreparedRun, scope: Scope) -> AttemptResult<String> {
    let home = run.home.folder.path.clone();
    let is_tmp = |entry: std::io::Result<fs::DirEntry>| entry.is_ok_and(|entry| entry.file_name() == SCRIPTS_TMP);
    if run.host.blocking(move || !home.exists() || fs::read_dir(home).is_ok_and(|mut all| all.all(is_tmp))).await {
        return Ok(String::new());
    }
    let places = places(run);
    let words = [COPY.as_ref(), run.home.folder.path.as_os_str(), SCRIPTS_TMP.as_ref()];
    let words = Vec::from_iter(words.into_iter().chain(places.iter().map(OsStr::new)));
    let place = match run.run_helper(scope, &words, nothing()?, None, || {}).await {
        Ok(Exit::Code(0)) => return Ok(String::new()),
        Ok(Exit::Code(code @ FIRST_PLACE..)) => places.get((code - FIRST_PLACE) as usize),
        // An atomic run has changed nothing, so it can be run again.
        Err(error) if run.spec().atomic => return Err(error),
        _ => None,
    };
    let left = "left files in a home that lasts only for the run";
    place.map(|place| format!("{left}; they are now in {place:.900}")).ok_or_else(|| {
        let site = &run.site.path;
        AttemptError::Failed(format!("{left}, and not all could be kept; set HOME to a folder under {site}"))
    })
}

/// The best first. The plain name may be taken, as by another cluster's script.
fn places(run: &PreparedRun) -> Vec<String> {
    let (logs, id) = (run.logs(), run.run.id());
    let beside_logs =
        logs.iter().filter(|log| run.site.within(log).is_some()).filter_map(|log| Path::new(log).parent());
    let nearest = Vec::from_iter([Path::new(&run.spec().folder)].into_iter().chain(beside_logs));
    // The script may have closed or removed those.
    let site = Path::new(run.site.path.as_str());
    let above = nearest.iter().flat_map(|folder| folder.ancestors().skip(1));
    let above = above.filter(|folder| folder.starts_with(site) && *folder != site);
    let folders = nearest.iter().copied().chain(above).take(FOLDERS_MAX).chain([site]);
    let names = [format!("slurm-{id}.home"), format!("slurm-{id}.{}.home", run.run.status.submitted_ms)];
    folders.flat_map(|folder| names.iter().map(|name| folder.join(name).display().to_string())).collect()
}
