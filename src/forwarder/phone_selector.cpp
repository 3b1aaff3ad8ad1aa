#include "forwarder/peer_discovery.hpp"
#include "forwarder/transport_tuning.hpp"
#include "forwarder/upstream_selector.hpp"

namespace ridgecast {
namespace {

class PhoneSelector final : public UpstreamSelector {
 public:
  PhoneSelector(Environment& environment, LinkLayer& link, Router& router,
                const ContentStore* shared_store, std::function<void()> on_peer_found)
      : environment_(environment),
        router_(router),
        peers_(environment, link, router, shared_store, std::move(on_peer_found)) {}

  Choice select_upstream(PendingEntry& entry, const RequestTerms& terms) override {
    const std::optional<Neighbor> pole = router_.find_pole();
    const Duration waited = environment_.now() - entry.recovery.get_wait_start();
    if (pole && !entry.selection.failed_target) return pole;
    if (pole && waited > kTransportTuning.peer_timeout && !entry.upstream.neighbor)
      return tl::unexpected(ErrorCode::no_route);
    if (!pole && !entry.upstream.neighbor && waited < kTransportTuning.pole_timeout &&
        !peers_.has_peer())
      return std::nullopt;
    // Playback can do with a peer that has only the base layer.
    const unsigned layer_count = std::max(
        1U, std::min<unsigned>(entry.get_complete_layer_count() + 1, terms.transfer_layer_count));
    const std::optional<Neighbor> peer = peers_.find_peer({entry.get_key(), layer_count}, !pole);
    if (peer) entry.selection.target = to_peer_target(peer->address);
    return peer;
  }

  void avoid_neighbor(Neighbor neighbor, Duration duration) override {
    peers_.reject_peer(neighbor, duration);
  }

  void report_delivery_failure(Neighbor neighbor, StreamId stream) override {
    router_.report_delivery_failure(neighbor, stream);
  }

  void report_liveness(Neighbor neighbor, bool has_replied) override {
    has_replied ? router_.report_reply(neighbor) : router_.report_silence(neighbor);
  }

 private:
  Environment& environment_;
  Router& router_;
  PeerDiscovery peers_;
};

}  // namespace

std::unique_ptr<UpstreamSelector> create_phone_selector(Environment& environment, LinkLayer& link,
                                                        Router& router,
                                                        const ContentStore* shared_store,
                                                        std::function<void()> on_peer_found) {
  return std::make_unique<PhoneSelector>(environment, link, router, shared_store,
                                         std::move(on_peer_found));
}

}  // namespace ridgecast
