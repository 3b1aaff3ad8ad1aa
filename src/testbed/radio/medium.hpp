#pragma once

#include <utility>

#include "testbed/radio/model_random.hpp"
#include "testbed/radio/port.hpp"

namespace ridgecast::testbed {

/// The first transmission of a frame with `is_traced`, before any alteration.
struct TracedFrame {
  Duration time{};
  NodeIndex sender = 0;
  NodeIndex destination = kAllNodes;
  bool is_uplink = false;
  Frame frame;
};

/// A radio channel or a wire. Media share no state, so different ones may run concurrently.
class Medium {
 public:
  explicit Medium(std::uint64_t seed) : random_(seed) {}
  virtual ~Medium() = default;

  /// Moves `submissions` into the ports' queues, each at its time or else at the nearest time that
  /// this call covers, and runs the events before `end`. The order of different nodes' submissions
  /// has no effect.
  void run_until(Duration end, std::span<Submission> submissions, NotificationSink& sink);
  /// Sets where notifications go until the next run_until().
  void set_sink(NotificationSink& sink) { sink_ = &sink; }
  /// Returns RadioTime::max() if the medium is idle.
  virtual RadioTime get_next_event_time() const = 0;

  /// An inactive port keeps its queue, but neither transmits, receives nor acknowledges.
  virtual void set_port_active(Port& port, bool is_active) = 0;
  /// Discards the queue and the counters of an inactive port.
  virtual void reset_port(Port& port) = 0;

  std::vector<TracedFrame> take_traced_frames() { return std::exchange(traced_frames_, {}); }

 protected:
  virtual void enqueue_frames(Submission& submission) = 0;
  virtual void run_next_event() = 0;

  RadioTime now() const { return now_; }
  ModelRandom& get_random() { return random_; }
  NotificationSink& get_sink() { return *sink_; }
  Duration get_notification_time(Duration delay) const {
    return std::chrono::ceil<Duration>(now_) + delay;
  }
  /// Counts a transmission attempt. The first one traces the frame and applies `corrupt` faults.
  void begin_attempt(const Port& sender, ModelFrame& frame);
  void notify_received(const Port& receiver, Duration delay, NodeIndex sender,
                       std::shared_ptr<const FrameBatch> frames);
  void notify_broadcast(std::span<const Recipient> recipients, Duration delay, NodeIndex sender,
                        std::shared_ptr<const FrameBatch> frames);
  void notify_drained(const Port& sender, Duration delay, const DrainedFrames& drained);
  void notify_station_event(const Port& pole, Duration delay, Notification::Type type,
                            NodeIndex station);

 private:
  void run_events_before(RadioTime end);
  void alter_frame(ModelFrame& frame);

  RadioTime now_{};
  ModelRandom random_;
  NotificationSink* sink_ = nullptr;
  std::vector<TracedFrame> traced_frames_;
};

}  // namespace ridgecast::testbed
