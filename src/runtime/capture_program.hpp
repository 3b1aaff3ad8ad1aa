#pragma once

#include <linux/filter.h>

#include "link/capture_filter.hpp"

namespace ridgecast {

/// Everything that selects a datagram on a monitor interface.
struct CaptureRules {
  /// Applies all but `filter`'s field prefixes, which need the decoded frame.
  bool accepts_addresses(LinkAddress sender, LinkAddress addressee) const {
    return sender != local_address && addressee != local_address && filter.accepts_sender(sender);
  }

  CaptureFilter filter;  ///< Within its limits.
  /// A monitor interface repeats what its own radio sends and receives.
  LinkAddress local_address{};
  std::uint16_t port = 0;
};

/// Returns a classic BPF program that applies `rules` to the frames of a monitor interface. BPF
/// has no loop, so an A-MSDU passes if `rules` accept the addresses of its first subframe.
std::vector<sock_filter> compile_capture_program(const CaptureRules& rules);

}  // namespace ridgecast
