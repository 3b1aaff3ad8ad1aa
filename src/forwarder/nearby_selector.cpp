#include "forwarder/transport_tuning.hpp"
#include "forwarder/upstream_selector.hpp"
#include "sharing/copy_locator.hpp"

namespace ridgecast {
namespace {

class NearbySelector final : public UpstreamSelector {
 public:
  NearbySelector(const Scheduler& scheduler, RouteView& router, sharing::CopyLocator& locator,
                 NodeId local_id, std::unique_ptr<UpstreamSelector> fallback)
      : scheduler_(scheduler),
        router_(router),
        locator_(locator),
        local_id_(local_id),
        fallback_(std::move(fallback)) {}

  Choice select_upstream(PendingEntry& entry, const RequestTerms& terms) override {
    TargetSelection& selection = entry.selection;
    if (selection.copy.is_in_use()) {
      // A node that is itself a target waits for no neighbour, so no two wait for each other.
      if (entry.upstream.neighbor && !entry.recovery.has_corrupt_frame() &&
          terms.target != local_id_ &&
          entry.get_complete_layer_count() < selection.copy.layer_count)
        return entry.upstream.neighbor;
      if (!entry.upstream.neighbor)
        locator_.report_missing_copy(entry.get_key().stream, selection.copy.holder);
      entry.upstream.neighbor.reset();
      selection.copy.layer_count = 0;
      // The next hop counts only a first request as demand.
      entry.recovery.reset_sequence();
    }
    const auto source = entry.upstream.neighbor ? std::nullopt : request_copy(entry, terms);
    if (!source) return fallback_->select_upstream(entry, terms);
    selection.search.operation.reset();
    if (!source->pole) return std::nullopt;
    ++selection.copy.request_count;
    selection.copy.holder = source->pole->id;
    selection.copy.layer_count = source->layer_count;
    return source->pole->neighbor;
  }

  void avoid_neighbor(Neighbor neighbor, Duration duration) override {
    fallback_->avoid_neighbor(neighbor, duration);
  }
  void report_delivery_failure(Neighbor neighbor, StreamId stream) override {
    fallback_->report_delivery_failure(neighbor, stream);
  }
  void expect_reply(Neighbor neighbor) override { fallback_->expect_reply(neighbor); }
  void report_liveness(Neighbor neighbor, bool has_replied) override {
    fallback_->report_liveness(neighbor, has_replied);
  }

 private:
  std::optional<sharing::CopySource> request_copy(const PendingEntry& entry,
                                                  const RequestTerms& terms) {
    const TargetSelection& selection = entry.selection;
    const Stream& stream = *entry.state.stream;
    const bool is_target_given = terms.target != NodeId{};
    const unsigned layer_count = std::max(terms.playback_layer_count, terms.transfer_layer_count);
    // New live segments follow the stream's tree, and new custody has no other copy yet.
    const bool is_new = entry.state.estimate_publication_time(entry.segment_number) >
                        scheduler_.now() - kMaxRequestLifetime;
    const bool is_custody =
        terms.playback_layer_count == 0 && is_target_given && terms.target != local_id_;
    if (layer_count == 0 || is_new || is_custody || entry.is_part()) return std::nullopt;

    NodeId target =
        scheduler_.now() < entry.state.holder_expiry ? entry.state.holder : stream.origin;
    if (selection.search.has_found_target) target = selection.target;
    if (is_target_given) target = terms.target;
    const auto route =
        target == selection.failed_target ? std::nullopt : router_.find_route(target);
    // A phone may have left, so it is not worth a frozen player's time while a route exists.
    const bool has_time =
        scheduler_.now() < entry.created_at + (terms.expiry - entry.created_at) / 4;
    // A cell can list more absent phones than there is time to try, so after that time no upload
    // starts unless a search has failed.
    const bool may_overrun =
        selection.search.has_failed || locator_.get_phone_copies().is_uploading(entry.get_key());
    return locator_.request_copy(
        {.stream = stream,
         .segment = entry.segment_number,
         .held_layer_count = entry.get_complete_layer_count(),
         .layer_count = layer_count,
         .route = route,
         .may_ask_neighbors =
             target != local_id_ &&
             selection.copy.request_count < (route ? 1 : kTransportTuning.max_copy_request_count),
         .may_ask_phones = route ? has_time && !terms.is_urgent : has_time || may_overrun});
  }

  const Scheduler& scheduler_;
  RouteView& router_;
  sharing::CopyLocator& locator_;
  NodeId local_id_;
  std::unique_ptr<UpstreamSelector> fallback_;
};

}  // namespace

std::unique_ptr<UpstreamSelector> create_nearby_selector(
    const Scheduler& scheduler, RouteView& router, sharing::CopyLocator& locator, NodeId local_id,
    std::unique_ptr<UpstreamSelector> fallback) {
  return std::make_unique<NearbySelector>(scheduler, router, locator, local_id,
                                          std::move(fallback));
}

}  // namespace ridgecast
