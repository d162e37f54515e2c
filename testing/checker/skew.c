// Preloaded into a node: adds the seconds in the file SKEW_FILE to its wall clock.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
static volatile long *offset;
static int (*real)(clockid_t, struct timespec *);
__attribute__((constructor)) static void init(void) {
  int f = open(getenv("SKEW_FILE"), O_RDONLY);
  offset = mmap(0, 8, PROT_READ, MAP_SHARED, f, 0);
  close(f);
}
int clock_gettime(clockid_t id, struct timespec *t) {
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int r = real(id, t);
  if (offset && id == CLOCK_REALTIME) t->tv_sec += *offset;
  return r;
}
