#pragma once

#include "forwarder/context.hpp"

namespace ridgecast {

/// Pauses a face's enhancement layers while a base layer is at risk on its channel. Alerts on the
/// backbone extend the pause to the nodes that can interfere with this one.
class BaseDistress {
 public:
  static constexpr Duration kMaxPause = 2500ms;
  static constexpr unsigned kMaxHopCount = 3;

  explicit BaseDistress(ForwarderContext& context);

  /// Pauses enhancement layers around `face` for `duration`, or for kMaxPause if that is shorter.
  void pause_enhancements(Face& face, Duration duration, unsigned max_hop_count = kMaxHopCount);
  bool are_enhancements_paused(const Face& face) const {
    return context_.now() < face_expiries_[face.get_id()];
  }
  /// Sets the number of viewers whose flows share the channel of `face`.
  void set_viewer_count(const Face& face, double count) { viewer_counts_[face.get_id()] = count; }
  /// Returns true if a needless pause around `face` would lower the quality for many viewers.
  bool is_pause_costly(const Face& face) const;

 private:
  /// An alert has the rest of the pause for each scope. Scope 0 is the neighbours' access radios,
  /// and scope n the backbone radios within n hops.
  static constexpr std::size_t kScopeCount = 1 + kMaxHopCount;

  /// Returns true if this node has so many neighbours that two hops cover its interference range.
  bool is_mesh_dense() const;
  void on_alert(Neighbor sender, ByteSpan alert);
  void extend_pause(FaceId face, TimePoint expiry);
  void extend_alert(std::size_t scope, TimePoint expiry);
  void broadcast_alert();
  void resume_faces();

  ForwarderContext& context_;
  std::vector<TimePoint> face_expiries_;
  std::vector<double> viewer_counts_;
  std::array<TimePoint, kScopeCount> scope_expiries_{};
  Duration alert_interval_{};
  Timer alert_timer_;
  Timer resume_timer_;
};

}  // namespace ridgecast
