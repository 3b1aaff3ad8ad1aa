#include "lineup/lineup.hpp"

#include <gtest/gtest.h>

namespace ridgecast {
namespace {

StreamPtr create_feed(std::string_view name, std::string title = "",
                      std::chrono::seconds published_at = 0s,
                      std::optional<SegmentNumber> segment_count = {}) {
  return std::make_shared<Stream>(Stream{{.name = *ndn::Name::parse_uri(name),
                                          .kind = StreamKind::live,
                                          .title = std::move(title),
                                          .segment_count = segment_count,
                                          .published_at = published_at}});
}

TEST(LineupTest, DecodesWhatItEncodesAndNothingFromAnEmptyDocument) {
  const Lineup lineup{"Fête",
                      "Europe/Paris",
                      {{"A", *ndn::Name::parse_uri("/site/a"), {{"x", 10s, 20s}, {"y", 20s, 99s}}},
                       {"B", {}, {{"z", 5s, 6s}}}}};
  const Lineup decoded = decode_lineup(encode_lineup(lineup).value()).value();
  EXPECT_EQ(decoded.festival, lineup.festival);
  EXPECT_EQ(decoded.time_zone, lineup.time_zone);
  EXPECT_EQ(decoded.stages, lineup.stages);
  EXPECT_FALSE(decode_lineup({}));
}

TEST(LineupTest, MatchesAStageToTheOnlyFeedWithItsTitleOrName) {
  const std::vector feeds{create_feed("/site/main"), create_feed("/site/cam2", "River Stage"),
                          create_feed("/site/a/barn"), create_feed("/site/b/barn")};
  EXPECT_EQ(find_stage_feed({"The Main Stage"}, feeds), feeds[0]->name);
  EXPECT_EQ(find_stage_feed({"river"}, feeds), feeds[1]->name);
  EXPECT_EQ(find_stage_feed({"Barn"}, feeds), std::nullopt);
  EXPECT_EQ(find_stage_feed({"Barn", feeds[3]->name}, feeds), feeds[3]->name);
}

TEST(LineupTest, LocatesASetAcrossTheRestartsOfItsCamera) {
  const std::vector versions{create_feed("/a", "", 2s, 10), create_feed("/a", "", 902s, 100),
                             create_feed("/a", "", 1202s), create_feed("/a", "", 1302s)};
  std::vector<std::tuple<StreamPtr, Duration, Duration>> intervals;
  for (const auto& [stream, start, end] : locate_set({"act", 1000s, 1500s}, versions))
    intervals.emplace_back(stream, start, end);
  EXPECT_EQ(intervals,
            (decltype(intervals){
                {versions[1], 100s, 200s}, {versions[2], 0s, 100s}, {versions[3], 0s, 200s}}));
}

}  // namespace
}  // namespace ridgecast
