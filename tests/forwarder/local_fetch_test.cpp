#include "forwarder/local_fetch.hpp"

#include "forwarder/stage_fixture.hpp"

namespace ridgecast {
namespace {

class LocalFetchTest : public StageTest {
 protected:
  std::unique_ptr<LocalFetch> start_transfer(SegmentNumber segment, bool is_interactive) {
    return std::make_unique<LocalFetch>(
        environment, table,
        FetchRequest{.stream = stream,
                     .segment = segment,
                     .purpose = Purpose::transfer,
                     .is_interactive = is_interactive},
        [this](const Result<Segment>& result) { errors.push_back(result.error().code); });
  }

  std::vector<ErrorCode> errors;
};

TEST_F(LocalFetchTest, OnlyAnInteractiveTransferBecomesUrgentAfterHalfOfItsTimeout) {
  const Segment segment = create_segment(0);
  store.insert_layer(store.insert_manifest(*stream, segment.manifest), 0, segment.layers[0]);
  const auto download = start_transfer(0, true);
  const auto custody = start_transfer(0, false);
  run_blocked_for(4900ms);
  download->on_entry_updated();
  EXPECT_FALSE(download->terms.is_urgent);
  run_blocked_for(200ms);
  download->on_entry_updated();
  custody->on_entry_updated();
  EXPECT_TRUE(download->terms.is_urgent);
  EXPECT_FALSE(custody->terms.is_urgent);
}

TEST_F(LocalFetchTest, ADownloadYieldsAShortCpuForHalfOfItsTimeout) {
  environment.cpu_limits.transfer_interval = 5s;
  const auto download = start_transfer(0, true);
  run_blocked_for(4900ms);
  EXPECT_EQ(table.find_entry({stream->id, 0}), nullptr);
  run_blocked_for(1s);
  EXPECT_NE(table.find_entry({stream->id, 0}), nullptr);
  EXPECT_TRUE(errors.empty());
}

TEST_F(LocalFetchTest, InteractiveTransferWaitsForAFreePendingEntry) {
  std::vector<std::unique_ptr<LocalFetch>> fetches;
  while (errors.empty()) {
    fetches.push_back(start_transfer(0, false));
    run_blocked_for(1ms);
  }
  errors.clear();
  const auto first_download = start_transfer(0, true);
  const auto second_download = start_transfer(0, true);
  run_blocked_for(4s);
  EXPECT_TRUE(errors.empty());
  fetches.front().reset();
  run_blocked_for(2s);
  EXPECT_THAT(errors, testing::ElementsAre(ErrorCode::congestion));
}

}  // namespace
}  // namespace ridgecast
