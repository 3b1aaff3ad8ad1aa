#include "base/knob.hpp"
#include "routing/secure_link.hpp"

namespace ridgecast::routing {
namespace {

constexpr std::uint8_t kBroadcastFlag = 1;
constexpr std::uint8_t kAcknowledgeFlag = 2;
constexpr std::uint8_t kPublisherFlag = 4;

bool contains_tag(ByteReader tags, Tag expected) {
  while (tags.has_more()) {
    if (tags.read_integer<Tag>() == expected) return true;
  }
  return false;
}

bool accept_broadcast(Adjacency& sender, std::uint64_t counter) {
  std::uint64_t& previous = sender.session.received_broadcast_counter;
  if (counter <= previous) return false;
  if (previous != 0) sender.estimator.record_broadcast(counter - previous - 1);
  previous = counter;
  return true;
}

}  // namespace

SecureLink::SecureLink(Environment& environment, MessageLink& link, NeighborTable& neighbors,
                       NeighborSelector& selector, ControlBudget& budget, bool is_pole)
    : environment_(environment),
      link_(link),
      neighbors_(neighbors),
      selector_(selector),
      budget_(budget),
      is_pole_(is_pole),
      retransmission_timer_(environment.scheduler, [this] { retransmit_messages(); }) {
  link_.set_handler(MessageType::routing, std::bind_front(&SecureLink::on_message, this));
  set_handler(RecordType::acknowledgement, [this](Adjacency& sender, ByteReader& value) {
    unacknowledged_.erase({sender.neighbor, value.read_var_number()});
  });
}

void SecureLink::set_handler(RecordType type, Handler handler) {
  handlers_[static_cast<std::uint8_t>(type)] = std::move(handler);
}

bool SecureLink::send_records(Neighbor neighbor, ByteSpan records, ControlClass control_class) {
  Adjacency* adjacency = neighbors_.find_adjacency(neighbor);
  return adjacency &&
         transmit_message(neighbor, seal_unicast(adjacency->session, 0, records), control_class);
}

void SecureLink::send_with_retries(Neighbor neighbor, ByteSpan records,
                                   ControlClass control_class) {
  Adjacency* adjacency = neighbors_.find_adjacency(neighbor);
  if (!adjacency || unacknowledged_.size() >= kMaxUnacknowledgedCount) {
    send_records(neighbor, records, control_class);
    return;
  }
  Bytes message = seal_unicast(adjacency->session, kAcknowledgeFlag, records);
  transmit_message(neighbor, message, control_class);
  const bool is_point_to_point = link_.get_properties(neighbor.face).is_point_to_point;
  Duration timeout = is_point_to_point
                               ? kTuning.round_trip_timeout
                               : adjacency->estimator.get_reply_timeout() +
                                     link_.get_channel(neighbor.face).compute_saturation_delay();
  if (link_.get_channel(neighbor.face).is_congested) timeout = std::max(timeout, from_seconds(KNOB(DGRAM, 1)));
  const TimePoint retransmit_at = environment_.now() + timeout;
  unacknowledged_[{neighbor, adjacency->session.sent_unicast_counter}] = {
      std::move(message), control_class, timeout, retransmit_at};
  retransmission_timer_.start_no_later_than(retransmit_at);
}

bool SecureLink::broadcast_on_face(FaceId face, ByteSpan records, ControlClass control_class) {
  // A refused message takes no counter, because receivers count each gap as loss.
  if (!budget_.try_charge({face, kBroadcastAddress}, estimate_broadcast_size(face, records.size()),
                          control_class))
    return false;
  Bytes message = encode_message(kBroadcastFlag, ++broadcast_counters_[face], records);
  const Digest digest = compute_sha256(message);
  for (const auto& [neighbor, adjacency] : neighbors_.get_adjacencies()) {
    if (neighbor.face != face) continue;
    ByteWriter(message).write_integer(compute_tag(adjacency.session.send_key, digest));
  }
  link_.send_message({face, kBroadcastAddress}, MessageType::routing, message);
  return true;
}

bool SecureLink::broadcast_records(ByteSpan records, ControlClass control_class) {
  bool is_sent = false;
  for (std::size_t face = 0; face < link_.get_face_count(); ++face) {
    if (neighbors_.count_adjacencies(face) > 0)
      is_sent |= broadcast_on_face(face, records, control_class);
  }
  return is_sent;
}

std::size_t SecureLink::estimate_broadcast_size(FaceId face, std::size_t records_size) const {
  // The flags, the counter and the length take about as much as one tag.
  return records_size + sizeof(Tag) * (neighbors_.count_adjacencies(face) + 1);
}

Bytes SecureLink::encode_message(std::uint8_t flags, std::uint64_t counter,
                                 ByteSpan records) const {
  Bytes message;
  ByteWriter writer(message);
  writer.write_integer<std::uint8_t>(is_pole_ ? flags : flags | kPublisherFlag);
  writer.write_element(counter, records);
  return message;
}

Bytes SecureLink::seal_unicast(Session& session, std::uint8_t flags, ByteSpan records) const {
  Bytes message = encode_message(flags, ++session.sent_unicast_counter, records);
  ByteWriter(message).write_integer(compute_tag(session.send_key, compute_sha256(message)));
  return message;
}

bool SecureLink::transmit_message(Neighbor destination, ByteSpan message,
                                  ControlClass control_class) {
  if (!budget_.try_charge(destination, message.size(), control_class)) return false;
  link_.send_message(destination, MessageType::routing, message);
  return true;
}

void SecureLink::on_message(Neighbor sender, ByteSpan message) {
  ByteReader reader(message);
  const auto flags = reader.read_integer<std::uint8_t>();
  const auto [counter, records] = reader.read_element();
  if (!reader.is_valid() || !link_.get_properties(sender.face).is_backbone) {
    return environment_.counters.increment("drop.routing_malformed");
  }
  reception_times_[sender.face] = environment_.now();
  // Two publishers have no routes to offer each other.
  if (!is_pole_ && (flags & kPublisherFlag)) return;

  Adjacency* adjacency = neighbors_.find_adjacency(sender);
  const ByteSpan covered = message.first(message.size() - reader.get_remaining().size());
  if (!adjacency ||
      !contains_tag(reader, compute_tag(adjacency->session.receive_key, compute_sha256(covered)))) {
    environment_.counters.increment("drop.routing_unauthenticated");
    return selector_.on_unauthenticated_message(sender, !(flags & kPublisherFlag), records);
  }
  if (flags & kAcknowledgeFlag) send_acknowledgement(sender, counter);
  const bool is_fresh = flags & kBroadcastFlag
                            ? accept_broadcast(*adjacency, counter)
                            : adjacency->session.received_unicasts.accept_counter(counter);
  if (!is_fresh) return environment_.counters.increment("drop.routing_duplicate");
  adjacency->record_reception(environment_.now());
  dispatch_records(*adjacency, records);
}

void SecureLink::send_acknowledgement(Neighbor neighbor, std::uint64_t counter) {
  Bytes value;
  ByteWriter(value).write_var_number(counter);
  send_records(neighbor, encode_record(RecordType::acknowledgement, value), ControlClass::reply);
}

void SecureLink::dispatch_records(Adjacency& sender, ByteSpan records) {
  for (ByteReader reader(records); reader.has_more();) {
    const ByteReader::Element record = reader.read_element();
    const auto handler = handlers_.find(record.type);
    if (!reader.is_valid() || handler == handlers_.end()) continue;
    ByteReader value(record.value);
    handler->second(sender, value);
    if (!value.is_valid()) environment_.counters.increment("drop.routing_malformed");
  }
}

void SecureLink::retransmit_messages() {
  const TimePoint now = environment_.now();
  for (auto& [key, entry] : unacknowledged_) {
    if (entry.retransmit_at <= now) {
      transmit_message(key.first, entry.message, entry.control_class);
      entry.retransmit_at = now + entry.timeout * ++entry.transmission_count;
    }
    retransmission_timer_.start_no_later_than(entry.retransmit_at);
  }
  std::erase_if(unacknowledged_, [](const auto& entry) {
    return entry.second.transmission_count >= kTuning.max_transmission_count;
  });
}

}  // namespace ridgecast::routing
