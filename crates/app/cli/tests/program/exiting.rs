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
    cluster.sh("mkdir exported");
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

/// Once the file `failing` exists, `CALL` fails on a namenode's store.
const STORE_FAILS: &str = r#"
    #include <errno.h>
    #include <stdio.h>
    #include <string.h>
    #include <sys/syscall.h>
    long syscall(long, ...);
    int access(const char *, int);
    long readlink(const char *, char *, unsigned long);
    long CALL(int file, long bytes, long count, long offset) {
        char link[64], path[4096] = "";
        sprintf(link, "/proc/self/fd/%d", file);
        if (!access("failing", 0) && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/rows"))
            return errno = EIO, -1;
        return syscall(SYS_CALL, file, bytes, count, offset);
    }"#;

#[test]
fn a_namenode_whose_store_fails_a_read_or_a_sync_says_so_and_exits_1() {
    let cluster = Cluster::new();
    cluster.sh("mkdir tree; (cd tree; seq -f name-%g 5000 | xargs touch); pactfs put -r tree /tree");
    let addr = cluster.ps().into_iter().find(|node| &*node.name == "nn1").unwrap().addr;
    for call in ["pread64", "fdatasync"] {
        let failing = preload(&cluster, &STORE_FAILS.replace("CALL", call));
        let done = cluster.try_sh(&format!(
            "pactfs cluster kill --dir cluster nn1 || true; rm -f failing
            {failing} timeout 120 pactfs namenode --config cluster/nodes/nn1.toml --listen {addr} --data cluster/nn1 &> log & node=$!
            pactfs admin wait-safe; touch failing
            while kill -0 $node 2> /dev/null; do pactfs mkdir /$RANDOM$RANDOM || true; done
            cat log >&2; wait $node"
        ));
        done.failed(1, "check this namenode's disk");
    }
}
