#pragma once

#include <boost/intrusive/list.hpp>

#include "routing/repeating_broadcaster.hpp"
#include "routing/route_table.hpp"

namespace ridgecast::routing {

/// An expanding-ring search among poles. State is kept for each query, not for each searcher: a
/// pole forwards one flood for all concurrent searchers, and the answer is flooded back through
/// every pole that forwarded the query. There are no negative answers; a search fails by timeout.
class HolderSearch {
 public:
  static constexpr std::size_t kMaxEntryCount = 2048;
  static constexpr std::ptrdiff_t kMaxStreamEntryCount = kMaxEntryCount / 4;

  HolderSearch(Environment& environment, SecureLink& link, const NeighborTable& neighbors,
               const RouteTable& table);

  OperationHandle find_holder(HolderQuery query, Callback<FoundHolder> on_done,
                              DegradedHolderHandler on_degraded_holder);
  void set_layer_counter(HeldLayerCounter count_layers) { count_layers_ = std::move(count_layers); }
  void set_cached_layer_counter(const HeldLayerCounter& count_layers) {
    count_cached_layers_ = count_layers;
  }
  void set_prefetcher(const HolderPrefetcher& prefetch) { prefetch_ = prefetch; }

 private:
  class Search : public Operation,
                 public boost::intrusive::list_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    Search(HolderSearch& owner, HolderQuery query, Callback<FoundHolder> on_done,
           DegradedHolderHandler on_degraded_holder);
    void on_answer(const HolderQuery& query, FoundHolder holder, Cost penalty);

   private:
    void advance_search();
    void complete_search(Result<FoundHolder> result);

    HolderSearch& owner_;
    HolderQuery query_;
    Callback<FoundHolder> on_done_;
    DegradedHolderHandler on_degraded_holder_;
    std::uint8_t ring_index_ = 0;
    TimePoint flooded_at_;
    bool has_repeated_flood_ = false;
    std::optional<FoundHolder> degraded_holder_;
    Cost lowest_penalty_ = kInfiniteCost;
    Timer timer_;
  };
  struct Flood {
    HolderQuery query;
    NodeId searcher{};
    std::uint8_t ring_index = 0;
    std::uint8_t hop_limit = 0;
    /// The neighbour that this copy came from; absent on the searcher.
    std::optional<Neighbor> previous_hop;
  };
  struct Answer {
    FoundHolder holder;
    /// The sum of the nominal costs of the links that the answer has crossed.
    Cost nominal_cost = 0;
    TimePoint expires_at = TimePoint::min();
  };

  struct Entry {
    TimePoint expires_at;
    /// The latest flood that this node sent, and the time until which it suppresses equal ones.
    std::uint8_t ring_index = 0;
    TimePoint suppressed_until = TimePoint::min();
    std::optional<Neighbor> previous_hop;
    /// This node forwards an answer only if its penalty is below this one.
    Cost forwarded_penalty = 0;
    Answer answer;
    TimePoint next_answer_at = TimePoint::min();
    /// While this node reads its copy: the read, the widest flood that waits for it, and the timer
    /// after which floods no longer wait.
    OperationHandle prefetch;
    Flood waiting_flood;
    std::optional<Timer> prefetch_timer;
  };

  void on_query(const Adjacency& sender, ByteReader& value);
  void start_prefetch(Entry& entry, const Flood& flood);
  /// It reads the disk only if `entry` has no prefetch in progress.
  void answer_or_forward(Entry& entry, Flood flood);
  void on_answer(const Adjacency& sender, ByteReader& value);
  /// Returns false if the flood is merged into an earlier one.
  bool send_query(Entry& entry, const Flood& flood);
  void send_answer(const HolderQuery& query, const Answer& answer, std::uint8_t ring_index,
                   std::optional<Neighbor> previous_hop);
  /// Returns 0 for a good answer and kInfiniteCost for an unusable one. A degraded holder lies
  /// behind lossy or jammed links: its penalty is the cost of its route, and it does not stop the
  /// search.
  Cost get_penalty(const Answer& answer) const;
  Entry* find_or_create_entry(const HolderQuery& query);
  bool has_room_for_stream(StreamId stream) const;
  void remove_expired_entries();

  Environment& environment_;
  SecureLink& link_;
  const RouteTable& table_;
  RepeatingBroadcaster broadcaster_;
  HeldLayerCounter count_layers_ = [](const HolderQuery&) { return 0; };
  HeldLayerCounter count_cached_layers_ = count_layers_;
  HolderPrefetcher prefetch_;
  std::map<HolderQuery, Entry> entries_;
  boost::intrusive::list<Search, boost::intrusive::constant_time_size<false>> searches_;
  Timer expiry_timer_;
};

}  // namespace ridgecast::routing
