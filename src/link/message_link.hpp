#pragma once

#include <functional>

#include "link/channel_state.hpp"
#include "link/link_device.hpp"

namespace ridgecast {

/// The index of a link device in a node's list.
using FaceId = std::uint8_t;

/// A device one hop away or, with kBroadcastAddress, all those on a face.
struct Neighbor {
  FaceId face = 0;
  LinkAddress address{};

  auto operator<=>(const Neighbor&) const = default;
  friend std::size_t hash_value(const Neighbor& neighbor) {
    return static_cast<std::size_t>(neighbor.address) * 31 + neighbor.face;
  }
};

/// Unreliable one-hop messages, sent ahead of all video. Messages for one destination share frames;
/// one that exceeds the MTU is fragmented. A message can arrive altered or forged, unless its type
/// needs_credential() and its sender is a known pole or publisher, or an alias.
class MessageLink {
 public:
  using Handler = std::function<void(Neighbor sender, ByteSpan body)>;
  /// Returns false to drop a message of `body_size` bytes.
  using MessageFilter =
      std::function<bool(Neighbor destination, MessageType type, std::size_t body_size)>;

  virtual ~MessageLink() = default;
  virtual std::size_t get_face_count() const = 0;
  virtual const LinkProperties& get_properties(FaceId face) const = 0;
  virtual const LinkStatistics& get_statistics(FaceId face) = 0;
  virtual const ChannelState& get_channel(FaceId face) = 0;
  /// `body` has at most kMaxPacketSize bytes; up to `mtu - kMessageOverhead` fit one frame.
  virtual void send_message(Neighbor destination, MessageType type, ByteSpan body) = 0;
  virtual void set_handler(MessageType type, Handler handler) = 0;
  /// `filter` sees each later call of send_message().
  virtual void set_message_filter(const MessageFilter& /*filter*/) {}
  /// Reports whether the link to `neighbor` loses most frames.
  virtual void set_link_lossy(Neighbor /*neighbor*/, bool /*is_lossy*/) {}
  /// Sets ChannelState::contenders of `face`.
  virtual void set_contenders(FaceId /*face*/, ContenderEstimate /*contenders*/) {}
  /// Returns false if `requester` has been refused so often that another refusal is not worth its
  /// airtime. Its request then ends in a timeout.
  virtual bool try_admit_refusal(Neighbor /*requester*/) { return true; }
  /// Returns true if the unicasts to `neighbor` have all failed for a while, the last after `time`.
  virtual bool has_failed_since(Neighbor /*neighbor*/, TimePoint /*time*/) { return false; }
  /// Tells a phone's `face` how many viewers share its channel.
  virtual void record_crowd_size(FaceId /*face*/, double /*viewer_count*/) {}
};

inline constexpr std::size_t kMessageOverhead = 11;

}  // namespace ridgecast
