#pragma once

#include "base/live_path.hpp"
#include "content/naming.hpp"
#include "content/part_stream.hpp"

namespace ridgecast {

namespace sharing {
class PhoneCopies;
}

/// Decides a request's priority on each radio.
enum class Purpose : std::uint8_t {
  playback,  ///< Enhancement layers are subject to the ceilings and may be refused.
  transfer,  ///< Custody and downloads: every layer arrives, within a share of the channel.
};

struct FetchRequest {
  StreamPtr stream;
  SegmentNumber segment = 0;
  /// Fetch this many layers, from the base up; 0 fetches the manifest alone.
  unsigned layer_count = kMaxLayerCount;
  Purpose purpose = Purpose::playback;
  /// Capped at kMaxRequestLifetime. A live segment that is not yet published is awaited.
  Duration timeout = kMaxRequestLifetime;
  /// A player is frozen until this segment arrives, so latency matters more than airtime.
  bool is_urgent = false;
  /// A client waits for this transfer, so it waits for a free pending entry for half of `timeout`,
  /// and then becomes urgent.
  bool is_interactive = false;
  /// Route towards this node instead of the stream's origin.
  std::optional<NodeId> holder;
  /// Optional. Runs when more layers are complete but the fetch goes on. It may destroy the handle.
  std::function<void(const Segment&)> on_progress;
  /// A pole restores a copy from `holder`, another pole. Only such a transfer gets video that is in
  /// custody but is not served.
  bool is_repair = false;
  /// The transfer makes one of the first copies of new video, so its enhancement layers go before
  /// those of other transfers and of viewers.
  bool is_handover = false;
  /// Optional. It makes a pole take a live segment in parts, if its camera signs them. It gets all
  /// of them whenever one changes, and must not destroy the handle.
  std::function<void(std::vector<ReceivedPart>)> on_parts;
};

struct TransportUsage {
  std::size_t pending_count = 0;
  std::size_t pending_bytes = 0;
  std::size_t pending_peak_count = 0;
  std::size_t pending_peak_bytes = 0;
  std::size_t cache_bytes = 0;
  /// Bytes that phones asked this node for, and the part that it already held when asked.
  std::uint64_t requested_bytes = 0;
  std::uint64_t hit_bytes = 0;
  /// The part that it then read from a phone in its cell.
  std::uint64_t phone_hit_bytes = 0;
  /// Estimated number of phones that watch through this node.
  std::size_t viewer_count = 0;
};

inline constexpr Duration kPriorityLifetime = 15s;

/// Returns the length so far of a stream that this node is writing, or nothing.
using SegmentCounter = std::function<std::optional<SegmentNumber>(StreamId)>;

/// Moves verified segments between nodes. Streams passed to it are never cuts.
class SegmentTransport {
 public:
  virtual ~SegmentTransport() = default;

  /// Ends when the requested layers are complete, the rest are refused, or the timeout passes.
  /// The result has every complete layer; it is an error only if the base layer is missing.
  [[nodiscard]] virtual OperationHandle fetch_segment(FetchRequest request,
                                                      Callback<Segment> on_done) = 0;
  /// Finds the newest published segment of a live stream.
  [[nodiscard]] virtual OperationHandle find_live_edge(StreamPtr stream, Duration timeout,
                                                       Callback<SegmentNumber> on_done) = 0;
  /// Caches a segment or a part that this node has published and answers the requests that wait for
  /// it.
  virtual void insert_segment(const StreamPtr& stream, const Segment& segment) = 0;
  /// This node's camera is about to deliver the segments up to `last_segment` at once.
  virtual void record_camera_backlog(const StreamPtr& /*stream*/, SegmentNumber /*last_segment*/) {}
  /// This node's camera captured the last picture of the segment that it inserts next at
  /// `captured_at`.
  virtual void record_capture_time(const StreamPtr& /*stream*/, TimePoint /*captured_at*/) {}
  /// A request waits at its stream's origin only for a segment that `count_segments` has yet to
  /// count.
  virtual void set_segment_counter(const SegmentCounter& /*count_segments*/) {}
  /// Returns how many layers of `stream` the network admits for playback at this node.
  virtual unsigned get_layer_ceiling(const Stream& stream) const = 0;
  /// Returns true if a holder of more layers of `stream` has been found after `since`.
  virtual bool has_fuller_holder_since(const Stream& /*stream*/, TimePoint /*since*/) const {
    return false;
  }
  /// Counts one segment request by the browser `viewer` as a demand on the access radio, and
  /// returns how many of the `max_layer_count` layers that it accepts it may get. It has been
  /// getting `received_layer_count`, perhaps from another pole.
  virtual unsigned admit_viewer(ViewerId /*viewer*/, const StreamPtr& /*stream*/,
                                unsigned max_layer_count, unsigned /*received_layer_count*/) {
    return max_layer_count;
  }
  /// For the next kPriorityLifetime, the enhancement layers of `stream` outbid those of all other
  /// streams on the way to this node, and those of `viewer` outbid the others on the access radio.
  virtual void prioritize_stream(StreamId /*stream*/, std::optional<ViewerId> /*viewer*/) {}
  /// Returns when a live segment was or will be published, if the transport can tell.
  virtual std::optional<TimePoint> estimate_publication_time(SegmentKey /*key*/) const {
    return std::nullopt;
  }
  /// On a phone, returns the path to its pole.
  virtual LivePath get_live_path(StreamId /*stream*/) const { return {}; }
  /// Returns how many layers of `key`, from the base up, are complete in the cache.
  virtual unsigned get_cached_layer_count(SegmentKey key) const = 0;
  /// Returns the manifest or a packet of a complete layer if it is cached, or an empty buffer.
  virtual Buffer read_cached_packet(const PacketName& /*name*/) { return {}; }
  /// Evicts a withdrawn stream and refuses its pending requests.
  virtual void purge_stream(StreamId stream) = 0;
  /// Evicts the cached streams for which Directory::has_valid_key() is false.
  virtual void evict_streams_of_invalid_keys() {}
  /// Returns null if this node takes no uploads from phones.
  virtual sharing::PhoneCopies* get_phone_copies() { return nullptr; }
  virtual void clear_cache() = 0;
  /// While `is_low` is true, the node passes on fewer layers.
  virtual void set_battery_low(bool /*is_low*/) {}
  virtual TransportUsage get_usage() const = 0;
};

}  // namespace ridgecast
