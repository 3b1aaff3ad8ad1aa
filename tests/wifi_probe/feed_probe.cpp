// Usage: feed_probe publish|watch SOCKET NAME
//
// Publishes a live feed of seeded bytes, for a guest that is too slow to encode, or watches it.
// For each segment, the viewer prints its number and the size of its layers, which it compares
// with the published bytes.

#include <fmt/format.h>

#include <random>
#include <thread>

#include "control/client.hpp"
#include "ndn/name.hpp"

namespace ridgecast {
namespace {

constexpr std::array<std::uint32_t, 2> kLayerKbps{300, 450};

Bytes generate_layer(SegmentNumber number, std::size_t layer) {
  Bytes payload(kLayerKbps.at(layer) * kSegmentDuration / 8ms);
  std::ranges::generate(payload, std::minstd_rand(1 + number * kLayerKbps.size() + layer));
  return payload;
}

[[noreturn]] void publish_feed(control::Client& client, const ndn::Name& name) {
  client.start_publication({.name = name,
                            .kind = StreamKind::live,
                            .layer_kbps = {kLayerKbps.begin(), kLayerKbps.end()}},
                           std::nullopt);
  auto due_at = std::chrono::steady_clock::now();
  for (SegmentNumber number = 0;; ++number, due_at += kSegmentDuration) {
    std::this_thread::sleep_until(due_at);
    client.append_segment({generate_layer(number, 0), generate_layer(number, 1)});
  }
}

bool print_segment(SegmentNumber number, const control::LayerPayloads& layers) {
  std::size_t byte_count = 0;
  for (std::size_t layer = 0; layer < layers.size(); ++layer) {
    if (layers[layer] != generate_layer(number, layer))
      throw std::runtime_error(fmt::format("layer {} of segment {} differs", layer, number));
    byte_count += layers[layer].size();
  }
  fmt::print("{} {}\n", number, byte_count);
  return std::fflush(stdout) == 0;
}

}  // namespace
}  // namespace ridgecast

int main(int argument_count, char** arguments) try {
  using namespace ridgecast;
  if (argument_count != 4) return 2;
  control::Client client(arguments[2]);
  const ndn::Name name = get_or_throw(ndn::Name::parse_uri(arguments[3]));
  if (std::string_view(arguments[1]) == "publish") publish_feed(client, name);
  client.play_session(name, {[](const StreamPtr&) {}, print_segment});
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
