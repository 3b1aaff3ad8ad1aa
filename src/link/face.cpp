#include "link/face.hpp"

#include "link/airtime.hpp"
#include "link/fragmentation.hpp"
#include "link/frame_section.hpp"
#include "link/tuning.hpp"

namespace ridgecast {
namespace {

constexpr std::size_t kPacketQueueBytes = std::size_t{4} << 20;
/// A pause on an idler channel comes from losses, or from another area.
constexpr double kMinCongestedBusyRatio = 0.5;

auto find_addressee(auto& addressees, LinkAddress address) {
  return std::find_if(addressees.begin(), addressees.end(),
                      [&](const auto& item) { return item.first == address; });
}

}  // namespace

Face::Face(FaceId id, LinkDevice& device, Environment& environment, NodeRole role)
    : is_wire_(device.get_properties().is_point_to_point),
      id_(id),
      device_(device),
      environment_(environment),
      control_outbox_(*this, environment, role),
      packet_source_(*this),
      sources_{&control_outbox_, &lossy_outbox_, &packet_source_},
      next_piece_sequence_(environment.random.draw_bits()),
      poll_timer_(environment.scheduler, [this] { fill_driver_queue(); }) {}

const ChannelState& Face::get_channel() {
  estimator_.add_statistics(device_.get_statistics());
  estimator_.record_pause_time(pause_.get_total_time(environment_.now()));
  const ChannelState& channel = estimator_.get_state(get_properties(), environment_.now());
  estimator_.set_congested(is_contended_backbone() && environment_.now() < pause_.get_end() &&
                           channel.recent_busy_ratio > kMinCongestedBusyRatio);
  return channel;
}

bool Face::is_congested() { return is_contended_backbone() && get_channel().is_congested; }

bool Face::has_failed_since(LinkAddress neighbor, TimePoint time) {
  estimator_.add_statistics(device_.get_statistics());
  return estimator_.get_stations().has_failed_since(get_link_address(neighbor), time);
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
  if (type == MessageType::copy_chunk) return queue_control_frame(destination, std::move(frame));
  send_control_frame(destination, std::move(frame));
}

void Face::send_control_frame(LinkAddress destination, Frame frame) {
  if (control_listener_) control_listener_(frame.get_wire_size());
  queue_control_frame(destination, std::move(frame));
}

void Face::queue_control_frame(LinkAddress destination, Frame frame) {
  if (destination != kBroadcastAddress && addressees_.front().first != destination) {
    auto found = find_addressee(addressees_, destination);
    if (found == addressees_.end()) *--found = {destination, {}};
    std::rotate(addressees_.begin(), found, found + 1);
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
  if (is_muted_) return;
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
  // A frame for a dead pole blocks its queue through all the radio's backoffs, for over 1 s on a
  // busy channel. The backbone's video queue is otherwise unused, and gives up within milliseconds.
  const bool may_block = get_properties().is_backbone_radio() && !get_properties().is_access &&
                         category_ == AccessCategory::best_effort &&
                         estimator_.get_stations().is_silent(address, environment_.now());
  // In a jam that takes seconds, and the neighbours must hear of the jam at once.
  const bool is_jam_report =
      address == kBroadcastAddress && is_contended_backbone() && get_channel().jam_time > 0s;
  last_category_ = may_block || is_jam_report ? AccessCategory::video : category_;
  const bool is_aggregated = address == last_destination_ && device_.get_unicast_queue_depth() > 0;
  estimator_.record_transmission_time(estimate_transmission_time(
      get_properties(), address == kBroadcastAddress, frame.get_wire_size(), is_aggregated));
  if (address != kBroadcastAddress) {
    ++unicast_counts_[static_cast<std::size_t>(last_category_)];
    if (std::exchange(last_destination_, address) != address)
      estimator_.record_burst(get_properties());
  }
  device_.send_frame(address, std::move(frame), last_category_);
}

void Face::record_reply(LinkAddress sender) {
  if (sender == addressees_.front().first) control_outbox_.reset_gate();
}

void Face::record_reception(LinkAddress sender, const Frame& frame) {
  estimator_.get_stations().record_reception(sender, environment_.now());
  const auto found = find_addressee(addressees_, sender);
  if (found != addressees_.end()) found->second = environment_.now();
  if (is_wire_)
    estimator_.record_reception_time(
        compute_unicast_seconds(get_properties(), frame.get_wire_size()));
}

bool Face::was_heard_since(LinkAddress neighbor, TimePoint time) const {
  const auto found = find_addressee(addressees_, neighbor);
  return found != addressees_.end() && found->second > time;
}

void Face::fill_driver_queue() {
  record_depths();
  // As video, a reply to a phone waits for no other phone's fade. On a backbone, all its retries
  // would end within one aggregate of a hidden sender.
  category_ = get_properties().is_backbone ? AccessCategory::best_effort : AccessCategory::video;
  control_outbox_.flush_frames();
  while (get_free_frame_count() > 0) {
    TrafficSource* source = select_source();
    if (source == nullptr) break;
    source->send_batch(std::min(get_properties().aggregation_frames, get_free_frame_count()));
  }
  record_depths();
}

void Face::record_depths() {
  estimator_.record_depths({device_.get_unicast_queue_depth(), device_.get_broadcast_queue_depth(),
                            device_.get_beacon_schedule().value_or(BeaconSchedule{}).period},
                           environment_.now());
}

bool Face::has_room(AccessCategory category, bool is_broadcast) const {
  const LinkProperties& link = get_properties();
  if (is_broadcast) {
    const std::size_t depth = device_.get_broadcast_queue_depth();
    return are_broadcasts_held() ? depth < ChannelEstimator::kMaxHeldFrameCount
                                 : static_cast<double>(depth) * compute_broadcast_seconds(link) <
                                       kLinkTuning.queue_target_seconds;
  }
  const auto depth =
      static_cast<double>(link.has_access_categories ? device_.get_queue_depth(category)
                                                     : device_.get_unicast_queue_depth());
  return depth < kLinkTuning.queue_target_aggregate_count *
                     static_cast<double>(link.aggregation_frames) ||
         depth * compute_unicast_seconds(link) < kLinkTuning.queue_target_seconds;
}

AccessCategory Face::choose_category(Priority priority) const {
  // Poles take the channel from each other, but a pole's own scheduler orders its access traffic.
  return priority > Priority::base_layer && get_properties().is_backbone
             ? AccessCategory::background
             : AccessCategory::best_effort;
}

TrafficSource* Face::select_source() {
  auto best = sources_.end();
  Priority best_priority{};
  // No unicast enters the driver while one of a higher priority waits for room.
  std::optional<Priority> blocked_priority;
  for (auto source = sources_.begin(); source != sources_.end(); ++source) {
    const std::optional<Priority> priority = (*source)->select_batch();
    if (!priority) continue;
    if (!has_room(choose_category(*priority), (*source)->is_broadcast())) {
      if (!(*source)->is_broadcast())
        blocked_priority = std::min(*priority, blocked_priority.value_or(*priority));
    } else if (best == sources_.end() || *priority < best_priority) {
      best = source;
      best_priority = *priority;
    }
  }
  if (best == sources_.end() ||
      (blocked_priority && blocked_priority < best_priority && !(*best)->is_broadcast()))
    return nullptr;
  category_ = choose_category(best_priority);
  std::rotate(best, best + 1, sources_.end());
  return sources_.back();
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
