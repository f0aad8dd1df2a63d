/* Steps the wall clock of one process and the receive timestamps of its sockets. The file
 * CLOCK_STEP_FILE holds pairs of int64 microseconds: the true wall time of a step, and its size.
 * If CLOCK_STEP_SKIPS_SOCKETS is set, the timestamps keep the true time.
 */

#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int step_file;

__attribute__((constructor)) static void open_step_file(void) {
    /* An update of the access time can make a read wait for the file system's journal. */
    step_file = open(getenv("CLOCK_STEP_FILE"), O_RDONLY | O_NOATIME);
}

static void apply_steps(struct timespec *time) {
    int64_t steps[64][2];
    int64_t true_time = time->tv_sec * 1000000LL + time->tv_nsec / 1000, stepped_time = true_time;
    ssize_t step_count = pread(step_file, steps, sizeof steps, 0) / (ssize_t)sizeof steps[0];
    for (ssize_t index = 0; index < step_count && steps[index][0] <= true_time; index++) {
        stepped_time += steps[index][1];
    }
    *time = (struct timespec){stepped_time / 1000000, stepped_time % 1000000 * 1000};
}

int clock_gettime(clockid_t clock_id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock_id, time);
    if (result == 0 && clock_id == CLOCK_REALTIME) {
        apply_steps(time);
    }
    return result;
}

int recvmmsg(int descriptor, struct mmsghdr *messages, unsigned capacity, int flags, struct timespec *timeout) {
    int count = syscall(SYS_recvmmsg, descriptor, messages, capacity, flags, timeout);
    for (int index = 0; index < count; index++) {
        struct cmsghdr *header = CMSG_FIRSTHDR(&messages[index].msg_hdr);
        if (header && header->cmsg_type == SCM_TIMESTAMPNS && !getenv("CLOCK_STEP_SKIPS_SOCKETS")) {
            apply_steps((struct timespec *)CMSG_DATA(header));
        }
    }
    return count;
}
