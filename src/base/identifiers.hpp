#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>

namespace ridgecast {

/// A pole or publisher: the first 8 bytes of the SHA-256 of its public key.
enum class NodeId : std::uint64_t {};

/// One version of one content name: the first 8 bytes of the SHA-256 of the versioned name.
enum class StreamId : std::uint64_t {};

/// Identifies a device on one link. Every device on the link sees the same value for it.
enum class LinkAddress : std::uint64_t {};
inline constexpr LinkAddress kBroadcastAddress{~std::uint64_t{0}};

/// One client of a gateway, which has no node of its own.
enum class ViewerId : std::uint64_t {};

using SegmentNumber = std::uint32_t;
/// In a HolderQuery, any segment of the stream; in a block request, the newest of a live feed.
inline constexpr SegmentNumber kAnySegment = ~SegmentNumber{0};

struct SegmentKey {
  StreamId stream{};
  SegmentNumber segment = 0;

  auto operator<=>(const SegmentKey&) const = default;
  friend std::size_t hash_value(const SegmentKey& key) {
    return static_cast<std::size_t>(key.stream) + key.segment;
  }
};

enum class NodeRole : std::uint8_t { relay, phone, publisher };

}  // namespace ridgecast
