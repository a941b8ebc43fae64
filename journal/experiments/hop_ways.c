#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>
int lend(int *pipe_, int sock, char *at, long size) {
    while (size) {
        long in = vmsplice(pipe_[1], &(struct iovec){at, size}, 1, 0);
        if (in <= 0) return -1;
        at += in, size -= in;
        while (in) { long out = splice(pipe_[0], 0, sock, 0, in, size ? SPLICE_F_MORE : 0); if (out <= 0) return -2; in -= out; }
    }
    return 0;
}
