#include "baselines/reliable_face.hpp"

#include "ndn/lp.hpp"

namespace ridgecast::baselines {
namespace {

constexpr std::size_t kSequenceFieldSize = get_element_size(ndn::lp::kAck, sizeof(std::uint64_t));
constexpr std::size_t kQueuePackets = 512;
/// A packet that has waited this long is dropped: its Interest has expired.
constexpr Duration kMaxQueueDelay = 2s;
/// A neighbour that acknowledges nothing for this long is reported to the router.
constexpr Duration kSilenceTimeout = 1s;
constexpr Duration kPeerLifetime = 5s;
/// The high bits of a sequence number are its send time, so that an acknowledgement which arrives
/// after the timeout still raises the round-trip estimate.
constexpr unsigned kSequenceTimeShift = 8;

void add_sequence_field(Frame& frame, std::uint64_t type, std::uint64_t sequence) {
  ByteWriter writer(frame.fields);
  writer.write_var_number(type);
  writer.write_var_number(sizeof(sequence));
  writer.write_integer(sequence);
}

}  // namespace

ReliableFace::Peer::Peer(ReliableFace& face, LinkAddress peer_address)
    : address(peer_address),
      timer(face.environment_.scheduler, [this, &face] { face.on_peer_timer(*this); }) {}

ReliableFace::ReliableFace(Face& face, Environment& environment, LivenessObserver& liveness,
                           const ReliabilityOptions& options)
    : face_(face), environment_(environment), liveness_(liveness), options_(options) {
  face.add_source(*this);
}

void ReliableFace::send_frame(LinkAddress destination, Frame frame) {
  Peer& peer = get_peer(destination);
  if (peer.queue.size() >= kQueuePackets)
    return environment_.counters.increment("drop.packet_queue_full");
  const auto is_same = [&](const Packet& queued) {
    return queued.frame.fragment.data() == frame.fragment.data();
  };
  if (std::ranges::any_of(peer.queue, is_same)) return;
  peer.queue.push_back({std::move(frame), environment_.now()});
  schedule_peer(peer);
}

void ReliableFace::on_frame_received(LinkAddress sender, const Frame& frame) {
  const TimePoint now = environment_.now();
  Peer& peer = get_peer(sender);
  if (std::exchange(peer.unanswered_since, std::nullopt))
    liveness_.report_reply({face_.get_id(), sender});
  for (ByteReader reader({frame.fields.data(), frame.fields.size()}); reader.has_more();) {
    const auto [type, value] = reader.read_element();
    const auto sequence = ByteReader(value).read_integer<std::uint64_t>();
    if (type == ndn::lp::kTxSequence) {
      if (peer.unsent_acks.empty()) peer.ack_due_at = now + get_ack_options().ack_delay;
      peer.unsent_acks.push_back(sequence);
      peer.timer.start_no_later_than(peer.ack_due_at);
    } else if (type == ndn::lp::kAck) {
      peer.in_flight.erase(sequence);
      const Duration sample = now - TimePoint(Duration(sequence >> kSequenceTimeShift));
      if (sample >= 0s && sample < kPeerLifetime) peer.round_trip.add_sample(sample);
    }
  }
}

std::optional<Priority> ReliableFace::select_batch() {
  for (; !schedule_.empty(); schedule_.pop_front()) {
    Peer& peer = *schedule_.front();
    while (!peer.queue.empty() &&
           peer.queue.front().timestamp + kMaxQueueDelay < environment_.now()) {
      environment_.counters.increment("drop.queue_delay");
      peer.queue.pop_front();
    }
    if (has_frame_due(peer)) return Priority::base_layer;
    peer.is_scheduled = false;
  }
  return std::nullopt;
}

void ReliableFace::send_batch(std::size_t max_frame_count) {
  Peer& peer = *schedule_.front();
  for (; max_frame_count > 0 && has_frame_due(peer); --max_frame_count) transmit_frame(peer);
  schedule_.pop_front();
  schedule_.push_back(&peer);
}

ReliableFace::Peer& ReliableFace::get_peer(LinkAddress address) {
  Peer& peer = peers_.try_emplace(address, *this, address).first->second;
  peer.used_at = environment_.now();
  peer.timer.start_no_later_than(peer.used_at + kPeerLifetime);
  return peer;
}

const AckOptions& ReliableFace::get_ack_options() const {
  return has_driver_retries() ? options_.with_driver_retries : options_.without_driver_retries;
}

Duration ReliableFace::get_timeout(const Peer& peer) const {
  return peer.round_trip.get_timeout(get_ack_options().ack_timeout_margin);
}

bool ReliableFace::has_frame_due(const Peer& peer) const {
  return !peer.queue.empty() ||
         (!peer.unsent_acks.empty() && peer.ack_due_at <= environment_.now());
}

void ReliableFace::schedule_peer(Peer& peer) {
  if (!std::exchange(peer.is_scheduled, true)) schedule_.push_back(&peer);
  face_.schedule_poll();
}

void ReliableFace::transmit_frame(Peer& peer) {
  const TimePoint now = environment_.now();
  Frame frame = peer.queue.empty() ? Frame() : peer.queue.front().frame;
  // Leave room for the TxSequence and for a longer length field.
  const std::size_t max_size = face_.get_properties().mtu - kSequenceFieldSize - 2;
  for (; !peer.unsent_acks.empty() && frame.get_wire_size() + kSequenceFieldSize <= max_size;
       peer.unsent_acks.pop_back()) {
    add_sequence_field(frame, ndn::lp::kAck, peer.unsent_acks.back());
  }
  const bool needs_ack = face_.get_properties().is_backbone || !has_driver_retries();
  if (!peer.queue.empty() && needs_ack) {
    next_sequence_ = std::max<std::uint64_t>(next_sequence_, now.time_since_epoch().count()
                                                                 << kSequenceTimeShift);
    add_sequence_field(frame, ndn::lp::kTxSequence, next_sequence_);
    peer.queue.front().timestamp = now;
    peer.in_flight.emplace_hint(peer.in_flight.end(), next_sequence_++,
                                std::move(peer.queue.front()));
    peer.unanswered_since = peer.unanswered_since.value_or(now);
    peer.timer.start_no_later_than(now + get_timeout(peer));
  }
  if (!peer.queue.empty()) peer.queue.pop_front();
  face_.transmit_frame(peer.address, std::move(frame));
}

void ReliableFace::on_peer_timer(Peer& peer) {
  retransmit_lost_packets(peer);
  if (has_frame_due(peer)) {
    schedule_peer(peer);
  } else if (!peer.unsent_acks.empty()) {
    peer.timer.start_no_later_than(peer.ack_due_at);
  }
  if (peer.is_scheduled || environment_.now() < peer.used_at + kPeerLifetime) {
    peer.timer.start_no_later_than(environment_.now() + kPeerLifetime);
  } else {
    peers_.erase(LinkAddress(peer.address));
  }
}

void ReliableFace::retransmit_lost_packets(Peer& peer) {
  const TimePoint now = environment_.now();
  for (; !peer.in_flight.empty(); peer.in_flight.erase(peer.in_flight.begin())) {
    Packet& packet = peer.in_flight.begin()->second;
    const TimePoint expiry = packet.timestamp + get_timeout(peer);
    if (expiry > now) return peer.timer.start_no_later_than(expiry);
    if (peer.unanswered_since && now - *peer.unanswered_since >= kSilenceTimeout) {
      peer.unanswered_since = now;
      liveness_.report_silence({face_.get_id(), peer.address});
    }
    if (packet.retransmission_count++ < get_ack_options().max_retransmissions)
      peer.queue.push_front(std::move(packet));
  }
}

}  // namespace ridgecast::baselines
