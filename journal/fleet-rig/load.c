// A load whose data is checked, from one thread, on NBD sockets or on files (direct I/O, Linux AIO).
//   cc -O2 -o load load.c -lm
//   ./load [OPTIONS] TARGET...     a TARGET is DIR/VOLUME.sock or a file. TABLEDIR (-T) keeps each block's version between runs
//   -b bytes  -d depth (each target)  -R percent of reads  -r requests a second (all targets; 0 is flat out)  -t seconds  -w warm-up
//   -m uniform|zipf|seq|once   -o first offset  -s bytes in a span  -n spans  -S distance between spans   -p poll instead of sleeping
//   -W file: when each request began and how long it took, in µs
// It prints one line of JSON, and exits with 1 if a request failed or a block read was not the last one written.
#define _GNU_SOURCE
#include <endian.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <math.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <time.h>
#include <unistd.h>
typedef uint64_t u64; typedef uint32_t u32;
enum { BLOCK = 4096, POOL = 1 << 18, BUCKETS = 2048, TICKS = 6000 };
typedef struct { u64 began, unit; int reads; char *data; } Slot;
typedef struct { int fd, spares, *spare, blocked; Slot *slots; u32 *table; char *busy, *in, *out; size_t held, unsent, sent; u64 issued, salt; u32 slowest[TICKS / 10]; } Target;
static char pool[POOL + BLOCK], zero[BLOCK], how = 'u'; static u32 hist[2][BUCKETS];
static u64 bs = 16384, span = 256 << 20, spans = 1, stride, base, units, rng, count[2], longest, wrong, from, until, flying;
static int depth = 64, percent, is_file, spins, epoll; static aio_context_t aio; static size_t in_room, out_room;
static u32 ticks[TICKS], slowest[TICKS]; static FILE *waits;
static u64 now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000000ull + t.tv_nsec; }
static u64 mix(u64 x) { x ^= x >> 32; x *= 0xd6e8feb86659fd93; x ^= x >> 32; x *= 0xd6e8feb86659fd93; return x ^ x >> 32; }
static u64 draw(void) { return mix(rng += 0x9e3779b97f4a7c15); }
static void die(const char *why) { printf("{\"failed\": \"%s: %s\"}\n", why, strerror(errno)); exit(1); }
static u64 stamp(Target *t, u64 block) { return mix(mix(block ^ t->salt) + t->table[block]); }
static void fill(Target *t, u64 unit, char *to) {
  for (u64 b = unit * bs / BLOCK; b < (unit + 1) * bs / BLOCK; b++, to += BLOCK) {
    t->table[b]++; u64 s = stamp(t, b); memcpy(to, &s, 8); memcpy(to + 8, pool + s % POOL, BLOCK - 8);
  }
}
static void finish(Target *t, int slot, char *data, u64 at) {
  Slot *it = &t->slots[slot];
  for (u64 b = it->unit * bs / BLOCK; it->reads && b < (it->unit + 1) * bs / BLOCK; b++, data += BLOCK) {
    u64 s = stamp(t, b);
    wrong += t->table[b] ? memcmp(data, &s, 8) || memcmp(data + 8, pool + s % POOL, BLOCK - 8) : !!memcmp(data, zero, BLOCK);
  }
  t->busy[it->unit] = 0; t->spare[t->spares++] = slot; flying--;
  if (at < from) return;
  u64 tick = (at - from) / 100000000, us = (at - it->began) / 1000;
  if (tick < TICKS) ticks[tick]++, slowest[tick] = us > slowest[tick] ? us : slowest[tick];
  if (tick < TICKS && us / 1000 >= t->slowest[tick / 10]) t->slowest[tick / 10] = us / 1000 + 1;
  if (waits) fprintf(waits, "%lu %lu\n", it->began / 1000, us);
  if (at > until && it->began < until && at - it->began > longest) longest = at - it->began;
  if (at > until) return;
  count[it->reads]++; hist[it->reads][(int)(64 * log2(1 + (at - it->began) / 1e3))]++;
  if (at - it->began > longest) longest = at - it->began;
}
static int can_issue(Target *t) { return t->spares && t->unsent + bs + 28 <= out_room && (how != 'o' || t->issued < units); }
static struct iocb blocks[4096], *queued[4096]; static int queue;
static void issue(Target *t, int index, u64 at) {
  u64 unit = t->issued++ % units, per = span / bs;
  if (how == 'u') do unit = draw() % units; while (t->busy[unit]);
  if (how == 'z') do unit = (u64)pow((pow(units, .1) - 1) * (draw() >> 11) / (1ull << 53) + 1, 10) * 2654435761u % units; while (t->busy[unit]);
  int slot = t->spare[--t->spares]; Slot *it = &t->slots[slot]; t->busy[unit] = 1; flying++;
  it->began = at; it->unit = unit; it->reads = draw() % 100 < (u64)percent; u64 place = base + unit / per * stride + unit % per * bs;
  if (is_file) {
    if (!it->reads) fill(t, unit, it->data);
    blocks[queue] = (struct iocb){.aio_data = (u64)index << 32 | slot, .aio_lio_opcode = it->reads ? IOCB_CMD_PREAD : IOCB_CMD_PWRITE,
      .aio_fildes = t->fd, .aio_buf = (u64)it->data, .aio_nbytes = bs, .aio_offset = place};
    queued[queue] = &blocks[queue]; queue++; return;
  }
  struct __attribute__((packed)) { u32 magic, kind; u64 slot, at; u32 bytes; } head = {htobe32(0x25609513), htobe32(!it->reads), slot, htobe64(place), htobe32(bs)};
  memcpy(t->out + t->unsent, &head, 28); t->unsent += 28;
  if (!it->reads) fill(t, unit, t->out + t->unsent), t->unsent += bs;
}
static void flush(Target *t, int index) {
  if (queue && syscall(SYS_io_submit, aio, queue, queued) != queue) die("submit");
  queue = 0;
  if (!t->unsent) return;
  ssize_t n = send(t->fd, t->out + t->sent, t->unsent - t->sent, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (n < 0 && errno != EAGAIN) die("send");
  if (n > 0 && (t->sent += n) == t->unsent) t->sent = t->unsent = 0;
  if (t->blocked != !!t->unsent) epoll_ctl(epoll, EPOLL_CTL_MOD, t->fd, &(struct epoll_event){EPOLLIN | ((t->blocked = !!t->unsent) ? EPOLLOUT : 0), {.u32 = index}});
}
static void receive(Target *t) {
  ssize_t n = recv(t->fd, t->in + t->held, in_room - t->held, MSG_DONTWAIT);
  if (n <= 0) { if (!n || errno != EAGAIN) die("the gateway hung up"); return; }
  char *at = t->in; u64 time = now(), slot;
  for (t->held += n; t->held >= 16;) {
    if (memcmp(at + 4, zero, 4)) die("a request got an error");
    memcpy(&slot, at + 8, 8); size_t reply = 16 + (t->slots[slot].reads ? bs : 0);
    if (t->held < reply) break;
    finish(t, slot, at + 16, time); at += reply; t->held -= reply;
  }
  if (at != t->in) memmove(t->in, at, t->held);
}
static void open_target(Target *t, int index, char *path, char *tables) {
  char name[200], file[999]; snprintf(name, sizeof name, "%s", strrchr(path, '/') + 1);
  is_file = !strstr(name, ".sock");
  if (is_file) { if ((t->fd = open(path, O_RDWR | O_DIRECT | O_DSYNC)) < 0) die("open"); }
  else {
    *strstr(name, ".sock") = 0; struct sockaddr_un to = {AF_UNIX}; strncpy(to.sun_path, path, sizeof to.sun_path - 1);
    if (connect(t->fd = socket(AF_UNIX, SOCK_STREAM, 0), (void *)&to, sizeof to)) die("connect");
    char hello[18]; u32 flags = htobe32(3), option[2] = {htobe32(1), htobe32(strlen(name))};
    if (recv(t->fd, hello, 18, MSG_WAITALL) != 18) die("handshake");
    send(t->fd, &flags, 4, 0); send(t->fd, "IHAVEOPT", 8, 0); send(t->fd, option, 8, 0); send(t->fd, name, strlen(name), 0);
    if (recv(t->fd, hello, 10, MSG_WAITALL) != 10) die("handshake");
    setsockopt(t->fd, SOL_SOCKET, SO_SNDBUF, &(int){1 << 20}, sizeof(int));
    epoll_ctl(epoll, EPOLL_CTL_ADD, t->fd, &(struct epoll_event){EPOLLIN, {.u32 = index}});
  }
  for (char *c = name; *c; c++) t->salt = mix(t->salt + *c);
  snprintf(file, sizeof file, "%s/%s-%lu.table", tables, name, base); int table = open(file, O_RDWR | O_CREAT, 0600); size_t size = span * spans / BLOCK * 4;
  if (ftruncate(table, size) || (t->table = mmap(0, size, 3, MAP_SHARED | MAP_POPULATE, table, 0)) == MAP_FAILED) die("table");
  t->busy = calloc(units, 1); t->slots = calloc(depth, sizeof(Slot)); t->spare = calloc(depth, 4); t->in = malloc(in_room); t->out = malloc(out_room);
  for (; t->spares < depth; t->spares++) t->spare[t->spares] = t->spares, t->slots[t->spares].data = is_file ? aligned_alloc(BLOCK, bs) : 0;
}
static double quantile(int kind, double q) {
  u64 seen = 0;
  for (int b = 0; b < BUCKETS; b++) if ((seen += hist[kind][b]) > q * count[kind]) return exp2((b + .5) / 64) - 1;
  return 0;
}
int main(int argc, char **v) {
  double rate = 0, seconds = 2, warm = 0; char *tables = ".";
  for (int c; (c = getopt(argc, v, "b:d:R:r:t:w:m:o:s:n:S:T:W:p")) != -1;) switch (c) {
    case 'b': bs = atoll(optarg); break; case 'd': depth = atoi(optarg); break; case 'R': percent = atoi(optarg); break;
    case 'r': rate = atof(optarg); break; case 't': seconds = atof(optarg); break; case 'w': warm = atof(optarg); break;
    case 'm': how = *optarg; break; case 'o': base = atoll(optarg); break; case 's': span = atoll(optarg); break;
    case 'n': spans = atoll(optarg); break; case 'S': stride = atoll(optarg); break; case 'T': tables = optarg; break;
    case 'W': waits = fopen(optarg, "w"); break; case 'p': spins = 1; break; default: return 2;
  }
  int n = argc - optind; Target *all = calloc(n, sizeof *all); units = span / bs * spans; epoll = epoll_create1(0);
  in_room = bs + (256 << 10); out_room = bs + (128 << 10); rng = mix(now()); prctl(PR_SET_TIMERSLACK, 1);
  for (u64 i = 0; i < sizeof pool / 8; i++) { u64 x = mix(i + 1); memcpy(pool + 8 * i, &x, 8); }
  for (int i = 0; i < n; i++) open_target(&all[i], i, v[optind + i], tables);
  if (is_file && syscall(SYS_io_setup, n * depth, &aio)) die("aio");
  struct timespec wall; clock_gettime(CLOCK_REALTIME, &wall);
  u64 due = now(), t = due; from = due + warm * 1e9; until = from + seconds * 1e9;
  for (;;) {
    int has_more = 0;
    if ((t = now()) > until + 60000000000ull) die("no answer for a minute");
    if (rate && due + 100000000 < t) due = t - 100000000;  // what is over 100 ms late is not delivered
    for (int i = 0; !rate && t < until && i < n; i++) {
      if (!can_issue(&all[i])) continue;
      while (can_issue(&all[i])) issue(&all[i], i, t);
      flush(&all[i], i); has_more |= can_issue(&all[i]);
    }
    int last = -1;
    for (int i; rate && t < until && due <= t; due += 1e9 / rate * (how == 's' && n == 1 ? 1 : -log(((draw() >> 11) + .5) / (1ull << 53)))) {
      if (!can_issue(&all[i = draw() % n])) { if (n == 1) break; else continue; }
      if (last >= 0 && last != i) flush(&all[last], last);
      issue(&all[i], last = i, now());
    }
    if (last >= 0) flush(&all[last], last);
    if (!flying && !has_more && (t >= until || how == 'o')) break;
    t = now();
    u64 nap = has_more || spins ? 0 : rate && t < until && (n > 1 || can_issue(all)) ? (due > t ? due - t : 0) : 100000000;
    struct timespec timeout = {nap / 1000000000, nap % 1000000000};
    if (is_file) {
      struct io_event done[256]; int k = syscall(SYS_io_getevents, aio, 1, 256, done, &timeout); t = now();
      for (int i = 0; i < k; i++) {
        if (done[i].res != (long)bs) die("a request got an error");
        Target *it = &all[done[i].data >> 32]; finish(it, (u32)done[i].data, it->slots[(u32)done[i].data].data, t);
      }
    } else {
      struct epoll_event ready[128]; int k = epoll_pwait2(epoll, ready, 128, &timeout, 0);
      for (int i = 0; i < k; i++) {
        if (ready[i].events & ~EPOLLOUT) receive(&all[ready[i].data.u32]);
        if (ready[i].events & EPOLLOUT) flush(&all[ready[i].data.u32], ready[i].data.u32);
      }
    }
  }
  printf("{\"rate\": %.0f, \"wrong\": %lu, \"max\": %lu", (count[0] + count[1]) / (((how == 'o' ? t : until) - from) / 1e9), wrong, longest / 1000);
  for (int k = 0; k < 2; k++) if (count[k]) printf(", \"%c50\": %.0f, \"%c99\": %.0f, \"%c999\": %.0f", "wr"[k], quantile(k, .5), "wr"[k], quantile(k, .99), "wr"[k], quantile(k, .999));
  printf(", \"waits\": [");  // pairs of a bucket and its count; bucket b holds 2^(b/64) - 1 µs
  for (int b = 0, any = 0; b < BUCKETS; b++) if (hist[0][b] + hist[1][b]) printf("%s[%d,%u]", any++ ? "," : "", b, hist[0][b] + hist[1][b]);
  printf("], \"ticks\": [");  // for each 100 ms, the answers and the longest wait among them in ms
  for (u64 i = 0; i < TICKS && from + i * 100000000 < (how == 'o' ? t : until); i++) printf("%s[%u,%u]", i ? "," : "", ticks[i], slowest[i] / 1000);
  printf("], \"from\": %.2f, \"seconds\": [", wall.tv_sec + wall.tv_nsec / 1e9 + warm);  // for each target and second, the longest wait in ms, or 0 without an answer
  for (int i = 0; i < n; i++, putchar(']')) for (u64 s = 0; !s || (s < TICKS / 10 && from + s * 1000000000 < t); s++) printf("%s%u", s ? "," : i ? ",[" : "[", all[i].slowest[s]);
  return puts("]}"), !!wrong;
}
