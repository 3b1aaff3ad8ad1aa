#include "testbed/emulator/host_limits.hpp"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <thread>

#include "runtime/failure.hpp"

namespace ridgecast::testbed {
namespace {

constexpr std::size_t kIdleDaemonBytes = std::size_t{8} << 20;
constexpr std::size_t kMaxDaemonsPerCore = 250;
constexpr std::size_t kDescriptorsPerDaemon = 3;

void check_limit(std::size_t daemon_count, std::size_t max_count, std::string_view resource) {
  if (daemon_count <= max_count) return;
  throw Failure(ErrorCode::quota_exceeded,
                fmt::format("this host is too small to emulate {} nodes: its {} allows at most {}; "
                            "use 'ridgecast simulate'",
                            daemon_count, resource, max_count));
}

}  // namespace

void reserve_host_resources(std::size_t daemon_count) {
  check_limit(daemon_count, std::thread::hardware_concurrency() * kMaxDaemonsPerCore, "core count");
  check_limit(daemon_count, sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE) / kIdleDaemonBytes,
              "memory");
  rlimit open_files{};
  getrlimit(RLIMIT_NOFILE, &open_files);
  open_files.rlim_cur = open_files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &open_files);
  check_limit(daemon_count, open_files.rlim_cur / kDescriptorsPerDaemon, "limit on open files");
}

RealTimePriority::RealTimePriority() : previous_policy_(sched_getscheduler(0)) {
  const sched_param parameters{.sched_priority = 1};
  sched_setscheduler(0, SCHED_FIFO | SCHED_RESET_ON_FORK, &parameters);
}

RealTimePriority::~RealTimePriority() {
  const sched_param parameters{};
  sched_setscheduler(0, previous_policy_, &parameters);
}

}  // namespace ridgecast::testbed
