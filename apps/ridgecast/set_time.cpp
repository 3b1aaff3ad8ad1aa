#include "content/naming.hpp"
#include "directory/records.hpp"
#include "feed_ends.hpp"
#include "media_options.hpp"
#include "record_options.hpp"
#include "subcommands.hpp"
#include "text_format.hpp"

namespace ridgecast::cli {
namespace {

/// A larger step forward suggests a wrong clock, and needs --force.
constexpr std::chrono::days kMaxUnforcedStep{7};

struct SetTimeOptions : RecordOptions {
  std::string time = "now";
  bool is_forced = false;
};

void set_site_time(const SetTimeOptions& options) {
  RecordSession session(options);
  const std::uint32_t generation = session.client.get_generations().site_time;
  const auto site_time = session.client.get_status().at("site_time").get<SiteTime>();
  const SiteTime new_time = std::chrono::floor<SiteTime>(parse_past_time("--to", options.time));
  const char* source = options.time == "now" ? "this host's clock" : "--to";
  if (new_time < session.signer.certificate->not_before && !options.is_forced) {
    throw_invalid_input(
        "{} ({}) is behind the creation of the site key ({}); if it is right, add "
        "--force",
        source, format_time(new_time), format_time(session.signer.certificate->not_before));
  }
  if (new_time - site_time > kMaxUnforcedStep && !options.is_forced) {
    throw_invalid_input(
        "{} ({}) is over {} days ahead of site time ({}); if it is right, add "
        "--force",
        source, format_time(new_time), kMaxUnforcedStep.count(), format_time(site_time));
  }
  TimeSetting setting{generation, new_time};
  if (new_time < site_time)
    setting = {generation + 1, new_time, session.client.find_time_setting(new_time)};
  session.publish_record(sign_site_time(setting, session.signer));
  const std::vector<ndn::Name> ended_feeds = end_interrupted_feeds(
      session, {},
      [](const VersionHistory& version, const Stream&) { return version.is_ended_by_expiry; });
  std::string text =
      fmt::format("Site time is now {}; it was {}", format_time(new_time), format_time(site_time));
  for (const ndn::Name& feed : ended_feeds)
    text += fmt::format("\nEnded {}, whose key has expired", feed.to_uri());
  session.print_result(
      {{"site_time", new_time}, {"previous_site_time", site_time}, {"ended_feeds", ended_feeds}},
      text);
}

}  // namespace

void add_set_time_command(CLI::App& app) {
  auto [command, options] =
      add_command(app,
                  {"set-time",
                   "Set site time, by which keys expire, to this host's clock: forward or back",
                   {"ridgecast set-time --key keys/site.key"}},
                  set_site_time);
  command
      .add_option("--to", options.time, "An earlier time than this host's clock, such as '2d ago'")
      ->type_name("TIME");
  command.add_flag("--force", options.is_forced,
                   fmt::format("Allow a step of over {} days", kMaxUnforcedStep.count()));
  options.add_record_options(command, "The site key");
}

}  // namespace ridgecast::cli
