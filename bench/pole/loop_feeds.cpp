// Publishes live feeds that repeat the segments of a clip, with no encoder, or watches such feeds.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "control/client.hpp"
#include "ndn/name.hpp"

namespace ridgecast {
namespace {

/// Spreads the feeds' segment boundaries, as those of independent cameras are.
constexpr Duration kFeedOffset = 237ms;

ndn::Name make_feed_name(int index) {
  return get_or_throw(ndn::Name::parse_uri(fmt::format("/hartwell/live/feed{}", index)));
}

/// Prints the layer count of each segment.
void watch_feed(const std::string& socket_path, int index) {
  const auto print_layer_count = [](SegmentNumber, const auto& layers) {
    fmt::print("{}\n", layers.size());
    return std::fflush(stdout) == 0;
  };
  control::Client(socket_path)
      .play_session(make_feed_name(index), {[](const StreamPtr&) {}, print_layer_count});
}

void publish_feed(const std::string& socket_path, int index, const std::string& clip_name) {
  control::Client client(socket_path);
  const StreamPtr clip = client.resolve_name(get_or_throw(ndn::Name::parse_uri(clip_name)));
  std::vector<control::LayerPayloads> segments(clip->duration / kSegmentDuration);
  for (SegmentNumber number = 0; number < segments.size(); ++number)
    segments[number] = client.fetch_segment(*clip, number);
  client.start_publication({.name = make_feed_name(index),
                            .kind = StreamKind::live,
                            .title = fmt::format("Feed {}", index),
                            .layer_kbps = clip->layer_kbps,
                            .media_parameters = clip->media_parameters},
                           std::nullopt);
  auto due_at = std::chrono::steady_clock::now() + index * kFeedOffset;
  for (std::size_t number = 0;; ++number, due_at += kSegmentDuration) {
    std::this_thread::sleep_until(due_at);
    client.append_segment(segments[number % segments.size()]);
  }
}

}  // namespace
}  // namespace ridgecast

int main(int argument_count, char** arguments) {
  std::string socket_path;
  std::string clip_name;
  std::vector<int> indices;
  CLI::App app("Publish or watch the feeds /hartwell/live/feed<INDEX>.");
  app.add_option("SOCKET", socket_path, "A daemon's control socket")->required();
  app.add_option("INDEX", indices, "The feeds")->required();
  app.add_option("--clip", clip_name, "Publish this clip in a loop; by default, watch");
  CLI11_PARSE(app, argument_count, arguments);
  std::vector<std::jthread> threads;
  threads.reserve(indices.size());
  for (const int index : indices) {
    threads.emplace_back([&, index] {
      clip_name.empty() ? ridgecast::watch_feed(socket_path, index)
                        : ridgecast::publish_feed(socket_path, index, clip_name);
    });
  }
}
