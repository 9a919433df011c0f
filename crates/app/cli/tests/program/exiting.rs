//! A command exits 0 if, and only if, it has done its work.

use crate::support::{Cluster, random_bytes};

/// Builds a library, and gives the words that make a command use its functions in place of the C library's.
pub fn preload(cluster: &Cluster, source: &str) -> &'static str {
    std::fs::write(cluster.scratch().join("preload.c"), source).unwrap();
    cluster.sh("cc -shared -fPIC -o preload.so preload.c");
    "LD_PRELOAD=$PWD/preload.so"
}

/// glibc can crash if a thread ends while it is being detached.
#[test]
fn a_command_detaches_no_thread() {
    let cluster = Cluster::new();
    let watched = preload(&cluster, "int pthread_detach(unsigned long thread) { __builtin_trap(); }");
    cluster.put("/tree/file", b"x");
    for command in ["ls /", "export /tree tree", "import tree /again", "batch", "run -- true"] {
        cluster.sh(&format!("{watched} pactfs {command}"));
    }
}

/// As on the mount, or on NFS, when a quota is full.
const CLOSE_FAILS: &str = r#"
    #include <errno.h>
    #include <fcntl.h>
    #include <sys/stat.h>
    #include <sys/syscall.h>
    #include <unistd.h>
    int close(int file) {
        struct stat about;
        int is_output = (fcntl(file, F_GETFL) & O_ACCMODE) == O_WRONLY;
        int is_refused = is_output && !fstat(file, &about) && S_ISREG(about.st_mode) && about.st_size;
        int result = syscall(SYS_close, file);
        return is_refused ? errno = EDQUOT, -1 : result;
    }"#;

#[test]
fn a_command_fails_if_its_output_is_refused_as_it_closes() {
    let cluster = Cluster::new();
    let refused = preload(&cluster, CLOSE_FAILS);
    cluster.put("/tree/file", &random_bytes(100_000));
    let printing = ["cat /tree/file", "get /tree/file -", "get /tree/file /dev/stdout", "ls -R /", "stat /", "status"];
    for command in printing.into_iter().chain(["get -r /tree copy", "export /tree exported"]) {
        cluster.try_sh(&format!("{refused} pactfs {command} > out")).failed(1, "uota exceeded");
    }
    assert!(!cluster.scratch().join("copy").exists());
    let read = r#"{"op": "read", "path": "/tree/file"}"#;
    cluster.try_sh(&format!("{refused} pactfs batch <<< '{read}' > out")).failed(3, "uota exceeded");
    // It has printed nothing, and its change is made.
    cluster.sh(&format!("{refused} pactfs mkdir /made >> out"));
}
