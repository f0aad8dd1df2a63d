/* Stands for a suspension of the host: CLOCK_MONOTONIC is 2 s behind once the file "suspended" exists. */

#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock_id, time);
    if (result == 0 && clock_id == CLOCK_MONOTONIC && access("suspended", F_OK) == 0) {
        time->tv_sec -= 2;
    }
    return result;
}
