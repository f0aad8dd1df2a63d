/* Disk faults of one process, controlled by files in its working directory.
 * While `stalled` exists, mkdir and fdatasync block. While `errno` exists, mkdir and positioned
 * writes fail with the error number in that file. While `sync-error` exists, fdatasync of a
 * log fails. */

#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static void wait_while_stalled(void) {
    while (access("stalled", F_OK) == 0)
        usleep(10000);
}

int fdatasync(int descriptor) {
    wait_while_stalled();
    char link[32], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (access("sync-error", F_OK) == 0 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".log")) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_fdatasync, descriptor);
}

/* Returns whether `errno` exists, and then sets the variable of that name. */
static int has_fault(void) {
    FILE *file = fopen("errno", "r");
    if (!file)
        return 0;
    int error_number = EIO;
    fscanf(file, "%d", &error_number);
    fclose(file);
    errno = error_number;
    return 1;
}

int mkdir(const char *path, mode_t mode) {
    wait_while_stalled();
    return has_fault() ? -1 : mkdirat(AT_FDCWD, path, mode);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off_t offset) {
    return has_fault() ? -1 : syscall(SYS_pwrite64, descriptor, buffer, length, offset);
}
