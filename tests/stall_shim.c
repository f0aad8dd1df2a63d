/* Delays the protocol thread of the station whose trace is named STALL_TRACE, for 300, 300 and 800 ms, from 9 s after its
   start. STALL_ACTION is "sleep" or "spin". */

#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

static const double FIRST_TIME_S = 9, INTERVAL_S = 1, DURATIONS_S[] = {0.8, 0.3, 0.3};
static double next_time_s;
static int remaining_count;

static double read_time_s(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

__attribute__((constructor)) static void select_process(int argument_count, char **arguments) {
    for (int index = 0; index < argument_count; index++) {
        if (strstr(arguments[index], getenv("STALL_TRACE"))) {
            remaining_count = 3;
            next_time_s = read_time_s() + FIRST_TIME_S;
        }
    }
}

static void delay_thread(void) {
    char name[16];
    if (remaining_count == 0 || read_time_s() < next_time_s || prctl(PR_GET_NAME, name) || strcmp(name, "protocol")) {
        return;
    }
    double duration_s = DURATIONS_S[--remaining_count];
    next_time_s += INTERVAL_S;
    double end_time_s = read_time_s() + duration_s;
    if (strcmp(getenv("STALL_ACTION"), "sleep") == 0) {
        usleep(duration_s * 1e6);
    }
    while (read_time_s() < end_time_s) {
    }
}

int recvmmsg(int socket, struct mmsghdr *messages, unsigned count, int flags, struct timespec *timeout) {
    delay_thread();
    __typeof__(recvmmsg) *function = dlsym(RTLD_NEXT, "recvmmsg");
    return function(socket, messages, count, flags, timeout);
}
