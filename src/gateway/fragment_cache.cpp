#include "gateway/fragment_cache.hpp"

#include "media/format/fragmented_mp4.hpp"
#include "media/format/segment_parts.hpp"
#include "media/format/signed_mp4.hpp"
#include "media/format/thinned_base.hpp"

namespace ridgecast::gateway {

Result<Fragment> FragmentCache::get_fragment(const Segment& segment, SegmentNumber timeline_index,
                                             bool is_padded) {
  const SegmentKey key = segment.manifest->key;
  if (const auto* found = find_fragment(key, timeline_index, segment.layers.size(), is_padded))
    return *found;
  evict_unused_entries();
  const std::size_t layer_count = used_bytes_ < capacity_bytes_ ? segment.layers.size() : 1;
  if (const auto* found = find_fragment(key, timeline_index, layer_count, is_padded)) return *found;

  std::vector<Bytes> payloads;
  while (payloads.size() < layer_count)
    payloads.push_back(assemble_layer(segment, payloads.size()));
  return media::build_media_segment(payloads, timeline_index, is_padded).map([&](Bytes bytes) {
    media::append_signed_packets(bytes, segment.manifest->packet);
    return insert_fragment(
        key, timeline_index, layer_count, std::move(bytes),
        media::is_short_segment(payloads.front()) ? std::optional(is_padded) : std::nullopt);
  });
}

Result<Fragment> FragmentCache::get_sound_fragment(const Segment& segment,
                                                   SegmentNumber timeline_index) {
  const SegmentKey key = segment.manifest->key;
  if (const auto* found = find_fragment(key, timeline_index, 0)) return *found;
  evict_unused_entries();
  return media::build_sound_segment(assemble_layer(segment, 0), timeline_index)
      .map([&](Bytes bytes) { return insert_fragment(key, timeline_index, 0, std::move(bytes)); });
}

Result<http::Body> FragmentCache::get_thumbnail(const Segment& segment) {
  const SegmentKey key = segment.manifest->key;
  if (const auto* found = find_fragment(key, 0, kThumbnailLayerCount)) return found->body;
  evict_unused_entries();
  return media::build_thumbnail(assemble_layer(segment, 0)).map([&](Bytes bytes) {
    return insert_fragment(key, 0, kThumbnailLayerCount, std::move(bytes)).body;
  });
}

Result<Fragment> FragmentCache::get_thinned_fragment(const Segment& segment,
                                                     SegmentNumber timeline_index) {
  const SegmentKey key = segment.manifest->key;
  if (const auto* found =
          find_fragment(key, timeline_index, 1, /*is_padded=*/false, /*is_thinned=*/true))
    return *found;
  evict_unused_entries();
  const std::optional<Bytes> payload = media::extract_thinned_base(segment);
  if (!payload)
    return make_error(ErrorCode::invalid_input, "the manifest does not list the thinned digest");
  return media::build_thinned_segment(*payload, timeline_index).map([&](Bytes bytes) {
    return insert_fragment(key, timeline_index, 1, std::move(bytes), {}, /*is_thinned=*/true);
  });
}

Result<Fragment> FragmentCache::get_slice_fragment(const Segment& segment,
                                                   std::span<const ReceivedPart> parts,
                                                   SegmentSlice slice) {
  const SegmentKey key = segment.manifest->key;
  const PartId part = PartId::decode_number(key.segment);
  const auto find_slice = [&](std::size_t layer_count) {
    return find_fragment(key, part.segment, layer_count, /*is_padded=*/false, /*is_thinned=*/false,
                         slice);
  };
  if (const auto* found = find_slice(segment.layers.size())) return *found;
  evict_unused_entries();
  const std::size_t layer_count = used_bytes_ < capacity_bytes_ ? segment.layers.size() : 1;
  if (const auto* found = find_slice(layer_count)) return *found;

  std::vector<std::vector<Bytes>> part_payloads(part.index + 1);
  for (std::size_t index = 0; index <= part.index; ++index) {
    if (index < part.index &&
        (index >= parts.size() || parts[index].segment.layers.size() < layer_count))
      return make_error(ErrorCode::not_ready, "an earlier part of the segment is missing");
    for (unsigned layer = 0; layer < layer_count; ++layer) {
      part_payloads[index].push_back(
          assemble_layer(index < part.index ? parts[index].segment : segment, layer));
    }
  }
  return media::join_part_payloads(part_payloads)
      .and_then([&](const std::vector<Bytes>& payloads) {
        return media::build_media_slice(payloads, part.segment, slice);
      })
      .map([&](Bytes bytes) {
        Fragment fragment = insert_fragment(key, part.segment, layer_count, std::move(bytes));
        entries_.back().slice = slice;
        return fragment;
      });
}

Fragment FragmentCache::insert_fragment(SegmentKey key, SegmentNumber timeline_index,
                                        std::size_t layer_count, Bytes bytes,
                                        std::optional<bool> is_padded, bool is_thinned) {
  used_bytes_ += bytes.size();
  entries_.push_back({key,
                      timeline_index,
                      is_padded,
                      {std::make_shared<const Bytes>(std::move(bytes)), layer_count, is_thinned}});
  return entries_.back().fragment;
}

const Fragment* FragmentCache::find_fragment(SegmentKey key, SegmentNumber timeline_index,
                                             std::size_t layer_count, bool is_padded,
                                             bool is_thinned, SegmentSlice slice) const {
  // Most requests are for the newest live segments.
  const auto found = std::find_if(entries_.rbegin(), entries_.rend(), [&](const Entry& entry) {
    return entry.key == key && entry.slice == slice && entry.timeline_index == timeline_index &&
           entry.fragment.layer_count == layer_count && entry.fragment.is_thinned == is_thinned &&
           entry.is_padded.value_or(is_padded) == is_padded;
  });
  return found == entries_.rend() ? nullptr : &found->fragment;
}

void FragmentCache::evict_unused_entries() {
  if (used_bytes_ < capacity_bytes_) return;
  std::erase_if(entries_, [this](const Entry& entry) {
    if (used_bytes_ < capacity_bytes_ || entry.fragment.body.use_count() > 1) return false;
    used_bytes_ -= entry.fragment.body->size();
    return true;
  });
}

}  // namespace ridgecast::gateway
