//! What each release has stored is opened whole. `scripts/record-format` made these folders, and says what they hold.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use pactfs_cluster::{Blueprint, ClusterShape};
use pactfs_namespace::ReadView;
use pactfs_store::Store;
use pactfs_types::{Formats, Position};
use serde::Deserialize;
use serde_json::{Map, Value};

use crate::support::{Cluster, eventually, small};

/// However long ago the jobs ended, they are kept.
const CLUSTER: &str = "PACTFS_JOB_HISTORY=36500d PACTFS_RESUMABLE_FOR=36500d pactfs cluster";

/// Scripts, each with what it printed on the recorded cluster, with the program that wrote that.
#[derive(Deserialize)]
struct Answers {
    /// There are three, if it does not say.
    datanodes: Option<u32>,
    /// Shell functions that the scripts use.
    functions: String,
    /// These change nothing.
    questions: Map<String, Value>,
    /// These finish the jobs, remove and write. The last one only reads.
    sequels: Map<String, Value>,
}

struct Recorded {
    format: u16,
    cluster: Cluster,
    answers: Answers,
}

fn records() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../verify/formats")
}

fn formats() -> BTreeSet<u16> {
    let names = fs::read_dir(records()).unwrap().map(|entry| entry.unwrap().file_name());
    names.map(|name| name.to_str().unwrap().parse().unwrap()).collect()
}

impl Recorded {
    /// The recorded files are kept as they are, keys included, but for their ports, which others may be using.
    fn unpack(format: u16) -> Self {
        let record = records().join(format.to_string());
        let answers: Answers = serde_json::from_slice(&fs::read(record.join("answers.json")).unwrap()).unwrap();
        let datanodes = answers.datanodes.unwrap_or(3);
        let cluster = Cluster::stopped(ClusterShape { datanodes, schedulers: 1, workers: 1, ..small() });
        cluster.sh(&format!("tar --extract --no-same-owner --file '{}/folders.tar.xz'", record.display()));
        let addrs = |blueprint: &Blueprint| {
            Vec::from_iter(blueprint.nodes().iter().flat_map(|node| node.addr.iter().chain(&node.peer_addr).cloned()))
        };
        let (old, new) = (addrs(&Blueprint::load(cluster.dir()).unwrap()), addrs(cluster.blueprint()));
        assert_eq!(old.len(), new.len());
        for file in cluster.sh("ls *.toml cluster/*.toml cluster/nodes/*.toml").lines() {
            let file = cluster.scratch().join(file);
            let text = fs::read_to_string(&file).unwrap();
            let place = |word: &str| old.iter().position(|addr| addr == word);
            let words = text.split('"').map(|word| place(word).map_or(word, |at| &new[at]));
            fs::write(file, Vec::from_iter(words).join("\"")).unwrap();
        }
        Self { format, cluster, answers }
    }

    /// All but the worker, so that the running jobs change nothing yet.
    fn start(format: u16) -> Self {
        let recorded = Self::unpack(format);
        let nodes = "arb1 arb2 nn1 nn2 nn3 $(cd cluster; echo dn*) sched1";
        recorded.cluster.sh(&format!("for node in {nodes}; do {CLUSTER} start --dir cluster $node; done"));
        recorded.check(&recorded.answers.questions);
        assert_eq!(recorded.cluster.json("admin upgrade status")["format"], format);
        recorded
    }

    fn check<'a>(&self, scripts: impl IntoIterator<Item = (&'a String, &'a Value)>) {
        for (script, then) in scripts {
            // An older record of reads proves nothing. pactfs says so only once it has found the input and the output unchanged.
            if self.format < 8 && script.contains("job run published.toml") {
                self.cluster.try_sh(&(self.answers.functions.clone() + script)).failed(1, "from before format 8");
                continue;
            }
            let (now, then) = (self.cluster.sh(&(self.answers.functions.clone() + script)), then.as_str().unwrap());
            let parse = |text: &str| serde_json::from_str(text).unwrap_or_else(|_| Value::from(text));
            assert!(says_all(&parse(&now), &parse(then)), "format {}, {script}:\n{now}\nand not\n{then}", self.format);
        }
    }

    fn go_on(&self) {
        self.cluster.sh(&format!("{CLUSTER} up --dir cluster"));
        self.check(&self.answers.sequels);
    }

    fn finalize(&self) {
        assert_eq!(self.cluster.json("admin upgrade finalize")["format"], Formats::KNOWN.newest.0);
        eventually("usage was counted", || self.cluster.try_sh("pactfs quota list").code == Some(0));
    }

    /// Restarts it, and checks its bytes, its blocks and every count.
    fn check_end(&self) {
        let cluster = &self.cluster;
        cluster.sh(&format!("pactfs cluster down --dir cluster; {CLUSTER} up --dir cluster"));
        self.check(self.answers.sequels.iter().next_back());
        assert_eq!(cluster.json("fsck")["healthy"], true);
        // Only /moved/hard is eve's. It was ada's, and had another name.
        let usage = cluster.json("quota list");
        let eves = usage.as_array().unwrap().iter().find(|row| row["kind"] == "user" && row["name"] == "eve").unwrap();
        assert_eq!((&eves["bytes"], &eves["files"]), (&5000.into(), &1.into()));

        let position = Position(cluster.json("status")["position"].as_u64().unwrap());
        eventually("a store had all the commits", || {
            let store = copy_of_store(cluster);
            pactfs_namespace::recount(&store).unwrap();
            store.applied() >= position
        });
    }
}

/// As a crash of nn1 would leave it.
fn copy_of_store(cluster: &Cluster) -> Store {
    cluster.pause("nn1").unwrap();
    cluster.sh("rm -rf store; cp -r cluster/nn1/store store");
    cluster.resume("nn1").unwrap();
    Store::open(cluster.scratch().join("store")).unwrap()
}

/// Whether `now` says all that `then` did. A later release may add fields.
fn says_all(now: &Value, then: &Value) -> bool {
    match (now, then) {
        (Value::Object(now), Value::Object(then)) => {
            // Up to 0.4.0 a folder's version went on, after its inode, to tell when its names had changed.
            let as_made = |version: &Value| {
                let inode = Vec::from_iter(version.as_str().unwrap().split('-').take(2)).join("-");
                Value::from(format!("{inode}-0-{}", inode.split(':').next().unwrap()))
            };
            let is_folder = then.get("type").is_some_and(|kind| kind == "dir");
            let agree = |key, now: &Value, then| {
                if is_folder && key == "version" { *now == as_made(then) } else { says_all(now, then) }
            };
            then.iter().all(|(key, then)| now.get(key).is_some_and(|now| agree(key.as_str(), now, then)))
        }
        (Value::Array(now), Value::Array(then)) => {
            now.len() == then.len() && now.iter().zip(then).all(|(now, then)| says_all(now, then))
        }
        _ => now == then,
    }
}

fn for_each_format(test: impl Fn(u16) + Sync) {
    std::thread::scope(|scope| {
        let test = &test;
        formats().into_iter().for_each(|format| _ = scope.spawn(move || test(format)));
    });
}

#[test]
fn every_format_is_recorded() {
    assert_eq!(formats(), (1..=Formats::KNOWN.newest.0).collect());
}

#[test]
fn work_goes_on_in_each_format_and_is_then_finalized() {
    for_each_format(|format| {
        let recorded = Recorded::start(format);
        recorded.go_on();
        assert_eq!(recorded.cluster.json("admin upgrade status")["format"], format);
        recorded.finalize();
        recorded.check_end();
    });
}

#[test]
fn each_format_is_finalized_and_its_work_then_goes_on() {
    for_each_format(|format| {
        let recorded = Recorded::start(format);
        recorded.finalize();
        recorded.go_on();
        recorded.check_end();
    });
}

/// The recorder cannot see this, and relies on killing the cluster at the right moment.
#[test]
fn the_released_namenodes_have_commits_that_are_only_in_their_logs_and_a_copy_that_is_half_staged() {
    let Recorded { cluster, .. } = Recorded::unpack(1);
    let flushed = Store::open(cluster.dir().join("nn1/store")).unwrap().applied();
    // Alone, it cannot become the coordinator, which would abandon the copy.
    cluster.start("nn1").unwrap();
    eventually("it had replayed its log", || copy_of_store(&cluster).applied() > flushed);
    assert!(ReadView::newest(&copy_of_store(&cluster)).staged().next().is_some());
}
