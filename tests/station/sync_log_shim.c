/* Appends a line to the file "syncs" at each fsync: the descriptor's path, and whether "a.mp4" exists. */
#define _GNU_SOURCE
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    FILE *log = fopen("syncs", "ae");
    if (readlink(link, path, sizeof path - 1) > 0)
        fprintf(log, "%s %s\n", path, access("a.mp4", F_OK) == 0 ? "exists" : "missing");
    fclose(log);
    return syscall(SYS_fsync, descriptor);
}
