#include "forwarder/symbol_capture.hpp"

#include "forwarder/transport_tuning.hpp"

namespace ridgecast {

SymbolCapture::SymbolCapture(Environment& environment, LinkLayer& link, SymbolHandler on_symbol)
    : environment_(environment), link_(link), on_symbol_(std::move(on_symbol)) {
  for (FaceId face = 0; face < link.get_face_count(); ++face) {
    if (!can_share_unicasts(link.get_properties(face))) continue;
    faces_.push_back(face);
    link.get_face(face).get_device().set_capture_handler(
        [this, face](LinkAddress sender, LinkAddress, const Frame& frame) {
          on_frame({face, sender}, frame);
        });
  }
}

SymbolCapture::~SymbolCapture() {
  for (const FaceId face : faces_)
    link_.get_face(face).get_device().set_capture_handler([](auto&&...) {});
}

bool SymbolCapture::try_add_stream(StreamId stream) {
  if (faces_.empty() ||
      (expiries_.size() >= CaptureFilter::kMaxPrefixCount && !expiries_.contains(stream)))
    return false;
  if (expiries_.insert_or_assign(stream, environment_.now() + 3 * kSegmentDuration).second)
    update_filter();
  return true;
}

void SymbolCapture::update_filter() {
  const auto is_expired = [&](const auto& item) { return item.second <= environment_.now(); };
  expiries_.erase(std::remove_if(expiries_.begin(), expiries_.end(), is_expired), expiries_.end());
  std::optional<CaptureFilter> filter;
  if (!expiries_.empty() && environment_.cpu_limits.is_capture_allowed) {
    filter.emplace();
    for (const auto& [stream, expiry] : expiries_)
      filter->field_prefixes.push_back(encode_symbol_prefix(stream));
  }
  if (std::exchange(filter_, filter) == filter) return;
  for (const FaceId face : faces_) link_.get_face(face).get_device().set_capture_filter(filter);
}

bool SymbolCapture::is_working() const {
  return environment_.cpu_limits.is_capture_allowed &&
         captured_at_ > environment_.now() - kTransportTuning.capture_memory;
}

void SymbolCapture::on_frame(Neighbor sender, const Frame& frame) {
  environment_.counters.increment("forwarder.captured_frames");
  visit_messages(frame, [&](MessageType type, ByteSpan body) {
    const auto header =
        type == MessageType::block_symbol ? decode_symbol_header(body) : std::nullopt;
    if (!header) return;
    captured_at_ = environment_.now();
    on_symbol_(sender, *header, frame.fragment);
  });
}

}  // namespace ridgecast
