#include "runtime/subprocess.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/algorithm/string/trim.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <system_error>

namespace ridgecast {
namespace {

std::vector<char*> build_argv(std::vector<std::string>& arguments) {
  std::vector<char*> argv(arguments.size() + 1);
  std::ranges::transform(arguments, argv.begin(), [](std::string& text) { return text.data(); });
  return argv;
}

}  // namespace

ProgramResult run_program(std::vector<std::string> arguments) {
  int pipe_ends[2];
  if (pipe2(pipe_ends, O_CLOEXEC) != 0) throw std::system_error(errno, std::system_category());
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, pipe_ends[1], STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, pipe_ends[1], STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  pid_t process = 0;
  const int error = posix_spawnp(&process, arguments[0].c_str(), &actions, nullptr,
                                 build_argv(arguments).data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  close(pipe_ends[1]);
  std::string output;
  char block[4096];
  for (ssize_t size = 0; (size = TEMP_FAILURE_RETRY(read(pipe_ends[0], block, sizeof block))) > 0;)
    output.append(block, size);
  close(pipe_ends[0]);
  if (error != 0) throw std::system_error(error, std::system_category(), arguments[0]);
  int status = -1;
  TEMP_FAILURE_RETRY(waitpid(process, &status, 0));
  return {status == 0, boost::trim_right_copy(output)};
}

bool supervise_program(std::vector<std::string> arguments, std::chrono::seconds watchdog_timeout) {
  boost::asio::io_context io_context;
  boost::asio::signal_set signals(io_context, SIGCHLD, SIGINT, SIGTERM);
  const std::vector<char*> argv = build_argv(arguments);
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) throw std::system_error(errno, std::system_category(), arguments[0]);
  if (child == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    closefrom(STDERR_FILENO + 1);
    alarm(watchdog_timeout.count());
    if (getppid() == parent) execv(argv[0], argv.data());
    _exit(EXIT_FAILURE);
  }
  bool is_stopped = false;
  while (waitpid(child, nullptr, WNOHANG) == 0) {
    signals.async_wait([&](const boost::system::error_code&, int signal_number) {
      if (signal_number == SIGCHLD) return;
      is_stopped = true;
      kill(child, signal_number);
    });
    io_context.restart();
    io_context.run();
  }
  return is_stopped;
}

void execute_program(std::vector<std::string> arguments) {
  execv(arguments[0].c_str(), build_argv(arguments).data());
  throw std::system_error(errno, std::system_category(), arguments[0]);
}

}  // namespace ridgecast
