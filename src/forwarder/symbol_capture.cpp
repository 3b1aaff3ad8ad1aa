#include "forwarder/symbol_capture.hpp"

#include "forwarder/transport_tuning.hpp"

namespace ridgecast {

SymbolCapture::SymbolCapture(Environment& environment, LinkLayer& link, SymbolHandler on_symbol)
    : environment_(environment), link_(link), on_symbol_(std::move(on_symbol)) {
  for (std::size_t face = 0; face < link.get_face_count(); ++face) {
    if (!can_share_unicasts(link.get_properties(face))) continue;
    faces_.push_back(face);
    link.get_face(face).get_device().set_capture_handler(
        [this, face = faces_.back()](LinkAddress sender, LinkAddress, const Frame& frame) {
          on_frame({face, sender}, frame);
        });
  }
}

SymbolCapture::~SymbolCapture() {
  for (const FaceId face : faces_)
    link_.get_face(face).get_device().set_capture_handler([](auto&&...) {});
}

void SymbolCapture::extend_capture() {
  const TimePoint now = environment_.now();
  if (std::exchange(expiry_, now + 3 * kSegmentDuration) <= now) update_filter();
}

void SymbolCapture::update_filter() {
  std::optional<CaptureFilter> filter;
  if (is_working()) {
    if (environment_.now() < expiry_) filter = {.field_prefixes = {encode_symbol_prefix()}};
  } else if (environment_.cpu_limits.is_capture_allowed) {
    // Any frame passes, so that routing messages give the answer before viewers come.
    filter.emplace();
  }
  if (std::exchange(filter_, filter) == filter) return;
  for (const FaceId face : faces_) link_.get_face(face).get_device().set_capture_filter(filter);
}

void SymbolCapture::record_shared_transmission() {
  const TimePoint now = environment_.now();
  if (!missed_at_) missed_at_ = now;
  if (now - *missed_at_ > kTransportTuning.capture_timeout) has_captured_ = false;
}

bool SymbolCapture::is_working() const {
  return environment_.cpu_limits.is_capture_allowed && has_captured_;
}

void SymbolCapture::on_frame(Neighbor sender, const Frame& frame) {
  environment_.counters.increment("forwarder.captured_frames");
  missed_at_.reset();
  if (!std::exchange(has_captured_, true)) update_filter();
  visit_messages(frame, [&](MessageType type, ByteSpan body) {
    const auto header =
        type == MessageType::block_symbol ? decode_symbol_header(body) : std::nullopt;
    if (header) on_symbol_(sender, *header, frame.fragment);
  });
}

}  // namespace ridgecast
