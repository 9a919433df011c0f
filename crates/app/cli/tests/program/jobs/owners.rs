//! The owners, groups and ACLs that tasks and scripts see, and that their copies get.

use super::rig::Rig;
use super::script_runs::{AS_ADA, check_ends, read, rig, submit};

/// Ada is in `patients` too, and has a file that only that group may read.
fn with_secret(rig: &Rig) {
    rig.sh(
        "pactfs user set ada --group lab --group patients; pactfs user add bob --group lab --out bob.toml
        echo diagnosis | pactfs put - /ada/secret; pactfs chown ada:patients /ada/secret; pactfs chmod 640 /ada/secret",
    );
}

#[test]
fn a_script_tells_its_users_files_from_a_colleagues_and_can_name_its_user() {
    let Some(rig) = rig(1) else { return };
    with_secret(&rig);
    rig.sh("for owner in ada bob daemon; do echo | pactfs put - /ada/d/$owner; pactfs chown $owner /ada/d/$owner; done
        pactfs chown ada /ada/d");
    let commands = "set -e; find d -type f -user ada -delete; stat -c %U d/daemon; setfacl -d -m u:ada:rwX d
        cp -p secret $TMPDIR; stat -c %G $TMPDIR/secret; cp -p $TMPDIR/secret back";
    check_ends(&rig, &submit(&rig, "-o out", commands), &["JobState=COMPLETED"]);
    assert_eq!((&*read(&rig, "out"), &*rig.sh("pactfs ls /ada/d")), ("daemon\npatients\n", "bob\ndaemon\n"));
    rig.sh("pactfs getfacl /ada/d | grep -x default:user:ada:rwx; pactfs getfacl /ada/back | grep 'group: patients'");
}

#[test]
fn an_administrators_task_can_copy_and_edit_a_users_file() {
    let Some(rig) = rig(1) else { return };
    rig.sh("for owner in ada daemon; do echo a | pactfs put - /d/$owner; pactfs chown $owner /d/$owner; done");
    let command = "set -e; cd $PACTFS_MOUNT/d; find . -type f -user $(id -u); cp -p daemon copy; sed -i s/a/b/ daemon; \
        stat -c %a copy daemon";
    let spec = rig.spec("edit", "/d/ada", &format!("[map]\nmount = true\ncommand = '{command}'"));
    assert_eq!(rig.sh(&format!("pactfs job run {spec} >&2; pactfs cat /out/edit/part-00000")), "644\n644\n");
}

#[test]
fn a_tasks_copy_among_its_outputs_is_open_to_no_other_group() {
    let Some(with_accounts) = rig(1) else { return };
    for rig in [with_accounts, super::script_runs::with_ada(Rig::without_accounts(1, 1))] {
        with_secret(&rig);
        rig.sh("pactfs mkdir /out; pactfs chmod 777 /out");
        for (from, rights) in
            [("data", "lab user::rw- group::--- other::---"), ("mount", "patients user::rw- group::r-- other::---")]
        {
            let command = format!("cp -p $PACTFS_{}/ada/secret copy", from.to_uppercase());
            let spec = rig.spec(
                from,
                "/ada/secret",
                &format!("[map]\n{from} = true\noutputs = ['copy']\ncommand = '{command}'"),
            );
            rig.sh(&format!("{AS_ADA}; pactfs job run {spec}"));
            let shown = rig.sh(&format!("echo $(pactfs getfacl /out/{from}/copy | tail -n +3 | sed 's/# group://')"));
            assert_eq!(shown.trim(), rights);
            rig.try_sh(&format!("pactfs --cluster bob.toml cat /out/{from}/copy")).failed(1, "refused");
        }
    }
}

#[test]
fn a_task_tells_its_users_files_from_a_colleagues() {
    let Some(rig) = rig(1) else { return };
    rig.sh("for owner in ada bob; do echo | pactfs put - /ada/$owner; pactfs chown $owner /ada/$owner; done
        echo | pactfs put - /in; pactfs mkdir /out; pactfs chmod 777 /out");
    let spec = rig.spec(
        "tidy",
        "/in",
        "[map]\nmount = true\ncommand = 'find $PACTFS_MOUNT/ada -type f -user $(id -u) -delete'",
    );
    assert_eq!(rig.sh(&format!("{AS_ADA}; pactfs job run {spec} >&2; pactfs ls /ada")), "bob\n");
}
