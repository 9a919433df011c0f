//! The times that `make` goes by, within a transaction and after it.

use pactfs_cluster::ClusterShape;

use super::{Mounted, cluster, cluster_with};
use crate::support::small;

const MAKEFILE: &[u8] = b"out: src\n\tcp src out\n";

#[test]
fn a_commands_write_is_newer_than_what_the_transaction_built_before_it() {
    let Some(cluster) = cluster(&["make"]) else { return };
    cluster.put("/Makefile", MAKEFILE);
    cluster.put("/src", b"1");
    cluster.sh("pactfs run --mount -- sh -ec 'cd $PACTFS_MOUNT; make -s; printf 2 | pactfs put - /src; make -s'");
    assert_eq!(cluster.cat("/out"), b"2");
}

#[test]
fn a_source_that_is_touched_after_a_build_stays_the_newer() {
    let Some(cluster) = cluster(&["make", "python3"]) else { return };
    let _mounted = Mounted::new(&cluster, "mount");
    cluster.put("/Makefile", MAKEFILE);
    for touch in ["touch src", r#"python3 -Ic "import os; os.utime(\"src\")""#] {
        cluster.sh("printf 0 > mount/out; printf 1 > mount/src");
        cluster.sh(&format!("pactfs run --mount -- sh -ec 'cd $PACTFS_MOUNT; make -s; {touch}'"));
        assert_eq!(cluster.sh("make -qs -C mount || echo outdated"), "outdated\n", "{touch}");
    }
}

#[test]
fn a_tasks_change_is_no_older_than_what_was_made_of_the_old_bytes_meanwhile() {
    let Some(cluster) = cluster_with(ClusterShape { schedulers: 1, workers: 1, ..small() }, &["make"]) else { return };
    let _mounted = Mounted::new(&cluster, "mount");
    cluster.put("/w/Makefile", MAKEFILE);
    cluster.put("/in", b"x\n");
    let placed = format!("mount = true\nmount_at = {:?}", cluster.scratch().join("site"));
    cluster.sh("mkdir site");
    for (name, how) in [("plain", "mount = true"), ("placed", &placed)] {
        cluster.sh("printf old > mount/w/src; rm -f mount/w/out");
        let sign = cluster.scratch().join(name).display().to_string();
        let work =
            format!("printf new > $PACTFS_MOUNT/w/src; touch {sign}; until [ -e {sign}.go ]; do sleep 0.1; done");
        let spec = format!(
            "name = '{name}'\ninput = ['/in']\noutput = '/{name}'\nduplicates = false\n[map]\n{how}\ncommand = '{work}'"
        );
        std::fs::write(cluster.scratch().join("job.toml"), spec).unwrap();
        let build =
            format!("until [ -e {sign} ] || ! kill -0 $!; do sleep 0.1; done; make -s -C mount/w; touch {sign}.go");
        cluster.sh(&format!("pactfs job run job.toml & {build}; wait $!; make -s -C mount/w"));
        assert_eq!(cluster.cat("/w/out"), b"new", "{name}");
    }
}
