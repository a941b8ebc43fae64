/* The ready flags that an agent and its stages share. host/stage/flags.py has the rules. */

#pragma once
#include <limits.h>
#include <linux/futex.h>
#include <sched.h>
#include <stdatomic.h>
#include <sys/syscall.h>

#include "clock.h"

#define WORDS (1 << 16)
/* A word holds its flag's number with this bit until the flag is set. */
#define PENDING_BIT (1u << 31)
/* A waiter spins from this long before a flag is due until this long after, since a core that has
 * gone idle takes 50 to 150 us to wake. On the writer's own core it would only be in the way. */
#define AWAKE_S 200e-6

enum { SET, PENDING, VOID };

typedef struct {
    _Atomic uint32_t words[WORDS];
    _Atomic double due[WORDS];
    _Atomic uint16_t writers_core[WORDS];
} Shared;

static inline void sleep_while(_Atomic uint32_t *word, uint32_t value, double most_s) {
    struct timespec limit = timespec_of(most_s);
    syscall(SYS_futex, word, FUTEX_WAIT, value, &limit);
}

static inline void wake_sleepers(_Atomic uint32_t *word) {
    syscall(SYS_futex, word, FUTEX_WAKE, INT_MAX);
}

static inline int outcome_of(Shared *shared, uint32_t flag) {
    uint32_t word = shared->words[flag % WORDS];
    return word == flag ? SET : word == (flag | PENDING_BIT) ? PENDING : VOID;
}

static inline void await_flag(Shared *shared, uint32_t flag, double patience_s) {
    double now = clock_now(), deadline = now + patience_s;
    for (; outcome_of(shared, flag) == PENDING && now < deadline; now = clock_now()) {
        double due = shared->due[flag % WORDS];
        int may_spin = shared->writers_core[flag % WORDS] != sched_getcpu() && now < due + AWAKE_S;
        if (may_spin && now >= due - AWAKE_S) continue;
        double wake_at = may_spin ? Py_MIN(due - AWAKE_S, deadline) : deadline;
        sleep_while(&shared->words[flag % WORDS], flag | PENDING_BIT, wake_at - now);
    }
}
