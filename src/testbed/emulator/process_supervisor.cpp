#include <cstdlib>
#ifndef ENVI
#define ENVI(n,d) ([]{static const long v=getenv(n)?atol(getenv(n)):(d);return v;}())
#endif
#include "testbed/emulator/process_supervisor.hpp"

#include <spawn.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <boost/asio/post.hpp>

#include "testbed/emulator/site_directory.hpp"
#include "testbed/history/text_file.hpp"

namespace ridgecast::testbed {
namespace {

pid_t spawn_process(const ProcessSpec& process, int socket) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addchdir_np(&actions, process.directory.c_str());
  posix_spawn_file_actions_adddup2(&actions, socket, STDIN_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, process.get_file(".log").c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  // In its own process group, a process does not receive the terminal's Ctrl-C.
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);

  const std::string& program = process.arguments.front();
  std::vector<const char*> arguments(process.arguments.size() + 1);
  std::ranges::transform(process.arguments, arguments.begin(), &std::string::c_str);
  pid_t process_id = 0;
  const int error = posix_spawn(&process_id, program.c_str(), &actions, &attributes,
                                const_cast<char**>(arguments.data()), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  close(socket);
  if (error != 0)
    throw std::system_error(error, std::generic_category(), "cannot start " + program);
  return process_id;
}

/// The argument of sched_setattr(2), which glibc 2.36 does not declare.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes);
  std::uint32_t policy = SCHED_OTHER;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t time_slice_ns = 0;  ///< Linux uses it from 6.12 on.
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

SchedulingAttributes select_scheduling(const ProcessSpec& process, bool is_pinned) {
  const int own_nice = getpriority(PRIO_PROCESS, 0);
  // A batch process does not preempt the SocketWorker that wakes it.
  if (is_pinned) return {.policy = SCHED_BATCH, .nice = own_nice};
  // A crowd needs more CPU time than any daemon, but no short latency (journal/real-site.md).
  if (!process.pages.empty()) return {.policy = (unsigned)ENVI("X_CROWD_POLICY",SCHED_BATCH), .nice = (int)ENVI("X_CROWD_NICE",0), .time_slice_ns=(unsigned long)ENVI("X_CROWD_SLICE",0)};
  return {.nice = own_nice + 10, .time_slice_ns = (unsigned long)ENVI("X_SLICE",500000)};
}

}  // namespace

ProcessSupervisor::ProcessSupervisor(const std::vector<ProcessSpec>& processes,
                                     const CoreGroups* cores, SharedDaemonOutput& output)
    : processes_(processes), cores_(cores), output_(output), process_ids_(processes_.size()) {}

ProcessSupervisor::~ProcessSupervisor() {
  for (ProcessIndex index = 0; index < processes_.size(); ++index) send_signal(index, SIGKILL);
  thread_.join();
  for (ProcessIndex index = 0; index < processes_.size(); ++index) wait_for_exit(index);
}

int ProcessSupervisor::start_process(ProcessIndex index) {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot create a process's socket");
  }
  post_request([this, index, sockets] {
    wait_for_exit(index);
    if (cores_ != nullptr) cores_->pin_thread(cores_->get_group(index));
    process_ids_[index] = spawn_process(processes_[index], sockets[1]);
    SchedulingAttributes attributes = select_scheduling(processes_[index], cores_ != nullptr);
    syscall(SYS_sched_setattr, process_ids_[index], &attributes, 0);
    write_text_file(processes_[index].get_file(".pid"), fmt::format("{}\n", process_ids_[index]));
  });
  return sockets[0];
}

void ProcessSupervisor::send_signal(ProcessIndex index, int signal_number) {
  post_request([this, index, signal_number] {
    if (process_ids_[index] != 0) kill(process_ids_[index], signal_number);
  });
}

void ProcessSupervisor::erase_data(NodeIndex node) {
  post_request([this, node] {
    wait_for_exit(node);
    remove_all(processes_[node].directory / kDataDirectory);
  });
}

void ProcessSupervisor::post_request(std::function<void()> request) {
  post(thread_, [this, request = std::move(request)] { output_.capture_error(request); });
}

void ProcessSupervisor::wait_for_exit(ProcessIndex index) {
  const pid_t process_id = std::exchange(process_ids_[index], 0);
  if (process_id != 0) TEMP_FAILURE_RETRY(waitpid(process_id, nullptr, 0));
}

}  // namespace ridgecast::testbed
