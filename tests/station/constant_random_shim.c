/* While `constant-random` exists in the working directory, getrandom returns constant seeds of
 * 32 bytes, and creates `seed-drawn`. */

#include <fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t getrandom(void *buffer, size_t length, unsigned flags) {
    if (length != 32 || access("constant-random", F_OK) != 0)
        return syscall(SYS_getrandom, buffer, length, flags);
    close(creat("seed-drawn", 0600));
    memset(buffer, 1, length);
    return length;
}
