#include "producer/part_writer.hpp"

#include <fmt/format.h>

#include <utility>

#include "content/part_stream.hpp"
#include "media/format/segment_parts.hpp"

namespace ridgecast {

PartWriter::PartWriter(Publication& publication, SegmentTransport& transport, Identity publisher,
                       unsigned part_count)
    : publication_(publication),
      transport_(transport),
      publisher_(std::move(publisher)),
      part_count_(part_count) {}

Result<std::optional<SegmentKey>> PartWriter::append_part(std::vector<Bytes> payloads) {
  if (parts_.size() == part_count_) {
    return make_error(ErrorCode::invalid_input,
                      fmt::format("the segment already has its {} parts", part_count_));
  }
  const StreamPtr feed = publication_.select_version();
  const PublicationStatus status = publication_.get_status();
  if (status.error) return tl::unexpected(*status.error);
  if (feed && (feed->kind != StreamKind::live || !feed->is_running_feed() ||
               payloads.size() != feed->layer_kbps.size())) {
    return make_error(ErrorCode::invalid_input, fmt::format("{} is no running feed of {} layers",
                                                            feed->name.to_uri(), payloads.size()));
  }
  const std::size_t index = parts_.size();
  const Result<media::SegmentSamples> base =
      media::decode_layer_payload(payloads.empty() ? Bytes() : payloads.front());
  if (!base) return tl::unexpected(base.error());
  parts_.push_back(std::move(payloads));
  // A part cannot be decoded without the earlier ones.
  if (!feed || signed_count_ != index ||
      base->video_frames.size() != media::kFramesPerSegment / part_count_)
    return std::nullopt;
  const SegmentKey key{feed->id, status.segment_count};
  // The previous segment was not appended, so its parts have the names that these would get.
  if ((index == 0 && signed_key_ == key) || key.segment >= kMaxPartedSegmentCount)
    return std::nullopt;

  const PartId id{key.segment, static_cast<std::uint8_t>(index),
                  static_cast<std::uint8_t>(part_count_)};
  const Result<Segment> part =
      package_part(*feed, id, parts_.back(), publisher_, status.packet_size);
  if (!part) return tl::unexpected(part.error());
  transport_.insert_segment(feed, *part);
  signed_key_ = key;
  ++signed_count_;
  return key;
}

Result<std::vector<Bytes>> PartWriter::take_segment_payloads() {
  signed_count_ = 0;
  return media::join_part_payloads(std::exchange(parts_, {}));
}

}  // namespace ridgecast
