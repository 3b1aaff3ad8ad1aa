"""Emulates bad sectors for one daemon: pread() of a byte range of one file fails with EIO.

As on a real drive, a sector is readable again once it has been written. It needs `cc`.
"""
import contextlib
import os
import subprocess

SHIM_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kSectorSize = 4096, kMaxSectorCount = 1 << 16 };
static char is_rewritten[kMaxSectorCount];

/* Returns true if the range has a bad sector. With is_write, it repairs such sectors instead. */
static int visit_sectors(int descriptor, off_t offset, size_t size, int is_write) {
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) < 0 || strcmp(path, getenv("BAD_PATH"))) return 0;
  if (*getenv("BAD_SWITCH") && access(getenv("BAD_SWITCH"), F_OK)) return 0;
  const long first = atol(getenv("BAD_OFFSET")) / kSectorSize;
  const long count = atol(getenv("BAD_SIZE")) / kSectorSize;
  for (long sector = offset / kSectorSize; sector * kSectorSize < offset + (long)size; ++sector) {
    if (sector < first || sector >= first + count || is_rewritten[sector - first]) continue;
    if (!is_write) return 1;
    is_rewritten[sector - first] = 1;
  }
  return 0;
}

ssize_t pread64(int descriptor, void* buffer, size_t size, off_t offset) {
  if (visit_sectors(descriptor, offset, size, 0)) return errno = EIO, -1;
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}

ssize_t pwrite64(int descriptor, const void* buffer, size_t size, off_t offset) {
  visit_sectors(descriptor, offset, size, 1);
  return syscall(SYS_pwrite64, descriptor, buffer, size, offset);
}
"""


@contextlib.contextmanager
def inject_bad_sectors(path, offset, size, switch_path=""):
    """Gives the fault to the processes that start within the context.

    With `switch_path`, the fault lasts only while that file exists.
    """
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", "shim.so"],
        input=SHIM_SOURCE,
        text=True,
        check=True,
    )
    variables = {
        "LD_PRELOAD": os.path.abspath("shim.so"),
        "BAD_PATH": os.path.realpath(path),
        "BAD_OFFSET": str(offset),
        "BAD_SIZE": str(size),
        "BAD_SWITCH": switch_path,
    }
    os.environ.update(variables)
    try:
        yield
    finally:
        for name in variables:
            del os.environ[name]
