#include <gmock/gmock.h>

#include "directory/messages.hpp"
#include "directory/records.hpp"
#include "support/test_mesh.hpp"

namespace ridgecast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class AnnouncementTest : public testing::Test {
 protected:
  static constexpr std::size_t kPoleCount = 5;

  /// A chain of poles, 100 m apart.
  AnnouncementTest() {
    for (std::size_t index = 0; index < kPoleCount; ++index) {
      const std::string label = (index < 2 ? "Camping South " : "Stage ") + std::to_string(index);
      mesh_.add_node(NodeRole::relay,
                     {.identity = issue_identity(mesh_.site, {.label = label}, mesh_.random),
                      .position = SitePosition{100.0 * static_cast<double>(index), 0}});
      if (index > 0) mesh_.set_link(index - 1, index);
    }
    mesh_.run_for(10s);
  }

  Announcement create_announcement(std::string text, AnnouncementArea area = {}) {
    ++announcement_count_;
    return {AnnouncementId{announcement_count_}, SiteTime(announcement_count_), std::move(text),
            std::move(area)};
  }
  void publish_record(std::size_t index, const Result<Buffer>& record) {
    ASSERT_TRUE(mesh_.get_node(index).get_directory().publish_record(record.value(), {}));
  }
  AnnouncementId announce_text(std::size_t index, std::string text, AnnouncementArea area = {}) {
    const Announcement announcement = create_announcement(std::move(text), std::move(area));
    publish_record(index, sign_announcement(announcement, mesh_.site));
    return announcement.id;
  }
  std::vector<std::string> list_texts(std::size_t index) {
    std::vector<std::string> texts;
    for (const Announcement& announcement : mesh_.get_node(index).get_announcements().get_current())
      texts.push_back(announcement.text);
    return texts;
  }

  test::TestMesh mesh_;
  std::uint32_t announcement_count_ = 0;
};

TEST_F(AnnouncementTest, EachPoleShowsThoseOfItsAreaAndNotifiesOnlyOfChanges) {
  unsigned change_count = 0;
  mesh_.get_node(4).get_announcements().set_change_listener([&] { ++change_count; });
  const AnnouncementId id = announce_text(0, "<b>Lightning</b>\nÉclairs ⚡");
  announce_text(0, "camp", {.label_patterns = {"camping south *"}});
  announce_text(0, "circle", {.circle = {{150, 120, 130}}});
  mesh_.run_for(1s);
  EXPECT_THAT(list_texts(0), ElementsAre("camp", "<b>Lightning</b>\nÉclairs ⚡"));
  EXPECT_THAT(list_texts(1), ElementsAre("circle", "camp", testing::_));
  EXPECT_THAT(list_texts(2), ElementsAre("circle", testing::_));
  EXPECT_THAT(list_texts(3), ElementsAre(HasSubstr("Lightning")));
  EXPECT_EQ(change_count, 1);

  publish_record(2, sign_clearance({id}, mesh_.site));
  mesh_.run_for(1s);
  EXPECT_THAT(list_texts(0), ElementsAre("camp"));
  EXPECT_THAT(list_texts(4), IsEmpty());
  EXPECT_EQ(change_count, 2);
}

TEST_F(AnnouncementTest, OneSurvivesAPowerLossOfAllPoles) {
  announce_text(0, "storm");
  mesh_.run_for(5s);
  for (std::size_t index = 0; index < kPoleCount; ++index) mesh_.kill_node(index);
  mesh_.start_node(4);
  mesh_.run_for(4s);
  EXPECT_THAT(list_texts(4), ElementsAre("storm"));
}

TEST_F(AnnouncementTest, APoleThatWasOffNeverShowsOneThatWasClearedMeanwhile) {
  const Announcement announcement = create_announcement("evacuate");
  const Result<Buffer> record = sign_announcement(announcement, mesh_.site);
  publish_record(0, record);
  mesh_.run_for(5s);
  mesh_.kill_node(4);
  publish_record(0, sign_clearance({announcement.id}, mesh_.site));
  announce_text(0, "all clear");
  mesh_.run_for(5s);
  mesh_.start_node(4);
  EXPECT_THAT(list_texts(4), IsEmpty());
  mesh_.get_node(4).get_announcements().set_change_listener(
      [&] { EXPECT_THAT(list_texts(4), ElementsAre("all clear")); });
  mesh_.run_for(10s);
  publish_record(3, record);
  mesh_.run_for(5s);
  for (std::size_t index = 0; index < kPoleCount; ++index)
    EXPECT_THAT(list_texts(index), ElementsAre("all clear"));
}

TEST_F(AnnouncementTest, ThoseOfBothSidesOfAPartitionAreMerged) {
  const AnnouncementId old_id = announce_text(0, "old");
  mesh_.run_for(1s);
  mesh_.set_link(1, 2, 1);
  announce_text(0, "west");
  announce_text(4, "east");
  publish_record(4, sign_clearance({old_id}, mesh_.site));
  mesh_.run_for(30s);
  EXPECT_THAT(list_texts(1), ElementsAre("west", "old"));
  mesh_.set_link(1, 2, 0);
  mesh_.run_for(30s);
  for (std::size_t index = 0; index < kPoleCount; ++index)
    EXPECT_THAT(list_texts(index), ElementsAre("east", "west"));
}

TEST_F(AnnouncementTest, APoleShowsAllInForceNewestFirst) {
  for (int number = 0; number < 10; ++number) announce_text(0, std::to_string(number));
  mesh_.run_for(2s);
  EXPECT_THAT(list_texts(4), ElementsAre("9", "8", "7", "6", "5", "4", "3", "2", "1", "0"));
}

TEST_F(AnnouncementTest, OnlyTheSiteKeySignsOne) {
  const Identity publisher = mesh_.create_publisher();
  const Announcement announcement = create_announcement("forged");
  EXPECT_EQ(sign_announcement(announcement, publisher).error().code, ErrorCode::unauthorized);
  EXPECT_EQ(sign_clearance({announcement.id}, publisher).error().code, ErrorCode::unauthorized);
  const Result<Buffer> record =
      sign_announcement(announcement, {publisher.key, mesh_.site.certificate});
  EXPECT_FALSE(mesh_.get_node(0).get_directory().publish_record(record.value(), {}));
}

TEST_F(AnnouncementTest, TheLargestFitsOneBroadcastAndBadTextIsRefused) {
  const auto sign_text = [&](std::string text, AnnouncementArea area = {}) {
    return sign_announcement(create_announcement(std::move(text), std::move(area)), mesh_.site);
  };
  const Result<Buffer> largest =
      sign_text(std::string(500, 'a'), {{std::string(299, 'b')}, {{-1, -1, 1}}});
  EXPECT_LE(largest.value().size() + mesh_.site.certificate->packet.size() + 16,
            directory::kMaxBroadcastBundleSize);
  EXPECT_THAT(sign_text(std::string(501, 'a')).error().message, HasSubstr("501 bytes"));
  EXPECT_THAT(sign_text("a", {{std::string(300, 'b')}}).error().message, HasSubstr("301 bytes"));
  EXPECT_EQ(sign_text(" \n").error().message, "the text is empty");
  EXPECT_THAT(sign_text("\xff").error().message, HasSubstr("UTF-8"));
  EXPECT_THAT(sign_text("\x1b[2J").error().message, HasSubstr("control character"));
}

TEST(AnnouncementAreaTest, APoleWithNoPositionIsInEveryCircleAndALabelMatchesItself) {
  EXPECT_TRUE((AnnouncementArea{.circle = {{0, 0, 1}}}).contains_pole("gate", std::nullopt));
  EXPECT_TRUE(AnnouncementArea{{"gate [a]"}}.contains_pole("gate [a]", std::nullopt));
  EXPECT_FALSE(AnnouncementArea{{"gate 1"}}.contains_pole("gate 12", std::nullopt));
}

}  // namespace
}  // namespace ridgecast
