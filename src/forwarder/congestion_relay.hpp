#pragma once

#include <map>

#include "link/airtime_report.hpp"

namespace ridgecast {

/// The access channels that neighbours have reported as severely congested. A pole's phones hear
/// poles beyond its backbone range, which only a relayed report reaches.
class CongestionRelay {
 public:
  static constexpr std::size_t kMaxChannelCount = 16;

  void record_report(const AirtimeReport& report, TimePoint now);
  /// Returns the AirtimeReport::relayed_channel_ids of this node's next report.
  std::vector<std::uint16_t> list_channels(TimePoint now);

 private:
  /// By channel identifier.
  std::map<std::uint16_t, TimePoint> expiries_;
};

}  // namespace ridgecast
