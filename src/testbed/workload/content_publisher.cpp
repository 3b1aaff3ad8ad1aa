#include "testbed/workload/content_publisher.hpp"

#include <cstring>
#include <random>
#include <utility>

#include "media/format/layer_payload.hpp"
#include "media/format/segment_parts.hpp"
#include "media/format/thinned_base.hpp"
#include "media/format/vp9_header.hpp"
#include "testbed/scenario/sampling.hpp"
#include "testbed/workload/payload_digest_cache.hpp"

namespace ridgecast::testbed {
namespace {

static_assert(kSegmentLength == kSegmentDuration);
/// A camera whose timer is later than this was paused, and captured nothing meanwhile.
constexpr Duration kMaxCaptureLateness = 1s;

Bytes generate_bytes(std::size_t size, std::uint64_t seed) {
  std::mt19937_64 engine(seed);
  Bytes bytes(size);
  for (std::size_t offset = 0; offset < size; offset += sizeof(std::uint64_t)) {
    const std::uint64_t word = engine();
    std::memcpy(&bytes[offset], &word, std::min(sizeof(word), size - offset));
  }
  return bytes;
}

/// Returns a layer payload of about the size of `bytes`, whose frames consist of them, and whose
/// thinned base layer has `thinned_share` of that size. Returns `bytes` if they are too few.
Bytes create_thinnable_payload(Bytes bytes, double thinned_share) {
  constexpr std::size_t kMinFrameSize = 8;
  constexpr std::size_t kPairCount = media::kFramesPerSegment / media::kThinnedFrameStep;
  const std::size_t pair_size = bytes.size() / kPairCount;
  const auto kept_size = static_cast<std::size_t>(thinned_share * pair_size);
  if (kept_size < kMinFrameSize || kept_size + kMinFrameSize > pair_size) return bytes;
  media::SegmentSamples samples;
  ByteReader reader(bytes);
  for (unsigned index = 0; index < media::kFramesPerSegment; ++index) {
    const bool is_droppable = media::is_droppable_frame(index);
    const std::size_t size = is_droppable ? pair_size - kept_size : kept_size;
    const std::size_t prefix_size = size < 253 ? 1 : 3;
    const ByteSpan source = reader.read_bytes(size).subspan(prefix_size);
    Bytes& frame = samples.video_frames.emplace_back(source.begin(), source.end());
    frame[0] = media::kVp9InterFrameFirstByte;
    frame[1] = is_droppable ? 1 << media::kDroppableFrameBuffer : 1;
  }
  return media::encode_layer_payload(samples);
}

void check_publication_step(const auto& result, const std::string& name) {
  if (!result) throw std::runtime_error("cannot publish " + name + ": " + result.error().message);
}

}  // namespace

ContentPublisher::ContentPublisher(const PublicationSpec& planned, const WorkloadSpec& spec,
                                   Node& node, NodeRecorder& recorder, CachingProxy* origin)
    : planned_(planned),
      spec_(spec),
      node_(node),
      recorder_(recorder),
      origin_(origin),
      publish_time_(planned.publish_at),
      timer_(recorder.get_scheduler(), [this] { on_timer(); }) {
  if (planned.is_live) {
    const Duration now = recorder.get_run_time();
    if (spec.find_last_power_loss(now)) publish_time_ = now + kSegmentLength;
    start_publication();
    if (spec.part_count > 1)
      part_writer_.emplace(*publication_, node.get_transport(), *node.get_config().identity,
                           spec.part_count);
  }
  timer_.start_at(recorder.to_time_point(planned.is_live ? get_part_time() : publish_time_));
}

void ContentPublisher::on_timer() { planned_.is_live ? publish_live_part() : publish_clip(); }

void ContentPublisher::start_publication() {
  PublishRequest request{.publisher = *node_.get_config().identity};
  request.description.name = parse_content_name(planned_.name);
  request.description.kind = planned_.is_live ? StreamKind::live : StreamKind::clip;
  request.description.title = planned_.title;
  request.description.media_parameters = planned_.footage.media_parameters;
  request.description.layer_kbps =
      spec_.is_cdn() ? std::vector{spec_.rendition_kbps[0]} : spec_.layer_kbps;
  request.on_record_published = [this](const StreamPtr& stream) { record_segments(stream); };
  auto publication = node_.get_producer()->start_publication(std::move(request));
  check_publication_step(publication, planned_.name);
  publication_ = std::move(*publication);
}

void ContentPublisher::publish_clip() {
  start_publication();
  for (Duration offset = 0s; offset < planned_.length; offset += kSegmentLength) {
    const Duration length = std::min(kSegmentLength, planned_.length - offset);
    append_segment(generate_payloads(length), length);
  }
  check_publication_step(publication_->finish_stream(planned_.length), planned_.name);
  record_segments(publication_->get_status().stream);
}

Duration ContentPublisher::get_part_time() const {
  return publish_time_ - kSegmentLength * (spec_.part_count - 1 - part_index_) / spec_.part_count;
}

void ContentPublisher::publish_live_part() {
  const Duration lateness = recorder_.get_run_time() - get_part_time();
  if (lateness > kMaxCaptureLateness) {
    publish_time_ += lateness + kSegmentLength / spec_.part_count;
  } else {
    if (part_writer_) append_part();
    if (++part_index_ == spec_.part_count) {
      append_segment(parts_.empty() ? generate_payloads(kSegmentLength)
                                    : part_writer_.value().take_segment_payloads().value(),
                     kSegmentLength);
      record_segments(publication_->get_status().stream);
      part_index_ = 0;
      publish_time_ += kSegmentLength;
    }
  }
  if (get_part_time() < spec_.duration) timer_.start_at(recorder_.to_time_point(get_part_time()));
}

void ContentPublisher::append_part() {
  if (part_index_ == 0) {
    parts_ = media::split_into_parts(generate_payloads(kSegmentLength), spec_.part_count)
                 .value_or(std::vector<std::vector<Bytes>>());
  }
  if (parts_.empty()) return;
  LayerDigests digests;
  std::ranges::transform(parts_[part_index_], std::back_inserter(digests), compute_payload_digest);
  const auto result = part_writer_.value().append_part(std::move(parts_[part_index_]));
  check_publication_step(result, planned_.name);
  if (const std::optional<SegmentKey> key = *result) {
    recorder_.record_event(PartPublished{
        {to_reference(*key), part_index_, spec_.part_count}, get_part_time(), std::move(digests)});
  }
}

std::vector<Bytes> ContentPublisher::generate_payloads(Duration length) const {
  const auto& footage = planned_.footage.segments;
  if (!footage.empty() && !spec_.is_cdn()) return footage[segment_count_ % footage.size()];
  const std::uint64_t version_seed = derive_seed(spec_.seed, planned_.name, publish_time_.count());
  SeededRandom random(derive_seed(version_seed, "segment", segment_count_));
  std::vector<Bytes> payloads;
  for (const std::uint32_t kbps : spec_.is_cdn() ? spec_.rendition_kbps : spec_.layer_kbps) {
    const double nominal_size = kbps * 125.0 * to_seconds(length);
    const long size = std::lround(nominal_size * (1 + draw_jitter(spec_.size_jitter, random)));
    payloads.push_back(generate_bytes(std::max(size, 1L), random.draw_bits()));
  }
  if (!spec_.is_cdn() && length == kSegmentLength) {
    payloads[0] = create_thinnable_payload(std::move(payloads[0]),
                                           1.0 * spec_.thinned_kbps / spec_.layer_kbps[0]);
  }
  // Only a payload that consists of frames can be divided into parts.
  for (std::size_t layer = 1; part_writer_ && layer < payloads.size(); ++layer)
    payloads[layer] = create_thinnable_payload(std::move(payloads[layer]), 0.5);
  return payloads;
}

void ContentPublisher::append_segment(std::vector<Bytes> payloads, Duration length) {
  SegmentPublished segment{{0, segment_count_++}, publish_time_, length};
  for (const Bytes& payload : payloads) {
    segment.digests.push_back(compute_payload_digest(payload));
    segment.sizes.push_back(payload.size());
    if (!spec_.is_cdn()) continue;
    Rendition rendition{static_cast<std::uint8_t>(segment.sizes.size()),
                        split_into_slices(payload, spec_.path_mtu - kTcpHeaderSize),
                        node_.get_environment().now()};
    unstored_renditions_.emplace_back(unrecorded_segments_.size(),
                                      std::make_shared<Rendition>(std::move(rendition)));
  }
  if (spec_.is_cdn()) {
    payloads.resize(1);
  } else if (const std::optional<Bytes> thinned_payload = media::thin_base_payload(payloads[0])) {
    segment.thinned_digest = compute_payload_digest(*thinned_payload);
  }
  unrecorded_segments_.push_back(std::move(segment));
  check_publication_step(publication_->append_segment(std::move(payloads)), planned_.name);
}

void ContentPublisher::record_segments(const StreamPtr& stream) {
  if (!stream) return;
  const auto id = static_cast<std::uint64_t>(stream->id);
  if (std::exchange(recorded_stream_, stream->id) != stream->id) {
    recorder_.record_event(StreamPublished{id, planned_.name, stream->version, planned_.is_live,
                                           publish_time_, spec_.is_cdn()});
    // A feed that continues under a new version restarts its numbering.
    segment_count_ = 0;
    for (SegmentPublished& segment : unrecorded_segments_) segment.segment = segment_count_++;
  }
  for (const auto& [index, rendition] : std::exchange(unstored_renditions_, {})) {
    const SegmentKey key{stream->id, unrecorded_segments_[index].segment};
    origin_->store_rendition({key, rendition->rendition}, rendition);
  }
  for (SegmentPublished& segment : std::exchange(unrecorded_segments_, {})) {
    segment.stream = id;
    recorder_.record_event(std::move(segment));
  }
}

}  // namespace ridgecast::testbed
