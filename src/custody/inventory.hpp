#pragma once

#include <map>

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
  /// The poles that answered, but whose disks are newer than the last route to an unreachable pole.
  /// Each may have lost what it acknowledged together with that pole.
  unsigned new_disk_pole_count = 0;
  /// The other poles that answered, and that may hold directory records that this node lacks.
  unsigned unsynchronized_pole_count = 0;
  /// As `runs`, without what only a publisher's device stores. A phone cannot tell, and repeats
  /// `runs`.
  std::vector<Run> pole_runs;
  /// What each pole that answered stores. It is empty on a phone.
  std::map<NodeId, std::vector<Run>> runs_by_pole;

  /// Returns true if every segment that kCustodyCopyCount poles have acknowledged, and that one of
  /// them still stores, is in a run.
  bool is_complete() const {
    return unreachable_pole_count + new_disk_pole_count < kCustodyCopyCount;
  }
  /// Returns true if no pole stores a segment after the last run, acknowledged or not.
  bool is_end_certain() const { return has_origin || unreachable_pole_count == 0; }
  /// Returns true if this node's directory now lists all that kCustodyCopyCount poles had
  /// acknowledged when the inventory began. For a phone, this is about its pole's directory.
  bool is_directory_complete() const {
    return unreachable_pole_count + new_disk_pole_count + unsynchronized_pole_count <
           kCustodyCopyCount;
  }
  /// Returns the number that follows the last known segment.
  SegmentNumber get_segment_count() const { return runs.empty() ? 0 : runs.back().get_end(); }
  unsigned get_layer_count(SegmentNumber segment) const { return find_layer_count(runs, segment); }
  static unsigned find_layer_count(std::span<const Run> runs, SegmentNumber segment) {
    const auto run = std::ranges::upper_bound(runs, segment, {}, &Run::get_end);
    return run != runs.end() && run->first <= segment ? run->layer_count : 0;
  }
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
  };

  virtual ~InventoryService() = default;
  /// `count_segments` returns the length so far of a stream that this node is writing, or nothing.
  virtual void set_segment_counter(
      const std::function<std::optional<SegmentNumber>(StreamId)>& /*count_segments*/) {}
  /// Asks every pole, and ends within `timeout`. For a cut, it lists the segments of the source,
  /// under the source's numbers. If `stream` is null it lists no segments, and instead waits until
  /// this node's directory has the records of the poles that answer.
  [[nodiscard]] virtual OperationHandle start_inventory(const Stream* stream, Duration timeout,
                                                        Callback<Inventory> on_done) = 0;
  [[nodiscard]] OperationHandle take_inventory(const Stream& stream, Callback<Inventory> on_done) {
    return start_inventory(&stream, kMaxRequestLifetime, std::move(on_done));
  }
};

std::unique_ptr<InventoryService> create_inventory_service(
    const InventoryService::Context& context);

}  // namespace ridgecast
