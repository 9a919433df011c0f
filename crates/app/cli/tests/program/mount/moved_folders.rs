//! Folders that somebody else has moved. Calls in them are stale, and files that are open in them go on working.

use super::{Mounted, cluster, python};

#[test]
fn every_kind_of_call_in_a_working_folder_that_has_moved_is_stale_until_that_is_entered_again() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::new(&cluster, "mount");
    let program = r#"
        top, mount = "/" + sys.argv[1], os.path.abspath(os.environ.get("PACTFS_MOUNT", "mount"))
        os.environ["PACTFS_CLUSTER"] = sys.argv[2]
        calls = [
            lambda: os.stat("f").st_size,
            lambda: open("f").read(),
            lambda: os.stat(".").st_size,
            lambda: os.listdir(os.open(".", os.O_RDONLY)),
            lambda: open("g", "x").close(),
            lambda: os.rename("g", "h"),
            lambda: os.chmod(".", 0o750),
            lambda: os.unlink("f"),
            lambda: os.listdir("."),
        ]
        os.chdir(f"{mount}{top}/0/work")
        for count, call in enumerate(calls):
            old, new = f"{top}/{count}", f"{top}/{count + 1}"
            move = f"mv {old} {new}" if count % 2 else f"mkdir {new}; pactfs mv {old}/work {new}/work"
            subprocess.run(["sh", "-ec", f"pactfs {move}; pactfs mkdir -p {old}/work"], check=True, cwd="/")
            assert attempt(call) == "ESTALE", count
            os.chdir(f"{mount}{new}/work")
            print(call(), end=" ")"#;
    for (top, prefix) in [("everyday", ""), ("txn", "pactfs run --mount --")] {
        cluster.put(&format!("/{top}/0/work/f"), b"ok");
        let said = cluster.sh(&format!("{prefix} {} {top} $(realpath $PACTFS_CLUSTER)", python(&cluster, program)));
        assert_eq!(said, "2 ok 0 ['f'] None None None None ['h'] ");
        assert_eq!(cluster.sh(&format!("stat -c %a mount/{top}/9/work; ls mount/{top}/9/work")), "750\nh\n");
    }
}

#[test]
fn a_folder_is_not_followed_to_where_its_user_may_not_go() {
    let Some(cluster) = cluster(&[]) else { return };
    cluster.add_user("ann", "lab");
    cluster.sh("echo x | pactfs put - /open/f; pactfs mkdir /closed; pactfs chmod 700 /closed");
    let _mounted = Mounted::with_flags(&cluster, "mount", &["--cluster", "ann.toml"]);
    let script = "exec 3< mount/open; pactfs mv /open /closed/open; cat /dev/fd/3/f";
    cluster.try_sh(script).failed(1, "Stale file handle");
}

#[test]
fn a_call_is_not_answered_from_what_an_earlier_one_saw_of_a_moved_folder() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::new(&cluster, "mount");
    let program = r#"
        top = "/" + sys.argv[1]
        outer = os.open(os.environ.get("PACTFS_MOUNT", "mount") + top + "/0", os.O_RDONLY)
        inner = os.open("in", os.O_RDONLY, dir_fd=outer)

        def change(script):
            # By another thread, since whatever this one asks of the mount may make it forget.
            thread = threading.Thread(target=subprocess.check_call, args=[["sh", "-ec", script, top]])
            thread.start()
            thread.join()

        change("pactfs mv $0/0 $0/1")
        print(attempt(lambda: os.stat("in/new", dir_fd=outer)))
        change("pactfs mv $0/1 $0/2; pactfs mv $0/2/in/old $0/2/in/new; echo other | pactfs put - $0/1/in/old")
        print(attempt(lambda: os.stat(sys.argv[2], dir_fd=inner)))"#;
    for (kind, prefix) in [("everyday", ""), ("txn", "pactfs run --mount --")] {
        for name in ["new", "old"] {
            cluster.put(&format!("/{kind}-{name}/0/in/old"), b"ok");
            let said = cluster.sh(&format!("{prefix} {} {kind}-{name} {name}", python(&cluster, program)));
            assert_eq!(said, "ESTALE\nESTALE\n", "{kind}, {name}");
        }
    }
}

#[test]
fn a_call_that_ends_with_no_request_leaves_no_old_folder_for_the_next() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = [Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there")];
    let program = r#"
        calls = {
            "path": lambda: os.open("in", os.O_PATH, dir_fd=outer),
            "readlink": lambda: os.readlink("in/link", dir_fd=outer),
            "taken": lambda: os.mkdir("in/old", dir_fd=outer),
            "no-folder": lambda: os.open("in/old", os.O_DIRECTORY, dir_fd=outer),
        }
        for way, call in calls.items():
            for name in "old", "new":
                os.makedirs(f"there/{(top := way + name)}/0/in")
                open(f"there/{top}/0/in/old", "x").close()
                os.symlink("old", f"there/{top}/0/in/link")
                outer, inner = (os.open(f"here/{top}/{path}", os.O_RDONLY) for path in ("0", "0/in"))
                os.rename(f"there/{top}/0", f"there/{top}/1")
                found = attempt(call)
                os.rename(f"there/{top}/1", f"there/{top}/2")
                os.rename(f"there/{top}/2/in/old", f"there/{top}/2/in/new")
                assert attempt(lambda: os.stat(name, dir_fd=inner)) == "ESTALE", (way, name)
                if way == "path" and found != "ESTALE":
                    assert attempt(lambda: os.stat(name, dir_fd=found)) == "ESTALE", name"#;
    cluster.sh(&python(&cluster, program));
}

/// Each file has a folder of its own, since to find one is to find all that is in it.
#[test]
fn open_files_follow_their_folder() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::new(&cluster, "mount");
    cluster.sh("for way in read write cut; do printf old | pactfs put - /$way/f; done");
    let program = r#"
        ways = {"read": os.O_RDONLY, "write": os.O_WRONLY | os.O_APPEND, "cut": os.O_WRONLY}
        reader, writer, cutter = (os.open(f"mount/{way}/f", flags) for way, flags in ways.items())
        for way in ways:
            subprocess.run(f"pactfs mv /{way} /{way}.2; printf other | pactfs put - /{way}/f", shell=True, check=True)
        subprocess.run("printf new | pactfs write --append /read.2/f", shell=True, check=True)
        os.write(writer, b"new")
        os.close(writer)
        os.ftruncate(cutter, 1)
        os.close(cutter)
        print(os.pread(reader, os.fstat(reader).st_size, 0))"#;
    assert_eq!(cluster.sh(&python(&cluster, program)), "b'oldnew'\n");
    assert_eq!(cluster.sh("pactfs cat /write.2/f /cut.2/f /write/f /cut/f"), "oldnewootherother");
}

#[test]
fn a_folder_that_the_transaction_has_removed_is_not_sought() {
    let Some(cluster) = cluster(&[]) else { return };
    cluster
        .sh("pactfs mkdir -p /work/sample; pactfs run --mount -- sh -ec 'cd $PACTFS_MOUNT/work/sample; echo x > result
        mkdir tmp; cd tmp; rmdir ../tmp; test -d .; cd $0; env -u PACTFS_TXN pactfs mkdir /unrelated' $PWD");
}

/// The other thread moves each file as soon as it has been made.
#[test]
fn an_exclusive_create_makes_one_file_and_succeeds_whatever_becomes_of_that() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::new(&cluster, "mount");
    let program = r#"
        import json
        batch = subprocess.Popen(["pactfs", "batch"], stdin=-1, stdout=-1, text=True)
        def take():
            for count in range(0, 10**9, 4):
                for each in range(count, count + 4):
                    print(json.dumps({"op": "rename", "from": "/token", "to": f"/taken/{each}"}), file=batch.stdin, flush=True)
                [batch.stdout.readline() for _ in range(4)]
                if made == 200:
                    return
        os.mkdir("mount/taken")
        made = 0
        (taker := threading.Thread(target=take, daemon=True)).start()
        while made < 200:
            try:
                os.close(os.open("mount/token", os.O_RDONLY | os.O_CREAT | os.O_EXCL))
                made += 1
            except FileExistsError:
                pass
        taker.join()
        batch.communicate()
        print(len(os.listdir("mount/taken")) + os.path.exists("mount/token"))"#;
    assert_eq!(cluster.sh(&python(&cluster, program)), "200\n");
}

#[test]
fn a_file_follows_its_folder_though_it_is_linked_or_mapped_or_that_keeps_moving() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = [Mounted::new(&cluster, "here"), Mounted::new(&cluster, "there")];
    cluster.sh("pactfs mkdir /backup; for way in linked mapped restless; do printf old | pactfs put - /$way/f; done");
    let program = r#"
        def linked():
            file = os.open("here/linked/f", os.O_WRONLY)
            os.link("there/linked/f", "there/backup/f")
            os.stat("here/backup/f")
            os.rename("there/linked", "there/linked.2")
            os.fstat(file)
            os.unlink("there/backup/f")
            os.write(file, b"new")
            os.close(file)
        def mapped():
            pages = mmap.mmap(os.open("here/mapped/f", os.O_RDWR), 3)
            os.rename("there/mapped", "there/mapped.2")
            pages[:] = b"new"
            pages.flush()
        def restless():
            file = os.open("here/restless/f", os.O_WRONLY | os.O_SYNC)
            def move():
                for old, new in [("", ".1")] + [(".1", ".2"), (".2", ".1")] * 20 + [(".1", ".2")]:
                    os.rename(f"there/restless{old}", f"there/restless{new}")
            (mover := threading.Thread(target=move)).start()
            while os.pwrite(file, b"new", 0) and mover.is_alive():
                pass
        globals()[sys.argv[1]]()"#;
    let command = python(&cluster, program);
    let said = cluster.sh(&format!(
        "for way in linked mapped restless; do {command} $way && pactfs cat /$way.2/f || echo $way; done"
    ));
    assert_eq!(said, "newnewnew");
}

#[test]
fn a_new_file_that_another_takes_at_once_reads_as_empty() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::new(&cluster, "mount");
    let program = r#"
        import json
        batch, is_done = subprocess.Popen(["pactfs", "batch"], stdin=-1, stdout=-1, text=True), False
        def take():
            while not is_done:
                for _ in range(4):
                    print(json.dumps({"op": "rename", "from": "/f", "to": f"/{os.urandom(8).hex()}"}), file=batch.stdin, flush=True)
                [batch.stdout.readline() for _ in range(4)]
        (taker := threading.Thread(target=take, daemon=True)).start()
        made = 0
        while made < 200:
            try:
                with open("mount/f", "x+b", 0) as file:
                    assert file.read(1) == b""
                made += 1
            except FileExistsError:
                pass
        is_done = True
        taker.join()"#;
    cluster.sh(&python(&cluster, program));
}

#[test]
fn a_writer_keeps_a_link_whose_folder_has_moved() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = Mounted::new(&cluster, "mount");
    let program = r#"
        os.mkdir("mount/results")
        file = os.open("mount/draft", os.O_WRONLY | os.O_CREAT)
        os.link("mount/draft", "mount/results/file")
        subprocess.run(["pactfs", "mv", "/results", "/moved"], check=True)
        os.unlink("mount/draft")
        os.write(file, b"new")
        os.close(file)"#;
    cluster.sh(&python(&cluster, program));
    assert_eq!(cluster.cat("/moved/file"), b"new");
}

#[test]
fn an_open_file_can_be_linked_after_its_folder_has_moved_or_another_link_has_gone() {
    let Some(cluster) = cluster(&[]) else { return };
    let _mounted = Mounted::new(&cluster, "mount");
    cluster.sh("mkdir mount/d; exec 3> mount/d/f 4> mount/g; echo f >&3; echo g >&4; ln mount/g mount/backup
        pactfs mv /d /e; pactfs rm /backup; ln -L /dev/fd/3 mount/one; ln -L /dev/fd/4 mount/two");
    assert_eq!(cluster.sh("pactfs cat /one /two"), "f\ng\n");
}

#[test]
fn no_call_fails_while_its_own_mount_moves_the_folders_above_it() {
    let program = r#"
        import concurrent.futures
        sh("mkdir -p here/top/middle/work here/aside")
        work, top, middle, aside = [os.open(f"here/{it}", os.O_RDONLY) for it in ("top/middle/work", "top", "top/middle", "aside")]
        def move(old_folder, old, new_folder, new):
            while not done.is_set():
                os.rename(old, new, src_dir_fd=old_folder, dst_dir_fd=new_folder)
                os.rename(new, old, src_dir_fd=new_folder, dst_dir_fd=old_folder)
        root, done, pool = os.open("here", os.O_RDONLY), threading.Event(), concurrent.futures.ThreadPoolExecutor(3)
        moves = [pool.submit(move, *it) for it in [(root, "top", root, "t"), (top, "middle", aside, "m"), (middle, "work", middle, "w")]]
        try:
            os.chdir(work)
            for _ in range(60):
                file = os.open("f", os.O_RDWR | os.O_CREAT)
                os.link("f", "g"), os.rename("g", "h"), os.unlink("h"), os.unlink("f")
                os.write(file, b"private"), os.close(file)
        finally:
            done.set()
        print(*[it.result() for it in moves], os.listdir("."))"#;
    let Some(said) = super::said_on_two_mounts(&[], program) else { return };
    assert_eq!(said, "None None None []\n");
}
