#include "directory/records.hpp"
#include "record_options.hpp"
#include "runtime/wall_clock.hpp"
#include "subcommands.hpp"
#include "text_format.hpp"

namespace ridgecast::cli {
namespace {

/// A larger step forward suggests a wrong clock, and needs --force.
constexpr std::chrono::days kMaxUnforcedStep{7};

struct SetTimeOptions : RecordOptions {
  bool is_forced = false;
};

void set_site_time(const SetTimeOptions& options) {
  RecordSession session(options);
  const std::uint32_t generation = session.client.get_generations().site_time;
  const auto site_time = session.client.get_status().at("site_time").get<SiteTime>();
  const SiteTime local_time = read_wall_clock();
  if (local_time < session.signer.certificate->not_before && !options.is_forced) {
    throw_invalid_input(
        "this host's clock ({}) is behind the creation of the site key ({}); if it is right, add "
        "--force",
        format_time(local_time), format_time(session.signer.certificate->not_before));
  }
  if (local_time - site_time > kMaxUnforcedStep && !options.is_forced) {
    throw_invalid_input(
        "this host's clock ({}) is over {} days ahead of site time ({}); if it is right, add "
        "--force",
        format_time(local_time), kMaxUnforcedStep.count(), format_time(site_time));
  }
  const bool is_backward = local_time < site_time;
  session.publish_record(
      sign_site_time({generation + (is_backward ? 1 : 0), local_time}, session.signer));
  session.print_result({{"site_time", local_time}, {"previous_site_time", site_time}},
                       fmt::format("Site time is now {}; it was {}", format_time(local_time),
                                   format_time(site_time)));
}

}  // namespace

void add_set_time_command(CLI::App& app) {
  auto [command, options] =
      add_command(app,
                  {"set-time",
                   "Set site time, by which keys expire, to this host's clock: forward or back",
                   {"ridgecast set-time --key keys/site.key"}},
                  set_site_time);
  command.add_flag("--force", options.is_forced,
                   fmt::format("Allow a step of over {} days", kMaxUnforcedStep.count()));
  options.add_record_options(command, "The site key");
}

}  // namespace ridgecast::cli
