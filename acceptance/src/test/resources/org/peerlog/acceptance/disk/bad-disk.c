/* Preloaded into a node. While a file exists whose name is $BAD_DISK plus ".full" or ".failing",
 * writes below the folder $BAD_DISK find no space, or syncs there fail. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int fails(int fd, const char *fault, int error) {
  const char *disk = getenv("BAD_DISK");
  char path[PATH_MAX], link[64];
  int before = errno;
  snprintf(path, sizeof path, "%s.%s", disk, fault);
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  int hit = access(path, F_OK) == 0 && readlink(link, path, sizeof path) >= (ssize_t)strlen(disk) &&
            strncmp(path, disk, strlen(disk)) == 0;
  errno = hit ? error : before;
  return hit;
}

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

ssize_t write(int fd, const void *bytes, size_t length) {
  return fails(fd, "full", ENOSPC) ? -1 : REAL(write)(fd, bytes, length);
}

ssize_t pwrite(int fd, const void *bytes, size_t length, off_t at) {
  return fails(fd, "full", ENOSPC) ? -1 : REAL(pwrite)(fd, bytes, length, at);
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t at) {
  return fails(fd, "full", ENOSPC) ? -1 : REAL(pwrite64)(fd, bytes, length, at);
}

int fsync(int fd) { return fails(fd, "failing", EIO) ? -1 : REAL(fsync)(fd); }

int fdatasync(int fd) { return fails(fd, "failing", EIO) ? -1 : REAL(fdatasync)(fd); }
