#pragma once

#include <map>

#include "forwarder/neighbor_feedback.hpp"
#include "forwarder/pending_table.hpp"
#include "link/link_layer.hpp"

namespace ridgecast {

/// Makes a request for an unpublished live segment stand for the next kStandingSegmentCount
/// segments too, and cancels it once this node no longer needs them from that neighbour.
/// StandingRequestTable is the other end.
class StandingRequester {
 public:
  StandingRequester(Environment& environment, LinkLayer& link, const PendingTable& table,
                    NeighborFeedback& feedback)
      : environment_(environment),
        link_(link),
        table_(table),
        feedback_(feedback),
        timer_(environment.scheduler, [this] { check_requests(); }) {}

  /// Returns the ceiling that the neighbour of `entry` grants for `request`, if a standing
  /// request covers it. Otherwise `request` must be sent, and may have become a standing one.
  std::optional<std::uint8_t> cover_request(PendingEntry& entry, BlockRequest& request);
  /// Takes a status that has `is_standing`. Returns the later entries to which its ceiling applies.
  std::vector<PendingEntry*> record_status(Neighbor sender, const BlockStatus& status);
  /// Stops relying on `neighbor`, which has refused a request for `stream` or failed to serve it.
  void record_failure(Neighbor neighbor, StreamId stream);
  /// Ends the standing request for the stream of `entry`, whose manifest has just arrived, if the
  /// camera is ahead of the schedule that it assumes, as it is with a backlog.
  void check_schedule(const PendingEntry& entry);

 private:
  using Key = std::pair<Neighbor, StreamId>;
  struct Request {
    /// The encoded terms that must be equal for each segment.
    Bytes terms;
    /// Those that need no renewal on a congested channel.
    LayerBids bids{};
    std::uint8_t layer_count = 0;
    bool is_relay = false;
    /// The segment for which the request was sent, its sequence and its expiry.
    SegmentNumber sent_segment = 0;
    std::uint8_t sequence = 0;
    TimePoint expiry;
    /// The highest segment that has been requested or covered.
    SegmentNumber newest_segment = 0;
    /// The next segment for which an entry must exist, and by when.
    SegmentNumber checked_segment = 0;
    TimePoint check_at;
    /// Zero until the neighbour has accepted the request.
    std::uint8_t ceiling = 0;
  };

  bool can_stand(const PendingEntry& entry, const BlockRequest& request) const;
  /// Returns the entry of `segment`, if it is requested from the neighbour of `key`.
  PendingEntry* find_entry(const Key& key, SegmentNumber segment) const;
  /// Returns such entries after `segment` that have no manifest yet.
  std::vector<PendingEntry*> list_later_entries(const Key& key, SegmentNumber segment) const;
  void check_requests();
  /// Advances `request` to its next segment. Returns false if it has ended.
  bool check_request(const Key& key, Request& request);

  Environment& environment_;
  LinkLayer& link_;
  const PendingTable& table_;
  NeighborFeedback& feedback_;
  /// Each element ends within one segment duration after its last pending entry.
  std::map<Key, Request> requests_;
  Timer timer_;
};

}  // namespace ridgecast
