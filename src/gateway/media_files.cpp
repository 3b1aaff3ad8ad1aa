#include "gateway/media_files.hpp"

#include "media/format/fragmented_mp4.hpp"
#include "media/format/signed_mp4.hpp"
#include "sharing/copy_format.hpp"

namespace ridgecast::gateway {
namespace {

constexpr std::size_t kFragmentCacheBytes = 16 << 20;
constexpr std::array<std::string_view, kMaxLayerCount + 1> kSegmentCounterNames{
    "gateway.segments_with_sound_only", "gateway.segments_with_1_layer",
    "gateway.segments_with_2_layers", "gateway.segments_with_3_layers",
    "gateway.segments_with_4_layers"};

}  // namespace

MediaFiles::MediaFiles(Counters& counters, const Directory& directory)
    : counters_(counters), directory_(directory), fragments_(kFragmentCacheBytes) {}

Result<http::Body> MediaFiles::build_init_segment(const Stream& stream, bool is_sound_only) const {
  const auto parameters = media::decode_media_parameters(stream.media_parameters);
  if (!parameters)
    return make_error(ErrorCode::invalid_input, stream.name.to_uri() + " is not video");
  if (is_sound_only) return std::make_shared<const Bytes>(media::build_sound_init_segment());
  Bytes init_segment = media::build_init_segment(*parameters);
  media::append_signed_packets(init_segment, sharing::encode_record_copy(directory_, stream));
  return std::make_shared<const Bytes>(std::move(init_segment));
}

Result<Fragment> MediaFiles::get_fragment(const Segment& segment, SegmentNumber timeline_index,
                                          bool is_sound_only, bool is_padded) {
  Result<Fragment> fragment = is_sound_only
                                  ? fragments_.get_sound_fragment(segment, timeline_index)
                                  : fragments_.get_fragment(segment, timeline_index, is_padded);
  if (fragment) counters_.increment(kSegmentCounterNames[fragment->layer_count]);
  return fragment;
}

Result<Fragment> MediaFiles::get_slice_fragment(const Segment& segment,
                                                std::span<const ReceivedPart> parts,
                                                SegmentSlice slice) {
  Result<Fragment> fragment = fragments_.get_slice_fragment(segment, parts, slice);
  if (fragment) counters_.increment("gateway.segment_slices");
  if (fragment && slice.is_last()) counters_.increment(kSegmentCounterNames[fragment->layer_count]);
  return fragment;
}

Result<Fragment> MediaFiles::get_thinned_fragment(const Segment& segment,
                                                  SegmentNumber timeline_index) {
  Result<Fragment> fragment = fragments_.get_thinned_fragment(segment, timeline_index);
  if (!fragment) {
    counters_.increment("drop.thinned_digest_mismatch");
    return get_fragment(segment, timeline_index, /*is_sound_only=*/false);
  }
  counters_.increment("gateway.segments_thinned");
  return fragment;
}

}  // namespace ridgecast::gateway
