/* The clock of clock.py, for the C modules. */

#pragma once
#include <time.h>

static inline double clock_now(void) {
    struct timespec now;
    clock_gettime(CLOCK_BOOTTIME, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

/* A negative time becomes 0. */
static inline struct timespec timespec_of(double seconds) {
    long long nanoseconds = seconds > 0 ? (long long)(seconds * 1e9) : 0;
    return (struct timespec){nanoseconds / 1000000000, nanoseconds % 1000000000};
}
