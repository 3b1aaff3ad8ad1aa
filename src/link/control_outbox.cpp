#include "link/control_outbox.hpp"

#include "link/face.hpp"
#include "link/tuning.hpp"

namespace ridgecast {
namespace {

constexpr std::size_t kQueueBytes = std::size_t{512} << 10;
constexpr std::size_t kAddresseeSize = 5 + sizeof(LinkAddress);

/// Returns true if a backbone radio gets too little of its channel for its control frames. They
/// then wait here, where they merge and expire, so that new ones are not seconds late.
bool is_driver_backlogged(const Face& face) {
  constexpr std::size_t kMaxQueuedControlCount = 24;
  const LinkProperties& link = face.get_properties();
  return link.is_backbone_radio() &&
         face.get_queue_depth() >= 3 * link.aggregation_frames + kMaxQueuedControlCount;
}

}  // namespace

ControlOutbox::ControlOutbox(Face& face, Environment& environment, NodeRole role)
    : face_(face), environment_(environment), queue_(kQueueBytes) {
  if (role == NodeRole::phone) {
    gate_.emplace();
  } else if (face.get_properties().is_access) {
    budget_.emplace(kLinkTuning.unicast_reply_interval, kLinkTuning.unicast_reply_burst);
  }
}

void ControlOutbox::push_frame(LinkAddress destination, Frame frame) {
  drop_expired_frames();
  if (frame.fragment.empty() &&
      queue_.merge_messages(destination, frame, face_.get_properties().mtu - kMaxCredentialSize))
    return;
  if (!queue_.push_frame(
          destination, std::move(frame),
          environment_.now() + (gate_ || budget_ ? kLinkTuning.access_frame_lifetime
                                                 : kLinkTuning.control_frame_lifetime)))
    environment_.counters.increment("drop.control_queue_full");
}

void ControlOutbox::flush_frames() {
  drop_expired_frames();
  if (queue_.empty() || (gate_ && !try_pass_gate())) return;
  while (!queue_.empty() && face_.get_free_frame_count() > 0 && !is_driver_backlogged(face_) &&
         (!budget_ || queue_.front().destination == kBroadcastAddress ||
          budget_->try_consume(environment_.now())))
    transmit_front();
}

void ControlOutbox::reset_gate() {
  if (!gate_) return;
  gate_->record_reply();
  if (!queue_.empty()) face_.schedule_poll();
}

std::optional<Priority> ControlOutbox::select_batch() {
  if (!budget_ || queue_.empty() || queue_.front().destination == kBroadcastAddress)
    return std::nullopt;
  return Priority::base_layer;
}

void ControlOutbox::send_batch(std::size_t max_frame_count) {
  drop_oldest_frames(kLinkTuning.max_pole_backlog);
  // A held reply would come after several retries, and unicasts cannot starve held video.
  if (face_.are_broadcasts_held()) {
    for (std::size_t count =
             std::min({kLinkTuning.replies_per_turn, queue_.size(), max_frame_count});
         count > 0; --count)
      transmit_front();
    return;
  }
  if (budget_->try_consume(environment_.now())) return transmit_front();

  Frame packed;
  while (!queue_.empty() && queue_.front().frame.fragment.empty() &&
         packed.fields.size() + kAddresseeSize + kMaxCredentialSize +
                 queue_.front().frame.get_wire_size() + 2 <=
             face_.get_properties().mtu) {
    FrameQueue::Item item = queue_.pop_frame();
    face_.seal_frame(item.destination, item.frame);
    Bytes address;
    ByteWriter(address).write_integer(face_.get_link_address(item.destination));
    packed.add_message(MessageType::addressee, address);
    packed.fields.insert(packed.fields.end(), item.frame.fields.begin(), item.frame.fields.end());
  }
  if (!packed.fields.empty()) return face_.transmit_frame(kBroadcastAddress, std::move(packed));
  // A manifest is of use to every phone that waits for it.
  if (queue_.front().frame.fragment.empty() || !is_alias(queue_.front().destination))
    return transmit_front();
  face_.transmit_frame(kBroadcastAddress, queue_.pop_frame().frame);
}

bool ControlOutbox::try_pass_gate() {
  if (environment_.now() < gate_->get_open_time()) {
    face_.schedule_poll(gate_->get_open_time());
    return false;
  }
  if (face_.get_queue_depth() > 0) return false;
  gate_->record_transmission(environment_.now(), face_.get_channel().recent_busy_ratio,
                             environment_.random);
  return true;
}

void ControlOutbox::drop_expired_frames() {
  for (; !queue_.empty() && queue_.front().expiry < environment_.now(); queue_.pop_frame())
    environment_.counters.increment("drop.control_expired");
}

void ControlOutbox::drop_oldest_frames(std::size_t kept_count) {
  for (; queue_.size() > kept_count; queue_.pop_frame())
    environment_.counters.increment("drop.control_backlog");
}

void ControlOutbox::transmit_front() {
  FrameQueue::Item item = queue_.pop_frame();
  face_.transmit_frame(item.destination, std::move(item.frame));
}

}  // namespace ridgecast
