#include "interest/segment_reader.hpp"

#include "content/manifest.hpp"

namespace ridgecast::interest {
namespace {

/// Held segments share their buffers with the content store until it evicts them.
constexpr std::size_t kMaxHeldBytes = 16 << 20;
constexpr Duration kHoldTime = 4s;

std::size_t get_memory_size(const Segment& segment) {
  std::size_t size = 2 * segment.manifest->packet.size();
  for (const LayerPackets& layer : segment.layers) {
    for (const Buffer& packet : layer) size += packet.size();
  }
  return size;
}

}  // namespace

Result<Buffer> extract_packet(const Segment& segment, const PacketName& name) {
  const Manifest& manifest = *segment.manifest;
  if (name.kind == PacketKind::manifest) return manifest.packet;
  const auto position = locate_packet(manifest, name);
  if (!position) return make_error(ErrorCode::no_route, "no such packet");
  if (name.layer >= segment.layers.size())
    return make_error(ErrorCode::congestion, "layer missing");
  std::size_t index = position->packet;
  for (unsigned block = manifest.layers[name.layer].first_block; block < position->block; ++block) {
    index += manifest.blocks[block].packet_count;
  }
  return get_packet_and_prefetch(segment.layers[name.layer], index);
}

/// One request to the transport, repeated after each timeout.
class SegmentReader::Fetch final : public Operation {
 public:
  Fetch(SegmentReader& reader, FetchRequest request, Callback<Segment> on_done)
      : reader_(reader),
        request_(std::move(request)),
        on_done_(std::move(on_done)),
        refusal_timer_(reader.context_.environment.scheduler,
                       [this] { finish_attempt(make_expiry_error()); }) {
    start_attempt();
  }

 private:
  static Result<Segment> make_expiry_error() {
    return make_error(ErrorCode::withdrawn, "the segment has expired");
  }

  bool is_expired() const {
    return reader_.context_.directory.is_segment_expired({request_.stream->id, request_.segment});
  }

  void start_attempt() {
    if (is_expired()) return refusal_timer_.start_after(0s);
    attempt_ = reader_.context_.transport.fetch_segment(
        request_, [this](Result<Segment> result) { finish_attempt(std::move(result)); });
  }

  void finish_attempt(Result<Segment> result) {
    if (is_expired()) result = make_expiry_error();
    if (!result && result.error().code == ErrorCode::not_found)
      result.error().code = ErrorCode::no_route;
    if (!result && result.error().code == ErrorCode::timeout) return start_attempt();
    // Both calls can destroy this object.
    const Callback<Segment> on_done = std::move(on_done_);
    if (result) reader_.hold_segment(*result);
    on_done(std::move(result));
  }

  SegmentReader& reader_;
  FetchRequest request_;
  Callback<Segment> on_done_;
  OperationHandle attempt_;
  Timer refusal_timer_;
};

SegmentReader::SegmentReader(const InterestContext& context)
    : context_(context),
      release_timer_(context.environment.scheduler, [this] { release_segments(); }) {}

Buffer SegmentReader::find_packet(const PacketName& name) {
  const auto stream = context_.directory.find_stream(name.key.stream);
  if (!stream || !(*stream)->can_serve_segment(name.key.segment) ||
      context_.directory.is_segment_expired(name.key) ||
      context_.directory.needs_revalidation(name.key.stream)) {
    return {};
  }
  const auto found = held_segments_.find(name.key);
  // Holding a cached segment would copy a reference to each of its packets.
  if (found == held_segments_.end()) return context_.transport.read_cached_packet(name);
  HeldSegment& held = found->second;
  held.top_read_layer = std::max(held.top_read_layer, name.layer);
  if (name.kind == PacketKind::chunk && !held.readahead)
    held.readahead = start_readahead(*stream, name.key.segment);
  return extract_packet(held.segment, name).value_or(Buffer());
}

OperationHandle SegmentReader::start_readahead(const StreamPtr& stream, SegmentNumber current) {
  const auto previous = held_segments_.find({stream->id, current - 1});
  if (previous == held_segments_.end() || !stream->can_have_segment(current + 1)) return nullptr;
  return fetch_segment(stream, current + 1, previous->second.top_read_layer + 1,
                       [](const Result<Segment>&) {});
}

OperationHandle SegmentReader::fetch_segment(const StreamPtr& stream, SegmentNumber number,
                                             unsigned layer_count, Callback<Segment> on_done) {
  FetchRequest request{.stream = stream,
                       .segment = number,
                       .layer_count = layer_count,
                       .purpose = Purpose::transfer};
  return std::make_unique<Fetch>(*this, std::move(request), std::move(on_done));
}

void SegmentReader::hold_segment(const Segment& segment) {
  HeldSegment& held = held_segments_[segment.manifest->key];
  if (held.segment.layers.size() > segment.layers.size()) return;
  if (!held.segment.manifest)
    release_queue_.emplace_back(context_.environment.now() + kHoldTime, segment.manifest->key);
  held_bytes_ -= held.byte_count;
  held.segment = segment;
  held.byte_count = get_memory_size(segment);
  held_bytes_ += held.byte_count;
  release_segments();
}

void SegmentReader::release_segments() {
  for (; !release_queue_.empty(); release_queue_.pop_front()) {
    const auto& [release_time, key] = release_queue_.front();
    if (held_bytes_ <= kMaxHeldBytes && release_time > context_.environment.now())
      return release_timer_.start_at(release_time);
    held_bytes_ -= held_segments_.extract(key).mapped().byte_count;
  }
}

}  // namespace ridgecast::interest
