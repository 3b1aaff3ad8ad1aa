#pragma once

#include "forwarder/airtime_report.hpp"
#include "link/face.hpp"

namespace ridgecast {

/// The share of one face's channel for the enhancement layers of custody and downloads.
class TransferShare {
 public:
  struct Conditions {
    /// The playback of this node and its neighbours.
    PlaybackLoad playback;
    /// Nobody watches within two hops.
    bool is_idle = false;
    bool has_backlog = false;
    /// How many neighbours have a backlog too.
    std::size_t other_sender_count = 0;
  };

  TransferShare(Face& face, NodeRole role) : face_(face), role_(role) {}

  void update_share(const Conditions& conditions);
  double get_share() const { return share_; }

 private:
  double compute_share(const Conditions& conditions) const;
  double compute_unreported_factor(const Conditions& conditions) const;

  Face& face_;
  NodeRole role_;
  /// The share of the recent past in which transfers were waiting.
  double backlog_ratio_ = 0;
  double share_ = 1;
};

}  // namespace ridgecast
