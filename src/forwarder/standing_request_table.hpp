#pragma once

#include <map>
#include <vector>

#include "link/link_device.hpp"
#include "link/messages.hpp"

namespace ridgecast {

/// The standing requests that one face has accepted. Each stands for the same request for each of a
/// live feed's next segments, so that neither a request nor a status crosses the link for those.
/// StandingRequester is the other end. journal/standing-requests.md has the measurements.
class StandingRequestTable {
 public:
  static constexpr std::size_t kMaxRequestCount = 2048;

  struct Repetition {
    LinkAddress receiver{};
    BlockRequest request;
    /// The ceiling that the receiver assumes for the segment.
    std::uint8_t reported_ceiling = 0;
  };

  /// Replaces the standing request of `receiver` for the stream of `request`, which must have a
  /// `repeat_delay`. It does nothing if the table is full.
  void add_request(LinkAddress receiver, const BlockRequest& request, TimePoint now);
  void erase_request(LinkAddress receiver, StreamId stream) { entries_.erase({receiver, stream}); }
  /// Returns false if `receiver` has no standing request for `stream`.
  bool try_record_ceiling(LinkAddress receiver, StreamId stream, std::uint8_t ceiling);

  /// Returns the requests that are due, and erases the standing requests that end with them.
  std::vector<Repetition> take_due_repetitions(TimePoint now);
  /// Returns TimePoint::max() if the table is empty.
  TimePoint find_next_repeat_time() const;

 private:
  struct Entry {
    /// The request for the next segment, without its lifetime.
    BlockRequest request;
    SegmentNumber last_segment = 0;
    TimePoint repeat_at;
    TimePoint expiry;
    std::uint8_t reported_ceiling = 0;
  };

  std::map<std::pair<LinkAddress, StreamId>, Entry> entries_;
};

}  // namespace ridgecast
