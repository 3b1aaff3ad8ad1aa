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
/// This many pictures of a clip's segment are first encoded quickly, to calibrate rate control.
constexpr std::size_t kTrialPictureCount = 20;

}  // namespace

SegmentEncoder::SegmentEncoder(const Preset& preset, bool is_live)
    : preset_(preset),
      is_live_(is_live),
      audio_encoder_([this](Bytes packet) { audio_packets_.push(std::move(packet)); }),
      workers_(is_live ? kLiveWorkers : std::min(av_cpu_count(), kMaxClipWorkers)) {}

void SegmentEncoder::start_stream(const Ladder& ladder) {
  for (unsigned layer = 0; layer < kMaxLayerCount; ++layer) {
    controllers_.emplace_back(preset_.get_video_kbps(layer), ladder.get_layer_sizes()[layer]);
  }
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
  get_next_worker().pictures.push(
      {FramePtr(av_frame_clone(&picture)), scene_detector_.detect_change(picture)});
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

RateControllers SegmentEncoder::prepare_controllers(std::deque<Picture>& first_pictures,
                                                    const Ladder& ladder) {
  std::unique_lock lock(controllers_mutex_);
  RateControllers controllers = controllers_;
  lock.unlock();
  if (is_live_) return controllers;
  first_pictures.front().is_scene_change = false;
  Vp9Encoder encoder(ladder, preset_, kFastestSpeeds, 1);
  for (const auto& [frame, is_scene_change] : first_pictures) {
    encoder.encode_picture(*frame, is_scene_change, controllers);
  }
  for (RateController& controller : controllers) controller.discard_frames();
  return controllers;
}

void SegmentEncoder::run_worker(Worker& worker, const Ladder& ladder) {
  std::deque<Picture> pictures;
  const auto read_pictures = [&](std::size_t count) {
    for (std::optional<Picture> picture;
         pictures.size() < count && (picture = worker.pictures.pop());) {
      pictures.push_back(std::move(*picture));
    }
    return !pictures.empty();
  };
  while (read_pictures(is_live_ ? 1 : kTrialPictureCount)) {
    RateControllers controllers = prepare_controllers(pictures, ladder);
    Vp9Encoder encoder(ladder, preset_, is_live_ ? preset_.live_speeds : preset_.clip_speeds,
                       is_live_ ? kLiveThreadsPerWorker : 1);
    Layers layers;
    for (unsigned index = 0; index < kFramesPerSegment && read_pictures(1); ++index) {
      auto frames = encoder.encode_picture(*pictures.front().frame,
                                           pictures.front().is_scene_change, controllers);
      pictures.pop_front();
      for (std::size_t layer = 0; layer < layers.size(); ++layer) {
        layers[layer].video_frames.push_back(std::move(frames[layer]));
      }
      const std::lock_guard lock(controllers_mutex_);
      if (is_live_) controllers_ = controllers;
    }
    worker.segments.push(std::move(layers));
  }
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
