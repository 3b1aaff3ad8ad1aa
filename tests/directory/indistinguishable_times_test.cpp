// Each test is expected to fail: see tests/open_bugs.cmake. In each, the records and the clock
// readings equal those of another history, for which a passing test requires the opposite result.
#include "directory/store_fixture.hpp"

namespace ridgecast::directory {
namespace {

class IndistinguishableTimesTest : public RecordStoreTest {
 protected:
  static constexpr std::string_view kUri = "/site/stream";

  IndistinguishableTimesTest() {
    host.environment.read_wall_clock = [this] {
      return std::chrono::floor<SiteTime>(get_true_time());
    };
  }

  Duration get_true_time() const {
    return start_time + downtime + host.scheduler.now().time_since_epoch();
  }

  void add_dated_stream(SiteTime date, StreamKind kind = StreamKind::clip) {
    StreamDescription stream = describe_version(kUri, 1);
    stream.published_at = start_time + date;
    stream.kind = kind;
    if (kind == StreamKind::live) stream.segment_count.reset();
    add_record(sign_record(stream, crew));
  }

  void restart_after_outage(SiteTime duration) {
    run_for(31s);
    downtime += duration;
    host.restart_store();
  }

  void expire_key(SiteTime time) {
    const Age age = std::chrono::floor<Age>(get_true_time() - start_time - time);
    host.store->add_records({{sign_site_time({0, start_time + time}, site).value(), {}, age}},
                            KeyRole::pole);
  }

  VersionHistory get_history() {
    return host.store->get_index().list_history({}).at(0).versions.at(0);
  }

  SiteTime downtime{};
  Identity crew = issue_identity(
      site, {KeyRole::publisher, parse_name("/site"), "crew", start_time + 10s}, random);
};

TEST_F(IndistinguishableTimesTest, ClipThatIsDatedWithinItsHoldersOutageStaysTrusted) {
  add_dated_stream(3h);
  restart_after_outage(8h);
  expire_key(2h);
  EXPECT_EQ(get_status(kUri).state, VersionState::active);
}

TEST_F(IndistinguishableTimesTest, CameraClockThatIsBehindAddsNoSegmentsAfterTheExpiry) {
  run_for(1h);
  add_dated_stream(0s, StreamKind::live);
  run_for(120s);
  expire_key(1h + 20s);
  const Identity pole =
      issue_identity(site, {KeyRole::pole, parse_name("/site"), "pole", start_time + 99h}, random);
  add_record(
      {sign_feed_progress({parse_name(kUri), 1, 60}, pole).value(), pole.certificate->packet});
  EXPECT_LE(get_status(kUri).end_limit, 13);
}

TEST_F(IndistinguishableTimesTest, CutoffAfterAnOutageKeepsNothingFromAfterIt) {
  run_for(5900ms);
  add_dated_stream(0s);
  restart_after_outage(8h);
  EXPECT_THAT(select_kept_records(get_history(), crew.get_id(), start_time + 5s, get_true_time()),
              testing::IsEmpty());
}

}  // namespace
}  // namespace ridgecast::directory
