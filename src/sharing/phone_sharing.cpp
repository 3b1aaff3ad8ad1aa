#include "sharing/phone_sharing.hpp"

#include <utility>

#include "sharing/copy_format.hpp"

namespace ridgecast::sharing {
namespace {

/// An idle phone's router needs this long to solicit a beacon that is held for the next DTIM.
constexpr Duration kPoleDiscoveryTime = 400ms;

}  // namespace

PhoneSharing::PhoneSharing(Environment& environment, LinkLayer& link, NeighborView& router,
                           Directory& directory, const ContentStore& store, std::uint32_t max_kbps)
    : link_(link),
      router_(router),
      directory_(directory),
      store_(store),
      discovery_timer_(environment.scheduler,
                       [this] {
                         pole_ = router_.find_pole();
                         if (pole_)
                           link_.send_message(*pole_, MessageType::copy_control,
                                              std::exchange(unsent_offer_, {}));
                       }),
      server_(environment, *this, max_kbps, std::bind_front(&PhoneSharing::send_to_pole, this)) {
  directory.add_stream_listener([this](const StreamPtr& stream) {
    if (std::ranges::count(streams_, stream->id) == 0) streams_.push_front(stream->id);
    server_.start_offers();
  });
  link.set_handler(MessageType::copy_control, [this](Neighbor sender, ByteSpan bytes) {
    if (sender != pole_) return;
    has_pole_replied_ = true;
    link_.get_face(sender.face).record_reply(sender.address);
    server_.on_pole_message(bytes);
  });
  router.add_neighbor_listener([this](const NeighborInfo&) { has_pole_replied_ = false; });
}

CopyRanges PhoneSharing::list_copies() const {
  CopyRanges ranges;
  if (is_battery_low_) return ranges;
  for (const StreamId id : streams_) {
    const Result<StreamPtr> stream = directory_.find_stream(id);
    if (!stream) continue;
    const std::vector<SegmentKey> keys = store_.list_segments(id);
    if ((*stream)->kind == StreamKind::clip && ((*stream)->cut || !keys.empty()))
      ranges.push_back({{id, kRecordSegment}});
    for (const SegmentKey key : keys) {
      append_copy(ranges, key, store_.find_segment(key)->get_complete_layer_count());
    }
  }
  return ranges;
}

Bytes PhoneSharing::read_copy(SegmentKey key, unsigned layer_count) const {
  const Result<StreamPtr> stream = directory_.find_stream(key.stream);
  if (!stream || is_battery_low_) return {};
  if (key.segment == kRecordSegment) return encode_record_copy(directory_, **stream);
  const CachedSegment* segment = store_.find_segment(key);
  if (segment == nullptr || segment->get_complete_layer_count() == 0) return {};
  return encode_segment_copy(segment->to_segment(layer_count));
}

void PhoneSharing::send_to_pole(const Message& message) {
  if (std::holds_alternative<CopyChunk>(message)) {
    if (pole_) link_.send_message(*pole_, MessageType::copy_chunk, encode_message(message));
  } else if (std::exchange(has_pole_replied_, false) && pole_) {
    link_.send_message(*pole_, MessageType::copy_control, encode_message(message));
  } else {
    unsent_offer_ = encode_message(message);
    router_.find_pole();
    discovery_timer_.start_after(kPoleDiscoveryTime);
  }
}

}  // namespace ridgecast::sharing
