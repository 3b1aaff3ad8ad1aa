#pragma once

#include <sqlite3.h>
#include <unistd.h>

namespace ridgecast::test {

/// Makes SQLite call `function` for pwrite(), or the system's if it is null. No other thread may be
/// using SQLite.
inline void set_sqlite_write_function(decltype(&pwrite) function) {
  sqlite3_vfs* vfs = sqlite3_vfs_find(nullptr);
  for (const char* name : {"pwrite", "pwrite64"})
    vfs->xSetSystemCall(vfs, name, reinterpret_cast<sqlite3_syscall_ptr>(function));
}

}  // namespace ridgecast::test
