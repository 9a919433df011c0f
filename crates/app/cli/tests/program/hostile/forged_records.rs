//! A submitter who writes the records of her own tasks, so that the scheduler and the workers take in far more than she sent.

use pactfs_types::wire;

use super::*;

/// Eve's jobs wait for a worker while she forges. Their maps fail, and their workers then find the records.
struct Forger {
    target: Target,
}

impl Forger {
    fn new(maps: usize) -> Self {
        let target = Target::with(ClusterShape { schedulers: 1, workers: 1, slots: Some(32), ..small() });
        target.cluster.kill("worker1").unwrap();
        target.cluster.put("/list", "x\n".repeat(maps).as_bytes());
        target.cluster.sh("pactfs user add eve --out eve.toml; pactfs mkdir /out; pactfs chmod 777 /out");
        Self { target }
    }

    fn sh(&self, script: &str) {
        self.target.cluster.sh(&format!("export PACTFS_CLUSTER=eve.toml; {script}"));
    }

    /// Returns its `work` folder.
    fn submit(&self, name: &str, rest: &str) -> String {
        let head = format!("name = '{name}'\ninput = ['/list']\nformat = 'each-line'\noutput = '/out/{name}'");
        let spec = format!("{head}\nmax_attempts = 1\nmap.command = 'false'\n{rest}");
        std::fs::write(self.target.cluster.scratch().join("job.toml"), spec).unwrap();
        self.sh("pactfs job submit job.toml");
        format!("/.pactfs/jobs/named/eve:{name}/work")
    }

    /// Gives the first `maps` one record. `more` is done in the same transaction, whose id it is told.
    async fn forge(&self, work: &str, maps: usize, note: Bytes, more: impl FnOnce(TxnId) -> Step) {
        // She may write only a small note, but can copy the large one of a task that has really run. The administrator
        // stands in for that task's worker, whose key has no rights without a warrant.
        let (admin, original) = (self.target.peer(Role::Admin, "admin"), path("/record"));
        let step = vec![
            Op::Create { path: original.clone(), if_exists: IfExists::Keep, mode: None },
            Op::WriteNote { path: original.clone(), note },
        ];
        admin.commit(admin.begin().await, step, Vec::new()).await.unwrap();

        let (eve, record) = (self.target.peer(Role::User, "eve"), |map| path(&format!("{work}/won-0/map-{map:05}")));
        let txn = eve.begin().await;
        let mut step = vec![Op::Clone { from: original, to: record(0), recursive: false }];
        step.extend((1..maps).map(|map| Op::Link { target: record(0), path: record(map) }).chain(more(txn)));
        let answer = eve.commit(txn, step, Vec::new()).await;
        assert!(
            matches!(&answer, Ok(Executed::Committed { results: Some(results), .. }) if results[0].is_ok()),
            "{answer:?}"
        );
    }

    /// By how many MiB the scheduler grows, and how many the worker takes, until the jobs have ended.
    fn run(&self, jobs: impl IntoIterator<Item = impl AsRef<str>>) -> (u64, u64) {
        let cluster = &self.target.cluster;
        let before = cluster.peak_memory_mib("sched1");
        cluster.start("worker1").unwrap();
        for job in jobs {
            eprintln!("{}", cluster.try_sh(&format!("pactfs --cluster eve.toml job wait {}", job.as_ref())).stderr);
        }
        self.target.assert_unharmed();
        let grown = (cluster.peak_memory_mib("sched1") - before, cluster.peak_memory_mib("worker1"));
        eprintln!("GROWN {grown:?}");
        grown
    }
}

/// The note of a map whose run has one byte, and this sample of keys.
fn note(sample: Option<&str>, filed: Option<[u8; 32]>) -> Bytes {
    let run = sample.map(|keys| ((0u32, 0u64), true, (1u64, keys)));
    let reads = (0u8, 0u8, 0u8, 0u8, 0u8, false, filed);
    [b"win 6", &wire::encode(&(0u64, 1u64, run, None::<u32>, reads, false))[..]].concat().into()
}

#[tokio::test]
async fn a_worker_takes_no_index_with_more_parts_than_the_job_has() {
    let forger = Forger::new(30);
    let work = forger.submit("a", "reduce.command = 'cat'");
    forger.forge(&work, 30, note(Some(""), None), |_| Vec::new()).await;
    // A line, a fingerprint and a number of sections. The sections themselves are a hole.
    std::fs::write(forger.target.cluster.scratch().join("run"), wire::encode(&(b'\n', 0u64, 2_000_000u64))).unwrap();
    let record = format!("{work}/won-0/map-00000");
    forger.sh(&format!("pactfs write --offset 0 {record} < run; pactfs truncate --size 2000006 {record}"));
    let (_, worker_mib) = forger.run(["a"]);
    assert!(worker_mib < 350, "the worker took {worker_mib} MiB");
}

#[tokio::test]
async fn samples_of_keys_do_not_add_up_in_the_scheduler() {
    let forger = Forger::new(4000);
    let work = forger.submit("a", "reduce.command = 'cat'");
    let sample = "k".repeat(96 << 10);
    forger.forge(&work, 4000, note(Some(&sample), None), |_| Vec::new()).await;
    let (scheduler_mib, _) = forger.run(["a"]);
    assert!(scheduler_mib < 250, "the scheduler took {scheduler_mib} MiB");
}

#[tokio::test]
async fn the_reads_of_many_jobs_that_end_together_do_not_add_up_in_the_scheduler() {
    let forger = Forger::new(1);
    let folder = format!("/{}", "a".repeat(250)).repeat(15);
    let writes = Vec::from_iter((0..8000).map(|file| (format!("{folder}/{file}"), 1u8)));
    let reads = wire::encode(&(0u8, 0u8, 0u8, 0u8, writes, false, None::<u8>));
    forger.target.cluster.put("/reads", &reads);
    let names = Vec::from_iter((0..80).map(|job| format!("j{job}")));
    for name in &names {
        let work = forger.submit(name, "");
        let file =
            |txn| vec![Op::Clone { from: path("/reads"), to: path(&format!("{work}/reads-{txn}")), recursive: false }];
        forger.forge(&work, 1, note(None, Some(blake3::hash(&reads).into())), file).await;
    }
    let (scheduler_mib, _) = forger.run(names);
    assert!(scheduler_mib < 900, "the scheduler took {scheduler_mib} MiB");
}
