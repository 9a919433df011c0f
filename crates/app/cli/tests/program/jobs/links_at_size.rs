//! Links in an output are judged however many or deep they are, and a tree with long paths can be changed.

use std::time::Duration;

use super::rig::{Rig, check_says};

fn folders(count: usize) -> String {
    format!("/{:0199}", 0).repeat(count)
}

#[test]
fn a_dangling_link_is_refused_even_if_its_published_path_would_be_too_long() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    let run = |target: &str| {
        let (output, deep) = (folders(10), folders(15));
        let command = format!("mkdir -p d{deep}; touch d{deep}/file; ln -s {target} d{deep}/link");
        let spec = format!(
            "name = '{target}'\ninput = ['/in']\noutput = '/{target}{output}'\nmap.command = '{command}'\nmap.outputs = ['d']"
        );
        std::fs::write(rig.local.join("deep.toml"), spec).unwrap();
        format!("pactfs job run {}/deep.toml", rig.local.display())
    };
    check_says(&rig.refused(&run("nothing")), &["lead nowhere"]);
    rig.sh(&run("file"));
}

#[test]
fn a_task_may_leave_thousands_of_links_to_its_machines_older_files() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.sh(&format!("cd {}; mkdir reference; seq -f reference/contig-%05g.fa 1000 | xargs touch", rig.local.display()));
    // A file counts as older only by whole seconds.
    std::thread::sleep(Duration::from_secs(3));
    let stages = "map.command = 'mkdir links; ln -s $LOCAL/reference/* links'\nmap.outputs = ['links']";
    rig.sh(&format!("pactfs job run {}", rig.spec("farm", "/in", stages)));
    assert_eq!(rig.sh("pactfs ls /out/farm/links | wc -l"), "1000\n");
}

#[test]
fn a_tree_with_a_path_near_the_limit_can_be_changed_and_one_beyond_it_is_refused() {
    let (rig, deep) = (Rig::new(1, 1), folders(20));
    rig.sh(&format!("echo ACGT | pactfs put - /run{deep}/reads; pactfs chown -R bob /run"));
    check_says(&rig.sh(&format!("pactfs ls -l /run{deep}")), &["bob"]);
    rig.sh(&format!("pactfs mkdir /top; pactfs mv /run /top{}", folders(1)));
    check_says(&rig.try_sh("pactfs chown -R ann /top").stderr, &["over 4096 bytes"]);
}
