//! Processes on two mounts count in one shared mapping, with no lock and no `msync`, while its lease goes to and fro.

use super::said_on_two_mounts;

/// `count` makes atomic increments on random pages until both mounts have had so many turns, and gives how many it made and kept.
/// The first word of a page counts, and the second word of the file says which mount wrote last.
const HELPERS: &str = r#"
        import ctypes, multiprocessing, random, struct
        add, forks = ctypes.CDLL("libatomic.so.1")["__atomic_fetch_add_8"], multiprocessing.get_context("fork")
        add.argtypes = [ctypes.c_void_p, ctypes.c_uint64, ctypes.c_int]
        turns, made = forks.Value("q"), forks.Value("q")
        def counter(mount, pages, turns_max):
            mapping, own = mmap.mmap(os.open(f"{mount}/f", os.O_RDWR), pages * 4096), 0
            start, last = ctypes.addressof(ctypes.c_char.from_buffer(mapping)), ctypes.c_char.from_buffer(mapping, 8)
            while turns.value < turns_max:
                for _ in range(100):
                    add(start + 4096 * random.randrange(pages), 1, 5)
                own += 100
                if last.value != mount[:1].encode():
                    last.value = mount[:1].encode()
                    turns.value += 1
            with made.get_lock():
                made.value += own
        def count(pages, turns_max, *others):
            turns.value = made.value = 0
            sh(f"pactfs put - /f < /dev/null; pactfs truncate --size {(pages + 44) * 4096} /f")
            workers = [forks.Process(target=counter, args=[it, pages, turns_max]) for it in ["here", "there"] * 2]
            workers += [forks.Process(target=work, args=[it]) for work in others for it in ("here", "there")]
            [it.start() for it in workers], [it.join() for it in workers]
            assert not any(it.exitcode for it in workers), [it.exitcode for it in workers]
            # The last stores are written back as their mappings end, and a lock waits for that.
            [fcntl.flock(open(f"{it}/f", "r+b"), fcntl.LOCK_EX) for it in ("here", "there")]
            saved = subprocess.check_output(["pactfs", "cat", "/f"])
            return made.value, sum(struct.unpack_from("q", saved, page * 4096)[0] for page in range(pages))"#;

#[test]
fn no_increment_is_lost() {
    let program = r#"
        for pages in 1, 256, 4096:
            total, kept = count(pages, 12)
            print(total > 0, total - kept)"#;
    let Some(said) = said_on_two_mounts(&[], &format!("{HELPERS}{program}")) else { return };
    assert_eq!(said, "True 0\n".repeat(3));
}

#[test]
fn nor_is_one_beside_writes_truncations_and_syncs() {
    let program = r#"
        def disturb(mount):
            file, place = os.open(f"{mount}/f", os.O_RDWR), 64 + 8 * len(mount)
            for n in range(1, 1 << 30):
                os.pwrite(file, struct.pack("q", n), n % 256 * 4096 + place), os.ftruncate(file, (256 + n % 50) * 4096), os.fsync(file)
                assert n == 1 or os.pread(file, 8, (n - 1) % 256 * 4096 + place) == struct.pack("q", n - 1)
                if turns.value >= 12:
                    break
        total, kept = count(256, 12, disturb)
        print(total > 0, total - kept)"#;
    let Some(said) = said_on_two_mounts(&[], &format!("{HELPERS}{program}")) else { return };
    assert_eq!(said, "True 0\n");
}

#[test]
fn nor_is_one_beside_appends() {
    let program = r#"
        appended = forks.Value("q")
        def append(mount):
            with open(f"{mount}/f", "ab", 0) as log:
                while turns.value < 12:
                    with appended.get_lock():
                        appended.value += 1
                    log.write(b"a" * 5000), time.sleep(0.005)
        total, kept = count(64, 12, append, append)
        print(total > 0, total - kept, open("here/f", "rb").read()[(64 + 44) * 4096:] == b"a" * 5000 * appended.value)"#;
    let Some(said) = said_on_two_mounts(&[], &format!("{HELPERS}{program}")) else { return };
    assert_eq!(said, "True 0 True\n");
}
