#include <fmt/format.h>

#include "content/sample_site.hpp"
#include "durability/site_fixture.hpp"

namespace ridgecast::test {
namespace {

using RecordAgeTest = SiteFixture;

TEST_F(RecordAgeTest, PolesBehindAPartitionLearnTheTrueAgeOfALateRecord) {
  build_site(7);
  const Identity crew = create_publisher();
  const auto publish_clip_record = [&](std::size_t pole, const StreamPtr& clip) {
    ASSERT_TRUE(get_directory(pole).publish_record(clip->packet, crew.certificate->packet));
  };
  // One error of 70 s moves the mean age of these by less than its tolerance.
  for (int index = 0; index < 100; ++index) {
    publish_clip_record(
        1, sign_stream(SampleSite::describe_clip(fmt::format("/site/{}", index)), crew).value());
  }
  run_for(20s);
  set_connected(3, false);
  set_connected(4, false);
  StreamDescription description = SampleSite::describe_clip("/site/short");
  description.retention = 150s;
  const StreamPtr clip = sign_stream(description, crew).value();
  for (const std::size_t pole : {1, 3, 4}) publish_clip_record(pole, clip);
  run_for(70s);
  publish_clip_record(7, clip);
  run_for(5s);
  set_connected(3, true);
  set_connected(4, true);

  run_for(73s);
  for (std::size_t pole = 1; pole <= pole_count; ++pole)
    EXPECT_TRUE(get_directory(pole).find_stream(clip->id)) << pole;
  run_for(6s);
  for (std::size_t pole = 1; pole <= pole_count; ++pole)
    EXPECT_EQ(get_error(get_directory(pole).find_stream(clip->id)), ErrorCode::withdrawn) << pole;
}

}  // namespace
}  // namespace ridgecast::test
