#include "forwarder/shared_demand.hpp"

namespace ridgecast {
namespace {

/// Even a listener that needs no repair costs its requests and manifests.
constexpr double kMinShare = 0.05;

void share_layer(std::span<const SharedDemand> siblings, unsigned layer) {
  const bool is_in_use = std::ranges::any_of(
      siblings, [&](const SharedDemand& flow) { return layer < flow.demand->used_layer_count; });
  const auto is_payer = [&](const SharedDemand& flow) {
    return !is_in_use || layer < flow.demand->used_layer_count;
  };
  // The least weight keeps the shares defined if no bid is left.
  const auto get_weight = [&](const SharedDemand& flow) { return flow.demand->bids[layer] + 1e-6; };
  const ListenerState* addressee = nullptr;
  double total_weight = 0;
  for (const SharedDemand& flow : siblings) {
    if (!is_payer(flow)) continue;
    total_weight += get_weight(flow);
    if (addressee == nullptr || flow.listener->compute_rank() > addressee->compute_rank())
      addressee = flow.listener;
  }
  // A neighbour that cannot capture pays for a whole copy, which the listeners then get for free.
  const double shared_part = addressee->is_listener ? 1 - addressee->get_repair_ratio() : 0;
  for (const SharedDemand& flow : siblings) {
    if (!flow.listener->is_listener) continue;
    flow.demand->copy_shares[layer] =
        std::max(flow.listener->get_repair_ratio() +
                     (is_payer(flow) ? shared_part * get_weight(flow) / total_weight : 0),
                 kMinShare);
  }
}

}  // namespace

void share_transmissions(std::span<const SharedDemand> siblings) {
  if (siblings.size() < 2) return;
  for (unsigned layer = 0; layer < kMaxLayerCount; ++layer) share_layer(siblings, layer);
}

}  // namespace ridgecast
