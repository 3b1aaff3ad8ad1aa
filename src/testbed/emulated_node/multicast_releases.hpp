#pragma once

#include <atomic>

#include "testbed/radio/traffic.hpp"

namespace ridgecast::testbed {

/// The bytes that each port's multicast socket has released, in memory that the emulator shares
/// with its daemons. Linux wakes no process for them, so the emulator sends no record either.
class MulticastReleases {
 public:
  /// Creates the memory.
  explicit MulticastReleases(std::size_t node_count);
  /// Maps the memory of the object whose get_path() returned `path`.
  explicit MulticastReleases(const std::string& path);
  MulticastReleases(const MulticastReleases&) = delete;
  ~MulticastReleases();

  std::string get_path() const;
  void add_bytes(NodeIndex node, FaceId face, std::uint32_t size) { nodes_[node].at(face) += size; }
  std::uint32_t take_bytes(NodeIndex node, FaceId face) {
    return nodes_[node].at(face).exchange(0);
  }

 private:
  /// By face; one cache line.
  using NodeCounters = std::array<std::atomic<std::uint32_t>, 16>;

  void map_memory();

  int descriptor_;
  std::span<NodeCounters> nodes_;
};

}  // namespace ridgecast::testbed
