//! Backups whose target is damaged, full, silent or shared, and whose commands are killed, paused or run side by side.

use std::process::{Child, Stdio};

use pactfs_cluster::ClusterShape;
use pactfs_types::config::Layout;

use crate::namenode_disks::SmallDisks;
use crate::support::{Cluster, can_mount, eventually, fresh_accounts, skip, small};

fn with_large_blocks() -> Cluster {
    Cluster::with(ClusterShape { layout: Layout { block_bytes: 4 << 20, copies: 2 }, ..small() })
}

/// Whatever is mounted at `disk`, until this is dropped.
struct Mounted<'c>(&'c Cluster);

impl<'c> Mounted<'c> {
    fn small_disk(cluster: &'c Cluster, size: &str) -> Option<Self> {
        let mounting = cluster.try_sh(&format!("mkdir disk; mount -t tmpfs -o size={size} tmpfs disk"));
        if mounting.code != Some(0) {
            skip(&format!("it takes the right to mount: {}", mounting.stderr));
        }
        (mounting.code == Some(0)).then(|| Self(cluster))
    }
}

impl Drop for Mounted<'_> {
    fn drop(&mut self) {
        self.0.try_sh("umount --lazy disk || fusermount3 -uz disk");
    }
}

/// A command that is killed when this is dropped.
struct Background(Child);

impl Background {
    /// Starts `backup create`, and returns once it has said `words`.
    fn create_until(cluster: &Cluster, flags: &[&str], words: &str) -> Self {
        let said = tempfile::NamedTempFile::new().unwrap();
        let mut command = cluster.command(["backup", "create", "disk/vault"]);
        let creating = Self(command.args(flags).stdout(Stdio::null()).stderr(said.reopen().unwrap()).spawn().unwrap());
        eventually(words, || std::fs::read_to_string(&said).unwrap().contains(words));
        creating
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// Has a command stall with one of two packs stored, on a disk of 34 MiB that `disk/ballast` keeps from holding both.
fn stalled_create(cluster: &Cluster, flags: &[&str]) -> Background {
    cluster.sh("head -c 28M /dev/urandom | pactfs put - /reads; head -c 34M /dev/zero > disk/ballast || true
        truncate --size -1M disk/ballast");
    let creating = Background::create_until(cluster, flags, "waiting for the target");
    cluster.sh("truncate --size 7M disk/ballast");
    eventually("a pack is stored", || !cluster.sh("find disk/vault -size +8M ! -name '*#*' || true").is_empty());
    creating
}

#[test]
fn no_point_is_pruned_unless_those_that_stay_are_sound() {
    let cluster = Cluster::new();
    cluster.sh("for day in 1 2 3; do head -c 9999 /dev/urandom | pactfs put - /$day; pactfs backup create vault; done");
    let points = cluster.json("backup list vault");
    let [older, newest] = [1, 2].map(|nth| points[nth]["point"].as_str().unwrap().to_owned());
    for victim in [format!("spoilt/points/{newest}"), format!("$(find spoilt/packs/{newest} -type f -size +9000c)")] {
        cluster
            .sh(&format!("rm -rf spoilt; cp -r vault spoilt; echo rotten | dd of={victim} bs=1 seek=20 conv=notrunc"));
        cluster.try_sh("pactfs backup prune --keep 1 spoilt").failed(1, "nothing was deleted");
        cluster.sh(&format!("pactfs backup restore spoilt --point {older} /2 /again; pactfs rm /again"));
    }
}

#[test]
fn a_killed_first_run_is_no_point_and_leaves_its_room_to_the_next() {
    let cluster = with_large_blocks();
    let Some(_disk) = Mounted::small_disk(&cluster, "34m") else { return };
    drop(stalled_create(&cluster, &[]));
    let shown = cluster.sh("until pactfs status | grep '^backup'; do sleep 1; done");
    cluster.sh("rm disk/ballast; timeout 100 pactfs backup create disk/vault; pactfs backup verify disk/vault");
    assert!(shown.contains("no point yet"), "{shown}");
}

#[test]
fn a_run_is_waited_for_while_it_lives_and_dismissed_once_it_is_silent() {
    let cluster = with_large_blocks();
    let Some(_disk) = Mounted::small_disk(&cluster, "34m") else { return };
    let mut first = stalled_create(&cluster, &["--afresh"]);
    let mut second = Background::create_until(&cluster, &[], "waiting for another");
    cluster.sh(&format!("kill -STOP {}; mount -o remount,size=200m disk", first.0.id()));
    assert!(second.0.wait().unwrap().success());
    cluster.sh(&format!("pactfs backup prune --keep 1 disk/vault; kill -CONT {}", first.0.id()));
    assert!(first.0.wait().unwrap().success());
    assert_eq!(cluster.json("backup verify disk/vault")["points"], 2);
}

#[test]
fn a_draft_outlasts_its_run_and_pruning_but_is_not_used_once_a_pack_has_gone() {
    let cluster = Cluster::new();
    let Some(_disk) = Mounted::small_disk(&cluster, "2m") else { return };
    cluster.sh("head -c 100K /dev/urandom | pactfs put - /a; pactfs truncate --size 300GiB /a
        head -c 1M /dev/urandom | pactfs put - /b");
    for (loss, sent_kib) in [("true", 1024), ("find disk/vault/packs -size +99k -delete", 1124)] {
        cluster.sh("rm -rf disk/vault; head -c 1M /dev/zero > disk/ballast");
        for _ in 0..2 {
            drop(Background::create_until(&cluster, &["--afresh"], "waiting for the target"));
        }
        cluster.sh(&format!("pactfs backup prune --keep 1 disk/vault; rm disk/ballast; {loss}"));
        assert_eq!(cluster.json("backup create disk/vault")["bytes_sent"], sent_kib << 10);
        cluster.sh("pactfs backup prune --keep 1 disk/vault; pactfs backup verify disk/vault");
    }
}

#[test]
fn a_run_afresh_goes_on_from_a_draft_only_if_its_bytes_are_sound() {
    let cluster = Cluster::new();
    let Some(_disk) = Mounted::small_disk(&cluster, "2m") else { return };
    cluster.sh("head -c 100K /dev/urandom | pactfs put - /a; pactfs truncate --size 300GiB /a
        head -c 1M /dev/urandom | pactfs put - /b");
    let rot =
        "echo rotten | dd of=$(find disk/vault/packs -size +99k -size -200k ! -name '*#*') bs=1 seek=9999 conv=notrunc";
    // A link to itself gives an error that might pass, as a bad sector does.
    let unreadable = "p=$(find $PWD/disk/vault/packs -size +99k -size -200k ! -name '*#*'); rm $p; ln -s $p $p";
    for (damage, sent_kib) in [("true", 1024), (rot, 1124), (unreadable, 1124)] {
        cluster.sh("rm -rf disk/vault; head -c 1M /dev/zero > disk/ballast");
        drop(Background::create_until(&cluster, &["--afresh"], "waiting for the target"));
        cluster.sh(&format!("rm disk/ballast; {damage}"));
        assert_eq!(cluster.json("backup create disk/vault --afresh")["bytes_sent"], sent_kib << 10);
        cluster.sh("pactfs backup verify disk/vault");
    }
}

#[test]
fn a_damaged_manifest_hides_no_other_point() {
    let cluster = Cluster::new();
    let [first, second, third] =
        [(); 3].map(|()| cluster.json("backup create vault")["point"].as_str().unwrap().to_owned());
    cluster
        .try_sh(&format!("truncate -s 10 vault/points/{second}; pactfs backup list vault > listed"))
        .failed(1, &second);
    assert_eq!(cluster.sh("cut -d ' ' -f 1 listed"), format!("POINT\n{first}\n{third}\n"));
}

#[test]
fn the_metadata_is_not_backed_up_into_its_own_cluster() {
    if !can_mount() {
        return;
    }
    let cluster = Cluster::new();
    let _mounted = Mounted(&cluster);
    cluster.sh("mkdir disk");
    let _mount = Background(cluster.command(["mount", "disk"]).spawn().unwrap());
    eventually("it is mounted", || cluster.try_sh("mountpoint disk").code == Some(0));
    cluster.try_sh("pactfs admin backup disk/monday").failed(1, "this very cluster");
    assert_eq!(cluster.sh("pactfs admin backup monday >&2; ls disk"), "");
}

#[test]
fn a_target_with_no_byte_free_can_be_pruned_with_or_without_its_spare_room() {
    let cluster = Cluster::new();
    let Some(_disk) = Mounted::small_disk(&cluster, "1m") else { return };
    for loss in ["true", "rm disk/vault/spare-room"] {
        cluster.sh(&format!(
            "for day in 1 2; do echo $day | pactfs put - /notes; pactfs backup create disk/vault; done; {loss}
            cat /dev/zero > disk/ballast || pactfs backup prune --keep 1 disk/vault --timeout 5s; rm disk/ballast"
        ));
        assert_eq!(cluster.json("backup verify disk/vault")["points"], 1);
    }
}

#[test]
fn a_silent_server_is_given_up_after_the_timeout() {
    let server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let listing = Cluster::stopped(small()).try_sh(&format!(
        "env -i PATH=$PATH AWS_ACCESS_KEY_ID=a AWS_SECRET_ACCESS_KEY=b AWS_ENDPOINT_URL=http://{} \
         timeout 100 pactfs backup list s3://vault --timeout 1s",
        server.local_addr().unwrap()
    ));
    listing.failed(1, "has not answered for 1s");
}

#[test]
fn a_service_can_read_and_prune_what_tasks_of_other_accounts_have_sent() {
    if !rustix::process::geteuid().is_root() {
        return skip("it takes root to change accounts");
    }
    let cluster =
        Cluster::stopped(ClusterShape { schedulers: 1, workers: 1, task_accounts: Some(fresh_accounts()), ..small() });
    cluster.sh("chmod 711 .; install $(which pactfs) program; install -d -m 777 -o 65534 vault");
    cluster.up().unwrap();
    let said = cluster.sh("install -o 65534 $PACTFS_CLUSTER service.toml; umask 022
        service() { setpriv --reuid 65534 --regid 65534 --clear-groups ./program --cluster service.toml backup $* --json; }
        for day in 1 2; do echo $day | pactfs put - /notes; service create vault --workers-above 1; done
        service prune --keep 1 vault; service verify vault");
    assert_eq!(said.replace(' ', "").matches(r#""bytes_sent_by_workers":2"#).count(), 2, "{said}");
}

#[test]
fn a_target_on_the_clusters_own_mount_is_refused() {
    if !can_mount() {
        return;
    }
    let cluster = Cluster::new();
    cluster.sh("mkdir disk");
    let _mount =
        (Mounted(&cluster), Background(cluster.command(["mount", "disk"]).stdout(Stdio::null()).spawn().unwrap()));
    eventually("it is mounted", || cluster.try_sh("mountpoint disk").code == Some(0));
    cluster.try_sh("pactfs backup create disk/vault").failed(1, "in this very cluster");
}

#[test]
fn a_target_whose_files_cannot_be_examined_does_not_pass_for_empty() {
    let cluster = Cluster::new();
    cluster.sh("pactfs backup create vault; chmod 400 vault/catalog vault/points");
    let is_root = rustix::process::geteuid().is_root();
    let obeying_modes = if is_root { "setpriv --bounding-set -dac_override,-dac_read_search" } else { "" };
    let listing = cluster.try_sh(&format!("{obeying_modes} pactfs backup list vault"));
    cluster.sh("chmod 700 vault/catalog vault/points");
    listing.failed(1, "Permission denied");
}

#[test]
fn targets_with_one_address_on_two_machines_are_watched_apart() {
    if !rustix::process::geteuid().is_root() {
        return skip("it takes root to name a machine");
    }
    let cluster = Cluster::new();
    let create =
        |machine, flags| format!("unshare --uts sh -c 'hostname {machine}; pactfs backup create vault {flags}'");
    cluster.sh(&format!("{}; mv vault near; {}; mv vault far", create("near", ""), create("far", "--afresh")));
    cluster.try_sh(&create("far", "")).failed(1, "mount its disk");
    cluster.sh(&format!("mv near vault; {}; {}", create("near", ""), create("sharing-with-near", "")));
    let shown = cluster.sh("until pactfs status | grep /vault; do sleep 1; done");
    assert!(shown.lines().count() == 3 && shown.contains("/vault on far is"), "{shown}");
    // That is where release 0.4.0 keeps the record, and looks for it after going back.
    let address = cluster.scratch().canonicalize().unwrap().join("vault");
    cluster.sh(&format!(
        "pactfs stat /.pactfs/backups/targets/{:.32}",
        blake3::hash(address.as_os_str().as_encoded_bytes()).to_hex()
    ));
}

#[test]
fn a_run_afresh_does_not_wait_for_an_unreadable_manifest() {
    Cluster::new().sh("pactfs backup create vault; m=$(echo $PWD/vault/points/*); rm $m; ln -s $m $m
        timeout 100 pactfs backup create vault --afresh");
}

/// The other disk is another target, or a clone of this one.
#[test]
fn no_point_lacks_packs_for_another_disk_having_been_mounted_for_a_while() {
    for make_other in ["pactfs backup create other", "cp -a disk/vault other"] {
        let cluster = with_large_blocks();
        let Some(_disk) = Mounted::small_disk(&cluster, "1m") else { return };
        cluster.sh(&format!(
            r#"pactfs backup create disk/vault; {make_other}; head -c 150M /dev/urandom | pactfs put - /reads
            pactfs backup create disk/vault 2> said & creating=$!; trap 'kill $(jobs -pr) || true' EXIT
            until grep -qs 'No space' said; do sleep 0.1; done
            mount --bind other disk/vault
            until ! kill -0 $creating || find other -size +8M ! -name '*#*' | grep .; do sleep 0.02; done
            umount --lazy disk/vault; mount -o remount,size=400m disk
            wait $creating || pactfs backup create disk/vault; pactfs backup verify disk/vault"#
        ));
    }
}

#[test]
fn a_run_that_waits_for_room_ends_when_another_target_takes_the_place_of_its_own() {
    let cluster = Cluster::new();
    let Some(_disk) = Mounted::small_disk(&cluster, "1m") else { return };
    cluster.sh(
        "pactfs backup create disk/vault; pactfs backup create other; head -c 2M /dev/urandom | pactfs put - /reads",
    );
    let mut creating = Background::create_until(&cluster, &[], "waiting for the target");
    cluster.sh("mount --bind other disk/vault");
    eventually("it has failed", || creating.0.try_wait().unwrap().is_some_and(|status| !status.success()));
}

#[test]
fn a_run_that_waits_for_its_target_makes_no_point_of_a_cluster_that_was_restored_meanwhile() {
    let Some(SmallDisks(cluster)) = &SmallDisks::around(Cluster::new) else { return };
    cluster.sh("mkdir disk; mount -t tmpfs -o size=64m small disk; pactfs admin backup monday
        echo precious | pactfs put - /tuesday; pactfs backup create disk/vault; mount -o remount,ro disk
        (timeout 200 pactfs backup create disk/vault || true; touch ended) &> said < /dev/null &");
    eventually("it waits", || cluster.try_sh("grep 'waiting for the target' said").code == Some(0));
    crate::restores::lose_namenodes(cluster, "old");
    cluster.sh("pactfs --timeout 5m admin restore monday; pactfs --timeout 5m admin restore --finish; mount -o remount,rw disk");
    eventually("it ends", || cluster.scratch().join("ended").exists());
    let said = cluster.sh("cat said");
    assert!(said.contains("rolled back or restored"), "{said}");
    cluster
        .sh("pactfs backup prune --keep 1 disk/vault; pactfs backup restore disk/vault /tuesday; umount --lazy disk");
    assert_eq!(cluster.cat("/tuesday"), b"precious\n");
}
