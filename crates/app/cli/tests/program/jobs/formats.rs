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
