#pragma once

#include "routing/neighbor_selector.hpp"

namespace ridgecast::routing {

/// Exchanges authenticated, replay-protected records with adjacencies. A broadcast carries one tag
/// for each adjacency on its face, so no key is shared by more than two nodes.
class SecureLink {
 public:
  static constexpr std::size_t kMaxUnacknowledgedCount = 256;
  using Handler = std::function<void(Adjacency& sender, ByteReader& value)>;

  SecureLink(Environment& environment, MessageLink& link, NeighborTable& neighbors,
             NeighborSelector& selector, ControlBudget& budget, bool is_pole);

  void set_handler(RecordType type, Handler handler);

  /// Returns when `face` last received a routing message, authenticated or not.
  TimePoint get_reception_time(FaceId face) const { return reception_times_[face]; }

  /// Each function that sends returns false if the budget refused the message.
  bool send_records(Neighbor neighbor, ByteSpan records, ControlClass control_class);
  /// Retransmits a few times until acknowledged, because a fade can outlast the radio's retries.
  void send_with_retries(Neighbor neighbor, ByteSpan records, ControlClass control_class);
  bool broadcast_on_face(FaceId face, ByteSpan records, ControlClass control_class);
  /// Broadcasts on each face that has an adjacency.
  bool broadcast_records(ByteSpan records, ControlClass control_class);
  /// Returns the approximate size of a broadcast with `records_size` bytes of records on `face`.
  std::size_t estimate_broadcast_size(FaceId face, std::size_t records_size) const;

 private:
  struct Unacknowledged {
    Bytes message;
    ControlClass control_class{};
    /// The delay after transmission n is n times this value.
    Duration timeout{};
    TimePoint retransmit_at;
    unsigned transmission_count = 1;
  };

  Bytes encode_message(std::uint8_t flags, std::uint64_t counter, ByteSpan records) const;
  Bytes seal_unicast(Session& session, std::uint8_t flags, ByteSpan records) const;
  bool transmit_message(Neighbor destination, ByteSpan message, ControlClass control_class);
  void on_message(Neighbor sender, ByteSpan message);
  void send_acknowledgement(Neighbor neighbor, std::uint64_t counter);
  void dispatch_records(Adjacency& sender, ByteSpan records);
  void retransmit_messages();

  Environment& environment_;
  MessageLink& link_;
  NeighborTable& neighbors_;
  NeighborSelector& selector_;
  ControlBudget& budget_;
  bool is_pole_;
  std::map<std::uint64_t, Handler> handlers_;
  std::vector<TimePoint> reception_times_ = std::vector(link_.get_face_count(), TimePoint::min());
  std::map<FaceId, std::uint64_t> broadcast_counters_;
  std::map<std::pair<Neighbor, std::uint64_t>, Unacknowledged> unacknowledged_;
  Timer retransmission_timer_;
};

}  // namespace ridgecast::routing
