//! A task has its submitter's rights and no more.

use super::rig::{FAILPOINT, Rig};
use crate::support::{PROGRAM, eventually};

fn rig_with_users() -> Rig {
    let rig = Rig::new(1, 2);
    rig.put("/in", "x\n");
    rig.put("/secret", "hush\n");
    rig.sh("pactfs chmod 600 /secret; pactfs mkdir /out; pactfs chmod 777 /out; pactfs mkdir /closed; pactfs chmod 755 /closed");
    rig.sh("pactfs user add ann --out ann.toml; pactfs user add bob --out bob.toml");
    rig
}

/// A command that prints each of `tries` that succeeds.
fn trying(tries: &[String]) -> String {
    let tries = tries.iter().map(|it| format!("if {{ {it}; }} >&2; then echo \"{it}\"; fi; "));
    format!("map.command = '''{} echo done'''", String::from_iter(tries))
}

#[test]
fn users_cannot_reach_past_their_rights_or_into_each_others_jobs() {
    let rig = rig_with_users();
    let held = format!(
        "duplicates = false\nmap.command = '''{FAILPOINT}; echo $PACTFS_OUT > $LOCAL/out; failpoint held; cat'''"
    );
    rig.arm("held");
    rig.sh(&format!("pactfs --cluster ann.toml job submit {}", rig.spec("anns", "/in", &held)));
    rig.reach("held");
    let anns = rig.sh("cat local/out").trim().to_owned();
    let own_record = "$(dirname $(dirname $PACTFS_OUT))";

    let tries = [
        "pactfs cat /secret".to_owned(),
        "pactfs mkdir /closed/x".to_owned(),
        format!("pactfs ls {anns}"),
        format!("pactfs mkdir {anns}/x"),
        format!("pactfs rm -r $(dirname {anns})"),
        format!("pactfs chmod 777 {own_record}"),
        "pactfs rm -r $(dirname $PACTFS_OUT)".to_owned(),
        "pactfs mkdir /.pactfs/jobs/lease/99".to_owned(),
        "pactfs ls /.pactfs/jobs/named".to_owned(),
        "pactfs ls /.pactfs/jobs/named/ann:anns/timeline".to_owned(),
        "pactfs cp -r /.pactfs/jobs/named/ann:anns $PACTFS_OUT/copy".to_owned(),
        "pactfs job cancel anns".to_owned(),
    ];
    rig.sh(&format!("pactfs --cluster bob.toml job run {}", rig.spec("bobs", "/in", &trying(&tries))));
    assert_eq!(rig.output("bobs"), "done\n");
    assert!(rig.sh("pactfs stat --json /out/bobs/part-00000").contains("\"bob\""));

    let listed = |user| rig.sh(&format!("pactfs --cluster {user}.toml job list --json"));
    assert!(listed("ann").contains("/out/anns") && !listed("bob").contains("/out/anns"));
    for command in ["job cancel anns", "job logs anns", "job cancel --user ann anns", "job logs --user ann anns"] {
        rig.refused(&format!("pactfs --cluster bob.toml {command}"));
    }
    rig.refused(&format!("pactfs --cluster bob.toml job run {}", rig.spec("peek", "/secret", "map.command = 'cat'")));
    let spec = rig.spec("intrude", "/in", "map.command = 'cat'");
    assert!(
        rig.refused(&format!("sed -i s,/out/,/closed/, {spec}; pactfs --cluster bob.toml job submit {spec}"))
            .contains("line 3")
    );

    rig.release("held");
    rig.sh("pactfs --cluster ann.toml job wait anns");
    assert_eq!(rig.output("anns"), "x\n");
}

#[test]
fn on_a_shared_cluster_a_task_can_read_neither_keys_nor_another_users_task() {
    if !rustix::process::geteuid().is_root() {
        return crate::support::skip("only root can run tasks under other accounts");
    }
    let rig = rig_with_users();
    let worker = rig.nodes(pactfs_types::Role::Worker).remove(0);
    rig.kill(&worker).unwrap();
    let keys = rig.sh(&format!("realpath cluster/nodes/{worker}.toml")).trim().to_owned();
    let addr = rig.node(&worker).unwrap().addr;
    let first = crate::support::fresh_accounts().start;
    let last = first + 9;
    // The build folder may be closed to other accounts.
    let start = format!(
        "cp {PROGRAM} local/pactfs
        exec local/pactfs worker --config {keys} --listen {addr} --data shared --task-accounts {first}-{last}"
    );
    let mut worker = rig.spawn(&start);

    std::fs::write(rig.local.join("tool"), "echo $PWD $PACTFS_TXN $$ > private\n").unwrap();
    let sleeper = "duplicates = false\n[map]\ncommand = '. ./tool; sleep 1000'\nfiles = ['tool']";
    rig.sh(&format!("pactfs --cluster ann.toml job submit {}", rig.spec("anns", "/in", sleeper)));
    let private = || rig.sh("cat shared/tasks/jobs/*/*/private 2>/dev/null || true");
    eventually("the task ran", || private().ends_with('\n'));
    let private = private();
    let [folder, socket, pid] = private.split_whitespace().collect::<Vec<_>>()[..] else { panic!("{private}") };

    let tries = [
        "pactfs stat /in && touch mine".to_owned(),
        format!("cat {keys}"),
        format!("cat {}", rig.client_file().display()),
        format!("cat {folder}/private"),
        format!("PACTFS_TXN={socket} pactfs stat /in"),
        format!("cat /proc/{pid}/environ"),
        format!("kill -0 {pid}"),
        "kill -0 $PPID".to_owned(),
    ];
    rig.sh(&format!("pactfs --cluster bob.toml job run {}", rig.spec("bobs", "/in", &trying(&tries))));
    worker.kill().unwrap();
    worker.wait().unwrap();
    assert_eq!(rig.output("bobs"), format!("{}\ndone\n", tries[0]));
}

#[test]
fn a_job_that_passes_its_submitters_quota_fails_and_names_it() {
    let rig = rig_with_users();
    rig.sh("pactfs quota set --user ann --bytes 1KiB");
    let spec = rig.spec("large", "/in", "max_attempts = 1\nmap.command = 'seq 1000'");
    let refusal = rig.refused(&format!("pactfs --cluster ann.toml job run {spec}"));
    assert!(refusal.contains("quota exceeded: user ann may own 1024 bytes"), "{refusal}");
    // All that is left of hers is the empty folder that would keep what her jobs remove.
    eventually("the job's folder no longer counted", || rig.json("--cluster ann.toml quota list")[0]["files"] == 1);
    assert_eq!(rig.json("stat /.pactfs/removed/ann")["owner"], "ann");
}
