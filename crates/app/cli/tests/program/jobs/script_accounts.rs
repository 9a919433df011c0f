//! Batch scripts on the dashboard.

use std::io::Write;
use std::net::TcpStream;

use serde_json::{Value, json};

use super::rig::{Rig, wait_for};
use super::script_runs::{check_ends, rig, submit};

fn night(rig: &Rig) -> Value {
    let pass = rig.json("dashboard")["pass"].as_str().unwrap().to_owned();
    let mut stream = TcpStream::connect(&rig.node(&rig.holder_of("scheduler")).unwrap().addr).unwrap();
    write!(stream, "GET /api/night HTTP/1.1\r\nauthorization: Bearer {pass}\r\n\r\n").unwrap();
    serde_json::from_str(std::io::read_to_string(stream).unwrap().split_once("\r\n\r\n").unwrap().1).unwrap()
}

#[test]
fn the_totals_and_the_timeline_count_each_script_once_through_a_takeover() {
    let Some(rig) = rig(4) else { return };
    check_ends(&rig, &submit(&rig, "-J pair -c 2 --array 1-2", "sleep 0.5"), &["JobState=COMPLETED"]);
    let first = wait_for("the array", || Some(night(&rig)).filter(|night| night["total"]["scripts"] == 2));
    assert!(first["users"]["ada"]["slot_ms"].as_u64() >= Some(2000), "{first}");

    check_ends(&rig, &submit(&rig, "-J bad", "exit 1"), &["JobState=FAILED"]);
    submit(&rig, "-J long", "sleep 1000");
    for _ in 0..2 {
        let all = wait_for("all bars", || Some(night(&rig)).filter(|night| night["scripts"][2].is_object()));
        let mut bars = Vec::from_iter(all["scripts"].as_array().unwrap().iter());
        bars.sort_by_key(|bar| bar["script"].as_u64());
        let bars = Vec::from_iter(bars.iter().map(|bar| [&bar["name"], &bar["state"], &bar["scripts"]]));
        assert_eq!(json!(bars), json!([["pair", "published", 2], ["bad", "failed", 1], ["long", "running", 1]]));
        assert_eq!(all["users"]["ada"]["scripts"], 3);
        let scheduler = rig.holder_of("scheduler");
        rig.kill(&scheduler).unwrap();
        rig.restart(&scheduler);
    }
}
