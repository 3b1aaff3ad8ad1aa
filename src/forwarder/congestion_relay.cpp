#include "forwarder/congestion_relay.hpp"

#include "link/pause_controller.hpp"

namespace ridgecast {

void CongestionRelay::record_report(const AirtimeReport& report, TimePoint now) {
  if (report.is_congestion_severe &&
      (expiries_.size() < kMaxChannelCount || expiries_.contains(report.congested_channel_id)))
    expiries_[report.congested_channel_id] = now + PauseController::kMaxPause;
}

std::vector<std::uint16_t> CongestionRelay::list_channels(TimePoint now) {
  std::erase_if(expiries_, [&](const auto& item) { return item.second <= now; });
  std::vector<std::uint16_t> channel_ids;
  channel_ids.reserve(expiries_.size());
  for (const auto& [channel_id, expiry] : expiries_) channel_ids.push_back(channel_id);
  return channel_ids;
}

}  // namespace ridgecast
