#include "testbed/radio/medium.hpp"

namespace ridgecast::testbed {
namespace {

constexpr std::size_t kMaxAlteredBytes = 4;

}  // namespace

void Medium::run_until(Duration end, std::span<Submission> submissions, NotificationSink& sink) {
  sink_ = &sink;
  std::ranges::stable_sort(submissions, {}, [](const Submission& submission) {
    return std::pair(submission.time, submission.node);
  });
  for (Submission& submission : submissions) {
    run_events_before(std::min(submission.time, end));
    enqueue_frames(submission);
  }
  run_events_before(end);
}

void Medium::run_events_before(RadioTime end) {
  for (RadioTime time; (time = get_next_event_time()) < end;) {
    now_ = time;
    run_next_event();
  }
  now_ = std::max(now_, end);
}

void Medium::begin_attempt(const Port& sender, ModelFrame& frame) {
  ++frame.attempt_count;
  frame.is_retry = frame.was_transmitted;
  frame.was_transmitted = true;
  if (frame.is_retry) return;
  if (frame.is_traced) {
    traced_frames_.push_back({get_notification_time(0s), sender.node, frame.destination,
                              sender.device.properties.is_point_to_point, *frame.contents});
  }
  const float corrupt_rate = sender.faults.corrupt_rate;
  if (corrupt_rate > 0 && random_.draw_fraction() < corrupt_rate) alter_frame(frame);
}

void Medium::alter_frame(ModelFrame& frame) {
  Bytes wire;
  encode_frame(*frame.contents, wire);
  const std::size_t first = random_.draw_bits() % wire.size();
  const std::size_t end = std::min(first + 1 + random_.draw_bits() % kMaxAlteredBytes, wire.size());
  for (std::size_t index = first; index < end; ++index) {
    wire[index] ^= 1 + random_.draw_bits() % 255;
  }
  *frame.contents = {{}, Buffer(wire)};
  frame.is_altered = true;
}

void Medium::notify_received(const Port& receiver, Duration delay, NodeIndex sender,
                             std::shared_ptr<const FrameBatch> frames) {
  sink_->add_notification({.time = get_notification_time(delay),
                           .node = receiver.node,
                           .face = receiver.face,
                           .sender = sender,
                           .frames = std::move(frames)});
}

void Medium::notify_broadcast(std::span<const Recipient> recipients, Duration delay,
                              NodeIndex sender, std::shared_ptr<const FrameBatch> frames) {
  sink_->add_broadcast(
      {.time = get_notification_time(delay), .sender = sender, .frames = std::move(frames)},
      recipients);
}

void Medium::notify_station_event(const Port& pole, Duration delay, Notification::Type type,
                                  NodeIndex station) {
  sink_->add_notification({get_notification_time(delay), pole.node, pole.face, type, station});
}

void Medium::notify_drained(const Port& sender, Duration delay, const DrainedFrames& drained) {
  if (drained.count == 0) return;
  sink_->add_notification({.time = get_notification_time(delay),
                           .node = sender.node,
                           .face = sender.face,
                           .type = Notification::Type::queue_drained,
                           .drained = drained});
}

}  // namespace ridgecast::testbed
