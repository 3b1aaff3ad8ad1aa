#include "testbed/history/history.hpp"

#include <gmock/gmock.h>

#include "testbed/history/json.hpp"
#include "testbed/history/text_file.hpp"

namespace ridgecast::testbed {
namespace {

class HistoryFiles : public testing::Test {
 protected:
  ~HistoryFiles() override { std::filesystem::remove_all(output_directory); }

  void expect_load_error(const std::string& expected) const {
    EXPECT_THAT([&] { load_history(output_directory); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(expected)));
  }

  SitePlan plan = build_site_plan(load_scenario(RIDGECAST_SOURCE_DIR "/scenarios/smoke.toml"));
  std::filesystem::path output_directory =
      fmt::format("{}history-{}", testing::TempDir(), getpid());
  std::filesystem::path directory = create_history(output_directory, plan);
};

TEST(Event, HasTheDocumentedEncoding) {
  const std::string line =
      R"({"time":1500,"node":7,"type":"segment_received","stream":18446744073709551615,)"
      R"("segment":8,"digests":[1,2]})";
  EXPECT_EQ(encode_event({1500us, 7, SegmentReceived{{~0ULL, 8}, {1, 2}}}), line);
  EXPECT_EQ(encode_event(decode_event(line)), line);
}

TEST_F(HistoryFiles, MergesEventFilesInTimeOrder) {
  EventFileWriter(directory / "a.jsonl").record_event({2s, 1, NodeStarted{}});
  EventFileWriter(directory / "b.jsonl").record_event({1s, 2, NodeStarted{}});
  write_outcome(output_directory, {"simulate"});
  const History history = load_history(output_directory);
  ASSERT_EQ(history.events.size(), 2);
  EXPECT_EQ(history.events[0].node, 2);
  EXPECT_EQ(encode_json(history.plan.groups), encode_json(plan.groups));
}

TEST_F(HistoryFiles, ReadsAFormat1PlanAsTheLabProfile) {
  plan.groups.back().is_browser = true;
  boost::json::value document = to_json_value(plan);
  document.as_object()["format"] = 1;
  document.at("settings").as_object().erase("profile");
  document.at_pointer("/settings/access").as_object().erase("retune");
  write_text_file(directory / "plan.json", boost::json::serialize(document));
  const SitePlan loaded = load_plan(output_directory);
  EXPECT_EQ(loaded.settings.profile, Profile::lab);
  EXPECT_EQ(loaded.settings.access.retune, 200ms);
  EXPECT_TRUE(loaded.nodes.back().is_browser);
  EXPECT_FALSE(loaded.nodes.front().is_browser);
}

TEST_F(HistoryFiles, RefusesAnUnfinishedRunInAReusedDirectory) {
  write_outcome(output_directory, {"simulate"});
  create_history(output_directory, plan);
  expect_load_error("outcome.json is missing");
}

TEST_F(HistoryFiles, NamesAMalformedLine) {
  write_outcome(output_directory, {"simulate"});
  write_text_file(directory / "a.jsonl", "\n{\"time\":1,\"node\":0,\"type\":\"node_started\"}\n");
  expect_load_error("a.jsonl: line 2: missing key key_id");
}

}  // namespace
}  // namespace ridgecast::testbed
