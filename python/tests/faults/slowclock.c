// For LD_PRELOAD. The file $CLOCK_FILE has a time in nanoseconds, past which the monotonic clock runs $SLOWED_BY times
// slower. Moving that time back never turns the clock back.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static const int64_t SECOND = 1000000000;
static _Atomic int64_t *limit, last_at_full_speed;
static int slowed_by;
static int (*real_clock)(clockid_t, struct timespec *);

__attribute__((constructor)) static void start(void) {
    int fd = open(getenv("CLOCK_FILE"), O_RDONLY | O_CLOEXEC);
    limit = mmap(NULL, sizeof *limit, PROT_READ, MAP_SHARED, fd, 0);
    if (limit == MAP_FAILED) abort();
    close(fd);
    slowed_by = atoi(getenv("SLOWED_BY"));
    real_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = real_clock(clock, time);
    if (result || clock != CLOCK_MONOTONIC) return result;
    int64_t now = time->tv_sec * SECOND + time->tv_nsec, since = *limit;
    if (now <= since) {
        last_at_full_speed = now;
        return 0;
    }
    if (since < last_at_full_speed) since = last_at_full_speed;
    now = since + (now - since) / slowed_by;
    *time = (struct timespec){now / SECOND, now % SECOND};
    return 0;
}
