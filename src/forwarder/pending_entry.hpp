#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>

#include "cache/cached_segment.hpp"
#include "content/part_stream.hpp"
#include "forwarder/recovery_state.hpp"
#include "forwarder/stream_table.hpp"
#include "forwarder/target_selection.hpp"
#include "link/message_link.hpp"

namespace ridgecast {

struct PendingEntry;
class PartSet;
class PendingTable;

/// What one requester needs of a segment.
struct RequestTerms {
  TimePoint expiry;
  /// The node to route towards; zero lets this node choose.
  NodeId target{};
  std::uint16_t viewer_count = 0;
  std::uint8_t playback_layer_count = 0;
  std::uint8_t transfer_layer_count = 0;
  /// See BlockRequest.
  std::uint8_t established_layer_count = 0;
  bool is_urgent = false;
  /// The requester is a client on this node.
  bool is_local = false;
  /// See FetchRequest.
  bool is_repair = false;
  bool is_handover = false;
  /// See BlockRequest.
  bool needs_parts = false;
};

/// A local client or a downstream neighbour that waits for a segment. Pipelines only change its
/// fields; the forwarder calls its functions afterwards.
class Waiter : public boost::intrusive::list_base_hook<> {
 public:
  Waiter() = default;
  Waiter(const Waiter&) = delete;
  Waiter& operator=(const Waiter&) = delete;
  virtual ~Waiter() { detach_from_entry(); }

  /// The entry may have more data or another ceiling. This function must not detach any waiter.
  virtual void on_entry_updated() = 0;
  /// The request has expired or was refused. This function must detach, destroy or extend it.
  virtual void on_request_failed(ErrorCode reason) = 0;

  PendingEntry& get_entry() const { return *entry_; }
  /// Returns how many layers the waiter gets, under the entry's ceiling.
  unsigned get_granted_layer_count() const;
  /// Returns true if the expiry is so long ago that the node cannot have been running then.
  bool has_expired_in_suspension(TimePoint now) const { return now - terms.expiry > 100ms; }

  RequestTerms terms;
  /// The reason that on_request_failed() has yet to get.
  std::optional<ErrorCode> failure;

 protected:
  void detach_from_entry();

 private:
  friend class PendingTable;
  std::uint32_t byte_count_ = 0;
  PendingEntry* entry_ = nullptr;
};

/// See IngressSchedule.
enum class IngressState : std::uint8_t { none, waiting, granted };

/// The one request that a node has outstanding for all the waiters of an entry: what
/// UpstreamRequester has asked of which neighbour, and what that neighbour grants.
struct UpstreamRequest {
  std::optional<Neighbor> neighbor;
  TimePoint expiry;
  /// When the neighbour is selected and asked again.
  TimePoint retry_at;
  std::uint8_t playback_layer_count = 0;
  std::uint8_t transfer_layer_count = 0;
  std::uint8_t ceiling = kMaxLayerCount;
  std::uint8_t refusal_count = 0;
  bool is_urgent = false;
  bool needs_parts = false;
  /// The target, which may be this node, holds the segment, but its disk has yet to return it.
  bool is_target_stalled = false;
};

/// One requested segment or part or, with segment kAnySegment, the newest manifest of a live
/// stream.
struct PendingEntry
    : boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  PendingEntry(PendingTable& owner, StreamState& stream_state, SegmentNumber number)
      : table(owner),
        state(stream_state),
        segment_number(PartId::decode_number(number).segment),
        part_index(PartId::decode_number(number).index),
        part_count(PartId::decode_number(number).count) {}

  SegmentKey get_key() const {
    return {state.stream->id, PartId{segment_number, part_index, part_count}.encode_number()};
  }
  bool is_part() const { return part_count > 1; }
  unsigned get_complete_layer_count() const {
    return segment != nullptr ? segment->get_complete_layer_count() : 0;
  }
  /// Returns true if some packets of the lowest incomplete layer are here.
  bool has_partial_layer() const;
  /// Returns true if its last packet is, so that the others must be lost.
  bool has_end_of_partial_layer() const;
  /// Returns the most layers that playback can get through this node.
  unsigned get_ceiling() const {
    return std::max<unsigned>(upstream.ceiling, get_complete_layer_count());
  }
  unsigned get_granted_layer_count(const RequestTerms& terms) const;
  bool is_satisfied(const RequestTerms& terms) const {
    return segment != nullptr && get_complete_layer_count() >= get_granted_layer_count(terms);
  }
  /// Returns how many layers the upstream neighbour is expected to send.
  unsigned count_requested_layers() const {
    return get_granted_layer_count({.playback_layer_count = upstream.playback_layer_count,
                                    .transfer_layer_count = upstream.transfer_layer_count});
  }
  bool is_request_satisfied() const {
    return segment != nullptr && get_complete_layer_count() >= count_requested_layers();
  }
  /// Returns true if a further request only asks for what this node has failed to capture.
  bool is_repairing_capture() const {
    return is_listener && segment != nullptr && recovery.has_overheard() && recovery.has_status();
  }
  /// Returns the terms of one request that serves all the waiters.
  RequestTerms merge_terms() const;
  /// Selects and asks a neighbour again no later than `time`; by default, after the current event.
  void schedule_retry(TimePoint time = {});

  PendingTable& table;
  StreamState& state;
  /// For a part, the number of its segment.
  SegmentNumber segment_number;
  std::uint8_t part_index;
  std::uint8_t part_count;
  std::uint8_t prefetched_layer_count = 0;
  /// See PhoneFetchLimiter.
  bool is_fetch_admitted = false;
  /// See BranchAdmission.
  bool is_branch_admitted = false;
  /// See BlockRequest.
  bool is_listener = false;
  IngressState ingress = IngressState::none;
  TimePoint created_at;
  /// Set while this node reads the segment from its disk.
  OperationHandle prefetch;
  /// From this time on, the entry no longer waits for `prefetch` alone.
  TimePoint prefetch_deadline;
  /// See SpeculationGate: the wait for a token, and the time until which the token is valid.
  OperationHandle token_wait;
  TimePoint token_expiry;
  /// Pinned in the content store; null until the manifest is known.
  CachedSegment* segment = nullptr;
  /// Set while the segment arrives in parts.
  PartSet* parts = nullptr;
  boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>> waiters;
  TargetSelection selection;
  UpstreamRequest upstream;
  RecoveryState recovery;
  /// See PendingTable::schedule_service().
  TimePoint service_at;

  friend bool operator<(const PendingEntry& left, const PendingEntry& right) {
    return left.service_at < right.service_at;
  }
};

}  // namespace ridgecast
