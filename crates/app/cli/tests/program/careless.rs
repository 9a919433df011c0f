//! Odd paths, links and streams, on which a command must do as its namesake in coreutils does, or refuse.

use serde_json::json;

use crate::support::Cluster;

#[test]
fn a_path_with_a_final_slash_is_never_a_file() {
    let cluster = Cluster::new();
    cluster.sh("echo a > a; pactfs put a /a; pactfs put a /b; pactfs put a /d/f; pactfs ln -s d /link");
    let everything = || cluster.sh("pactfs ls -lR /");
    let before = everything();
    for to in ["/new/", "/new/.", "/b/", "/link/"] {
        for command in ["mv /a", "cp /a", "put a", "put - < a", "write --append < a", "ln /a", "ln -s a"] {
            let done = cluster.try_sh(&format!("pactfs {command} {to}"));
            assert_eq!(done.code, Some(1), "{command} {to}");
        }
    }
    for command in ["mv /a/ /x", "cp /a/ /x", "rm -r /a/", "rm -r /link/", "cat /a/", "stat /a/", "truncate -s 0 /a/"] {
        cluster.try_sh(&format!("pactfs {command}")).failed(1, "not a folder");
    }
    let mut batch = cluster.batch();
    batch.refused("not_a_directory", json!({"op": "rename", "from": "/a", "to": "/new/"}));
    batch.refused("not_a_directory", json!({"op": "append", "path": "/new/", "data": "aGk="}));
    assert_eq!(everything(), before);

    cluster.sh("mkdir t; cp a t; pactfs put -r t/ /t/; pactfs mv /t/ /u/; pactfs cp -r /link/ /v/; pactfs mkdir /w/
        pactfs rm /w/; pactfs get -r /u/ u/; cmp a u/a; pactfs stat /link/ | grep -q dir");
    assert_eq!(cluster.sh("pactfs ls -R /u/; pactfs ls /v/; pactfs rm -r /v/; pactfs ls /link/"), "a\nf\nf\n");
}

#[test]
fn get_replaces_what_a_link_leads_to_wholly_or_not_at_all() {
    let cluster = Cluster::new();
    cluster.add_user("bob", "lab");
    cluster.sh("echo secret | pactfs put - /secret; pactfs chmod 600 /secret
        mkdir far; echo precious > far/file; ln -s file far/link; ln -s far/link link; ln -s nowhere dangling");
    cluster.try_sh("pactfs --cluster bob.toml get /secret link").failed(1, "refused");
    assert_eq!(cluster.sh("cat far/file; ls -A far"), "precious\nfile\nlink\n");
    assert_eq!(cluster.sh("pactfs get /secret link; test -L link; stat -c %a far/file; cat link"), "600\nsecret\n");
    cluster.try_sh("pactfs get /secret dangling").failed(1, "cannot be followed");
    let streams =
        "echo old > log; pactfs get /secret /dev/stdout >> log; cat log; pactfs get /secret /dev/stdout | cat";
    assert_eq!(cluster.sh(streams), "old\nsecret\nsecret\n");
}

#[test]
fn a_link_is_not_copied_over_the_file_that_it_leads_to() {
    let cluster = Cluster::new();
    cluster.put("/ref/v2", b"genome");
    cluster.sh("pactfs ln -s v2 /ref/latest; pactfs ln -s /ref/latest /far; echo old | pactfs put - /ref/v1");
    for link in ["/ref/latest", "/far"] {
        cluster.try_sh(&format!("pactfs cp {link} /ref/v2")).failed(1, "is a link to");
    }
    assert_eq!(cluster.sh("pactfs cp /ref/latest /ref/v1; pactfs cat /ref/v1 /ref/v2"), "genomegenome");
}

#[test]
fn a_stream_that_is_closed_or_open_the_wrong_way_is_not_taken_for_an_empty_one() {
    let cluster = Cluster::new();
    cluster.put("/f", b"precious");
    for stdin in ["0> /dev/null", "<&-"] {
        for command in ["put - /f", "write --append /new", "batch", "run -- pactfs put - /f"] {
            cluster.try_sh(&format!("pactfs {command} {stdin}")).failed(1, "Bad file descriptor");
        }
    }
    cluster.try_sh("pactfs cat /f >&-").failed(1, "Bad file descriptor");
    assert_eq!(cluster.sh("pactfs ls /; pactfs cat /f; pactfs put - /f < /dev/null; pactfs cat /f"), "f\nprecious");
}

#[test]
fn a_mode_with_a_sign_is_refused() {
    let cluster = Cluster::new();
    cluster.try_sh("pactfs mkdir /d; pactfs chmod +111 /d").failed(2, "octal");
}

#[test]
fn what_cp_makes_wants_the_copies_of_its_source_or_of_the_folder_whichever_is_more() {
    let cluster = Cluster::new();
    cluster.sh(
        "for n in 2 4; do echo $n | pactfs put --copies $n - /from/$n; pactfs mkdir /$n; pactfs set-copies $n /$n; done
        for n in 2 4; do pactfs cp -r /from /$n/tree; done; pactfs cp /from/2 /4/file",
    );
    for (path, copies) in [("/4/file", 4), ("/4/tree", 4), ("/4/tree/2", 4), ("/2/tree/2", 2), ("/2/tree/4", 4)] {
        assert_eq!(cluster.json(&format!("stat {path}"))["copies"], copies, "{path}");
    }
}

#[test]
fn a_change_that_cannot_be_reported_is_not_called_a_failure() {
    let cluster = Cluster::new();
    cluster.sh("pactfs snapshot create --json monday > /dev/full; pactfs user add ada --out ada.toml > /dev/full");
    cluster.try_sh("pactfs snapshot list > /dev/full").failed(1, "cannot write");
}

#[test]
fn a_misplaced_setting_or_an_impossible_layout_is_refused_and_not_erased() {
    for (edit, words) in [
        (r#"/^.layout/a repair_grace = "5s""#, "repair_grace"),
        (r#"/^.authority/a repair_grace = "5s""#, "repair_grace"),
        ("s/^copies.*/copies = 1/", "copies"),
    ] {
        Cluster::stopped(crate::support::small())
            .try_sh(&format!("sed -i '{edit}' cluster/cluster.toml; pactfs node rewrite --dir cluster"))
            .failed(1, words);
    }
}
