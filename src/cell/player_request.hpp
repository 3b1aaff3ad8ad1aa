#pragma once

#include "cell/cell.hpp"
#include "content/playout_target.hpp"
#include "content/segment.hpp"

namespace ridgecast::cell {

/// One segment request of a player that has no node of its own: its limits and measurements.
struct PlayerRequest {
  StreamPtr stream;
  SegmentNumber segment = 0;
  unsigned max_layer_count = kMaxLayerCount;
  /// The longest wait for enhancement layers that the player accepts; 0 asks for the quickest
  /// answer. With neither this nor `buffered_time`, it waits one second for a prefetched segment,
  /// and 0 for any other, which is a start or a seek.
  std::optional<Duration> enhancement_timeout;
  /// How long the player can go on without the segment, if it says so.
  std::optional<Duration> buffered_time;
  /// How long the player has already been starting or frozen.
  Duration stalled_time{};
  /// The player says that its session has begun. A pole believes that only of one it knows.
  bool is_playing = false;
  /// The layer count of the player's previous segment, which another pole may have sent.
  unsigned received_layer_count = 0;
  /// The rate that the player's own link has for layers, once that has limited a transfer.
  std::optional<double> link_kbps;
  /// A refusal would be the first that this page is sent, which takes airtime.
  bool is_first_attempt = false;
  /// The response will have only the sound of the base layer.
  bool is_sound_only = false;
  /// The player can play a thinned base layer, and will not keep it as a whole one.
  bool accepts_thinned = false;
  /// The live segment exceeds the delay limit. The player may skip the next ones, so they are not
  /// prefetched.
  bool is_overdue = false;
  /// Sets the thresholds with which `buffered_time` is compared.
  PlayoutTarget target;
  /// The player has the earlier quarters of the segment.
  unsigned first_quarter = 0;
  /// The response may be one part, and the next segments are fetched in parts too.
  bool needs_parts = false;
  /// This pole has admitted and counted the request for an earlier part of the segment.
  bool is_continuation = false;
};

struct PlayerResponse {
  /// ErrorCode::over_capacity is a refusal.
  Result<Segment> segment;
  AccessCategory category = AccessCategory::video;
  std::chrono::seconds retry_after{};
  /// When a live segment was published, if that is known.
  std::optional<TimePoint> published_at;
  /// The player must get the thinned base layer of `segment`, whose manifest lists one.
  bool is_thinned = false;
  /// What the player is to get. `segment` is that part, or a whole segment that contains it.
  SegmentSlice slice;
  /// If `segment` is a part, all the parts of its segment, since its frames are parsed with those
  /// of the earlier ones. It is valid only during PlayerConnection::send_response.
  std::span<const ReceivedPart> parts;
  /// With the last slice: the whole segment's manifest, if it has arrived.
  ManifestPtr whole_manifest;
};

/// `admission` is not `admitted`.
inline Error to_error(Admission admission) {
  return admission == Admission::moved
             ? Error{ErrorCode::not_ready, "this phone is being moved to another pole"}
             : Error{ErrorCode::over_capacity, "this pole's radio has no room for another viewer"};
}

/// The connection on which one request arrived.
struct PlayerConnection {
  /// Absent for a player on this device, which uses no airtime.
  std::optional<Client> client;
  /// Runs once, and must not destroy the request's handle.
  std::function<void(const PlayerResponse&)> send_response;
  /// Returns the bytes that the client has not acknowledged: SIOCOUTQ and what is queued before it.
  std::function<std::size_t()> get_outstanding_bytes;
  /// Optional. Returns true if those bytes wait for the client to read, and so take no airtime.
  std::function<bool()> is_receiver_stalled;
  /// Identifies the client's address, or the one that a proxy names. Its connections share limits.
  std::optional<std::size_t> address_hash;
};

}  // namespace ridgecast::cell
