#include "record_options.hpp"
#include "subcommands.hpp"

namespace ridgecast::cli {
namespace {

struct AnnounceOptions : RecordOptions {
  std::string prefix;
};

bool is_video_name(control::Client& client, const ndn::Name& name) {
  try {
    return client.resolve_name(name)->kind != StreamKind::prefix;
  } catch (const Failure& failure) {
    // A pole answers not_ready until the site has its first record.
    const ErrorCode code = failure.get_code();
    if (code != ErrorCode::not_found && code != ErrorCode::not_ready &&
        code != ErrorCode::withdrawn)
      throw;
    return false;
  }
}

void announce_prefix(const AnnounceOptions& options) {
  const ndn::Name prefix = get_or_throw(ndn::Name::parse_uri(options.prefix));
  RecordSession session(options);
  control::Client& client = session.client;
  const nlohmann::json status = client.get_status();
  if (status.at("id").is_null()) {
    throw Failure(ErrorCode::unauthorized, "a phone cannot announce a prefix");
  }
  if (is_video_name(client, prefix)) {
    throw Failure(ErrorCode::invalid_input,
                  fmt::format("{} is the name of a video stream", prefix.to_uri()));
  }
  const StreamDescription description{.name = prefix,
                                      .version = client.get_highest_version(prefix) + 1,
                                      .kind = StreamKind::prefix,
                                      .origin = status.at("id").get<NodeId>()};
  session.publish_record(get_or_throw(sign_stream(description, session.signer))->packet);
  session.print_result({{"name", prefix}, {"version", description.version}},
                       fmt::format("Interests under {} are routed to this node", prefix.to_uri()));
}

}  // namespace

void add_announce_command(CLI::App& app) {
  auto [command, options] =
      add_command(app,
                  {"announce",
                   "Route a prefix to this node, for a stock NDN producer that is attached to it",
                   {"ridgecast announce /hartwell/timetable --key keys/office.key"}},
                  announce_prefix);
  command.add_option("PREFIX", options.prefix, "Prefix that the producer registers")->required();
  options.add_record_options(command, "The producer's key, which must cover PREFIX");
}

}  // namespace ridgecast::cli
