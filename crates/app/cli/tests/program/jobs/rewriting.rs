//! Tasks that change older files: their writes do not hide those of others.

use super::rig::{FAILPOINT, Rig, check_says};
use crate::support::can_mount;

/// How `setup` changes `/DIR/a`, having looked at it.
const REWRITES: [(&str, bool, &str); 7] = [
    ("put", false, "pactfs cat /DIR/a | tr a-z A-Z > new; pactfs put new /DIR/a"),
    ("made", false, "pactfs cat /DIR/a > new; pactfs rm /DIR/a; pactfs put new /DIR/a"),
    ("copied", false, "pactfs cat /DIR/a; pactfs cp /DIR/b /DIR/a"),
    ("moved", false, "pactfs cat /DIR/a; pactfs mv /DIR/b /DIR/a"),
    ("removed", false, "pactfs cat /DIR/a; pactfs rm /DIR/a"),
    ("appended", true, "cat $PACTFS_MOUNT/DIR/a; echo more >> $PACTFS_MOUNT/DIR/a"),
    ("edited", true, "sed -i s/o/O/ $PACTFS_MOUNT/DIR/a"),
];

#[test]
fn a_job_that_has_rewritten_what_it_read_is_resumed_only_if_nobody_else_has() {
    let rig = Rig::without_accounts(1, 1);
    rig.put("/in", "x\n");
    let changes = ["true", "echo other | pactfs put - /DIR/a", "pactfs mv /DIR/older /DIR/a", "pactfs rm /DIR/a"];
    for (how, mount, command) in REWRITES.into_iter().filter(|it| !it.1 || can_mount()) {
        for (number, change) in changes.into_iter().enumerate().filter(|&(it, _)| how != "removed" || it != 3) {
            let name = format!("{how}-{number}");
            rig.sh(&format!("for file in a b older; do echo old | pactfs put - /{name}/$file; done"));
            let setup = format!("setup = {{ mount = {mount}, command = '{}' }}", command.replace("DIR", &name));
            let map = format!("map.command = '''{FAILPOINT}; failpoint {name}; test -e $LOCAL/{name}.mended'''");
            let keys = "duplicates = false\nkeep_going = true\nmax_attempts = 1";
            let spec = rig.spec(&name, "/in", &format!("{keys}\n{setup}\n{map}"));
            rig.arm(&name);
            rig.sh(&format!("pactfs job submit {spec}"));
            rig.reach(&name);
            rig.sh(&change.replace("DIR", &name));
            rig.release(&name);
            rig.refused(&format!("pactfs job wait {name}"));
            let resume = format!("touch local/{name}.mended; pactfs job resume {name}");
            match number {
                0 => check_says(&rig.refused(&format!("{resume}; pactfs job run {spec}")), &["cannot tell"]),
                _ => check_says(&rig.refused(&resume), &[&format!("/{name}/a has changed")]),
            }
        }
    }
}

#[test]
fn tasks_that_moved_their_samples_away_do_not_keep_their_job_from_being_resumed() {
    let rig = Rig::new(1, 1);
    rig.put("/samples", "s1\ns2\n");
    rig.sh("echo good | pactfs put - /new/s1; echo bad | pactfs put - /new/s2; echo 0 | pactfs put - /done/count");
    let command =
        "set -e; s=$PACTFS_LINE; pactfs cat /new/$s | grep good; pactfs mv /new/$s /done/$s; pactfs cat /done/$s
        echo $(( $(pactfs cat /done/count) + 1 )) | pactfs put - /done/count";
    let rest = format!("format = 'each-line'\nkeep_going = true\nmax_attempts = 1\nmap.command = '''{command}'''");
    let run = format!("pactfs job run {}", rig.spec("job", "/samples", &rest));
    rig.refused(&run);
    rig.sh("echo good | pactfs put - /new/s2; pactfs job resume job");
    assert_eq!(rig.cat("/done/count"), b"2\n");
}

#[test]
fn what_a_task_reads_through_a_link_that_it_has_moved_copied_or_removed_is_tracked() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.put("/other/a", "");
    rig.sh("pactfs mkdir /project; pactfs ln -s /ref /project/ref");
    for (name, command) in [
        ("moved", "pactfs ln -s /ref $O/x; pactfs mv $O/x $O/y; pactfs cat $O/y/a"),
        ("copied", "pactfs cp -r /project $O/p; pactfs cat $O/p/ref/a"),
        ("relinked", "for to in /ref /other; do pactfs ln -s $to $O/x; pactfs cat $O/x/a; pactfs rm $O/x; done"),
        ("passing", "pactfs ln -s /ref /passing; pactfs cat /passing/a; pactfs rm /passing"),
    ] {
        rig.put("/ref/a", "old\n");
        let spec = rig.spec(name, "/in", &format!("map.command = 'set -e; O=$PACTFS_OUT; {command}'"));
        let run = format!("pactfs job run {spec}");
        check_says(&rig.sh(&format!("{run}; echo | pactfs put - /ref/unread; {run}")), &["up to date"]);
        rig.put("/ref/a", "new\n");
        check_says(&rig.refused(&run), &["/a has changed"]);
    }
}
