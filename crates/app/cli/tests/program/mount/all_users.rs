//! One mount for every account of the machine, attacked from real accounts that every Linux has: `daemon` and `bin` are
//! users, in one group that the machine does not know. `nobody` and root are not.

use super::{Mounted, cluster};
use crate::documents::run_examples;
use crate::support::{Cluster, PROGRAM, skip};

/// `as ACCOUNT SCRIPT` runs a script in the mount. `refused` succeeds if its command fails for want of rights.
const HELPERS: &str = r#"
    refused() { local said; ! said=$("$@" 2>&1) && grep -qE 'denied|not permitted' <<< $said || { echo "let in: $* $said"; return 1; } >&2; }
    python() { PATH=/usr/bin:/usr/local/bin python3 -c "import fcntl, os, pwd, socket"$'\n'"$1"; }
    as() { setpriv --reuid $1 --regid $(id -g $1) --clear-groups bash -eo pipefail -c "cd $TOP; $2"; }
    export -f refused python; export TOP=$PWD/mount LC_ALL=C
"#;

fn machine() -> Option<Cluster> {
    let cluster = cluster(&["setpriv", "runuser", "/usr/bin/python3"])?;
    if !rustix::process::geteuid().is_root() {
        skip("it takes root");
        return None;
    }
    cluster.add_user("daemon", "lab-of-both");
    cluster.add_user("bin", "lab-of-both");
    cluster.sh("chmod 755 .; pactfs node add --dir cluster mount machine");
    Some(cluster)
}

#[track_caller]
fn check(script: &str) {
    let Some(cluster) = machine() else { return };
    let flags = ["--all-users", "--cluster", "cluster/nodes/machine.toml"];
    let _mounted = Mounted::with_flags(&cluster, "mount", &flags);
    cluster.sh(&format!("{HELPERS}{script}"));
}

#[test]
fn each_account_has_its_own_users_rights_whatever_another_has_just_used() {
    check(
        r#"
        as daemon 'mkdir -m 700 closed; mkdir closed/inner; echo secret | tee closed/inner/f private > shared; ln -s f closed/inner/l
            cp /bin/true program; chmod 744 program; ./program; chmod 600 private; chmod 660 shared; python "os.setxattr(\"private\", \"user.a\", b\"1\")"'
        coproc as daemon 'exec 3< private 4< closed/inner/f; cd closed/inner; ls -l . l > /dev/null; cat f >&2; echo; read'
        read <&${COPROC[0]}
        as bin 'for use in stat "stat --cached=always" cat readlink\ -v rm; do refused $use closed/inner/l; done
            refused ls closed; refused python "os.open(\"closed\", 0)"
            refused ls closed/inner; refused cd closed; refused touch closed/new; test ! -r private
            for use in cat "chmod 666" "truncate -s 0" touch "rm -f"; do refused $use private; done; refused ln private mine
            refused python "os.getxattr(\"private\", \"user.a\")"
            refused ./program; echo more >> shared; echo mine > bins; test $(stat -c %U private) = daemon'
        echo >&${COPROC[1]}; wait
        test "$(pactfs cat /shared)" = "$(printf 'secret\nmore')"; pactfs ls -l /bins | grep -q ' bin '

        for account in root nobody; do as_stranger="setpriv --reuid $account"
            for use in cat stat touch; do refused $as_stranger $use mount/shared; done; refused $as_stranger ls mount
        done
        mountpoint -q mount; grep " $TOP " /proc/mounts | grep -q nosuid,nodev
        pactfs user add root --out root.toml; ls mount; refused cat mount/private; refused chown root mount/private"#,
    );
}

#[test]
fn a_snapshot_gives_each_account_only_what_it_could_read_then_and_still_can() {
    check(
        r#"
        as daemon 'mkdir -m 700 closed; echo secret | tee closed/f private shut > open; chmod 600 private
            cp /bin/true program; chmod 744 program; python "os.setxattr(\"private\", \"user.a\", b\"1\")"'
        pactfs snapshot create monday
        as daemon 'chmod 600 shut; chmod 644 private; rm open; cd .snapshots/monday; cat closed/f private shut open; ./program'
        as bin 'cd .snapshots/monday; cat open; refused ls closed; refused stat closed/f; refused ./program; test ! -r private
            for file in private shut closed/f; do refused cat $file; done; refused python "os.getxattr(\"private\", \"user.a\")"'
        refused setpriv --reuid nobody ls mount/.snapshots"#,
    );
}

#[test]
fn a_revoked_user_can_fetch_no_more_even_of_the_files_that_are_open() {
    check(
        r#"
        as daemon 'echo old > f'
        coproc as daemon 'exec 3< f; head -c 1 <&3; echo; read; refused cat f; refused ls; refused stat f
            until refused python "os.posix_fadvise(3, 0, 0, os.POSIX_FADV_DONTNEED); os.pread(3, 1, 0)"; do :; done'
        read <&${COPROC[0]}; pactfs user revoke daemon; echo >&${COPROC[1]}; wait $!
        as bin 'cat f'
        pactfs user add daemon --out again.toml; as daemon 'echo new > g'"#,
    );
}

#[test]
fn a_revoked_user_gains_nothing_by_anothers_descriptor() {
    check(
        r#"
        as daemon 'head -c 40M /dev/zero > f; chmod 660 f'
        python "if True:
            import mmap
            def opened(name):
                os.seteuid(pwd.getpwnam(name).pw_uid); file = os.open('mount/f', os.O_RDWR); os.seteuid(0); return file
            def is_refused(call, *arguments):
                try: call(*arguments)
                except PermissionError: return True
            other, revoked = opened('bin'), opened('daemon')
            pages = mmap.mmap(revoked, 1), mmap.mmap(other, 1)
            assert os.system('$(command -v pactfs) user revoke daemon') == 0
            while not is_refused(os.pread, revoked, 1, 30 << 20): os.posix_fadvise(revoked, 0, 0, os.POSIX_FADV_DONTNEED)
            assert os.pread(other, 1, 0)
            pages[0][0] = 1
            assert is_refused(pages[0].flush)
        "
        pactfs cat /f | cmp - <(head -c 40M /dev/zero)"#,
    );
}

#[test]
fn a_revoked_users_descriptor_fails_no_store_of_a_later_opener() {
    check(
        r#"
        as daemon 'printf 0 > f; chmod 660 f'
        python "if True:
            import mmap, subprocess
            def opened(name):
                os.seteuid(pwd.getpwnam(name).pw_uid); file = os.open('mount/f', os.O_RDWR); os.seteuid(0); return file
            revoked = opened('daemon')
            subprocess.run(['$(command -v pactfs)', 'user', 'revoke', 'daemon'], check=True)
            pages = mmap.mmap(opened('bin'), 1)
            pages[:] = b'1'
            pages.flush()
        "
        test $(pactfs cat /f) = 1"#,
    );
}

#[test]
fn a_revoked_users_append_costs_no_other_appender_anything() {
    check(
        r#"
        as daemon 'printf 0 > f; chmod 660 f'; mkfifo revoke revoked
        { : < revoke; pactfs user revoke daemon; : > revoked; } &
        python "if True:
            def opened(name):
                os.seteuid(pwd.getpwnam(name).pw_uid); file = os.open('mount/f', os.O_WRONLY | os.O_APPEND); os.seteuid(0); return file
            def is_refused(call, *arguments):
                try: call(*arguments)
                except PermissionError: return True
            other, revoked = opened('bin'), opened('daemon')
            os.write(revoked, b'X')
            open('revoke', 'w').close(), open('revoked').close()
            os.write(other, b'1'), os.fsync(other)
            assert is_refused(os.write, revoked, b'Y') or is_refused(os.fsync, revoked)
            os.write(other, b'2'), os.close(other)
        "
        # The first may have committed in time.
        pactfs cat /f | grep -xE '0X?12'"#,
    );
}

#[test]
fn writes_that_a_quota_has_refused_fail_an_unlock_and_a_rename_but_not_a_readers_lock() {
    check(
        r#"
        pactfs quota set --user daemon --bytes 1MiB
        as daemon 'echo good > result; python "print(2000000 * chr(65))" > new
            (mv new result 2>&1 || :) | grep -q quota; test $(cat result) = good; mv new elsewhere
            python "if True:
                import errno
                def is_over(call, *arguments):
                    try: call(*arguments)
                    except OSError as error: return error.errno == errno.EDQUOT
                reader, writer = os.open(\"result\", os.O_RDONLY), os.open(\"result\", os.O_WRONLY)
                fcntl.flock(writer, fcntl.LOCK_EX); os.write(writer, bytes(2 << 20))
                assert is_over(os.close, os.dup(writer)) and is_over(fcntl.flock, writer, fcntl.LOCK_UN) and is_over(os.close, writer)
                fcntl.flock(reader, fcntl.LOCK_SH); assert os.read(reader, 9).split() == [b\"good\"]"'"#,
    );
}

#[test]
fn leaving_a_group_costs_the_next_open_only_that_groups_rights() {
    check(
        r#"
        as daemon 'echo ours > ours; chmod 640 ours'; as bin 'echo mine > mine; cat ours'
        pactfs user set bin --group other; as bin 'cat mine; refused cat ours'
        pactfs user set bin --no-groups; as bin 'echo more >> mine'"#,
    );
}

#[test]
fn a_reader_keeps_its_version_when_the_one_who_opened_it_first_leaves_a_group() {
    check(
        r#"
        printf old | pactfs put - /f; pactfs chmod 644 /f
        python "if True:
            import subprocess
            def opened(name):
                os.seteuid(pwd.getpwnam(name).pw_uid); file = os.open('mount/f', os.O_RDONLY); os.seteuid(0); return file
            first, second = opened('daemon'), opened('bin')
            os.close(first)
            script = 'printf new | pactfs put - /f; pactfs user set daemon --group other'
            subprocess.run(['sh', '-ec', script], env={**os.environ, 'PATH': '$PATH'}, check=True)
            # Its next open finds out that the session has ended.
            opened('daemon')
            assert os.read(second, 9) == b'old'
        ""#,
    );
}

#[test]
fn and_so_it_does_after_the_file_has_grown() {
    check(
        r#"
        printf old | pactfs put - /f; pactfs chmod 644 /f
        python "if True:
            import subprocess, time
            def opened(name):
                os.seteuid(pwd.getpwnam(name).pw_uid); file = os.open('mount/f', os.O_RDONLY); os.seteuid(0); return file
            sh = lambda script: subprocess.run(['sh', '-ec', script], env={**os.environ, 'PATH': '$PATH'}, check=True)
            first, second = opened('daemon'), opened('bin')
            sh('printf er | pactfs write --append /f')
            while os.lseek(first, 0, os.SEEK_END) < 5: time.sleep(0.01)
            sh('printf new | pactfs put - /f; pactfs user set daemon --group other')
            opened('daemon')
            assert os.read(second, 9) == b'older'
        ""#,
    );
}

#[test]
fn a_passed_descriptor_gives_its_bytes_and_nothing_more() {
    check(
        r#"
        as daemon 'mkdir -m 700 d; echo secret > d/f'
        # Root opens them as daemon, and then becomes bin.
        python "if True:
            def become(name): os.seteuid(0); os.seteuid(pwd.getpwnam(name).pw_uid)
            def refused(call, *arguments, **options):
                try: call(*arguments, **options)
                except PermissionError: return
                raise SystemExit(f'let in: {call} {arguments}')
            become('daemon'); folder, file = os.open('mount/d', os.O_RDONLY), os.open('mount/d/f', os.O_RDONLY)
            become('bin')
            assert os.pread(file, 9, 0) == b'secret\n' and os.fstat(file).st_size == 7
            refused(os.fchmod, file, 0o666); refused(os.utime, file); refused(os.setxattr, file, 'user.a', b'')
            refused(os.open, f'/proc/self/fd/{file}', os.O_RDWR); refused(os.truncate, f'/proc/self/fd/{file}', 0)
            refused(os.link, f'/proc/self/fd/{file}', 'mount/mine', src_dir_fd=folder, follow_symlinks=True)
            refused(os.open, 'f', os.O_RDONLY, dir_fd=folder); refused(os.unlink, 'f', dir_fd=folder)
            refused(os.fchmod, folder, 0o777); refused(os.fchdir, folder)
        ""#,
    );
}

#[test]
fn a_removed_file_keeps_its_owner_and_its_mode() {
    check(
        r#"
        python "if True:
            def become(name): os.seteuid(0); os.seteuid(pwd.getpwnam(name).pw_uid)
            def refusal(call, *arguments):
                try: call(*arguments)
                except OSError as error: return __import__('errno').errorcode[error.errno]
            become('daemon'); os.close(os.open('mount/f', os.O_CREAT, 0o640)); os.setxattr('mount/f', 'user.a', b'1')
            become('bin'); file = os.open('mount/f', os.O_RDONLY); again = f'/proc/self/fd/{file}'
            become('daemon'); os.unlink('mount/f'); before = os.fstat(file)
            become('bin')
            said = [refusal(os.fchmod, file, 0o666), refusal(os.fchown, file, os.geteuid(), -1), refusal(os.utime, file, (1, 1)),
                refusal(os.utime, file), refusal(os.open, again, os.O_RDWR), refusal(os.setxattr, file, 'user.a', b'2')]
            assert said == ['EPERM', 'EPERM', 'EPERM', 'EACCES', 'EACCES', 'ESTALE'], said
            assert os.fstat(file) == before and os.getxattr(file, 'user.a') == b'1'
            become('daemon'); os.utime(file); os.fchmod(file, 0o600); os.utime(file, (1, 2))
            assert refusal(os.fchown, file, 0, -1) == 'EPERM'
            assert (os.fstat(file).st_mode, os.fstat(file).st_mtime) == (0o100600, 2)
            become('bin'); assert refusal(os.getxattr, file, 'user.a') == 'EACCES'
        ""#,
    );
}

#[test]
fn accounts_meet_at_locks_and_at_the_fifos_and_sockets_that_both_may_use() {
    check(
        r#"
        as daemon 'mkfifo -m 660 both; mkfifo -m 600 own; python "socket.socket(socket.AF_UNIX).bind(\"socket\")"; echo 0 > n; chmod 660 n'
        as daemon 'echo hello > both' & test $(as bin 'cat both') = hello; wait $!
        as bin 'refused cat own; refused tee own < /dev/null; test ! -S socket'; as daemon 'test -p own -a -S socket'

        # Each keeps the file open, so only the lock makes it commit its write and see the other's.
        add='python "f = os.open(\"n\", os.O_RDWR)
for _ in range(40): fcntl.lockf(f, fcntl.LOCK_EX); os.pwrite(f, b\"%d\n\" % (int(os.pread(f, 9, 0)) + 1), 0); fcntl.lockf(f, fcntl.LOCK_UN)"'
        as daemon "$add" & as bin "$add"; wait $!; test $(pactfs cat /n) = 80

        # Closing any descriptor of the file gives the lock up too.
        as daemon 'python "f = os.open(\"n\", os.O_RDWR); fcntl.lockf(f, fcntl.LOCK_EX); os.pwrite(f, b\"99\", 0)
os.close(os.open(\"n\", os.O_RDONLY)); g = os.open(\"closed\", os.O_CREAT); os.open(\"both\", os.O_RDONLY)"' &
        until pactfs stat /closed &> /dev/null; do kill -0 $!; sleep 0.1; done
        seen=$(pactfs cat /n); as bin ': > both'; wait $!; test $seen = 99"#,
    );
}

#[test]
fn a_reader_follows_appends_beside_one_who_is_revoked() {
    check(
        r#"
        echo one | pactfs put - /log; mkfifo -m 666 opened
        coproc as daemon 'exec 3< log; echo; read'
        read <&${COPROC[0]}
        as bin 'exec 3< log; read <&3; : > ../opened; until read <&3; do test $SECONDS -lt 60; sleep 0.1; done' & follower=$!
        : < opened; pactfs user revoke daemon; until ! as daemon 'stat log' &> /dev/null; do :; done
        echo two | pactfs write --append /log; wait $follower; echo >&${COPROC[1]}"#,
    );
}

#[test]
fn the_helper_for_fstab_returns_once_mounted_and_says_why_if_it_cannot() {
    let Some(cluster) = machine() else { return };
    let helper = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../deploy/mount.pactfs");
    let mount = |options| format!("{HELPERS} mkdir -p mount; {helper} pactfs mount -n -o rw,_netdev,{options}");
    cluster.try_sh(&mount("cluster=bin.toml")).failed(32, "may act for every user");
    cluster.try_sh(&mount("ro")).failed(1, "not supported");
    let mount = mount("suid,dev,cluster=cluster/nodes/machine.toml");
    cluster
        .sh(&format!("{mount}; trap 'umount mount' EXIT; as bin 'touch f'; findmnt -S pactfs -O nosuid,nodev -M $TOP"));

    // The build folder may be closed to other accounts.
    let as_another = format!(
        "cp {PROGRAM} cluster/nodes/machine.toml .; chmod 644 machine.toml
        setpriv --reuid bin ./pactfs --cluster machine.toml mount --all-users mount"
    );
    cluster.try_sh(&as_another).failed(1, "only root");
}

#[test]
fn the_guides_examples_run() {
    let Some(cluster) = machine() else { return };
    // A mount that a failure left running would keep us waiting for its output.
    run_examples(&cluster, "docs/guides/mount.md".as_ref(), "trap 'kill $(jobs -p) 2> /dev/null || true' EXIT");
}
