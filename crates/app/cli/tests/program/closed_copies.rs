//! No copy is more open than its original, and no slip opens what was closed.

use std::process::Stdio;

use pactfs_cluster::ClusterShape;

use crate::support::{Cluster, can_mount, eventually, skip, small};

const USERS: &str = r#"ada() { pactfs --cluster ada.toml "$@"; }; eve() { pactfs --cluster eve.toml "$@"; }
    reads() { for it; do eve cat $it &> /dev/null && echo $it; done; true; }
    rights() { echo $(pactfs getfacl -c $1); }
"#;

/// `ada` is in `lab` and `imaging`, and `eve` only in `imaging`.
fn cluster() -> Cluster {
    let cluster = Cluster::new();
    cluster.add_user("ada", "lab,imaging");
    cluster.add_user("eve", "imaging");
    cluster
}

#[track_caller]
fn sh(cluster: &Cluster, script: &str) -> String {
    cluster.sh(&format!("{USERS}{script}"))
}

#[track_caller]
fn refused(cluster: &Cluster, script: &str, code: i32, words: &str) {
    cluster.try_sh(&format!("{USERS}{script}")).failed(code, words);
}

#[test]
fn a_mount_that_hides_groups_and_acls_gives_a_copys_rights_to_neither() {
    if !can_mount() {
        return;
    }
    let cluster = cluster();
    let printed = sh(
        &cluster,
        "ada mkdir /theirs /lab; ada chown :imaging /theirs; ada chmod 2770 /theirs
        ada chmod 750 /lab; ada setfacl -m g:imaging:rX,d:g:imaging:rX /lab
        for it in closed bare open; do echo n | ada put - /lab/$it; done
        ada setfacl -x g:imaging /lab/closed; ada setfacl -b /lab/bare
        unshare -Urm pactfs --cluster ada.toml run --mount -- sh -ec 'cd $PACTFS_MOUNT/lab
            cp -p closed copy; cp -p bare ../theirs; sed -i s/n/N/ closed bare; chmod u+x open'
        reads /lab/{closed,bare,copy,open} /theirs/bare; pactfs getfacl /lab/closed | grep ^group:: | cut -c 1-9",
    );
    assert_eq!(printed, "/lab/open\ngroup::r-\n");
}

#[test]
fn a_colleagues_file_is_not_ones_own_on_a_mount_and_can_still_be_copied() {
    if !can_mount() || !rustix::process::geteuid().is_root() {
        return skip("it takes root");
    }
    let printed = sh(
        &cluster(),
        "ada mkdir /d; ada chmod 777 /d; echo | ada put - /d/own; echo | eve put - /d/hers
        ada run --mount -- sh -ec 'cd $PACTFS_MOUNT/d; cp -p hers copy; find . -type f -uid 0 -delete'; ada ls /d",
    );
    assert_eq!(printed, "hers\n");
}

#[test]
fn root_with_an_ordinary_key_can_copy_and_unpack_any_colleagues_file() {
    if !can_mount() || !rustix::process::geteuid().is_root() {
        return skip("it takes root");
    }
    let printed = sh(
        &cluster(),
        r#"ada mkdir /d
        for owner in eve daemon root; do echo | pactfs put - /d/$owner; pactfs chown $owner:lab /d/$owner; done
        mounted() { ada run --mount -- sh -ec "cd \$PACTFS_MOUNT/d; $1"; }
        mounted 'cp -p daemon copy; tar cf all.tar eve daemon root; find . -type f -uid 0 | sort'
        mounted 'mkdir back; tar xf all.tar -C back; chown daemon copy 2> /dev/null || echo refused'; ada ls /d/back"#,
    );
    assert_eq!(printed, "./all.tar\n./copy\nrefused\ndaemon\neve\nroot\n");
}

#[test]
fn an_entry_for_a_group_that_nobody_can_be_in_is_refused_and_a_large_group_keeps_its_name() {
    let cluster = cluster();
    refused(
        &cluster,
        "echo | ada put - /f; ada setfacl -m 'g:domain guests:-' /f",
        1,
        "no user here can be in that group",
    );
    if !can_mount() || !rustix::process::geteuid().is_root() {
        return skip("it takes root");
    }
    let printed = sh(
        &cluster,
        r#"printf '%s\n' root:x:0: 'domain guests:x:601:' imaging:x:602:$(seq -s, -f student%05g 90000) > group
        unshare -m sh -ec 'mount --bind group /etc/group; pactfs --cluster ada.toml run --mount -- sh -ec "cd \$PACTFS_MOUNT
            setfacl -m g:602:- f; ! setfacl -m g:601:- f"'
        rights /f; reads /f"#,
    );
    assert_eq!(printed, "user::rw- group::r-- group:imaging:--- mask::r-- other::r--\n");
}

#[test]
fn a_folder_is_closed_before_anything_is_copied_into_it() {
    let cluster = cluster();
    // Each second run stops at a folder that has a file's name, after it has begun on the one above.
    sh(
        &cluster,
        "umask 022; mkdir -p tree/study/below; ada import tree /tree; ada export /tree back
        chmod 700 tree/study; touch tree/study/below/clash; ada mkdir /tree/study/below/clash",
    );
    refused(&cluster, "ada import tree /tree", 3, "is a folder in the copy");
    assert_eq!(sh(&cluster, "rights /tree/study"), "user::rwx group::--- other::---\n");
    sh(&cluster, "ada rm -r /tree/study/below/clash; ada import tree /tree; mkdir back/study/below/clash");
    refused(&cluster, "ada export /tree back", 3, "is a folder in the copy");
    assert_eq!(sh(&cluster, "stat -c %a back/study"), "700\n");
}

#[test]
fn a_folder_that_has_things_of_its_own_is_not_opened_by_a_copy_into_it() {
    let cluster = cluster();
    sh(&cluster, "umask 022; mkdir run; echo > run/reads; echo | ada put - /lab/older; ada chmod 750 /lab");
    refused(&cluster, "ada import run /lab/", 1, "as in /lab/NAME");
    let printed = sh(
        &cluster,
        "ada ls /lab; reads /lab/older; ada import run /lab/run > /dev/null
        mkdir -m 700 full; touch full/older; mkdir -m 755 barred; setfacl -m u:65534:- barred; mkdir -m 700 empty
        for it in full barred empty; do ada export /lab/run $it > /dev/null; done
        stat -c %a full empty; getfacl -n barred | grep 65534; ls barred",
    );
    assert_eq!(printed, "older\n700\n755\nuser:65534:---\nreads\n");
}

#[test]
fn an_import_that_was_held_up_does_not_reopen_what_a_later_one_has_closed() {
    let cluster = cluster();
    sh(
        &cluster,
        "umask 022; mkdir -p tree/study; head -c 8M /dev/urandom > tree/study/reads; ada import tree /tree
        touch -d 2020-01-01 tree/study",
    );
    // It has listed the folder by the time that it opens the file, to compare it with a copy that it cannot fetch.
    let datanodes = Vec::from_iter((1..=small().datanodes).map(|nth| format!("dn{nth}")));
    datanodes.iter().for_each(|name| cluster.pause(name).unwrap());
    let mut command = cluster.command(["--cluster", "ada.toml", "import", "tree", "/tree"]);
    let mut first = command.stdout(Stdio::null()).spawn().unwrap();
    let look = format!("ls -l /proc/{}/fd", first.id());
    eventually("it compared the file", || {
        String::from_utf8_lossy(&cluster.try_sh(&look).stdout).contains("study/reads")
    });
    sh(&cluster, "chmod 700 tree/study; ada import --trust-times tree /tree");
    datanodes.iter().for_each(|name| cluster.resume(name).unwrap());
    assert!(first.wait().unwrap().success());
    assert_eq!(sh(&cluster, "rights /tree/study"), "user::rwx group::--- other::---\n");
}

#[test]
fn no_folder_is_made_at_the_mounts_own_path() {
    let cluster = cluster();
    sh(&cluster, "mkdir tree; ada mkdir -p /private/pactfs");
    for command in ["echo | ada put - /pactfs/private/f", "ada import tree /pactfs/private/f"] {
        refused(&cluster, command, 1, "leave that out, as in /private");
    }
    assert_eq!(sh(&cluster, "ada ls /"), "private\n");
}

#[test]
fn an_export_names_the_file_that_has_its_tokens_name() {
    let cluster = cluster();
    sh(&cluster, "for it in .pactfs-draft-0000000000000000 other; do echo kept | ada put - /tree/$it; done");
    refused(&cluster, "ada export /tree back", 3, "all is copied but /tree/.pactfs-draft-0000000000000000");
    assert_eq!(sh(&cluster, "cat back/other"), "kept\n");
}

#[test]
fn an_import_whose_draft_is_in_its_top_minds_that_folders_quota_mode_and_time() {
    let cluster = cluster();
    let printed = sh(&cluster, "pactfs mkdir -p /runs/7; pactfs chown ada /runs/7; pactfs quota set --folder /runs/7 --bytes 1MB >&2
        mkdir -p run/lane; touch -d 2020-01-01 run; chmod 555 run; ada import run /runs/7 >&2; before=$(ada ls -l /runs)
        echo new > run/lane/a; ada import run /runs/7 >&2; ada cat /runs/7/lane/a; [[ $(ada ls -l /runs) = \"$before\" ]]; chmod 755 run");
    assert_eq!(printed, "new\n");
    refused(&cluster, "head -c 2M /dev/zero > run/lane/b; ada import run /runs/7", 1, "would get 2097152 more");
    assert_eq!(sh(&cluster, "ada ls /runs/7"), "lane\n");
}

#[test]
fn a_default_acl_that_gives_the_owner_no_writing_bars_no_import_or_restore() {
    let cluster = Cluster::with(ClusterShape { schedulers: 1, workers: 1, ..small() });
    cluster.add_user("ada", "lab");
    let printed = sh(
        &cluster,
        "mkdir -p run/{a,b}; echo 1 | tee run/{a,b}/f >&2; setfacl -R -m d:u::rx,d:g:daemon:rx run
        ada import run /run >&2; mkdir -p new/empty; echo 2 > new/f; mv new run; echo 3 > run/g; ada import run /run >&2
        pactfs snapshot create s >&2; pactfs backup create vault >&2; ada rm -r /run/a /run/b
        pactfs backup restore vault /run/a >&2; ada cp --at s -r /run/b /run/b; ada cat /run/{a/f,b/f,new/f,g}",
    );
    assert_eq!(printed, "1\n1\n2\n3\n");
}

#[test]
fn a_backup_of_the_metadata_that_failed_late_does_not_count_wherever_the_files_have_gone() {
    let printed = Cluster::new().sh(r#"mkdir hourly elsewhere
        back_up() { echo | pactfs put - /f; "$@" pactfs admin backup hourly --keep 2 >&2; }
        back_up env; first=$(ls hourly)
        if back_up strace -f -o /dev/null -e trace=fsync -e inject=fsync:error=EIO:when=3; then exit 1; fi
        mv hourly/* elsewhere; back_up env; pactfs admin backup list | grep -c "^$first"
        back_up env; pactfs admin backup list | wc -l; pactfs ls /.pactfs | { grep -c unfinished || true; }"#);
    assert_eq!(printed, "1\n2\n0\n");
}

#[test]
fn a_bucket_on_the_clusters_own_gateway_is_no_target() {
    let cluster = Cluster::with(ClusterShape { schedulers: 1, workers: 1, ..small() });
    let create = r#"pactfs cluster down --dir cluster; pactfs cluster up --dir cluster --gateway; pactfs mkdir /vault
        unset "${!AWS_@}"; eval "$(pactfs s3-key add --for 1d)"; [[ $AWS_ENDPOINT_URL == http://127.0.0.1:* ]]
        AWS_EC2_METADATA_DISABLED=true pactfs backup create s3://vault/main"#;
    cluster.try_sh(create).failed(1, "is stored in this very cluster");
}

#[test]
fn keys_and_links_that_new_secrets_have_ended_are_not_listed() {
    let printed = cluster().sh("pactfs cluster down --dir cluster >&2; pactfs cluster up --dir cluster --gateway >&2
        count() { { pactfs share list --json; pactfs s3-key list --json; } | { grep -o '\"id\"' || true; } | wc -l; }
        pactfs mkdir /d; pactfs share add /d --for 1d >&2; pactfs s3-key add --for 1d > /dev/null; count
        pactfs node rewrite --dir cluster --new-secrets >&2; pactfs cluster down --dir cluster >&2; pactfs cluster up --dir cluster >&2
        count; pactfs share add /d --for 1d >&2; count");
    assert_eq!(printed, "2\n0\n1\n");
}

#[test]
fn a_tree_of_much_patched_files_comes_back_from_a_snapshot() {
    let cluster = Cluster::new();
    let mut batch = cluster.batch();
    cluster.sh("head -c 32K /dev/urandom | pactfs put - /index/0");
    batch.ok(serde_json::json!({"op": "begin", "txn": "t"}));
    for slot in 0..400 {
        let data = crate::support::base64("patch");
        batch.ok(serde_json::json!({"op": "write", "txn": "t", "path": "/index/0", "offset": slot * 64, "data": data}));
    }
    batch.ok(serde_json::json!({"op": "commit", "txn": "t"}));
    for name in 1..200 {
        batch.ok(serde_json::json!({"op": "clone", "from": "/index/0", "to": format!("/index/{name}")}));
    }
    cluster.sh("pactfs snapshot create s; pactfs cp --at s -r /index /back");
    assert_eq!(
        (cluster.sh("pactfs ls /back | wc -l").trim(), cluster.cat("/back/199")),
        ("200", cluster.cat("/index/0"))
    );
}

#[test]
fn cp_gives_the_rights_of_a_files_group_to_no_other() {
    let printed = sh(&cluster(), "pactfs user set eve --group guests --group imaging >&2; ada mkdir /d; echo | ada put - /d/f
        ada chown :imaging /d/f; ada chmod 640 /d/f; echo | ada put - /d/g; ada chmod 640 /d/g; ada setfacl -m u:eve:r /d/g
        eve cp -r /d /copy; pactfs getfacl /copy/f | grep 'group: '; pactfs ls -l /copy | cut -c 1-10");
    assert_eq!(printed, "# group: imaging\n-rw-r-----\n-rw-------\n");
}

#[test]
fn nobody_reads_a_copy_made_in_any_way_who_cannot_read_its_original() {
    if !can_mount() || !rustix::process::geteuid().is_root() {
        return skip("it takes root");
    }
    let program = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/program/copies_at_random.py");
    Cluster::new().sh(&format!("chmod 755 .; python3 {program} 0 3"));
}

#[test]
fn an_ordinary_users_export_keeps_a_group_that_they_are_in_on_this_machine() {
    if !rustix::process::geteuid().is_root() {
        return skip("it takes root");
    }
    let printed = sh(&cluster(), "pactfs user set ada --group lab --group tty >&2; echo | ada put - /d/f; ada chown :tty /d/f; ada chmod 640 /d/f
        for _ in 1 2; do setpriv --groups tty pactfs --cluster ada.toml export /d back | cut -c 1-8; done; stat -c '%G %a' back/f");
    assert_eq!(printed, "1 copied\n0 copied\ntty 640\n");
}

#[test]
fn an_update_of_over_50_000_short_names_appears_together() {
    let cluster = Cluster::new();
    cluster.sh("mkdir run; pactfs mkdir /run; touch -d 2020-01-01 run/marker; seq -f run/%g 51000 | xargs touch; touch -d 2100-01-01 run/last");
    let mut import = cluster.command(["import", "run", "/run"]).stdout(Stdio::null()).spawn().unwrap();
    let mut batch = cluster.batch();
    let mut has = |name| batch.call(serde_json::json!({"op": "stat", "path": format!("/run/{name}")}))["ok"] == true;
    while !has("marker") {
        assert!(import.try_wait().unwrap().is_none_or(|exit| exit.success()));
        std::thread::sleep(std::time::Duration::from_millis(2));
    }
    assert!(has("last") && import.wait().unwrap().success());
}

#[test]
fn the_hard_links_of_what_a_job_has_kept_are_copied_as_links() {
    let cluster = Cluster::with(ClusterShape { schedulers: 1, workers: 1, ..small() });
    let printed = cluster.sh(r#"echo x | pactfs put - /in; echo ACGT | pactfs put - /out/a; pactfs ln /out/a /out/b
        printf "name = 'j'\ninput = ['/in']\noutput = '/out'\nreplace = true\nmap.command = 'cat'\n" > job.toml; pactfs job run job.toml >&2
        pactfs export / all >&2; find all/.pactfs -name a -printf '%n\n'"#);
    assert_eq!(printed, "2\n");
}

#[test]
fn a_first_default_acl_that_comes_while_a_job_runs_bars_its_output() {
    let cluster = Cluster::with(ClusterShape { schedulers: 1, workers: 1, ..small() });
    cluster.add_user("ada", "lab");
    cluster.add_user("eve", "lab");
    let printed = sh(
        &cluster,
        r#"echo a | ada put - /in; ada mkdir /lab /lab/old
        for name in old new; do
            printf '%s\n' "name = '$name'" 'input = ["/in"]' "output = '/lab/$name'" 'replace = true' \
                "map.command = 'until test -e $PWD/go; do sleep 0.1; done; cat'" > job.toml
            ada job submit job.toml >&2
        done
        ada setfacl -R -m d:u:eve:- /lab; touch go; ada job wait old >&2; ada job wait new >&2
        ada cat /lab/{old,new}/part-00000; reads /lab/{old,new}/part-00000"#,
    );
    assert_eq!(printed, "a\na\n");
}
