/* True TLS from a native loop: how fast the system's OpenSSL can carry a car over loopback.
 *
 *     cc -O2 native_tls.c -lssl -lcrypto -o native_tls && ./native_tls CLUSTER/credentials/agent.pem
 *
 * It buffers its writes and reads ahead, so one system call carries many records. The figures are
 * in ../sealed-rows.md. */
#include <arpa/inet.h>
#include <assert.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <time.h>
#include <unistd.h>

enum { ROWS = 176, SIZE = ROWS * 16384, CARS = 150, BUFFER = 128 << 10 };
static char rows[SIZE];

static double now_ms(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1e3 + t.tv_nsec / 1e6;
}

static int ascending(const void *a, const void *b) { return *(double *)a > *(double *)b ? 1 : -1; }

static void carry(SSL *tls, int writes, int size) {
    for (int done = 0, count; done < size; done += count) {
        count = writes ? SSL_write(tls, rows, size) : SSL_read(tls, rows + done, size - done);
        assert(count > 0);
    }
    if (writes) BIO_flush(SSL_get_wbio(tls));
}

int main(int count, char **arguments) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0), sock = socket(AF_INET, SOCK_STREAM, 0), on = 1;
    assert(count == 2 && !bind(listener, (void *)&address, size) && !listen(listener, 1));
    getsockname(listener, (void *)&address, &size);
    int sends = fork() > 0;
    if (sends) connect(sock, (void *)&address, size);
    else sock = accept(listener, 0, 0);
    setsockopt(sock, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    setsockopt(sock, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);

    SSL_CTX *context = SSL_CTX_new(TLS_method());
    SSL_CTX_use_certificate_file(context, arguments[1], SSL_FILETYPE_PEM);
    SSL_CTX_use_PrivateKey_file(context, arguments[1], SSL_FILETYPE_PEM);
    SSL_CTX_set_read_ahead(context, 1);
    SSL_CTX_set_default_read_buffer_len(context, BUFFER);
    SSL *tls = SSL_new(context);
    BIO *buffer = BIO_new(BIO_f_buffer());
    BIO_set_write_buffer_size(buffer, BUFFER);
    SSL_set_bio(tls, BIO_new_socket(sock, 0), BIO_push(buffer, BIO_new_socket(sock, 0)));
    assert((sends ? SSL_connect(tls) : SSL_accept(tls)) == 1);

    double times[CARS];
    for (int car = 0; car < CARS; car++) {
        if (sends) usleep(10000);
        double began = now_ms();
        carry(tls, sends, SIZE);
        carry(tls, !sends, 1);
        times[car] = now_ms() - began;
    }
    qsort(times, CARS, sizeof *times, ascending);
    if (sends) printf("%.2f ms, p90 %.2f\n", times[CARS / 2], times[CARS * 9 / 10]);
}
