#pragma once

#include "forwarder/unicast_delivery.hpp"

namespace ridgecast {

class GroupQueue;

/// The merged requests of a set of receivers for a segment, and the coded symbols still to send.
/// Each layer's blocks are interleaved and paced over a time span much longer than a fade, so that
/// every receiver loses about the same share of every block.
class GroupDelivery final : public Waiter {
 public:
  /// `max_span` is the longest time over which the symbols of one layer are spread.
  GroupDelivery(GroupQueue& queue, Duration max_span) : queue_(queue), max_span_(max_span) {}

  void on_entry_updated() override;
  void on_request_failed(ErrorCode reason) override;

  unsigned get_ceiling() const {
    return std::min<unsigned>(admitted_layer_count, get_entry().get_ceiling());
  }
  void merge_terms(std::span<UnicastDelivery* const> deliveries, TimePoint now);
  /// Lowers the ceiling to `layer_count`, also for the requests that are merged later.
  void limit_layers(unsigned layer_count);
  /// Returns how many layers reach up to the highest of which a symbol has been sent.
  unsigned count_started_layers() const;
  /// Returns how many of the granted layers a receiver could still play.
  unsigned count_useful_layers(TimePoint now) const;
  double count_planned_symbols(unsigned first_layer, unsigned end_layer) const;
  /// These functions need the manifest.
  unsigned get_planned_count(unsigned block) const {
    return block < blocks_.size() ? blocks_[block].planned_count : 0;
  }
  bool will_send(unsigned block) const {
    return get_planned_count(block) > 0 &&
           block < get_entry().segment->get_block_count(get_granted_layer_count());
  }
  /// Makes sure that at least `count` more symbols of `block` will be sent.
  void plan_symbols(unsigned block, unsigned count);
  /// Sends only repair symbols of `block`, since a receiver already has some of its packets.
  void skip_to_repair(unsigned block, Random& random);

  /// Returns when the next frame of `layer` is due; nothing if none is planned or held.
  std::optional<TimePoint> get_due_time(unsigned layer, TimePoint now);
  /// Returns the time from the planned end of `layer` to the deadline.
  Duration get_slack(unsigned layer) const { return deadline - layers_[layer].finish_at; }
  Frame build_next_frame(unsigned layer, TimePoint now);
  bool is_finished() const;
  /// Returns true once the first copy of `layer` has been sent.
  bool is_repeating(unsigned layer) const { return layers_[layer].first_copy_count < 0; }

  /// The earliest time by which a receiver needs the symbols now planned.
  TimePoint deadline = TimePoint::max();
  /// The first copy is part of its flow's Demand.
  bool is_allocated = false;
  /// True until the manifest arrives and the first full copy can be planned.
  bool needs_plan = false;
  /// A pole keeps its UnicastDelivery for statuses and the manifest, but a phone does not.
  bool has_phones = false;
  std::uint8_t admitted_layer_count = 1;

 private:
  struct BlockState {
    std::uint8_t planned_count = 0;
    std::uint8_t next_symbol = 0;
    /// The repair symbols from `next_symbol` on, in reverse order.
    std::vector<Buffer> encoded_symbols;
  };
  struct LayerState {
    std::optional<TimePoint> due_at;
    TimePoint finish_at;
    unsigned planned_count = 0;
    /// How many symbols of the first copy are left.
    int first_copy_count = 0;
    unsigned next_block = 0;
    bool has_new_symbols = false;
  };

  Frame build_next_symbol(unsigned block);

  GroupQueue& queue_;
  Duration max_span_;
  std::vector<BlockState> blocks_;
  std::array<LayerState, kMaxLayerCount> layers_;
  std::uint8_t max_layer_count_ = kMaxLayerCount;
  unsigned manifest_count_ = 0;
  TimePoint next_manifest_at_;
};

}  // namespace ridgecast
