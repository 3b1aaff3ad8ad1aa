#pragma once

namespace ridgecast {

/// Makes writes to `stderr` report success even if its disk is full or its reader has gone.
/// fmt::print() throws if a write fails, and a lost log line must not end a program.
void ignore_log_failures();

/// While this exists, `stderr` drops its text when the reader has stopped, as a suspended terminal
/// does, and later reports the number of dropped writes. It requires ignore_log_failures().
class NonBlockingLog {
 public:
  NonBlockingLog();
  NonBlockingLog(const NonBlockingLog&) = delete;
  ~NonBlockingLog();
};

}  // namespace ridgecast
