#include "cell/station_ledger.hpp"

#include <gmock/gmock.h>

namespace ridgecast::cell {
namespace {

constexpr LinkAddress kPhone{0x0211'22ff'fe33'4455};
constexpr LinkAddress kSender{7};

class StationLedgerTest : public testing::Test {
 protected:
  /// Passes one report over the air, and returns the stations that have left `receiver`.
  std::vector<LinkAddress> send_report(StationLedger& sender, StationLedger& receiver) {
    const Bytes bytes = encode_cell_report(
        {.access_point = {kSender}, .stations = sender.take_report_entries(now)});
    return receiver.record_report(decode_cell_report(bytes).value(), now);
  }

  TimePoint now{100s};
  StationLedger first;
  StationLedger second;
};

TEST_F(StationLedgerTest, ALaterAssociationElsewhereIsADeparture) {
  first.record_association(kPhone, now);
  now += 1s;
  second.record_association(kPhone, now);
  EXPECT_THAT(send_report(first, second), testing::IsEmpty());
  EXPECT_THAT(send_report(second, first), testing::ElementsAre(kPhone));
}

TEST_F(StationLedgerTest, RemembersThePoleFromWhichAPhoneCame) {
  first.record_association(kPhone, now);
  send_report(first, second);
  second.record_association(kPhone, now + 1s);
  EXPECT_EQ(second.find_previous_pole(kPhone), kSender);
  EXPECT_EQ(first.find_previous_pole(kPhone), std::nullopt);
}

TEST_F(StationLedgerTest, APhoneThatHasComeBackIsNotDisassociated) {
  first.record_association(kPhone, now);
  second.record_association(kPhone, now + 500ms);
  first.record_association(kPhone, now + 1s);
  now += 1200ms;
  EXPECT_THAT(send_report(second, first), testing::IsEmpty());
}

TEST_F(StationLedgerTest, NeighborsLearnAllAdmissionsAndForgetThem) {
  for (std::uint64_t address = 1; address <= 200; ++address)
    first.record_association(LinkAddress{address}, now);
  for (int round = 0; round < 30; ++round, now += 1s) {
    for (std::uint64_t address = 1; address <= 200; ++address)
      first.record_admission(LinkAddress{address}, now);
    // The reports of the changes are all lost, so only those in turn arrive.
    if (round < 12) {
      first.take_report_entries(now);
    } else {
      send_report(first, second);
    }
  }
  for (std::uint64_t address = 1; address <= 200; ++address)
    EXPECT_TRUE(second.was_admitted_nearby(LinkAddress{address}, now)) << address;
  EXPECT_FALSE(second.was_admitted_nearby(kPhone, now));
  EXPECT_FALSE(second.was_admitted_nearby(LinkAddress{1}, now + 60s));
}

TEST_F(StationLedgerTest, APhoneWithNoOtherPoleIsNotDisassociatedAgain) {
  first.record_association(kPhone, now);
  EXPECT_TRUE(first.try_record_disassociation(kPhone, now));
  first.record_association(kPhone, now + 1s);
  EXPECT_FALSE(first.try_record_disassociation(kPhone, now + 45s));
}

TEST(CellReportTest, RejectsATruncatedReport) {
  Bytes bytes = encode_cell_report({.stations = {{StationTag{5}, true, 1s}}});
  bytes.pop_back();
  EXPECT_FALSE(decode_cell_report(bytes));
}

TEST_F(StationLedgerTest, ComparesTheAssociationTime) {
  EXPECT_FALSE(first.has_associated_since(kPhone, now));
  first.record_association(kPhone, now + 1s);
  EXPECT_TRUE(first.has_associated_since(kPhone, now));
  EXPECT_FALSE(first.has_associated_since(kPhone, now + 1s));
}

TEST_F(StationLedgerTest, RepeatsADisassociationOnlyOnce) {
  EXPECT_TRUE(first.try_record_disassociation(kPhone, now));
  EXPECT_TRUE(first.try_record_disassociation(kPhone, now + 2s, /*may_repeat=*/true));
  EXPECT_FALSE(first.try_record_disassociation(kPhone, now + 45s, /*may_repeat=*/true));
}

TEST_F(StationLedgerTest, CountsDisassociationsAfterTheStationIsForgotten) {
  for (const Duration delay : {0s, 100s}) {
    EXPECT_TRUE(first.try_record_disassociation(kPhone, now + delay));
    first.record_departure(kPhone, now + delay);
  }
  first.take_report_entries(now + 200s);
  EXPECT_EQ(first.count_disassociations(kPhone, now + 200s), 2);
  EXPECT_EQ(first.count_disassociations(kPhone, now + 350s), 1);
  EXPECT_EQ(first.count_disassociations(kPhone, now + 450s), 0);
}

TEST_F(StationLedgerTest, APhoneThatIgnoresRequestsGetsThemEverMoreRarely) {
  first.record_association(kPhone, now);
  std::array<int, 10> counts_by_minute{};
  for (Duration time{}; time < 10min; time += 2s) {
    if (!first.is_move_request_due(kPhone, now + time)) continue;
    first.record_move_request(kPhone, now + time);
    ++counts_by_minute[time / 1min];
  }
  EXPECT_GE(counts_by_minute.front(), 8);
  EXPECT_LE(counts_by_minute.back(), 2);
}

}  // namespace
}  // namespace ridgecast::cell
