//! `import`, `export` and `cp --at`.

use pactfs_client::{Client, Options};
use pactfs_types::op::XattrChange;

use crate::exiting::preload;
use crate::support::{Cluster, random_bytes};

/// A tree with one of everything, and a function that lists all that a copy must keep.
const TREE: &str = r#"
    survey() { (cd $1; find . -printf '%p %y %m %u:%g %T@ %l' \( -type f -printf ' %n ' -exec cksum {} \; -o -printf '\n' \) | sort); }
    same() { diff <(survey $1) <(survey $2) >&2; }
    trap 'chmod -R u+rwx tree* back* 2> /dev/null || true' EXIT
    mkdir -p tree/{a/deep,closed,empty,many}; cp large tree/a; echo secret > tree/a/private; echo x > tree/closed/x; : > tree/nothing
    for n in $(seq 600); do echo $n > tree/many/$n; done
    ln tree/a/private tree/a/deep/hard; ln tree/a/private tree/closed/hard; ln -s a/private tree/soft; ln -s nowhere tree/dangling
    mkfifo tree/fifo; chmod 400 tree/a/private; touch -d 2001-02-03 tree/a/private tree/a; chmod 555 tree/closed tree
"#;

fn cluster() -> Cluster {
    let cluster = Cluster::new();
    std::fs::write(cluster.scratch().join("large"), random_bytes(9 << 20)).unwrap();
    cluster
}

#[test]
fn a_tree_comes_back_unchanged_and_only_differences_are_copied_again() {
    let cluster = cluster();
    cluster.add_user("ada", "lab");
    for (user, file) in [("admin", "cluster/client.toml"), ("ada", "ada.toml")] {
        let printed = cluster.sh(&format!(
            "mkdir {user}; cp large {user}; export PACTFS_CLUSTER=$PWD/{file}; cd {user}
            {TREE}
            if [ {user} = admin ] && ((EUID == 0)); then chown -h 4711:daemon tree/soft tree/many/7; chmod 6755 tree/many/7; fi
            pactfs import tree /{user}/data > /dev/null; pactfs export /{user}/data back > /dev/null; same tree back
            pactfs import tree /{user}/data; pactfs export /{user}/data back
            chmod u+w tree/a/private tree/closed; echo public > tree/a/private; echo y > tree/closed/y; chmod u-w tree/closed
            chmod 600 tree/many/1; rm tree/many/2; mkdir tree/many/2
            pactfs import tree /{user}/data; pactfs export /{user}/data back; same tree back; pactfs ls /{user}"
        ));
        let (nothing, little) =
            ("0 copied (0 B), 614 unchanged\n".repeat(2), "6 copied (9 B), 609 unchanged\n".repeat(2));
        assert_eq!(printed, format!("{nothing}{little}data\n"));
    }
}

#[test]
fn a_snapshot_gives_back_the_bytes_times_and_links_of_its_day() {
    cluster().sh(&format!(
        "{TREE}
        pactfs import tree /data; pactfs snapshot create monday
        echo 9 | pactfs write --offset 0 /data/many/1; pactfs rm /data/a/deep/hard /data/closed/hard; pactfs snapshot create tuesday
        pactfs export --at tuesday /data back-tuesday
        pactfs cp --at monday /data/many/1 /data/many/1; [ $(pactfs cat /data/many/1) = 1 ]
        pactfs rm -r /data; until pactfs df --json | grep -q '\"files\":0'; do sleep 0.1; done
        pactfs cp --at monday -r /data /data; pactfs snapshot delete monday; pactfs export /data back; same tree back
        pactfs rm -r /data; pactfs cp --at tuesday -r /data /data; pactfs snapshot delete tuesday
        until pactfs df --json | grep -q '\"pinned_bytes\":0'; do sleep 0.1; done
        pactfs export /data back-again/below; same back-tuesday back-again/below; pactfs fsck"
    ));
}

#[test]
fn a_snapshot_gives_nobody_a_file_that_has_since_been_closed() {
    let cluster = Cluster::new();
    cluster.add_user("ada", "lab");
    cluster.sh("echo a | pactfs put - /top/file; pactfs snapshot create before; pactfs chmod 600 /top/file");
    cluster.try_sh("pactfs --cluster ada.toml cp --at before /top/file /stolen").failed(1, "closed to ada");
    cluster.try_sh("pactfs --cluster ada.toml cp --at before -r /top /stolen").failed(1, "closed to ada");
    cluster.try_sh("pactfs stat /stolen").failed(1, "does not exist");
}

#[test]
fn an_import_that_stops_shows_nothing_and_resumes() {
    let cluster = cluster();
    cluster.add_user("ada", "lab");
    cluster.sh(&format!(
        "{TREE}
        as_ada() {{ pactfs --cluster ada.toml \"$@\"; }}
        pactfs quota set --user ada --files 400; if as_ada import tree /data 2> said || pactfs stat /data; then exit 1; fi
        grep 'its draft stays in /.pactfs-draft-' said
        rm tree/many/[0-9]; chmod u+w tree; rm -r tree/empty; echo file > tree/empty
        pactfs quota set --user ada --files 1000; as_ada import tree /data --json | grep -v '\"unchanged\":0'
        as_ada export /data back; same tree back; [ $(pactfs ls /) = data ]"
    ));
}

#[test]
fn a_link_in_the_destination_is_replaced_and_never_followed() {
    Cluster::new().sh("mkdir -p tree/folder back elsewhere; echo new | tee tree/file > tree/folder/file
        echo old > elsewhere/file; ln -s ../elsewhere back/folder; ln -s ../elsewhere/file back/file
        pactfs put -r elsewhere /elsewhere; pactfs put -r back /data
        pactfs import tree /data; pactfs export /data back; diff -r tree back
        [ $(cat elsewhere/file) = old ] && [ $(pactfs cat /elsewhere/file) = old ]");
}

#[test]
fn a_file_that_is_rewritten_during_an_export_is_copied_by_the_next() {
    let printed = Cluster::new().sh("echo old | pactfs put - /data/file
        pactfs run -- sh -ec 'pactfs ls /; echo new | PACTFS_TXN= pactfs write --offset 0 /data/file; pactfs export /data back' >&2
        cat back/file; pactfs export /data back >&2; cat back/file");
    assert_eq!(printed, "old\nnew\n");
}

#[test]
fn exports_of_two_moments_differ() {
    let printed = Cluster::new().sh(r#"echo 1 | pactfs put - /data/file
        export WRITE='env PACTFS_TXN= pactfs write --offset 0 /data/file'
        pactfs run -- sh -ec 'pactfs ls /; echo 2 | $WRITE; FIRST=$PACTFS_TXN PACTFS_TXN= pactfs run -- sh -ec "
            pactfs ls /; echo 3 | \$WRITE; PACTFS_TXN=\$FIRST pactfs export /data back; pactfs export /data back"' >&2
        cat back/file"#);
    assert_eq!(printed, "2\n");
}

/// Hard links are made last, so the owner of a folder has long to change what their first name leads to.
#[test]
fn an_import_makes_no_hard_link_through_a_link_that_is_planted_meanwhile() {
    let cluster = Cluster::new();
    cluster.sh("echo secret | pactfs put - /closed/a; pactfs chmod 700 /closed
        mkdir -p tree/{first,slow}; echo bytes > tree/slow/file; : > tree/first/a
        pactfs import tree/first /data/first; ln tree/first/a tree/first/b; : > tree/first/c");
    // Folders and links need no datanode, so the import stops at the one file that has bytes.
    let datanodes = cluster.ps().into_iter().map(|node| node.name).filter(|name| name.starts_with("dn"));
    let datanodes = Vec::from_iter(datanodes);
    datanodes.iter().for_each(|name| cluster.pause(name).unwrap());
    let import = std::thread::scope(|scope| {
        let import = scope.spawn(|| cluster.try_sh("pactfs import tree /data"));
        cluster.sh("until pactfs ls -R / | grep -c 'draft.*/.pactfs-draft' | grep -x '[2-9]'; do sleep 0.02; done; pactfs rm /data/first/a; pactfs ln -s /closed/a /data/first/a");
        datanodes.iter().for_each(|name| cluster.resume(name).unwrap());
        import.join().unwrap()
    });
    cluster.try_sh("pactfs cat /data/first/b").failed(1, "does not exist");
    import.failed(1, "has been replaced");
}

#[test]
fn a_tree_whose_sizes_add_up_to_more_than_a_number_holds_comes_back() {
    Cluster::new()
        .sh("for n in 1 2 3; do pactfs put /dev/null /a/$n; pactfs truncate --size $((2 ** 63 - 1)) /a/$n; done
        pactfs snapshot create then; pactfs cp --at then -r /a /b; pactfs stat /b/3");
}

/// The tree is deep, so it takes many requests, one after another.
#[test]
fn a_tree_is_never_made_of_two_snapshots_that_had_one_name() {
    let printed = Cluster::new().sh("for day in old new; do
            path=$day; for n in $(seq 60); do path=$path/d; mkdir -p $path; echo $day > $path/file; done; pactfs import $day /$day >&2
        done
        pactfs mv /old /data; pactfs snapshot create latest >&2; pactfs rm -r /data; pactfs mv /new /data
        pactfs cp --at latest -r /data /copy & copying=$!
        until pactfs stat /copy || pactfs ls -R / | grep 'draft.*/file'; do :; done &> /dev/null; kill -STOP $copying || true
        pactfs snapshot delete latest >&2; pactfs snapshot create latest >&2; kill -CONT $copying || true
        wait $copying || pactfs cp --at latest -r /data /copy
        pactfs export /copy back >&2; find back -type f | xargs cat | uniq");
    assert!(printed == "old\n" || printed == "new\n", "{printed}");
}

/// All files of one commit have one time, and any time can be set.
#[test]
fn files_of_equal_size_and_time_are_told_apart_by_their_bytes_unless_times_are_trusted() {
    let cluster = cluster();
    let printed =
        cluster.sh("mkdir tree; echo tumour > tree/a; echo normal > tree/b; echo same > tree/same; cp large tree
        cp large tree/large-same; touch -d 2001-02-03 tree/*; pactfs import tree /data >&2; pactfs export /data back >&2
        mv tree/a t; mv tree/b tree/a; mv t tree/b; printf changed | dd of=tree/large bs=1 seek=9000000 conv=notrunc
        touch -d 2001-02-03 tree/*
        count() { \"$@\" | sed 's/ (.*)//'; }
        count pactfs import --trust-times tree /data; count pactfs import tree /data
        count pactfs export --trust-times /data back; count pactfs export /data back; diff -r tree back");
    assert_eq!(printed, "0 copied, 5 unchanged\n3 copied, 2 unchanged\n".repeat(2));
}

#[test]
fn a_draft_that_another_snapshot_has_left_gives_none_of_its_bytes() {
    let cluster = Cluster::new();
    cluster.add_user("ada", "lab");
    let printed = cluster.sh("mkdir -p tree/below; : > tree/below/many
        for day in monday sunday; do
            echo $day > tree/file; touch -d 2001-02-03 tree/file; pactfs import tree /data >&2; pactfs snapshot create $day
        done
        pactfs quota set --user ada --files 4 >&2; if pactfs --cluster ada.toml cp --at monday -r /data /copy; then exit 1; fi
        pactfs cat /$(pactfs ls -R / | grep 'draft.*/file')
        pactfs quota set --user ada --files 100 >&2; pactfs --cluster ada.toml cp --at sunday -r /data /copy; pactfs cat /copy/file");
    assert_eq!(printed, "monday\nsunday\n");
}

#[test]
fn a_link_in_a_snapshot_is_followed_as_cp_follows_one_and_never_replaces_its_file() {
    let cluster = Cluster::new();
    cluster.sh("echo old | pactfs put - /file; pactfs ln -s file /link; pactfs snapshot create monday
        echo new | pactfs write --offset 0 /file
        pactfs cp --at monday /link /bytes; pactfs cp --at monday -r /link /other-link");
    assert_eq!(cluster.sh("pactfs cat /bytes /other-link"), "old\nnew\n");
    for since in ["true", "echo new | pactfs put - /next; pactfs mv /next /file"] {
        cluster.sh(since);
        cluster.try_sh("pactfs cp --at monday -r /link /file").failed(1, "a link from a snapshot replaces nothing");
    }
    assert_eq!(cluster.sh("pactfs cat /file; pactfs cp --at monday /link /file; pactfs cat /file"), "new\nold\n");
}

#[test]
fn a_tree_from_a_snapshot_keeps_numbers_of_copies_that_cp_would_raise() {
    let cluster = Cluster::new();
    cluster.sh("pactfs mkdir -p /data/{more,fewer}; pactfs set-copies 4 /data; pactfs set-copies 5 /data/more
        pactfs set-copies 2 /data/fewer; pactfs snapshot create monday
        pactfs cp -r /data /copied; pactfs cp --at monday -r /data /revived");
    for (top, fewer) in [("copied", 3), ("revived", 2)] {
        let copies =
            ["", "/more", "/fewer"].map(|below| cluster.json(&format!("stat /{top}{below}"))["copies"].clone());
        assert_eq!(copies, [4, 5, fewer], "{top}");
    }
}

#[test]
fn an_import_whose_every_batch_is_refused_exits_1() {
    let cluster = Cluster::new();
    cluster.add_user("ada", "lab");
    cluster.sh("mkdir tree; touch tree/{1..600}; pactfs mkdir /closed");
    cluster.try_sh("pactfs --cluster ada.toml import tree /closed").failed(1, "ada");
    assert_eq!(cluster.sh("pactfs ls /closed"), "");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_draft_that_another_snapshot_has_left_gives_none_of_its_extended_attributes() {
    for command in ["cp --at monday -r /data", "import tree"] {
        let cluster = Cluster::new();
        let client = Client::connect(&cluster.client_config().unwrap(), Options::default()).unwrap();
        cluster.add_user("ada", "lab");
        cluster.sh("mkdir -p tree/below; : > tree/below/many; : > tree/empty; pactfs import tree /data; pactfs snapshot create monday");
        let draft = cluster.sh("pactfs quota set --user ada --files 4 >&2
            if pactfs --cluster ada.toml cp --at monday -r /data /copy; then exit 1; fi
            pactfs quota set --user ada --files 100 >&2; dirname /$(pactfs ls -R / | grep 'draft.*/empty')");
        let names_in = |top: &str| ["", "/below", "/empty"].map(|name| format!("{top}{name}").parse().unwrap());
        for path in names_in(draft.trim()) {
            client.change_xattr(&path, "user.qc", XattrChange::Set("passed".into())).await.unwrap();
        }
        cluster.sh(&format!("pactfs --cluster ada.toml {command} /copy"));
        for path in names_in("/copy") {
            assert!(client.xattrs(&path).await.unwrap().is_empty(), "{command}: {path}");
        }
    }
}

#[test]
fn an_import_that_fails_exits_1_only_if_it_has_changed_nothing() {
    let cluster = cluster();
    cluster.add_user("ada", "lab");
    let import = "pactfs --cluster ada.toml import tree /data";
    cluster.sh(&format!("mkdir tree; echo old > tree/notes; {import}; pactfs quota set --user ada --bytes 1MiB"));
    cluster.try_sh(&format!("mv large tree; {import}")).failed(1, "ada");
    let drafted =
        cluster.try_sh(&format!("mkdir tree/below; mv tree/large tree/below; echo newer > tree/new; {import}"));
    drafted.failed(1, "for the next run");
    cluster.try_sh("pactfs cat /data/new").failed(1, "does not exist");
    let partial = cluster.try_sh(&format!("chmod 600 tree/notes; {import}"));
    assert!(!partial.stderr.contains("Nothing was changed"), "{}", partial.stderr);
    partial.failed(3, "may have copied or replaced some files");
    assert_eq!(cluster.json("stat /data/notes")["mode"], 0o600);
}

#[test]
fn names_that_are_no_longer_one_file_are_parted_in_the_copy() {
    let printed = Cluster::new().sh("mkdir tree; echo same > tree/a; ln tree/a tree/b
        pactfs import tree /data >&2; pactfs export /data back >&2; rm tree/b; cp -p tree/a tree/b
        pactfs import tree /data >&2; pactfs export /data back >&2
        echo more | pactfs write --offset 0 /data/a; echo more > back/a; pactfs cat /data/b; cat back/b");
    assert_eq!(printed, "same\nsame\n");
}

#[test]
fn a_file_that_an_import_brings_up_to_date_keeps_its_number_of_copies() {
    let cluster = Cluster::new();
    cluster.sh("mkdir tree; echo old | tee tree/precious > tree/plain; pactfs import tree /data
        pactfs set-copies 4 /data/precious; echo newer | tee tree/precious > tree/plain; pactfs import tree /data");
    assert_eq!(cluster.cat("/data/precious"), b"newer\n");
    assert_eq!(["precious", "plain"].map(|name| cluster.json(&format!("stat /data/{name}"))["copies"].clone()), [4, 3]);
}

#[test]
fn a_folder_of_several_windows_of_names_is_copied_and_mended_in_all_of_them() {
    let printed = cluster().sh(&format!(
        "{TREE}
        (cd tree/many; seq 10001 19000 | xargs touch; mkdir -m 500 0); chmod 555 tree/many
        pactfs import tree /data > /dev/null; pactfs export /data back > /dev/null; same tree back
        pactfs snapshot create monday; pactfs cp -r --at monday /data /again > /dev/null
        pactfs export /again back-again > /dev/null; same tree back-again
        chmod u+w tree/many; echo new | tee tree/many/{{15000,18999,last}} > /dev/null; chmod u-w tree/many
        pactfs import tree /data; pactfs export /data back; same tree back"
    ));
    assert_eq!(printed, "3 copied (12 B), 9613 unchanged\n".repeat(2));
}

/// Words that make a command wait for `script` to run, once, just after the first `call` that moves many bytes of a file.
fn midway(cluster: &Cluster, call: &str, script: &str) -> &'static str {
    std::fs::write(cluster.scratch().join("midway.sh"), script).unwrap();
    let source = r#"
        #include <stdlib.h>
        #include <sys/stat.h>
        #include <sys/syscall.h>
        long syscall(long, ...);
        long CALL(int file, void *bytes, unsigned long count) {
            static int calls;
            struct stat about;
            long moved = syscall(SYS_CALL, file, bytes, count);
            if (moved > 30000 && !fstat(file, &about) && S_ISREG(about.st_mode) && !__sync_fetch_and_add(&calls, 1))
                system("LD_PRELOAD= bash -e midway.sh >&2");
            return moved;
        }"#;
    preload(cluster, &source.replace("CALL", call))
}

#[test]
fn exports_whose_destinations_overlap_take_turns() {
    let cluster = cluster();
    for (first, second) in [("", ""), ("", "/sub"), ("/sub", "")] {
        let newer = format!(
            "echo newer | pactfs put - /tree/sub/reads
            (pactfs export /tree{second} copy{second} && echo done || echo failed) &> said &
            until [ -s said ]; do sleep 0.02; done"
        );
        let beside = midway(&cluster, "write", &newer);
        let printed = cluster.sh(&format!(
            "rm -f said; pactfs put large /tree/sub/reads; {beside} pactfs export /tree{first} copy{first} >&2
            until grep -Ex 'done|failed' said; do sleep 0.02; done; head -c 6 copy/sub/reads | cat -v; ls -A copy/sub"
        ));
        assert_eq!(printed, "done\nnewer\nreads\n");
    }
    let beside = midway(&cluster, "write", "timeout 60 pactfs export /tree sibling");
    cluster.sh(&format!(
        "pactfs put large /tree/sub/reads; {beside} timeout 90 flock copy pactfs export /tree copy; diff -r copy sibling"
    ));
}

#[test]
fn an_export_names_no_file_that_the_disk_has_not_taken() {
    let cluster = cluster();
    let failing = preload(
        &cluster,
        "#include <errno.h>
        int fdatasync(int file) { errno = EIO; return -1; }
        int syncfs(int file) { errno = EIO; return -1; }",
    );
    cluster.sh("echo small > small; echo old | pactfs put - /tree/reads; pactfs export /tree copy; mkdir fresh");
    for file in ["small", "large"] {
        cluster.sh(&format!("pactfs put {file} /tree/reads"));
        for copy in ["copy", "fresh"] {
            cluster.try_sh(&format!("{failing} pactfs export /tree {copy}")).failed(1, "Input/output error");
        }
        assert_eq!(cluster.sh("find copy fresh -type f; cat copy/reads"), "copy/reads\nold\n");
    }
}

#[test]
fn an_export_removes_what_a_killed_one_has_left_whatever_was_renamed_since() {
    let cluster = cluster();
    for (top, renamed) in [("file", "a/b/reads"), ("folder", "a")] {
        let printed = cluster.sh(&format!(
            "pactfs put large /{top}/a/b/reads; mkdir -p {top}/a/b; echo mine > {top}/a/b/.pactfs-draft-notes
            (ulimit -c 0 -f 100; pactfs export /{top} {top}) || find {top} -name '.pactfs*' | wc -l
            pactfs mv /{top}/{renamed} /{top}/new; pactfs export /{top} {top} >&2; find {top} -name '.pactfs*'"
        ));
        assert_eq!(printed, format!("3\n{top}/a/b/.pactfs-draft-notes\n"));
    }
}

#[test]
fn an_import_into_anothers_folder_stamps_all_that_it_may() {
    let cluster = Cluster::new();
    cluster.add_user("bob", "lab");
    let import = "pactfs --cluster bob.toml import old /lab";
    let modes = "pactfs export /lab back >&2; cd back; stat -c '%n %a' . *";
    cluster.sh("mkdir -m 755 old; echo x > old/notes; chmod 664 old/notes; pactfs import old /lab; chmod 644 old/notes
        pactfs chown ada:lab /lab; pactfs chmod 2775 /lab; mkdir -m 755 old/run7");
    assert_eq!(cluster.sh(&format!("{import} >&2; {modes}")), ". 2775\nnotes 644\nrun7 755\n");
    cluster.sh("pactfs chown ada:lab /lab/run7; chmod 700 old/run7; mkdir -m 750 old/run8");
    cluster.try_sh(import).failed(3, "attributes of /lab/run7");
    assert_eq!(cluster.sh(modes), ". 2775\nnotes 644\nrun7 755\nrun8 750\n");
}

#[test]
fn missing_folders_above_a_tree_from_a_snapshot_are_made_as_they_were() {
    let cluster = Cluster::new();
    cluster.add_user("ada", "lab");
    cluster.sh("echo secret | pactfs --cluster ada.toml put - /home/ada/thesis/text; pactfs chmod 750 /home/ada
        pactfs snapshot create monday");
    for file in ["cluster/client.toml", "ada.toml"] {
        for to in ["thesis", "thesis/", "new/thesis"] {
            cluster.sh(&format!(
                "pactfs rm -r /home; pactfs --cluster {file} cp --at monday -r /home/ada/thesis /home/ada/{to}"
            ));
            let home = cluster.json("stat /home/ada");
            assert_eq!([&home["owner"], &home["group"]], ["ada", "lab"]);
            assert_eq!(home["mode"], cluster.json("stat --at monday /home/ada")["mode"]);
        }
    }
}

#[test]
fn an_import_finds_its_draft_however_the_destination_is_spelt() {
    let cluster = Cluster::new();
    cluster.sh("mkdir -p tree/sub; touch tree/sub/$'\\xff'; pactfs mkdir /real; pactfs ln -s real /link");
    for path in ["/real/x/", "/real/x/.", "/link/x"] {
        cluster.try_sh(&format!("pactfs import tree {path}")).failed(1, "its draft stays");
    }
    assert_eq!(cluster.sh("rm tree/sub/*; pactfs import tree /real/x >&2; pactfs ls /real"), "x\n");
}

#[test]
fn owners_are_not_guessed_when_the_user_database_fails() {
    let cluster = Cluster::new();
    cluster.sh("mkdir tree back; touch tree/file; pactfs import tree /tree");
    for (by_id, by_name) in [("getpwuid_r", "getpwnam_r"), ("getgrgid_r", "getgrnam_r")] {
        let fail = |call| format!("int {call}() {{ return errno = EIO; }}");
        let failing = preload(&cluster, &format!("#include <errno.h>\n{}{}", fail(by_id), fail(by_name)));
        cluster.try_sh(&format!("{failing} pactfs import tree /tree")).failed(1, "database failed");
        let export = cluster.try_sh(&format!("{failing} pactfs export /tree back"));
        // Only root keeps owners.
        match rustix::process::geteuid().is_root() {
            true => export.failed(1, "database failed"),
            false => drop(export.succeeded()),
        }
    }
}

#[test]
fn an_import_stops_at_a_file_that_is_changed_through_a_mapping() {
    let cluster = cluster();
    let beside = midway(&cluster, "read", "echo > go; cat done");
    let writer = r#"import mmap; file = open("tree/large", "r+b"); pages = mmap.mmap(file.fileno(), 0)
pages[0] = pages[-1] = 1; open("done", "w").close(); open("go").read()
pages[0] = pages[-1] = 2; open("done", "w").close()"#;
    let start = format!("mkdir tree; mv large tree; mkfifo go done; timeout 120 python3 -c '{writer}' & cat done");
    cluster.try_sh(&format!("{start}; {beside} pactfs import tree /tree")).failed(1, "large changed while");
}

/// So it is when a new file has the inode number of one that was removed.
#[test]
fn an_import_links_no_name_to_a_copy_of_other_bytes() {
    let cluster = cluster();
    cluster.sh("mkdir -p tree/later; head -c 40000 large > tree/first; ln tree/first tree/later/second
        head -c 10 large > tree/early; ln tree/early tree/later/late");
    let beside = midway(&cluster, "read", "rm tree/early; echo another > tree/later/late; ln tree/later/late spare");
    cluster.try_sh(&format!("{beside} pactfs import tree /tree")).failed(1, "early changed while");
    assert_eq!(cluster.sh("pactfs import tree /tree > /dev/full; pactfs cat /tree/later/late"), "another\n");
}

#[test]
fn folders_from_a_snapshot_keep_their_coding_and_extended_attributes() {
    if !crate::support::can_mount() {
        return;
    }
    let cluster = Cluster::new();
    let on_each = |call: &str| {
        let folders = r#"[os.environ["PACTFS_MOUNT"] + path for path in ("/tree", "/tree/sub")]"#;
        cluster.sh(&format!("pactfs run --mount -- python3 -c 'import os; print(*(os.{call} for it in {folders}))'"))
    };
    cluster.sh("pactfs mkdir -p /tree/sub; pactfs set-coding 8+4 /tree; pactfs set-coding 8+4 /tree/sub");
    on_each(r#"setxattr(it, "user.study", b"7")"#);
    cluster.sh("pactfs snapshot create then");
    for back in ["/tree", "/tree/sub"] {
        cluster.sh(&format!("pactfs rm -r /tree; pactfs cp --at then -r {back} {back}"));
        assert_eq!([&cluster.json("stat /tree")["coding"], &cluster.json("stat /tree/sub")["coding"]], ["8+4"; 2]);
        assert_eq!(on_each(r#"getxattr(it, "user.study")"#), "b'7' b'7'\n");
    }
}

#[test]
fn an_export_waits_for_its_turn_no_longer_than_its_timeout() {
    let cluster = Cluster::new();
    let above = std::fs::File::open(cluster.scratch()).unwrap();
    // To an export this looks like the marks of another.
    rustix::fs::fcntl_lock(&above, rustix::fs::FlockOperation::LockShared).unwrap();
    cluster
        .try_sh("mkdir copy; timeout 100 pactfs export / copy --timeout 10s")
        .failed(1, "another export still writes");
}

#[test]
fn hard_links_to_fifos_and_symbolic_links_are_kept_and_parted_as_in_the_original() {
    let printed = Cluster::new().sh(
        "mkdir tree; mkfifo tree/fifo; ln -s nowhere tree/link; ln -P tree/fifo tree/fifo.2; ln -P tree/link tree/link.2
        links() { pactfs export $1 $2 >&2; echo $(stat -c %h $2/*); }
        pactfs import tree /tree >&2; links /tree back; pactfs import tree /tree; pactfs export /tree back
        pactfs snapshot create old >&2; pactfs cp --at old -r /tree /revived >&2; links /revived revived
        for name in fifo link; do rm tree/$name.2; cp -a tree/$name tree/$name.2; done
        pactfs import tree /tree >&2; links /tree back",
    );
    assert_eq!(printed, format!("2 2 2 2\n{}2 2 2 2\n1 1 1 1\n", "0 copied (0 B), 4 unchanged\n".repeat(2)));
}

#[test]
fn an_export_undoes_none_that_another_machine_has_finished_meanwhile() {
    if !crate::support::can_mount() {
        return;
    }
    let cluster = cluster();
    for (older, newer) in [("", ""), ("", "/a"), ("/a", "")] {
        // The older is held up in comparing a file, when it has no draft yet that the newer would remove.
        let script = format!("echo newer | pactfs put - /tree/a/b/f; pactfs export /tree{newer} two/copy{newer}");
        let beside = midway(&cluster, "read", &script);
        // Two mounts stand for the two machines, since neither sees the other's locks on folders.
        let printed = cluster.sh(&format!(
            "mkdir -p one two; pactfs mount one >&2 & pactfs mount two >&2 & trap 'kill $(jobs -p); wait' EXIT
            until mountpoint -q one && mountpoint -q two; do sleep 0.05; done
            pactfs put large /tree/a/same; echo first | pactfs put - /tree/a/b/f; pactfs export /tree one/copy >&2
            echo older | pactfs put - /tree/a/b/f
            {beside} pactfs export /tree{older} one/copy{older} &> said || grep -o 'has taken over' said
            cat one/copy/a/b/f; find one/copy -name '.pactfs*'"
        ));
        assert_eq!(printed, "has taken over\nnewer\n");
    }
}

/// Words that run a command as a user whom local modes bind.
fn unprivileged() -> &'static str {
    match rustix::process::geteuid().is_root() {
        true => "setpriv --bounding-set=-dac_override,-dac_read_search,-fowner",
        false => "",
    }
}

#[test]
fn an_export_that_may_not_write_in_its_top_is_fenced_too() {
    if !crate::support::can_mount() {
        return;
    }
    let cluster = cluster();
    cluster.add_user("ada", "lab");
    for newer in ["", "/a", "/a/b"] {
        let script = format!("echo newer | pactfs put - /tree/a/b/f; pactfs export /tree{newer} two/copy{newer}");
        // It is held up with its snapshot taken, and no draft yet that the newer would remove.
        let beside = midway(&cluster, "read", &script);
        let printed = cluster.sh(&format!(
            "pactfs mkdir -p /copy; pactfs chown ada /copy; admin=$PACTFS_CLUSTER; export PACTFS_CLUSTER=$PWD/ada.toml
            mkdir -p one two; pactfs mount one >&2 & pactfs mount two >&2 & trap 'kill $(jobs -p); wait' EXIT
            until mountpoint -q one && mountpoint -q two; do sleep 0.05; done
            pactfs put large /tree/a/same; echo first | pactfs put - /tree/a/b/f; pactfs export /tree one/copy >&2
            echo older | pactfs put - /tree/a/b/f; pactfs --cluster $admin chown admin /copy
            {beside} pactfs export /tree one/copy &> said || grep -q 'has taken over' said
            cat one/copy/a/b/f; echo last | pactfs put - /tree/a/b/f; pactfs export /tree one/copy >&2
            cat one/copy/a/b/f; find one/copy -name '.pactfs*'"
        ));
        assert_eq!(printed, "newer\nlast\n");
    }
}

#[test]
fn an_export_stops_one_above_it_whose_top_is_read_only_and_fails_if_it_cannot() {
    let (cluster, plain, token) = (Cluster::new(), unprivileged(), "copy/.pactfs-draft-0000000000000000");
    let export = format!("{plain} pactfs export /tree copy/a");
    let left = cluster.sh(&format!(
        "echo x | pactfs put - /tree/f; mkdir -p copy/a; touch {token}; chmod 555 copy; {export} >&2
        ls -A copy; stat -c %a copy; chmod 755 copy"
    ));
    assert_eq!(left, "a\n555\n");
    if rustix::process::geteuid().is_root() {
        cluster.try_sh(&format!("touch {token}; chown daemon copy; {export}")).failed(1, "could undo this one");
        cluster.sh(&format!("chown daemon {token}; {export}"));
    }
}

#[test]
fn an_export_may_close_its_top_to_itself() {
    let (cluster, plain) = (Cluster::new(), unprivileged());
    for mode in ["111", "311", "600", "0"] {
        let left = cluster.sh(&format!(
            "echo x | pactfs put - /tree/f; pactfs chmod {mode} /tree; {plain} pactfs export /tree copy{mode} >&2
            stat -c %a copy{mode}; chmod 700 copy{mode}; ls -A copy{mode}"
        ));
        assert_eq!(left, format!("{mode}\nf\n"));
    }
}

#[test]
fn another_users_export_that_was_killed_on_this_machine_stops_none() {
    if !rustix::process::geteuid().is_root() {
        return crate::support::skip("giving a folder away needs root");
    }
    let cluster = cluster();
    // The right to read everything stands in for a client file and a program of that account's own.
    let plain = "setpriv --reuid=daemon --inh-caps=+dac_read_search --ambient-caps=+dac_read_search";
    let killed = midway(&cluster, "write", "kill -9 $(cat pid)");
    let printed = cluster.sh(&format!(
        "pactfs put large /tree/a/f; if (echo $BASHPID > pid; {killed} exec pactfs export /tree copy); then exit 1; fi
        stat -c %a copy/.pactfs*; chown daemon copy/a; chmod 755 copy
        echo below | pactfs put - /tree/a/f; {plain} pactfs export /tree/a copy/a >&2; cat copy/a/f
        echo all | pactfs put - /tree/a/f; {plain} pactfs export /tree copy >&2; cat copy/a/f; ls -A copy/a"
    ));
    assert_eq!(printed, "644\nbelow\nall\nf\n");
}

fn storage_of(cluster: &Cluster, paths: &[&str]) -> String {
    let one = |path| {
        let stat = cluster.json(&format!("stat {path}"));
        format!("{}/{}", stat["copies"], stat["coding"].as_str().unwrap_or("none"))
    };
    Vec::from_iter(paths.iter().map(one)).join(" ")
}

#[test]
fn what_comes_back_under_its_old_name_has_its_old_copies_and_coding() {
    let (cluster, paths) = (Cluster::new(), ["/archive", "/archive/hot", "/archive/hot/f"]);
    cluster.put("/archive/hot/f", &random_bytes(100_000));
    cluster.sh("pactfs set-coding 8+4 /archive; pactfs set-copies 4 /archive
        pactfs set-copies 2 /archive/hot; pactfs set-copies 2 /archive/hot/f; pactfs snapshot create monday");
    for (removed, back) in [("/archive/hot", "/archive/hot"), ("/archive", "/archive/hot"), ("/archive", "/archive")] {
        cluster.sh(&format!("pactfs rm -r {removed}; pactfs cp --at monday -r {back} {back}/"));
        assert_eq!(storage_of(&cluster, &paths), "4/8+4 2/none 2/none");
    }
    cluster.sh("pactfs set-coding 8+4 /archive/hot; pactfs set-copies 3 /archive/hot; pactfs snapshot create tuesday");
    let file_back = "pactfs cp --at tuesday /archive/hot/f /archive/hot/f";
    for (since, expected) in [
        ("true", "2/none"),
        ("pactfs rm /archive/hot/f", "2/none"),
        ("pactfs set-copies 3 /archive/hot/f", "3/none"),
        ("pactfs rm /archive/hot/f; pactfs set-copies 4 /archive/hot", "4/none"),
    ] {
        cluster.sh(&format!("{since}; {file_back}"));
        assert_eq!(storage_of(&cluster, &paths[2..]), expected, "{since}");
    }
    cluster.sh("pactfs cp --at monday -r /archive/hot /archive/other; pactfs mkdir /safe; pactfs set-copies 5 /safe
        pactfs cp --at monday -r /archive/hot /safe/hot; pactfs cp --at monday /archive/hot/f /archive/alone");
    let elsewhere = ["/archive/other", "/archive/other/f", "/safe/hot", "/safe/hot/f", "/archive/alone"];
    assert_eq!(storage_of(&cluster, &elsewhere), "2/none 2/none 5/none 5/none 4/8+4");
    cluster.sh("pactfs rm -r /archive; pactfs set-copies 5 /
        pactfs cp --at monday -r /archive/hot /archive/hot");
    assert_eq!(storage_of(&cluster, &paths), "5/8+4 5/none 5/none");
}

#[test]
fn what_comes_back_into_another_folder_gets_what_that_folder_was_given() {
    let cluster = Cluster::new();
    cluster.sh("pactfs mkdir -p /{old,safe,plain}
        for it in /old /safe; do pactfs set-copies 4 $it; pactfs set-coding 8+4 $it; done
        pactfs mkdir /old/tree; pactfs set-copies 2 /old/tree; pactfs set-coding none /old/tree
        echo x | pactfs put - /old/tree/f; echo x | pactfs put --copies 2 - /old/f; pactfs snapshot create monday
        pactfs mv /old /renamed; pactfs cp --at monday /old/f /safe/f
        for it in safe plain renamed; do pactfs cp --at monday -r /old/tree /$it/back; done");
    assert_eq!(storage_of(&cluster, &["/safe/back", "/safe/back/f", "/safe/f"]), "4/8+4 4/8+4 4/8+4");
    assert_eq!(storage_of(&cluster, &["/plain/back/f", "/renamed/back/f"]), "2/none 2/none");
}

#[test]
fn an_import_takes_nothing_from_the_draft_of_a_copy_from_a_snapshot() {
    let cluster = Cluster::new();
    cluster.add_user("ada", "lab");
    let printed = cluster.sh("mkdir -p tree/below/deep; : > tree/below/deep/last; : > tree/empty; touch tree/below/{1..300}
        pactfs import tree /data >&2; pactfs set-coding 8+4 -r /data >&2; pactfs snapshot create monday >&2
        pactfs quota set --user ada --files 305 >&2; if pactfs --cluster ada.toml cp --at monday -r /data /copy; then exit 1; fi
        draft=$(dirname /$(pactfs ls -R / | grep 'draft.*/empty')); pactfs chmod 500 $draft/below; pactfs chmod 500 $draft
        pactfs quota set --user ada --files 306 >&2; pactfs --cluster ada.toml import tree /copy >&2; pactfs ls /");
    assert_eq!(printed, "copy\ndata\n");
    assert_eq!(storage_of(&cluster, &["/copy", "/copy/below", "/copy/empty"]), "3/none 3/none 3/none");
}

#[test]
fn a_second_pass_does_not_wait_out_an_outage_for_each_file() {
    let cluster = Cluster::new();
    // Sixteen are compared at once, so waiting for each would take 125 timeouts.
    cluster.sh(r#"head -c 10 /dev/urandom | pactfs put - /tree/0; pactfs truncate --size 5MiB /tree/0
        (echo '{"op":"begin","txn":"a"}'; printf '{"op":"clone","txn":"a","from":"/tree/0","to":"/tree/%s"}\n' {1..2000}
            echo '{"op":"commit","txn":"a"}') | pactfs batch; pactfs stat /tree/2000
        pactfs get /tree/0 first; mkdir tree; cd tree; truncate --size 5MiB {0..2000}; touch -r ../first *"#);
    let datanodes = cluster.ps().into_iter().map(|node| node.name).filter(|name| name.starts_with("dn"));
    datanodes.for_each(|name| cluster.kill(&name).unwrap());
    for command in ["export /tree tree", "import tree /tree"] {
        cluster.try_sh(&format!("timeout 100 pactfs --timeout 2s {command}")).failed(1, "can be reached");
    }
}

#[test]
fn an_export_that_fails_exits_1_only_if_it_has_changed_no_name() {
    let cluster = Cluster::new();
    cluster.sh("echo x | pactfs put - /tree/below/clash/f; pactfs export /tree copy; pactfs rm -r /tree/below/clash
        echo x | pactfs put - /tree/below/clash");
    cluster.try_sh("pactfs export /tree copy").failed(1, "is a folder in the copy");
    cluster.try_sh("echo x | pactfs put - /tree/new; pactfs export /tree copy").failed(3, "is a folder in the copy");
    // It opens a read-only folder before it tries to write there.
    cluster.sh("pactfs put /dev/null /two/closed/old; pactfs chmod 555 /two/closed; pactfs export /two two
        echo x | pactfs put - /two/closed/new");
    let failing = preload(&cluster, "#include <errno.h>\nint fdatasync(int file) { errno = EIO; return -1; }");
    cluster.try_sh(&format!("{failing} pactfs export /two two")).failed(3, "Input/output error");
}

#[test]
fn an_export_that_has_made_its_destination_exits_3_if_it_fails() {
    let cluster = Cluster::new();
    cluster.add_user("ada", "lab");
    cluster.sh("echo x | pactfs put - /closed/f; pactfs chmod 700 /closed");
    cluster.try_sh("pactfs --cluster ada.toml export /closed above/new").failed(1, "/closed");
    assert!(!cluster.scratch().join("above").exists());
    cluster.sh("pactfs mkdir /open; pactfs mv /closed /open/closed");
    cluster.try_sh("pactfs --cluster ada.toml export /open above/new").failed(3, "/closed");
    let too_long = "n".repeat(300);
    cluster.try_sh(&format!("pactfs export /open {too_long}")).failed(1, "cannot make");
    cluster.try_sh(&format!("pactfs export /open made/{too_long}")).failed(3, "cannot make");
}

#[test]
fn a_copy_that_has_made_folders_above_its_destination_exits_3_if_it_fails() {
    let cluster = Cluster::new();
    cluster.add_user("ada", "lab");
    cluster.sh("mkdir tree; touch tree/{1..40}; pactfs import tree /data; pactfs snapshot create monday
        pactfs quota set --user ada --files 20");
    for command in ["import tree /imported/7", "cp --at monday -r /data /revived/7"] {
        for status in [3, 1] {
            cluster.try_sh(&format!("pactfs --cluster ada.toml {command}")).failed(status, "quota exceeded");
        }
    }
}

#[test]
fn an_import_inherits_the_group_of_a_set_group_id_folder_unless_that_would_open_a_file() {
    let cluster = Cluster::new();
    let printed = cluster.sh(r#"pactfs mkdir /runs; pactfs chown :lab /runs; pactfs chmod 2750 /runs
        mkdir -p tree/sub; touch tree/sub/{public,private}; chmod 755 tree tree/sub; chmod 644 tree/sub/public; chmod 640 tree/sub/private
        pactfs import tree /runs/new/tree >&2; pactfs import tree /runs/new/tree; echo x | pactfs put - /runs/new/tree/sub/late
        for name in late public private; do pactfs stat --json /runs/new/tree/sub/$name | grep -c '"group":"lab"' || true; done"#);
    assert_eq!(printed, "0 copied (0 B), 3 unchanged\n1\n1\n0\n");
}

#[test]
fn an_update_appears_whole_and_a_later_run_reuses_what_a_failed_one_has_staged() {
    let cluster = Cluster::new();
    let printed = cluster.sh(r#"mkdir -p run/data; echo old > run/data/0; pactfs import run /run >&2
        mkdir -p run/data/new; echo new > run/data/0; for n in $(seq 600); do echo $n > run/data/$n; done
        echo x > run/data/new/x; echo y > run/data/new/gone; echo done > run/complete; echo stale > run/withdrawn
        bad=run/data/new/deep/$(printf '\xff'); mkdir -p "$bad"
        pactfs import run /run >&2 && exit 1
        pactfs ls /run /run/data | grep -c 'complete\|new\|600' || true; pactfs cat /run/data/0
        version() { pactfs stat --json $1 | grep -o '"version":"[^"]*"'; }
        staged=$(version /$(pactfs ls -R / | grep 'draft.*/complete'))
        rm -r run/data/new/deep run/data/new/gone run/withdrawn; pactfs import run /run >&2
        [ "$staged" = "$(version /run/complete)" ]
        pactfs export /run back >&2; diff -r run back; pactfs ls -R / | grep -c pactfs-draft || true"#);
    assert_eq!(printed, "0\nold\n0\n");
}

#[test]
fn an_updates_draft_lies_outside_the_tree_and_its_files_inherit_as_in_place() {
    let cluster = Cluster::new();
    cluster.add_user("alice", "lab");
    cluster.add_user("bob", "lab");
    let printed = cluster.sh(r#"umask 022; as() { pactfs --cluster $1.toml "${@:2}"; }
        mkdir -p run/lane; as alice import run /run >&2; pactfs set-copies 2 /run/lane >&2
        echo new > run/lane/reads; mkdir run/lane/bad; touch run/lane/bad/$(printf '\xff')
        as alice import run /run >&2 && exit 1
        as bob ls -R /run; rm -r run/lane/bad; as alice import run /run >&2
        pactfs stat --json /run/lane/reads | grep -o '"copies":[0-9]*'"#);
    assert_eq!(printed, "lane\n\"copies\":2\n");
}

#[test]
fn an_update_whose_long_names_do_not_fit_in_one_transaction_takes_several() {
    let cluster = Cluster::new();
    let printed = cluster.sh("mkdir run; pactfs mkdir /run; seq -f run/%0250g 50000 | xargs touch
        pactfs import run /run >&2; pactfs ls /run | wc -l");
    assert_eq!(printed, "50000\n");
}

/// The draft is in the tree only because its owner may not write beside that.
#[test]
fn copies_of_a_tree_leave_out_an_imports_drafts_and_say_so() {
    let cluster = Cluster::new();
    cluster.add_user("alice", "lab");
    cluster.add_user("bob", "lab");
    let printed = cluster.sh(r#"umask 022; as() { pactfs --cluster $1.toml "${@:2}"; }
        mkdir -p run/.pactfs-draft-{notes,0123456789abcdef}; echo mine | tee run/first > run/.pactfs-draft-0123456789abcdef/own
        as alice import run /run >&2; cp -a run published; pactfs chmod 755 / >&2
        mkdir run/lane; echo new > run/second; touch run/lane/$(printf '\xff')
        as alice import run /run >&2 && exit 1
        pactfs chmod 1777 / >&2; pactfs snapshot create now >&2
        for user in alice bob; do
            as $user get -r /run got-$user 2> said; diff -r published got-$user >&2
            as $user export /run exported-$user >&2 2>> said; diff -r published exported-$user >&2
            as $user cp --at now -r /run /$user >&2 2>> said; diff <(ls -A published | sort) <(pactfs ls /$user | sort) >&2
            grep -c '^Left out .*pactfs-draft-' said
        done
        as bob du /run | cut -f1
        as alice chmod 700 /run/.pactfs-draft-notes >&2; as alice get -r /run private; diff -r published private >&2"#);
    assert_eq!(printed, "3\n3\n10\n");
}

#[test]
fn anothers_draft_stops_no_listing_copy_or_sharing_of_the_tree_around_it() {
    let cluster = Cluster::new();
    cluster.add_user("alice", "lab");
    cluster.add_user("bob", "lab");
    let printed = cluster.sh(r#"umask 022; as() { pactfs --cluster $1.toml "${@:2}"; }
        mkdir run; echo x > run/first; as alice import run /runs/one >&2
        mkdir run/lane; touch run/lane/$'\xff'; as alice import run /runs/one >&2 && exit 1
        as bob ls -R /runs 2> said | grep -c first; grep -c '^Left out /runs/.pactfs-draft-' said
        as bob cp -r /runs /copy; pactfs ls -R /copy
        as alice setfacl -R -m u:bob:rX /runs; rm run/lane/*; as alice import run /runs/one >&2; pactfs ls /runs"#);
    assert_eq!(printed, "1\n1\none\none/first\none\n");
}

#[test]
fn a_quota_on_an_imports_destination_refuses_before_anything_is_sent_and_only_what_will_not_fit() {
    let cluster = Cluster::new();
    cluster.sh("mkdir -p tree/sub; head -c 900 /dev/zero > tree/sub/old; pactfs import tree /data
        pactfs quota set --folder /data --files 5; pactfs quota set --folder /data/sub --bytes 1000
        mkdir tree/sub/more; head -c 800 /dev/zero > tree/sub/more/new");
    let import = |before: &str| cluster.try_sh(&format!("{before}; pactfs import tree /data"));
    import("true").failed(1, "and would get 800 more");
    import("truncate -s 200 tree/sub/old; touch tree/a tree/b").failed(1, "/data may hold 5 files");
    assert_eq!(cluster.sh("pactfs ls -R /"), "data\ndata/sub\ndata/sub/old\n");
    import("rm tree/b").succeeded();
}
