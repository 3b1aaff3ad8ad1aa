// Rule 9: the RTS/CTS handshake before a long unicast transmission.

#include "testbed/radio/channel.hpp"

namespace ridgecast::testbed {
namespace {

constexpr unsigned kHandshakeFailuresPerAttempt = 7;

}  // namespace

void Channel::decide_handshake(Radio& sender) {
  const RadioTime start = sender.emission.start;
  Radio* receiver = find_receiver(sender, sender.queue.get_selected_frame(0).destination);
  if (receiver != nullptr) start_sensing(*receiver);
  if (receiver == nullptr || receiver->access.is_silenced(start) ||
      draw_outcome(sender, *receiver, receiver->node, start, now()) != FrameOutcome::delivered) {
    return schedule_event(sender.emission.end, sender, EventType::transmission_end);
  }
  sender.handshake = Handshake::succeeded;
  sender.handshake_peer = receiver;
  sender.emission.end = start + kHandshakeTime + begin_attempts(sender);
  for (Radio* other : transmitters_) {
    if (!can_conflict(sender, *other)) continue;
    for (Emission& copy : other->interferers) {
      if (copy.radio == &sender && copy.start == start) copy = sender.emission;
    }
  }
  silence_neighbors(*receiver, sender.emission);
  occupy_channel(sender);
  schedule_data_end(sender);
}

void Channel::silence_neighbors(Radio& receiver, const Emission& emission) {
  update_neighbors(receiver);
  for (Radio* other : receiver.sensing_radios) silence_radio(receiver, *other, emission);
  visit_listeners(receiver, [&](Radio& other) { silence_radio(receiver, other, emission); });
}

void Channel::silence_radio(Radio& receiver, Radio& other, const Emission& emission) {
  // A busy radio senses either a third radio or the sender, to which it defers anyway.
  if (other.access.is_busy(now()) || other.is_jammer()) return;
  LinkState& link = receiver.links[other.node];
  loss_.update_state(link, receiver, other, now(), get_random());
  if (!link.is_faded) other.access.silence_radio(emission.start, emission.end);
}

void Channel::finish_failed_handshake(Radio& sender) {
  const ModelFrame& first = sender.queue.get_selected_frame(0);
  record_usage(sender, first.destination, first.kind,
               {.airtime = kFailedHandshakeTime, .failed_handshake_count = 1});
  const QueueIndex queue = sender.queue.get_selected_queue();
  if (++sender.handshake_failure_counts[queue] < kHandshakeFailuresPerAttempt) {
    return sender.access.double_window(queue);
  }
  sender.handshake_failure_counts[queue] = 0;
  sender.access.reset_window(queue);
  const std::size_t frame_count = sender.queue.get_selected_count();
  if (sender.device.has_transmit_status) {
    sender.counters.add_attempts(first.destination, frame_count, frame_count);
  }
  for (std::size_t index = 0; index < frame_count; ++index) {
    ModelFrame& frame = sender.queue.get_selected_frame(index);
    if (++frame.attempt_count > settings_.retry_limit) frame.contents.reset();
  }
}

}  // namespace ridgecast::testbed
