/* Preloaded into a node. Each sync adds one byte to the file $SYNC_TALLY. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static void tally(void) {
  int file = open(getenv("SYNC_TALLY"), O_WRONLY | O_APPEND | O_CLOEXEC);
  if (write(file, ".", 1) != 1) abort();
  close(file);
}

int fsync(int fd) {
  tally();
  return REAL(fsync)(fd);
}

int fdatasync(int fd) {
  tally();
  return REAL(fdatasync)(fd);
}
