#include "baselines/baselines.hpp"

#include <fmt/format.h>

#include <numeric>

#include "baselines/ablation.hpp"
#include "baselines/chunk_transport.hpp"
#include "baselines/player_policy.hpp"

// journal/baseline-tuning.md has the sweeps behind these parameters.
namespace ridgecast {
namespace {

using namespace baselines;

Strategy create_ndn_strategy() {
  const ChunkOptions options{
      .playback_window = 256,
      .transfer_window = 6,
      .timeout_margin = 120ms,
      .backoff_step = 0.25,
      .min_suppression = 60ms,
      .max_suppression = 250ms,
      .link = {.without_driver_retries = {.max_retransmissions = 5,
                                          .ack_delay = 5ms,
                                          .ack_timeout_margin = 20ms},
               .with_driver_retries = {
                   .max_retransmissions = 1, .ack_delay = 40ms, .ack_timeout_margin = 150ms}}};
  const PlayerOptions player{
      .live_buffer = 3s, .clip_buffer = 10s, .reservoir = 500ms, .safety_factor = 0.09};
  return {[=](const TransportContext& context) { return create_chunk_transport(context, options); },
          [=](Environment&, const StreamPtr& stream) {
            std::vector<std::uint32_t> total_kbps = stream->layer_kbps;
            std::partial_sum(total_kbps.begin(), total_kbps.end(), total_kbps.begin());
            return create_player_policy(*stream, std::move(total_kbps), player);
          }};
}

}  // namespace

std::unique_ptr<LayerPolicy> create_rendition_policy(const StreamPtr& stream,
                                                     std::vector<std::uint32_t> rendition_kbps) {
  return create_player_policy(*stream, std::move(rendition_kbps),
                              {.live_buffer = 6s,
                               .clip_buffer = 6s,
                               .reservoir = 500ms,
                               .safety_factor = 0.2,
                               .throughput_sample_count = 8,
                               .uses_lowest_throughput = true});
}

Result<Strategy> create_strategy(std::string_view name) {
  if (name == "ridgecast" || name == kCdnStrategy) return Strategy{};
  if (const std::string_view prefix = "ridgecast-"; name.starts_with(prefix))
    return create_ablated_strategy(name.substr(prefix.size()));
  if (name == "ndn") return create_ndn_strategy();
  return make_error(ErrorCode::invalid_input,
                    fmt::format("unknown strategy '{}'; expected ridgecast, ndn or cdn", name));
}

}  // namespace ridgecast
