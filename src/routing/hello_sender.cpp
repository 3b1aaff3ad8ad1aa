#include "routing/hello_sender.hpp"

#include "routing/jitter.hpp"

namespace ridgecast::routing {
namespace {

/// The interval starts at this value and grows by half with each hello.
constexpr Duration kInitialInterval = 40ms;
constexpr Duration kMinHelloInterval = 500ms;
constexpr Duration kMaxHelloInterval = 3s;
/// For a tunnel whose peer never answers, such as a stock NDN forwarder.
constexpr Duration kUnansweredTunnelInterval = 5s;
constexpr Duration kTunnelAnswerLifetime = 30s;

/// The share of channel time for the hellos of all nodes in interference range.
constexpr double kAirtimeShare = 0.007;
/// Nodes in interference range for each node in reception range.
constexpr double kInterferersPerNeighbor = 2;

}  // namespace

HelloSender::HelloSender(Environment& environment, MessageLink& link, SecureLink& secure_link,
                         NeighborTable& neighbors, std::function<Bytes(FaceId)> encode_hello)
    : environment_(environment),
      link_(link),
      secure_link_(secure_link),
      neighbors_(neighbors),
      encode_hello_(std::move(encode_hello)),
      intervals_(link.get_face_count(), kInitialInterval),
      steady_intervals_(intervals_) {
  for (std::size_t face = 0; face < link.get_face_count(); ++face) {
    timers_.emplace_back(environment.scheduler, [this, face] { broadcast_hello(face); });
    if (link.get_properties(face).is_backbone)
      timers_[face].start_after(environment.random.draw_duration(0ms, kInitialInterval));
  }
  neighbors.add_observer([this](AdjacencyEvent event, const Adjacency& adjacency) {
    if (event != AdjacencyEvent::reachable) return;
    timers_[adjacency.neighbor.face].start_no_later_than(environment_.now() + kMinHelloInterval);
  });
}

Duration HelloSender::get_interval(FaceId face) const {
  return std::clamp(steady_intervals_[face], kMinHelloInterval, kMaxHelloInterval);
}

void HelloSender::send_unicast_hello(Neighbor neighbor, RecordType type) {
  Bytes records = encode_record(type, {});
  ByteWriter(records).write_bytes(encode_hello_(neighbor.face));
  secure_link_.send_records(neighbor, records);
}

void HelloSender::broadcast_hello(FaceId face) {
  const bool has_receivers = neighbors_.count_adjacencies(face) > 0;
  const std::size_t message_size =
      secure_link_.broadcast_on_face(face, has_receivers ? encode_hello_(face) : Bytes{});
  steady_intervals_[face] = compute_interval(face, message_size);
  intervals_[face] = std::min(intervals_[face] * 3 / 2, steady_intervals_[face]);
  timers_[face].start_after(add_jitter(environment_.random, intervals_[face]));
}

Duration HelloSender::compute_interval(FaceId face, std::size_t message_size) const {
  const LinkProperties& properties = link_.get_properties(face);
  const std::size_t neighbor_count = neighbors_.count_adjacencies(face);
  if (properties.is_point_to_point && neighbor_count == 0 &&
      environment_.now() > secure_link_.get_reception_time(face) + kTunnelAnswerLifetime)
    return kUnansweredTunnelInterval;
  const double round_airtime = to_seconds(get_broadcast_airtime(properties, message_size)) *
                               kInterferersPerNeighbor * neighbor_count;
  return std::clamp(from_seconds(round_airtime / kAirtimeShare), kMinHelloInterval,
                    kMaxHelloInterval);
}

}  // namespace ridgecast::routing
