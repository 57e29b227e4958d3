// For LD_PRELOAD. A sync sleeps for the milliseconds in the file $SLOW_FILE, and a write for a 20th of them.
// A large read sleeps for those in $SLOW_FILE.reads, and waits while $SLOW_FILE.gate exists.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void nap(const char *suffix, int share) {
    int saved = errno;
    char text[16] = {0}, path[4096];
    snprintf(path, sizeof path, "%s%s", getenv("SLOW_FILE"), suffix);
    int fd = open(path, O_RDONLY | O_CLOEXEC);
    if (fd >= 0) {
        if (read(fd, text, sizeof text - 1) > 0) usleep(atoi(text) * 1000L / share);
        close(fd);
    }
    errno = saved;
}

static void pass_gate(void) {
    int saved = errno;
    char path[4096];
    snprintf(path, sizeof path, "%s.gate", getenv("SLOW_FILE"));
    while (access(path, F_OK) == 0) usleep(10000);
    errno = saved;
}

int fsync(int fd) {
    nap("", 1);
    return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(fd);
}

int fdatasync(int fd) {
    nap("", 1);
    return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(fd);
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
    nap("", 20);
    return ((ssize_t(*)(int, const void *, size_t, off64_t))dlsym(RTLD_NEXT, "pwrite64"))(fd, bytes, count, offset);
}

ssize_t pread64(int fd, void *bytes, size_t count, off64_t offset) {
    if (count > 65536) nap(".reads", 1);
    if (count > 65536) pass_gate();
    return ((ssize_t(*)(int, void *, size_t, off64_t))dlsym(RTLD_NEXT, "pread64"))(fd, bytes, count, offset);
}
