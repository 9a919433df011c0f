//! A job reads the files that were meant, publishes whole ones, and removes only what it made.

use super::rig::{Rig, check_says};
use crate::support::can_mount;

#[test]
fn a_job_that_fails_takes_no_older_file_with_it() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.put("/reads/a", "precious\n");
    let spec = |command: &str, reduce: &str| {
        rig.spec("job", "/in", &format!("max_attempts = 1\nmap.command = 'set -e; {command}; echo'\n{reduce}"))
    };
    for command in [
        "pactfs mv /reads/a $PACTFS_OUT/a",
        "pactfs mv /reads $PACTFS_OUT/reads",
        "pactfs mkdir -p /new/deep; pactfs mv /reads/a /new/deep/a; pactfs mv /new $PACTFS_OUT/new",
    ] {
        let said = rig.refused(&format!("pactfs job run {}", spec(command, "reduce.command = 'false'")));
        assert_eq!(rig.cat("/reads/a"), b"precious\n");
        check_says(&said, &["copy it instead"]);
    }
    let own = "pactfs cp -r /reads /new; pactfs mv /new $PACTFS_OUT/new";
    let within = "reduce.command = 'pactfs mv $PACTFS_OUT/new/a $PACTFS_OUT/a'";
    rig.sh(&format!("pactfs job run {}", spec(own, within)));
    assert_eq!(rig.cat("/out/job/a"), b"precious\n");
}

#[test]
fn globs_pick_what_they_would_in_a_shell_but_for_names_that_exist() {
    let rig = Rig::new(1, 2);
    for path in ["/reads/S1", "/reads/U", "/reads/^", "/plate[1]/a", "/plate1/a"] {
        rig.put(path, format!("{path}\n"));
    }
    assert_eq!(rig.run("caret", "/reads/[^U]*", "map.command = 'cat'"), "/reads/S1\n/reads/^\n");
    assert_eq!(rig.run("member", "/reads/[U[^]", "map.command = 'cat'"), "/reads/U\n/reads/^\n");
    assert_eq!(rig.run("bracket", "/plate[1]/*", "map.command = 'cat'"), "/plate[1]/a\n");
    rig.run("kept", "/reads/U", "map = { outputs = ['[^U]*'], command = 'touch S1 U' }");
    assert_eq!(rig.sh("pactfs ls /out/kept"), "S1\n");
    let class = rig.spec("class", "/reads/[![:digit:]]*", "map.command = 'cat'");
    check_says(&rig.refused(&format!("pactfs job submit {class}")), &["mistaken glob"]);
}

#[test]
fn a_job_does_not_take_in_its_own_output_through_a_link() {
    let rig = Rig::new(1, 1);
    rig.put("/run7/reads", "record\n");
    rig.sh("pactfs ln -s run7 /latest; pactfs mkdir /links; pactfs ln -s ../run7/reads /links/reads");
    let run = |input: &str, output: &str, command: &str| {
        let rest = format!("replace = true\nmap.command = '{command}'");
        let spec = format!("name = 'job'\ninput = ['{input}']\noutput = '{output}'\n{rest}");
        std::fs::write(rig.local.join("job.toml"), spec).unwrap();
        rig.try_sh("pactfs job run --again local/job.toml")
    };
    // A hard link in the output does not make the input a part of it.
    for _ in 0..2 {
        run("/links", "/run7/count", "cat; pactfs ln /run7/reads $PACTFS_OUT/hard").succeeded();
    }
    rig.sh("pactfs ln -s /latest/count/part-00000 /links/earlier");
    for (input, output) in [("/latest", "/run7/count"), ("/run7", "/latest/count"), ("/links", "/run7/count")] {
        run(input, output, "cat").failed(1, "own earlier output");
    }
}

#[test]
fn an_output_that_a_killed_daemon_was_writing_fails_the_attempt() {
    let rig = Rig::without_accounts(1, 1);
    rig.put("/in", "x\n");
    for mount in [false, true].into_iter().filter(|&mount| !mount || can_mount()) {
        let run = |name: &str, file: &str| {
            let command = format!(
                "touch whole.txt; setsid sh -c 'echo start; exec sleep 1000' > {file} &
                until [ -s {file} ]; do sleep 0.01; done"
            );
            let rest =
                format!("max_attempts = 1\n[map]\nmount = {mount}\noutputs = ['*.txt']\ncommand = '''{command}'''");
            rig.try_sh(&format!("pactfs job run {}", rig.spec(&format!("{name}-{mount}"), "/in", &rest)))
        };
        run("cut", "result.txt").failed(1, "result.txt open for writing");
        run("logged", "helper.log").succeeded();
    }
}

#[test]
fn a_relative_link_to_what_is_thrown_away_fails_the_attempt() {
    let rig = Rig::without_accounts(1, 1);
    rig.put("/in", "bytes\n");
    let run = |keys: &str, command: &str| {
        let command = format!("mkdir steps kept; cat > steps/sorted; cp steps/sorted kept; {command}");
        let rest = format!("replace = true\nmax_attempts = 1\n[map]\noutputs = ['result', 'kept']\n{keys}");
        rig.try_sh(&format!(
            "pactfs job run --again {}",
            rig.spec("job", "/in", &format!("{rest}\ncommand = '{command}'"))
        ))
    };
    for command in [
        "ln -s steps/sorted result",
        "ln -s ../$(basename $PWD)/kept/sorted result",
        "mkdir -p kept/a/b; ln -s a/b kept/down; ln -s kept/down/../../../steps/sorted result",
    ] {
        run("", command).failed(1, "would lead nowhere");
    }
    if can_mount() {
        run("data = true", "ln -sr $PACTFS_DATA/in result").failed(1, "would lead nowhere");
        run("mount = true", "ln -sr $PACTFS_MOUNT/in result").failed(1, "would lead nowhere");
    }
    for command in ["ln -s kept/sorted result", "ln -s ../../in result", "cat steps/sorted; ln -s part-00000 result"] {
        run("", command).succeeded();
        assert_eq!(rig.cat("/out/job/result"), b"bytes\n");
    }
}

#[test]
fn a_glob_in_outputs_does_not_pass_over_a_folder_whose_name_is_not_utf8() {
    let rig = Rig::new(1, 1);
    rig.put("/in", b"Smith\nM\xfcller\n");
    let run = |glob: &str| {
        let command = "while LC_ALL=C read -r name; do mkdir $name; touch $name/a.vcf; done; touch Smith/a.log";
        let rest = format!("max_attempts = 1\nmap = {{ outputs = ['{glob}'], command = '{command}' }}");
        rig.try_sh(&format!("pactfs job run {}", rig.spec("job", "/in", &rest)))
    };
    for glob in ["*/*.vcf", "**/*.vcf", "*/a.vcf"] {
        run(glob).failed(1, "not UTF-8");
    }
    run("**/*.log").succeeded();
}
