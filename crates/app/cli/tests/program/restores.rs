//! `admin backup` and `admin restore`: every namenode's disk is lost, and the datanodes have gone on since the backup.

use std::num::NonZeroU32;

use pactfs_cluster::ClusterShape;
use serde_json::json;

use crate::last_copy::{await_advice, genome, start_all_but, with_genome};
use crate::support::{Cluster, eventually, random_bytes, small};

const RESTORE: &str = "pactfs --timeout 5m admin restore";

/// The other nodes live through it. The folders go to `to`.
pub fn lose_namenodes(cluster: &Cluster, to: &str) {
    ["nn1", "nn2", "nn3"].iter().for_each(|name| cluster.kill(name).unwrap());
    cluster.sh(&format!("mkdir {to}; mv cluster/nn? {to}"));
    ["nn1", "nn2", "nn3"].iter().for_each(|name| cluster.start(name).unwrap());
}

fn is_stored(cluster: &Cluster, words: &str) -> bool {
    cluster.try_sh(&format!("grep -rq {words} cluster/dn?/segments")).code == Some(0)
}

#[test]
fn the_old_disks_can_be_put_back_until_the_finish_and_are_never_mixed_in() {
    let cluster = with_genome();
    cluster.sh("pactfs admin backup monday; echo written-later | pactfs put - /new");
    cluster.try_sh(&format!("{RESTORE} monday")).failed(1, "holds a filesystem, which a restore would destroy");
    lose_namenodes(&cluster, "old");
    cluster.try_sh("pactfs cluster up --dir cluster").failed(1, "pactfs admin restore");
    cluster.sh(&format!("{RESTORE} monday; {RESTORE} monday"));
    assert_eq!(cluster.sh("pactfs ls /"), "genome-of-a-patient\n");
    await_advice(&cluster, "The restore of backup monday is unfinished");
    assert_eq!(cluster.json("status")["writable"], false);
    cluster.try_sh("pactfs admin accept-rollback --yes").failed(1, "admin restore --finish");

    cluster.down().unwrap();
    cluster.sh("rm -r cluster/nn?; mv old/nn? cluster");
    cluster.up().unwrap();
    assert_eq!(cluster.sh("pactfs cat /new"), "written-later\n");

    let position = || cluster.json("status")["position"].as_u64().unwrap();
    let reached = position();
    lose_namenodes(&cluster, "older");
    cluster.sh(&format!("{RESTORE} monday; {RESTORE} --finish; {RESTORE} --finish; echo after | pactfs put - /after"));
    assert!(position() > reached + (1 << 30));
    eventually("the later block is deleted", || !is_stored(&cluster, "written-later"));

    cluster.sh(
        "pactfs admin wait-safe; pactfs cluster kill --dir cluster nn3; rm -r cluster/nn3; cp -a older/nn3 cluster",
    );
    cluster.start("nn3").unwrap();
    await_advice(&cluster, "hold different filesystems");
    assert_eq!((genome(&cluster), cluster.sh("pactfs cat /after")), ("precious\n".into(), "after\n".into()));
    cluster.down().unwrap();
    start_all_but(&cluster, &[]);
    assert_eq!(cluster.sh("pactfs --timeout 1m mkdir /cold; pactfs cat /after"), "after\n");
    await_advice(&cluster, "hold different filesystems");

    cluster.down().unwrap();
    cluster.sh("rm -r cluster/nn?; mv older/nn? cluster");
    cluster.try_sh("pactfs cluster up --dir cluster").failed(1, "The namenodes have been rolled back");
}

#[test]
fn a_foreign_backup_is_refused_and_what_lacks_blocks_is_named() {
    let cluster = Cluster::new();
    cluster.sh("pactfs admin backup foreign; pactfs cluster down --dir cluster; rm -r cluster/nn? cluster/dn?");
    cluster.up().unwrap();
    cluster.sh("echo only-in-sunday | pactfs put - /old; pactfs snapshot create sunday; pactfs truncate --size 0 /old
        echo kept | pactfs put - /kept; pactfs snapshot create whole; echo only-in-monday | pactfs put - /deep/gone
        pactfs admin wait-safe; pactfs admin backup monday
        pactfs admin backup delete monday; pactfs snapshot delete sunday; pactfs rm /deep/gone");
    eventually("their blocks are deleted", || !is_stored(&cluster, "only-in-"));
    lose_namenodes(&cluster, "old");
    cluster.try_sh(&format!("{RESTORE} foreign")).failed(1, "a backup of another cluster");

    let restored = cluster.try_sh(&format!("{RESTORE} monday"));
    assert!(
        restored.stdout.starts_with(b"lost: /deep/gone\nrestored"),
        "{}",
        String::from_utf8_lossy(&restored.stdout)
    );
    restored.failed(1, "1 of the files are lost");
    cluster.try_sh(&format!("{RESTORE} --finish")).failed(1, "add --force");
    assert_eq!(cluster.json("--json admin restore --finish --force | tail -1; :")["lost_snapshots"], json!(["sunday"]));
    assert_eq!(cluster.sh("pactfs cat --at whole /kept; pactfs rm /deep/gone"), "kept\n");
}

#[test]
fn a_snapshot_that_shares_a_lost_block_with_a_file_is_named() {
    let cluster = Cluster::new();
    cluster.sh("pactfs snapshot create earlier; echo only-in-these | pactfs put - /file; pactfs snapshot create shared
        pactfs admin wait-safe; pactfs admin backup monday
        pactfs admin backup delete monday; pactfs snapshot delete shared; pactfs rm /file");
    eventually("their block is deleted", || !is_stored(&cluster, "only-in-"));
    lose_namenodes(&cluster, "old");
    cluster.try_sh(&format!("{RESTORE} monday")).failed(1, "1 of the files are lost");
    assert_eq!(cluster.json("--json admin restore --finish --force | tail -1; :")["lost_snapshots"], json!(["shared"]));
}

#[test]
fn blocks_that_were_coded_decoded_or_moved_since_are_found_also_on_a_datanode_that_returns_late() {
    let cluster = Cluster::with(ClusterShape { datanodes: 16, racks: NonZeroU32::new(16), ..small() });
    let files = ["/coded", "/decoded", "/moved"].map(|path| (path, random_bytes(64 << 10)));
    files.iter().for_each(|(path, content)| cluster.put(path, content));
    let block = |path: &str| cluster.json(&format!("blocks {path}"))[0].take();
    let holders = |path| serde_json::from_value::<Vec<String>>(block(path)["datanodes"].take()).unwrap();
    cluster.sh("pactfs set-coding 8+4 --after 0s /decoded");
    eventually("it is coded", || holders("/decoded").is_empty());
    cluster.sh("pactfs admin wait-safe; pactfs admin backup monday");
    cluster.sh("pactfs set-coding none /decoded; pactfs set-coding 8+4 --after 0s /coded");
    eventually("both have changed", || holders("/coded").is_empty() && block("/decoded")["fragments"].is_null());
    holders("/moved").iter().for_each(|name| _ = cluster.sh(&format!("pactfs admin drain {name}")));
    eventually("the old pieces are deleted", || cluster.json("df")["awaiting_reclaim_bytes"] == 0);

    let late = holders("/moved");
    cluster.down().unwrap();
    cluster.sh("rm -r cluster/nn?");
    start_all_but(&cluster, &Vec::from_iter(late.iter().map(String::as_str)));
    cluster.try_sh(&format!("{RESTORE} monday")).failed(1, "of the files are lost");
    cluster.sh(&format!("{RESTORE} --finish --force"));
    cluster.up().unwrap();
    cluster.sh("pactfs admin wait-safe; pactfs fsck");
    files.iter().for_each(|(path, content)| assert!(cluster.cat(path) == *content, "{path}"));
}

#[test]
fn a_series_keeps_its_newest_and_clears_what_killed_commands_have_left() {
    let cluster = Cluster::new();
    let killed = "daily-2020-01-01T00:00:00.000Z";
    cluster.sh(&format!(
        "mkdir daily; touch daily/notes daily/{killed}.partial-abc; pactfs admin backup --name {killed} x"
    ));
    cluster.sh("pactfs admin backup by-hand");
    let names = [(); 3].map(|()| cluster.json("admin backup daily --keep 2")["name"].as_str().unwrap().to_owned());
    assert_eq!(cluster.sh("ls daily"), format!("{}\n{}\nnotes\n", names[1], names[2]));
    assert_eq!(
        cluster.sh("pactfs admin backup list | cut -d' ' -f1"),
        format!("by-hand\n{}\n{}\n", names[1], names[2])
    );
}

#[test]
fn a_series_keeps_the_file_of_a_backup_that_stays_though_another_of_its_name_goes() {
    let cluster = Cluster::new();
    let twin = "daily-2020-01-01T00:00:00.000Z";
    cluster.sh(&format!("mkdir daily; pactfs admin backup --name {twin} x; pactfs admin backup daily/{twin}"));
    let newest = cluster.json("admin backup daily --keep 2")["name"].as_str().unwrap().to_owned();
    assert_eq!(cluster.sh("ls daily"), format!("{twin}\n{newest}\n"));
    assert_eq!(cluster.sh("pactfs admin backup list | cut -d' ' -f1"), format!("{twin}\n{newest}\n"));
}

#[test]
fn a_backup_whose_partial_file_was_removed_takes_no_place_in_its_series() {
    let cluster = Cluster::new();
    let add = || {
        let name = cluster.json("admin backup daily --keep 3")["name"].as_str().unwrap().to_owned();
        cluster.sh(&format!("mv daily/{name} safe"));
        name + "\n"
    };
    cluster.sh("mkdir daily safe");
    let first = add();
    let overtaken = "pactfs admin backup daily --keep 3 & run=$!
        until compgen -G 'daily/*.partial-*' || ! kill -0 $run; do :; done; rm -f daily/*.partial-*; wait $run";
    // A run that wins the race is taken away again.
    let mut code = None;
    eventually("a run has lost its file", || {
        code = cluster.try_sh(overtaken).code;
        if code == Some(0) {
            cluster.sh("name=$(ls daily); rm daily/$name; pactfs admin backup delete $name");
        }
        code != Some(0)
    });
    let kept = [first, add(), add()].concat();
    assert_eq!(cluster.sh("pactfs admin backup list | cut -d' ' -f1"), kept);
    assert_eq!(code, Some(3));
}

/// A run for the series `daily` that has stopped at its second sync, just before it asks for its backup to be listed.
fn held_backup(cluster: &Cluster, timeout: &str) -> std::process::Child {
    cluster.sh("mkdir -p daily; cc -shared -fPIC -include signal.h -include unistd.h -o hold.so -x c - <<< \
        'int fsync(int file) { static int calls; if (++calls == 2) raise(SIGSTOP); return fdatasync(file); }'");
    let mut held = cluster.command(["--timeout", timeout, "admin", "backup", "daily", "--keep", "3"]);
    let held = held.env("LD_PRELOAD", cluster.scratch().join("hold.so")).spawn().unwrap();
    let stat = format!("/proc/{}/stat", held.id());
    eventually("it has stopped", || std::fs::read_to_string(&stat).unwrap().contains(") T "));
    held
}

#[test]
fn a_backup_that_is_not_told_whether_it_is_listed_takes_no_place_in_its_series() {
    let cluster = Cluster::new();
    let add = || {
        let name = cluster.json("admin backup daily --keep 3")["name"].as_str().unwrap().to_owned();
        cluster.sh(&format!("mv daily/{name} safe"));
        name + "\n"
    };
    cluster.sh("mkdir daily safe");
    let first = add();
    let mut held = held_backup(&cluster, "10s");
    let coordinator = cluster.json("status")["coordinator"].take();
    let others = Vec::from_iter(["nn1", "nn2", "nn3"].into_iter().filter(|name| coordinator != *name));
    others.iter().for_each(|name| cluster.pause(name).unwrap());
    cluster.sh(&format!("kill -CONT {}", held.id()));
    assert!(!held.wait().unwrap().success());
    others.iter().for_each(|name| cluster.resume(name).unwrap());
    cluster.sh("pactfs admin wait-safe");
    let kept = [first, add(), add()].concat();
    assert_eq!(cluster.sh("pactfs admin backup list | cut -d' ' -f1"), kept);
}

/// The unfinished one is listed at a later position than that of the run which prunes.
#[test]
fn a_series_keeps_the_mark_of_an_unfinished_backup_for_as_long_as_that_is_listed() {
    let cluster = Cluster::new();
    let mark = "daily/daily-2020-01-01T00:00:00.000Z.partial-abc";
    let mut held = held_backup(&cluster, "2m");
    cluster
        .sh(&format!("pactfs mkdir /later; touch {mark}; pactfs admin backup --name daily-2020-01-01T00:00:00.000Z x"));
    cluster.sh(&format!("kill -CONT {}", held.id()));
    assert!(held.wait().unwrap().success());
    let is_listed = cluster.sh("pactfs admin backup list").contains("daily-2020");
    assert_eq!(cluster.scratch().join(mark).exists(), is_listed);
}

#[test]
fn of_two_backups_with_one_name_only_the_one_that_is_meant_is_deleted() {
    let cluster = Cluster::new();
    cluster.sh("mkdir monday tuesday");
    let [monday, tuesday] =
        ["monday", "tuesday"].map(|day| cluster.json(&format!("admin backup {day}/meta"))["position"].take());
    cluster.try_sh("pactfs admin backup delete meta").failed(1, &format!("give one of meta@{monday}"));
    cluster.sh(&format!("pactfs admin backup delete meta@{monday}"));
    assert_eq!(cluster.json("admin backup list")[0]["position"], tuesday);
}

#[test]
fn a_series_keeps_its_newest_wherever_they_are_and_counts_no_damaged_file_nor_deletes_a_foreign_one() {
    let cluster = Cluster::new();
    let add = || cluster.json("admin backup daily --keep 2")["name"].as_str().unwrap().to_owned();
    let listed = || cluster.sh("pactfs admin backup list | cut -d' ' -f1");
    cluster.sh("mkdir daily safe");
    let foreign = add();
    cluster.sh("pactfs cluster down --dir cluster; rm -r cluster/nn? cluster/dn?");
    cluster.up().unwrap();
    let moved = add();
    cluster.sh(&format!("mv daily/{moved} safe"));
    let sound = add();
    assert_eq!(listed(), format!("{moved}\n{sound}\n"));
    let damaged = add();
    cluster.sh(&format!("truncate --size -1 daily/{damaged}"));
    let newest = add();
    assert_eq!(listed(), format!("{sound}\n{damaged}\n{newest}\n"));
    assert_eq!(cluster.sh("ls daily"), format!("{foreign}\n{}", listed()));
}

#[test]
fn a_forced_finish_names_files_of_any_depth_and_spares_snapshots_whose_datanodes_may_return() {
    let cluster = Cluster::new();
    cluster.sh("echo ACGT | pactfs put - /old; pactfs admin wait-safe; pactfs snapshot create sunday");
    let down: Vec<String> = serde_json::from_value(cluster.json("blocks /old")[0]["datanodes"].take()).unwrap();
    let other = ["dn1", "dn2", "dn3", "dn4"].into_iter().find(|name| !down.iter().any(|it| it == name)).unwrap();
    cluster.kill(other).unwrap();
    cluster.sh("pactfs truncate --size 0 /old; echo TGCA | pactfs put - /deep/0/bottom");
    crate::offsite::bury(&cluster, &format!("{}/", "d".repeat(250)).repeat(15), 70);
    cluster.sh("pactfs admin backup monday; pactfs cluster down --dir cluster; rm -r cluster/nn?");
    start_all_but(&cluster, &Vec::from_iter(down.iter().map(String::as_str)));
    let restored = cluster.try_sh(&format!("{RESTORE} monday"));
    assert!(String::from_utf8_lossy(&restored.stdout).contains("/.../bottom\n"), "{}", restored.stderr);
    cluster.sh(&format!("{RESTORE} --finish --force"));
    cluster.up().unwrap();
    assert_eq!(cluster.sh("pactfs cat --at sunday /old"), "ACGT\n");
}

#[test]
fn keys_that_were_revoked_since_the_backup_stay_so_though_every_node_restarts() {
    let cluster = Cluster::new();
    ["ada", "bob"].iter().for_each(|name| _ = cluster.add_user(name, "lab"));
    cluster.sh("pactfs admin backup monday");
    cluster.add_user("eve", "lab");
    cluster.sh("pactfs user revoke ada; pactfs user revoke eve");
    eventually("a datanode has saved that", || cluster.try_sh("grep -q eve cluster/dn1/revoked-keys").code == Some(0));
    cluster.sh("pactfs cluster down --dir cluster; rm -r cluster/nn?");
    start_all_but(&cluster, &[]);
    let check = || {
        ["ada", "eve"]
            .iter()
            .for_each(|it| cluster.try_sh(&format!("pactfs --cluster {it}.toml ls /")).failed(1, "revoked"));
        cluster.sh("pactfs --cluster bob.toml ls /; pactfs user list | grep 'eve *revoked'");
    };
    cluster.sh(&format!("{RESTORE} monday"));
    check();
    cluster.sh(&format!("{RESTORE} --finish; pactfs cluster down --dir cluster"));
    cluster.up().unwrap();
    check();
    cluster.add_user("ada", "lab");
    cluster.sh("echo back | pactfs --cluster ada.toml put - /ada");
}

#[test]
fn a_restore_that_is_given_up_revokes_no_key() {
    let cluster = Cluster::new();
    cluster.add_user("ada", "lab");
    cluster.put("/reads", &random_bytes(1 << 20));
    cluster.sh("pactfs admin backup monday; pactfs user revoke ada; pactfs user add ada --out ada.toml");
    eventually("a datanode has saved that", || cluster.try_sh("grep -q ada cluster/dn1/revoked-keys").code == Some(0));
    lose_namenodes(&cluster, "old");
    cluster.sh(&format!("{RESTORE} monday"));
    // The backup does not know which groups the new key was given.
    cluster.try_sh("pactfs --cluster ada.toml ls /").failed(1, "revoked");
    ["nn1", "nn2", "nn3"].iter().for_each(|name| cluster.kill(name).unwrap());
    cluster.sh("rm -r cluster/nn?; mv old/nn? cluster");
    cluster.up().unwrap();
    cluster.sh("pactfs --cluster ada.toml cat /reads > /dev/null");
}

#[test]
fn a_command_of_the_release_before_checks_and_prunes_backups_but_restores_none() {
    let cluster = Cluster::new();
    let older = format!("PACTFS_NEWEST_FORMAT={} pactfs", pactfs_types::Formats::KNOWN.newest.0 - 1);
    let kept = cluster.sh(&format!(
        "mkdir hourly; for _ in 1 2 3; do {older} admin backup hourly --keep 1 >&2; done
        {older} admin backup check hourly/* >&2; pactfs admin backup list | wc -l"
    ));
    assert_eq!(kept, "1\n");
    cluster.try_sh(&format!("{older} admin restore hourly/*")).failed(1, "this program knows only");
}

#[test]
fn a_revocation_in_a_restore_that_is_given_up_is_listed_and_a_new_key_works() {
    let cluster = Cluster::new();
    cluster.add_user("ada", "lab");
    cluster.put("/reads", &random_bytes(1 << 20));
    cluster.sh("pactfs admin backup monday");
    lose_namenodes(&cluster, "old");
    cluster.sh(&format!("{RESTORE} monday; pactfs user revoke ada"));
    let saved = "for n in 1 2 3 4; do grep -q ada cluster/dn$n/revoked-keys || exit 1; done";
    eventually("the datanodes have saved that", || cluster.try_sh(saved).code == Some(0));
    ["nn1", "nn2", "nn3"].iter().for_each(|name| cluster.kill(name).unwrap());
    cluster.sh("rm -r cluster/nn?; mv old/nn? cluster");
    cluster.up().unwrap();
    eventually("it is listed", || cluster.try_sh("pactfs user list | grep 'ada *revoked'").code == Some(0));
    cluster.sh("pactfs user add ada --out ada.toml; pactfs --cluster ada.toml cat /reads > /dev/null");
}

#[test]
fn no_quota_keeps_a_restore_from_finishing_or_a_rollback_from_being_accepted() {
    let cluster = with_genome();
    cluster.sh("pactfs quota set --user admin --files 1; pactfs admin backup monday");
    lose_namenodes(&cluster, "old");
    cluster.sh(&format!("{RESTORE} monday; {RESTORE} --finish"));
    cluster.try_sh("pactfs mkdir /more").failed(1, "quota exceeded");

    cluster.down().unwrap();
    cluster.sh("mkdir backup; cp -a cluster/nn? backup");
    cluster.up().unwrap();
    cluster.sh("echo later | pactfs put - /genome-of-a-patient; pactfs cluster down --dir cluster
        rm -r cluster/nn?; mv backup/nn? cluster");
    crate::rollbacks::up_and_accept(&cluster);
    cluster.try_sh("pactfs mkdir /more").failed(1, "quota exceeded");
    assert_eq!(genome(&cluster), "precious\n");
}

#[test]
fn a_backup_that_overtakes_a_living_one_leaves_its_partial_file() {
    let cluster = Cluster::new();
    let stopping =
        "#include <signal.h>\nint fsync(int file) { static int calls; if (++calls == 2) raise(SIGSTOP); return 0; }";
    let library = crate::exiting::preload(&cluster, stopping);
    let printed = cluster.sh(&format!(
        "mkdir daily; {library} pactfs admin backup daily --keep 3 >&2 & slow=$!
        until grep -q stopped /proc/$slow/status; do sleep 0.02; done
        partials() {{ pactfs admin backup daily --keep 3 >&2; ls daily | grep -c partial || true; }}
        partials; kill -KILL $slow; wait $slow || true; partials"
    ));
    assert_eq!(printed, "1\n0\n");
}
