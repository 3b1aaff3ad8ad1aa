#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "testbed/radio/port.hpp"

namespace ridgecast::testbed {

/// Keeps the payloads of a host's frames while the model, on another host, has only their headers
/// and sizes.
class FrameStore {
 public:
  /// `plan` outlives the store.
  explicit FrameStore(const SitePlan& plan) : plan_(plan) {}

  /// Replaces each payload of `submission` that the model does not read with a reference.
  void store_payloads(const Port& sender, Submission& submission);
  /// Returns null if the frame has expired, which takes longer than a radio keeps one.
  const Frame* find_frame(ByteSpan reference) const;

 private:
  /// The frames of one access category of one port, which leave the radio about in order.
  struct Queue {
    std::uint32_t first_serial = 0;
    std::deque<std::pair<Duration, Frame>> frames;
  };

  const SitePlan& plan_;
  boost::unordered_flat_map<std::uint32_t, Queue> queues_;
};

}  // namespace ridgecast::testbed
