//! `group_files`, with which small files share a map.

use super::rig::{Rig, check_says};

#[test]
fn small_files_share_maps_up_to_the_split_and_each_is_read_by_itself() {
    let rig = Rig::new(1, 2);
    rig.sh("mkdir in; cd in; for n in $(seq 1000 3499); do printf $n > a$n; done
            echo packed | gzip > b.gz; : > c; seq 2000000 > d; echo last > e; cd ..; pactfs put -r in /in");
    let expected = rig.sh("seq 1000 3499; echo packed; seq 2000000; echo last");
    // A map has 1,000 files at most. With the smaller split `d` is cut in two, and with the larger it is too large to read at once.
    for (name, split, maps) in [("cut", "8MiB", 6), ("whole", "64MiB", 3)] {
        let rest = format!("group_files = true\nsplit = '{split}'\nmap.command = 'cat -'");
        assert!(rig.run(name, "/in", &rest) == expected, "{name}");
        assert_eq!(rig.status(name).tasks, maps);
    }
    check_says(&rig.sh("pactfs why /out/whole/part-00001"), &["/in/a2000", "/in/a2999"]);

    rig.put("/in/a1500", "nul\0");
    let spec = rig.spec("bad", "/in", "group_files = true\nmax_attempts = 1\nmap.command = 'cat -'");
    check_says(&rig.refused(&format!("pactfs job run {spec}")), &["1000 files from /in/a1000", "/in/a1500"]);
    let spec = rig.spec("names", "/in", "format = 'files'\ngroup_files = true\nmap.command = 'true'");
    check_says(&rig.refused(&format!("pactfs job run {spec}")), &["`group_files` works only"]);
}

#[test]
fn resuming_minds_every_file_of_a_finished_map_and_skipping_lists_every_file() {
    let rig = Rig::new(1, 2);
    for (name, line) in [("a", "one"), ("b", "two"), ("c", "bad"), ("d", "end")] {
        rig.put(&format!("/in/{name}"), format!("{line}\n"));
    }
    let rest = "group_files = true\nsplit = 8\nkeep_going = true\nmax_attempts = 1\nmap.command = 'awk \"/bad/ { exit 1 } 1\"'";
    check_says(&rig.refused(&format!("pactfs job run {}", rig.spec("j", "/in", rest))), &["1 of 2 map tasks failed"]);
    rig.put("/in/b", "new\n");
    check_says(&rig.refused("pactfs job resume j --skip-failed"), &["/in/b has changed"]);
    rig.put("/in/b", "longer\n");
    check_says(&rig.refused("pactfs job resume j --accept /in/b"), &["the list of its tasks has changed"]);
    rig.put("/in/b", "new\n");
    rig.sh("pactfs job resume j --skip-failed --accept /in/b");
    assert_eq!(rig.output("j"), "1\t/in/c\n1\t/in/d\none\ntwo\n");
}
