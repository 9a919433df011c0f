//! A job's own writes are told from those of others by who made them, however either spells the path.

use super::rig::{FAILPOINT, Rig, check_says};
use crate::support::can_mount;

#[test]
fn a_name_that_a_task_listed_beside_its_jobs_own_is_missed_once_it_has_gone() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    for (name, folder, command) in [
        ("beside", "/out", "pactfs ls /out"),
        ("writing", "/logs", "pactfs put /dev/null /logs/own; pactfs ls /logs"),
        ("copying", "/tree/deep", "pactfs put /dev/null /tree/own; pactfs cp -r /tree $PACTFS_OUT/tree"),
    ] {
        let stages = format!("setup.command = '''{FAILPOINT}; failpoint {name}'''\nmap.command = 'set -e; {command}'");
        let spec = rig.spec(name, "/in", &format!("duplicates = false\n{stages}"));
        rig.arm(name);
        rig.sh(&format!("pactfs mkdir -p {folder}; pactfs job submit {spec}"));
        rig.reach(name);
        rig.put(&format!("{folder}/stray"), "");
        rig.release(name);
        rig.sh(&format!("pactfs job wait {name}; pactfs mv {folder}/stray /away"));
        check_says(&rig.refused(&format!("pactfs job run {spec}")), &["has changed"]);
        check_says(&rig.sh(&format!("pactfs mv /away {folder}/stray; pactfs job run {spec}")), &["up to date"]);
    }
}

#[test]
fn a_name_that_one_task_listed_and_another_did_not_makes_the_job_stale() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.put("/logs/old", "");
    let list = "pactfs ls /logs; pactfs put /dev/null /logs/$PACTFS_JOB";
    let stages = format!(
        "duplicates = false\nsetup.command = '{list}-setup'\n\
         map.command = '''{FAILPOINT}; failpoint mapping'''\nreduce.command = '{list}-reduce'"
    );
    let spec = rig.spec("job", "/in", &stages);
    rig.arm("mapping");
    rig.sh(&format!("pactfs job submit {spec}"));
    rig.reach("mapping");
    rig.put("/logs/stray", "");
    rig.release("mapping");
    for change in ["pactfs job wait job", "pactfs rm /logs/stray"] {
        check_says(&rig.refused(&format!("{change}; pactfs job run {spec}")), &["/logs has changed"]);
    }
}

#[test]
fn a_later_change_to_what_a_job_wrote_in_a_tree_that_it_copied_is_noticed() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.put("/tree/a", "old\n");
    let command = "map.command = 'set -e; pactfs cp -r /tree $PACTFS_OUT/tree; echo own | pactfs put - /tree/a'";
    let run = format!("pactfs job run {}", rig.spec("job", "/in", command));
    check_says(&rig.sh(&format!("{run}; {run}")), &["up to date"]);
    rig.put("/tree/a", "another's\n");
    check_says(&rig.refused(&run), &["/tree/a has changed"]);
}

/// In each, `$D/real` holds `a`, `sub` and a link `dangling` to `b`. `$D/alias` leads to it, and `$D/hard` is `a`.
const BY_OTHER_NAMES: [(&str, &str, &str); 13] = [
    ("rewritten", "pactfs cat $D/real/a; echo new | pactfs put - $D/alias/a", "a"),
    ("reversed", "pactfs cat $D/alias/a; echo new | pactfs put - $D/real/a", "a"),
    ("hard", "pactfs cat $D/real/a; pactfs truncate --size 1 $D/hard", "a"),
    ("removed", "pactfs cat $D/real/a; pactfs rm $D/alias/a", "a"),
    ("made", "pactfs cat $D/real/b || echo new | pactfs put - $D/alias/b", "b"),
    ("dangling", "pactfs cat $D/real/b || echo new | pactfs write --offset 0 $D/real/dangling", "b"),
    ("listed", "pactfs ls $D/real; pactfs mv $D/alias/a $D/alias/c", "b"),
    ("passing", "pactfs cat $D/real/a; pactfs ln -s real $D/x; pactfs rm $D/x/a; pactfs rm $D/x", "a"),
    ("dots", "pactfs ln -s $D/real/sub/../a $D/x; pactfs cat $D/x; pactfs rm $D/x", "a"),
    ("climbing", "pactfs ln -s real/sub $D/y; pactfs ln -s y/../a $D/x; pactfs cat $D/x; pactfs rm $D/x $D/y", "a"),
    ("aliased", "pactfs ln -s ../a $D/real/sub/x; pactfs cat $D/alias/sub/x; pactfs rm $D/real/sub/x", "a"),
    ("carried", "pactfs ln -s a $D/x; pactfs mv $D/x $D/real/x; pactfs cat $D/real/x; pactfs rm $D/real/x", "a"),
    ("browsed", "pactfs ln -s real $D/x; pactfs ls -l $D/x", "a"),
];

#[test]
fn a_job_that_reads_and_writes_through_links_is_stale_only_for_what_others_do() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    for (name, command, file) in BY_OTHER_NAMES {
        rig.sh(&format!(
            "D=/{name}; echo old | pactfs put - $D/real/a; pactfs mkdir $D/real/sub; pactfs ln -s b $D/real/dangling
             pactfs ln -s real $D/alias; pactfs ln $D/real/a $D/hard"
        ));
        let spec = rig.spec(name, "/in", &format!("map.command = 'set -e; D=/{name}; {command}'"));
        let run = format!("pactfs job run {spec}");
        check_says(&rig.sh(&format!("{run}; pactfs mkdir /{name}/unread; {run}")), &["up to date"]);
        rig.put(&format!("/{name}/real/{file}"), "another's\n");
        check_says(&rig.refused(&run), &[&format!("/{name}/"), "has changed"]);
    }
}

#[test]
fn a_job_is_not_stale_for_links_that_it_copies_or_puts_in_place_of_what_it_read() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    let mut misjudged = Vec::new();
    for (name, setup, map, file) in [
        ("replaced", "pactfs cat $D/real/a", "pactfs rm $D/real/a; pactfs ln -s ../other/a $D/real/a", "real/a"),
        ("filled", "! pactfs cat $D/real/b", "pactfs ln -s ../other/a $D/real/b", "real/b"),
        ("looped", "! pactfs cat $D/real/b", "pactfs ln -s b $D/real/b", "real/b"),
        ("moved", "pactfs mv $D/alias/a $D/old; pactfs cat $D/old", "pactfs put /dev/null $D/real/a", "real/a"),
        ("copied", "pactfs cp -r $D/alias $D/copy", "pactfs put /dev/null $D/real/b", "alias"),
    ] {
        rig.sh(&format!(
            "D=/{name}; echo old | pactfs put - $D/real/a; echo other | pactfs put - $D/other/a
             pactfs ln -s real $D/alias"
        ));
        let stages = format!("env.D = '/{name}'\nsetup.command = 'set -e; {setup}'\nmap.command = 'set -e; {map}'");
        let run = format!("pactfs job run {}", rig.spec(name, "/in", &stages));
        rig.sh(&run);
        misjudged.extend((rig.try_sh(&run).code != Some(0)).then_some(name));
        check_says(&rig.refused(&format!("pactfs rm /{name}/{file}; {run}")), &["has changed"]);
    }
    assert!(misjudged.is_empty(), "{misjudged:?}");
}

#[test]
fn a_job_may_list_the_folder_that_it_publishes_in_by_another_name() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.sh("pactfs mkdir /results; pactfs ln -s /results /out");
    let run = format!("pactfs job run {}", rig.spec("job", "/in", "map.command = 'pactfs ls /results'"));
    check_says(&rig.sh(&format!("{run}; {run}")), &["up to date"]);
    check_says(&rig.refused(&format!("pactfs mkdir /results/other; {run}")), &["/results has changed"]);
}

#[test]
fn tasks_that_look_at_thousands_of_paths_are_resumed_and_joined() {
    let rig = Rig::without_accounts(1, 1);
    rig.put("/samples", "s1\ns2\n");
    rig.put("/ready/s1", "");
    let stem = format!("/lib/{}", "x".repeat(100));
    rig.sh("pactfs mkdir /lib");
    let by_data = format!("for n in $(seq 2500); do test ! -e $PACTFS_DATA{stem}$n; done");
    let by_transaction =
        format!(r#"seq -f "{{\"op\": \"stat\", \"path\": \"{stem}%g\"}}" 2500 | pactfs batch >/dev/null"#);
    for (name, data, command, reduce) in
        [("transaction", false, by_transaction, ""), ("data", true, by_data, "reduce.command = 'cat'")]
    {
        if data && !can_mount() {
            continue;
        }
        let map =
            format!("map = {{ data = {data}, command = 'pactfs cat /ready/$PACTFS_LINE && {{ {command}; echo; }}' }}");
        let keys = "format = 'each-line'\nkeep_going = true\nmax_attempts = 1\nduplicates = false";
        let run = format!("pactfs job run {}", rig.spec(name, "/samples", &format!("{keys}\n{map}\n{reduce}")));
        rig.refused(&run);
        let (resume, late) = (format!("pactfs job resume {name}"), format!("{stem}2499"));
        rig.put("/ready/s2", "");
        check_says(&rig.refused(&format!("pactfs mkdir {late}; {resume}")), &[&late]);
        check_says(&rig.sh(&format!("pactfs rm {late}; {resume}; {run}")), &["up to date"]);
        check_says(&rig.refused(&format!("pactfs mkdir {late}; {run}")), &[&late]);
        rig.sh(&format!("pactfs rm {late} /ready/s2"));
    }
}

/// The first glob asks the filesystem nothing that the second does not, and yet it makes the new name matter.
#[test]
fn a_sample_that_a_failed_task_missed_is_a_change_to_those_that_listed_its_folder() {
    if !can_mount() {
        return;
    }
    let rig = Rig::new(1, 1);
    rig.put("/samples", "s1\ns2\n");
    rig.put("/run/s1_R1", "");
    let command = "set -- $PACTFS_DATA/run/*_R[12]; echo one of $#; cat $PACTFS_DATA/run/${PACTFS_LINE}_R[12]";
    let keys = "format = 'each-line'\nkeep_going = true\nmax_attempts = 1";
    let spec = rig.spec("job", "/samples", &format!("{keys}\nmap = {{ data = true, command = '{command}' }}"));
    rig.refused(&format!("pactfs job run {spec}"));
    rig.put("/run/s2_R1", "");
    check_says(&rig.refused("pactfs job resume job"), &["/run has changed", "listed", "--again"]);
}

#[test]
fn a_change_to_what_a_task_has_read_is_not_hidden_by_a_later_tasks_write() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    let append = "echo own | pactfs write --offset 100 $F";
    let replace = "pactfs cat $F | pactfs put - $F.new; pactfs mv $F.new $F";
    let changes = ["true", "echo other | pactfs put - $F", "echo other | pactfs put - $F.x; pactfs mv $F.x $F"];
    let mut missed = Vec::new();
    for (way, write) in [append, replace, &format!("pactfs cat $F; {append}")].into_iter().enumerate() {
        for (number, change) in changes.into_iter().enumerate() {
            let name = format!("job-{way}-{number}");
            rig.put(&format!("/{name}"), "old\n");
            let stages = format!(
                "duplicates = false\nenv.F = '/{name}'\nsetup.command = 'set -e; pactfs cat $F; {write}'\n\
                 map.command = '''set -e; {FAILPOINT}; failpoint {name}; {write}'''"
            );
            let spec = rig.spec(&name, "/in", &stages);
            rig.arm(&name);
            rig.sh(&format!("pactfs job submit {spec}"));
            rig.reach(&name);
            rig.sh(&format!("F=/{name}; {change}"));
            rig.release(&name);
            rig.sh(&format!("pactfs job wait {name}"));
            let again = rig.try_sh(&format!("pactfs job run {spec}"));
            let is_stale = again.code == Some(1) && again.stderr.contains(&format!("/{name} has changed"));
            missed.extend((if number == 0 { again.code != Some(0) } else { !is_stale }).then_some(name));
        }
    }
    assert!(missed.is_empty(), "misjudged: {missed:?}");
}

#[test]
fn the_removal_of_what_a_task_has_read_is_not_hidden_by_a_later_task_that_appends_to_it() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.put("/table", "old\n");
    let stages = format!(
        "duplicates = false\nsetup.command = 'pactfs cat /table'\n\
         map.command = '''{FAILPOINT}; failpoint mapping; echo own | pactfs write --append /table'''"
    );
    let spec = rig.spec("job", "/in", &stages);
    rig.arm("mapping");
    rig.sh(&format!("pactfs job submit {spec}"));
    rig.reach("mapping");
    rig.sh("pactfs rm /table");
    rig.release("mapping");
    rig.sh("pactfs job wait job");
    check_says(&rig.refused(&format!("pactfs job run {spec}")), &["/table has changed"]);
    let anew = "setup.command = 'pactfs cat /table'\nmap.command = 'pactfs rm /table; pactfs put /dev/null /table'";
    let run = format!("pactfs job run {}", rig.spec("anew", "/in", anew));
    check_says(&rig.sh(&format!("{run}; {run}")), &["up to date"]);
}

#[test]
fn a_change_to_what_a_task_has_read_is_not_hidden_by_a_later_task_that_moves_it() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    let changes = ["true", "echo other | pactfs put - $F", "echo other | pactfs put - $F.x; pactfs mv $F.x $F"];
    let mut missed = Vec::new();
    for (way, then) in ["true", "pactfs put /dev/null $F"].into_iter().enumerate() {
        for (number, change) in changes.into_iter().enumerate() {
            let name = format!("job-{way}-{number}");
            rig.put(&format!("/{name}"), "old\n");
            let stages = format!(
                "duplicates = false\nenv.F = '/{name}'\nsetup.command = 'pactfs cat $F'\n\
                 map.command = '''set -e; {FAILPOINT}; failpoint {name}; pactfs mv $F $F.moved; {then}'''\n\
                 reduce.command = 'pactfs cat $F.moved'"
            );
            let spec = rig.spec(&name, "/in", &stages);
            rig.arm(&name);
            rig.sh(&format!("pactfs job submit {spec}"));
            rig.reach(&name);
            rig.sh(&format!("F=/{name}; {change}"));
            rig.release(&name);
            rig.sh(&format!("pactfs job wait {name}"));
            let again = rig.try_sh(&format!("pactfs job run {spec}"));
            // A file that was rewritten is named by the path that it has now.
            let changed = format!("/{name}{} has changed", if number == 1 { ".moved" } else { "" });
            let is_stale = again.code == Some(1) && again.stderr.contains(&changed);
            missed.extend((if number == 0 { again.code != Some(0) } else { !is_stale }).then_some(name));
        }
    }
    assert!(missed.is_empty(), "misjudged: {missed:?}");
}

#[test]
fn nor_by_tasks_that_move_it_both_before_and_after() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    let (overwrite, replace) = ("echo other | pactfs put - $D/b$F", "pactfs mv $D/older $D/b$F");
    let cases = [("", "true"), ("", overwrite), ("", replace), ("/f", "true"), ("/f", overwrite)];
    let mut missed = Vec::new();
    for (number, (file, change)) in cases.into_iter().enumerate() {
        let name = format!("job-{number}");
        rig.put(&format!("/{name}/a{file}"), "old\n");
        rig.put(&format!("/{name}/older"), "other\n");
        let stages = format!(
            "duplicates = false\nenv.D = '/{name}'\nenv.F = '{file}'\n\
             setup.command = 'pactfs mv $D/a $D/b && pactfs cat $D/b$F'\n\
             map.command = '''set -e; {FAILPOINT}; failpoint {name}; pactfs mv $D/b $D/c'''\n\
             reduce.command = 'pactfs cat $D/c$F'"
        );
        let spec = rig.spec(&name, "/in", &stages);
        rig.arm(&name);
        rig.sh(&format!("pactfs job submit {spec}"));
        rig.reach(&name);
        rig.sh(&format!("D=/{name}; F={file}; {change}"));
        rig.release(&name);
        rig.sh(&format!("pactfs job wait {name}"));
        let again = rig.try_sh(&format!("pactfs job run {spec}"));
        let is_stale = again.code == Some(1) && again.stderr.contains("has changed");
        missed.extend((if change == "true" { again.code != Some(0) } else { !is_stale }).then_some(name));
    }
    assert!(missed.is_empty(), "misjudged: {missed:?}");
}

#[test]
fn nor_is_the_removal_of_a_link_that_a_task_has_read_through() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.sh("echo old | pactfs put - /table; pactfs ln -s table /link");
    let stages = format!(
        "duplicates = false\nsetup.command = 'pactfs cat /link'\n\
         map.command = '''{FAILPOINT}; failpoint mapping; echo own | pactfs write --append /link'''"
    );
    let spec = rig.spec("job", "/in", &stages);
    rig.arm("mapping");
    rig.sh(&format!("pactfs job submit {spec}"));
    rig.reach("mapping");
    rig.sh("pactfs rm /link");
    rig.release("mapping");
    rig.sh("pactfs job wait job");
    check_says(&rig.refused(&format!("pactfs job run {spec}")), &["/link has changed"]);
}

#[test]
fn a_refusal_to_resume_leaves_a_job_with_reduces_as_far_as_it_was() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.put("/table", "");
    let stages = "keep_going = true\nmax_attempts = 1\nmap.command = 'pactfs cat /table'\nreduce.command = 'false'";
    rig.refused(&format!("pactfs job run {}", rig.spec("job", "/in", stages)));
    let before = rig.status("job");
    check_says(&rig.refused("pactfs rm /table; pactfs job resume job"), &["/table has changed", "job resume job"]);
    let after = rig.status("job");
    assert_eq!((after.tasks, after.tasks_done, after.kept_until_ms), (2, 1, before.kept_until_ms));
}

#[test]
fn a_job_that_has_walked_a_tree_too_deep_to_name_is_not_called_up_to_date_in_error() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    let half = format!("/{}", "d".repeat(250)).repeat(10);
    rig.sh(&format!("pactfs mkdir -p /tree{half} /lower{half}; pactfs mv /lower /tree{half}/lower"));
    let run = format!("pactfs job run {}", rig.spec("job", "/in", "map.command = 'pactfs ls -R /tree | wc -l'"));
    rig.sh(&format!("{run}; pactfs ln -s /tree{half}/lower /way; pactfs mkdir /way{half}/new"));
    check_says(&rig.refused(&run), &["--again"]);
}

#[test]
fn what_others_put_in_a_folder_that_a_job_has_added_to_one_that_it_listed_makes_it_stale() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.sh("pactfs mkdir /out");
    for (name, output, then) in [
        ("published", "$D/new/joint", "true"),
        ("made", "/out/made", "echo done | pactfs put - $D/new/log"),
        ("moved", "/out/moved", "pactfs mv $D-aside $D/new"),
        ("linked", "/out/linked", "pactfs ln -s $D-aside $D/new"),
    ] {
        let spec =
            format!("name = '{name}'\ninput = ['/in']\noutput = '{output}'\nmap.command = 'pactfs ls -R $D; {then}'");
        std::fs::write(rig.scratch().join("job.toml"), spec.replace("$D", &format!("/{name}"))).unwrap();
        rig.sh(&format!("pactfs mkdir -p /{name}/old /{name}-aside"));
        check_says(&rig.sh("pactfs job run job.toml; pactfs job run job.toml"), &["up to date"]);
        rig.put(&format!("/{name}/new/sample"), "x\n");
        check_says(&rig.refused("pactfs job run job.toml"), &[&format!("/{name}"), "has changed"]);
        check_says(&rig.sh(&format!("pactfs rm /{name}/new/sample; pactfs job run job.toml")), &["up to date"]);
        rig.put(&format!("/{name}/old/sample"), "x\n");
        check_says(&rig.refused("pactfs job run job.toml"), &[&format!("/{name}/old has changed")]);
    }
}

#[test]
fn a_job_is_not_stale_for_its_own_link_to_its_output_in_a_folder_that_it_listed() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    for (name, target) in [("direct", "/out/direct"), ("above", "/out")] {
        let command =
            format!("replace = true\nmap.command = 'pactfs ls /{name}; pactfs ln -s {target} /{name}/latest'");
        let run = format!("pactfs job run {}", rig.spec(name, "/in", &command));
        rig.put(&format!("/{name}/sample"), "x\n");
        check_says(&rig.sh(&format!("{run}; {run}")), &["up to date"]);
        check_says(&rig.sh(&format!("pactfs rm /{name}/latest; {run} --again; {run}")), &["up to date"]);
    }
}
