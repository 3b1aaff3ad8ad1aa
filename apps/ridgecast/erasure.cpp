#include "erasure.hpp"

#include <unistd.h>

#include <iostream>

#include "content/naming.hpp"

namespace ridgecast::cli {
namespace {

/// Keeps a record within one frame.
constexpr std::size_t kMaxStreamsPerErasureOrder = 96;

void check_can_erase(RecordSession& session) {
  if (session.signer.certificate->role != KeyRole::site) {
    throw Failure(ErrorCode::unauthorized,
                  fmt::format("--erase needs the site key, but {} is a {} key",
                              session.options.key_path.string(),
                              to_string(session.signer.certificate->role)));
  }
  const Json status = session.client.get_status();
  if (status.at("role") != "relay" && status.at("neighbors").empty()) {
    throw Failure(ErrorCode::not_ready,
                  "the node has no neighbour, so it cannot list what --erase would destroy");
  }
}

void print_erasure(const Erasure& erasure) {
  fmt::print(stderr, "{}\n",
             erasure == Erasure{} ? "--erase finds no video to destroy."
                                  : "--erase destroys every copy of:");
  for (const ndn::Name& name : erasure.versions) fmt::print(stderr, "  {}\n", name.to_uri());
  for (const auto& [name, segment] : erasure.feed_tails) {
    fmt::print(stderr, "  {} from segment {} (at {} s) on\n", name.to_uri(), segment,
               kSegmentDuration * segment / 1s);
  }
}

void ask_for_confirmation() {
  if (isatty(STDIN_FILENO) == 0)
    throw_invalid_input("nothing was changed: with no terminal, --erase needs --yes");
  fmt::print(stderr, "This cannot be undone. Type 'yes' to erase: ");
  std::string answer;
  std::getline(std::cin, answer);
  if (answer != "yes" && answer != "y")
    throw_invalid_input("nothing was changed: the answer was not 'yes'");
}

}  // namespace

CLI::Option* ErasureOptions::add_erasure_options(CLI::App& command, const std::string& erase_help) {
  CLI::Option* erase_option = command.add_flag("--erase", should_erase, erase_help);
  command.add_flag("-y,--yes", is_confirmed, "Confirm --erase without a question");
  return erase_option;
}

StreamId get_stream_id(const ndn::Name& versioned_name) {
  return compute_stream_id(get_content_name(versioned_name), *parse_version(versioned_name));
}

Erasure add_dependent_cuts(control::Client& client, Erasure ordered, CutDependency dependency) {
  std::set<StreamId> ordered_ids;
  for (const ndn::Name& name : std::exchange(ordered.versions, {}))
    ordered_ids.insert(get_stream_id(name));
  std::map<StreamId, SegmentNumber> tail_starts;
  for (const auto& [name, segment] : ordered.feed_tails) tail_starts[get_stream_id(name)] = segment;
  const auto is_ordered = [&](StreamId id) { return ordered_ids.contains(id); };
  const auto is_dependent = [&](const VersionHistory& cut) {
    return dependency == CutDependency::ancestor
               ? std::ranges::any_of(cut.ancestors, is_ordered)
               : !cut.ancestors.empty() && is_ordered(cut.ancestors[0]);
  };
  const auto reaches_into_tail = [&](const VersionHistory& cut) {
    const auto tail =
        cut.ancestors.empty() ? tail_starts.end() : tail_starts.find(cut.ancestors[0]);
    return tail != tail_starts.end() && cut.source_end_segment > tail->second;
  };
  client.visit_history({}, [&](const NameHistory& history, Duration /*now*/) {
    for (const VersionHistory& version : history.versions) {
      if (version.state != VersionState::erased &&
          (is_ordered(compute_stream_id(history.name, version.version)) || is_dependent(version) ||
           reaches_into_tail(version))) {
        ordered.versions.push_back(make_versioned_name(history.name, version.version));
      }
    }
  });
  return ordered;
}

Erasure confirm_erasure(RecordSession& session, const ErasureOptions& options,
                        const std::optional<std::string>& coverage_error,
                        const std::function<Erasure()>& plan_erasure) {
  check_can_erase(session);
  Erasure erasure = plan_erasure();
  print_erasure(erasure);
  if (coverage_error) {
    fmt::print(stderr,
               "warning: {}. Video that this list lacks is not erased; repeat the command once "
               "those poles are back\n",
               *coverage_error);
  }
  if (options.is_confirmed) return erasure;
  ask_for_confirmation();
  check_can_erase(session);
  if (plan_erasure() != erasure) {
    throw Failure(ErrorCode::not_ready,
                  "nothing was changed: the list changed while the question was open; repeat the "
                  "command");
  }
  return erasure;
}

void publish_erasure_orders(RecordSession& session, const Erasure& confirmed) {
  std::vector<ErasureOrder> orders;
  for (const ndn::Name& name : confirmed.versions) {
    if (orders.empty() || orders.back().streams.size() == kMaxStreamsPerErasureOrder)
      orders.emplace_back();
    orders.back().streams.push_back(get_stream_id(name));
  }
  for (const ErasureOrder& order : orders)
    session.publish_record(sign_erasure_order(order, session.signer));
}

}  // namespace ridgecast::cli
