//! Queues, preemption and GPUs, through changes of scheduler and restarts of a worker.

use std::process::{Child, Stdio};

use pactfs_job_api::Wait;

use super::rig::{FAILPOINT, Rig, check_says};
use crate::support::{PROGRAM, eventually};

#[test]
fn only_an_administrator_changes_queues_and_they_outlast_the_scheduler() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.sh("pactfs mkdir /out; pactfs chmod 777 /out; pactfs user add ann --group lab --out ann.toml; pactfs user add bob --out bob.toml");
    check_says(&rig.refused("pactfs --cluster ann.toml queue set mine --priority 9"), &["only an administrator"]);
    check_says(&rig.refused("pactfs queue set lab --weight 0"), &["between 1 and"]);
    rig.sh("pactfs queue set lab --priority -2 --group lab; pactfs queue set lab --cores-max 0; pactfs queue set gone; pactfs queue remove gone");
    rig.kill(&rig.holder_of("scheduler")).unwrap();
    let queues = rig.json("queue list");
    let settings = serde_json::json!({
        "priority": -2, "weight": 1, "cores_max": 0, "group": "lab", "preempts": false,
        "time_default_s": null, "time_max_s": null, "memory_max_bytes": null, "cores_each_user": null, "hosts": null,
    });
    assert_eq!((queues.as_array().unwrap().len(), &queues[1]["settings"]), (2, &settings));

    let submit = |user: &str, queue: &str| {
        let spec = rig.spec("j", "/in", &format!("queue = '{queue}'\nmap.command = 'cat'"));
        format!("pactfs --cluster {user}.toml job submit {spec}")
    };
    check_says(&rig.refused(&submit("ann", "gone")), &["no queue called gone"]);
    check_says(&rig.refused(&submit("bob", "lab")), &["only members of the group lab"]);
    rig.sh(&submit("ann", "lab"));
    eventually("it said why it waits", || rig.json("job status --user ann j")["wait"] == "queue_full");
    check_says(&rig.refused("pactfs queue remove lab"), &["still has work"]);
    rig.sh("pactfs queue set lab --cores-max none; pactfs job wait --user ann j");
}

#[test]
fn a_preempted_attempt_leaves_nothing_and_is_no_failure() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.sh("pactfs queue set urgent --priority 1 --preempts");
    rig.arm("held");
    let command = format!("{FAILPOINT}; echo a | pactfs put - /side/$PACTFS_ATTEMPT; failpoint held; cat");
    let low = rig.spec("low", "/in", &format!("max_attempts = 1\nduplicates = false\nmap.command = '{command}'"));
    rig.sh(&format!("pactfs job submit {low}"));
    rig.reach("held");
    assert_eq!(rig.run("rush", "/in", "queue = 'urgent'\nmap.command = 'cat'"), "x\n");
    assert_eq!(rig.sh("pactfs job wait low > /dev/null; pactfs ls /side"), "1\n");
    let counters = rig.status("low").counters;
    assert_eq!((counters.preempted_attempts, counters.failed_attempts, &*rig.output("low")), (1, 0, "x\n"));
    check_says(&rig.sh("pactfs job logs low"), &["preempted for the queue urgent"]);
}

/// Only the worker's main process is killed when this is dropped.
struct WorkerProcess(Child);

impl Drop for WorkerProcess {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

#[test]
fn no_gpu_is_given_twice_through_a_workers_restart_and_a_change_of_scheduler() {
    let rig = Rig::without_accounts(1, 4);
    rig.put("/in", "x\n");
    let words =
        std::fs::read_to_string(format!("/proc/{}/cmdline", rig.node("worker1").unwrap().pid.unwrap())).unwrap();
    let start = || {
        let mut command = rig.prepare(PROGRAM);
        command.args(words.split_terminator('\0').skip(1)).args(["--resource", "gpu=2"]);
        WorkerProcess(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
    };
    let submit = |name: &str, gpus: u32| {
        let command = format!("{FAILPOINT}; echo $PACTFS_GPU; failpoint {name}");
        let rest = format!("duplicates = false\nmap.resources.gpu = {gpus}\nmap.command = '{command}'");
        format!("pactfs job submit {}", rig.spec(name, "/in", &rest))
    };
    check_says(&rig.refused(&submit("first", 1)), &["gpu=1, which no worker has"]);
    rig.kill("worker1").unwrap();
    let worker = start();
    ["first", "second"].into_iter().for_each(|name| rig.arm(name));
    eventually("a worker had a GPU", || rig.try_sh(&submit("first", 1)).code == Some(0));
    rig.reach("first");

    drop(worker);
    let _worker = start();
    rig.kill(&rig.holder_of("scheduler")).unwrap();
    rig.sh(&submit("second", 1));
    rig.reach("second");
    rig.sh(&submit("both", 2));
    eventually("it said why it waits", || rig.status("both").wait == Some(Wait::Resources));
    for (name, numbers) in [("first", "0\n"), ("second", "1\n"), ("both", "0,1\n")] {
        rig.sh(&format!("rm -f local/{name}.reached; pactfs job wait {name}"));
        assert_eq!((&*rig.output(name), rig.status(name).attempts), (numbers, 1));
    }
    rig.run("none", "/in", "map.command = 'echo ${PACTFS_GPU-unset},${CUDA_VISIBLE_DEVICES-unset}'");
    assert_eq!(rig.output("none"), ",\n");
}

#[test]
fn a_dependent_is_not_resumed_into_a_queue_that_has_been_closed_to_its_user() {
    let rig = Rig::without_accounts(1, 2);
    rig.add_user("ada", "lab");
    rig.put("/in", "x\n");
    rig.sh("pactfs mkdir -p /out; pactfs chmod 777 /out; pactfs queue set clinical");
    let ada = "pactfs --cluster ada.toml job";
    rig.sh(&format!(
        "{ada} submit {}",
        rig.spec(
            "first",
            "/in",
            "keep_going = true\nmap.command = 'until test -e $LOCAL/go; do sleep 0.1; done; pactfs cat /reference'"
        )
    ));
    for queue in ["clinical", "default"] {
        let spec = rig.spec(queue, "/in", &format!("queue = '{queue}'\nafter = ['first']\nmap.command = 'cat'"));
        rig.sh(&format!("{ada} submit {spec}"));
    }
    std::fs::write(rig.local.join("go"), "").unwrap();
    ["clinical", "default"].iter().for_each(|name| _ = rig.refused(&format!("{ada} wait {name}")));
    rig.sh(&format!("pactfs queue set clinical --group clinic; echo x | pactfs put - /reference; {ada} resume first"));
    crate::support::eventually("the later dependent has published", || rig.exists("/out/default"));
    check_says(&rig.refused(&format!("{ada} wait clinical")), &["waited for the job first"]);
}
