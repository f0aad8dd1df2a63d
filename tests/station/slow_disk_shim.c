/* Makes each fdatasync of one process take 3 s. */

#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
    sleep(3);
    return syscall(SYS_fdatasync, descriptor);
}
