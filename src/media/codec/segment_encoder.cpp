#include "media/codec/segment_encoder.hpp"

#include <utility>

#include "media/codec/vp9_encoder.hpp"

extern "C" {
#include <libavutil/cpu.h>
}

namespace ridgecast::media {
namespace {

/// Each worker can hold a segment of uncompressed pictures: 83 MB at 720p.
constexpr int kMaxClipWorkers = 16;
/// Two threads keep up with a live source; on a busy host, the next worker starts on time anyway.
constexpr int kLiveWorkers = 3;
constexpr int kLiveThreadsPerWorker = 2;

}  // namespace

SegmentEncoder::SegmentEncoder(const Preset& preset, bool is_live)
    : preset_(preset),
      is_live_(is_live),
      audio_encoder_([this](Bytes packet) { audio_packets_.push(std::move(packet)); }),
      workers_(is_live ? kLiveWorkers : std::min(av_cpu_count(), kMaxClipWorkers)) {}

void SegmentEncoder::start_stream(const Ladder& ladder) {
  for (Worker& worker : workers_) {
    worker.thread =
        start_producer(worker.segments, [this, &worker, ladder] { run_worker(worker, ladder); });
  }
}

SegmentEncoder::Worker& SegmentEncoder::get_next_worker() {
  return workers_[written_frame_count_ / kFramesPerSegment % workers_.size()];
}

bool SegmentEncoder::is_overloaded() {
  return is_live_ && written_frame_count_ % kFramesPerSegment == 0 &&
         !get_next_worker().pictures.is_empty();
}

void SegmentEncoder::write_picture(const AVFrame& picture) {
  get_next_worker().pictures.push(FramePtr(av_frame_clone(&picture)));
  ++written_frame_count_;
}

void SegmentEncoder::write_samples(std::span<const StereoSample> samples) {
  audio_encoder_.encode_samples(samples);
}

void SegmentEncoder::finish_stream() {
  audio_encoder_.flush_samples();
  cancel_stream();
}

void SegmentEncoder::cancel_stream() {
  audio_packets_.close();
  for (Worker& worker : workers_) worker.pictures.close();
}

void SegmentEncoder::run_worker(Worker& worker, const Ladder& ladder) const {
  const unsigned thread_count = is_live_ ? kLiveThreadsPerWorker : 1;
  std::optional<Vp9Encoder> encoder;
  Layers layers;
  while (const auto picture = worker.pictures.pop()) {
    if (!encoder) encoder.emplace(ladder, preset_, thread_count);
    std::vector<Bytes> frames = encoder->encode_picture(**picture);
    for (std::size_t layer = 0; layer < layers.size(); ++layer) {
      layers[layer].video_frames.push_back(std::move(frames[layer]));
    }
    if (layers.front().video_frames.size() < kFramesPerSegment) continue;
    worker.segments.push(std::exchange(layers, {}));
    // Rate control state would make a clip's bytes depend on the worker count.
    if (!is_live_) encoder.reset();
  }
  if (!layers.front().video_frames.empty()) worker.segments.push(std::move(layers));
}

std::optional<EncodedSegment> SegmentEncoder::read_segment() {
  auto layers = workers_[read_segment_count_++ % workers_.size()].segments.pop();
  if (!layers) return std::nullopt;
  SegmentSamples& base = layers->front();
  EncodedSegment segment{.frame_count = static_cast<unsigned>(base.video_frames.size())};
  while (base.audio_packets.size() * kFramesPerSegment <
         segment.frame_count * kAudioPacketsPerSegment) {
    auto packet = audio_packets_.pop();
    if (!packet) return std::nullopt;
    base.audio_packets.push_back(std::move(*packet));
  }
  for (const SegmentSamples& layer : *layers) {
    segment.payloads.push_back(encode_layer_payload(layer));
  }
  return segment;
}

}  // namespace ridgecast::media
