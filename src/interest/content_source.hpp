#pragma once

#include "interest/lookup.hpp"
#include "interest/packet_name_parser.hpp"
#include "interest/segment_reader.hpp"
#include "ndn/interest.hpp"

namespace ridgecast::interest {

/// Answers Interests for Ridgecast's own packets: certificates, records, manifests, index packets
/// and chunks.
class ContentSource {
 public:
  using LookupHandler = std::function<void(const LookupPtr&)>;

  ContentSource(const InterestContext& context, LookupHandler on_lookup_done)
      : context_(context), segments_(context), on_lookup_done_(std::move(on_lookup_done)) {}

  /// Returns the answer if it is in memory, or an empty buffer.
  Buffer find_packet(const ndn::Interest& interest);
  /// Returns null if the name does not have the form of a video stream's packet. The lookup
  /// fails with ErrorCode::not_found if it has that form, but there is no such video stream.
  /// The Interests for one layer share one lookup, and so one block request. If
  /// `has_producer` is true, it does not wait for the poles to confirm that there is no stream.
  [[nodiscard]] LookupPtr start_lookup(const ndn::Interest& interest, bool has_producer);

 private:
  /// A segment and a layer count.
  using LayerKey = std::pair<SegmentKey, unsigned>;
  class StreamLookup;

  const InterestContext& context_;
  PacketNameParser name_parser_;
  SegmentReader segments_;
  LookupHandler on_lookup_done_;
  std::map<LayerKey, const Lookup*> layer_lookups_;
};

}  // namespace ridgecast::interest
