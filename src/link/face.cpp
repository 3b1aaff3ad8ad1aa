#include "link/face.hpp"

#include "link/fragmentation.hpp"
#include "link/frame_section.hpp"

namespace ridgecast {
namespace {

constexpr std::size_t kPacketQueueBytes = std::size_t{4} << 20;
/// Enough queued channel time to keep the radio busy until the node hears that the queue drained.
constexpr double kQueueTargetSeconds = 3.5e-3;
constexpr double kQueueTargetAggregateCount = 1.1;

constexpr std::size_t kMinProbedFrameCount = 4;
/// With no aggregation, a probe costs much less than a failed frame only on a very slow link.
constexpr double kMinProbedFrameSeconds = 2e-3;
/// A small frame counts as this much of a full one, which allows for its retries on a slow link.
constexpr double kMinSizeRatio = 0.3;

// 802.11 costs: the header of a frame; the preamble and mean contention of a transmission; its
// acknowledgement.
constexpr double kFrameHeaderBytes = 64;
constexpr double kChannelAccessSeconds = 122e-6;
constexpr double kAcknowledgementSeconds = 60e-6;

}  // namespace

Face::Face(FaceId id, LinkDevice& device, Environment& environment, NodeRole role)
    : id_(id),
      device_(device),
      environment_(environment),
      control_outbox_(*this, environment, role),
      packet_source_(*this),
      sources_{&control_outbox_, &lossy_outbox_, &packet_source_},
      next_piece_sequence_(environment.random.draw_bits()),
      poll_timer_(environment.scheduler, [this] { fill_driver_queue(); }) {}

const ChannelMonitor& Face::get_monitor() {
  monitor_.add_sample(device_.get_statistics());
  return monitor_;
}

double Face::get_frame_seconds(bool is_broadcast) const {
  const LinkProperties& link = get_properties();
  const double megabits = (static_cast<double>(link.mtu) + kFrameHeaderBytes) * 8e-6;
  if (link.is_point_to_point) return megabits / link.unicast_mbps;
  if (is_broadcast) return megabits / link.broadcast_mbps + kChannelAccessSeconds;
  return megabits / link.unicast_mbps + (kChannelAccessSeconds + kAcknowledgementSeconds) /
                                            static_cast<double>(link.aggregation_frames);
}

std::size_t Face::get_queue_depth() const {
  return device_.get_unicast_queue_depth() +
         (are_broadcasts_held() ? 0 : device_.get_broadcast_queue_depth());
}

std::size_t Face::get_free_frame_count() const {
  const std::size_t capacity = get_properties().queue_frames;
  return capacity - std::min(capacity, get_queue_depth());
}

void Face::send_message(LinkAddress destination, MessageType type, ByteSpan body) {
  Frame frame;
  frame.add_message(type, body);
  send_control_frame(destination, std::move(frame));
}

void Face::send_control_frame(LinkAddress destination, Frame frame) {
  if (destination != kBroadcastAddress &&
      std::exchange(last_addressee_, destination) != destination) {
    last_addressee_heard_at_ = {};
    control_outbox_.reset_gate();
  }
  if (!lossy_outbox_.try_defer_frame(destination, frame))
    control_outbox_.push_frame(destination, std::move(frame));
  schedule_poll();
}

bool Face::send_packet(LinkAddress destination, Frame frame) {
  schedule_poll();
  if (packet_source_.queue.push_frame(destination, std::move(frame))) return true;
  environment_.counters.increment("drop.packet_queue_full");
  return false;
}

void Face::seal_frame(LinkAddress destination, Frame& frame) {
  if (authenticator_ != nullptr) seal_section(*authenticator_, {id_, destination}, frame);
}

void Face::transmit_frame(LinkAddress destination, Frame frame) {
  const LinkAddress address = get_link_address(destination);
  if (is_alias(address)) return environment_.counters.increment("drop.phone_session_evicted");
  seal_frame(destination, frame);
  const std::size_t mtu = get_properties().mtu;
  if (frame.get_wire_size() > mtu) {
    for (Frame& piece : split_frame(frame, mtu, next_piece_sequence_)) {
      if (piece.get_wire_size() <= mtu) transmit_frame(destination, std::move(piece));
    }
    return;
  }
  const bool is_broadcast = destination == kBroadcastAddress;
  if (is_broadcast && are_broadcasts_held() && !frame.fragment.empty()) {
    dtim_batch_.add_frame(std::move(frame), environment_.now());
    return schedule_poll();
  }
  const double size_ratio = (static_cast<double>(frame.get_wire_size()) + kFrameHeaderBytes) /
                            (static_cast<double>(mtu) + kFrameHeaderBytes);
  const std::size_t previous_depth = get_queue_depth();
  device_.send_frame(address, std::move(frame), AccessCategory::best_effort);
  const bool is_queued = get_queue_depth() > previous_depth;
  if (is_queued) {
    const double seconds = get_frame_seconds(is_broadcast) * std::max(size_ratio, kMinSizeRatio);
    window_.record_frame(seconds + lossy_outbox_.get_retry_seconds(destination, seconds),
                         environment_.now());
  }
}

void Face::record_reply(LinkAddress sender) {
  if (sender == last_addressee_) control_outbox_.reset_gate();
}

void Face::fill_driver_queue() {
  const double queued_seconds = window_.get_queued_seconds();
  window_.record_depth(get_queue_depth(), environment_.now());
  if (window_.get_queued_seconds() < queued_seconds) dtim_batch_.record_drain(environment_.now());
  if (pause_for_beacon()) return;
  control_outbox_.flush_frames();
  const double target_seconds =
      std::max(kQueueTargetSeconds, kQueueTargetAggregateCount *
                                        static_cast<double>(get_properties().aggregation_frames) *
                                        get_frame_seconds(false));
  while (get_free_frame_count() > 0 && window_.get_queued_seconds() < target_seconds) {
    TrafficSource* source = select_source();
    if (source == nullptr) return;
    source->send_batch(std::min(get_properties().aggregation_frames, get_free_frame_count()));
  }
}

bool Face::pause_for_beacon() {
  const TimePoint now = environment_.now();
  dtim_batch_.submit_frames(device_, environment_.random, now);
  if (const auto time = dtim_batch_.get_next_event_time(now)) schedule_poll(*time);
  return dtim_batch_.are_unicasts_paused(now);
}

TrafficSource* Face::select_source() {
  auto best = sources_.end();
  Priority best_priority{};
  for (auto source = sources_.begin(); source != sources_.end(); ++source) {
    const std::optional<Priority> priority = (*source)->select_batch();
    if (priority && (best == sources_.end() || *priority < best_priority)) {
      best = source;
      best_priority = *priority;
    }
  }
  if (best == sources_.end()) return nullptr;
  std::rotate(best, best + 1, sources_.end());
  return sources_.back();
}

bool Face::try_start_burst(LinkAddress destination, std::size_t frame_count) {
  const Duration burst_time =
      from_seconds(static_cast<double>(frame_count) * get_frame_seconds(false));
  const bool is_worth_a_probe = frame_count >= kMinProbedFrameCount &&
                                (get_properties().aggregation_frames >= kMinProbedFrameCount ||
                                 get_frame_seconds(false) >= kMinProbedFrameSeconds);
  if (!is_worth_a_probe || get_monitor().get_failure_ratio() == 0 ||
      window_.is_confirmed(destination, environment_.now()))
    return true;
  transmit_frame(destination, {});
  window_.start_probe(destination, burst_time, environment_.now());
  return false;
}

Face::PacketSource::PacketSource(Face& owner) : face(owner), queue(kPacketQueueBytes) {}

std::optional<Priority> Face::PacketSource::select_batch() {
  if (queue.empty()) return std::nullopt;
  return Priority::layer_1;
}

void Face::PacketSource::send_batch(std::size_t max_frame_count) {
  for (std::size_t frame_count = 0; frame_count < max_frame_count && !queue.empty();) {
    FrameQueue::Item item = queue.pop_frame();
    frame_count += 1 + (item.frame.get_wire_size() - 1) / face.get_properties().mtu;
    face.transmit_frame(item.destination, std::move(item.frame));
  }
}

}  // namespace ridgecast
