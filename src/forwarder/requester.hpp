#pragma once

#include "forwarder/block_assembler.hpp"
#include "forwarder/live_prefetcher.hpp"
#include "forwarder/poll_timing.hpp"
#include "forwarder/upstream_selector.hpp"

namespace ridgecast {

/// The upstream half of the forwarder. For each pending entry it keeps one request outstanding,
/// repeats it for what is lost, moves it when a neighbour fails, and ends demands at their expiry.
class Requester {
 public:
  Requester(ForwarderContext& context, BlockAssembler& assembler);

  PendingTable& get_table() { return table_; }
  void on_status(Neighbor sender, const BlockStatus& status);
  /// Records that `sender` sent a symbol of `symbol_layer` for `entry` or, with none, its manifest.
  void on_data_received(PendingEntry& entry, Neighbor sender, BlockAssembler::Outcome outcome,
                        std::optional<unsigned> symbol_layer);

 private:
  void service_entry(PendingEntry& entry);
  void advance_request(PendingEntry& entry, const DemandTerms& terms);
  void send_request(PendingEntry& entry, const DemandTerms& terms);
  void change_neighbor(PendingEntry& entry, std::optional<Neighbor> neighbor);
  void cancel_request(const PendingEntry& entry);

  void on_base_started(const PendingEntry& entry);
  /// Records a symbol of a layer above an incomplete one, which must therefore have lost packets.
  void on_gap_detected(PendingEntry& entry);
  void on_refusal(PendingEntry& entry, ErrorCode reason);
  void record_reply(PendingEntry& entry);
  void on_upstream_changed();

  ForwarderContext& context_;
  BlockAssembler& assembler_;
  std::unique_ptr<UpstreamSelector> selector_;
  std::vector<std::unique_ptr<PollTiming>> timings_;  ///< By face.
  PendingTable table_;
  LivePrefetcher prefetcher_{table_};
};

}  // namespace ridgecast
