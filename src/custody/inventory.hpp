#pragma once

#include <map>
#include <set>

#include "content/feed_end_state.hpp"
#include "custody/custody_context.hpp"

namespace ridgecast {

/// The segments of one stream that its origin and the reachable poles store.
struct Inventory {
  /// Consecutive segments whose best copies have the same number of layers.
  struct Run {
    SegmentNumber first = 0;
    SegmentNumber count = 0;
    unsigned layer_count = 0;

    SegmentNumber get_end() const { return first + count; }
    bool operator==(const Run&) const = default;
  };

  /// In ascending order. A segment that is in no run is stored nowhere. With `has_origin`, a last
  /// run with no layers may list the segments at the end that were published but are not stored.
  std::vector<Run> runs;
  /// The poles that the site has had, that are not revoked, and that did not answer.
  unsigned unreachable_pole_count = 0;
  /// The stream's origin is still writing it, and has reported how many segments it has published.
  bool has_origin = false;
  /// The poles that may have lost what they acknowledged together with an unreachable pole. Since
  /// their last route to it they have got a new disk or been revoked. If none has a new disk, one
  /// of those that have restarted counts, because it may run an old disk image.
  unsigned new_disk_pole_count = 0;
  /// The other poles that answered, and that may hold directory records that this node lacks.
  unsigned unsynchronized_pole_count = 0;
  /// As `runs`, without what only a publisher's device stores. A phone cannot tell, and repeats
  /// `runs`.
  std::vector<Run> pole_runs;
  /// What each pole that answered stores. It is empty on a phone.
  std::map<NodeId, std::vector<Run>> runs_by_pole;
  /// The poles whose keys are issued and not revoked, and to which no node that answered has ever
  /// had a route. They are spares, or a part of the site that has yet to join.
  unsigned unseen_pole_count = 0;
  /// The poles that have restarted in that time, and that `new_disk_pole_count` omits.
  unsigned restarted_pole_count = 0;

  /// Returns the number of poles whose acknowledgements `runs` may not reflect.
  unsigned count_unverified_poles() const {
    return unreachable_pole_count + unseen_pole_count + new_disk_pole_count;
  }
  /// Returns true if every segment that kCustodyCopyCount poles have acknowledged, and that one of
  /// them still stores, is in a run.
  bool is_complete() const { return count_unverified_poles() < kCustodyCopyCount; }
  /// Returns true if no pole stores a segment after the last run, acknowledged or not.
  bool is_end_certain() const { return has_origin || has_all_poles(); }
  /// Returns true if every pole that has been seen has answered, and the others are too few to have
  /// acknowledged anything.
  bool has_all_poles() const { return unreachable_pole_count == 0 && is_complete(); }
  /// Returns true if this node's directory now lists all that kCustodyCopyCount poles had
  /// acknowledged when the inventory began. For a phone, this is about its pole's directory.
  /// An unseen pole may be the last custodian of video whose other custodians have new disks. No
  /// node can tell it from a spare, so the operator gives `spare_pole_count`: the number of poles
  /// that are off and have never stored video. Restarts do not matter if only those are silent.
  bool is_directory_complete(unsigned spare_pole_count = 0) const {
    const bool has_silent_custodian = unseen_pole_count + unreachable_pole_count > spare_pole_count;
    const unsigned doubtful_count = has_silent_custodian
                                        ? count_unverified_poles() + restarted_pole_count
                                        : unseen_pole_count + new_disk_pole_count;
    return unseen_pole_count <= spare_pole_count &&
           doubtful_count + unsynchronized_pole_count < kCustodyCopyCount;
  }
  /// As is_directory_complete(), unless two custodians of one record have lost it to old disk
  /// images, or to new disks while the third is unseen. It is enough for an answer that a client
  /// can ask for again.
  bool is_directory_current() const {
    return count_unverified_poles() + unsynchronized_pole_count < kCustodyCopyCount;
  }
  /// Returns the number that follows the last known segment.
  SegmentNumber get_segment_count() const { return runs.empty() ? 0 : runs.back().get_end(); }
  unsigned get_layer_count(SegmentNumber segment) const { return find_layer_count(runs, segment); }
  static unsigned find_layer_count(std::span<const Run> runs, SegmentNumber segment) {
    const auto run = std::ranges::upper_bound(runs, segment, {}, &Run::get_end);
    return run != runs.end() && run->first <= segment ? run->layer_count : 0;
  }
};

/// The live playlists of a replaced feed that gateways have ended because its camera did not
/// answer. No record says so, since the camera may return.
struct EndedPlaylists {
  std::uint32_t playlist_count = 0;
  /// The length with which the last of them ended.
  SegmentNumber segment_count = 0;
};

/// Takes inventories, and answers those of other nodes. A phone has its pole take them.
class InventoryService {
 public:
  struct Context {
    Environment& environment;
    const std::optional<Identity>& identity;  ///< Absent on a phone.
    const TrustStore& trust;
    MessageLink& link;
    NeighborView& neighbors;
    RouteView& routes;
    DatagramTransport& datagrams;
    const Directory& directory;
    SegmentStore& store;
    const std::set<NodeId>& issued_poles;  ///< See NodeConfig::issued_poles.
    bool has_fallback_store = false;       ///< See NodeConfig::has_fallback_store.
  };

  virtual ~InventoryService() = default;
  /// `count_segments` returns the length so far of a stream that this node is writing, or nothing.
  virtual void set_segment_counter(
      const std::function<std::optional<SegmentNumber>(StreamId)>& /*count_segments*/) {}
  /// `is_abandoned` returns true for a feed of this node that has been replaced and has no client.
  /// The node then no longer answers as its writer.
  virtual void set_abandonment_check(const std::function<bool(StreamId)>& /*is_abandoned*/) {}
  /// Asks every pole, and ends within `timeout`. For a cut, it lists the segments of the source,
  /// under the source's numbers. If `stream` is null it lists no segments, and instead waits until
  /// this node's directory has the records of the poles that answer.
  [[nodiscard]] virtual OperationHandle start_inventory(const Stream* stream, Duration timeout,
                                                        Callback<Inventory> on_done) = 0;
  /// As start_inventory() with no stream. A pole also counts as unsynchronized unless it agrees
  /// with this node on the records that had arrived by `cutoff`.
  [[nodiscard]] virtual OperationHandle start_arrival_check(const ArrivalCutoff& /*cutoff*/,
                                                            Duration timeout,
                                                            Callback<Inventory> on_done) {
    return start_inventory(nullptr, timeout, std::move(on_done));
  }
  /// Returns whether `stream` ends at its `segment_count`. For an estimated length it starts an
  /// inventory if one is due, so a caller polls until the end is confirmed.
  virtual FeedEndState poll_feed_end(const Stream& stream) = 0;
  /// As poll_feed_end(), for a running feed. The result is that of the latest inventory.
  virtual StoredFeedLength poll_stored_length(const Stream& stream) = 0;
  /// A pole also tells the others, and each inventory of `stream` repeats it.
  virtual void record_ended_playlists(const Stream& stream, EndedPlaylists playlists) = 0;
  virtual EndedPlaylists get_ended_playlists(StreamId stream) const = 0;
  /// See Directory::set_coverage_source().
  virtual std::optional<Coverage> poll_coverage(TimePoint /*since*/) { return Coverage::partial; }
  [[nodiscard]] OperationHandle take_inventory(const Stream& stream, Callback<Inventory> on_done) {
    return start_inventory(&stream, kMaxRequestLifetime, std::move(on_done));
  }
};

std::unique_ptr<InventoryService> create_inventory_service(
    const InventoryService::Context& context);

}  // namespace ridgecast
