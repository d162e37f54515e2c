// Preloaded into a node. The file SKEW_FILE holds two numbers: seconds to add to its wall clock,
// and microseconds to add to each of its syncs.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *offset;
static int (*real)(clockid_t, struct timespec *);
__attribute__((constructor)) static void init(void) {
  int f = open(getenv("SKEW_FILE"), O_RDONLY);
  offset = mmap(0, 16, PROT_READ, MAP_SHARED, f, 0);
  close(f);
}
int clock_gettime(clockid_t id, struct timespec *t) {
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int r = real(id, t);
  if (offset && id == CLOCK_REALTIME) t->tv_sec += *offset;
  return r;
}
static int slowly(long call, int file) {
  if (offset && offset[1]) usleep(offset[1]);
  return syscall(call, file);
}
int fsync(int file) { return slowly(SYS_fsync, file); }
int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
