#include <openssl/crypto.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "daemon/config_file.hpp"
#include "daemon/daemon.hpp"
#include "runtime/failure.hpp"
#include "testbed/emulated_node/emulated_daemon.hpp"

namespace ridgecast {
namespace {

void run_daemon(const std::filesystem::path& config_path) {
  const DaemonConfig config = load_config(config_path);
  EventLoop loop;
  const Daemon daemon(loop, config);
  spdlog::info("ridgecastd {} is running as {} on {}", RIDGECAST_VERSION,
               config.node.identity ? config.node.identity->certificate->label : "a phone",
               config.node.site_certificate->prefix.to_uri());
  run_until_signal(loop);
  spdlog::info("stopping");
}

}  // namespace
}  // namespace ridgecast

int main(int argc, char** argv) {
  using namespace ridgecast;
  // The daemon uses neither OpenSSL's error texts nor its providers, and loading them takes memory.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_LOAD_CRYPTO_STRINGS | OPENSSL_INIT_NO_LOAD_CONFIG, nullptr);
  std::string config_path = "/etc/ridgecast/ridgecastd.toml";
  std::string log_level = "info";
  std::string emulation_path;
  CLI::App app("Run one Ridgecast node: a pole, a publisher's device or a phone.", "ridgecastd");
  app.set_version_flag("--version", RIDGECAST_VERSION);
  app.footer("Example:\n  ridgecastd --config poles/pole-17/ridgecastd.toml");
  app.add_option("-c,--config", config_path, "Configuration file")->capture_default_str();
  app.add_option("--log-level", log_level, "Least severe messages to log on standard error")
      ->check(CLI::IsMember({"debug", "info", "warning", "error"}))
      ->capture_default_str();
  app.add_option("--emulation", emulation_path, "Used by 'ridgecast emulate': the run's settings");
  spdlog::set_default_logger(spdlog::stderr_logger_mt("ridgecastd"));
  try {
    app.parse(argc, argv);
    spdlog::set_level(spdlog::level::from_str(log_level));
    emulation_path.empty() ? run_daemon(config_path)
                           : testbed::run_emulated_daemon(load_config(config_path), emulation_path);
    return EXIT_SUCCESS;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : kExitBadInput;
  } catch (const std::exception& error) {
    spdlog::error("{}", error.what());
    return get_exit_status(error);
  }
}
