#pragma once

#include "custody/distant_messages.hpp"
#include "custody/holder_map.hpp"
#include "custody/replicator.hpp"

namespace ridgecast::custody {

/// Has a distant pole take a fourth copy of the segments of which this pole is the custodian with
/// the lowest identifier. It stores nothing: after a start it asks the poles that advertise them.
class DistantCopyPlacer {
 public:
  DistantCopyPlacer(const CustodyContext& context, const Ledger& ledger,
                    const Replicator& replicator, const HolderMap& map);

  void on_reply(NodeId source, const DistantReply& reply);

 private:
  struct DistantPole {
    std::optional<std::uint32_t> epoch;
    TimePoint heard_at;
    SegmentSets confirmed_sets;
  };

  void run_pass();
  /// Returns the segments that this pole must place, and lists their other custodians.
  SegmentSets list_owned_segments();
  void add_advertising_poles(const SegmentSets& sets);
  /// Asks the nearest pole that may be far enough whether it takes fourth copies.
  void probe_next_candidate();
  void send_offers(NodeId pole, const SegmentSets& sets, bool should_fetch);

  const CustodyContext& context_;
  /// Its jitter need only differ between poles.
  SeededRandom random_;
  const Ledger& ledger_;
  const Replicator& replicator_;
  const HolderMap& map_;
  std::vector<NodeId> custodians_;
  std::map<NodeId, DistantPole> poles_;
  /// The segments without a known fourth copy about which `poles_` have been asked.
  SegmentSets queried_sets_;
  /// The pole that takes new fourth copies, and the one that has been asked to become it.
  std::optional<NodeId> target_;
  std::optional<NodeId> candidate_;
  /// The search for a target skips these poles, and those whose routes cost less.
  std::set<NodeId> probed_poles_;
  std::uint64_t min_cost_ = 0;
  TimePoint search_reset_at_ = TimePoint::min();
  Timer timer_;
};

}  // namespace ridgecast::custody
