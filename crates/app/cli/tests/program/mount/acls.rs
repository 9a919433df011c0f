//! ACLs through a mount, judged by Linux's own on tmpfs.

use super::{Mounted, cluster, python};
use crate::support::skip;

#[test]
fn random_calls_by_several_users_get_the_kernels_answers() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    if !rustix::process::geteuid().is_root() {
        return skip("it takes root");
    }
    for (user, groups) in [("daemon", "daemon,adm"), ("bin", "bin,adm,tty"), ("sys", "sys,tty"), ("games", "daemon")] {
        cluster.add_user(user, groups);
    }
    cluster.sh("chmod 755 .; pactfs node add --dir cluster mount machine");
    let _mounted = Mounted::with_flags(&cluster, "mount", &["--all-users", "--cluster", "cluster/nodes/machine.toml"]);
    let program = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/program/mount/acls_at_random.py");
    cluster.sh(&format!("python3 {program} mount 0 10 300"));
}

#[test]
fn a_leased_folder_does_not_add_up_what_two_entries_give() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let ada = cluster.add_user("ada", "x,y");
    cluster.sh("echo | pactfs put - /d/f; pactfs setfacl -m g:x:r,g:y:x /d/f");
    let _mounted = Mounted::with_flags(&cluster, "mount", &["--cluster", ada.to_str().unwrap()]);
    let program = "
        print({tuple(os.access('mount/d/f', it) for it in (4, 1, 5)) for _ in range(200) if os.listdir('mount/d')})";
    assert_eq!(cluster.sh(&python(&cluster, program)), "{(True, True, False)}\n");
}

#[test]
fn the_usual_tools_keep_acls_and_the_names_that_this_machine_does_not_know() {
    let Some(cluster) = cluster(&["setfacl", "rsync"]) else { return };
    let _mounted = Mounted::new(&cluster, "mount");
    let printed = cluster.sh(r#"umask 077; mkdir -p tree/sub; echo x > tree/sub/f; echo y > tree/plain
        setfacl -m u:bin:rw,g:adm:r tree/sub/f; setfacl -m g:tty:rx,d:g:tty:rX tree/sub
        acls() { (cd $1; find . | sort | xargs getfacl -c); }
        cp -a tree mount/copied; rsync -aA tree/ mount/synced; cp -a mount/copied back; pactfs snapshot create s
        for copy in mount/copied mount/synced back mount/.snapshots/s/copied; do diff <(acls tree) <(acls $copy) >&2; done
        ls -l mount/copied/sub/f | cut -c 1-11
        echo z > mount/copied/sub/new; pactfs getfacl -c /copied/sub/new
        pactfs setfacl -m u:far-ada:r,u:far-bob:w,g:far-lab:r /synced/plain; setfacl -m u:bin:x mount/synced/plain
        pactfs getfacl -c /synced/plain | tr '\n' ' '"#);
    let new = "user::rw-\ngroup::---\ngroup:tty:r-x\t#effective:r--\nmask::r--\nother::---\n\n";
    let far =
        "user::rw- user:bin:--x user:far-ada:r-- user:far-bob:-w- group::--- group:far-lab:r-- mask::rwx other::---  ";
    assert_eq!(printed, format!("-rw-rw----+\n{new}{far}"));
}

#[test]
fn a_transactions_mount_inherits_acls_and_its_copies_open_nothing() {
    let Some(cluster) = cluster(&["unshare"]) else { return };
    let printed = cluster.sh(r#"pactfs mkdir /shared; pactfs setfacl -m d:g:lab:rwX,d:o::- /shared
        echo x | pactfs put - /private; pactfs chmod 600 /private; pactfs setfacl -m u:bob:rw /private
        pactfs run --mount -- bash -ec 'umask 077; echo x > $PACTFS_MOUNT/shared/f'
        unshare --map-root-user --mount pactfs run --mount -- bash -ec 'cd $PACTFS_MOUNT; cp -p private copy'
        pactfs getfacl -c /shared/f /copy | tr '\n\t' '  '"#);
    let inherited = "user::rw- group::r-x #effective:r-- group:lab:rwx #effective:rw- mask::rw- other::---";
    assert_eq!(printed, format!("{inherited}  user::rw- group::--- other::---  "));
}
