#pragma once

#include "link/channel_estimator.hpp"
#include "link/control_outbox.hpp"
#include "link/lossy_outbox.hpp"
#include "link/message_authenticator.hpp"
#include "link/pause_controller.hpp"

namespace ridgecast {

/// Identifies the last frame that a face has passed to its driver.
struct QueuePosition {
  AccessCategory category{};
  std::uint32_t frame_count = 0;
};

/// The sending side of one link device, and its only scheduler. It keeps the driver's queue a few
/// milliseconds long and fills it with control messages first, then by priority.
class Face {
 public:
  Face(FaceId id, LinkDevice& device, Environment& environment, NodeRole role);

  FaceId get_id() const { return id_; }
  LinkDevice& get_device() { return device_; }
  const LinkProperties& get_properties() const { return device_.get_properties(); }
  const LinkStatistics& get_statistics() { return device_.get_statistics(); }
  /// Returns false on a wire, and on a radio whose driver reports nothing.
  bool has_radio_statistics() { return get_statistics().busy_time > 0s; }
  /// Returns for about how long the radio goes on retrying a frame.
  Duration get_retry_time() { return has_radio_statistics() ? 40ms : 0ms; }
  const ChannelState& get_channel();
  /// Returns true on a radio that only poles use, with more than an ordinary number of contenders.
  bool is_contended_backbone() const {
    return get_properties().is_backbone_radio() && !get_properties().is_access &&
           estimator_.get_contenders().can_be_many();
  }
  /// Returns true if such a radio is so busy with base layers that a message about anything else
  /// would only delay them.
  bool is_congested();
  /// Sends the rest of the current batch in the video access category.
  void expedite_batch() { category_ = AccessCategory::video; }
  ChannelEstimator& get_estimator() { return estimator_; }
  PauseController& get_pause() { return pause_; }
  /// See StationMonitor::has_failed_since().
  bool has_failed_since(LinkAddress neighbor, TimePoint time);
  /// Leaves out the broadcasts that wait for the DTIM beacon.
  std::size_t get_queue_depth() const;
  /// Returns true if the driver holds control frames or base layers of a backbone face.
  bool has_best_effort_backlog() const {
    return device_.get_queue_depth(AccessCategory::best_effort) > 0;
  }
  std::size_t get_free_frame_count() const;
  /// Returns true if the driver holds broadcasts for the DTIM beacon, outside its queue.
  bool are_broadcasts_held() const { return device_.get_beacon_schedule().has_value(); }
  LossyOutbox& get_lossy_outbox() { return lossy_outbox_; }

  void set_authenticator(MessageAuthenticator& authenticator) { authenticator_ = &authenticator; }
  /// Adds the credential that `frame` needs, if any. transmit_frame() does so itself.
  void seal_frame(LinkAddress destination, Frame& frame);
  /// Returns the address by which the driver knows `neighbor`, which may be an alias.
  LinkAddress get_link_address(LinkAddress neighbor) const {
    return is_alias(neighbor) ? authenticator_->resolve_alias(neighbor) : neighbor;
  }

  void send_message(LinkAddress destination, MessageType type, ByteSpan body);
  void send_control_frame(LinkAddress destination, Frame frame);
  /// `listener` gets the size of each message and control frame, except uploads to a pole.
  void set_control_listener(std::function<void(std::size_t)> listener) {
    control_listener_ = std::move(listener);
  }
  /// Queues a plain NDN frame, first in, first out. Returns false if the queue is full.
  bool send_packet(LinkAddress destination, Frame frame);

  /// Sources of equal priority take turns.
  void add_source(TrafficSource& source) { sources_.push_back(&source); }
  void remove_source(TrafficSource& source) { std::erase(sources_, &source); }
  /// Makes the face poll its sources at `time`, or at once. It keeps only the earliest time, so a
  /// source that waits calls this function again from each select_batch().
  void schedule_poll(TimePoint time = {}) {
    poll_timer_.start_no_later_than(std::max(time, environment_.now()));
  }
  /// Hands `frame` to the driver. Call it only while the face is filling the driver's queue.
  void transmit_frame(LinkAddress destination, Frame frame);
  QueuePosition get_queue_position() const {
    return {last_category_, unicast_counts_[static_cast<std::size_t>(last_category_)]};
  }
  /// Returns true if the unicast at `position` is probably still in the driver.
  bool is_queued(QueuePosition position) const {
    return unicast_counts_[static_cast<std::size_t>(position.category)] - position.frame_count <
           device_.get_queue_depth(position.category);
  }

  FeedbackGate* get_gate() { return control_outbox_.get_gate(); }
  void on_retune() { control_outbox_.reset_gate(); }
  /// Reports that `sender` answered a message.
  void record_reply(LinkAddress sender);
  void record_reception(LinkAddress sender, const Frame& frame);
  /// Returns true if `neighbor`, to which this face has recently sent a message, has been heard
  /// since `time`.
  bool was_heard_since(LinkAddress neighbor, TimePoint time) const;
  /// While `is_muted` is true, no frame reaches the device.
  void set_muted(bool is_muted) { is_muted_ = is_muted; }

 private:
  struct PacketSource final : TrafficSource {
    explicit PacketSource(Face& owner);
    std::optional<Priority> select_batch() override;
    void send_batch(std::size_t max_frame_count) override;

    Face& face;
    FrameQueue queue;
  };

  void queue_control_frame(LinkAddress destination, Frame frame);
  void fill_driver_queue();
  void record_depths();
  /// Returns true if the driver needs more frames of `category` to stay busy.
  bool has_room(AccessCategory category, bool is_broadcast) const;
  AccessCategory choose_category(Priority priority) const;
  TrafficSource* select_source();

  /// The latest destinations of unicast messages, newest first, and when each was last heard.
  std::array<std::pair<LinkAddress, TimePoint>, 8> addressees_{};
  bool is_wire_;
  FaceId id_;
  LinkDevice& device_;
  Environment& environment_;
  MessageAuthenticator* authenticator_ = nullptr;
  std::function<void(std::size_t)> control_listener_;
  ChannelEstimator estimator_;
  PauseController pause_;
  ControlOutbox control_outbox_;
  LossyOutbox lossy_outbox_{*this, environment_};
  PacketSource packet_source_;
  std::vector<TrafficSource*> sources_;
  /// The category of the frames that are being transmitted.
  AccessCategory category_ = AccessCategory::best_effort;
  /// The latest frame's. It differs from `category_` for a silent receiver.
  AccessCategory last_category_ = category_;
  std::array<std::uint32_t, kAccessCategoryCount> unicast_counts_{};
  LinkAddress last_destination_ = kBroadcastAddress;
  std::uint64_t next_piece_sequence_;

  Timer poll_timer_;
  bool is_muted_ = false;
};

}  // namespace ridgecast
