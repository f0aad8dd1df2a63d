/* Stops one process just before it sends, once for each creation of the file "pause" in its directory. */

#include <signal.h>
#include <sys/syscall.h>
#include <unistd.h>

#define STOP_BEFORE(name)                                                    \
    long name(long a, long b, long c, long d, long e, long f) {              \
        if (unlink("pause") == 0) {                                          \
            raise(SIGSTOP);                                                  \
        }                                                                    \
        return syscall(SYS_##name, a, b, c, d, e, f);                        \
    }

STOP_BEFORE(sendto)
STOP_BEFORE(sendmsg)
STOP_BEFORE(sendmmsg)
