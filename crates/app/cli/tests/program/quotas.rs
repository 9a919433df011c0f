//! Quotas as users and administrators meet them.

use serde_json::json;

use crate::support::Cluster;

#[test]
fn a_quota_holds_across_a_failover_and_stops_an_endless_upload() {
    let cluster = Cluster::new();
    cluster.add_user("ada", "lab");
    let ada = |script: &str| cluster.try_sh(&format!("export PACTFS_CLUSTER=ada.toml; {script}"));
    cluster.sh("pactfs quota set --user ada --bytes 1KiB; pactfs quota set --user ada --files 3");
    ada("pactfs quota set --user ada --bytes none").failed(1, "only an administrator");
    ada("head -c 1000 /dev/zero | pactfs put - /tree/first").succeeded();

    cluster.sh(&format!("pactfs cluster kill --dir cluster {}", cluster.json("status")["coordinator"]));
    ada("pactfs cp /tree/first /second").failed(1, "user ada may own 1024 bytes, has 1000, and would get 1000 more");
    ada("pactfs mkdir -p /a/b").failed(1, "user ada may own 3 files");
    ada("pactfs put - /endless < /dev/zero").failed(1, "not committed yet");
    assert_eq!(
        cluster.json("--cluster ada.toml quota list"),
        json!([
            {"kind": "user", "name": "ada", "bytes": 1000, "bytes_max": 1024, "files": 2, "files_max": 3},
            {"kind": "group", "name": "lab", "bytes": 1000, "bytes_max": null, "files": 2, "files_max": null},
        ])
    );
    cluster.sh("pactfs quota set --user ada --bytes none --files none");
    ada("pactfs cp /tree/first /second").succeeded();
}
