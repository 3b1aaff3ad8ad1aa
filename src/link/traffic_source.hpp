#pragma once

#include <cstdint>
#include <optional>

namespace ridgecast {

/// The order in which a face sends, after control messages; lower values go first.
enum class Priority : std::uint8_t {
  base_layer,
  base_transfer,
  /// Enhancement layers for the first copies of new video, and then for other custody and
  /// downloads. Their sender limits each class to a share of airtime.
  handover,
  paced_transfer,
  layer_1,
  layer_2,
  layer_3,
  /// Fleet releases.
  background,
};

constexpr Priority get_playback_priority(unsigned layer) {
  if (layer == 0) return Priority::base_layer;
  return static_cast<Priority>(static_cast<unsigned>(Priority::layer_1) + layer - 1);
}

/// Produces frames when a face has room for them, so that nothing waits in a queue where a later,
/// more important frame could not pass it.
class TrafficSource {
 public:
  virtual ~TrafficSource() = default;
  virtual bool is_broadcast() const { return false; }
  /// Returns the priority of what send_batch() would send now, if anything.
  virtual std::optional<Priority> select_batch() = 0;
  /// Passes up to `max_frame_count` frames for one destination to Face::transmit_frame(). It is
  /// called only directly after select_batch() has returned a priority.
  virtual void send_batch(std::size_t max_frame_count) = 0;
};

}  // namespace ridgecast
