#pragma once

#include <boost/container/flat_map.hpp>

#include "link/link_layer.hpp"
#include "link/messages.hpp"

namespace ridgecast {

/// Captures the symbols that neighbours send to each other on the backbone's radios, for the live
/// feeds that this node requests. No driver reports whether a radio can do so; only
/// captured symbols show it.
class SymbolCapture {
 public:
  /// Gets each captured symbol. Nothing has authenticated its sender.
  using SymbolHandler = std::function<void(Neighbor sender, const SymbolHeader&, const Buffer&)>;

  SymbolCapture(Environment& environment, LinkLayer& link, SymbolHandler on_symbol);
  SymbolCapture(const SymbolCapture&) = delete;
  SymbolCapture& operator=(const SymbolCapture&) = delete;
  ~SymbolCapture();

  /// Captures `stream` for the next few segments. Returns false if the filter has no room for it.
  bool try_add_stream(StreamId stream);
  /// Removes the streams that are no longer requested. Call it a few times a second.
  void update_filter();
  /// Returns true if a symbol has been captured recently.
  bool is_working() const;

 private:
  void on_frame(Neighbor sender, const Frame& frame);

  Environment& environment_;
  LinkLayer& link_;
  SymbolHandler on_symbol_;
  std::vector<FaceId> faces_;
  boost::container::flat_map<StreamId, TimePoint> expiries_;
  /// Replacing a filter costs the kernel a compilation, so it lists streams rather than segments.
  std::optional<CaptureFilter> filter_;
  TimePoint captured_at_ = TimePoint::min();
};

/// Returns true if only poles and cameras use `link`, and can hear each other's unicasts on it.
inline bool can_share_unicasts(const LinkProperties& link) {
  return link.is_backbone_radio() && !link.is_access;
}

}  // namespace ridgecast
