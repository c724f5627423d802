// For test_run.py. Reads a file whose every word is its own index, while a signal handler does the same and
// while threads that read are cancelled.
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <unistd.h>

enum { WORDS = 1 << 20, CALL = 5000 };
static int file, pipe_ends[2];
static volatile sig_atomic_t handled;

static void check(uint64_t first) {
    uint64_t words[CALL];
    struct iovec vector[] = {{words, 24}, {0, 0}, {words + 3, sizeof words - 24}};
    first %= WORDS - CALL;
    errno = EDOM;
    if (preadv(file, vector, 3, 8 * first) != sizeof words || errno != EDOM) _exit(10);
    for (int index = 0; index < CALL; index++)
        if (words[index] != first + index) _exit(11);
}

static void on_alarm(int number) {
    int saved = errno;
    check(++handled * 70001ull);
    errno = saved;
}

static void *read_pipe(void *unused) {
    char byte;
    return (void *)read(pipe_ends[0], &byte, 1);
}

static void *read_file(void *unused) {
    for (;;) check(0);
}

int main(int count, char **arguments) {
    if ((file = open(arguments[1], O_RDONLY)) < 0 || pipe(pipe_ends)) return 12;
    void *(*readers[])(void *) = {read_pipe, read_file}, *outcome;
    for (int index = 0; index < 2; index++) {
        pthread_t thread;
        pthread_create(&thread, 0, readers[index], 0);
        usleep(500000);
        pthread_cancel(thread);
        if (pthread_join(thread, &outcome) || outcome != PTHREAD_CANCELED) return 13;
    }
    signal(SIGALRM, on_alarm);
    for (uint64_t first = 0; handled < 300;) {
        int before = handled;
        setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {0, 1 + 7 * before}}, 0);
        while (handled == before) check(first += CALL);
    }
    return 0;
}
