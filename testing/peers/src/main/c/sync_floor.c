/* Preloaded into a peer, makes each fdatasync real and then waits until SYNC_FLOOR_MICROS have
 * passed since it began, as the lab's --sync-delay does for Semel's log. Aeron's archive and
 * PostgreSQL's write-ahead log both sync with this call. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long floor_nanos;

__attribute__((constructor)) static void read_floor(void) {
  const char *micros = getenv("SYNC_FLOOR_MICROS");
  floor_nanos = micros ? 1000 * atol(micros) : 0;
}

int fdatasync(int file) {
  struct timespec due;
  clock_gettime(CLOCK_MONOTONIC, &due);
  long nanos = due.tv_nsec + floor_nanos;
  due.tv_sec += nanos / 1000000000;
  due.tv_nsec = nanos % 1000000000;

  int result = (int)syscall(SYS_fdatasync, file);
  /* This reports its error by its result, and leaves errno as the sync set it. */
  while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &due, NULL) == EINTR) {
  }
  return result;
}
