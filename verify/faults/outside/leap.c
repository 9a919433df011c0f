// Preloaded into the nodes, this adds the two numbers in $LEAP_FILE to their wall clock and to their monotonic clock, in seconds.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t *leap_s;

__attribute__((constructor)) static void attach(void) {
    const char *path = getenv("LEAP_FILE");
    int file = path ? open(path, O_RDONLY) : -1;
    if (file < 0) return;
    void *mapped = mmap(NULL, 2 * sizeof *leap_s, PROT_READ, MAP_SHARED, file, 0);
    if (mapped != MAP_FAILED) leap_s = mapped;
    close(file);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, clock, time);
    if (!failed && leap_s && clock == CLOCK_REALTIME) time->tv_sec += leap_s[0];
    if (!failed && leap_s && clock == CLOCK_MONOTONIC) time->tv_sec += leap_s[1];
    return failed;
}
