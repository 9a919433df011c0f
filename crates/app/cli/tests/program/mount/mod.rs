//! Mounts, for every day and of one transaction. `scripts/test` installs the programs that these need.

mod acls;
mod all_users;
mod appends;
mod coherence;
mod commands_beside;
mod copies;
mod counters;
mod durability;
mod everyday;
mod faults;
mod folder_leases;
mod followers;
mod growth;
mod idle_files;
mod late_answers;
mod late_mappings;
mod like_a_disk;
mod locks;
mod losses;
mod lost_answers;
mod mappings;
mod moved_folders;
mod open_files;
mod posix;
mod races;
mod recalls;
mod shared_pages;
mod shared_transaction;
mod slow_moves;
mod slurm;
mod snapshots;
mod times;
mod tools;
mod torn_reads;
mod transaction;
mod under_locks;
mod whole_changes;

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use pactfs_cluster::ClusterShape;
use rustix::process::{Pid, Signal, kill_process};

use crate::support::{Cluster, skip, small};

/// A cluster, unless this machine cannot mount or lacks one of `programs`, in which case the test is skipped.
fn cluster_with(settings: ClusterShape, programs: &[&str]) -> Option<Cluster> {
    let is_missing = |program: &&str| {
        !Command::new("sh").args(["-c", "command -v $0", program]).output().is_ok_and(|found| found.status.success())
    };
    let lack = match std::fs::File::options().read(true).write(true).open("/dev/fuse") {
        Err(error) => format!("/dev/fuse cannot be opened: {error}"),
        Ok(_) => match programs.iter().copied().chain(["fusermount3"]).find(is_missing) {
            Some(program) => format!("{program} is not installed"),
            None => {
                // Tests leave nothing alone for long, so otherwise no folder would be leased.
                let cluster = Cluster::stopped(settings);
                cluster.sh("PACTFS_LEASE_AFTER=0s pactfs cluster up --dir cluster");
                return Some(cluster);
            }
        },
    };
    skip(&lack);
    None
}

fn cluster(programs: &[&str]) -> Option<Cluster> {
    cluster_with(small(), programs)
}

/// Saves a Python program that has the usual modules, and `attempt`, which gives a call's result or the name of its
/// error. It gives the command that runs it.
///
/// A test whose writes must stay uncommitted makes them there. Any child that another test starts closes a copy of this
/// process's descriptors, which commits.
fn python(cluster: &Cluster, program: &str) -> String {
    let file = cluster.scratch().join(format!("{}.py", rand::random::<u64>()));
    let start = "import errno, fcntl, mmap, os, socket, subprocess, sys, threading, time\n\
        def attempt(call, *arguments):\n try: return call(*arguments)\n \
        except OSError as error: return errno.errorcode[error.errno]\n\
        def past_quota(write, *arguments):\n said = attempt(write, *arguments)\n \
        assert said == 'EDQUOT' or isinstance(said, int), said\nif True:";
    std::fs::write(&file, format!("{start}{program}")).unwrap();
    format!("python3 {}", file.display())
}

/// What a Python program prints, with the mounts `here`, which has these flags, and `there`. The file `f` holds "0", and
/// `HERE` is the process of that mount.
fn said_on_two_mounts(flags: &[&str], program: &str) -> Option<String> {
    let cluster = cluster(&["python3", "flock"])?;
    let mounted = [Mounted::with_flags(&cluster, "here", flags), Mounted::new(&cluster, "there")];
    cluster.put("/f", b"0");
    let start = format!(
        "
        import signal
        HERE = {}
        def sh(script):
            return subprocess.run(['bash', '-ec', script], check=True, stdout=-1, text=True).stdout",
        mounted[0].process.id()
    );
    Some(cluster.sh(&python(&cluster, &format!("{start}{program}"))))
}

/// One `pactfs mount`, on a folder in the cluster's scratch folder.
struct Mounted {
    process: Child,
    folder: PathBuf,
}

impl Mounted {
    fn new(cluster: &Cluster, name: &str) -> Self {
        Self::with_flags(cluster, name, &[])
    }

    fn with_flags(cluster: &Cluster, name: &str, flags: &[&str]) -> Self {
        Self::by(cluster, name, cluster.command(["mount", name]).args(flags))
    }

    fn by(cluster: &Cluster, name: &str, command: &mut Command) -> Self {
        let folder = cluster.scratch().join(name);
        std::fs::create_dir_all(&folder).unwrap();
        let mut process = command.stderr(Stdio::piped()).spawn().unwrap();
        let mut said = BufReader::new(process.stderr.take().unwrap()).lines().map_while(Result::ok);
        assert_eq!(said.next(), Some(format!("mounted on {name}")));
        std::thread::spawn(move || said.for_each(|line| eprintln!("{line}")));
        Self { process, folder }
    }

    fn path(&self, relative: &str) -> PathBuf {
        self.folder.join(relative)
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.process), signal).unwrap();
    }
}

impl Drop for Mounted {
    fn drop(&mut self) {
        if let Some(status) = self.process.try_wait().unwrap() {
            eprintln!("the mount on {} had ended with {status}", self.folder.display());
        } else {
            self.signal(Signal::TERM);
            self.signal(Signal::CONT);
            self.process.wait().unwrap();
        }
    }
}

/// Whether our own namespace, which a plain `pactfs mount` shares, has something mounted at or below `folder`.
fn has_mounts_here(folder: &Path) -> bool {
    String::from_utf8_lossy(&std::fs::read("/proc/self/mounts").unwrap()).contains(folder.to_str().unwrap())
}

/// Whether we, or any process that works in or was told of `folder`, have something mounted at or below it. Others are left
/// out: where `/` is not a shared mount, another test's namespace keeps a copy of whatever was mounted when it was made.
fn has_mounts(folder: &Path) -> bool {
    let names = |file: PathBuf| {
        std::fs::read(file).is_ok_and(|text| String::from_utf8_lossy(&text).contains(folder.to_str().unwrap()))
    };
    let is_ours = |process: &PathBuf| {
        names(process.join("environ"))
            || names(process.join("cmdline"))
            || process.join("cwd").read_link().is_ok_and(|cwd| cwd.starts_with(folder))
    };
    let mut processes = std::fs::read_dir("/proc").unwrap().flatten().map(|process| process.path()).filter(is_ours);
    has_mounts_here(folder) || processes.any(|process| names(process.join("mounts")))
}

/// Runs a script in an empty folder on the local disk, under an everyday mount, and as a transaction, the last two as
/// a user whom modes bind. It must print the same, and leave the same names, everywhere.
#[track_caller]
fn check_against_local_disk(programs: &[&str], script: &str) {
    let Some(cluster) = cluster(programs) else { return };
    std::fs::write(cluster.scratch().join("script"), script).unwrap();
    let script = cluster.scratch().join("script");
    let run_in = |folder: &str| format!("mkdir {folder}; cd {folder}; bash -eo pipefail {}", script.display());
    let expected = cluster.sh(&run_in("local"));
    cluster.add_user("ann", "lab");

    let _mounted = Mounted::with_flags(&cluster, "mount", &["--cluster", "ann.toml"]);
    assert_eq!(cluster.sh(&run_in("mount/everyday")), expected, "under an everyday mount");
    let in_transaction = format!("pactfs run --cluster ann.toml --mount -- sh -ec '{}'", run_in("$PACTFS_MOUNT/txn"));
    assert_eq!(cluster.sh(&in_transaction), expected, "as a transaction");
    let names = |folder| cluster.sh(&format!("cd {folder}; find . -name .git -prune -o -printf '%p %y %m\\n' | sort"));
    assert_eq!((names("mount/everyday"), names("mount/txn")), (names("local"), names("local")));
}
