//! `mount --max-age`, which may miss others' changes for a while, but never its own.

use super::{Mounted, cluster, python};
use crate::support::eventually;

#[test]
fn others_changes_are_missed_only_for_that_long() {
    let Some(cluster) = cluster(&[]) else { return };
    cluster.sh("echo old | pactfs put - /d/f; echo old | pactfs put - /d/gone");
    let _mounted = [("long", "1h"), ("short", "200ms")]
        .map(|(name, age)| Mounted::with_flags(&cluster, name, &["--max-age", age]));
    let look = |mount| cluster.sh(&format!("cd {mount}/d; stat -c '%n %s' *; test -e new || echo none"));
    assert_eq!([look("long"), look("short")], ["f 4\ngone 4\nnone\n"; 2]);
    cluster.sh("echo newer | pactfs put - /d/f; pactfs mv /d/gone /d/new");
    assert_eq!(look("long"), "f 4\ngone 4\nnone\n");
    eventually("it is seen", || {
        cluster.try_sh("cd short/d; test ! -e gone -a -e new -a $(stat -c %s f) = 6").code == Some(0)
    });
}

#[test]
fn changes_are_still_checked_and_its_own_are_never_missed() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    cluster.sh("for name in f gone log; do printf old | pactfs put - /d/$name; done");
    let _mounted = Mounted::with_flags(&cluster, "mount", &["--max-age", "1h"]);
    let program = r#"
        folder = os.open("mount/d", os.O_RDONLY)
        def look():
            print(*[f"{name}:{os.stat(name, dir_fd=folder).st_size}" for name in os.listdir(folder)])
        look()
        theirs = "printf newer | pactfs put - /d/f; pactfs mv /d/gone /d/new; printf ! | pactfs write --append /d/log"
        subprocess.run(theirs, shell=True, check=True)
        os.fchdir(folder)
        print(open("f").read(), attempt(open, "gone"), attempt(open, "new", "x"))
        with open("log", "a") as log, open("f", "r+") as file:
            log.write("mine")
            file.write("N")
        print(open("log").read(), open("f").read())
        os.rename("f", "g")
        os.unlink("new")
        os.mkdir("made")
        os.link("g", "made/h")
        print(os.listdir("made"), os.stat("g").st_nlink)
        look()"#;
    assert_eq!(
        cluster.sh(&python(&cluster, program)),
        "f:3 gone:3 log:3\nnewer ENOENT EEXIST\nold!mine Newer\n['h'] 2\ng:5 log:8 made:0\n"
    );
}

#[test]
fn with_an_age_of_zero_not_even_a_folders_name_is_kept() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    let _mounted = (Mounted::with_flags(&cluster, "here", &["--max-age", "0s"]), Mounted::new(&cluster, "there"));
    let program = r#"
        def after(change, name):
            os.mkdir(f"here/{name}")
            os.rmdir(f"there/{name}")
            change(f"there/{name}")
            return f"here/{name}"
        print(attempt(os.stat, after(len, "gone") + "/.."))
        print(open(after(os.mknod, "file"), "w").write("new"))
        print(os.fstat(os.open(after(os.mkdir, "folder"), os.O_PATH)).st_ino == os.stat("there/folder").st_ino)"#;
    assert_eq!(cluster.sh(&python(&cluster, program)), "ENOENT\n3\nTrue\n");
}

#[test]
fn an_open_gets_the_newest_file_of_its_name_whatever_else_is_open() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    cluster.sh("for name in read appended moved log; do printf 1 | pactfs put - /$name; done");
    let _mounted = (Mounted::with_flags(&cluster, "here", &["--max-age", "1h"]), Mounted::new(&cluster, "there"));
    let program = r#"
        kept = open("here/read"), os.stat("here/appended"), open("here/moved"), (log := open("here/log", "ab", 0))
        os.rename("there/moved", "there/elsewhere")
        for name in "read", "appended", "moved", "log":
            open(f"there/{name}", "w").write("22")
        print(open("here/read").read(), open("here/appended", "a").tell(), open("here/moved").read())
        reader = open("here/log")
        os.stat("here/log"), log.write(b"3"), os.fsync(log)
        print(os.stat("here/log").st_size, open("here/log").read(), open(f"/dev/fd/{kept[0].fileno()}").read())"#;
    assert_eq!(cluster.sh(&python(&cluster, program)), "22 2 22\n3 223 1\n");
}

#[test]
fn a_link_can_be_read_while_its_own_mount_moves_the_folders_above_it() {
    let program = r#"
        import concurrent.futures
        sh("mkdir -p here/a/b/c; ln -s target here/a/b/c/link")
        *homes, folder = [os.open(path, os.O_RDONLY) for path in ("here", "here/a", "here/a/b", "here/a/b/c")]
        def move(home, name):
            for old, new in [(name, "moved"), ("moved", name)] * 100:
                os.rename(old, new, src_dir_fd=home, dst_dir_fd=home)
        # By a descriptor, since the kernel would try a path again.
        link = os.open("link", os.O_PATH | os.O_NOFOLLOW, dir_fd=folder)
        moves, seen = list(map(concurrent.futures.ThreadPoolExecutor(3).submit, [move] * 3, homes, "abc")), set()
        while not seen or not all(it.done() for it in moves):
            seen.add(attempt(lambda: os.readlink("", dir_fd=link)))
        print(*[it.result() for it in moves], *seen)"#;
    let Some(said) = super::said_on_two_mounts(&["--max-age", "1s"], program) else { return };
    assert_eq!(said, "None None None target\n");
}
