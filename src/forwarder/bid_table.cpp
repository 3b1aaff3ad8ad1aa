#include "forwarder/bid_table.hpp"

#include "content/stream.hpp"

namespace ridgecast {
namespace {

constexpr Duration kBidLifetime = kSegmentDuration + 1s;

}  // namespace

void BidTable::set_bids(Neighbor receiver, const LayerBids& bids, TimePoint now) {
  const auto is_expired = [&](const auto& item) { return item.second.expiry <= now; };
  items_.erase(std::remove_if(items_.begin(), items_.end(), is_expired), items_.end());
  items_[receiver] = {bids, now + kBidLifetime};
}

LayerBids BidTable::sum_bids(TimePoint now) const {
  LayerBids sum{};
  for (const auto& [receiver, item] : items_) {
    if (now < item.expiry) std::ranges::transform(sum, item.bids, sum.begin(), std::plus());
  }
  return sum;
}

}  // namespace ridgecast
