//! Snapshot testing of the schema: `pactfs-schema N` prints every type that pactfs stores or sends, as format `N` has it.
//!
//! Postcard's bytes follow from the order and the types of fields alone, so a change that looks harmless can make two
//! releases misread each other. The test here fails on any such change that is not marked as belonging to a new format.
//!
//! It reads the source, and not the compiled types, so that a private type or a new one is covered without being listed.
//! It cannot see what code does by hand, such as laying out a slot. The recorded data folders cover that.

#![forbid(unsafe_code)]

mod outline;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use pactfs_types::{Format, Formats};

use crate::outline::Outline;

/// What is decoded here is text that people write, or is only ever read by the program that wrote it.
const EXEMPT: [&str; 8] = [
    "app/bench",
    "app/cluster",
    "app/cli/src/batch",
    "app/cli/src/commands",
    "access/client/src/config.rs",
    "access/transfer/src/facts.rs",
    "access/transfer/src/listing.rs",
    "jobs/worker/src/supervisor",
];

fn main() {
    let format = std::env::args().nth(1).and_then(|text| text.parse().ok()).expect("give a format's number");
    print!("{}", schema(Format(format)));
}

fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// Sorted by crate and name, so that moving a type within its crate changes nothing.
fn schema(format: Format) -> String {
    let crates = repository().join("crates");
    let mut outline = Outline::new(format);
    for file in sources(&crates) {
        let within = file.strip_prefix(&crates).expect("found there");
        let parts = Vec::from_iter(within.iter().map(|part| part.to_string_lossy()));
        if parts[2] == "src" && !EXEMPT.iter().any(|exempt| within.starts_with(exempt)) {
            outline.add_file(&parts[1], &fs::read_to_string(&file).expect("sources are readable"));
        }
    }
    let all = outline.finish();
    if format < Formats::SPOKEN.oldest {
        only_recorded(&all, &fs::read_to_string(record(format)).expect("it is kept"))
    } else {
        all
    }
}

fn record(format: Format) -> PathBuf {
    repository().join(format!("verify/formats/{format}/schema.txt"))
}

/// The messages of a format that is no longer spoken may change freely. Its record names the types that it stores.
fn only_recorded(schema: &str, recorded: &str) -> String {
    let name = |line: &str| Some(Vec::from_iter(line.split(' ').take(3)).join(" ")).filter(|_| !line.starts_with(' '));
    let names = |text: &str| BTreeSet::from_iter(text.lines().filter_map(name));
    let (wanted, mut is_wanted) = (names(recorded), false);
    let gone = Vec::from_iter(wanted.difference(&names(schema)).cloned());
    assert!(
        gone.is_empty(),
        "an earlier format stores {gone:?}; if that was renamed or moved, edit its record by hand"
    );
    let lines = schema.split_inclusive('\n').filter(|line| {
        is_wanted = name(line.trim_end()).map_or(is_wanted, |name| wanted.contains(&name));
        is_wanted
    });
    lines.collect()
}

fn sources(folder: &Path) -> BTreeSet<PathBuf> {
    let paths = fs::read_dir(folder).expect("sources are readable").map(|entry| entry.expect("likewise").path());
    let paths = paths.filter(|path| path.file_stem().is_some_and(|name| name != "tests"));
    let files = paths.flat_map(|path| if path.is_dir() { sources(&path) } else { [path].into() });
    files.filter(|file| file.extension().is_some_and(|ending| ending == "rs")).collect()
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::process::{Command, Stdio};

    use super::*;

    /// Every format back to the first, since what was stored in one stays on the disks after it has gone out of force.
    #[test]
    fn no_format_has_changed() {
        for format in (Format::FIRST.0..=Formats::KNOWN.newest.0).map(Format) {
            let mut diff = Command::new("diff");
            diff.args(["-U2", "-F^[a-z]"]).arg(record(format)).arg("-").stdin(Stdio::piped()).stdout(Stdio::piped());
            let mut diff = diff.spawn().unwrap();
            _ = diff.stdin.take().unwrap().write_all(schema(format).as_bytes());
            let diff = diff.wait_with_output().unwrap();
            assert!(
                diff.status.success(),
                "format {format} is not as it was recorded:\n{}\nPut the change in a new format, as \
                 docs/internals/formats.md says. If no byte has changed, or this format was never released, run \
                 `scripts/record-format --again --schema-only {format}`.",
                String::from_utf8_lossy(&diff.stdout)
            );
        }
    }
}
