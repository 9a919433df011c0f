//! The documents are true: their examples run, and their reference leaves nothing out.
//!
//! A page's `sh` blocks are run in order, on a cluster of the page's own. A comment `# prints WORDS` is checked. A `toml`
//! block that starts with `# NAME.toml` is saved under that name first. Commands that cannot be run here are in `bash` blocks.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use pactfs_cluster::ClusterShape;
use pactfs_job_api::spec::Spec;
use serde_json::Value;

use crate::support::{Cluster, small};

/// These need FUSE or other people's programs, and have tests of their own.
const RUN_ELSEWHERE: [&str; 5] =
    ["guides/batch-scripts.md", "guides/mount.md", "guides/sharing.md", "guides/snakemake.md", "guides/spark.md"];

fn repository() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(3).unwrap()
}

fn read(path: impl AsRef<Path>) -> String {
    fs::read_to_string(repository().join(path)).unwrap()
}

fn files(folder: &Path, extension: &str) -> Vec<PathBuf> {
    let within = |path: PathBuf| match path.is_dir() {
        true => files(&path, extension),
        false => Vec::from_iter(path.extension().is_some_and(|it| it == extension).then_some(path)),
    };
    fs::read_dir(repository().join(folder)).unwrap().flat_map(|entry| within(entry.unwrap().path())).collect()
}

fn pages() -> Vec<PathBuf> {
    [vec!["README.md".into()], files("docs".as_ref(), "md")].concat()
}

fn blocks(page: &Path, language: &str) -> Vec<String> {
    let contents = |rest: &str| rest.split("\n```").next().unwrap().to_owned();
    read(page).split(&format!("\n```{language}\n")).skip(1).map(contents).collect()
}

fn cluster_with_a_worker() -> Cluster {
    Cluster::with(ClusterShape { schedulers: 1, workers: 1, ..small() })
}

/// The page must have each word in backquotes, perhaps as a part of a dotted name.
#[track_caller]
fn require(page: &str, words: impl IntoIterator<Item = impl AsRef<str>>) {
    let text = read(page);
    let quoted = text.split('`').skip(1).step_by(2);
    let known: BTreeSet<_> = quoted.flat_map(|it| it.split(|c: char| !c.is_alphanumeric() && c != '_')).collect();
    let words: BTreeSet<_> = words.into_iter().map(|word| word.as_ref().to_owned()).collect();
    assert!(!words.is_empty(), "nothing was found to look for in {page}");
    let missing: Vec<_> = words.iter().filter(|word| !known.contains(word.as_str())).collect();
    assert!(missing.is_empty(), "{page} does not explain {missing:?}");
}

#[test]
fn the_examples_run() {
    for page in pages().iter().filter(|page| !RUN_ELSEWHERE.iter().any(|it| page.ends_with(it))) {
        if !blocks(page, "sh").is_empty() {
            run_examples(&cluster_with_a_worker(), page, "");
        }
    }
}

/// Runs a page's examples in one shell, after `preamble`.
pub fn run_examples(cluster: &Cluster, page: &Path, preamble: &str) {
    for file in blocks(page, "toml") {
        if let Some(name) = file.lines().next().unwrap().strip_prefix("# ").filter(|it| it.ends_with(".toml")) {
            fs::write(cluster.scratch().join(name), &file).unwrap();
        }
    }
    let script = blocks(page, "sh").join("\n");
    let done = cluster.try_sh(&format!("{preamble}\n{script}"));
    assert_eq!(done.code, Some(0), "{}: {}", page.display(), done.stderr);
    let mut printed = str::from_utf8(&done.stdout).unwrap();
    for (_, words) in script.lines().filter_map(|line| line.split_once("# prints ")) {
        printed = printed.split_once(words).unwrap_or_else(|| panic!("{}: no {words:?}", page.display())).1;
    }
}

#[test]
fn the_job_specs_parse() {
    for page in pages() {
        for spec in blocks(&page, "toml").iter().filter(|block| block.contains("\noutput ")) {
            Spec::parse(spec).unwrap_or_else(|error| panic!("{}: {error:?}", page.display()));
        }
    }
}

#[test]
fn every_error_and_batch_operation_is_explained() {
    let source = read("crates/base/types/src/error.rs");
    let kinds = source.split("\nerror_kinds! {").nth(1).unwrap().split("\n}").next().unwrap();
    require("docs/reference/errors.md", kinds.lines().filter_map(|line| line.split_once(" = ")?.1.strip_suffix(',')));

    let source = read("crates/app/cli/src/batch/request.rs");
    let arms = source.split("match self.op.as_str()").nth(1).unwrap().split("other =>").next().unwrap();
    require(
        "docs/reference/batch.md",
        arms.lines().filter_map(|line| line.trim().strip_prefix('"')?.split('"').next()),
    );
}

#[test]
fn every_environment_variable_is_explained() {
    let documents: String = pages().iter().map(read).collect();
    for file in files("crates".as_ref(), "rs") {
        for rest in read(&file).split("\"PACTFS_").skip(1) {
            let name: String = rest.chars().take_while(|c| c.is_ascii_uppercase() || *c == '_').collect();
            // One that ends in `_` is a prefix that nodes use among themselves.
            let is_explained = name.ends_with('_') || documents.contains(&format!("PACTFS_{name}"));
            assert!(is_explained, "no page explains PACTFS_{name}, from {}", file.display());
        }
    }
}

#[test]
fn every_setting_and_json_field_is_explained() {
    fn fields(value: &Value) -> Vec<String> {
        match value {
            Value::Object(map) => {
                // These repeat metrics, which the page on monitoring explains.
                let inner = map.iter().filter(|(key, _)| !["batching", "replicating"].contains(&key.as_str()));
                map.keys().cloned().chain(inner.flat_map(|(_, value)| fields(value))).collect()
            }
            Value::Array(items) => items.iter().flat_map(fields).collect(),
            _ => Vec::new(),
        }
    }
    let cluster = cluster_with_a_worker();
    let top_keys = r"for file in cluster/*.toml cluster/nodes/*.toml; do
        awk '/^\[/ { within = 1; gsub(/[][]|\..*/, x); print } !within && / = / { print $1 }' $file
    done";
    require("docs/reference/configuration.md", cluster.sh(top_keys).lines());

    cluster.sh(r#"echo a | pactfs put - /in; pactfs snapshot create s; pactfs quota set --user admin --files 99
        printf 'name = "j"\ninput = ["/in"]\noutput = "/out"\nmap.command = "cat"' > j.toml; pactfs job run j.toml"#);
    let reports = "stat /in,du /,df,snapshot list,txn list,quota list,user list,job list,job status j,job logs j,status,fsck,\
        cluster ps --dir cluster,admin upgrade status";
    require("docs/reference/json.md", reports.split(',').flat_map(|command| fields(&cluster.json(command))));
}
