#include "cell/viewer_table.hpp"

#include <gmock/gmock.h>

#include "link/site_limits.hpp"

namespace ridgecast::cell {
namespace {

using testing::FieldsAre;

class ViewerTableTest : public testing::Test {
 protected:
  /// Gives the viewer a station whose address is `id`.
  void admit_viewer(std::uint64_t id, double byte_rate) {
    Viewer& viewer = *table.acquire_viewer(ViewerId{id}, now);
    viewer.station = LinkAddress{id};
    viewer.byte_rate = byte_rate;
    viewer.admitted_at = viewer.requested_at = now;
  }

  TimePoint now{100s};
  ViewerTable table;
};

TEST_F(ViewerTableTest, SumsAdmittedViewersAndCountsOtherPagesAsWaiting) {
  admit_viewer(1, 1000);
  admit_viewer(2, 500);
  table.acquire_viewer(ViewerId{3}, now);
  EXPECT_THAT(table.sum_viewers(now), FieldsAre(2, 1500, 1500, 1, 0));
}

TEST_F(ViewerTableTest, OmitsViewersAdmittedAfterTheGivenTime) {
  admit_viewer(1, 1000);
  now += 1s;
  admit_viewer(2, 500);
  EXPECT_THAT(table.sum_viewers(now, now - 1s), FieldsAre(1, 1000, 1000, 0, 0));
}

TEST_F(ViewerTableTest, AdmissionExpiresWithoutRequestsEvenIfThePageIsOpen) {
  admit_viewer(1, 1000);
  admit_viewer(2, 500);
  now += kTuning.viewer_timeout;
  table.acquire_viewer(ViewerId{1}, now);
  EXPECT_THAT(table.sum_viewers(now), FieldsAre(0, 0, 0, 1, 0));
}

TEST_F(ViewerTableTest, DeactivatesOnlyTheViewersOfTheDepartedStation) {
  admit_viewer(1, 1000);
  admit_viewer(2, 500);
  table.deactivate_station(LinkAddress{1});
  EXPECT_THAT(table.sum_viewers(now), FieldsAre(1, 500, 500, 0, 0));
  EXPECT_NE(table.find_viewer(ViewerId{1}), nullptr);
}

TEST_F(ViewerTableTest, AFullTableRejectsNewViewersUntilEntriesExpire) {
  for (std::uint64_t id = 0; id < kMaxPhoneCount; ++id) admit_viewer(id, 1);
  EXPECT_EQ(table.acquire_viewer(ViewerId{kMaxPhoneCount}, now), nullptr);
  EXPECT_NE(table.acquire_viewer(ViewerId{0}, now), nullptr);
  now += kTuning.memory_time;
  EXPECT_NE(table.acquire_viewer(ViewerId{kMaxPhoneCount}, now), nullptr);
  EXPECT_EQ(table.find_viewer(ViewerId{0}), nullptr);
}

}  // namespace
}  // namespace ridgecast::cell
