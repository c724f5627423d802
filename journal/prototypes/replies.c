// Six ways to hand a read that came over TCP to a FUSE caller: replies BACKING MOUNTPOINT MODE THREADS
// 0 write; 1 splice and tee; 2 io_uring; 3 zero-copy through a pipe; 4 zero-copy unchecked; 5 zero-copy after
// a peek
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <liburing.h>
#include <linux/fuse.h> // Of Linux 7.3.
#include <netinet/tcp.h>
#include <nmmintrin.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/sendfile.h>
#include <sys/sysinfo.h>
#define MUST(x)                                                                                              \
  do {                                                                                                       \
    if (!(x)) {                                                                                              \
      perror(#x);                                                                                            \
      exit(1);                                                                                               \
    }                                                                                                        \
  } while (0)
enum { STEP = 128 << 10, MOST = 17 << 20, EACH = 4 };
static int dev, back, mode;
static uint64_t total;
static struct sockaddr_in at = {AF_INET};
static int door;
static volatile uint64_t sink;
static void sum(const char *p, size_t n) {
  uint64_t a = 0, b = 0, c = 0, d = 0;
  for (const uint64_t *w = (void *)p; n >= 32; n -= 32, w += 4)
    a = _mm_crc32_u64(a, w[0]), b = _mm_crc32_u64(b, w[1]), c = _mm_crc32_u64(c, w[2]),
    d = _mm_crc32_u64(d, w[3]);
  sink = a ^ b ^ c ^ d;
}
static int tune(int s) {
  int one = 1;
  setsockopt(s, 6, TCP_NODELAY, &one, 4);
  setsockopt(s, 6, TCP_CONGESTION, "cubic", 5);
  return s;
}
static void *server(void *s) {
  uint64_t r[2];
  while (recv((long)s, r, 16, MSG_WAITALL) == 16)
    for (off_t o = r[0]; o < r[0] + r[1];)
      MUST(sendfile((long)s, back, &o, r[0] + r[1] - o) > 0);
  return 0;
}
static int dial(void) {
  int s = tune(socket(AF_INET, SOCK_STREAM, 0));
  MUST(!connect(s, (void *)&at, sizeof at));
  pthread_t t;
  pthread_create(&t, 0, server, (void *)(long)tune(accept(door, 0, 0)));
  return s;
}
static struct fuse_attr attr(uint64_t n) {
  return (struct fuse_attr){.ino = n, .size = total, .mode = n == 1 ? 040755 : 0100644, .nlink = 1};
}
static int small(struct fuse_in_header *h, char *o) {
  switch (h->opcode) {
  case FUSE_LOOKUP:
    *(struct fuse_entry_out *)o = (struct fuse_entry_out){.nodeid = 2, .attr = attr(2)};
    return sizeof(struct fuse_entry_out);
  case FUSE_GETATTR:
    *(struct fuse_attr_out *)o = (struct fuse_attr_out){.attr = attr(h->nodeid)};
    return sizeof(struct fuse_attr_out);
  case FUSE_OPEN:
    *(struct fuse_open_out *)o = (struct fuse_open_out){.open_flags = 1 | (mode >= 3) << 8};
    return 16;
  case FUSE_RELEASE:
    return 0;
  default:
    return -ENOSYS;
  }
}
static void answer(uint64_t u, int n, void *b) {
  struct fuse_out_header h = {16 + (n > 0 ? n : 0), n < 0 ? n : 0, u};
  struct iovec v[] = {{&h, 16}, {b, n > 0 ? n : 0}};
  writev(dev, v, 2);
}
static size_t ask(int s, struct fuse_read_in *r) {
  uint64_t q[] = {r->offset, r->size};
  send(s, q, 16, 0);
  return r->size;
}
static void take(int s, char *p, size_t n) {
  while (n) {
    ssize_t g = recv(s, p, n < STEP ? n : STEP, 0);
    MUST(g > 0);
    sum(p, g);
    p += g;
    n -= g;
  }
}
static char *huge(size_t n) {
  char *p = mmap(0, n, 3, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  madvise(p, n, MADV_HUGEPAGE);
  return p;
}
static void *classic(void *sp) {
  int s = (long)sp, a[2], b[2], c[2];
  char *in = malloc(1 << 17), *buf = huge(MOST);
  struct fuse_in_header *h = (void *)in;
  if (mode == 1) {
    pipe(a);
    pipe(b);
    pipe(c);
    MUST(fcntl(a[0], F_SETPIPE_SZ, 16 << 20) > 0);
    fcntl(b[0], F_SETPIPE_SZ, 1 << 20);
    fcntl(c[0], F_SETPIPE_SZ, 1 << 20);
  }
  for (;;) {
    if (read(dev, in, 1 << 17) < 0) {
      if (errno == ENODEV)
        exit(0);
      continue;
    }
    if (h->opcode == FUSE_FORGET || h->opcode == FUSE_BATCH_FORGET || h->opcode == FUSE_INTERRUPT)
      continue;
    if (h->opcode != FUSE_READ) {
      answer(h->unique, small(h, buf), buf);
      continue;
    }
    size_t n = ask(s, (void *)(h + 1));
    if (mode != 1) {
      take(s, buf, n);
      answer(h->unique, n, buf);
      continue;
    }
    struct fuse_out_header o = {16 + n, 0, h->unique};
    write(a[1], &o, 16);
    for (size_t left = n; left;) {
      ssize_t g = splice(s, 0, b[1], 0, left < 2 * STEP ? left : 2 * STEP, 0);
      MUST(g > 0);
      MUST(tee(b[0], a[1], g, 0) == g);
      MUST(read(b[0], buf, g) == g);
      sum(buf, g);
      left -= g;
    }
    MUST(splice(a[0], 0, dev, 0, 16 + n, 0) == 16 + n);
  }
}
static int run(struct io_uring *r) {
  struct io_uring_cqe *c;
  io_uring_submit_and_wait(r, 1);
  while (io_uring_wait_cqe(r, &c))
    ;
  int res = c->res;
  io_uring_cqe_seen(r, c);
  return res;
}
static struct io_uring_sqe *command(struct io_uring *r, int op, struct fuse_uring_cmd_req q) {
  struct io_uring_sqe *e = io_uring_get_sqe(r);
  memset(e, 0, 128);
  e->opcode = IORING_OP_URING_CMD;
  e->fd = dev;
  e->cmd_op = op;
  memcpy(e->cmd, &q, sizeof q);
  return e;
}
static char *pools[256];
struct seat {
  int q, s;
};
static void *ring(void *p) {
  struct seat *me = p;
  struct io_uring r;
  MUST(!io_uring_queue_init(8, &r,
                            IORING_SETUP_SQE128 | IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN));
  MUST(!io_uring_register_buffers_sparse(&r, 1));
  struct fuse_uring_req_header *H = calloc(1, sizeof *H);
  char *own = mode == 2 ? huge(MOST) : 0;
  struct iovec v[] = {{H, sizeof *H}, {own, own ? MOST : 0}};
  int pp[2];
  pipe(pp);
  fcntl(pp[0], F_SETPIPE_SZ, 1 << 20);
  int m = pp[0];
  char *hot = huge(4 << 20);
  hot += -(long)hot & ((2 << 20) - 1);
  struct io_uring_sqe *e = command(&r, FUSE_IO_URING_CMD_REGISTER, (struct fuse_uring_cmd_req){.qid = me->q});
  e->addr = (long)v;
  e->len = 2;
  for (;;) {
    int res = run(&r);
    if (res < 0) {
      fprintf(stderr, "ring %d\n", res);
      exit(0);
    }
    struct fuse_in_header h = *(struct fuse_in_header *)H->in_out;
    char *out = own ?: pools[me->q] + H->ring_ent_in_out.offset;
    int n;
    if (h.opcode != FUSE_READ)
      n = small(&h, out);
    else if (n = ask(me->s, (void *)H->op_in), mode == 2)
      take(me->s, out, n);
    else
      for (size_t o = 0; o < n;) {
        size_t g = n - o;
        if (mode == 3) {
          g = g < STEP ? g : STEP;
          take(me->s, hot, g);
          MUST(vmsplice(pp[1], &(struct iovec){hot, g}, 1, 0) == g);
        }
        if (mode == 5) {
          g = recv(me->s, hot, g < STEP ? g : STEP, MSG_PEEK);
          sum(hot, g);
        }
        io_uring_prep_read_fixed(io_uring_get_sqe(&r), mode == 3 ? m : me->s, (void *)o, g, 0, 0);
        res = run(&r);
        if (res <= 0 || mode == 3 && res != g) {
          fprintf(stderr, "fixed %d\n", res);
          exit(1);
        }
        o += res;
      }
    *(struct fuse_out_header *)H->in_out =
        (struct fuse_out_header){16 + (n > 0 ? n : 0), n < 0 ? n : 0, h.unique};
    H->ring_ent_in_out.payload_sz = n > 0 ? n : 0;
    command(&r, FUSE_IO_URING_CMD_COMMIT_AND_FETCH,
            (struct fuse_uring_cmd_req){.qid = me->q, .commit_id = H->ring_ent_in_out.commit_id});
  }
}
int main(int c, char **v) {
  mode = atoi(v[3]);
  back = open(v[1], O_RDONLY);
  total = lseek(back, 0, SEEK_END);
  door = socket(AF_INET, SOCK_STREAM, 0);
  at.sin_addr.s_addr = htonl(0x7f000001);
  socklen_t l = sizeof at;
  bind(door, (void *)&at, l);
  listen(door, 9);
  getsockname(door, (void *)&at, &l);
  dev = open("/dev/fuse", O_RDWR);
  char o[99];
  sprintf(o, "fd=%d,rootmode=40000,user_id=0,group_id=0", dev);
  MUST(!mount("p", v[2], "fuse", 0, o));
  char *in = malloc(1 << 17);
  read(dev, in, 1 << 17);
  struct fuse_init_out i = {7,
                            46,
                            .flags = FUSE_MAX_PAGES | FUSE_INIT_EXT,
                            .flags2 = mode >= 2 ? FUSE_OVER_IO_URING >> 32 : 0,
                            .max_write = 4096,
                            .max_pages = 4097};
  answer(((struct fuse_in_header *)in)->unique, sizeof i, &i);
  pthread_t t;
  for (int k = 0; k < (mode < 2 ? atoi(v[4]) : 1); k++)
    pthread_create(&t, 0, classic, (void *)(long)dial());
  struct io_uring r;
  io_uring_queue_init(8, &r, IORING_SETUP_SQE128);
  for (int q = 0; mode >= 2 && q < get_nprocs_conf(); q++) {
    if (mode >= 3) {
      command(&r, FUSE_IO_URING_CMD_ADD_QUEUE, (struct fuse_uring_cmd_req){.flags = 1, .qid = q});
      MUST(!(errno = -run(&r)));
      pools[q] = huge(EACH * MOST);
      command(&r, FUSE_IO_URING_CMD_ADD_BUFPOOL,
              (struct fuse_uring_cmd_req){.qid = q, .bufpool = {(long)pools[q], EACH * MOST}});
      MUST(!(errno = -run(&r)));
    }
    for (int k = 0; k < EACH; k++) {
      struct seat *s = malloc(8);
      *s = (struct seat){q, dial()};
      pthread_create(&t, 0, ring, s);
    }
  }
  pause();
}
