//! Files that are open under `pactfs run --mount`, while other calls and commands change the same transaction.

use super::{cluster, python};

fn mounted(script: &str) -> String {
    format!("timeout 100 pactfs run --mount -- bash -ec 'cd $PACTFS_MOUNT; {script}'")
}

#[test]
fn closing_a_file_removes_none_of_its_links() {
    let Some(cluster) = cluster(&[]) else { return };
    cluster.sh("pactfs mkdir /tmp; printf precious | pactfs put - /keep/f");
    let script = "ln keep/f tmp/g; exec 3>> keep/f; rm tmp/g; pactfs rm -r /tmp; mkdir tmp; printf ! >&3; exec 3>&-";
    cluster.sh(&mounted(script));
    assert_eq!(cluster.sh("pactfs ls /tmp; pactfs cat /keep/f"), "precious!");
}

#[test]
fn a_file_that_was_removed_while_open_is_in_no_folder() {
    let Some(cluster) = cluster(&[]) else { return };
    cluster.sh("printf old | pactfs put - /tmp/old");
    let script = "exec 3<> tmp/new 4<> tmp/old; rm tmp/*; echo junk >&3; echo junk >&4; chmod 600 /dev/fd/{3,4}
        pactfs cp -r /tmp /copied; pactfs mv /tmp /moved; pactfs ls /moved; cat /dev/fd/{3,4}";
    assert_eq!(cluster.sh(&mounted(script)), "junk\njunk\n");
    assert_eq!(cluster.sh("pactfs ls /copied; pactfs ls /moved; pactfs ls /; pactfs fsck >&2"), "copied\nmoved\n");
}

#[test]
fn an_open_file_is_found_though_the_folder_of_its_other_link_has_gone() {
    let Some(cluster) = cluster(&[]) else { return };
    cluster.sh("pactfs mkdir /tmp; printf x | pactfs put - /f");
    let script = "ln f tmp/g; exec 3< f; rm tmp/g; pactfs rm -r /tmp; pactfs chmod 600 /f; stat -c %a f";
    assert_eq!(cluster.sh(&mounted(script)), "600\n");
}

#[test]
fn commands_see_what_was_written_to_a_file_that_is_still_open() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    // The command starts before the file is open, or closing its copy of the descriptor would settle the write.
    let program = r#"
        copier = subprocess.Popen("read go; pactfs cp /f /g", shell=True, stdin=subprocess.PIPE)
        os.write(os.open("f", os.O_WRONLY | os.O_CREAT | os.O_APPEND), b"data")
        copier.communicate(b"go")
        sys.exit(copier.returncode)"#;
    let run = mounted(&python(&cluster, program));
    std::fs::write(cluster.scratch().join("script"), &run).unwrap();
    for (command, expected) in [(&*run, "data"), ("pactfs run -- bash script", "datadata")] {
        cluster.sh(command);
        assert_eq!(cluster.sh("pactfs cat /g"), expected);
    }
}

/// A read once went by path, and checked only afterwards that the path led to its file. A command's rename is as good as
/// the mount's own here, and cannot be locked out.
#[test]
fn an_open_file_is_read_whatever_has_taken_its_name() {
    let Some(cluster) = cluster(&[]) else { return };
    cluster.sh("printf mine | pactfs put - /p; printf other | pactfs put - /r");
    assert_eq!(cluster.sh(&mounted("exec 3< p; pactfs mv /p /t; pactfs mv /r /p; cat <&3")), "mine");
}

/// Its pages are written back late too if somebody is reading the process's entry in `/proc` as it exits.
#[test]
fn the_commit_waits_for_a_mapping_that_outlives_the_command() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    cluster.put("/f", b"old");
    let command = r#"
        line = socket.socket(fileno=0)
        socket.send_fds(line, [b"."], [os.open("f", os.O_RDWR)])
        line.recv(1)"#;
    let outsider = r#"
        ours, theirs = socket.socketpair()
        run = subprocess.Popen(["bash", "script"], stdin=theirs)
        [file] = socket.recv_fds(ours, 1, 1)[1]
        pages = mmap.mmap(file, 3)
        pages[:] = b"new"
        ours.send(b".")
        try:
            # A run that is right cannot end meanwhile, however long this is.
            run.wait(2)
        except subprocess.TimeoutExpired:
            pages[:] = b"end"
        pages.close()
        os.close(file)
        sys.exit(run.wait())"#;
    std::fs::write(cluster.scratch().join("script"), mounted(&python(&cluster, command))).unwrap();
    cluster.sh(&python(&cluster, outsider));
    assert_eq!(cluster.cat("/f"), b"end");
}

#[test]
fn commands_see_what_was_stored_through_a_mapping() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    // As above, the command starts first.
    let program = r#"
        copier = subprocess.Popen("read go; pactfs cp /f /g", shell=True, stdin=subprocess.PIPE)
        pages = mmap.mmap(os.open("f", os.O_RDWR), 3)
        pages[:] = b"new"
        copier.communicate(b"go")
        pages[:] = b"end"
        sys.exit(copier.returncode)"#;
    let run = mounted(&python(&cluster, program));
    std::fs::write(cluster.scratch().join("script"), &run).unwrap();
    for command in [&*run, "pactfs run -- bash script"] {
        cluster.put("/f", b"old");
        cluster.sh(command);
        assert_eq!(cluster.sh("pactfs cat /g /f"), "newend");
    }
}

#[test]
fn a_nested_run_sees_what_the_outer_has_written_and_is_not_undone_by_it() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    cluster.put("/f", b"-old-");
    let program = r#"
        script = "echo; read go; cd $PACTFS_MOUNT; cat f; printf LATER | dd of=f conv=notrunc status=none"
        inner = subprocess.Popen(["pactfs", "run", "--mount", "--", "sh", "-ec", script], stdin=-1, stdout=-1, text=True)
        inner.stdout.readline()
        file = os.open(os.environ["PACTFS_MOUNT"] + "/f", os.O_WRONLY)
        os.write(file, b"first")
        print(inner.communicate("\n")[0])"#;
    assert_eq!(
        cluster.sh(&format!("pactfs run --mount -- {}; pactfs cat /f", python(&cluster, program))),
        "first\nLATER"
    );
}

#[test]
fn a_run_does_not_take_another_transactions_mount_for_its_own() {
    let Some(cluster) = cluster(&[]) else { return };
    let inner = r#"PACTFS_TXN= pactfs run -- pactfs run --mount -- sh -c "echo inner > \$PACTFS_MOUNT/f""#;
    assert_eq!(cluster.sh(&format!("! pactfs run --mount -- sh -c '{inner}; false'; pactfs cat /f")), "inner\n");
}
