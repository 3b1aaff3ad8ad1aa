#include <openssl/crypto.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "daemon/config_file.hpp"
#include "daemon/daemon.hpp"
#include "daemon/release_config.hpp"
#include "launcher.hpp"
#include "runtime/failure.hpp"
#include "runtime/log_stream.hpp"
#include "testbed/emulated_node/emulated_daemon.hpp"

int main(int argc, char** argv) {
  using namespace ridgecast;
  // The daemon uses neither OpenSSL's error texts nor its providers, and loading them takes memory.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_LOAD_CRYPTO_STRINGS | OPENSSL_INIT_NO_LOAD_CONFIG, nullptr);
  ignore_log_failures();
  // A closed pipe, or a file at its size limit, only fails the write.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  LaunchOptions options;
  bool is_check = false;
  std::string emulation_path;
  CLI::App app("Run one Ridgecast node: a pole, a publisher's device or a phone.", "ridgecastd");
  app.set_version_flag("--version", RIDGECAST_VERSION);
  app.footer("Example:\n  ridgecastd --config poles/pole-17/ridgecastd.toml");
  app.add_option("-c,--config", options.config_path, "Configuration file")->capture_default_str();
  app.add_option("--log-level", options.log_level, "Least severe messages to log on standard error")
      ->check(CLI::IsMember({"debug", "info", "warning", "error"}))
      ->capture_default_str();
  app.add_flag("--check", is_check, "Load the configuration and the files that it names, and exit");
  app.add_option("--release", options.release_directory,
                 "Used by 'ridgecast fleet': the directory of the release to run");
  app.add_option("--launcher", options.launcher_path,
                 "Used by 'ridgecast fleet': the installed ridgecastd");
  app.add_option("--emulation", emulation_path, "Used by 'ridgecast emulate': the run's settings");
  spdlog::set_default_logger(spdlog::stderr_logger_mt("ridgecastd"));
  try {
    app.parse(argc, argv);
    spdlog::set_level(spdlog::level::from_str(options.log_level));
    if (is_check) {
      check_config_files(load_release_config(options.config_path, options.release_directory));
    } else if (emulation_path.empty()) {
      const NonBlockingLog log;
      launch_daemon(options);
    } else {
      testbed::run_emulated_daemon(load_config(options.config_path), emulation_path);
    }
    return EXIT_SUCCESS;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : kExitBadInput;
  } catch (const std::exception& error) {
    is_check ? fmt::print(stderr, "{}\n", error.what()) : spdlog::error("{}", error.what());
    return get_exit_status(error);
  }
}
