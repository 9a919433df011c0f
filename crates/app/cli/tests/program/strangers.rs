//! Commands that work in local folders which somebody else can change, or show names that somebody else chose.

use std::fs::File;
use std::io::Read;
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::fs::OpenOptionsExt;
use std::process::Stdio;

use rustix::fs::inotify;

use crate::support::{Cluster, eventually, small};

#[test]
fn a_cluster_folder_that_another_account_could_have_planted_is_refused() {
    let cluster = Cluster::stopped(small());
    let assert_refused = |dir: &str| {
        for command in ["up", "ps", "down"] {
            cluster.try_sh(&format!("pactfs cluster {command} --dir {dir}")).failed(1, "could have planted");
        }
    };
    cluster.sh("chmod 777 cluster");
    assert_refused("cluster");
    cluster.sh("chmod 755 cluster; pactfs cluster ps --dir cluster");
    if !rustix::process::geteuid().is_root() {
        return crate::support::skip("only root can give a folder away");
    }
    for planted in ["cluster", "cluster/cluster.toml"] {
        cluster.sh(&format!("chown 65534 {planted}"));
        assert_refused("cluster");
        cluster.sh(&format!("chown 0 {planted}"));
    }
    cluster.sh("mkdir -m 1777 tmp; mkdir tmp/{empty,above}; ln -s ../cluster tmp/link; chown -h 65534 tmp/*");
    assert_refused("tmp/link");
    for dir in ["tmp/empty", "tmp/above/demo"] {
        cluster.try_sh(&format!("pactfs init --dir {dir} --namenode a,b")).failed(1, "could have planted");
        cluster.try_sh(&format!("pactfs cluster up --dir {dir}")).failed(1, "could have planted");
    }
    assert_eq!(cluster.sh("find tmp -type f"), "");
}

/// `put` opens a folder only when it has looked at all that lies beside it, and reads no file until a namenode answers.
#[test]
fn put_follows_no_link_that_comes_into_a_tree_after_it_has_looked() {
    let cluster = Cluster::new();
    cluster.sh("mkdir -m 700 private; echo secret > private/notes");
    let swaps =
        ["ln -sf ../../private/notes tree/folder/notes", "mv tree/folder tree/aside; ln -s ../private tree/folder"];
    for swap in swaps {
        cluster.sh("rm -rf tree; mkdir -p tree/folder/below; echo harmless > tree/folder/notes");
        let mut opened = File::from(inotify::init(inotify::CreateFlags::CLOEXEC).unwrap());
        inotify::add_watch(&opened, cluster.scratch().join("tree/folder/below"), inotify::WatchFlags::OPEN).unwrap();
        ["nn1", "nn2", "nn3"].iter().for_each(|name| cluster.pause(name).unwrap());
        let pids = ["nn1", "nn2", "nn3"].map(|name| cluster.node(name).unwrap().pid.unwrap().to_string()).join(",");
        let running = format!("grep -h ^State /proc/{{{pids}}}/task/*/status | grep -v stopped || true");
        eventually("they have stopped", || cluster.sh(&running).is_empty());
        let mut put = cluster.command(["--timeout", "5m", "put", "-r", "tree", "/tree"]);
        let put = put.stderr(Stdio::piped()).spawn().unwrap();
        assert_ne!(opened.read(&mut [0; 4096]).unwrap(), 0);
        cluster.sh(swap);
        ["nn1", "nn2", "nn3"].iter().for_each(|name| cluster.resume(name).unwrap());
        let said = String::from_utf8(put.wait_with_output().unwrap().stderr).unwrap();
        assert_eq!(cluster.sh("pactfs cat /tree/folder/notes || true"), "");
        assert!(said.contains("cannot read tree/folder/notes"), "{said}");
    }
}

/// What `script` writes to a terminal.
fn shown(cluster: &Cluster, script: &str) -> String {
    let mut ours = File::options().read(true).write(true).custom_flags(libc::O_NOCTTY).open("/dev/ptmx").unwrap();
    // SAFETY: both act on a descriptor that is open, and the second gives one that nothing else owns.
    let theirs = unsafe {
        assert_eq!(libc::unlockpt(ours.as_raw_fd()), 0);
        let theirs = libc::ioctl(ours.as_raw_fd(), libc::TIOCGPTPEER, libc::O_RDWR | libc::O_NOCTTY | libc::O_CLOEXEC);
        assert!(theirs >= 0);
        File::from_raw_fd(theirs)
    };
    let mut command = cluster.prepare("bash");
    command.args(["-c", &format!("{script}; echo THE-END")]).stdout(theirs.try_clone().unwrap()).stderr(theirs);
    let (mut process, mut shown, mut byte) = (command.spawn().unwrap(), Vec::new(), [0]);
    while !shown.ends_with(b"THE-END") {
        ours.read_exact(&mut byte).unwrap();
        shown.extend(byte);
    }
    process.wait().unwrap();
    String::from_utf8(shown).unwrap()
}

#[test]
fn a_name_sends_no_escapes_to_a_terminal() {
    let (cluster, name) = (Cluster::new(), "a\x1b]0;title\x07\u{9b}2Jb");
    cluster.sh(&format!("pactfs mkdir '/{name}'; pactfs snapshot create '{name}'"));
    for command in ["ls /", "ls -l /", "snapshot list", &format!("cat '/{name}'")] {
        let shown = shown(&cluster, &format!("pactfs {command}"));
        assert!(shown.contains("a?]0;title??2Jb"), "{command}: {shown:?}");
    }
    assert_eq!(cluster.sh("pactfs ls /"), format!("{name}\n"));
}
