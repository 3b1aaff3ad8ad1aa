#pragma once

#include <map>

#include "node/node.hpp"

namespace ridgecast::gateway {

/// The replays that the crew offers to the viewers of live feeds. A pole that has such viewers
/// fetches an offered replay before it prompts them, so that their taps are cache hits.
class OfferFeed {
 public:
  static constexpr Duration kOfferLifetime = 30s;

  /// `on_change` runs from a timer when request_offer() may have another result.
  OfferFeed(Node& node, std::function<void()> on_change);
  ~OfferFeed();

  /// Returns the `offer` message for the viewers of `feed`, or null. The first call for an offer
  /// starts the fetch of its replay, and the message follows that of the first segment.
  std::shared_ptr<const std::string> request_offer(const ndn::Name& feed);
  /// Returns the message that removes a page's prompt.
  static std::shared_ptr<const std::string> get_end_message();

 private:
  struct Offer {
    std::uint64_t sequence = 0;
    StreamPtr replay;
    std::shared_ptr<const std::string> message;
    /// When pages get it. Absent until a page watches the feed.
    std::optional<TimePoint> release_at;
    bool is_released = false;
    OperationHandle fetch;
  };

  void update_offers();
  /// Fetches the base layers of the replay in order, from `segment` on.
  void prefetch_segments(Offer& offer, SegmentNumber segment);

  Node& node_;
  std::function<void()> on_change_;
  std::map<ndn::Name, Offer> offers_;
  Timer timer_;
};

}  // namespace ridgecast::gateway
