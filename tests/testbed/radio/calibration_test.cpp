// Compares the model's UDP goodput, in Mbit/s, with measurements from ns-3.37.

#include <gtest/gtest.h>

#include "testbed/radio/test_site.hpp"

namespace ridgecast::testbed {
namespace {

constexpr Duration kMeasurementTime = 3s;
constexpr double kSpacingMetres = 80;

void expect_calibrated(double measured_mbps, double ns3_mbps) {
  fmt::print("model {:.2f} Mbit/s, ns-3 {:.2f} Mbit/s\n", measured_mbps, ns3_mbps);
  EXPECT_NEAR(measured_mbps, ns3_mbps, std::max(0.1 * ns3_mbps, 0.5));
}

/// Disc propagation with the interference range equal to the range, and independent loss.
RadioSettings create_settings(double mbps = 54, std::size_t aggregation_frames = 1,
                              double loss = 0) {
  return {.range_m = 90,
          .interference_range_m = 90,
          .broadcast_mbps = mbps,
          .unicast_mbps = mbps,
          .aggregation_frames = aggregation_frames,
          .delay = 0s,
          .loss = {.min = loss, .max = loss, .burst = 0s}};
}

std::vector<Position> to_positions(const std::vector<double>& offsets) {
  std::vector<Position> positions(offsets.size());
  std::ranges::transform(offsets, positions.begin(), [](double x) { return Position{x, 0}; });
  return positions;
}

struct CalibrationSite : TestSite {
  CalibrationSite(const std::vector<Position>& positions, const RadioSettings& settings)
      : TestSite({}) {
    for (const Position position : positions) add_node(DeviceRole::relay, {{0s, position}});
    plan.pole_count = positions.size();
    plan.settings.backbone = settings;
    plan.settings.access_channel_count = 0;
    start_network();
  }

  /// Node 0 is the receiver in every case.
  double get_goodput(std::uint32_t payload_size = kPayloadSize) const {
    return 8e-6 * static_cast<double>(received_counts[0] * payload_size) / to_seconds(now);
  }

  double measure_saturated(NodeIndex destination, std::uint32_t payload_size = kPayloadSize) {
    while (now < kMeasurementTime) {
      for (NodeIndex sender = 1; sender < plan.pole_count; ++sender) {
        send_frames(sender, destination, plan.settings.backbone.queue_frames - queue_depths[sender],
                    0, payload_size);
      }
      run_for(5ms);
    }
    return get_goodput(payload_size);
  }
};

double measure_saturated(const std::vector<double>& offsets, const RadioSettings& settings,
                         NodeIndex destination,
                         std::uint32_t payload_size = TestSite::kPayloadSize) {
  return CalibrationSite(to_positions(offsets), settings)
      .measure_saturated(destination, payload_size);
}

double measure_chain(NodeIndex hop_count, double offered_mbps) {
  std::vector<double> offsets;
  for (NodeIndex node = 0; node <= hop_count; ++node) offsets.push_back(node * kSpacingMetres);
  CalibrationSite site(to_positions(offsets), create_settings());
  RadioTime next_send_time{};
  while (site.now < 1s) {
    if (site.now >= next_send_time) {
      site.send_frames(hop_count, hop_count - 1);
      next_send_time += compute_serialization_time(TestSite::kPayloadSize, offered_mbps);
    }
    const RadioTime next_time =
        std::min(next_send_time, site.network->get_medium(0).get_next_event_time());
    site.run_for(std::chrono::floor<Duration>(next_time) + 1us - site.now);
    for (const Notification& reception : std::exchange(site.receptions, {})) {
      if (reception.node > 0) site.send_frames(reception.node, reception.node - 1);
    }
  }
  return site.get_goodput();
}

TEST(Calibration, OneBroadcastSender) {
  for (const auto& [mbps, expected] : {std::pair(6, 5.39), {24, 18.26}, {54, 32.84}}) {
    expect_calibrated(measure_saturated({0, 1}, create_settings(mbps), kAllNodes), expected);
  }
}

TEST(Calibration, SmallBroadcastPayloads) {
  expect_calibrated(measure_saturated({0, 1}, create_settings(), kAllNodes, 100), 5.35);
}

TEST(Calibration, ContendingBroadcastSenders) {
  for (const auto& [sender_count, expected] :
       {std::pair(2, 33.33), {5, 29.32}, {10, 20.78}, {50, 0.50}, {200, 0.00}}) {
    const std::vector<double> offsets(sender_count + 1, 0.0);
    expect_calibrated(measure_saturated(offsets, create_settings(), kAllNodes), expected);
  }
}

TEST(Calibration, SaturatedHiddenSenders) {
  expect_calibrated(
      measure_saturated({0, -kSpacingMetres, kSpacingMetres}, create_settings(), kAllNodes), 0);
}

TEST(Calibration, PoissonHiddenSenders) {
  constexpr Duration kStep = 10us;
  constexpr double kFramesPerStep = 5e6 / (8 * TestSite::kPayloadSize) * to_seconds(kStep);
  CalibrationSite site(to_positions({0, -kSpacingMetres, kSpacingMetres}), create_settings());
  ModelRandom random(1);
  while (site.now < 10s) {
    for (const NodeIndex sender : {1, 2}) {
      if (random.draw_fraction() < kFramesPerStep) site.send_frames(sender, kAllNodes);
    }
    site.run_for(kStep);
  }
  expect_calibrated(site.get_goodput(), 7.94);
}

TEST(Calibration, UnicastWithoutAggregation) {
  for (const auto& [loss, expected] : {std::pair(0.0, 29.02), {0.2, 21.86}, {0.4, 13.83}}) {
    expect_calibrated(measure_saturated({0, 1}, create_settings(54, 1, loss), 0), expected);
  }
}

TEST(Calibration, AggregatedUnicast) {
  for (const auto& [loss, expected] : {std::pair(0.0, 132.4), {0.2, 104.2}, {0.4, 76.8}}) {
    expect_calibrated(measure_saturated({0, 1}, create_settings(150, 32, loss), 0), expected);
  }
}

TEST(Calibration, HiddenSendersWithRtsCts) {
  RadioSettings settings = create_settings(150, 32);
  settings.rts_threshold = 500;
  std::vector<Position> positions{{0, 0}};
  for (const auto& [position, expected] :
       {std::pair(Position{80, 0}, 126.3), {{-40, 70}, 125.7}, {{-40, -70}, 125.3}}) {
    positions.push_back(position);
    expect_calibrated(CalibrationSite(positions, settings).measure_saturated(0), expected);
  }
}

TEST(Calibration, UnicastChainAtBestLoad) {
  for (const auto& [hop_count, expected] : {std::pair(2, 15.6), {4, 10.5}, {8, 10.0}}) {
    double best_mbps = 0;
    for (int offered_kbps = 8000; offered_kbps <= 17000; offered_kbps += 250) {
      best_mbps = std::max(best_mbps, measure_chain(hop_count, offered_kbps / 1000.0));
    }
    expect_calibrated(best_mbps, expected);
  }
}

}  // namespace
}  // namespace ridgecast::testbed
