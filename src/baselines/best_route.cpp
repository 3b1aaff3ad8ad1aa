#include "baselines/best_route.hpp"

namespace ridgecast::baselines {

std::optional<BestRoute::Route> BestRoute::select_route(const Stream& stream, SegmentNumber segment,
                                                        std::optional<NodeId> holder,
                                                        bool is_for_viewer) {
  Router& router = context_.router;
  const auto to_route = [&](std::optional<Neighbor> next_hop) {
    return next_hop ? std::optional(Route{*next_hop, holder}) : std::nullopt;
  };
  if (!context_.config.local_id) return to_route(router.find_pole());
  if (!holder) {
    if (context_.config.local_id == stream.origin) {
      if (!stream.segment_count && context_.archive.find_last_segment(stream.id) < segment)
        return std::nullopt;
    } else if (const auto next_hop = router.select_next_hop(stream.origin, stream.id, {})) {
      if (is_for_viewer) router.mark_stream_watched(stream.id, stream.origin);
      return to_route(next_hop);
    }
    holder = find_holder({stream.id, segment});
  }
  return holder ? to_route(router.select_next_hop(*holder, std::nullopt, {})) : std::nullopt;
}

std::optional<NodeId> BestRoute::find_holder(SegmentKey key) {
  std::erase_if(holders_, [&](const auto& item) {
    return !item.second.search && item.second.expiry <= context_.environment.now();
  });
  const bool is_new = !holders_.contains(key);
  Holder& holder = holders_[key];
  if (is_new) {
    holder.search = context_.router.find_holder(
        {key},
        [this, &holder](const Result<FoundHolder>& found) {
          if (found) holder.id = found->id;
          holder.expiry = context_.environment.now() + (found ? 10s : 1s);
          holder.search.reset();
        },
        nullptr);
  }
  return holder.id;
}

}  // namespace ridgecast::baselines
