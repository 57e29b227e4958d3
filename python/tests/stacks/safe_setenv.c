// Before 2.41, glibc's setenv frees the list of variables to grow it, though another thread's getenv may be reading it.
// Ray's workers do both as they start. This one leaves the old list in place.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int setenv(const char *name, const char *value, int overwrite) {
    // glibc refuses a bad name, and replaces a value in place.
    if (!name || !*name || strchr(name, '=') || getenv(name)) {
        int (*glibcs)(const char *, const char *, int) = dlsym(RTLD_NEXT, "setenv");
        return glibcs(name, value, overwrite);
    }
    size_t count = 0;
    while (environ && environ[count]) count++;
    char **grown = calloc(count + 2, sizeof *grown);
    if (!grown || asprintf(&grown[count], "%s=%s", name, value) < 0) return -1;
    if (count) memcpy(grown, environ, count * sizeof *grown);
    __atomic_store_n(&environ, grown, __ATOMIC_RELEASE);
    return 0;
}
