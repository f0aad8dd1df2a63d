// Replaces each fdatasync of a file of symbols with a byte that is appended to the file "syncs".
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/.lectern/partial/") || strstr(path, "/marker"))
        return syscall(SYS_fdatasync, descriptor);
    int log = open("syncs", O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
    int result = write(log, "s", 1) == 1 ? 0 : -1;
    close(log);
    return result;
}
