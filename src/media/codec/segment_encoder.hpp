#pragma once

#include "media/codec/audio_encoder.hpp"
#include "media/codec/blocking_queue.hpp"
#include "media/codec/caption_embedder.hpp"
#include "media/codec/ladder_controller.hpp"
#include "media/codec/scene_detector.hpp"
#include "media/codec/transcode_options.hpp"
#include "media/format/layer_payload.hpp"

namespace ridgecast::media {

/// Encodes constant-rate pictures and audio into segments. One thread writes and another reads.
/// Each segment begins with a key picture, so successive segments are encoded in parallel.
class SegmentEncoder {
 public:
  SegmentEncoder(const Preset& preset, bool is_live, unsigned part_count = 1);
  ~SegmentEncoder() { cancel_stream(); }

  /// Precedes the first picture.
  void start_stream(const Ladder& ladder);
  void write_picture(const AVFrame& picture);
  void write_samples(std::span<const StereoSample> samples);
  /// The samples written so far must last at least as long as the pictures.
  void finish_stream();
  /// Makes a blocked or later write_picture() throw. Any thread may call it.
  void cancel_stream();
  bool has_captions() const { return captions_.has_captions(); }

  /// Waits for the next segment. Returns nullopt after the last. With several parts, it passes each
  /// to `on_part` as soon as it is encoded.
  std::optional<EncodedSegment> read_segment(
      const std::function<void(std::vector<Bytes>)>& on_part = {});

 private:
  using Layers = std::array<SegmentSamples, kMaxLayerCount>;
  struct Picture {
    FramePtr frame;
    bool is_scene_change = false;
  };
  struct Part {
    Layers layers;
    Duration encoded_time{};
    /// The last part of a short segment can be empty.
    bool is_last = false;
  };
  /// Worker w encodes the segments whose number is w modulo the worker count.
  struct Worker {
    explicit Worker(std::size_t queue_capacity) : pictures(queue_capacity) {}

    BlockingQueue<Picture> pictures;
    BlockingQueue<Part> parts;
    std::jthread thread;
  };
  /// The pictures of one segment, read on demand and kept in case the segment is restarted.
  struct SegmentInput {
    /// Returns null if the stream ends before `index`.
    Picture* read_picture(std::size_t index);

    Worker& worker;
    std::deque<Picture> pictures;
  };
  Worker& get_next_worker();
  /// Returns true if over a second of pictures waits for the workers.
  bool is_behind();
  void run_worker(Worker& worker);
  void calibrate_controller(SegmentInput& input, LadderController& controller) const;
  // These return the last part, and queue the others. They return nullopt as soon as a base layer
  // of the full size is too large for its rate, unless a part has been queued.
  std::optional<Layers> encode_pictures(SegmentInput& input, LadderController& controller);
  std::optional<Layers> encode_segment(SegmentInput& input, LadderController controller);

  Preset preset_;
  bool is_live_;
  unsigned part_count_;
  BlockingQueue<Bytes> audio_packets_;
  AudioEncoder audio_encoder_;
  CaptionEmbedder captions_;
  std::uint64_t written_frame_count_ = 0;
  std::uint64_t read_segment_count_ = 0;
  std::mutex controller_mutex_;
  /// The state with which a segment starts: a feed's newest, or a clip's initial state, because a
  /// clip's bytes must not depend on the worker count.
  std::optional<LadderController> controller_;
  SceneDetector scene_detector_;
  std::deque<Worker> workers_;
};

}  // namespace ridgecast::media
