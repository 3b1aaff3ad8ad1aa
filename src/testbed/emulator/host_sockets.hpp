#pragma once

#include "base/buffer.hpp"
#include "testbed/emulator/emulator.hpp"

namespace ridgecast::testbed {

/// The TCP connections between the hosts of one run. Each pair has one for the radios and, so that
/// video never delays those, one for the pages' packets.
struct HostSockets {
  enum Purpose : std::uint8_t { radios, pages };

  /// The descriptors by host and purpose, which the caller owns; -1 for this host.
  std::vector<std::array<int, 2>> descriptors;
  /// That of the first host, from which all derive the site's keys.
  Duration wall_clock_start{};
};

/// Listens on this host's address, and blocks until it is connected to every other host. Throws
/// Failure if an address is invalid, a host does not appear, or one has another `run_digest`.
HostSockets connect_hosts(const EmulatorOptions& options, const Digest& run_digest,
                          Duration wall_clock_start);

}  // namespace ridgecast::testbed
