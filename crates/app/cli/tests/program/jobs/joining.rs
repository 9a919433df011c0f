//! What a job takes from its surroundings, and what cannot be part of a transaction.

use super::rig::{Rig, check_says};

#[test]
fn a_task_that_names_a_cluster_or_makes_a_snapshot_is_refused() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "a line\n");
    let script = "for command in 'pactfs mkdir --cluster other.toml /a' 'env PACTFS_CLUSTER=other.toml pactfs mkdir /b' \
                  'pactfs snapshot create s'; do $command 2> /dev/null; echo $?; done";
    assert_eq!(rig.run("named", "/in", &format!("[map]\ncommand = \"{script}\"")), "1\n1\n1\n");
    assert!(!rig.exists("/a") && !rig.exists("/b"));
}

#[test]
fn a_job_cannot_start_under_a_transaction() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "a line\n");
    let spec = rig.spec("inside", "/in", "[map]\ncommand = 'cat'");
    for verb in ["run", "submit"] {
        check_says(&rig.refused(&format!("pactfs run -- pactfs job {verb} {spec}")), &["cannot be part of"]);
    }
    assert_eq!(rig.sh("pactfs run -- pactfs job list --json"), "[]\n");
}

#[test]
fn an_output_wants_the_copies_of_the_folder_that_it_is_published_in() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "a line\n");
    rig.sh(r#"pactfs mkdir /vault; pactfs set-copies 4 /vault
        printf '%s\n' 'name = "safe"' 'input = ["/in"]' 'output = "/vault/new/out"' 'map.command = "cat"' > safe.toml
        pactfs job run safe.toml"#);
    assert_eq!(rig.json("stat /vault/new/out/part-00000")["copies"], 4);
}

#[test]
fn a_job_that_waited_takes_the_copies_and_group_of_its_folder_as_that_is_when_it_starts() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "a line\n");
    rig.arm("publishing");
    rig.sh(&format!("pactfs job submit {}", rig.spec("first", "/in", "map.command = 'cat'")));
    rig.reach("publishing");
    rig.sh(r#"printf '%s\n' 'name = "second"' 'input = ["/in"]' 'output = "/vault/out"' 'after = ["first"]' 'map.command = "cat"' > second.toml
        pactfs job submit second.toml
        pactfs mkdir /vault; pactfs chown :lab /vault; pactfs chmod 2770 /vault; pactfs set-copies 4 /vault"#);
    rig.release("publishing");
    rig.sh("pactfs job wait second");
    let part = rig.json("stat /vault/out/part-00000");
    assert_eq!((&part["copies"], &part["group"]), (&4.into(), &"lab".into()));
}

#[test]
fn a_job_that_names_another_twice_still_takes_the_copies_of_its_folder() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "a line\n");
    rig.arm("publishing");
    rig.sh(&format!("pactfs job submit {}", rig.spec("first", "/in", "map.command = 'cat'")));
    rig.reach("publishing");
    let second = rig.spec("second", "/in", "after = ['first', 'first']\nmap.command = 'cat'");
    rig.sh(&format!("pactfs job submit {second}; pactfs mkdir /out; pactfs set-copies 4 /out"));
    rig.release("publishing");
    rig.sh("pactfs job wait second");
    assert_eq!(rig.json("stat /out/second/part-00000")["copies"], 4);
}
