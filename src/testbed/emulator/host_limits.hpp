#pragma once

#include <cstddef>

namespace ridgecast::testbed {

/// Raises this process's limit on open files. Throws Failure if the host lacks the memory or the
/// descriptors to start `daemon_count` daemons.
void reserve_host_resources(std::size_t daemon_count);

/// While it exists, the calling thread preempts every daemon and crowd process. The threads and
/// processes that it starts do not. It has no effect without CAP_SYS_NICE.
class RealTimePriority {
 public:
  RealTimePriority();
  RealTimePriority(const RealTimePriority&) = delete;
  ~RealTimePriority();

 private:
  int previous_policy_;
};

}  // namespace ridgecast::testbed
