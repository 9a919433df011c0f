//! Backups to a folder: what comes back, what is sent, and what is refused.

use pactfs_client::{Client, Options};
use pactfs_cluster::ClusterShape;
use pactfs_types::FsPath;
use pactfs_types::op::{Op, XattrChange};

use crate::support::{Cluster, small};

const PLANT: &str = "seq 40000 > text; touch -d @1000000000 text; pactfs put text /t/sub/text
    pactfs cp /t/sub/text /t/clone; pactfs ln /t/sub/text /t/hard; pactfs ln -s sub/text /t/soft
    echo end | pactfs write --offset 1000000 /t/sparse; pactfs chown ada:lab /t/sub; pactfs chmod 2750 /t/sub
    pactfs quota set --user ada --files 77";
const TEXT_BYTES: u64 = 228_894;

#[track_caller]
fn check_planted(cluster: &Cluster, top: &str) {
    cluster.sh(&format!("for name in sub/text clone hard soft; do pactfs cat {top}/$name | cmp - <(seq 40000); done"));
    assert_eq!(cluster.cat(&format!("{top}/sparse")), [&[0; 1_000_000][..], b"end\n"].concat());
    assert_eq!(cluster.json(&format!("blocks {top}/sparse"))[0]["bytes"], 4);
    let (file, folder) = (cluster.json(&format!("stat {top}/hard")), cluster.json(&format!("stat {top}/sub")));
    assert_eq!((file["links"].as_u64(), file["mtime"].as_f64()), (Some(2), Some(1e9)));
    assert_eq!((folder["owner"].as_str(), folder["group"].as_str()), (Some("ada"), Some("lab")));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tree_comes_back_whole_and_only_new_bytes_are_sent() {
    let cluster = Cluster::with(ClusterShape { schedulers: 1, workers: 1, ..small() });
    let client = Client::connect(&cluster.client_config().unwrap(), Options::default()).unwrap();
    cluster.sh(&format!("{PLANT}; head -c 32 /dev/urandom | base64 > key"));
    let first = cluster.json("backup create vault --key key --workers-above 1");
    assert_eq!((first["files"].as_u64(), first["bytes_sent"].as_u64()), (Some(5), Some(TEXT_BYTES + 4)));

    client.change_xattr(&"/t/clone".parse().unwrap(), "user.lane", XattrChange::Set("7".into())).await.unwrap();
    assert_eq!(cluster.json("backup create vault --key key")["bytes_sent"], 0);
    cluster.sh("pactfs backup restore vault --key key /t/clone /one; pactfs mv /t /moved");
    assert_eq!(client.xattrs(&"/one".parse().unwrap()).await.unwrap()["user.lane"], "7");
    cluster.sh("pactfs rm /one");
    assert_eq!(cluster.json("backup create vault --key key")["bytes_sent"], 0);

    cluster.sh("pactfs backup prune --keep 1 vault --key key; pactfs backup verify vault --key key");
    assert_eq!(cluster.json("backup restore vault --key key /moved /back")["bytes_written"], TEXT_BYTES + 4);
    check_planted(&cluster, "/back");
    assert_eq!(cluster.sh("pactfs ls /"), "back\nmoved\n");
    assert_eq!(cluster.sh("pactfs snapshot list | grep -c offsite"), "1\n");
    cluster.try_sh("pactfs backup restore vault --key key /moved /back").failed(1, "/back exists already");
    cluster.try_sh("pactfs backup list vault").failed(1, "is encrypted");
    cluster.try_sh("pactfs backup list vault --key text").failed(1, "not the key");
}

#[test]
fn a_recorded_target_is_restored_and_bad_ones_are_refused() {
    let cluster = Cluster::new();
    let recorded = concat!(env!("CARGO_MANIFEST_DIR"), "/../backup/tests/format-1");
    cluster.sh(&format!("cp -r {recorded}/* .; pactfs backup restore vault --key key"));
    check_planted(&cluster, "/t");
    cluster.sh("pactfs quota list | grep 'user ada.* 77$'");
    cluster.try_sh("pactfs backup create vault --key key").failed(1, "is of another filesystem");
    cluster.try_sh("pactfs backup create cluster").failed(1, "it is no backup");

    cluster
        .sh("pactfs backup create vault --key key --afresh; cp -r vault older; pactfs backup create vault --key key");
    cluster.try_sh("pactfs backup create older --key key").failed(1, "rolled back or restored");
    cluster.try_sh("mv vault away; pactfs backup create vault --key key").failed(1, "mount its disk");
    cluster.sh("until pactfs status | grep 'The backup to .*/vault .*mount its disk'; do sleep 1; done");
    cluster.sh("pactfs backup forget $(pwd -P)/vault");
    assert!(!cluster.sh("pactfs status").contains("/vault"));

    cluster.sh("truncate --size -1 away/packs/*/*");
    cluster.try_sh("pactfs backup verify away --key key").failed(1, "is cut short");
    cluster.try_sh("pactfs backup restore away --key key /t /spoilt").failed(1, "is cut short");
    cluster.try_sh("rm away/catalog/*; pactfs backup prune --keep 1 away --key key").failed(1, "catalog is missing");
}

#[test]
fn folders_come_back_with_their_policies_and_with_quotas_that_they_exceed() {
    let cluster = Cluster::new();
    cluster.sh("for name in a b c/d c/e; do echo x | pactfs put - /lab/$name; done
        pactfs quota set --folder /lab --files 2; pactfs quota set --folder /lab/c --bytes 1
        pactfs set-copies 2 /lab/c; pactfs set-coding 8+4 -r /lab/c");
    let survey = || {
        let policies = ["/lab", "/lab/a", "/lab/c", "/lab/c/d"].map(|path| cluster.json(&format!("stat {path}")));
        let quotas = cluster.json("quota list").as_array().unwrap().clone();
        let limits = quotas.iter().map(|it| format!("{} {} {}", it["name"], it["bytes_max"], it["files_max"]));
        (policies.map(|it| (it["copies"].clone(), it["coding"].clone())), Vec::from_iter(limits))
    };
    let before = survey();
    assert_eq!(before.1.iter().filter(|it| it.contains("/lab")).count(), 2);
    assert_ne!(before.0[0], before.0[2]);
    cluster.sh("pactfs backup create vault");
    for path in ["/lab", "/"] {
        cluster.sh(&format!("pactfs rm -r /lab; pactfs backup restore vault {path}"));
        assert_eq!(survey(), before);
    }
}

#[test]
fn the_changes_that_the_cluster_reports_are_all_that_a_comparison_finds() {
    let cluster = Cluster::new();
    cluster.sh(&format!("{PLANT}; pactfs backup create vault"));
    let changes = [
        "echo more | pactfs write --append /t/hard; pactfs chmod 600 /t/clone",
        "pactfs mv /t/sub /t/bus; pactfs mv /t/clone /t/sub; pactfs truncate --size 5 /t/sparse",
        "pactfs ln /t/hard /far; pactfs rm -r /t/bus; pactfs rm /t/soft; pactfs mkdir -p /t/soft/a/b",
        "echo new | pactfs write --offset 7 /far; pactfs mv /t/soft /soft; pactfs chmod 750 /",
    ];
    for change in changes {
        let said = cluster.sh(&format!("{change}; pactfs backup create vault --compare-all 2>&1"));
        assert!(!said.contains("only by comparing"), "after {change}: {said}");
    }
    // The first has the last point's snapshot to compare with, and the second has not.
    for (top, loss) in
        [("one", "true"), ("two", "pactfs snapshot delete $(pactfs snapshot list | grep -o '.offsite[^ ]*')")]
    {
        cluster.sh(&format!(
            "{loss}; echo {top} | pactfs write --offset 99 /far; pactfs backup create vault; pactfs backup restore vault /t /{top}
            diff <(pactfs ls -lR /t) <(pactfs ls -lR /{top}); cmp <(pactfs cat /far) <(pactfs cat /{top}/hard)"
        ));
    }
}

#[test]
fn an_unfinished_restore_keeps_its_point_and_its_draft_blocks_no_later_one() {
    let cluster = Cluster::new();
    cluster.sh("head -c 300000 /dev/urandom | pactfs put - /d/large; echo good | pactfs put - /d/small
        pactfs backup create vault; cp -r vault spoilt; rm $(ls -S spoilt/packs/*/* | head -1)");
    cluster.try_sh("pactfs backup restore spoilt /d /e").failed(1, "is missing");
    cluster.sh("echo bad | pactfs put - /d/small; pactfs backup create vault; pactfs backup restore vault /d /e");
    assert_eq!(cluster.cat("/e/small"), b"good\n");

    cluster.try_sh("pactfs rm -r /d; pactfs rm -r /e; pactfs backup restore spoilt").failed(1, "is missing");
    cluster.sh("echo new | pactfs put - /f; pactfs backup create vault; pactfs rm /f; pactfs rm -r /$(pactfs ls /)");
    assert_eq!(cluster.sh("pactfs backup restore vault > /dev/null; pactfs ls /; pactfs cat /f"), "f\nnew\n");

    cluster.sh("set -- vault/points/*; for other in $2 $3; do cp $1 $other; done");
    cluster.try_sh("pactfs backup verify vault").failed(1, "is a copy of point");
}

#[test]
fn an_unfinished_restore_keeps_a_point_that_was_named_until_another_is() {
    let cluster = Cluster::new();
    let [good, bad] = ["good", "bad"].map(|words| {
        cluster.put("/d/f", words.as_bytes());
        cluster.json("backup create vault")["point"].as_str().unwrap().to_owned()
    });
    cluster.sh("pactfs mkdir /back; pactfs quota set --folder /back --bytes 1");
    for to in ["resumed", "renamed", "pruned"] {
        cluster.try_sh(&format!("pactfs backup restore vault --point {good} /d /back/{to}")).failed(1, "draft stays");
    }
    cluster.sh(&format!(
        "pactfs quota set --folder /back --bytes none
        pactfs backup restore vault /d /back/resumed; pactfs backup restore vault --point {bad} /d /back/renamed"
    ));
    assert_eq!(cluster.sh("pactfs cat /back/resumed/f; pactfs cat /back/renamed/f"), "goodbad");
    cluster.sh("pactfs backup prune vault --keep 1");
    cluster.try_sh("pactfs backup restore vault /d /back/pruned").failed(1, "has been pruned");
}

#[test]
fn a_file_comes_back_below_folders_that_are_as_private_as_they_were() {
    let cluster = Cluster::new();
    cluster.sh("echo x | pactfs put - /home/ada/secret; pactfs chown ada:lab /home/ada; pactfs chmod 700 /home/ada");
    let survey = || ["/home", "/home/ada"].map(|path| cluster.json(&format!("stat {path}")));
    let rights = || survey().map(|it| [it["mode"].clone(), it["owner"].clone(), it["group"].clone()]);
    let before = rights();
    cluster.sh("pactfs mkdir /home/ada/project; pactfs backup create vault");
    for path in ["secret", "project/"] {
        cluster.sh(&format!("pactfs rm -r /home; pactfs backup restore vault /home/ada/{path}"));
        assert_eq!(rights(), before);
    }
}

#[test]
fn a_folder_above_a_restored_tree_gets_its_quota_even_if_the_tree_exceeds_it() {
    let cluster = Cluster::new();
    cluster.sh("echo ACGT | pactfs put - /lab/run/reads; pactfs quota set --folder /lab --bytes 2
        pactfs backup create vault; pactfs rm -r /lab; pactfs backup restore vault /lab/run");
    let quotas = cluster.json("quota list");
    assert!(quotas.as_array().unwrap().iter().any(|it| it["name"] == "/lab" && it["bytes_max"] == 2), "{quotas}");
}

#[test]
fn a_point_holds_what_a_failed_job_has_removed_for_as_long_as_the_cluster_does() {
    let cluster = Cluster::with(ClusterShape { schedulers: 1, workers: 1, ..small() });
    let spec = "name = 'pack'\ninput = ['/reads']\noutput = '/packed'\nmax_attempts = 1\n\
        [map]\ncommand = 'cat; pactfs rm /reads/a; pactfs rm -r /tree'\n[reduce]\ncommand = 'false'\ntasks = 1\n";
    std::fs::write(cluster.scratch().join("job.toml"), spec).unwrap();
    cluster.sh("echo one | pactfs put - /reads/a; echo two | pactfs put - /tree/b; pactfs backup create vault");
    assert_eq!(cluster.try_sh("pactfs job run job.toml").code, Some(1));
    cluster.try_sh("pactfs stat /tree").failed(1, "/tree");
    assert_eq!(cluster.json("backup create vault")["files"], 2);
    assert!(!cluster.sh("pactfs backup create vault --compare-all 2>&1").contains("only by comparing"));
    cluster.try_sh("pactfs backup restore vault /.pactfs/removed").failed(1, "restore to another name");
    cluster
        .sh("pactfs rm -r /reads; pactfs backup restore vault; pactfs get -r /$(pactfs ls / | grep kept-by-jobs) back");
    assert_eq!(cluster.sh("find back -type f | xargs cat | sort"), "one\ntwo\n");
    cluster.sh("pactfs rm -r /.pactfs/removed/admin/$(pactfs ls /.pactfs/removed/admin)");
    assert_eq!(cluster.json("backup create vault")["files"], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn two_names_of_one_symbolic_link_come_back_as_one() {
    let cluster = Cluster::new();
    let client = Client::connect(&cluster.client_config().unwrap(), Options::default()).unwrap();
    cluster.sh("pactfs mkdir /t; pactfs ln -s nowhere /t/a");
    let [a, b, new_a, new_b] = ["/t/a", "/t/b", "/new/a", "/new/b"].map(|path| path.parse::<FsPath>().unwrap());
    let expect = Op::Expect { path: a.clone(), inode: client.lstat(&a).await.unwrap().inode };
    client.run(vec![expect, Op::Link { target: a, path: b }]).await.unwrap();
    cluster.sh("pactfs backup create vault; pactfs backup restore vault /t /new");
    assert_eq!(client.lstat(&new_a).await.unwrap().inode, client.lstat(&new_b).await.unwrap().inode);
}

/// Moves `/deep/0` down to the bottom of `times` chains of folders.
pub fn bury(cluster: &Cluster, chain: &str, times: usize) {
    cluster.sh(&format!(
        "for n in $(seq {times}); do pactfs mkdir -p /deep/$n/{chain}; pactfs mv /deep/$((n - 1)) /deep/$n/{chain}d; done"
    ));
}

#[test]
fn a_tree_of_any_depth_delays_no_point() {
    let cluster = Cluster::new();
    cluster.sh("pactfs mkdir -p /deep/0; pactfs backup create vault");
    bury(&cluster, &"d/".repeat(1900), 15);
    let chain = format!("{}/", "d".repeat(250)).repeat(16);
    cluster.sh(&format!("pactfs mkdir -p /{chain}; pactfs mv /deep /{chain}d"));
    assert!(cluster.sh("timeout 100 pactfs backup create vault 2>&1").contains("lacks the paths of over"));
}

#[test]
fn a_target_whose_name_begins_anothers_is_a_target_of_its_own() {
    let cluster = Cluster::new();
    cluster.sh("pactfs backup create 'vault on nas'; pactfs backup create vault");
    cluster.sh("pactfs backup forget vault; pactfs backup forget 'vault on nas'");
}

#[test]
fn restoring_everything_beside_other_names_lets_no_outsider_in() {
    let (lost, new) = (Cluster::new(), Cluster::new());
    lost.sh(
        "echo names | pactfs put - /patients; pactfs chown admin:lab /; pactfs chmod 750 /; pactfs backup create vault",
    );
    new.add_user("ada", "lab");
    new.add_user("eve", "guests");
    let restore = format!("pactfs backup restore {}/vault", lost.scratch().display());
    new.try_sh(&format!("pactfs chmod 755 /; pactfs mkdir /check; {restore}")).failed(1, "pactfs chmod 750 /");
    assert_eq!(new.sh("pactfs --cluster eve.toml ls / | wc -l"), "1\n");
    new.sh(&format!("pactfs chown admin:lab /; pactfs chmod 750 /; {restore}"));
    new.try_sh("pactfs --cluster eve.toml cat /patients").failed(1, "eve");
    assert_eq!(new.sh("pactfs --cluster ada.toml cat /patients"), "names\n");
}

#[test]
fn a_restore_neither_closes_a_root_in_use_nor_opens_a_folder_into_it() {
    let cluster = Cluster::new();
    cluster.add_user("ada", "lab");
    cluster.sh("echo x | pactfs put - /proj/patients; pactfs chmod 700 /proj; pactfs chown admin:staff /
        pactfs chmod 775 /; pactfs backup create vault; pactfs rm -r /proj");
    cluster.try_sh("pactfs backup restore vault /proj /").failed(1, "kept out");
    cluster.sh("echo live | pactfs put - /live; pactfs chown admin:lab /; pactfs chmod 770 /");
    cluster.try_sh("pactfs backup restore vault").failed(1, "kept out");
    cluster.sh("pactfs chmod 750 /; pactfs backup restore vault");
    assert_eq!(cluster.sh("pactfs --cluster ada.toml cat /live"), "live\n");
}

#[test]
fn a_tree_is_restored_below_no_folder_that_is_more_open_than_it_was() {
    let (lost, new) = (Cluster::new(), Cluster::new());
    lost.sh(
        "for path in /proj/a/f /proj/b/f /other/f; do echo names | pactfs put - $path; done; pactfs chmod 700 /proj
        pactfs chown admin:lab /; pactfs chmod 750 /; pactfs backup create vault
        pactfs rm -r /proj/a; pactfs chmod 755 /proj; pactfs backup restore vault /proj/a",
    );
    new.add_user("eve", "guests");
    let restore = format!("pactfs backup restore {}/vault", lost.scratch().display());
    new.sh(&format!("{restore} /other"));
    new.try_sh("pactfs --cluster eve.toml cat /other/f").failed(1, "eve");
    new.try_sh(&format!("pactfs mkdir /proj; {restore} /proj/a")).failed(1, "pactfs chmod 700 /proj");
    new.try_sh(&format!("pactfs rm -r /proj; pactfs chmod 755 /; {restore} /proj/a")).failed(1, "pactfs chmod 750 /");
    lost.try_sh(
        "pactfs chmod 755 /; pactfs backup create vault; pactfs rm -r /other; pactfs chmod 777 /
        pactfs backup restore vault /other",
    )
    .failed(1, "pactfs chmod 755 /");
}

#[test]
fn a_root_that_has_been_tightened_bars_no_restore_into_a_saved_folder() {
    let cluster = Cluster::new();
    cluster.sh(
        "echo x | pactfs put - /home/f; echo y | pactfs put - /top; pactfs chmod 1777 /; pactfs backup create vault
        pactfs rm /home/f /top; pactfs chmod 775 /; pactfs backup restore vault /home/f",
    );
    assert_eq!(cluster.sh("pactfs cat /home/f"), "x\n");
    cluster.try_sh("pactfs backup restore vault /top").failed(1, "pactfs chmod 1775 /");
    assert_eq!(cluster.sh("pactfs chmod 1775 /; pactfs backup restore vault /top > /dev/null; pactfs cat /top"), "y\n");
}

#[test]
fn a_round_that_is_too_large_for_one_transaction_is_restored_in_several() {
    let cluster = Cluster::new();
    cluster.sh(r#"deep=t/a$(printf '/%0249d' {1..15}); mkdir -p $deep t/z; echo ACGT > $deep/f; ln -s f $deep/soft; ln -P $deep/soft t/z
        python3 -c "import os; [os.link('$deep/f', f't/z/{n}') for n in range(25000)]"
        pactfs import t /t; pactfs backup create vault; pactfs backup restore vault /t /again"#);
    assert_eq!([&cluster.json("stat /again/z/24999")["links"]], [25_001]);
    assert_eq!(cluster.sh("pactfs ls /again/z | wc -l"), "25001\n");
}

#[test]
fn a_restore_that_stops_names_its_draft_and_exits_3_if_it_has_made_folders() {
    let cluster = Cluster::new();
    cluster.sh("seq 99 | pactfs put - /home/ada/f; pactfs chown ada /home/ada/f; pactfs backup create vault
        pactfs rm -r /home; pactfs quota set --user ada --bytes 10");
    for code in [3, 1] {
        let refused = cluster.try_sh("pactfs backup restore vault /home/ada");
        assert!(!refused.stderr.contains("Nothing was changed"), "{}", refused.stderr);
        refused.failed(code, "its draft stays in /home/.pactfs-restore-");
        cluster.try_sh("pactfs backup restore vault /home/ada /back/ada").failed(code, "its draft stays in /back/");
    }
}

#[test]
fn a_round_that_was_split_and_is_resumed_keeps_its_times() {
    let layout = pactfs_types::config::Layout { block_bytes: 1 << 20, copies: 2 };
    // With the smaller blocks of the new cluster, the clones have too many extents for one transaction.
    let (lost, new) = (Cluster::with(ClusterShape { layout, ..small() }), Cluster::new());
    lost.sh("mkdir t; head -c 32M /dev/urandom > t/0; touch -d @1000000000 t/0; pactfs import t /t
        for n in $(seq 270); do pactfs cp /t/0 /t/$n; done; pactfs backup create vault");
    let restore = format!("pactfs backup restore {}/vault /t", lost.scratch().display());
    new.try_sh(&format!("pactfs quota set --user admin --bytes 6GiB; {restore}")).failed(1, "quota");
    new.sh(&format!("pactfs quota set --user admin --bytes 100GiB; {restore}"));
    assert_eq!(new.json("stat /t/0")["mtime"].as_f64(), Some(1e9));
}
