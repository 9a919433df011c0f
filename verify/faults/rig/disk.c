// Preloaded into a node, this makes the files below $DISK_FOLDER fail or hang, as the bits in the file $DISK_STATE_FILE say.
// Those may change at any time. No byte is harmed, and reads behave as if the kernel had cached nothing.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { READS_FAIL = 1, SYNCS_FAIL = 2, READS_HANG = 4 };

static const char *folder;
static const volatile unsigned char *state;

__attribute__((constructor)) static void attach(void) {
    const char *path = getenv("DISK_STATE_FILE");
    folder = getenv("DISK_FOLDER");
    int file = path && folder ? open(path, O_RDONLY) : -1;
    if (file < 0) return;
    void *mapped = mmap(NULL, 1, PROT_READ, MAP_SHARED, file, 0);
    if (mapped != MAP_FAILED) state = mapped;
    close(file);
}

static int suffers(int file, int ailment) {
    if (!state || !(*state & ailment)) return 0;
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, folder, strlen(folder));
}

static long fail(void) {
    errno = EIO;
    return -1;
}

ssize_t pread64(int file, void *into, size_t length, off64_t at) {
    while (suffers(file, READS_HANG)) usleep(20000);
    return suffers(file, READS_FAIL) ? fail() : syscall(SYS_pread64, file, into, length, at);
}

int fsync(int file) { return suffers(file, SYNCS_FAIL) ? fail() : syscall(SYS_fsync, file); }

int fdatasync(int file) { return suffers(file, SYNCS_FAIL) ? fail() : syscall(SYS_fdatasync, file); }
