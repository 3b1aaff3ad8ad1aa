#pragma once

#include <map>

#include "content/segment_transport.hpp"

namespace ridgecast {

/// The streams and viewers of SegmentTransport::prioritize_stream().
class PriorityViewers {
 public:
  /// What each enhancement layer of such a viewer bids. A phone bids 1.
  static constexpr float kEnhancementBid = 100'000;

  void add_viewer(StreamId stream, std::optional<ViewerId> viewer, TimePoint now) {
    std::erase_if(expiries_, [&](const auto& item) { return item.second <= now; });
    for (const Key& key : {Key(stream, std::nullopt), Key(stream, viewer)}) {
      if (expiries_.size() < kMaxEntryCount || expiries_.contains(key))
        expiries_[key] = now + kPriorityLifetime;
    }
  }

  /// With no `viewer`, returns true if any viewer of `stream` has priority.
  bool has_priority(StreamId stream, std::optional<ViewerId> viewer, TimePoint now) const {
    const auto found = expiries_.find({stream, viewer});
    return found != expiries_.end() && found->second > now;
  }

  /// The base layer's bid stays, since each hop takes it for the number of viewers.
  static void raise_bids(auto& bids, unsigned layer_count = kMaxLayerCount) {
    for (unsigned layer = 1; layer < layer_count; ++layer) bids[layer] += kEnhancementBid;
  }

 private:
  using Key = std::pair<StreamId, std::optional<ViewerId>>;
  static constexpr std::size_t kMaxEntryCount = 256;

  std::map<Key, TimePoint> expiries_;
};

}  // namespace ridgecast
