/* A disk that fails after a recording has been indexed: from the first pread on, every read of it fails. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static atomic_bool has_failed;

static int is_recording(int descriptor) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/recordings/");
}

ssize_t pread64(int descriptor, void *data, size_t length, off64_t offset) {
    if (!is_recording(descriptor))
        return syscall(SYS_pread64, descriptor, data, length, offset);
    has_failed = 1;
    errno = EIO;
    return -1;
}

ssize_t read(int descriptor, void *data, size_t length) {
    if (!has_failed || !is_recording(descriptor))
        return syscall(SYS_read, descriptor, data, length);
    errno = EIO;
    return -1;
}
