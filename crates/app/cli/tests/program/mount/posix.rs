//! Both kinds of mount behave as a local disk does.

use std::fs::File;
use std::os::unix::fs::FileExt;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{Mounted, check_against_local_disk, cluster};

#[test]
fn names_links_modes_and_times() {
    let script = r#"
        mkdir -p a/b; echo one > a/b/f; echo two >> a/b/f; ln a/b/f hard; ln -s a/b/f soft
        echo three >> hard; cat soft; readlink soft; stat -c '%h %s' a/b/f; test hard -ef a/b/f
        mv a c; cat c/b/f; test ! -e soft; rm c/b/f; stat -c %h hard
        rmdir c 2>&1 || true; mkdir c 2>&1 || true; touch $(printf %0256d 0) 2>&1 || true
        echo new > new; mv -n new hard || true; cat hard; mv new hard; cat hard
        chmod 640 hard; touch -d '2001-02-03 04:05:06.789' hard; stat -c '%a %y' hard; test ! -x hard
        touch -d 1960-01-01 c; stat -c %Y c
        truncate -s 10 hard; od -c hard; truncate -s 2 hard; od -c hard; : > hard; wc -c < hard
        (umask 222; echo read-only > locked); cat locked; stat -c %a locked
        printf '#!/bin/sh\necho ran\n' > program; chmod +x program; ./program; cp /bin/echo .; ./echo mapped
        echo 1 > first; sleep 0.02; echo 2 > second; test second -nt first
        dd if=/dev/zero of=sparse bs=1 count=1 seek=5G status=none; stat -c %s sparse; tail -c 3 sparse | od -c
        exec 3> lock; flock 3; flock -n lock true || echo held; exec 3>&-; flock -n lock echo free
        test $(stat -f -c %a .) -gt 0"#;
    check_against_local_disk(&["flock"], script);
}

#[test]
fn fifos_sockets_extended_attributes_and_holes() {
    let script = r#"
        mkfifo -m 640 pipe; echo through > pipe & cat pipe; ln pipe same; mv same moved; stat -c '%F %a %h' moved
        ln -s pipe link; touch -h -d 2001-01-01 link; ln -P link twin; stat -c '%F %Y %h' twin
        yes | head -c 20000 > f || true; fallocate -l 30000 f; fallocate -l 10 f; fallocate -n -l 50000 f
        fallocate -p -o 100 -l 9000 f; fallocate -p -o 29000 -l 9000 f; cksum f
        python3 -c "import ctypes, os; os.write(f := os.open('end', os.O_WRONLY | os.O_CREAT, 0o644), b'x' * 12288); ctypes.CDLL(None).fallocate(f, 3, *map(ctypes.c_long, (4096, 8192)))"
        cksum end
        python3 -c "if True:
            import os, socket
            server, client = socket.socket(socket.AF_UNIX), socket.socket(socket.AF_UNIX)
            server.bind('socket'); server.listen(); client.connect('socket'); client.send(b'hello')
            print(server.accept()[0].recv(5))
            def errno(call, *arguments):
                try: call('f', *arguments)
                except OSError as error: return error.errno
            print(errno(os.getxattr, 'user.a'), errno(os.removexattr, 'user.a'), errno(os.setxattr, 'user.a', b'1'))
            print(errno(os.setxattr, 'user.a', b'2', os.XATTR_CREATE), errno(os.setxattr, 'user.b', b'', os.XATTR_REPLACE))
            os.setxattr('f', 'user.b', b''); os.system('cp -a f g'); os.removexattr('f', 'user.a')
            print(os.listxattr('f'), sorted(os.listxattr('g')), os.getxattr('g', 'user.a'))""#;
    check_against_local_disk(&["fallocate", "python3"], script);
}

#[test]
fn open_files_outlive_their_names() {
    let script = r#"
        echo kept > removed; exec 3< removed 4>> removed; rm removed; ls -A
        echo more >&4; exec 4>&-; cat <&3; stat -L -c '%h %s' /dev/fd/3
        echo old > replaced; exec 3< replaced; echo new > next; mv next replaced; cat - replaced <&3
        mkdir d; exec 3> d/moving; echo a >&3; mv d e; echo b >&3; mv e/moving moved; echo c >&3; cat moved
        mkdir -p x/y; echo deep > x/y/f; exec 3< x/y/f; rm -r x; cat <&3
        exec 3> one; ln one two; rm one; echo linked >&3; cat two
        echo again > reused; exec 3< reused; rm reused; echo other > reused; cat - reused <&3; ls -A"#;
    check_against_local_disk(&[], script);
}

#[test]
fn a_folder_of_several_pages_is_listed_whole() {
    let Some(cluster) = cluster(&[]) else { return };
    let _mounted = Mounted::new(&cluster, "mount");
    cluster.sh("mkdir many; (cd many; touch $(seq 9000)); pactfs put -r many /many");
    assert_eq!(cluster.sh("ls -a mount/many"), cluster.sh("ls -a many"));
}

#[test]
fn random_writes_truncates_and_reads_agree_with_a_vector() {
    let Some(cluster) = cluster(&[]) else { return };
    let mounted = Mounted::new(&cluster, "mount");
    let seed = std::env::var("PACTFS_SEED").map_or(1, |seed| seed.parse().unwrap());
    let (mut random, mut model) = (SmallRng::seed_from_u64(seed), Vec::new());
    let open = || File::options().read(true).write(true).create(true).truncate(false).open(mounted.path("f")).unwrap();
    let mut file = open();
    for _ in 0..500 {
        let bytes = 1 << random.random_range(0..21);
        let (offset, mut data) = (random.random_range(0..3 << 20), vec![0; random.random_range(1..=bytes)]);
        match random.random_range(0..20) {
            0 => file = open(),
            1 => {
                file.set_len(offset as u64).unwrap();
                model.resize(offset, 0);
            }
            2..8 => {
                let read = file.read_at(&mut data, offset as u64).unwrap();
                let expected = &model[offset.min(model.len())..(offset + data.len()).min(model.len())];
                assert!(data[..read] == *expected, "seed {seed}");
            }
            _ => {
                random.fill(&mut data[..]);
                file.write_all_at(&data, offset as u64).unwrap();
                model.resize(model.len().max(offset + data.len()), 0);
                model[offset..][..data.len()].copy_from_slice(&data);
            }
        }
        assert_eq!(file.metadata().unwrap().len(), model.len() as u64, "seed {seed}");
    }
    drop(file);
    assert!(cluster.cat("/f") == model, "seed {seed}");
}
