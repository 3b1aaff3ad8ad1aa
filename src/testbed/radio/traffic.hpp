#pragma once

#include <memory>

#include "link/message_link.hpp"
#include "link/send_socket.hpp"
#include "testbed/scenario/site_plan.hpp"

/// What passes between nodes and the radio model.
namespace ridgecast::testbed {

/// The model's own resolution: a frame lasts a fractional number of microseconds.
using RadioTime = std::chrono::nanoseconds;

inline Duration round_time(RadioTime time) { return std::chrono::round<Duration>(time); }

inline constexpr NodeIndex kAllNodes = ~NodeIndex{0};
inline constexpr NodeIndex kNoPole = kAllNodes;

constexpr LinkAddress to_link_address(NodeIndex node) { return LinkAddress{node + 1ULL}; }

/// An address that no node has maps to an index that no node has.
constexpr NodeIndex to_node_index(LinkAddress address) {
  if (address == kBroadcastAddress) return kAllNodes;
  return std::min<std::uint64_t>(static_cast<std::uint64_t>(address) - 1, kMaxNodeCount);
}

constexpr RadioTime compute_serialization_time(std::size_t byte_count, double mbps) {
  return RadioTime(static_cast<RadioTime::rep>(8000.0 * static_cast<double>(byte_count) / mbps));
}

/// What a frame carries, for airtime accounting.
struct FrameKind {
  TrafficClass traffic_class = TrafficClass::data;
  std::uint8_t layer = 0;       ///< Of video data; below kMaxMediaLayerCount.
  MessageType first_message{};  ///< Zero if the frame has no message.

  bool is_tcp() const {
    return first_message == MessageType::gateway_data ||
           first_message == MessageType::gateway_request;
  }
  auto operator<=>(const FrameKind&) const = default;
};

/// The socket of a frame whose departure is not reported.
inline constexpr SocketIndex kNoSocket = UINT8_MAX;

/// A frame with the properties that the model needs, so that the model never reads its bytes.
struct ModelFrame {
  std::unique_ptr<Frame> contents;
  NodeIndex destination = kAllNodes;
  std::uint32_t wire_size = 0;
  FrameKind kind;
  AccessCategory category = AccessCategory::best_effort;
  /// Transmissions, and runs of failed handshakes.
  std::uint16_t attempt_count : 10 = 0;
  bool was_transmitted : 1 = false;
  /// Its latest transmission was not its first.
  bool is_retry : 1 = false;
  /// Its first transmission is logged.
  bool is_traced : 1 = false;
  /// A `corrupt` fault altered it: the fragment of `contents` holds the whole wire form.
  bool is_altered : 1 = false;
  /// A StationCommand, a capture command, a beacon report, or the frame with which a phone wakes.
  bool is_management : 1 = false;
  /// It has waited for a dozing station.
  bool was_held : 1 = false;
  /// One of the daemon's, for TCP kSocketCount plus the category, or kNoSocket.
  SocketIndex socket = 0;
};
using FrameBatch = std::vector<ModelFrame>;

ModelFrame create_model_frame(NodeIndex destination, Frame frame,
                              AccessCategory category = AccessCategory::best_effort);

/// The frames that a node passed to one device at one time.
struct Submission {
  Duration time{};
  NodeIndex node = 0;
  FaceId face = 0;
  FrameBatch frames;
};

/// The frames that have left a port, whether delivered or dropped.
struct DrainedFrames {
  /// `frame` may have lost its `contents`.
  void add_frame(const ModelFrame& frame) {
    if (frame.socket == kNoSocket) return;
    ++count;
    if (frame.socket < kSocketCount) {
      buffer_bytes[frame.socket] += estimate_buffer_size(frame.wire_size);
    } else {
      ++tcp_counts[frame.socket - kSocketCount];
    }
  }
  bool operator==(const DrainedFrames&) const = default;

  std::uint32_t count = 0;
  std::array<std::uint32_t, kSocketCount> buffer_bytes{};
  std::array<std::uint16_t, kAccessCategoryCount> tcp_counts{};
};

/// The most frames in one `frames_captured` notification.
inline constexpr std::size_t kMaxCaptureBatch = 64;

/// An event that a device reports to its node at `time`.
struct Notification {
  enum class Type : std::uint8_t {
    frames_received,
    frames_captured,
    queue_drained,
    retuned,
    // On a pole's access radio; `sender` is the station.
    station_associated,
    station_disassociated,
    frames_held,
    frames_released,
    beacon_reported,  ///< `frames` has the report.
  };

  /// Calls `visit` with each of `frames` that the node has received.
  void visit_frames(std::invocable<const ModelFrame&> auto visit) const {
    if (type == Type::frames_captured) {
      for (std::uint64_t mask = captured_mask; mask != 0; mask &= mask - 1)
        visit((*frames)[std::countr_zero(mask)]);
    } else {
      for (const ModelFrame& frame : *frames) visit(frame);
    }
  }

  Duration time{};
  NodeIndex node = 0;
  FaceId face = 0;
  Type type = Type::frames_received;
  NodeIndex sender = 0;     ///< For `retuned`, the phone's pole or kNoPole.
  NodeIndex addressee = 0;  ///< Of captured frames.
  DrainedFrames drained;
  std::shared_ptr<const FrameBatch> frames;
  /// Overhearers share `frames`. Bit N is set if this one has captured element N.
  std::uint64_t captured_mask = 0;
};

struct Recipient {
  NodeIndex node = 0;
  FaceId face = 0;
};

class NotificationSink {
 public:
  virtual ~NotificationSink() = default;
  virtual void add_notification(Notification&& notification) = 0;
  /// Adds `notification` for each of `recipients`, with that one's `node` and `face`.
  virtual void add_broadcast(const Notification& notification,
                             std::span<const Recipient> recipients);
};

}  // namespace ridgecast::testbed
