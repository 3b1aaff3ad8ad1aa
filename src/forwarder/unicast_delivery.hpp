#pragma once

#include "forwarder/flow_table.hpp"
#include "forwarder/pending_table.hpp"
#include "link/face.hpp"

namespace ridgecast {

class UnicastQueue;

/// See ManifestHeader for `is_after_symbols`.
Frame build_manifest_reply(const PendingEntry& entry, TimePoint now, bool is_after_symbols = false);
Frame build_symbol_reply(const Manifest& manifest, unsigned block, unsigned symbol, Buffer bytes);

/// One neighbour's request for a segment, and the packets that it has yet to be sent.
class UnicastDelivery final : public Waiter {
 public:
  UnicastDelivery(UnicastQueue& queue, LinkAddress address) : receiver(address), queue_(queue) {}

  /// Returns the memory that a delivery needs for `request`.
  static std::size_t get_byte_count(const BlockRequest& request);
  /// Replaces the terms and the unsent packets with those of `request`.
  void apply_request(const BlockRequest& request, TimePoint now);
  /// Keeps an expired delivery for its base layer alone. Returns false if it was already extended.
  bool try_extend_for_base(TimePoint now);
  void on_entry_updated() override;
  void on_request_failed(ErrorCode reason) override;

  unsigned get_ceiling() const {
    return std::clamp<unsigned>(admitted_layer_count, 1, get_entry().get_ceiling());
  }
  /// A phone leaves the choice of a target to its pole, so it is not told.
  bool is_target_stalled() const {
    return get_entry().upstream.is_target_stalled && !is_for_phone &&
           !get_entry().is_satisfied(terms);
  }
  UnicastQueue& get_queue() const { return queue_; }
  bool is_sent_by(const UnicastQueue& queue) const { return &queue == &queue_; }
  FlowKey get_flow_key() const {
    return {get_entry().get_key().stream, flow_kind,
            flow_kind == FlowKind::pole ? static_cast<std::uint64_t>(receiver) : 0};
  }
  /// Returns true while the last frame that was sent is still in the driver.
  bool is_in_flight() const {
    return is_queued(base_position_) || is_queued(enhancement_position_);
  }
  bool is_base_in_flight() const { return is_queued(base_position_); }
  bool needs_manifest() const { return needs_manifest_; }
  /// Leaves only the statuses and the manifest to send, since a broadcast carries the symbols.
  void skip_symbols() {
    first_whole_block_ = kMaxSegmentBlocks;
    partial_blocks_.clear();
  }
  bool are_symbols_skipped() const {
    return first_whole_block_ == kMaxSegmentBlocks && partial_blocks_.empty();
  }
  /// These four functions need the manifest.
  PacketMask get_unsent_mask(unsigned block) const;
  /// Returns the lowest granted layer with unsent frames; nothing once the delivery is complete.
  std::optional<unsigned> find_unsent_layer() const;
  /// Returns how many unsent frames of `layer` this node holds.
  unsigned get_sendable_count(unsigned layer) const;
  /// Sends up to `max_frame_count` of those frames, and returns how many. The deliveries in
  /// `listeners` count the symbols as sent to them too.
  unsigned send_frames(Face& face, unsigned layer, std::size_t max_frame_count,
                       std::span<UnicastDelivery* const> listeners, Environment& environment);

  LinkAddress receiver;
  /// Since when the delivery has had something to send.
  TimePoint ready_at;
  /// The time of the latest request, or the end of a pause for an unreachable receiver.
  TimePoint not_before;
  /// The receiver's bid for the first enhancement layer.
  float bid = 0;
  std::uint8_t sequence = 0;
  std::uint8_t requested_layer_count = 0;
  /// Zero until a request asks for playback.
  std::uint8_t admitted_layer_count = 0;
  /// How many layers were cached when the request came.
  std::uint8_t hit_layer_count = 0;
  /// How many layers the receiver gets in parts, and rebuilds. They are sent only if it lists them.
  std::uint8_t part_layer_count = 0;
  std::uint8_t reported_ceiling = 0;
  bool has_reported_stall = false;
  bool is_for_phone = false;
  FlowKind flow_kind = FlowKind::pole;
  bool is_unicast_only = false;
  /// See BlockRequest.
  bool is_listener = false;
  bool is_relay = false;
  /// The copy is part of its flow's Demand, unlike a repair or a viewer's first segment.
  bool is_allocated = false;
  bool is_active = false;

 private:
  struct PartialBlock {
    std::uint8_t block = 0;
    /// Any new symbol serves the receiver, so only the number of bits in `mask` matters.
    bool is_coded = false;
    PacketMask mask = 0;
  };

  bool is_queued(const std::optional<QueuePosition>& position) const;
  bool is_coded(unsigned block) const;
  /// Sends the packets of `block` in `mask`, or as many repair symbols.
  void send_symbols(Face& face, unsigned block, PacketMask mask, bool is_coded, Random& random);
  /// Counts the symbols that send_symbols() has just sent to another receiver.
  void credit_symbols(const Face& face, unsigned block, PacketMask mask, bool is_coded);
  void mark_sent(const Face& face, unsigned block, PacketMask sent, bool is_rest_coded);

  bool is_overdue_ = false;
  bool needs_manifest_ = true;
  bool has_overheard_base_ = false;
  /// Every packet of the blocks from here up is unsent; `partial_blocks_` lists the others.
  std::uint8_t first_whole_block_ = 0;
  /// A request cannot know about the frames that are still in a radio's queue.
  std::uint8_t first_in_flight_block_ = 0;
  std::optional<QueuePosition> base_position_;
  std::optional<QueuePosition> enhancement_position_;
  UnicastQueue& queue_;
  std::vector<PartialBlock> partial_blocks_;
};

}  // namespace ridgecast
