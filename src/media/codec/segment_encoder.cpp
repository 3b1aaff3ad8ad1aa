#include "media/codec/segment_encoder.hpp"

#include <utility>

#include "media/codec/vp9_encoder.hpp"
#include "media/format/segment_parts.hpp"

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
/// A clip's worker takes a whole segment from its queue at once, so the queue only hides latency.
constexpr std::size_t kClipQueueCapacity = 20;

}  // namespace

SegmentEncoder::SegmentEncoder(const Preset& preset, bool is_live, unsigned part_count)
    : preset_(preset),
      is_live_(is_live),
      part_count_(part_count),
      audio_encoder_([this](Bytes packet) { audio_packets_.push(std::move(packet)); }) {
  const int worker_count = is_live ? kLiveWorkers : std::min(av_cpu_count(), kMaxClipWorkers);
  for (int index = 0; index < worker_count; ++index) {
    workers_.emplace_back(is_live ? kFramesPerSegment : kClipQueueCapacity);
  }
}

void SegmentEncoder::start_stream(const Ladder& ladder) {
  controller_.emplace(ladder, preset_);
  for (Worker& worker : workers_) {
    worker.thread = start_producer(worker.parts, [this, &worker] { run_worker(worker); });
  }
}

SegmentEncoder::Worker& SegmentEncoder::get_next_worker() {
  return workers_[written_frame_count_ / kFramesPerSegment % workers_.size()];
}

bool SegmentEncoder::is_behind() {
  std::size_t queued_count = 0;
  for (Worker& worker : workers_) queued_count += worker.pictures.get_size();
  return queued_count > kFramesPerSegment / 2;
}

void SegmentEncoder::write_picture(const AVFrame& picture) {
  captions_.add_picture(picture);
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

SegmentEncoder::Picture* SegmentEncoder::SegmentInput::read_picture(std::size_t index) {
  while (pictures.size() <= index) {
    std::optional<Picture> picture = worker.pictures.pop();
    if (!picture) return nullptr;
    pictures.push_back(std::move(*picture));
  }
  return &pictures[index];
}

void SegmentEncoder::run_worker(Worker& worker) {
  for (SegmentInput input{worker}; input.read_picture(0) != nullptr; input.pictures.clear()) {
    if (!is_live_) input.read_picture(kFramesPerSegment - 1);
    std::unique_lock lock(controller_mutex_);
    LadderController controller = controller_.value();
    lock.unlock();
    controller.choose_base_size();
    std::optional<Layers> layers;
    while (!(layers = encode_segment(input, controller))) controller.set_base_reduced(true);
    worker.parts.push({std::move(*layers), get_monotonic_time(), /*is_last=*/true});
  }
}

std::optional<SegmentEncoder::Layers> SegmentEncoder::encode_segment(SegmentInput& input,
                                                                     LadderController controller) {
  if (is_live_) return encode_pictures(input, controller);
  calibrate_controller(input, controller);
  LadderController attempt = controller;
  std::optional<Layers> layers = encode_pictures(input, attempt);
  if (!layers || !attempt.exceeds_base_rate()) return layers;
  // A clip's segments are independent, so the next one cannot repay this one's excess.
  controller.reserve_excess(attempt);
  return encode_pictures(input, controller);
}

void SegmentEncoder::calibrate_controller(SegmentInput& input, LadderController& controller) const {
  input.pictures.front().is_scene_change = false;
  Vp9Encoder encoder(controller.get_layer_sizes(), preset_, kFastestSpeeds, 1);
  for (std::size_t index = 0; index < std::min(kTrialPictureCount, input.pictures.size());
       ++index) {
    const auto& [frame, is_scene_change] = input.pictures[index];
    encoder.encode_picture(*frame, is_scene_change, controller.get_rate_controllers());
  }
  for (RateController& layer : controller.get_rate_controllers()) layer.discard_frames();
}

std::optional<SegmentEncoder::Layers> SegmentEncoder::encode_pictures(
    SegmentInput& input, LadderController& controller) {
  const LayerSpeeds& live_speeds = is_behind() ? kFastestSpeeds : preset_.live_speeds;
  Vp9Encoder encoder(controller.get_layer_sizes(), preset_,
                     is_live_ ? live_speeds : preset_.clip_speeds,
                     is_live_ ? kLiveThreadsPerWorker : 1);
  const unsigned part_frame_count = kFramesPerSegment / part_count_;
  Layers layers;
  for (unsigned index = 0; index < kFramesPerSegment; ++index) {
    const Picture* picture = input.read_picture(index);
    if (picture == nullptr) break;
    auto frames = encoder.encode_picture(*picture->frame, picture->is_scene_change,
                                         controller.get_rate_controllers());
    if (index < part_frame_count && controller.should_restart_segment()) return std::nullopt;
    for (std::size_t layer = 0; layer < layers.size(); ++layer) {
      layers[layer].video_frames.push_back(std::move(frames[layer]));
    }
    if ((index + 1) % part_frame_count == 0 && index + 1 < kFramesPerSegment)
      input.worker.parts.push({std::exchange(layers, {}), get_monotonic_time()});
    const std::lock_guard lock(controller_mutex_);
    if (is_live_) controller_ = controller;
  }
  return layers;
}

std::optional<EncodedSegment> SegmentEncoder::read_segment(
    const std::function<void(std::vector<Bytes>)>& on_part) {
  const auto encode_payloads = [](const Layers& layers) {
    std::vector<Bytes> payloads;
    std::ranges::transform(layers, std::back_inserter(payloads), encode_layer_payload);
    return payloads;
  };
  Worker& worker = workers_[read_segment_count_++ % workers_.size()];
  Layers layers;
  unsigned frame_count = 0;
  while (std::optional<Part> part = worker.parts.pop()) {
    SegmentSamples& base = part->layers.front();
    frame_count += base.video_frames.size();
    while ((layers.front().audio_packets.size() + base.audio_packets.size()) * kFramesPerSegment <
           std::size_t{frame_count} * kAudioPacketsPerSegment) {
      auto packet = audio_packets_.pop();
      if (!packet) return std::nullopt;
      base.audio_packets.push_back(captions_.process_packet(std::move(*packet)));
    }
    if (part_count_ > 1 && !base.video_frames.empty()) on_part(encode_payloads(part->layers));
    for (std::size_t layer = 0; layer < layers.size(); ++layer)
      append_samples(layers[layer], std::move(part->layers[layer]));
    if (part->is_last)
      return EncodedSegment{
          encode_payloads(layers), frame_count, {.encoded_time = part->encoded_time}};
  }
  return std::nullopt;
}

}  // namespace ridgecast::media
