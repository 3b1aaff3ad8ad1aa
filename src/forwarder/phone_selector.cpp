#include "forwarder/peer_discovery.hpp"
#include "forwarder/upstream_selector.hpp"

namespace ridgecast {
namespace {

/// A pole answers a solicitation within this time, so a handover causes no peer query.
constexpr Duration kPoleTimeout = 150ms;
/// How long a phone looks for a peer once its pole has refused.
constexpr Duration kPeerTimeout = 700ms;

class PhoneSelector final : public UpstreamSelector {
 public:
  PhoneSelector(ForwarderContext& context, std::function<void()> on_peer_found)
      : context_(context), peers_(context, std::move(on_peer_found)) {}

  Choice select_upstream(PendingEntry& entry, const DemandTerms& /*terms*/) override {
    const std::optional<Neighbor> pole = context_.router.find_pole();
    const Duration waited = context_.now() - entry.upstream.waiting_since;
    if (pole && !entry.upstream.failed_target) return pole;
    if (pole && waited > kPeerTimeout && !entry.upstream.neighbor)
      return tl::unexpected(ErrorCode::no_route);
    if (!pole && !entry.upstream.neighbor && waited < kPoleTimeout && !peers_.has_peer())
      return std::nullopt;
    const std::optional<Neighbor> peer = peers_.find_peer(entry.get_key(), !pole);
    if (peer) entry.upstream.target = to_peer_target(peer->address);
    return peer;
  }

  void avoid_neighbor(Neighbor neighbor, Duration duration) override {
    peers_.reject_peer(neighbor, duration);
  }

 private:
  ForwarderContext& context_;
  PeerDiscovery peers_;
};

}  // namespace

std::unique_ptr<UpstreamSelector> create_phone_selector(ForwarderContext& context,
                                                        std::function<void()> on_peer_found) {
  return std::make_unique<PhoneSelector>(context, std::move(on_peer_found));
}

}  // namespace ridgecast
