#include "runtime/wireless_statistics.hpp"

#include <gtest/gtest.h>
#include <linux/nl80211.h>
#include <net/if.h>
#include <netlink/genl/genl.h>

namespace ridgecast {
namespace {

/// Parses a dump message for station 02:11:22:33:44:55 whose nested attribute `fill` writes.
void parse_dump(WirelessSample& sample, int nested_type, void (*fill)(nl_msg*)) {
  const std::unique_ptr<nl_msg, decltype(&nlmsg_free)> message(nlmsg_alloc(), &nlmsg_free);
  genlmsg_put(message.get(), 0, 0, 0, 0, 0, 0, 0);
  nla_put(message.get(), NL80211_ATTR_MAC, 6, "\x02\x11\x22\x33\x44\x55");
  nlattr* nested = nla_nest_start(message.get(), nested_type);
  fill(message.get());
  nla_nest_end(message.get(), nested);
  parse_nl80211_message(*message, sample);
}

TEST(Nl80211Test, StationCountersAreKeyedByInterfaceIdentifier) {
  WirelessSample sample;
  parse_dump(sample, NL80211_ATTR_STA_INFO, [](nl_msg* message) {
    nla_put_u32(message, NL80211_STA_INFO_TX_PACKETS, 100);
    nla_put_u32(message, NL80211_STA_INFO_TX_RETRIES, 30);
    nla_put_u32(message, NL80211_STA_INFO_TX_FAILED, 2);
    nlattr* rate = nla_nest_start(message, NL80211_STA_INFO_TX_BITRATE);
    nla_put_u32(message, NL80211_RATE_INFO_BITRATE32, 722);
    nla_nest_end(message, rate);
  });
  const WirelessSample::Station& station = sample.stations.at(0);
  EXPECT_EQ(station.address, LinkAddress{0x001122fffe334455});
  EXPECT_EQ(station.packet_count, 100);
  EXPECT_EQ(station.retry_count, 30);
  EXPECT_EQ(station.failed_count, 2);
  EXPECT_EQ(station.link_mbps, 72.2);
}

TEST(Nl80211Test, SurveyReadsOnlyTheChannelInUse) {
  WirelessSample sample;
  parse_dump(sample, NL80211_ATTR_SURVEY_INFO, [](nl_msg* message) {
    nla_put_flag(message, NL80211_SURVEY_INFO_IN_USE);
    nla_put_u64(message, NL80211_SURVEY_INFO_TIME_BUSY, 70);
    nla_put_u64(message, NL80211_SURVEY_INFO_TIME_TX, 20);
  });
  parse_dump(sample, NL80211_ATTR_SURVEY_INFO,
             [](nl_msg* message) { nla_put_u64(message, NL80211_SURVEY_INFO_TIME_BUSY, 999); });
  EXPECT_EQ(sample.busy_time, 70ms);
  EXPECT_EQ(sample.foreign_busy_time, 50ms);
}

TEST(WirelessStatisticsTest, InterfaceWithoutStatisticsRunsAtItsNominalRate) {
  WirelessStatistics statistics;
  statistics.add_sample(Nl80211Socket(if_nametoindex("lo")).read_sample(true));
  EXPECT_FALSE(statistics.get_last_sample().is_wireless);
  EXPECT_EQ(statistics.get_slowdown(false), 1);
}

TEST(WirelessStatisticsTest, RetriesAndForeignTrafficSlowThePace) {
  WirelessSample sample{.is_wireless = true, .stations = {{}}};
  WirelessStatistics statistics;
  for (int index = 0; index < 50; ++index) {
    sample.sampled_at += 100ms;
    sample.foreign_busy_time += 50ms;
    sample.stations[0].packet_count += 80;
    sample.stations[0].retry_count += 20;
    statistics.add_sample(sample);
  }
  EXPECT_NEAR(statistics.get_slowdown(true), 2, 0.01);
  EXPECT_NEAR(statistics.get_slowdown(false), 2.5, 0.01);
}

/// Returns one station's attempts and failures after `readings` of packets, retries and tx_failed.
std::pair<int, int> count_totals(const std::vector<std::array<std::uint32_t, 3>>& readings) {
  WirelessStatistics statistics;
  for (const auto& [packet_count, retry_count, failed_count] : readings)
    statistics.add_sample(
        {.is_wireless = true, .stations = {{{}, packet_count, retry_count, failed_count}}});
  const LinkStatistics::Station& station = statistics.get_statistics().stations.at(0);
  return {station.attempt_count, station.failure_count};
}

TEST(WirelessStatisticsTest, NormalisesRetryConventions) {
  EXPECT_EQ(count_totals({{100, 30, 2}}), std::pair(130, 32));
  EXPECT_EQ(count_totals({{100, 30, 32}}), std::pair(130, 32));  // tx_failed includes retries.
  EXPECT_EQ(count_totals({{100, 0, 2}}), std::pair(100, 2));     // No retry counter.
  EXPECT_EQ(count_totals({{0, 0, 5}}), std::pair(5, 5));  // tx_packets counts deliveries only.
}

TEST(WirelessStatisticsTest, TotalsKeepRisingWhenCountersWrapOrRestart) {
  EXPECT_EQ(count_totals({{100, 30, 2}, {10, 3, 0}}), std::pair(143, 35));
  EXPECT_EQ(count_totals({{UINT32_MAX, 0, 0}, {9, 0, 0}}).first -
                count_totals({{UINT32_MAX, 0, 0}}).first,
            10);
}

}  // namespace
}  // namespace ridgecast
