//! Neither a task nor the scheduler's orders can keep a worker from getting on.

use pactfs_job_api::JobState;

use super::rig::Rig;
use crate::support::can_mount;
use crate::support::{eventually, random_bytes};

fn await_publication(rig: &Rig, name: &str) {
    eventually(&format!("{name} was published"), || rig.status(name).state == JobState::Published);
}

/// The kernel holds a pipe's lock for as long as a splice into it waits, and whoever reads the pipe then waits too.
#[test]
fn tasks_that_splice_from_a_quiet_socket_do_not_stop_their_worker() {
    let rig = Rig::new(1, 5);
    rig.put("/four", "1\n2\n3\n4\n");
    let script = "import os, signal, socket, sys, threading
signal.alarm(300)
def relay(out):
    server = socket.create_server(('127.0.0.1', 0))
    peer = socket.create_connection(server.getsockname())
    line, _ = server.accept()
    os.write(out, b'downloading' * 20000)
    open(f'{sys.argv[1]}-{out}', 'w').close()
    os.splice(line.fileno(), out, 4096)
for out in 1, 2: threading.Thread(target=relay, args=[out]).start()";
    std::fs::write(rig.local.join("quiet.py"), script).unwrap();
    let stage =
        "format = 'each-line'\nduplicates = false\nmap.command = 'python3 $LOCAL/quiet.py $LOCAL/at-$PACTFS_LINE'";
    rig.sh(&format!("pactfs job submit {}", rig.spec("quiet", "/four", stage)));
    eventually("all were splicing", || rig.sh("find local -name 'at-*' | wc -l") == "8\n");
    rig.sh(&format!("pactfs job submit {}", rig.spec("other", "/four", "map.command = 'cat'")));
    await_publication(&rig, "other");
    assert_eq!(rig.status("quiet").counters.failed_attempts, 0);
    rig.sh("pactfs job cancel quiet");
    rig.await_tidiness();
}

/// As `pv` does. The splice then waits for the very worker that reads the pipe.
#[test]
fn tasks_may_send_files_of_data_to_stdout_with_sendfile() {
    if !can_mount() {
        return;
    }
    let rig = Rig::new(1, 8);
    (0..8).for_each(|file| rig.put(&format!("/in/{file}"), random_bytes(3 << 20)));
    let script =
        "import os, sys\nfile = os.open(sys.argv[1], os.O_RDONLY)\nwhile os.sendfile(1, file, None, 1 << 20): pass";
    std::fs::write(rig.local.join("send.py"), script).unwrap();
    let stage = "format = 'files'\nmap = { data = true, command = 'python3 $LOCAL/send.py $PACTFS_DATA$PACTFS_INPUT' }";
    rig.sh(&format!("pactfs job submit {}", rig.spec("job", "/in", stage)));
    await_publication(&rig, "job");
    assert!((0..8).all(|file| rig.cat(&format!("/out/job/part-0000{file}")) == rig.cat(&format!("/in/{file}"))));
}

#[test]
fn a_run_is_saved_once_however_often_its_holder_is_told_to() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.arm("saving-run");
    let stages = "duplicates = false\nmap.command = 'cat'\nreduce = { command = 'cat > all', outputs = ['all'] }";
    rig.sh(&format!("pactfs job submit {}", rig.spec("job", "/in", stages)));
    rig.reach("saving-run");
    // The second repeat shows that the first has had as long as the scheduler gives it.
    for _ in 0..2 {
        rig.arm("told-to-save");
        eventually("the order was repeated", || {
            assert_eq!(rig.status("job").state, JobState::Running, "a second saver has overtaken the first");
            rig.local.join("told-to-save.reached").exists()
        });
        rig.release("told-to-save");
    }
    rig.release("saving-run");
    await_publication(&rig, "job");
}
