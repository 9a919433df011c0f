//! Publication spoils nothing in silence that the job's own tasks have done.

use super::rig::{Rig, check_says};

#[test]
fn a_job_that_replaces_its_output_destroys_nothing_that_its_tasks_put_there() {
    let rig = Rig::new(1, 2);
    rig.put("/raw/a", "only copy");
    rig.put("/out/job/old", "old");
    for command in ["pactfs mv /raw/a /out/job/a", "echo new | pactfs put - /out/job/old"] {
        let spec = rig.spec("job", "/raw", &format!("replace = true\nmax_attempts = 1\nmap.command = '{command}'"));
        check_says(&rig.refused(&format!("pactfs job run {spec}")), &["publication replaces", "$PACTFS_OUT"]);
        assert_eq!(rig.sh("pactfs cat /raw/a /out/job/old"), "only copyold");
    }
    rig.run("job", "/raw", "replace = true\nmap.command = 'pactfs mv /out/job/old /archived'");
    assert_eq!(rig.sh("pactfs cat /archived"), "old");
}

#[test]
fn no_link_is_published_that_leads_to_where_the_output_was_or_into_a_worker() {
    let rig = Rig::new(1, 2);
    rig.put("/in", "x\n");
    for map in [
        "outputs = ['*'], command = 'cat > a; ln -s $PACTFS_OUT/a latest'",
        "command = 'pactfs ln -s $PACTFS_OUT/part-00000 $PACTFS_OUT/latest; cat'",
        "command = 'pactfs ln -s $PWD/a $PACTFS_OUT/latest'",
    ] {
        let spec = rig.spec("job", "/in", &format!("max_attempts = 1\nmap = {{ {map} }}"));
        check_says(&rig.refused(&format!("pactfs job run {spec}")), &["latest", "lead nowhere"]);
    }
    let links = "pactfs ln -s part-00000 $PACTFS_OUT/latest; pactfs ln -s /in $PACTFS_OUT/source; cat";
    assert_eq!(rig.run("job", "/in", &format!("map.command = '{links}'")), "x\nx\nx\n");
}

#[test]
fn a_missing_slash_loses_neither_results_nor_the_files_that_they_were_made_of() {
    let rig = Rig::new(1, 2);
    rig.put("/raw/a", "only copy");
    let command = "pactfs put - ${PACTFS_OUT}a.txt && pactfs rm /raw/a";
    let spec = rig.spec("job", "/raw", &format!("max_attempts = 1\nmap.command = '{command}'"));
    check_says(&rig.refused(&format!("pactfs job run {spec}")), &["${PACTFS_OUT}a.txt", "slash"]);
    assert_eq!(rig.cat("/raw/a"), b"only copy");
    let command = "pactfs put - $PACTFS_OUT.tmp && pactfs mv $PACTFS_OUT.tmp $PACTFS_OUT/outcome";
    assert_eq!(rig.run("job", "/raw", &format!("map.command = '{command}'")), "only copy\n");
}

#[test]
fn what_is_meant_for_the_folder_above_the_output_is_not_thrown_away() {
    let rig = Rig::new(1, 2);
    rig.put("/raw/a", "only copy");
    let command = "pactfs put - $(dirname $PACTFS_OUT)/qc/a.txt && pactfs rm /raw/a";
    let spec = rig.spec("job", "/raw", &format!("max_attempts = 1\nmap.command = '{command}'"));
    check_says(&rig.refused(&format!("pactfs job run {spec}")), &["a.txt", "thrown away"]);
    assert_eq!(rig.cat("/raw/a"), b"only copy");
}

#[test]
fn replacing_an_output_destroys_nothing_that_the_new_one_links_to() {
    let rig = Rig::new(1, 2);
    rig.put("/in", "x\n");
    rig.put("/out/job/a", "only copy");
    rig.sh("pactfs ln -s /out/job /alias");
    let stages = |command| format!("replace = true\nmap = {{ outputs = ['*'], command = '{command}' }}");
    for command in ["ln -s /out/job/a .", "ln -s /alias/a b", "mkdir d; ln -s ../../job/a d/a"] {
        let spec = rig.spec("job", "/in", &stages(command));
        check_says(&rig.refused(&format!("pactfs job run {spec}")), &["is a link to", "publication replaces"]);
        assert_eq!(rig.cat("/out/job/a"), b"only copy");
    }
    let sound = stages("echo new > a; ln -s /out/job/a latest; ln -s /in source");
    rig.sh(&format!("pactfs job run {}", rig.spec("job", "/in", &sound)));
    assert_eq!(rig.sh("pactfs cat /out/job/latest /out/job/source"), "new\nx\n");
}

#[test]
fn replacing_an_output_destroys_nothing_through_two_links() {
    let rig = Rig::new(1, 2);
    rig.put("/in", "x\n");
    rig.put("/out/job/a", "only copy");
    let stages = "replace = true\nmap = { outputs = ['*'], command = 'ln -s /out/job old; ln -s old/a .' }";
    check_says(&rig.refused(&format!("pactfs job run {}", rig.spec("job", "/in", stages))), &["publication replaces"]);
    assert_eq!(rig.cat("/out/job/a"), b"only copy");
}

#[test]
fn nor_what_it_reaches_through_a_relative_link_of_its_own() {
    let rig = Rig::new(1, 2);
    rig.put("/in", "x\n");
    rig.put("/out/job/a", "only copy");
    let stages = |command| format!("replace = true\nmap = {{ outputs = ['*'], command = '{command}' }}");
    for command in ["ln -s ../job old; ln -s old/a .", "mkdir d; ln -s ../../job d/old; ln -s d/old/a b"] {
        let spec = rig.spec("job", "/in", &stages(command));
        check_says(&rig.refused(&format!("pactfs job run {spec}")), &["is a link to", "publication replaces"]);
    }
    let sound = stages("mkdir d; echo new > d/a; ln -s d e; ln -s e/a b");
    rig.sh(&format!("pactfs job run {}", rig.spec("job", "/in", &sound)));
}

#[test]
fn nor_what_it_links_to_from_a_folder_that_its_owner_cannot_list() {
    let rig = Rig::new(1, 2);
    rig.put("/in", "x\n");
    rig.sh("pactfs user add bob --out bob.toml; pactfs mkdir /out; pactfs chmod 777 /out");
    rig.sh("echo only copy | pactfs --cluster bob.toml put - /out/job/a");
    let command = "D=$PACTFS_OUT/d; pactfs mkdir $D; pactfs ln -s /out/job/a $D/a; pactfs chmod 311 $D";
    let spec = rig.spec("job", "/in", &format!("replace = true\nmap.command = '{command}'"));
    check_says(&rig.refused(&format!("pactfs --cluster bob.toml job run {spec}")), &["/out/job/d/a is a link to"]);
    assert_eq!(rig.cat("/out/job/a"), b"only copy\n");
}

#[test]
fn nor_what_it_reaches_by_climbing_out_of_a_link_or_through_a_name_that_is_now_a_file() {
    let rig = Rig::new(1, 2);
    rig.put("/in", "x\n");
    rig.put("/out/job/d/a", "only copy");
    let stages = |command| format!("replace = true\nmap = {{ outputs = ['*'], command = '{command}' }}");
    for command in ["ln -s ../job old; ln -s old/../job/d/a .", "touch d; ln -s /out/job/d/a ."] {
        let spec = rig.spec("job", "/in", &stages(command));
        check_says(&rig.refused(&format!("pactfs job run {spec}")), &["/out/job/a is a link to /out/job/d/a"]);
        assert_eq!(rig.cat("/out/job/d/a"), b"only copy");
    }
    let dangling = rig.spec("job", "/in", &stages("mkdir f; ln -s f e; ln -s e/never c; ln -s /out/job/d/never b"));
    check_says(&rig.refused(&format!("pactfs job run {dangling}")), &["is a link to", "cannot reach"]);
}

#[test]
fn a_replaced_output_can_be_brought_back_by_its_submitter_until_its_time_is_up() {
    let rig = Rig::new(1, 2);
    rig.put("/in", "x\n");
    rig.sh("pactfs user add bob --out bob.toml; pactfs user add eve --out eve.toml; pactfs mkdir /out; pactfs chmod 777 /out");
    let replace = |name: &str, keys: &str| {
        let spec = rig.spec(name, "/in", &format!("replace = true\n{keys}\nmap.command = 'cat'"));
        rig.sh(&format!(
            "export PACTFS_CLUSTER=bob.toml; echo old | pactfs put - /out/{name}/a; pactfs job run {spec}"
        ));
    };
    let kept = || rig.sh("pactfs ls /.pactfs/removed/bob/replaced");
    replace("daily", "");
    replace("never", "keep_replaced = 0");
    let folder = kept();
    assert!(folder.contains(".daily.") && folder.lines().count() == 1, "{folder}");
    let old = format!("/.pactfs/removed/bob/replaced/{}/out/daily", folder.trim());
    check_says(&rig.refused(&format!("pactfs --cluster eve.toml cat {old}/a")), &["eve is refused by mode 700"]);

    // The scheduler prunes as often as its history is short.
    replace("brief", "keep_replaced = '1s'");
    assert!(kept().contains(".brief."));
    for scheduler in rig.nodes(pactfs_types::Role::Scheduler) {
        rig.kill(&scheduler).unwrap();
        rig.sh(&format!("PACTFS_JOB_HISTORY=1s pactfs cluster start --dir cluster {scheduler}"));
    }
    crate::support::eventually("the brief one went", || kept() == folder);
    rig.sh(&format!("pactfs --cluster bob.toml mv {old} /out/back"));
    assert_eq!(rig.cat("/out/back/a"), b"old\n");
}

#[test]
fn no_link_that_would_dangle_is_published() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    let run = |command: &str| {
        let stages = format!("map = {{ outputs = ['*'], command = 'touch done; {command}' }}");
        format!("pactfs job run {}", rig.spec("job", "/in", &stages))
    };
    for command in [
        "cat > $LOCAL/sorted; ln -s $LOCAL/sorted result",
        "cat > a; ln -s a result; gzip a",
        "pactfs ln -s $LOCAL/sorted $PACTFS_OUT/result",
        "ln -s /out/job/never result",
        "ln -s /etc result",
        "ln -s result/x result",
        "ln -s /usr/share/no-such-reference result",
        "ln -s /usr/bin/env/x result",
        "pactfs ln -s /usr/share/no-such-reference $PACTFS_OUT/result",
    ] {
        check_says(&rig.refused(&run(command)), &["/out/job/result is a link", "lead nowhere"]);
        assert!(!rig.exists("/out/job"));
    }
    rig.sh("pactfs mkdir /links; pactfs ln -s /usr/share/no-such-reference /links/a");
    check_says(&rig.refused(&run("pactfs cp -r /links $PACTFS_OUT/copy")), &["/out/job/copy/a is a link"]);
    rig.sh(&run("ln -s /usr/bin/env a; ln -s a b; ln -s /pactfs/in c; ln -s /out/job/done d; ln -s /dev/null e"));
    let under_lib = run("ln -s never result").replace("pactfs job run", "sed -i s,/out/,/lib/,");
    check_says(&rig.refused(&format!("{under_lib}; pactfs job run --again local/job.toml")), &["lead nowhere"]);
}

#[test]
fn a_link_into_a_machine_folder_is_published_though_its_worker_and_scheduler_have_gone() {
    let rig = Rig::without_accounts(1, 1);
    let worker = rig.replace_worker("", "--data own --slots 1 --machine-folders $LOCAL/apps --restart-grace 1s");
    rig.sh("mkdir -p local/apps/python");
    rig.put("/in", "x\n");
    rig.arm("publishing");
    let map = "map = { outputs = ['*'], command = 'ln -s $LOCAL/apps/python .' }";
    rig.sh(&format!("pactfs job submit {}", rig.spec("job", "/in", map)));
    rig.reach("publishing");
    drop(worker);
    rig.kill(&rig.holder_of("scheduler")).unwrap();
    rig.sh("pactfs job wait job");
}

#[test]
fn no_link_is_published_that_dangles_behind_another_or_after_many() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    let run = |command: &str| {
        let stages = format!("map = {{ outputs = ['*'], command = '{command}' }}");
        format!("pactfs job run {}", rig.spec("job", "/in", &stages))
    };
    for command in [
        "ln -s /usr/share a; ln -s a/no-such-reference result",
        "mkdir d; ln -s /usr d/a; ln -s ../d/a/share d/b; ln -s d/b/no/such result",
        "ln -s /usr/share a; ln -s /out/job/a/no-such result",
        "ln -s /usr/share a; ln -s /pactfs/out/job/a/no-such result",
        "ln -s /usr/share a; ln -s ../job/a/no-such result",
        "ln -s /usr a; ln -s a/bin/../no-such result",
        "ln -s /usr a; ln -s a/no-such/.. result",
        "touch done; pactfs ln -s /usr/share $PACTFS_OUT/a; pactfs ln -s a/no-such $PACTFS_OUT/result",
        "for n in $(seq 40); do pactfs ln -s /usr/a/$(printf %01000d $n) /l$n; done; ln -s /usr/share/no-such result",
    ] {
        check_says(&rig.refused(&run(command)), &["/out/job/result is a link", "lead nowhere"]);
    }
    rig.sh(&run("ln -s /usr/bin/env a; ln -s a b; ln -s ./b c; ln -s /out/job/c d; ln -s ../job/d e"));
}

#[test]
fn no_link_is_published_that_dangles_within_an_output_below_a_machines_folder() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.sh("pactfs mkdir -p /usr/local/pipeline");
    let run = |target: &str| {
        // Together their texts are more than a task's record could list as missing.
        let others = "n=$(printf %0200d 0); touch $n; for i in $(seq 200); do ln -s $n $n$i; ln -s $out/$n$i $i; done";
        let command = format!(
            "out=/usr/local/pipeline/tool; echo made > v2; ln -s $out/{target} current; ln -s /usr/bin/env env; {others}"
        );
        let places = "name = 'job'\ninput = ['/in']\noutput = '/usr/local/pipeline/tool'";
        let spec = format!("{places}\nmap = {{ outputs = ['*'], command = '{command}' }}");
        std::fs::write(rig.scratch().join("job.toml"), spec).unwrap();
        "pactfs job run job.toml"
    };
    check_says(&rig.refused(run("v3")), &["current is a link", "lead nowhere"]);
    rig.sh(run("v2"));
    assert_eq!(rig.sh("pactfs cat /usr/local/pipeline/tool/current"), "made\n");
}
