//! Jobs that find no room for what they must write before their tasks run wait for it, and can be cancelled meanwhile.

use pactfs_cluster::ClusterShape;
use pactfs_job_api::JobStatus;

use crate::namenode_disks::SmallDisks;
use crate::namenode_room::{await_refusal, leave_free};
use crate::support::{Cluster, eventually, small};

fn await_waiting_jobs(cluster: &Cluster, count: usize) {
    let enough = format!("[ $(cat cluster/logs/sched* | grep -c 'a job waits for room') -ge {count} ]");
    eventually("each had been refused", || cluster.try_sh(&enough).code == Some(0));
}

/// A user's jobs all become free to start while the namenodes are full.
fn wait_and_then_publish(count: usize, input_folder: &str, rest: &str) {
    let settings = ClusterShape { schedulers: 1, workers: 1, slots: Some(4), ..small() };
    let Some(SmallDisks(cluster)) = &SmallDisks::new(settings) else { return };
    let write_spec = |name: &str, rest: &str| {
        let spec = format!("name = '{name}'\noutput = '/out-{name}'\ninput = ['{input_folder}']\n{rest}");
        std::fs::write(cluster.scratch().join(format!("{name}.toml")), spec).unwrap();
    };
    let go = cluster.scratch().join("go");
    write_spec("first", &format!("map.command = 'while [ ! -e {} ]; do sleep 0.05; done; cat'", go.display()));
    (0..count)
        .for_each(|nth| write_spec(&format!("job-{nth}"), &format!("after = ['first']\nmap.command = 'cat'\n{rest}")));
    cluster.add_user("ada", "lab");
    let as_ada = |script: &str| cluster.sh(&format!("export PACTFS_CLUSTER=ada.toml; {script}"));
    cluster.kill("sched1").unwrap();
    cluster.sh("touch published; PACTFS_FAILPOINTS=$PWD pactfs cluster start --dir cluster sched1");
    as_ada(&format!(
        "pactfs mkdir -p {input_folder}; for n in 1 2 3 4; do echo $n | pactfs put - {input_folder}/$n; done"
    ));
    as_ada("pactfs job submit first.toml; ls job-*.toml | xargs -n 1 -P 4 pactfs job submit; touch go");
    eventually("the first has published", || cluster.scratch().join("published.reached").exists());
    cluster.kill("sched1").unwrap();
    leave_free(cluster, "nn?", 12);
    await_refusal(cluster);
    cluster.start("sched1").unwrap();

    let list = || {
        serde_json::from_slice::<Vec<JobStatus>>(&cluster.try_sh("pactfs job list --json --cluster ada.toml").stdout)
    };
    eventually("the new scheduler answered", || list().is_ok_and(|jobs| jobs.len() == count + 1));
    await_waiting_jobs(cluster, count);
    let cancelled = "job-0".to_owned();
    as_ada(&format!("pactfs job cancel {cancelled}"));
    assert!(list().unwrap().iter().all(|job| job.name == "first" || job.tasks == 0), "one began in the reserve");
    cluster.sh("rm cluster/nn?/filler");
    for name in (0..count).map(|nth| format!("job-{nth}")).filter(|name| *name != cancelled) {
        let output = as_ada(&format!(
            "timeout 120 pactfs job wait {name} >&2; for part in $(pactfs ls /out-{name}); do pactfs cat /out-{name}/$part; done | sort"
        ));
        assert_eq!(output, "1\n2\n3\n4\n");
    }
    assert_eq!(cluster.json(&format!("--cluster ada.toml job status {cancelled}"))["state"], "cancelled");
    eventually("no pin is left", || cluster.json("snapshot list") == serde_json::json!([]));
}

#[test]
fn for_their_starts() {
    wait_and_then_publish(26, "/in", &format!("env.PADDING = '{}'", "x".repeat(50 << 10)));
}

#[test]
fn for_their_starts_and_manifests() {
    wait_and_then_publish(76, &format!("/{}", "x".repeat(250)).repeat(15), "keep_going = true");
}

#[test]
fn for_a_manifest_alone() {
    for (meanwhile, state) in [("true", "published"), ("pactfs job cancel job", "cancelled")] {
        let Some(SmallDisks(cluster)) = &SmallDisks::new(ClusterShape { schedulers: 1, workers: 1, ..small() }) else {
            return;
        };
        let spec = "name = 'job'\ninput = ['/in']\noutput = '/out'\nkeep_going = true\nmap.command = 'cat'";
        std::fs::write(cluster.scratch().join("job.toml"), spec).unwrap();
        cluster.kill("sched1").unwrap();
        cluster.sh("touch storing-manifest; PACTFS_FAILPOINTS=$PWD pactfs cluster start --dir cluster sched1");
        cluster.sh("pactfs mkdir /in; for n in {1..9}; do echo $n | pactfs put - /in/$(printf %0250d $n); done");
        cluster.sh("pactfs job submit job.toml");
        eventually("it was planned", || cluster.scratch().join("storing-manifest.reached").exists());
        cluster.kill("sched1").unwrap();
        leave_free(cluster, "nn?", 12);
        await_refusal(cluster);
        cluster.start("sched1").unwrap();
        await_waiting_jobs(cluster, 1);
        cluster.sh(&format!("{meanwhile}; rm cluster/nn?/filler"));
        eventually("it ended", || cluster.json("job status job")["state"] == state);
    }
}

#[test]
fn for_the_datanodes_when_resumed() {
    let settings = ClusterShape { datanodes: 3, schedulers: 1, workers: 1, ..small() };
    let Some(SmallDisks(cluster)) = &SmallDisks::around(|| Cluster::stopped(settings)) else { return };
    cluster
        .sh("for disk in cluster/dn{1,2,3}; do mkdir -p $disk; mount -t tmpfs -o size=512m,mode=700 small $disk; done");
    cluster.up().unwrap();
    let spec = "name = 'job'\ninput = ['/in']\noutput = '/out'\nkeep_going = true\nmax_attempts = 1\n\
                duplicates = false\nmap.data = true\nmap.command = '[ $PACTFS_ATTEMPT != 0 ]'";
    std::fs::write(cluster.scratch().join("job.toml"), spec).unwrap();
    cluster.try_sh("echo 1 | pactfs put - /in; pactfs job run job.toml").failed(1, "1 of 1 map tasks failed");
    cluster.sh("for disk in cluster/dn?; do ! cat /dev/zero > $disk/filler; done");
    eventually("they were full", || cluster.try_sh("echo 1 | pactfs put - /probe").stderr.contains("room"));
    cluster.sh("pactfs job resume job &> resuming.log &");
    await_waiting_jobs(cluster, 1);
    cluster.sh("rm cluster/dn?/filler; pactfs job wait job");
}
