#include "testbed/radio/capture_model.hpp"

namespace ridgecast::testbed {
namespace {

constexpr RadioTime kResponseTime = 44us;
/// The RTS takes 52 µs, and the CTS follows after 16 µs.
constexpr RadioTime kClearToSendOffset = 68us;
constexpr double kLossPerDecibel = 0.1;

/// An altered frame has only its wire form, in which a socket filter skips the LpPacket's type and
/// its length of one or three bytes.
ByteSpan get_filtered_bytes(const ModelFrame& frame) {
  if (!frame.is_altered) return frame.contents->get_fields();
  const ByteSpan wire = frame.contents->fragment;
  return wire.subspan(std::min<std::size_t>(wire[1] == 253 ? 4 : 2, wire.size()));
}

/// Returns true if no prefix of at most `size` bytes distinguishes `first` from `second`.
bool have_equal_heads(ByteSpan first, ByteSpan second, std::size_t size) {
  return std::ranges::equal(first.first(std::min(size, first.size())),
                            second.first(std::min(size, second.size())));
}

/// The sender chooses its rate for the addressee, so a weaker signal loses more frames.
double compute_chance_factor(const Radio& sender, const Radio* addressee, const Radio& overhearer) {
  if (addressee == nullptr) return 1;
  const double distance_m = compute_distance(sender.position, overhearer.position);
  const double addressee_distance_m = compute_distance(sender.position, addressee->position);
  if (distance_m <= addressee_distance_m) return 1;
  return std::max(0.0, 1 - kLossPerDecibel * 20 * std::log10(distance_m / addressee_distance_m));
}

ModelFrame copy_frame(const ModelFrame& frame) {
  return {.contents = std::make_unique<Frame>(*frame.contents),
          .destination = frame.destination,
          .wire_size = frame.wire_size,
          .kind = frame.kind,
          .is_traced = frame.is_traced,
          .is_altered = frame.is_altered};
}

}  // namespace

void CaptureModel::set_filter(Radio& radio, std::optional<CaptureFilter> filter) {
  if (!radio.has_monitor) return;
  if (radio.capture_filter) --filter_count_;
  radio.capture_filter = filter ? std::make_unique<CaptureFilter>(std::move(*filter)) : nullptr;
  if (!radio.capture_filter) return;
  ++filter_count_;
  for (const Bytes& prefix : radio.capture_filter->field_prefixes)
    max_prefix_size_ = std::max(max_prefix_size_, prefix.size());
}

void CaptureModel::add_responses(const Radio& sender, const Radio& addressee,
                                 std::span<Radio* const> transmitters) {
  if (responses_.size() >= response_limit_) {
    RadioTime earliest_start = sender.emission.start;
    for (const Radio* radio : transmitters)
      earliest_start = std::min(earliest_start, radio->emission.start);
    std::erase_if(responses_,
                  [&](const Emission& response) { return response.end <= earliest_start; });
    response_limit_ = responses_.size() * 5 / 4 + 8;
  }
  const auto add_response = [&](RadioTime start) {
    responses_.push_back({addressee.position, start, start + kResponseTime});
  };
  if (sender.handshake == Handshake::succeeded)
    add_response(sender.emission.start + kClearToSendOffset);
  add_response(sender.emission.end - kResponseTime);
}

void CaptureModel::capture_aggregate(Radio& sender, const Radio* addressee, Duration time,
                                     NotificationSink& sink) {
  slots_.clear();
  captures_.clear();
  for (const BroadcastReceiver& overhearer : sender.receivers) {
    const Radio& radio = *overhearer.radio;
    if (!radio.capture_filter || &radio == addressee || overhearer.is_partitioned ||
        !radio.capture_filter->accepts_sender(to_link_address(sender.node))) {
      continue;
    }
    if (slots_.empty()) prepare_aggregate(sender);
    draw_captures(sender, overhearer, compute_chance_factor(sender, addressee, radio));
  }
  notify_captures(sender, time, sink);
}

void CaptureModel::prepare_aggregate(Radio& sender) {
  RadioTime start = sender.emission.start + sender.get_handshake_time();
  RadioTime end = start + kPreambleTime;
  for (std::size_t index = 0; index < sender.queue.get_selected_count(); ++index, start = end) {
    const ModelFrame& frame = sender.queue.get_selected_frame(index);
    end += compute_frame_time(frame.wire_size, sender.emission_mbps);
    FrameSlot slot{start, end};
    if (!frame.kind.is_tcp()) slot.fields = get_filtered_bytes(frame);
    slot.repeats_verdict = index > 0 && slot.fields && slots_.back().fields &&
                           have_equal_heads(*slot.fields, *slots_.back().fields, max_prefix_size_);
    slots_.push_back(slot);
  }
  nearby_emissions_ = sender.interferers;
  const double radius_m = settings_.range_m + settings_.interference_range_m;
  // The sender's own responses lie before the preamble and after the last frame.
  for (const Emission& response : responses_) {
    if (response.end > slots_.front().start && response.start < end &&
        is_within_range(response.position, sender.position, radius_m)) {
      nearby_emissions_.push_back(response);
    }
  }
}

bool CaptureModel::has_collision(RadioTime start, RadioTime end) const {
  return std::ranges::any_of(audible_emissions_, [&](const Emission& other) {
    return other.start < end && start < other.end;
  });
}

void CaptureModel::draw_captures(Radio& sender, const BroadcastReceiver& overhearer,
                                 double chance_factor) {
  const Radio& radio = *overhearer.radio;
  audible_emissions_.clear();
  for (const Emission& other : nearby_emissions_) {
    if (is_within_range(other.position, radio.position, settings_.interference_range_m))
      audible_emissions_.push_back(other);
  }
  const RadioTime preamble_start = slots_.front().start;
  if (chance_factor == 0 || has_collision(preamble_start, preamble_start + kPreambleTime)) return;
  // The same link carries the sender's broadcasts and its unicasts to this radio.
  LinkState& link = sender.links[overhearer.node];
  loss_.update_state(link, sender, radio, preamble_start, random_);
  if (link.is_faded || random_.draw_fraction() < settings_.capture_miss) return;

  bool is_accepted = false;
  for (std::size_t first = 0; first < slots_.size(); first += kMaxCaptureBatch) {
    std::uint64_t mask = 0;
    for (std::size_t bit = 0; bit < std::min(kMaxCaptureBatch, slots_.size() - first); ++bit) {
      const FrameSlot& slot = slots_[first + bit];
      if (!slot.repeats_verdict)
        is_accepted = slot.fields && radio.capture_filter->accepts_fields(*slot.fields);
      if (!is_accepted || has_collision(slot.start, slot.end)) continue;
      loss_.update_state(link, sender, radio, slot.start, random_);
      const double chance = link.is_faded ? 0 : (1 - link.independent_loss) * chance_factor;
      mask |= std::uint64_t{random_.draw_fraction() < chance} << bit;
    }
    if (mask != 0) captures_.push_back({overhearer, first, mask});
  }
}

void CaptureModel::notify_captures(Radio& sender, Duration time, NotificationSink& sink) const {
  // All overhearers share one copy of each frame, because the original may stay for a retry.
  for (std::size_t first = 0; first < slots_.size(); first += kMaxCaptureBatch) {
    std::uint64_t union_mask = 0;
    for (const Capture& capture : captures_) {
      if (capture.first_index == first) union_mask |= capture.frame_mask;
    }
    if (union_mask == 0) continue;
    const auto frames = std::make_shared<FrameBatch>(std::bit_width(union_mask));
    for (std::size_t bit = 0; bit < frames->size(); ++bit) {
      if ((union_mask >> bit & 1) != 0)
        (*frames)[bit] = copy_frame(sender.queue.get_selected_frame(first + bit));
    }
    for (const auto& [recipient, first_index, frame_mask] : captures_) {
      if (first_index != first) continue;
      sink.add_notification({.time = time,
                             .node = recipient.node,
                             .face = recipient.face,
                             .type = Notification::Type::frames_captured,
                             .sender = sender.node,
                             .addressee = frames->back().destination,
                             .frames = frames,
                             .captured_mask = frame_mask});
    }
  }
}

}  // namespace ridgecast::testbed
