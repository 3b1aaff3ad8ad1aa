#pragma once

#include "link/link_layer.hpp"
#include "link/messages.hpp"

namespace ridgecast {

/// Captures the symbols that neighbours send to each other on the backbone's radios, while this
/// node requests any live feed. No driver reports whether a radio can do so; only captured symbols
/// show it.
class SymbolCapture {
 public:
  /// Gets each captured symbol. Nothing has authenticated its sender.
  using SymbolHandler = std::function<void(Neighbor sender, const SymbolHeader&, const Buffer&)>;

  SymbolCapture(Environment& environment, LinkLayer& link, SymbolHandler on_symbol);
  SymbolCapture(const SymbolCapture&) = delete;
  SymbolCapture& operator=(const SymbolCapture&) = delete;
  ~SymbolCapture();

  /// Captures for the next few segment durations.
  void extend_capture();
  /// Applies that time and the CPU's limits. Call it a few times a second.
  void update_filter();
  /// Records that a neighbour has sent symbols which this node should have captured.
  void record_shared_transmission();
  /// Returns true if a frame has been captured, and the shared transmissions since then have not
  /// all been missed for long.
  bool is_working() const;

 private:
  void on_frame(Neighbor sender, const Frame& frame);

  Environment& environment_;
  LinkLayer& link_;
  SymbolHandler on_symbol_;
  std::vector<FaceId> faces_;
  TimePoint expiry_;
  std::optional<CaptureFilter> filter_;
  bool has_captured_ = false;
  /// The first shared transmission since the latest captured frame.
  std::optional<TimePoint> missed_at_;
};

/// Returns true if only poles and cameras use `link`, and can hear each other's unicasts on it.
inline bool can_share_unicasts(const LinkProperties& link) {
  return link.is_backbone_radio() && !link.is_access;
}

}  // namespace ridgecast
