#pragma once

#include "forwarder/overheard_frames.hpp"
#include "forwarder/requester.hpp"

namespace ridgecast {

/// The incoming data pipeline: accepts or drops each manifest and symbol, verifies it into the
/// content store, and tells the demands that wait for it. A phone also keeps what it overhears
/// from a pole of the stream that it is watching.
class DataReceiver {
 public:
  DataReceiver(ForwarderContext& context, BlockAssembler& assembler, Requester& requester);

  /// Takes in what was overheard of `stream`, which a client is about to play.
  void prepare_playback(const StreamPtr& stream);

 private:
  /// Returns false, and may retain `message` unverified, if it is about an inactive stream.
  bool should_verify(const UnverifiedMessage& message);
  void on_status(Neighbor sender, ByteSpan body);
  void on_manifest(Neighbor sender, ByteSpan body, const Buffer& packet);
  void on_symbol(Neighbor sender, ByteSpan body, const Buffer& symbol);
  StreamState* find_active_stream(StreamId id);
  bool is_acceptable(Neighbor sender, const PendingEntry* entry) const;
  CachedSegment* verify_and_store(const StreamState& state, SegmentKey key, const Buffer& packet);
  void finish_reception(PendingEntry* entry, Neighbor sender, BlockAssembler::Outcome outcome,
                        std::optional<unsigned> symbol_layer = std::nullopt);

  ForwarderContext& context_;
  BlockAssembler& assembler_;
  Requester& requester_;
  OverheardFrames overheard_{context_};
};

}  // namespace ridgecast
