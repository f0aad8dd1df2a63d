/* Disk faults of one process, controlled by files in its working directory.
 * While `stalled` exists, mkdir and fdatasync block. While `errno` exists, mkdir fails with the
 * error number in that file. */

#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static void wait_while_stalled(void) {
    while (access("stalled", F_OK) == 0)
        usleep(10000);
}

int fdatasync(int descriptor) {
    wait_while_stalled();
    return syscall(SYS_fdatasync, descriptor);
}

int mkdir(const char *path, mode_t mode) {
    wait_while_stalled();
    FILE *file = fopen("errno", "r");
    if (!file)
        return mkdirat(AT_FDCWD, path, mode);
    int error_number = EIO;
    fscanf(file, "%d", &error_number);
    fclose(file);
    errno = error_number;
    return -1;
}
