#pragma once

#include <map>
#include <optional>

#include "base/cpu_limits.hpp"
#include "base/identifiers.hpp"
#include "base/random.hpp"
#include "base/scheduler.hpp"
#include "base/storage.hpp"

namespace ridgecast {

enum class RequestOutcome : std::uint8_t { data, refusal, timeout, cancelled };

struct BaseLayerDrop {
  SegmentKey key;
  std::size_t face_index = 0;
  /// For a unicast that expired: its receiver, and how long it had been ready to send.
  std::optional<LinkAddress> receiver{};
  Duration wait{};
};

/// Receives the events that a history needs to check the promises. The default ignores them.
class NodeObserver {
 public:
  virtual ~NodeObserver() = default;
  /// A client of this node began a request. `request_id` is unique until the node restarts.
  virtual void on_request_started(std::uint64_t /*request_id*/, TimePoint /*deadline*/) {}
  virtual void on_request_ended(std::uint64_t /*request_id*/, RequestOutcome /*outcome*/) {}
  /// This node began to fetch the lowest `layer_count` layers of `key` for a client.
  virtual void on_layers_requested(SegmentKey /*key*/, unsigned /*layer_count*/) {}
  /// This node dropped or refused a base layer for lack of capacity.
  virtual void on_base_layer_dropped(const BaseLayerDrop& /*drop*/) {}
  /// This publisher verified the acknowledgement of one layer by `custodian`.
  virtual void on_custody_acknowledged(SegmentKey /*key*/, unsigned /*layer*/,
                                       NodeId /*custodian*/) {}
  /// This pole found that it lacks layers of `segment_count` segments that it had acknowledged.
  virtual void on_custody_lost(std::size_t /*segment_count*/) {}
};

/// Named event counts, for paths that do not run for every chunk. Names are string literals;
/// a drop is counted as "drop.<reason>".
class Counters {
 public:
  void increment(std::string_view name, std::uint64_t amount = 1) { values_[name] += amount; }
  std::uint64_t get_value(std::string_view name) const {
    const auto found = values_.find(name);
    return found == values_.end() ? 0 : found->second;
  }
  const std::map<std::string_view, std::uint64_t>& get_values() const { return values_; }

 private:
  std::map<std::string_view, std::uint64_t> values_;
};

/// Everything but links that a driver injects into a node. It outlives the node.
struct Environment {
  Scheduler& scheduler;
  Random& random;
  Storage& storage;
  NodeObserver& observer;
  /// Returns the local Unix time, which may be arbitrarily wrong.
  std::function<std::chrono::seconds()> read_wall_clock = [] { return 0s; };
  BufferInterner* interner = nullptr;
  Counters counters;
  /// Returns for how long in all the driver's loop has been behind; see BacklogMeter. It is empty
  /// if the CPU is unlimited.
  std::function<Duration()> read_overload_time;
  CpuLimits cpu_limits;

  TimePoint now() const { return scheduler.now(); }
};

}  // namespace ridgecast
