/* Steps the wall clock of one process by the length of ./wall-clock-offset, minus 10, in seconds. */

#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec *time) {
    struct stat offset_file;
    int result = syscall(SYS_clock_gettime, clock_id, time);
    if (result == 0 && clock_id == CLOCK_REALTIME && stat("wall-clock-offset", &offset_file) == 0) {
        time->tv_sec += offset_file.st_size - 10;
    }
    return result;
}
