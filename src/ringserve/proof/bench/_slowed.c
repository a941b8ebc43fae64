/* Preloaded into a benchmark's processes, this makes time pass more slowly for them alone.
 *
 * RINGSERVE_SLOWED holds the factor, and the monotonic and Unix times in nanoseconds from which
 * their clocks run slowly. Every core then seems that many times faster.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/futex.h>
#include <netinet/in.h>
#include <linux/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>

typedef struct timespec Time;
static long long factor = 1, monotonic_ns, unix_ns;

__attribute__((constructor)) static void start(void) {
    sscanf(getenv("RINGSERVE_SLOWED") ?: "", "%lld %lld %lld", &factor, &monotonic_ns, &unix_ns);
}

static long long ns(const Time *time) { return time->tv_sec * 1000000000LL + time->tv_nsec; }
static Time of(long long count) { return (Time){count / 1000000000, count % 1000000000}; }
static int ms(int limit) { return limit > 0 && limit < 2e9 / factor ? limit * factor : limit; }

static long long zero(clockid_t clock) {
    if (clock < 0 || clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID) return 0;
    return clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE ? unix_ns : monotonic_ns;
}

#define REAL(name) ({ static __typeof__(name) *f; f ?: (f = dlsym(RTLD_NEXT, #name)); })
#define SPAN(time) ((time) ? (Time[]){of(ns(time) * factor)} : NULL)
#define WHEN(clock, time) ((Time[]){of(zero(clock) + (ns(time) - zero(clock)) * factor)})

int clock_gettime(clockid_t clock, Time *time) {
    int failed = REAL(clock_gettime)(clock, time);
    if (!failed) *time = of(zero(clock) + (ns(time) - zero(clock)) / factor);
    return failed;
}

int clock_nanosleep(clockid_t clock, int absolute, const Time *time, Time *left) {
    return REAL(clock_nanosleep)(clock, absolute, absolute ? WHEN(clock, time) : SPAN(time), left);
}

int poll(struct pollfd *files, nfds_t count, int limit) {
    return REAL(poll)(files, count, ms(limit));
}

int ppoll(struct pollfd *files, nfds_t count, const Time *limit, const sigset_t *mask) {
    return REAL(ppoll)(files, count, SPAN(limit), mask);
}

int epoll_pwait(int file, struct epoll_event *events, int count, int limit, const sigset_t *mask) {
    return REAL(epoll_pwait)(file, events, count, ms(limit), mask);
}

int epoll_wait(int file, struct epoll_event *events, int count, int limit) {
    return epoll_pwait(file, events, count, limit, NULL);
}

int select(int count, fd_set *read, fd_set *write, fd_set *other, struct timeval *limit) {
    Time *span = limit ? &(Time){limit->tv_sec, limit->tv_usec * 1000} : NULL;
    return pselect(count, read, write, other, SPAN(span), NULL);
}

int sem_clockwait(sem_t *semaphore, clockid_t clock, const Time *time) {
    return REAL(sem_clockwait)(semaphore, clock, WHEN(clock, time));
}

/* A thread that wants Python's global lock waits here. */
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const Time *time) {
    clockid_t clock = time->tv_sec > 1000000000 ? CLOCK_REALTIME : CLOCK_MONOTONIC;
    return REAL(pthread_cond_timedwait)(condition, mutex, WHEN(clock, time));
}

int timerfd_settime(int file, int absolute, const struct itimerspec *to, struct itimerspec *old) {
    const Time *at = &to->it_value, *every = &to->it_interval;
    Time first = absolute && ns(at) ? *WHEN(CLOCK_MONOTONIC, at) : *SPAN(at);
    return REAL(timerfd_settime)(file, absolute, &(struct itimerspec){*SPAN(every), first}, old);
}

long syscall(long number, ...) {
    long a[6];
    va_list more;
    va_start(more, number);
    for (int i = 0; i < 6; i++) a[i] = va_arg(more, long);
    va_end(more);
    int waits = number == SYS_futex && (a[1] & FUTEX_CMD_MASK) == FUTEX_WAIT;
    return REAL(syscall)(number, a[0], a[1], a[2], waits ? (long)SPAN((Time *)a[3]) : a[3], a[4], a[5]);
}

/* Links ask the kernel how long a peer has been silent. */
int getsockopt(int file, int level, int option, void *value, socklen_t *size) {
    int failed = REAL(getsockopt)(file, level, option, value, size);
    struct tcp_info *info = value;
    if (!failed && level == IPPROTO_TCP && option == TCP_INFO &&
        *size > __builtin_offsetof(struct tcp_info, tcpi_last_data_recv))
        info->tcpi_last_data_recv /= factor;
    return failed;
}

int setsockopt(int file, int level, int option, const void *value, socklen_t size) {
    int is_limit = level == IPPROTO_TCP && option == TCP_USER_TIMEOUT;
    return REAL(setsockopt)(file, level, option, is_limit ? &(int){ms(*(int *)value)} : value, size);
}
