/* A stalled disk of one process. While `stalled` exists in its working directory, every call
 * blocks whose path, or whose descriptor's path, contains `disk/`. */

#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void wait_for_path(const char *path) {
    while (path && strstr(path, "disk/") && access("stalled", F_OK) == 0)
        usleep(10000);
}

static void wait_for_descriptor(int descriptor) {
    char link[32], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0)
        wait_for_path(path);
}

#define INTERPOSE(type, name, subject, parameters, ...)                           \
    type name parameters {                                                        \
        wait_for_##subject(subject);                                              \
        return ((type(*) parameters)dlsym(RTLD_NEXT, #name))(__VA_ARGS__);        \
    }

INTERPOSE(int, open64, path, (const char *path, int flags, int mode), path, flags, mode)
INTERPOSE(void *, opendir, path, (const char *path), path)
INTERPOSE(int, mkdir, path, (const char *path, int mode), path, mode)
INTERPOSE(int, unlink, path, (const char *path), path)
INTERPOSE(int, rename, path, (const char *path, const char *new_path), path, new_path)
INTERPOSE(char *, realpath, path, (const char *path, char *result), path, result)
INTERPOSE(int, stat64, path, (const char *path, void *result), path, result)
INTERPOSE(int, statx, path, (int parent, const char *path, int flags, int mask, void *result),
          parent, path, flags, mask, result)
INTERPOSE(int, close, descriptor, (int descriptor), descriptor)
INTERPOSE(int, fsync, descriptor, (int descriptor), descriptor)
INTERPOSE(int, fdatasync, descriptor, (int descriptor), descriptor)
INTERPOSE(ssize_t, write, descriptor, (int descriptor, const void *data, size_t length),
          descriptor, data, length)
