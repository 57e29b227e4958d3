// For LD_PRELOAD. While the file $BAD_FOLDER.fails exists, listing the folder $BAD_FOLDER gives EIO.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

struct dirent64 *readdir64(DIR *folder) {
    int saved = errno;
    char path[4096];
    struct stat listed, bad;
    snprintf(path, sizeof path, "%s.fails", getenv("BAD_FOLDER"));
    if (!access(path, F_OK) && !stat(getenv("BAD_FOLDER"), &bad) && !fstat(dirfd(folder), &listed) &&
        listed.st_dev == bad.st_dev && listed.st_ino == bad.st_ino) {
        errno = EIO;
        return NULL;
    }
    errno = saved;
    return ((struct dirent64 *(*)(DIR *))dlsym(RTLD_NEXT, "readdir64"))(folder);
}
