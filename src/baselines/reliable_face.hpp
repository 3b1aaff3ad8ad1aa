#pragma once

#include <deque>
#include <map>

#include "baselines/round_trip_estimator.hpp"
#include "link/face.hpp"
#include "routing/router.hpp"

namespace ridgecast::baselines {

struct AckOptions {
  unsigned max_retransmissions;
  /// How long an acknowledgement waits for a packet to travel with.
  Duration ack_delay;
  /// The least by which the retransmission timeout exceeds the round-trip time.
  Duration ack_timeout_margin;
};

struct ReliabilityOptions {
  AckOptions without_driver_retries;
  /// For a backbone radio. An access radio whose driver retries carries no acknowledgements.
  AckOptions with_driver_retries;
};

/// NDNLPv2 link reliability on one face. Each neighbour has a FIFO queue, and neighbours take turns
/// to send one aggregate, as in the Linux Wi-Fi stack.
class ReliableFace final : public TrafficSource {
 public:
  ReliableFace(Face& face, Environment& environment, LivenessObserver& liveness,
               const ReliabilityOptions& options);
  ~ReliableFace() override { face_.remove_source(*this); }

  /// Ignores a packet that is already queued for `destination`.
  void send_frame(LinkAddress destination, Frame frame);
  /// Handles the TxSequence and Ack fields of `frame`.
  void on_frame_received(LinkAddress sender, const Frame& frame);

  std::optional<Priority> select_batch() override;
  void send_batch(std::size_t max_frame_count) override;

 private:
  struct Packet {
    Frame frame;
    /// When it was queued or, once it is in flight, sent.
    TimePoint timestamp;
    unsigned retransmission_count = 0;
  };
  struct Peer {
    Peer(ReliableFace& face, LinkAddress peer_address);

    LinkAddress address;
    std::deque<Packet> queue;
    std::map<std::uint64_t, Packet> in_flight;
    std::vector<std::uint64_t> unsent_acks;
    TimePoint ack_due_at;
    TimePoint used_at;
    /// The first transmission since the peer was last heard.
    std::optional<TimePoint> unanswered_since;
    RoundTripEstimator round_trip;
    bool is_scheduled = false;
    Timer timer;
  };

  Peer& get_peer(LinkAddress address);
  bool has_driver_retries() const {
    return std::ranges::any_of(face_.get_statistics().stations,
                               &LinkStatistics::Station::attempt_count);
  }
  const AckOptions& get_ack_options() const;
  Duration get_timeout(const Peer& peer) const;
  bool has_frame_due(const Peer& peer) const;
  void schedule_peer(Peer& peer);
  void transmit_frame(Peer& peer);
  void on_peer_timer(Peer& peer);
  void retransmit_lost_packets(Peer& peer);

  Face& face_;
  Environment& environment_;
  LivenessObserver& liveness_;
  ReliabilityOptions options_;
  std::map<LinkAddress, Peer> peers_;
  boost::container::deque<Peer*> schedule_;
  std::uint64_t next_sequence_ = 0;
};

}  // namespace ridgecast::baselines
