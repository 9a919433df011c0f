//! A mounted transaction whose files are in use just as a command changes them.

use super::{cluster, python};

#[test]
fn a_mapping_that_is_being_read_follows_a_commands_truncation() {
    let Some(cluster) = cluster(&["python3"]) else { return };
    cluster.put("/f", &[b'x'; 4096]);
    let program = "
        file = os.open(os.environ['PACTFS_MOUNT'] + '/f', os.O_RDWR)
        pages, stop, parent = mmap.mmap(file, 0), mmap.mmap(-1, 1), os.getpid()
        if not os.fork():
            while not stop[0] and os.getppid() == parent:
                pages[0]
                time.sleep(0.0002)
            os._exit(0)
        for _ in range(30):
            os.pwrite(file, b'x' * 4096, 0)
            subprocess.run(['pactfs', 'truncate', '--size', '100', '/f'], check=True)
            os.ftruncate(file, 4096)
            pages[200] = ord('x')
            pages.flush()
            assert subprocess.check_output(['pactfs', 'cat', '/f'])[100:] == bytes(100) + b'x' + bytes(3895)
        stop[0] = 1
        os.wait()";
    cluster.sh(&format!("pactfs run --mount -- {}", python(&cluster, program)));
}
