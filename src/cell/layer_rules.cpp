#include "cell/layer_rules.hpp"

#include <utility>

namespace ridgecast::cell {
namespace {

std::optional<Duration> compute_enhancement_timeout(const PlayerRequest& request) {
  if (!request.buffered_time) return request.enhancement_timeout;
  if (*request.buffered_time < request.target.get_min_enhancement_buffer()) return 0s;
  return std::min(*request.buffered_time - request.target.get_enhancement_reserve(),
                  request.enhancement_timeout.value_or(Duration::max()));
}

}  // namespace

unsigned count_accepted_layers(const PlayerRequest& request) {
  if (request.is_sound_only) return 1;
  if (!request.link_kbps) return request.max_layer_count;
  const std::vector<std::uint32_t>& rates = request.stream->layer_kbps;
  double spare_kbps = *request.link_kbps;
  const auto count =
      std::ranges::count_if(rates, [&](std::uint32_t kbps) { return (spare_kbps -= kbps) >= 0; });
  return std::cmp_equal(count, rates.size())
             ? request.max_layer_count
             : std::clamp<unsigned>(count, 1, request.max_layer_count);
}

LayerPlan plan_layers(const PlayerRequest& request, std::optional<RadioLimits> radio) {
  const unsigned limit = radio ? radio->ceiling : count_accepted_layers(request);
  LayerPlan plan{limit, limit, compute_enhancement_timeout(request)};
  // A stock player that uses no airtime limits its layers itself.
  if (plan.enhancement_timeout != 0s || (!radio && !request.buffered_time)) return plan;
  // A viewer that cannot wait keeps its layer count if a transfer of cached layers fits its buffer.
  // On a shared channel, a long transfer could not be repeated.
  const bool has_time = request.buffered_time > request.target.get_cached_layers_reserve() &&
                        !(radio && radio->is_channel_shared);
  plan.layer_count = std::min(limit, has_time ? std::max(request.received_layer_count, 1U) : 1);
  return plan;
}

unsigned count_sendable_layers(const Segment& segment, double spare_bytes) {
  const auto count = std::ranges::count_if(
      segment.manifest->layers,
      [&](const Manifest::Layer& layer) { return (spare_bytes -= layer.payload_size) >= 0; });
  return std::clamp<unsigned>(count, 1, segment.layers.size());
}

bool should_cancel_layers(const LayeredTransfer& transfer, Duration buffered_time,
                          const PlayoutTarget& target) {
  if (transfer.elapsed < kTuning.max_window_stay ||
      buffered_time > target.get_cached_layers_reserve())
    return false;
  // The reconnection takes about as long as the base layer that follows it.
  return transfer.outstanding_bytes > 2 * transfer.base_size &&
         transfer.outstanding_bytes * to_seconds(transfer.elapsed) >
             (transfer.size - transfer.outstanding_bytes) *
                 to_seconds(buffered_time - target.get_deadline_margin() / 2);
}

}  // namespace ridgecast::cell
