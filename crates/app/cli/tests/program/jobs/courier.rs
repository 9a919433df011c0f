//! A task cannot tell the courier from the whole program.

use std::fs;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};

use super::rig::Rig;

/// Runs `script` as a job's one task, which finds the whole program in the folder `$WHOLE`.
fn run(rig: &Rig, name: &str, script: &str) -> String {
    let file = rig.local.join("task.sh");
    fs::write(&file, format!("WHOLE=$(dirname $(command -v pactfs))/whole\n{script}")).unwrap();
    rig.put("/in", "a line\n");
    rig.run(name, "/in", &format!("[map]\ncommand = 'bash {} </dev/null 2>&1'", file.display()))
}

#[test]
fn commands_print_exit_and_change_the_same_by_courier() {
    let script = r#"
        try() { echo "+ ${1:0:80}"; (eval "$1"); echo "status $?"; }
        seq 700000 > large; head -c 2097152 large > even; : > empty; echo exit > tool; chmod +x tool
        mkdir tree; echo leaf > tree/leaf; mkfifo pipe; ln -s large link
        for local in large even empty tool link tree missing /proc/version /dev/null; do
            try "pactfs put $local /w/f && pactfs cat /w/f | cksum && pactfs stat /w/f | grep -v modified"
            try "pactfs put - /w/f < $local && pactfs cat /w/f /w/f | cksum"
        done
        try 'echo piped > pipe & pactfs put pipe /w/p && pactfs cat /w/p'
        try 'pactfs put -r tree /w/tree && pactfs put -r tool /w/tool && pactfs stat --json /w/tool | grep -o "mode[^,]*"'
        try 'pactfs put --copies 2 tool /w/two && pactfs stat /w/two | grep copies; pactfs put --copies 1 tool /w/one'
        try 'touch -d @1000000000.5 tool; chmod 500 tool; pactfs put tool /w/kept && pactfs stat --json /w/kept | grep -oE "(mode|mtime)[^,]*"'
        try 'pactfs put large /w/tree; pactfs put tool /; pactfs put tool relative'
        try 'pactfs write --offset 5 /w/g < large && echo end | pactfs write --append /w/g && pactfs cat /w/g | cksum'
        try 'pactfs cat --offset 1000 --length 20 /w/g /w/none'
        try 'set -o pipefail; pactfs cat /w/g | head -c 10 | cksum'
        try 'pactfs cat /w/g > /dev/full 2> /dev/null'
        try 'pactfs mkdir -p "/w/a b/é" <&- >&- && pactfs mv "/w/a b" /w/c && pactfs ln -s c /w/l && pactfs cp -r /w/c /w/d'
        try 'pactfs truncate -s 3 /w/g && pactfs chmod 600 /w/g && pactfs set-copies 2 /w/g && pactfs cat /w/g | cksum'
        try 'pactfs mv /w/none /w/x; pactfs rm /w/c; pactfs mkdir ""; pactfs mv one'
        try "pactfs mkdir $(seq -f /w/c/%0200g 400 | xargs) && pactfs ls /w/c | wc -l"
        try 'pactfs rm --help; pactfs m; pactfs mvv'
        try 'pactfs stat --timeout "18446744073709551615s 1000ms" /; pactfs cat --offset 18446744073709551615 /w/g'
        try 'pactfs write --offset 18446744073709551615 /w/g < large; pactfs truncate -s 18446744073709551615 /w/g'
        try 'PACTFS_TXN=/none pactfs mkdir /w/n; PACTFS_TXN= pactfs mkdir /w/n'
        try 'pactfs ls /w && pactfs rm -r /w'
    "#;
    let rig = Rig::new(1, 1);
    // Why a local read failed is the one thing that a courier cannot put into words.
    let by_whole = run(&rig, "whole", &format!("PATH=$WHOLE:$PATH; {script}"))
        .replace("input: Is a directory (os error 21)", "input");
    assert!(by_whole.matches("status 0").count() > 20, "{by_whole}");
    assert_eq!(run(&rig, "courier", script), by_whole);
}

#[test]
fn short_commands_do_not_start_the_whole_program() {
    let script = "set -e; mv $WHOLE $WHOLE-away; echo a > a
        pactfs put a /w/a; echo b | pactfs write --append /w/a; pactfs mv /w/a /w/b; pactfs cat /w/b; ! pactfs ls /w";
    assert_eq!(
        run(&Rig::without_accounts(1, 1), "short", script),
        "a\nb\npactfs: cannot start the worker's copy of this program\n"
    );
}

#[test]
fn a_courier_with_no_transaction_dials_no_stranger() {
    let Ok(stranger) = UnixListener::bind_addr(&SocketAddr::from_abstract_name("").unwrap()) else {
        return crate::support::skip("this test is running elsewhere on the machine");
    };
    let was_dialed = std::thread::spawn(move || stranger.accept().map(drop));
    run(&Rig::new(1, 1), "none", "PACTFS_TXN= pactfs mkdir /n; true");
    assert!(!was_dialed.is_finished());
}

#[test]
fn a_courier_that_is_killed_before_its_input_ends_stores_nothing() {
    // Bash reports the killing on stderr, and not always at once.
    let script = "mkfifo pipe; pactfs put - /half < pipe & exec 3> pipe; seq 500000 >&3
        exec 2> /dev/null; kill -9 $!; wait; exec 3>&-; pactfs stat /half > /dev/null 2>&1; echo $?";
    let rig = Rig::new(1, 1);
    assert_eq!(run(&rig, "killed", script), "1\n");
    assert!(!rig.exists("/half"));
}

#[test]
fn a_courier_fails_if_its_output_is_refused_as_it_closes() {
    // A seccomp filter, under which `close(1)` gives `EDQUOT`.
    let script = r#"python3 -c '
import ctypes, os, struct
steps = [(0x20, 0, 0, 0), (0x15, 0, 3, 3), (0x20, 0, 0, 16), (0x15, 0, 1, 1), (6, 0, 0, 0x5007A), (6, 0, 0, 0x7FFF0000)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
prctl = ctypes.CDLL(None).prctl
assert prctl(38, 1, 0, 0, 0) == prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(code))) == 0
os.execvp("pactfs", ["pactfs", "cat", "/in"])' > out; echo $?"#;
    let said = run(&Rig::without_accounts(1, 1), "refused", script);
    assert_eq!(said, "pactfs: cannot write to stdout\n1\n");
}
