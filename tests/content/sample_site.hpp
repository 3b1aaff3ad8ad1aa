#pragma once

#include "content/segment.hpp"
#include "support/test_seed.hpp"

namespace ridgecast {

inline ndn::Name parse_name(std::string_view uri) { return ndn::Name::parse_uri(uri).value(); }

/// A site with one publisher, certified for /site/live.
struct SampleSite {
  SeededRandom random{get_test_seed()};
  Identity site = create_site_identity(parse_name("/site"), 1'700'000'000s, random);
  Identity publisher = issue_publisher("/site/live");

  Identity issue_publisher(std::string_view prefix) {
    return issue_identity(site, {KeyRole::publisher, parse_name(prefix), "camera"}, random);
  }

  static StreamDescription describe_clip(std::string_view uri = "/site/live/main") {
    return {.name = parse_name(uri),
            .version = 0x1234567890,
            .layer_kbps = {300, 450, 750, 1500},
            .segment_count = 10};
  }

  std::vector<Bytes> draw_payloads(const std::vector<std::size_t>& sizes) {
    std::vector<Bytes> payloads;
    for (const std::size_t size : sizes) {
      for (std::uint8_t& byte : payloads.emplace_back(size)) byte = random.draw_bits();
    }
    return payloads;
  }
};

inline Buffer flip_bit(const Buffer& packet, std::size_t byte_index) {
  Bytes bytes(packet.begin(), packet.end());
  bytes.at(byte_index) ^= 1;
  return Buffer(bytes);
}

}  // namespace ridgecast
