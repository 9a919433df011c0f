//! Tasks that do what real shell pipelines do: outlive their shell, start daemons, open `/dev/stdin`, and leave a mess.

use std::fs;

use pactfs_types::Role;

use super::rig::{FAILPOINT, Rig, check_says, succeeded};
use crate::support::{can_mount, eventually};

fn rig_with_input(rig: Rig) -> Rig {
    rig.put("/in", "a\nb\n");
    rig
}

fn once(command: &str) -> String {
    format!("max_attempts = 1\nduplicates = false\n[map]\ncommand = '''{command}'''")
}

#[track_caller]
fn check_fails(rig: &Rig, stages: &str, says: &str) {
    let message = rig.refused(&format!("pactfs job run {}", rig.spec("failing", "/in", stages)));
    assert!(message.contains(says), "{says:?} is not in: {message}");
}

#[test]
fn a_task_ends_when_all_its_descendants_have() {
    let rig = rig_with_input(Rig::new(1, 2));
    assert_eq!(rig.run("late", "/in", &once("tee >(sleep 0.3; sort -r) > /dev/null")), "b\na\n");
    assert_eq!(rig.run("put", "/in", &once("cat > >(sleep 0.3; pactfs put - $PACTFS_OUT/copy)")), "a\nb\n");
    // Each of these ends as soon as it has started the next.
    let relay = "next() { if [ $1 = 0 ]; then echo last; else next $(($1 - 1)) & fi; }; next 200";
    assert_eq!(rig.run("relay", "/in", &once(relay)), "last\n");
    check_fails(&rig, &once("sleep 1000 & exit 3"), "status 3");
    check_fails(&rig, &format!("timeout = '500ms'\n{}", once("sleep 1000 &")), "timed out");
}

/// A leading tab means nothing to bash, but keeps a command from starting without it.
#[test]
fn a_program_that_starts_without_bash_cannot_tell() {
    let looking = r#"#!/bin/sh
        tr '\0' '\n' < /proc/$$/environ | grep -v "^PACTFS_\|=$PWD$" | sort; tr '\0' '|' < /proc/$$/cmdline; id -u; umask
        cat /proc/$$/limits; test "$PWD" = "$(pwd -P)" && test -n "$PACTFS_TXN" && cat"#;
    let files = [("look", looking), ("bare", "echo ${BASH_VERSION:+bash}"), ("orphan", "#!/nowhere")];
    for rig in [Rig::new(1, 1), Rig::without_accounts(1, 1)].map(rig_with_input) {
        files.iter().for_each(|(name, content)| fs::write(rig.local.join(name), content).unwrap());
        rig.sh("cd local; chmod +x look bare orphan; touch plain");
        let shipped = "files = ['$LOCAL/look', '$LOCAL/bare', '$LOCAL/orphan', '$LOCAL/plain']";
        let signals = "grep '^Sig[BI]' /proc/self/status";
        let succeeding = ["./look a 'b  c' ''", "printenv _", "cat /proc/self/cmdline", signals, "./bare"];
        let failing = ["./orphan", "./plain", "missing", "ls /nowhere", "/usr"];
        for (number, command) in succeeding.into_iter().chain(failing).enumerate() {
            let [direct, by_bash] = ["", "\t"].map(|tab| {
                let name = format!("job-{number}-{}", tab.len());
                let spec = rig.spec(&name, "/in", &format!("{}\n{shipped}", once(&format!("{tab}{command} "))));
                let output = rig.try_sh(&format!("pactfs job run {spec} && pactfs cat /out/{name}/part-00000 > got"));
                let attempt = rig.attempts(&name).remove(0);
                let got = (output.code == Some(0)).then(|| rig.sh("cat got"));
                assert_eq!(got.is_some(), number < succeeding.len(), "{command}: {}", output.stderr);
                (got, attempt.reason, attempt.stderr)
            });
            assert_eq!(direct, by_bash, "{command}");
        }
    }
}

#[test]
fn only_commands_that_need_bash_start_it() {
    let rig = rig_with_input(Rig::without_accounts(1, 1));
    rig.sh(r#"mkdir counting; printf '#!/bin/bash\necho "$4" >> %s\nexec /bin/bash "$@"' $PWD/started > counting/bash
        chmod +x counting/bash"#);
    let wrapper = format!("env -i PATH={}/counting:$PATH", rig.scratch().display());
    let _worker = rig.replace_worker(&wrapper, "--data counted --restart-grace 1s");
    for (name, command) in [("plain", "sort -r"), ("piped", "sort -r | cat")] {
        assert_eq!(rig.run(name, "/in", &once(command)), "b\na\n");
    }
    assert_eq!(rig.sh("grep sort started"), "sort -r | cat\n");
}

#[test]
fn status_names_what_a_task_waits_for() {
    let rig = rig_with_input(Rig::without_accounts(1, 1));
    for mount in [false, true].into_iter().filter(|&mount| !mount || can_mount()) {
        let stages = format!("{}\nmount = {mount}", once("cat > >(cat; sleep 1000; true)"));
        rig.sh(&format!("pactfs job submit {}", rig.spec("held", "/in", &stages)));
        eventually("status named it", || rig.sh("pactfs job status held").contains("  sleep (process "));
        assert!(rig.status("held").waiting_for.unwrap().contains("map task 0"));
        rig.sh("pactfs job cancel held");
    }
}

#[test]
fn logs_can_be_followed_while_a_task_runs_and_across_a_takeover() {
    let rig = rig_with_input(Rig::new(1, 1));
    let command =
        format!("{FAILPOINT}; echo one >&2; failpoint first; echo two >&2; failpoint second; printf three >&2");
    ["first", "second"].into_iter().for_each(|failpoint| rig.arm(failpoint));
    rig.sh(&format!("pactfs job submit {}", rig.spec("chatty", "/in", &once(&command))));
    let follower = rig.spawn("pactfs job logs --follow chatty > followed");
    let followed = || fs::read_to_string(rig.scratch().join("followed")).unwrap_or_default();
    eventually("the first line came", || followed().contains("one"));
    rig.reach("first");
    rig.kill(&rig.holder_of("scheduler")).unwrap();
    rig.release("first");
    eventually("the second line came", || followed().contains("two"));
    rig.reach("second");
    rig.release("second");
    succeeded(follower);
    assert_eq!(followed().replace("map 0 attempt 0", ""), " | one\n | two\n | three\n: committed\n");
}

#[test]
fn a_daemon_is_killed_and_nothing_commits_if_it_held_stdout() {
    let rig = rig_with_input(Rig::new(1, 2));
    assert_eq!(rig.run("quiet", "/in", &once("setsid sleep 1000 > /dev/null & cat")), "a\nb\n");
    check_fails(&rig, &once("setsid sleep 1000 & cat"), "held its stdout");
    check_fails(&rig, &once("setsid bash -c 'sleep 1000 3>&1 > /dev/null & exec > /dev/null; wait' &"), "daemon");
    // Were `sleep` to die first, `put` would take that for the end of its input.
    let half = "setsid bash -c '{ echo half; touch begun; exec sleep 1000; } | pactfs put - /half' > /dev/null &
                until [ -e begun ]; do sleep 0.02; done";
    rig.run("half", "/in", &once(half));
    assert!(!rig.exists("/half"));
}

#[test]
fn the_same_holds_through_a_mount() {
    if !can_mount() {
        return;
    }
    let rig = rig_with_input(Rig::without_accounts(1, 2));
    let mounted = |command| format!("{}\nmount = true", once(command));
    assert_eq!(rig.run("late", "/in", &mounted("cat > >(sleep 0.3; cat > $PACTFS_MOUNT$PACTFS_OUT/copy)")), "a\nb\n");
    check_fails(&rig, &mounted("setsid sleep 1000 > $PACTFS_MOUNT/log &"), "/log open for writing");
    check_fails(&rig, &mounted("setsid sleep 1000 &"), "held its stdout");
    assert_eq!(rig.run("reader", "/in", &mounted("setsid sleep 1000 < $PACTFS_MOUNT/in > /dev/null & cat")), "a\nb\n");
}

#[test]
fn a_task_can_open_its_streams_by_name() {
    let rig = rig_with_input(Rig::new(1, 1));
    let by_name = "echo starting > /dev/stderr && cat /dev/stdin > /dev/stdout";
    let stages = format!(
        "max_attempts = 1\nmap.command = '{by_name}'\ncombine.command = '{by_name}'\nreduce.command = '{by_name}'"
    );
    assert_eq!(rig.run("named", "/in", &stages), "a\nb\n");
}

#[test]
fn each_attempt_has_its_own_copy_of_the_shipped_files() {
    let rig = rig_with_input(Rig::new(1, 1));
    rig.sh("cd local; echo shipped > state; echo ACGT | gzip > ref.gz");
    let command =
        "set -e; chmod u+w state; echo $PACTFS_ATTEMPT >> state; gunzip ref.gz; cat state ref; [ $PACTFS_ATTEMPT = 1 ]";
    let stages = format!("duplicates = false\nmap = {{ files = ['state', 'ref.gz'], command = '{command}' }}");
    assert_eq!(rig.run("own", "/in", &stages), "shipped\n1\nACGT\n");
}

#[test]
fn a_working_folder_is_removed_however_deep_or_closed_it_is() {
    let rig = rig_with_input(Rig::new(1, 1));
    fs::write(rig.local.join("kept"), "").unwrap();
    let mess =
        "ln -s $LOCAL link; mkdir -p closed/inner; chmod 0 closed/inner closed; mkdir -p $(printf 'd/%.0s' {1..20000})";
    rig.run("mess", "/in", &once(mess));
    rig.await_tidiness();
    assert!(rig.local.join("kept").exists());
    assert!(rig.ps().iter().all(|node| node.pid.is_some()));
}

#[test]
fn a_task_inherits_none_of_its_workers_habits() {
    let rig = rig_with_input(Rig::new(1, 1));
    let worker = rig.nodes(Role::Worker).remove(0);
    rig.kill(&worker).unwrap();
    succeeded(rig.spawn(&format!("umask 077; trap '' HUP QUIT USR1; pactfs cluster start --dir cluster {worker}")));
    let habits =
        rig.run("habits", "/in", &once("umask; grep -cE 'Sig(Ign|Blk).*0{7}$' /proc/self/status; pactfs cat /in"));
    assert_eq!(habits, "0022\n2\na\nb\n");
}

#[test]
fn a_shipped_folder_arrives_as_it_is_or_is_refused() {
    let rig = Rig::new(1, 1);
    rig.sh("echo x | pactfs put - /in; mkdir -p local/db/a local/db/b/c; echo x > local/db/a/f");
    let stages = "map = { files = ['db'], command = 'find db | LC_ALL=C sort' }";
    assert_eq!(rig.run("job", "/in", stages), "db\ndb/a\ndb/a/f\ndb/b\ndb/b/c\n");
    let spec = rig.spec("other", "/in", stages);
    check_says(&rig.refused(&format!(r"touch local/db/$'caf\351'; pactfs job run {spec}")), &["not UTF-8"]);
}
