#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>

#include "base/live_path.hpp"
#include "content/stream.hpp"
#include "link/messages.hpp"

namespace ridgecast {

/// What a node has recently learned about a stream that it requests or publishes.
struct StreamState {
  static constexpr double kInitialRedundancy = 1.3;

  struct LiveEdge {
    SegmentNumber segment = 0;
    TimePoint published_at;
  };
  struct BroadcastNotice {
    SegmentNumber segment = 0;
    std::uint8_t ceiling = 0;
  };
  /// The newest base layer that this node has begun to send from its own store to the backbone.
  struct Burst {
    std::int64_t segment = -1;
    TimePoint started_at;
    /// When the next segment may follow.
    TimePoint next_at;
  };

  /// What this node's camera last said that it still has to deliver.
  struct Backlog {
    SegmentNumber last_segment = 0;
    TimePoint reported_at = TimePoint::min();
  };

  /// Returns true if newer segments than the edge are about to follow, so it is not the live edge.
  bool is_backlog_pending(TimePoint now) const {
    return backlog.reported_at > now - kSegmentDuration &&
           (!edge || edge->segment < backlog.last_segment);
  }
  /// Records that `segment` exists, and returns `published_at` as corrected by earlier segments. A
  /// later estimate of the same segment's time changes nothing.
  TimePoint advance_edge(SegmentNumber segment, TimePoint published_at);
  /// Advances the edge for a segment that this node's camera delivers at `now`, and returns its
  /// publication time. For a segment of a backlog, that is the time at which it was due.
  TimePoint record_own_segment(SegmentNumber segment, TimePoint now);
  /// Returns true if `segment` of a running feed lies far beyond all that this node has seen.
  bool is_speculative(SegmentNumber segment) const;
  /// Extrapolates from the live edge.
  std::optional<TimePoint> estimate_publication_time(SegmentNumber segment) const;
  /// Records a request for a live `segment`, on a path where it should take `expected_time`.
  void record_request(SegmentNumber segment, Duration expected_time, TimePoint now);
  /// Records that `segment`, which was first needed at `needed_at`, has begun to arrive.
  void record_arrival(SegmentNumber segment, TimePoint needed_at, TimePoint now);
  BroadcastNotice* find_notice(SegmentNumber segment);
  /// Keeps the ceiling of the highest recent segment, since catch-up copies have a lower one.
  void record_ceiling(SegmentNumber segment, std::uint8_t layer_count, TimePoint now);
  /// Discards the ceiling, which may be the layer count of the previous holder.
  void record_fuller_holder(TimePoint now) {
    fuller_holder_found_at = now;
    ceiling_expiry = {};
  }
  /// Returns the symbols to broadcast for each packet. A larger audience has a worse receiver.
  double get_redundancy() const {
    return std::max(base_redundancy + 0.1 * std::log(audience_size / shortfall_target), 1.0);
  }
  unsigned get_ceiling(TimePoint now) const {
    return now < ceiling_expiry ? ceiling : kMaxLayerCount;
  }

  StreamPtr stream;
  unsigned pending_count = 0;
  TimePoint last_used_at;
  std::optional<LiveEdge> edge;
  /// When the edge was delivered, if it is part of a backlog of this node's camera.
  std::optional<TimePoint> backlog_delivered_at;
  Backlog backlog{};
  /// When this node's camera last delivered a part.
  TimePoint last_own_part_at = TimePoint::min();
  /// See SegmentTransport::record_capture_time().
  std::optional<TimePoint> captured_at;
  /// The highest segment that a pending entry has found.
  SegmentNumber highest_found_segment = 0;
  /// See SpeculationGate.
  TimePoint next_edge_lookup_at;
  /// The path to this node and, on a phone, the path to its pole.
  LivePath path;
  LivePath pole_path;
  TimePoint last_requested_at;
  SegmentNumber last_requested_segment = 0;
  Burst burst;
  /// The ceiling that an upstream neighbour last reported.
  std::uint8_t ceiling = kMaxLayerCount;
  SegmentNumber ceiling_segment = 0;
  TimePoint ceiling_expiry;
  /// What the viewers here and downstream have left to bid upstream.
  LayerBids bids{};
  /// See BlockRequest::is_relay.
  bool is_relayed = false;
  /// The pole that a search last found, to be asked in place of the origin.
  NodeId holder{};
  TimePoint holder_expiry;
  /// When a search last found a holder of more layers than `holder` has.
  TimePoint fuller_holder_found_at = TimePoint::min();
  /// The viewers of its broadcasts, how many of them may lack the average block afterwards, and the
  /// redundancy that their loss would need if the two were equal.
  float audience_size = 1;
  float shortfall_target = 1;
  float base_redundancy = kInitialRedundancy;
  /// On a phone, selects the broadcast segments that it requests all the same.
  std::optional<std::uint8_t> sample_phase;
  /// On a phone, the segments that its pole is going to broadcast.
  boost::circular_buffer<BroadcastNotice> notices{8};
};

/// The state of the streams in use. It is bounded by the pending table plus kMaxIdleStreams.
class StreamTable {
 public:
  static constexpr std::size_t kMaxIdleStreams = 128;

  StreamState* find_state(StreamId id) const;
  /// Returns the state of `stream`, creating it if necessary, and marks it as used at `now`.
  StreamState& acquire_state(const StreamPtr& stream, TimePoint now);
  void clear_notices();

 private:
  /// Erases the streams with no pending request.
  void erase_idle_states();

  boost::unordered_flat_map<StreamId, std::unique_ptr<StreamState>> states_;
  std::size_t next_sweep_size_ = kMaxIdleStreams;
};

}  // namespace ridgecast
