//! Damaged bytes, through everything that decodes a socket, a disk or a user's file. Each may refuse; none may panic.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use pactfs_client::ClientConfig;
use pactfs_fuzz::{Fuzzer, rounds};
use pactfs_job_api::Submission;
use pactfs_records::{HEAD_BYTES, KeySample, Partitioning, RecordFormat, RunIndex, plan_splits};
use pactfs_store::{Page, PageCursor, Store};
use pactfs_types::batch::{Batch, Mutation};
use pactfs_types::{Position, wire};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::*;
use crate::support::{eventually, random_bytes};

fn fuzz_message<T: Serialize + DeserializeOwned>(fuzzer: &mut Fuzzer) {
    for _ in rounds(1000) {
        let bytes = wire::encode(&fuzzer.invent::<T>());
        assert_eq!(wire::encode(&wire::decode::<T>(&bytes).unwrap()), bytes);
        (0..10).for_each(|_| _ = wire::decode::<T>(&fuzzer.damage(&bytes)));
    }
}

fn fuzz_protocol<P: Protocol>(fuzzer: &mut Fuzzer) {
    fuzz_message::<P::Request>(fuzzer);
    fuzz_message::<P::Response>(fuzzer);
}

#[test]
fn messages() {
    let fuzzer = &mut Fuzzer::default();
    fuzz_protocol::<CoordinatorProtocol>(fuzzer);
    fuzz_protocol::<DatanodeProtocol>(fuzzer);
    fuzz_protocol::<pactfs_job_api::protocol::Scheduling>(fuzzer);
    fuzz_message::<pactfs_commit::Message>(fuzzer);
    fuzz_message::<pactfs_commit::Splice>(fuzzer);
    fuzz_message::<Batch>(fuzzer);
    fuzz_message::<Page>(fuzzer);
}

#[test]
fn checkpoints() {
    let (mut fuzzer, source) = (Fuzzer::default(), Store::in_memory());
    for position in 1..=6 {
        let put = |key: u8| Mutation::Put { key: vec![key].into(), value: (key != position).then(|| "value".into()) };
        source.apply(Position(position.into()), &Batch { mutations: (1..4).map(put).collect() });
    }
    let checkpoint = source.checkpoint();
    let page = wire::encode(&checkpoint.page(&PageCursor::default(), 1 << 20));
    for _ in rounds(5000) {
        checkpoint.page(&fuzzer.invent(), 100);
        let Ok(page) = wire::decode(&fuzzer.damage(&page)) else { continue };
        let store = Store::in_memory();
        let mut import = store.import(checkpoint.position()).unwrap();
        if import.add(&page).is_ok() && import.wanted().is_none() && import.finish().is_ok() {
            store.checkpoint().digest();
        }
    }
}

/// Sums prove only that the bytes are their writer's, and a writer may be hostile.
#[test]
fn compressed_chunks() {
    let (mut fuzzer, block) = (Fuzzer::default(), Default::default());
    let good = StoredChunks::compress(block, 0, "to be or not to be ".repeat(500).into());
    assert!(good.is_compressed());
    for _ in rounds(20_000) {
        let body = Bytes::from(fuzzer.damage(good.body()));
        let table = vec![checksum::Chunk::of(block, 0, &body)];
        let read = StoredChunks::verified(block, good.range(), table, body).and_then(|chunks| chunks.decompress());
        assert!(read.is_none_or(|read| read.len() == good.range().len()));
    }
}

#[test]
fn job_specs() {
    let (mut fuzzer, folder) = (Fuzzer::default(), tempfile::tempdir().unwrap());
    let spec = "name = 'é'\ninput = ['/in/*', \"/b\\u00e9\"]\noutput = '/out'\nformat = 'fastq'\nsplit = '1.5MiB'\n\
        timeout = '90s'\nmax_attempts = 3\n[map]\ncommand = '''cat\n'''\n[combine]\ncommand = 'cat'\n\
        [reduce]\ncommand = 'cat'\ntasks = 20\npartition = 'range'\n";
    Submission::parse(spec, folder.path()).unwrap();
    let refusal = Submission::parse(&format!("split = {}", "[".repeat(60_000)), folder.path()).err().unwrap();
    assert!(refusal.message.contains("nested more deeply"), "{refusal}");
    for _ in rounds(20_000) {
        _ = Submission::parse(&String::from_utf8_lossy(&fuzzer.damage(spec.as_bytes())), folder.path());
    }
}

#[test]
fn inputs_of_jobs() {
    let mut fuzzer = Fuzzer::default();
    let reads: String = (0..40).map(|n| format!("@r{}/{}\nACGT\n+\n@III\n", n / 2, n % 2 + 1)).collect();
    let gzip = |text: &[u8], builder: flate2::GzBuilder| {
        let mut packer = builder.write(Vec::new(), flate2::Compression::fast());
        packer.write_all(text).unwrap();
        packer.finish().unwrap()
    };
    let bgzf_block = |text: &[u8]| {
        let mut block = gzip(text, flate2::GzBuilder::new().extra(*b"BC\x02\0\0\0"));
        let last = block.len() as u16 - 1;
        block[16..18].copy_from_slice(&last.to_le_bytes());
        block
    };
    let bgzf = reads.as_bytes().chunks(200).chain([&[][..]]).flat_map(bgzf_block).collect();
    let files = [gzip(reads.as_bytes(), flate2::GzBuilder::new()), bgzf, reads.into_bytes()];
    for _ in rounds(3000) {
        let file = fuzzer.pick(&files);
        let (file, format) = (fuzzer.damage(&file), fuzzer.invent::<RecordFormat>());
        let head = &file[..file.len().min(HEAD_BYTES)];
        for split in plan_splits(format, file.len() as u64, fuzzer.pick(&[97, 300, 1 << 20]), head) {
            _ = split.copy_records(format, &mut &file[..], &mut std::io::sink());
        }
    }
}

#[test]
fn a_long_sample_is_not_copied_into_every_partition() {
    let run: RunIndex = wire::decode(&wire::encode(&(vec![9u64], vec![(0u8, vec![0u8; 200_000], 0u64)]))).unwrap();
    let forged: KeySample = wire::decode(&wire::encode(&(9u64, vec![0u8; 200_000]))).unwrap();
    for sample in [run.sample(0, 1, 100), forged] {
        assert!(wire::encode(&Partitioning::Range { parts: 100 }.partitions([&sample])).len() < 100_000);
    }
}

/// A submitter can write these in place of a map's own.
#[test]
fn indexes_of_runs() {
    let mut fuzzer = Fuzzer::default();
    for _ in rounds(5000) {
        let runs: Vec<RunIndex> = fuzzer.invent();
        let partitions = fuzzer.pick(&[Partitioning::Hash { parts: 7 }, Partitioning::Range { parts: 7 }]);
        let mut samples: Vec<KeySample> = fuzzer.invent();
        samples.extend(runs.iter().map(|run| run.sample(0, 1, 7)));
        let partitions = partitions.partitions(&samples);
        for run in &runs {
            partitions.iter().for_each(|partition| _ = run.locate(partition));
        }
    }
}

#[tokio::test]
async fn credentials() {
    let (mut fuzzer, cluster) = (Fuzzer::default(), Cluster::stopped(small()));
    let (good, file) = (fs::read(cluster.client_file()).unwrap(), cluster.scratch().join("damaged.toml"));
    for _ in rounds(1000) {
        fs::write(&file, fuzzer.damage(&good)).unwrap();
        _ = ClientConfig::load(&file).map(|config| TlsNetwork::new(&config.credentials));
    }
}

#[test]
fn batch_lines() {
    let (mut fuzzer, target) = (Fuzzer::default(), Target::new());
    let mut batch = target.cluster.batch();
    let lines = [
        r#"{"id": 1, "op": "write", "path": "/a", "offset": 99999, "data": "aGk="}"#,
        r#"{"id": [2], "op": "read", "path": "/a", "offset": 9, "length": 999}"#,
        r#"{"id": "3", "op": "truncate", "path": "/a", "size": 99}"#,
        r#"{"op": "begin", "txn": "t"}"#,
        r#"{"op": "commit", "txn": "t"}"#,
    ];
    for _ in rounds(3000) {
        let line = fuzzer.pick(&lines);
        let mut line = fuzzer.damage(line.as_bytes());
        line.retain(|&byte| byte != b'\n');
        if !line.trim_ascii().is_empty() {
            batch.send_line(&line);
            batch.receive();
        }
    }
    batch.finish_with(1);
}

fn files_below(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| if path.is_dir() { files_below(&path) } else { vec![path] }).collect()
}

/// A node may refuse to start, and is then given an empty folder, as the runbook says.
#[test]
fn data_folders() {
    let (mut fuzzer, target) = (Fuzzer::default(), Target::new());
    let (cluster, data) = (&target.cluster, random_bytes(300_000));
    for _ in rounds(3) {
        cluster.put("/f", &data);
        let names = [fuzzer.pick(&["nn1", "nn2", "nn3"]), fuzzer.pick(&["dn1", "dn2"])];
        for node in names.map(|name| cluster.node(name).unwrap()) {
            cluster.kill(&node.name).unwrap();
            let folder = node.data.unwrap();
            for file in files_below(&folder) {
                let mut bytes = fs::read(&file).unwrap();
                // Logs end in zeros, where damage would go unread.
                let used = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
                if used > 200 || fuzzer.one_in(8) {
                    bytes.splice(..used, fuzzer.damage(&bytes[..used]));
                    fs::write(&file, bytes).unwrap();
                }
            }
            if cluster.up().is_err() {
                assert!(!fs::read_to_string(&node.log).unwrap().contains("panicked"));
                fs::remove_dir_all(&folder).unwrap();
                cluster.up().unwrap();
            }
        }
        assert!(cluster.cat("/f") == data);
        eventually("all is mended", || {
            let fsck = cluster.try_sh("pactfs fsck --json");
            let whole = |fsck: serde_json::Value| fsck["under_replicated_blocks"] == 0 && fsck["corrupt_copies"] == 0;
            fsck.code == Some(0) && serde_json::from_slice(&fsck.stdout).is_ok_and(whole)
        });
    }
    target.assert_unharmed();
}
