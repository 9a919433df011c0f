//! `data = true`: the filesystem as a read-only folder, at the job's pin.

use pactfs_job_api::AttemptOutcome;
use pactfs_types::Role;

use super::rig::{FAILPOINT, Killed, Rig, succeeded};
use crate::support::{can_mount, eventually, random_bytes};

fn stage(command: &str) -> String {
    format!(
        "format = 'files'\nduplicates = false\nmax_attempts = 1\n[map]\ndata = true\ncommand = '''set -e; {FAILPOINT}\n{command}'''"
    )
}

#[test]
fn data_shows_the_pinned_files_through_a_failover_and_cannot_be_changed() {
    if !can_mount() {
        return;
    }
    let rig = Rig::new(1, 2);
    let large = random_bytes(3_000_000);
    rig.put("/in/large", &large);
    rig.put("/ref/tool", "#!/bin/sh\necho ran\n");
    rig.sh("pactfs chmod 755 /ref/tool; echo before | pactfs put - /ref/a; pactfs ln -s /ref/a /link");
    rig.arm("begun");
    let command = "cd $PACTFS_DATA; exec 3< in/large; head -c 1000 <&3 > /dev/null; failpoint begun
        ls ref; cat link; ref/tool; cat <&3 | wc -c; md5sum < in/large
        touch new 2> /dev/null || rm ref/a 2> /dev/null || echo refused; test ! -e missing";
    let job = rig.spawn(&format!("pactfs job run {}", rig.spec("pinned", "/in", &stage(command))));
    rig.reach("begun");
    let sum = rig.sh("pactfs cat /in/large | md5sum");
    rig.sh("echo after | pactfs put - /ref/a; echo new | pactfs put - /ref/b; pactfs rm /in/large");
    rig.kill(&rig.holder_of("coordinator")).unwrap();
    rig.release("begun");
    succeeded(job);
    assert_eq!(rig.output("pinned"), format!("a\ntool\nbefore\nran\n2999000\n{sum}refused\n"));
    // The same size, but other bytes than the kernel has of that file.
    rig.sh("echo BEFORE | pactfs put - /ref/a");
    assert_eq!(rig.run("later", "/ref/b", &stage("cat $PACTFS_DATA/link")), "BEFORE\n");
}

#[test]
fn data_has_the_submitters_rights_and_is_closed_to_other_users_tasks() {
    if !can_mount() {
        return;
    }
    let rig = Rig::new(1, 2);
    rig.add_user("ann", "lab");
    rig.sh("echo public | pactfs put - /public; echo secret | pactfs put - /secret; pactfs chmod 600 /secret
        echo hidden | pactfs put - /closed/f; pactfs chmod 700 /closed; pactfs mkdir /out; pactfs chmod 777 /out");
    rig.add_user("bob", "lab");
    rig.sh("pactfs chmod 1777 /; pactfs --cluster bob.toml ln -s /public /planted");
    rig.arm("read");
    let owner = "cat $PACTFS_DATA/{public,secret,closed/f}; echo $PACTFS_DATA > $LOCAL/theirs; failpoint read";
    let owners = rig.spawn(&format!("pactfs job run {}", rig.spec("owner", "/public", &stage(owner))));
    rig.reach("read");
    let theirs = if rustix::process::geteuid().is_root() { "$(cat $LOCAL/theirs)/{public,secret}" } else { "" };
    let prying = format!(
        "cat $PACTFS_DATA/public; for f in $PACTFS_DATA/{{secret,closed/f,planted}} {theirs}; do
            (cat $f || ls $(dirname $f)/closed/) 2>&1 | grep -v 'Permission denied' || true; done"
    );
    rig.sh(&format!("pactfs --cluster ann.toml job run {}", rig.spec("prying", "/public", &stage(&prying))));
    assert_eq!(rig.output("prying"), "public\n");
    // With it she could feed the shared cache through a task that had outlived its job.
    rig.refused("pactfs --cluster ann.toml snapshot create .job-1-1-00000000");
    rig.release("read");
    succeeded(owners);
    assert_eq!(rig.output("owner"), "public\nsecret\nhidden\n");
}

#[test]
fn a_read_that_fails_is_neither_published_nor_held_against_the_task() {
    if !can_mount() {
        return;
    }
    let rig = Rig::new(1, 1);
    rig.put("/in", "whole\n");
    let _worker = rig.impatient_worker("1s");
    rig.arm("begun");
    let command = "failpoint begun; cat $PACTFS_DATA/in 2> /dev/null | cat || true";
    let job = rig.spawn(&format!("pactfs job run {}", rig.spec("careless", "/in", &stage(command))));
    rig.reach("begun");
    // They go on reporting, so this is no outage, which the read would wait out.
    let dead_end = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let cut_off = Vec::from_iter(rig.nodes(Role::Datanode).iter().map(|datanode| {
        rig.kill(datanode).unwrap();
        let (addr, dead_end) = (rig.node(datanode).unwrap().addr, dead_end.local_addr().unwrap());
        let files = format!("--config cluster/nodes/{datanode}.toml --data cluster/{datanode}");
        Killed(
            rig.spawn(&format!("exec pactfs datanode {files} --listen {addr} --advertise {dead_end} &>> cut-off.log")),
        )
    }));
    rig.release("begun");
    eventually("an attempt has ended", || {
        rig.attempts("careless").iter().any(|it| it.outcome != AttemptOutcome::Running)
    });
    drop(cut_off);
    rig.nodes(Role::Datanode).iter().for_each(|datanode| rig.restart(datanode));
    succeeded(job);
    assert_eq!(rig.output("careless"), "whole\n");
}

#[test]
fn a_file_that_one_job_has_read_needs_no_datanode_for_another_users() {
    if !can_mount() {
        return;
    }
    let rig = Rig::new(1, 1);
    rig.add_user("ann", "lab");
    rig.put("/reference", random_bytes(2_000_000));
    rig.sh("pactfs mkdir /out; pactfs chmod 777 /out");
    let command = stage("md5sum < $PACTFS_DATA/reference >> $LOCAL/sums");
    rig.run("first", "/reference", &command);
    let sum = rig.sh("pactfs cat /reference | md5sum");
    rig.nodes(Role::Datanode).iter().for_each(|datanode| rig.pause(datanode).unwrap());
    rig.sh(&format!("pactfs --cluster ann.toml job submit {}", rig.spec("second", "/reference", &command)));
    eventually("both have read it", || rig.sh("cat local/sums") == sum.repeat(2));
}

#[test]
fn a_folder_of_several_pages_is_listed_whole_and_what_was_opened_is_recorded() {
    if !can_mount() {
        return;
    }
    let rig = Rig::new(1, 1);
    rig.put("/in", "");
    rig.sh("mkdir many; (cd many; seq 5000 | xargs touch); pactfs put -r many /many");
    let spec = stage("cd $PACTFS_DATA/many; ls | sort -u | wc -l; cat 2");
    assert_eq!(rig.run("listing", "/in", &spec), "5000\n");
    let again = format!("pactfs job run {}", rig.spec("listing", "/in", &spec));
    rig.sh(&format!("echo new | pactfs put - /many/1; {again}; echo new | pactfs put - /many/2"));
    assert!(rig.refused(&again).contains("/many/2"));
}

#[test]
fn data_works_beside_a_mount_and_nothing_stays_mounted() {
    if !can_mount() {
        return;
    }
    let rig = Rig::without_accounts(1, 1);
    rig.put("/f", "old\n");
    let command = stage("echo new > $PACTFS_MOUNT/f; cat $PACTFS_DATA/f $PACTFS_MOUNT/f") + "\nmount = true";
    assert_eq!(rig.run("both", "/f", &command), "old\nnew\n");
    // The worker then kills every child that it does not know, which must not include the one that unmounts.
    rig.run("parricide", "/f", &stage("[ $PACTFS_ATTEMPT != 0 ] || { kill -9 $PPID; sleep 60; }"));
    let is_mounted = || std::fs::read_to_string("/proc/self/mounts").unwrap().contains(rig.scratch().to_str().unwrap());
    let began = std::time::Instant::now();
    rig.down().unwrap();
    assert!(!is_mounted() || began.elapsed().as_secs() >= 2, "`down` waits 2 s for that helper");
    eventually("nothing was mounted", || !is_mounted());
}

#[test]
fn a_link_that_climbs_above_the_top_of_data_stays_within_it() {
    if !can_mount() {
        return;
    }
    let rig = Rig::new(1, 1);
    rig.put("/etc/passwd", "of pactfs\n");
    rig.sh(&format!("pactfs ln -s {}etc/passwd /etc/up; pactfs ln -s /../etc/./up /top", "../".repeat(30)));
    assert_eq!(rig.run("up", "/top", &stage("cd $PACTFS_DATA; cat etc/up top")), "of pactfs\n".repeat(2));
}

#[test]
fn each_users_tasks_are_audited_though_they_share_a_workers_pages() {
    if !can_mount() {
        return;
    }
    let rig = Rig::new(1, 2);
    rig.sh("echo x | pactfs put - /in; echo ACGT | pactfs put - /reference; pactfs mkdir /out; pactfs chmod 777 /out");
    for user in ["ann", "bob"] {
        let spec = rig.spec(user, "/in", "[map]\ndata = true\ncommand = 'cat - $PACTFS_DATA/reference'");
        rig.sh(&format!("pactfs --cluster {} job run {spec}", rig.add_user(user, "lab").display()));
        let lines = crate::audit::audited(&rig, &format!("--user {user}"), &["action", "path", "via"]);
        assert!(
            ["read /in worker1", "read /reference worker1"].iter().all(|it| lines.contains(&it.to_string())),
            "{lines:?}"
        );
    }
}

#[test]
fn a_link_into_the_machines_own_folders_leads_there_whatever_folders_users_make() {
    if !can_mount() {
        return;
    }
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.sh("for file in usr/bin/env usrs/file file; do echo pactfs | pactfs put - /$file; done; pactfs mkdir /env");
    rig.sh(
        "pactfs ln -s /usr/bin/env /env/tool; pactfs ln -s /usrs/file /env/beside; pactfs ln -s /usr/../file /env/out",
    );
    let command = "cd $PACTFS_DATA/env; cmp tool /usr/bin/env && cat beside out ../usr/bin/env";
    assert_eq!(rig.run("job", "/in", &format!("map = {{ data = true, command = '{command}' }}")), "pactfs\n".repeat(3));
}

#[test]
fn the_text_of_a_link_in_data_means_the_same_everywhere() {
    if !can_mount() {
        return;
    }
    let rig = Rig::new(1, 1);
    rig.sh("echo x | pactfs put - /in; pactfs ln -s /in /link");
    let map = "map = { data = true, command = 'readlink $PACTFS_DATA/link; cat $PACTFS_DATA/link' }";
    assert_eq!(rig.run("job", "/in", map), "/pactfs/in\nx\n");
}

#[test]
fn data_shows_each_job_the_count_of_links_of_its_own_snapshot() {
    if !can_mount() {
        return;
    }
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.sh("echo reads | pactfs put - /sample; pactfs ln /sample /backup");
    let count = stage("stat -c %h $PACTFS_DATA/sample");
    assert_eq!(rig.run("first", "/in", &count), "2\n");
    rig.sh("pactfs rm /backup");
    assert_eq!(rig.run("second", "/in", &count), "1\n");
}
