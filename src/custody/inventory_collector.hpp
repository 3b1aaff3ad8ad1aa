#pragma once

#include <boost/icl/interval_map.hpp>

#include "custody/inventory_messages.hpp"

namespace ridgecast::custody {

/// Queries a set of nodes, page by page, and merges their runs.
class InventoryCollector {
 public:
  struct Request {
    StreamId stream{};
    std::set<NodeId> nodes;
    /// The collection ends after this long, with the answers that it has.
    Duration timeout{};
    /// A node that leaves a query unanswered for this long is given up.
    Duration answer_timeout{};
    std::function<void(NodeId, const InventoryQuery&)> send_query;
    /// Runs once, from a timer, and may destroy the collector.
    std::function<void(const InventoryCollector&)> on_done;
    /// Optional, for answers of one page. A node is queried again until this accepts its answer.
    std::function<bool(const InventoryPage&)> is_answer_final;
    /// The stream's origin, unless it is a pole.
    std::optional<NodeId> publisher;
  };

  InventoryCollector(Environment& environment, Request request);

  void on_page_received(NodeId source, const InventoryPage& page);
  std::vector<Inventory::Run> list_runs() const;
  /// As list_runs(), without the answer of Request::publisher.
  std::vector<Inventory::Run> list_pole_runs() const;
  const auto& get_runs_by_pole() const { return runs_by_pole_; }
  /// Returns the first page of each node that has sent all of its pages.
  std::map<NodeId, InventoryPage> list_answers() const;

 private:
  using LayerCounts =
      boost::icl::interval_map<SegmentNumber, unsigned, boost::icl::partial_absorber, std::less,
                               boost::icl::inplace_max>;
  struct Target {
    SegmentNumber next_segment = 0;
    TimePoint next_query_at;
    TimePoint expires_at = TimePoint::max();
    InventoryPage first_page;
    bool has_answered = false;
    bool is_finished = false;
  };

  static std::vector<Inventory::Run> convert_to_runs(const LayerCounts& layer_counts);
  void send_due_queries();

  Environment& environment_;
  Request request_;
  std::uint32_t nonce_;
  TimePoint deadline_;
  std::map<NodeId, Target> targets_;
  LayerCounts layer_counts_;
  LayerCounts pole_layer_counts_;
  std::map<NodeId, std::vector<Inventory::Run>> runs_by_pole_;
  /// The end of the last run, which may have no layers.
  SegmentNumber segment_count_ = 0;
  Timer timer_;
};

}  // namespace ridgecast::custody
