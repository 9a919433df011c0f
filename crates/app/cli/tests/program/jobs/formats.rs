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
fn a_job_from_before_empty_folders_were_shipped_is_up_to_date_only_while_it_has_none() {
    let cluster = unfinalized(6);
    let spec = "name = 'job'\ninput = ['/in']\noutput = '/out'\nreplace = true\nmap = { files = ['tool'], command = 'ls -A tool' }";
    std::fs::write(cluster.scratch().join("job"), spec).unwrap();
    cluster.sh("mkdir tool; touch tool/run; pactfs job run job");
    check_says(&cluster.sh("pactfs admin upgrade finalize; pactfs job run job"), &["nothing ran"]);
    cluster.try_sh("mkdir tool/empty; pactfs job run job").failed(1, "cannot tell");
    cluster.sh("pactfs job run --again job");
    assert_eq!(cluster.cat("/out/part-00000"), b"empty\nrun\n");
    check_says(&cluster.sh("pactfs job run job; rmdir tool/empty"), &["nothing ran"]);
    cluster.try_sh("pactfs job run job").failed(1, "a different job");
    cluster.sh("pactfs job run --again job; mkdir tool/empty");
    cluster.try_sh("pactfs job run job").failed(1, "a different job");
}

#[test]
fn a_record_of_reads_from_an_older_format_proves_nothing_but_still_lets_its_job_resume() {
    for format in [4, 7] {
        let cluster = unfinalized(format);
        for (name, rest) in [("published", ""), ("failed", "reduce.command = 'pactfs cat /mended'")] {
            let keys = "input = ['/in']\nreplace = true\nkeep_going = true\nmax_attempts = 1\nmap.command = 'pactfs ls -l /tool'";
            std::fs::write(
                cluster.scratch().join(name),
                format!("name = '{name}'\noutput = '/{name}'\n{keys}\n{rest}"),
            )
            .unwrap();
        }
        cluster.sh("pactfs job run published; ! pactfs job run failed");
        cluster.sh("pactfs admin upgrade finalize; pactfs put /dev/null /mended; pactfs job resume failed");
        for name in ["published", "failed"] {
            cluster.try_sh(&format!("pactfs job run {name}")).failed(1, "cannot tell");
            check_says(&cluster.sh(&format!("pactfs job run --again {name}; pactfs job run {name}")), &["nothing ran"]);
        }
    }
}
