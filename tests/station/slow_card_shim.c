/* A slow SD card for one process: each synchronization takes 150 ms, and each positioned read or write 0.3 ms. */

#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
    usleep(150000);
    return syscall(SYS_fdatasync, descriptor);
}

int fsync(int descriptor) {
    usleep(150000);
    return syscall(SYS_fsync, descriptor);
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off_t offset) {
    usleep(300);
    return syscall(SYS_pread64, descriptor, buffer, length, offset);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off_t offset) {
    usleep(300);
    return syscall(SYS_pwrite64, descriptor, buffer, length, offset);
}
