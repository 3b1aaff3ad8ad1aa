#include "audience/ledger.hpp"

#include <gtest/gtest.h>

#include "support/test_mesh.hpp"

namespace ridgecast::audience {
namespace {

constexpr player::SessionOutcome kGoodOutcome{
    .startup_time = 2000, .watched_time = 100'000, .frozen_time = 1000, .has_started = true};

class FakeMember final : public AudienceMember {
 public:
  FakeMember(AudienceLedger& ledger, std::uint64_t client_key, std::uint32_t kbps)
      : client_key_(client_key), kbps_(kbps) {
    ledger.add_member(*this);
  }
  std::uint64_t get_client_key() const override { return client_key_; }
  std::optional<SessionSample> sample_session() const override {
    return SessionSample{.outcome = kGoodOutcome, .kbps = kbps_};
  }

 private:
  std::uint64_t client_key_;
  std::uint32_t kbps_;
};

class AudienceLedgerTest : public testing::Test {
 protected:
  AudienceCounts count_all() { return sum_stages(ledger.count_sessions()); }

  test::TestMesh mesh;
  AudienceLedger& ledger = mesh.get_node(mesh.add_chain(1).back()).get_audience();
};

TEST_F(AudienceLedgerTest, EachDefectIsCountedJustBeyondItsLimit) {
  std::vector samples(6, SessionSample{.outcome = kGoodOutcome, .max_live_delay = 8s});
  samples[1].outcome.startup_time += 1;
  samples[2].outcome.frozen_time += 1;
  samples[3].outcome.was_refused = true;
  samples[4].max_live_delay += 1ms;
  samples[5].outcome = {.startup_time = 1999};
  for (const SessionSample& sample : samples) ledger.add_ended_session(1, sample);
  EXPECT_EQ(count_all(), (AudienceCounts{.session_count = 5,
                                         .good_count = 1,
                                         .refused_count = 1,
                                         .slow_start_count = 1,
                                         .frozen_count = 1,
                                         .startup_deciseconds = 100}));
}

TEST_F(AudienceLedgerTest, AnEndedSessionExpires) {
  ledger.add_ended_session(1, {.outcome = kGoodOutcome});
  mesh.run_for(kAudienceWindow - 20s);
  EXPECT_EQ(count_all().session_count, 1);
  mesh.run_for(20s);
  EXPECT_TRUE(ledger.count_sessions().empty());
}

TEST_F(AudienceLedgerTest, InventedStagesAreMergedAndDisplaceNoLargerStage) {
  constexpr StageId kRealStage{1'000'000};
  for (std::uint32_t key = 0; key < 500; ++key)
    ledger.add_ended_session(key, {.stage = StageId{2 + key}, .outcome = kGoodOutcome});
  for (const std::uint64_t key : {500, 501})
    ledger.add_ended_session(key, {.stage = kRealStage, .outcome = kGoodOutcome});
  const std::vector<StageAudience> stages = ledger.count_sessions();
  EXPECT_LE(stages.size(), kMaxStageCount);
  EXPECT_EQ(sum_stages(stages).session_count, 502);
  const auto real_stage = std::ranges::find(stages, kRealStage, &StageAudience::stage);
  ASSERT_NE(real_stage, stages.end());
  EXPECT_EQ(real_stage->counts.session_count, 2);
}

TEST_F(AudienceLedgerTest, OnlyThePhonesNewestOpenConnectionCounts) {
  const FakeMember old_connection(ledger, 1, 100);
  const FakeMember new_connection(ledger, 1, 200);
  {
    const FakeMember other_phone(ledger, 2, 400);
    EXPECT_EQ(count_all().total_kbps, 600);
  }
  EXPECT_EQ(count_all().total_kbps, 200);
  EXPECT_EQ(count_all().session_count, 1);
}

TEST_F(AudienceLedgerTest, OnePhoneHasABoundedEffect) {
  for (int second = 0; second < 600; ++second) {
    for (int count = 0; count < 40; ++count)
      ledger.add_ended_session(1, {.outcome = {.startup_time = 1e9}});
    ASSERT_LE(count_all().session_count, 38);
    mesh.run_for(1s);
  }
  EXPECT_EQ(count_all().startup_deciseconds, 300 * count_all().session_count);
  ledger.add_ended_session(2, {.outcome = kGoodOutcome});
  EXPECT_EQ(count_all().good_count, 1);
}

}  // namespace
}  // namespace ridgecast::audience
