#include "base/knob.hpp"
#include "routing/hello_sender.hpp"

#include "routing/hello.hpp"
#include "routing/jitter.hpp"

namespace ridgecast::routing {

HelloSender::HelloSender(Environment& environment, MessageLink& link, SecureLink& secure_link,
                         NeighborTable& neighbors, ControlBudget& budget, NodeId local_id,
                         std::function<Bytes(FaceId)> encode_hello)
    : environment_(environment),
      link_(link),
      secure_link_(secure_link),
      neighbors_(neighbors),
      budget_(budget),
      local_id_(local_id),
      encode_hello_(std::move(encode_hello)),
      intervals_(link.get_face_count(), kTuning.repetition_delay),
      steady_intervals_(link.get_face_count(), kTuning.hello_interval) {
  for (std::size_t face = 0; face < link.get_face_count(); ++face) {
    timers_.emplace_back(environment.scheduler, [this, face] { broadcast_hello(face); });
    if (link.get_properties(face).is_backbone)
      timers_[face].start_after(environment.random.draw_duration(0ms, intervals_[face]));
  }
  neighbors.add_observer([this](AdjacencyEvent event, const Adjacency& adjacency) {
    const FaceId face = adjacency.neighbor.face;
    if (event == AdjacencyEvent::reachable && KNOB(CAMH, 1) && std::ranges::count_if(neighbors_.get_adjacencies(), [](const auto& item) { return item.second.is_reachable(); }) == 1 && link_.get_properties(face).is_backbone_radio()) {
      started_at_ = environment_.now();
      timers_[face].start_no_later_than(environment_.now() + 60ms);
    }
    if (event == AdjacencyEvent::reachable && link_.get_properties(face).is_point_to_point)
      timers_[face].start_no_later_than(environment_.now() + kTuning.hello_interval);
  });
}

void HelloSender::send_probe_reply(Neighbor neighbor) {
  Bytes records = encode_header(neighbor.face);
  append_record(records, RecordType::probe_reply, {});
  ByteWriter(records).write_bytes(encode_hello_(neighbor.face));
  secure_link_.send_records(neighbor, records, ControlClass::reply);
}

void HelloSender::announce_jams() {
  for (std::size_t face = 0; face < link_.get_face_count(); ++face) {
    if (!link_.get_properties(face).is_backbone_radio()) continue;
    const ChannelState& channel = link_.get_channel(face);
    if (!channel.is_jammed() || channel.jam_time >= 2 * kTuning.hello_interval) continue;
    environment_.counters.increment("routing.jam_hellos");
    broadcast_hello(face);
  }
}

void HelloSender::broadcast_hello(FaceId face) {
  Bytes records;
  if (neighbors_.count_adjacencies(face) > 0) records = encode_hello_(face);
  const std::size_t size = secure_link_.estimate_broadcast_size(face, records.size());
  const auto compute_period = [&](double channel_share) {
    return budget_.compute_period(face, size, kTuning.hello_budget_share * channel_share);
  };
  steady_intervals_[face] =
      is_unanswered_tunnel(face)
          ? kTuning.unanswered_tunnel_interval
          : std::max(kTuning.hello_interval, compute_period(kTuning.control_share));
  // After a start, the interval grows by half with each hello, so that neighbours are found early.
  intervals_[face] =
      std::min(std::max(intervals_[face] * 3 / 2, compute_period(budget_.get_channel_share(face))),
               steady_intervals_[face]);
  static thread_local int dummy; (void)dummy;
  if (environment_.now() < started_at_ + from_seconds(KNOB(HT, 4)))
    intervals_[face] = std::min(intervals_[face], std::max(from_seconds(KNOB(HI, 0.06)), compute_period(budget_.get_channel_share(face))));
  if (!records.empty()) {
    const Bytes header = encode_header(face);
    records.insert(records.begin(), header.begin(), header.end());
  }
  secure_link_.broadcast_on_face(face, records, ControlClass::periodic);
  timers_[face].start_after(add_jitter(environment_.random, intervals_[face]));
}

bool HelloSender::is_unanswered_tunnel(FaceId face) const {
  return link_.get_properties(face).is_point_to_point && neighbors_.count_adjacencies(face) == 0 &&
         environment_.now() > secure_link_.get_reception_time(face) + kTuning.neighbor_timeout;
}

Bytes HelloSender::encode_header(FaceId face) {
  const ChannelState& channel = link_.get_channel(face);
  return encode_record(RecordType::hello_header,
                       encode_hello_header({local_id_, steady_intervals_[face],
                                            channel.is_jammed() ? 0 : 1 - channel.recent_busy_ratio,
                                            channel.transmit_ratio}));
}

}  // namespace ridgecast::routing
