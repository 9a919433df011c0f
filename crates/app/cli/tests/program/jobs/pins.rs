//! What a running job keeps on the disks.

use pactfs_client::{Client, Options};

use super::rig::{FAILPOINT, Rig, check_says};
use crate::support::eventually;

#[tokio::test(flavor = "multi_thread")]
async fn a_job_with_no_data_keeps_its_input_and_nobody_elses_deleted_bytes() {
    let rig = Rig::new(1, 1);
    rig.sh("head -c 4M /dev/urandom | pactfs put - /others
        echo a | pactfs put - /in/a; echo b | pactfs put - /in/b; echo c | pactfs put - /in/c
        echo c | pactfs write --offset 4 /in/c");
    rig.arm("held");
    let stages = format!("format = 'bytes'\nduplicates = false\nmap.command = '{FAILPOINT}; failpoint held; cat'");
    rig.sh(&format!("pactfs job submit {}", rig.spec("job", "/in", &stages)));
    rig.reach("held");
    let pin = rig.json("snapshot list")[0]["name"].as_str().unwrap().to_owned();
    rig.sh("pactfs rm /others /in/c; echo changed | pactfs put - /in/b");
    let stored_kib = || rig.walk("du -skc cluster/dn*/segments | tail -1 | cut -f1");
    eventually("the other file's bytes have gone", || {
        stored_kib().is_some_and(|kib| kib.trim().parse::<u64>().unwrap() < 2048)
    });

    // This reader must come to the next coordinator no wider than it was.
    let client = Client::connect(&rig.client_config().unwrap(), Options::default()).unwrap();
    let reader = client.at(&pin).consistent().await.unwrap();
    let read = async |path: &str| reader.read_range(&path.parse().unwrap(), 0, 2).await;
    assert_eq!(read("/in/a").await.unwrap(), "a\n");
    for office in ["coordinator", "scheduler"] {
        rig.kill(&rig.holder_of(office)).unwrap();
    }
    assert_eq!(read("/in/b").await.unwrap(), "b\n");
    check_says(&read("/others").await.unwrap_err().message, &["keeps only its job's input"]);
    drop(reader);
    client.close().await;
    for command in [format!("cat --at {pin} /others"), format!("cp --at {pin} /others /back")] {
        check_says(&rig.refused(&format!("pactfs {command}")), &["keeps only its job's input"]);
    }
    rig.release("held");
    rig.sh("pactfs job wait job");
    assert_eq!(rig.output("job"), "a\nb\nc\n\0\0c\n");
    rig.await_tidiness();
    eventually("the input has gone too", || rig.json("df")["pinned_bytes"] == 0);
    rig.sh("pactfs fsck");
}
