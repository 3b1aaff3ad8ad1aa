#pragma once

#include "link/channel_monitor.hpp"
#include "link/control_outbox.hpp"
#include "link/dtim_batch.hpp"
#include "link/lossy_outbox.hpp"
#include "link/message_authenticator.hpp"
#include "link/transmit_window.hpp"

namespace ridgecast {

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
  const ChannelMonitor& get_monitor();
  /// Returns the channel time of one attempt to send a full frame, in a full aggregate if unicast.
  double get_frame_seconds(bool is_broadcast) const;
  std::size_t get_free_frame_count() const;
  /// Returns true if the driver holds broadcasts for the DTIM beacon, outside its queue.
  bool are_broadcasts_held() const { return device_.get_beacon_schedule().has_value(); }
  LossyOutbox& get_lossy_outbox() { return lossy_outbox_; }
  /// Returns true if other poles may send long bursts that this node cannot sense.
  bool has_hidden_senders() const {
    return are_broadcasts_held() || get_properties().is_backbone_radio();
  }
  DtimBatch& get_dtim_batch() { return dtim_batch_; }

  void set_authenticator(MessageAuthenticator& authenticator) { authenticator_ = &authenticator; }
  /// Adds the credential that `frame` needs, if any. transmit_frame() does so itself.
  void seal_frame(LinkAddress destination, Frame& frame);
  /// Returns the address by which the driver knows `neighbor`, which may be an alias.
  LinkAddress get_link_address(LinkAddress neighbor) const {
    return is_alias(neighbor) ? authenticator_->resolve_alias(neighbor) : neighbor;
  }

  void send_message(LinkAddress destination, MessageType type, ByteSpan body);
  void send_control_frame(LinkAddress destination, Frame frame);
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
  /// Returns true if a source may send `frame_count` frames to `destination` now. Otherwise it has
  /// sent a probe, and the source waits for the window. See TransmitWindow.
  bool try_start_burst(LinkAddress destination, std::size_t frame_count);
  const TransmitWindow& get_window() const { return window_; }

  FeedbackGate* get_gate() { return control_outbox_.get_gate(); }
  void on_retune() { control_outbox_.reset_gate(); }
  /// Reports that `sender` answered a message.
  void record_reply(LinkAddress sender);
  void record_reception(LinkAddress sender) {
    if (sender == last_addressee_) last_addressee_heard_at_ = environment_.now();
  }
  /// Returns true if `neighbor` got this face's last unicast message and has been heard since
  /// `time`.
  bool was_heard_since(LinkAddress neighbor, TimePoint time) const {
    return neighbor == last_addressee_ && last_addressee_heard_at_ > time;
  }

 private:
  struct PacketSource final : TrafficSource {
    explicit PacketSource(Face& owner);
    std::optional<Priority> select_batch() override;
    void send_batch(std::size_t max_frame_count) override;

    Face& face;
    FrameQueue queue;
  };

  /// Leaves out the broadcasts that wait for the DTIM beacon.
  std::size_t get_queue_depth() const;
  void fill_driver_queue();
  /// Returns true while unicasts wait for a DTIM beacon.
  bool pause_for_beacon();
  TrafficSource* select_source();

  LinkAddress last_addressee_ = kBroadcastAddress;
  TimePoint last_addressee_heard_at_;
  FaceId id_;
  LinkDevice& device_;
  Environment& environment_;
  MessageAuthenticator* authenticator_ = nullptr;
  ChannelMonitor monitor_;
  ControlOutbox control_outbox_;
  LossyOutbox lossy_outbox_{*this, environment_};
  PacketSource packet_source_;
  std::vector<TrafficSource*> sources_;
  TransmitWindow window_;
  DtimBatch dtim_batch_;
  std::uint64_t next_piece_sequence_;

  Timer poll_timer_;
};

}  // namespace ridgecast
