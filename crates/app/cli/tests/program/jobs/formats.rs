//! Jobs on a cluster whose upgrade has not been finalized.

use super::rig::{Rig, check_says};
use crate::support::Cluster;

#[test]
fn a_setting_that_format_1_cannot_store_is_refused_until_the_upgrade_is_finalized() {
    if !crate::support::can_mount() {
        return;
    }
    let cluster = Cluster::stopped(Rig::settings(1, 1));
    cluster.sh("PACTFS_NEWEST_FORMAT=1 pactfs cluster up --dir cluster; pactfs cluster down --dir cluster");
    cluster.sh("pactfs cluster up --dir cluster; echo x | pactfs put - /in");
    for (name, setting) in [("plain", "data"), ("owning", "own_data")] {
        let spec =
            format!("name = 'job'\ninput = ['/in']\noutput = '/out'\nmap = {{ {setting} = true, command = 'cat' }}");
        std::fs::write(cluster.scratch().join(name), spec).unwrap();
    }
    cluster.try_sh("pactfs job run owning").failed(1, "admin upgrade finalize");
    cluster.sh("pactfs job run plain; pactfs admin upgrade finalize");

    check_says(&cluster.sh("pactfs job run plain"), &["nothing ran"]);
    cluster.try_sh("pactfs job run owning").failed(1, "a different job of yours");
    cluster.sh("pactfs rm -r /out; pactfs job run --again owning");
    assert_eq!(cluster.cat("/out/part-00000"), b"x\n");
}

#[test]
fn a_first_site_path_outdates_only_the_jobs_that_met_a_link_which_it_redirects() {
    let cluster = Cluster::stopped(Rig::settings(1, 1));
    cluster.sh("PACTFS_NEWEST_FORMAT=3 pactfs cluster up --dir cluster; pactfs cluster down --dir cluster
        pactfs cluster up --dir cluster; echo x | pactfs put - /in; pactfs mkdir /out
        pactfs ln -s /in /plain; pactfs ln -s /pactfs/in /redirected");
    for name in ["plain", "redirected"] {
        let map = format!("map.command = 'cat; pactfs cat /{name} || echo missing'");
        let spec = format!("name = '{name}'\ninput = ['/in']\noutput = '/out/{name}'\n{map}");
        std::fs::write(cluster.scratch().join(name), spec).unwrap();
    }
    cluster.sh("pactfs job run plain; pactfs job run redirected; pactfs admin upgrade finalize");
    assert_eq!(cluster.cat("/out/redirected/part-00000"), b"x\nmissing\n");
    check_says(&cluster.sh("pactfs job run redirected"), &["nothing ran"]);

    cluster.sh("pactfs admin set-site-path /pactfs");
    check_says(&cluster.sh("pactfs job run plain"), &["nothing ran"]);
    cluster.try_sh("pactfs job run redirected").failed(1, "/redirected has changed");
}

#[test]
fn a_chain_from_before_format_4_can_skip_maps_and_leaves_their_list_out() {
    let cluster = Cluster::stopped(Rig::settings(1, 1));
    cluster.sh("PACTFS_NEWEST_FORMAT=3 pactfs cluster up --dir cluster; pactfs cluster down --dir cluster
        pactfs cluster up --dir cluster; printf 'a\nbad\n' | pactfs put - /in");
    for (name, rest) in [
        ("first", "input = ['/in']\nformat = 'each-line'\nkeep_going = true\nmap.command = 'grep -v bad'"),
        ("second", "input = ['/first']\nafter = ['first']\nmap.command = 'cat'"),
    ] {
        std::fs::write(cluster.scratch().join(name), format!("name = '{name}'\noutput = '/{name}'\n{rest}")).unwrap();
    }
    cluster.try_sh("pactfs job submit first; pactfs job run second").failed(1, "first");
    cluster.sh("pactfs admin upgrade finalize; pactfs job resume first --skip-failed; pactfs job wait second");
    assert_eq!(cluster.sh("pactfs ls /second; pactfs cat /second/part-00000"), "part-00000\na\n");
}

/// It runs this program, in an older format.
fn unfinalized(format: u16) -> Cluster {
    let cluster = Cluster::stopped(Rig::settings(1, 1));
    cluster.sh(&format!(
        "PACTFS_NEWEST_FORMAT={format} pactfs cluster up --dir cluster; pactfs cluster down --dir cluster
         pactfs cluster up --dir cluster; echo x | pactfs put - /in; echo x | pactfs put - /tool"
    ));
    cluster
}

#[test]
fn a_record_without_modes_proves_nothing_once_a_mode_has_changed() {
    let cluster = unfinalized(4);
    let spec = "name = 'job'\ninput = ['/in']\noutput = '/out/job'\nmap.command = 'pactfs ls -l /tool'";
    std::fs::write(cluster.scratch().join("job"), spec).unwrap();
    check_says(&cluster.sh("pactfs job run job; pactfs admin upgrade finalize; pactfs job run job"), &["nothing ran"]);
    cluster.try_sh("pactfs mkdir /out/exclude; pactfs job run job").failed(1, "/out has changed");
    check_says(&cluster.sh("pactfs rm -r /out/exclude; pactfs job run job"), &["nothing ran"]);
    cluster.try_sh("pactfs chmod 755 /tool; pactfs job run job").failed(1, "/tool has changed");
}

#[test]
fn a_job_that_runs_across_finalizing_is_not_outdated_by_its_own_changes() {
    for format in [5, 6] {
        let cluster = unfinalized(format);
        let here = cluster.scratch().display();
        let spec = format!(
            "name = 'job'\ninput = ['/in']\noutput = '/out'\nduplicates = false
             setup.command = 'pactfs chmod 755 /tool; pactfs ln /tool /link'
             map.command = 'touch {here}/mapping; until [ -e {here}/go ]; do sleep 0.1; done; cat'
             reduce.command = 'pactfs cat /tool; cat'"
        );
        std::fs::write(cluster.scratch().join("job"), spec).unwrap();
        cluster.sh("pactfs job submit job");
        crate::support::eventually("its map had begun", || cluster.scratch().join("mapping").exists());
        let finishing = "pactfs admin upgrade finalize; touch go; pactfs job wait job; pactfs job run job";
        check_says(&cluster.sh(finishing), &["nothing ran"]);
    }
}

#[test]
fn a_job_from_before_empty_folders_were_shipped_is_the_same_job_afterwards() {
    let cluster = unfinalized(6);
    let spec = "name = 'job'\ninput = ['/in']\noutput = '/out'\nreplace = true\nmap = { files = ['tool'], command = 'ls -A tool' }";
    std::fs::write(cluster.scratch().join("job"), spec).unwrap();
    cluster.sh("mkdir tool; touch tool/run; pactfs job run job; mkdir tool/empty");
    check_says(&cluster.sh("pactfs job run job"), &["nothing ran"]);
    check_says(&cluster.sh("pactfs admin upgrade finalize; pactfs job run job"), &["nothing ran"]);
    cluster.sh("pactfs job run --again job");
    assert_eq!(cluster.cat("/out/part-00000"), b"empty\nrun\n");
    check_says(&cluster.sh("pactfs job run job; rmdir tool/empty"), &["nothing ran"]);
    cluster.try_sh("pactfs job run job").failed(1, "a different job");
    cluster.sh("pactfs job run --again job; mkdir tool/empty");
    cluster.try_sh("pactfs job run job").failed(1, "a different job");
}
