// For LD_PRELOAD. A sync sleeps for the milliseconds in the file $SLOW_FILE, and a write for a 20th of them.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <unistd.h>

static void nap(int share) {
    int saved = errno;
    char text[16] = {0};
    int fd = open(getenv("SLOW_FILE"), O_RDONLY | O_CLOEXEC);
    if (fd >= 0) {
        if (read(fd, text, sizeof text - 1) > 0) usleep(atoi(text) * 1000L / share);
        close(fd);
    }
    errno = saved;
}

int fsync(int fd) {
    nap(1);
    return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(fd);
}

int fdatasync(int fd) {
    nap(1);
    return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(fd);
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
    nap(20);
    return ((ssize_t(*)(int, const void *, size_t, off64_t))dlsym(RTLD_NEXT, "pwrite64"))(fd, bytes, count, offset);
}
