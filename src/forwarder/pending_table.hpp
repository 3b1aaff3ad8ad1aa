#pragma once

#include <boost/intrusive/list.hpp>

#include "forwarder/context.hpp"

namespace ridgecast {

struct PendingEntry;
class PendingTable;

/// What one requester needs of a segment.
struct DemandTerms {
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
};

/// A local client or a downstream neighbour that waits for a segment.
class Demand : public boost::intrusive::list_base_hook<> {
 public:
  Demand() = default;
  Demand(const Demand&) = delete;
  Demand& operator=(const Demand&) = delete;
  virtual ~Demand() { detach_from_entry(); }

  /// The entry has more data or another ceiling. This function must not detach any demand.
  virtual void on_entry_updated() = 0;
  /// The demand has expired or was refused. This function must detach, destroy or extend it.
  virtual void on_demand_failed(ErrorCode reason) = 0;
  /// Returns the face that has yet to send the base layer, or null. It needs the manifest.
  virtual Face* find_unsent_base_face() const { return nullptr; }

  PendingEntry& get_entry() const { return *entry_; }
  /// Returns how many layers the demand gets, under the entry's ceiling.
  unsigned get_granted_layer_count() const;
  /// Returns true if the expiry is so long ago that the node cannot have been running then.
  bool has_expired_in_suspension(TimePoint now) const;

  DemandTerms terms;
  TimePoint attached_at;

 protected:
  void detach_from_entry();

 private:
  friend class PendingTable;
  PendingEntry* entry_ = nullptr;
  std::uint32_t byte_count_ = 0;
};

/// The one request that a node has outstanding for all the demands of an entry.
struct UpstreamRequest {
  std::optional<Neighbor> neighbor;
  NodeId target{};
  /// The target that last could not be reached or did not have the segment.
  std::optional<NodeId> failed_target;
  OperationHandle holder_search;
  TimePoint created_at;
  TimePoint sent_at;
  TimePoint expiry;
  /// Since when the request has had no reply, or no neighbour to send it to.
  TimePoint waiting_since;
  TimePoint next_poll_at;
  std::uint8_t sequence = 0;
  std::uint8_t playback_layer_count = 0;
  std::uint8_t transfer_layer_count = 0;
  std::uint8_t ceiling = kMaxLayerCount;
  /// How many layers the target is known to hold; a transfer asks it for no more.
  std::uint8_t target_layer_count = kMaxLayerCount;
  std::uint8_t unanswered_count = 0;
  /// Answered polls since data last arrived.
  std::uint8_t idle_poll_count = 0;

  std::uint8_t refusal_count = 0;
  std::uint8_t corrupt_count = 0;
  bool is_urgent = false;
  bool is_broadcast = false;

  /// Base-layer symbols have arrived, even if their manifest has not.
  bool has_symbols = false;

  /// `target` is the result of a search for this entry.
  bool is_target_found = false;
  bool has_search_failed = false;
};

/// One requested segment or, with segment kAnySegment, the newest manifest of a live stream.
struct PendingEntry {
  PendingEntry(PendingTable& owner, StreamState& stream_state, SegmentNumber number);

  SegmentKey get_key() const { return {state.stream->id, segment_number}; }
  unsigned get_complete_layer_count() const {
    return segment != nullptr ? segment->get_complete_layer_count() : 0;
  }
  /// Returns true if some packets of the lowest incomplete layer are here.
  bool has_partial_layer() const;
  /// Returns true if its last packet is, so that the others must be lost.
  bool has_end_of_partial_layer() const;
  /// Returns the most layers that playback can get through this node.
  unsigned get_ceiling() const;
  unsigned get_granted_layer_count(const DemandTerms& terms) const;
  bool is_satisfied(const DemandTerms& terms) const;
  void notify_demands();
  void fail_demands(ErrorCode reason, const std::function<bool(const Demand&)>& is_selected);

  PendingTable& table;
  StreamState& state;
  SegmentNumber segment_number;
  std::uint8_t prefetched_layer_count = 0;
  /// Set while this node reads the segment from its disk.
  OperationHandle prefetch;
  /// Pinned in the content store; null until the manifest is known.
  CachedSegment* segment = nullptr;
  boost::intrusive::list<Demand, boost::intrusive::constant_time_size<false>> demands;
  UpstreamRequest upstream;
  Timer timer;
};

/// The PIT. It merges all demands for a segment into one entry, and holds at most `pending_limit`
/// entries and kBytesPerEntry x `pending_limit` bytes.
class PendingTable {
 public:
  static constexpr std::size_t kBytesPerEntry = 512;
  /// Runs from an entry's timer. It alone may erase the entry, so no other call invalidates one.
  using Service = std::function<void(PendingEntry&)>;

  PendingTable(ForwarderContext& context, Service service);

  PendingEntry* find_entry(SegmentKey key) const;
  /// Attaches `demand`, which occupies `byte_count` bytes. Returns false if the table is full.
  bool attach_demand(Demand& demand, const StreamPtr& stream, SegmentNumber number,
                     std::size_t byte_count);
  /// Grows `demand` to at least `byte_count` bytes. Returns false if the table has no room.
  bool resize_demand(Demand& demand, std::size_t byte_count);
  /// Makes the service run for `entry` once the current event has been handled.
  void schedule_service(PendingEntry& entry) { entry.timer.start_no_later_than(context_.now()); }
  void set_segment(PendingEntry& entry, CachedSegment& segment);
  void release_segment(PendingEntry& entry);
  void erase_entry(PendingEntry& entry);
  void visit_entries(const std::function<void(PendingEntry&)>& visit) const;

  std::size_t get_entry_count() const { return entries_.size(); }
  /// Returns how many more entries fit, by count and by bytes.
  std::size_t get_free_count() const;
  void fill_usage(TransportUsage& usage) const;

 private:
  friend class Demand;
  friend struct PendingEntry;
  bool reserve_bytes(std::size_t byte_count);
  PendingEntry& create_entry(const StreamPtr& stream, SegmentNumber number);

  ForwarderContext& context_;
  Service service_;
  boost::unordered_flat_map<SegmentKey, std::unique_ptr<PendingEntry>> entries_;
  std::size_t byte_count_ = 0;
  std::size_t peak_count_ = 0;
  std::size_t peak_byte_count_ = 0;
};

}  // namespace ridgecast
