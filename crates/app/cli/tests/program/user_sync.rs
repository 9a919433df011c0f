//! `user sync`, against accounts that only its own mount namespace has.

use serde_json::json;

use crate::support::Cluster;

/// `sync FLAGS` runs with the files `passwd` and `group` in place of the machine's.
const SYNC: &str = r#"sync() { unshare --map-root-user --mount sh -ec 'for it in passwd group; do mount --bind $it /etc/$it; done
    exec pactfs user sync --from-group staff "$@"' sync "$@"; }
"#;

#[test]
fn users_follow_the_directory_unless_it_seems_to_be_down() {
    let cluster = Cluster::new();
    let sync = |script: &str| cluster.try_sh(&format!("{SYNC}{script}"));
    let plan = |script: &str| serde_json::from_slice::<serde_json::Value>(&sync(script).succeeded()).unwrap();
    cluster.add_user("prometheus", "robots");
    cluster.add_user("ada", "old");
    cluster.sh(r#"{ printf '%s:x:%s:%s:::\n' ada 501 601 bob 502 600 admin 503 600 eve 504 601
            for n in $(seq 10); do echo "user$n:x:7$n:600:::"; done; } > passwd
        printf '%s\n' staff:x:600:ada,gone lab:x:601:bob 'domain users:x:602:ada' > group"#);
    let before = cluster.sh("pactfs user list");
    let planned = plan("sync --keep prometheus --dry-run --json");
    assert_eq!(cluster.sh("pactfs user list"), before);
    assert_eq!(plan("sync --keep prometheus --json"), planned);
    assert_eq!(planned["added"][0], json!({"name": "bob", "groups": ["staff", "lab"]}));
    assert_eq!(planned["updated"], json!([{"name": "ada", "groups": ["lab", "staff"]}]));
    assert_eq!(
        (planned["added"].as_array().unwrap().len(), &planned["skipped"]),
        (11, &json!(["admin", "domain users"]))
    );
    cluster.sh("pactfs --cluster ada.toml mkdir /ada; pactfs ls -l / | grep ' lab '");
    assert_eq!(plan("sync --keep prometheus --json")["unchanged"], 12);

    sync("sed -i 's/:ada,gone/:/' group; sync").failed(1, "would revoke 2 of 13 users");
    cluster.sh("pactfs --cluster ada.toml ls /");
    assert_eq!(plan("sync --keep prometheus --json")["revoked"], json!(["ada"]));
    cluster.try_sh("pactfs --cluster ada.toml ls /").failed(1, "has been revoked");
    assert_eq!(
        plan("sed -i 's/:600:$/:600:ada/' group; sync --keep prometheus --json")["left_revoked"],
        json!(["ada"])
    );
    assert_eq!(plan("sync --keep prometheus --readmit --json")["added"][0]["name"], "ada");
    cluster.try_sh("pactfs --cluster ada.toml ls /").failed(1, "has been revoked");

    sync("echo > passwd; sync").failed(1, "the directory may be down");
    assert_eq!(plan("sync --force --json")["revoked"].as_array().unwrap().len(), 13);
    sync("echo > group; sync --force").failed(1, "has no group called staff");
}

#[test]
fn an_awkward_user_or_group_opens_nothing_and_stops_nobody_else() {
    let cluster = Cluster::new();
    let printed = cluster.sh(&format!(
        r#"{SYNC}printf '%s:x:%s:%s:::\n' ada 501 601 busy 502 602 sam 503 602 late 504 602 > passwd
        printf '%s\n' staff:x:600:ada,busy,sam 'smith lab:x:601:' lab:x:602: students:x:603:sam,$(seq -s, -f student%05g 90000) staff:x:600:late > group
        seq 1000 2100 | sed 's/.*/g&:x:&:busy/' >> group
        sync --json"#
    ));
    let plan: serde_json::Value = serde_json::from_str(&printed).unwrap();
    let added = [
        ("ada", ["ada@alone", "staff"].as_slice()),
        ("late", &["lab", "staff"]),
        ("sam", &["lab", "staff", "students"]),
    ];
    assert_eq!(plan["added"], json!(added.map(|(name, groups)| json!({"name": name, "groups": groups}))));
    assert_eq!(plan["in_too_many_groups"], json!(["busy"]));
}

#[test]
fn a_directory_that_has_lost_its_groups_changes_nothing() {
    let cluster = Cluster::new();
    let sync = |script: &str| cluster.try_sh(&format!("{SYNC}{script}"));
    let accounts = r"printf '%s:x:%s:%s:::\n' ada 501 601 bob 502 601 eve 503 602 > passwd";
    sync(&format!(r"{accounts}; printf '%s\n' staff:x:600:ada,bob,eve lab:x:601: own:x:602: > group; sync"))
        .succeeded();
    let before = cluster.sh("pactfs user list");
    sync("sed -i /^own/d group; sync").succeeded();
    sync("sed -i /^lab/d group; sync").failed(1, "3 of 3 users are in groups that this machine no longer knows");
    assert_eq!(cluster.sh("pactfs user list"), before);
}

#[test]
fn one_forced_run_settles_that_a_primary_group_is_gone() {
    let cluster = Cluster::new();
    let printed = cluster.sh(&format!(
        r"{SYNC}printf '%s:x:%s:%s:::\n' ada 501 601 bob 502 601 > passwd
        printf '%s\n' staff:x:600:ada,bob lab:x:601: > group; sync > /dev/null
        sed -i /^lab/d group; sync --force; sync"
    ));
    assert_eq!(printed, "update ada, in 601, staff\nupdate bob, in 601, staff\n0 unchanged\n2 unchanged\n");
}
