#include "directory/store_fixture.hpp"

namespace ridgecast::directory {
namespace {

/// The rules for times that a wrong clock, an outage or a missing record makes uncertain.
class UncertainTimeTest : public RecordStoreTest {
 protected:
  UncertainTimeTest() {
    host.environment.read_wall_clock = [this] {
      return std::chrono::floor<SiteTime>(get_true_time());
    };
  }

  Duration get_true_time() const {
    return start_time + downtime + host.scheduler.now().time_since_epoch();
  }

  Fingerprint add_dated_stream(std::string_view uri, SiteTime clock_error = 0s,
                               StreamKind kind = StreamKind::clip) {
    StreamDescription stream = describe_version(uri, 1);
    stream.published_at = host.environment.read_wall_clock() + clock_error;
    stream.kind = kind;
    if (kind == StreamKind::live) stream.segment_count.reset();
    const SignedRecord record = sign_record(stream, crew);
    add_record(record);
    return get_fingerprint(record.packet);
  }

  void replicate_record(const Result<Buffer>& site_record, Age age = 0s) {
    host.store->add_records({{site_record.value(), {}, age}}, KeyRole::pole);
  }

  void restart_after_outage(SiteTime duration) {
    run_for(31s);
    downtime += duration;
    host.restart_store();
  }

  VersionHistory get_history(std::string_view uri) {
    return host.store->get_index().list_history({parse_name(uri)}).at(0).versions.at(0);
  }

  SegmentNumber count_spared_segments(std::string_view uri, Duration cutoff,
                                      bool is_history_complete) {
    return count_uncertain_segments(get_history(uri), cutoff, get_true_time(), is_history_complete,
                                    /*is_date_trusted=*/true);
  }

  SiteTime downtime{};
  Identity crew = issue_identity(
      site, {KeyRole::publisher, parse_name("/site"), "crew", start_time + 1h}, random);
};

TEST_F(UncertainTimeTest, DateAfterAClipsOwnArrivalDoesNotMakeItLate) {
  add_dated_stream("/site/early", 24h);
  restart_after_outage(8h);
  replicate_record(sign_site_time({0, start_time + 2h}, site), 6h);
  StreamDescription late_clip = describe_version("/site/late", 1);
  late_clip.published_at = start_time + 24h;
  host.store->add_records({sign_record(late_clip, crew)}, KeyRole::pole);
  EXPECT_THAT(list_names({}), testing::ElementsAre("/site/early"));
}

TEST_F(UncertainTimeTest, DateAfterAClipsOwnArrivalDoesNotPutItAfterACutoff) {
  add_dated_stream("/site/early", 24h);
  restart_after_outage(8h);
  add_dated_stream("/site/late", 24h);
  EXPECT_LE(estimate_arrival_time(get_history("/site/early").revisions.at(0), get_true_time()),
            start_time);
  replicate_record(sign_revocation_cutoff({crew.get_id(), 1, start_time + 1h, 7h + 31s}, site));
  revoke_key(crew, 1);
  EXPECT_THAT(list_names({}), testing::ElementsAre("/site/early"));
}

TEST_F(UncertainTimeTest, ErasureSparesWhatOnlyThePublishersClockPutsAfterTheCutoff) {
  add_dated_stream("/site/early", 2h);
  restart_after_outage(8h);
  add_dated_stream("/site/late", 2h);
  EXPECT_EQ(count_spared_segments("/site/early", start_time + 1h, true), kAnySegment);
  EXPECT_EQ(count_spared_segments("/site/late", start_time + 1h, true), 0);
}

TEST_F(UncertainTimeTest, WithSilentPolesErasureNeedsADateThatTheArrivalConfirms) {
  run_for(1h);
  add_dated_stream("/site/right");
  add_dated_stream("/site/ahead", 24h);
  // Its clock may be 20 minutes ahead, and silent poles may have got it 30 minutes ago.
  add_dated_stream("/site/delayed", -10min);
  const Duration cutoff = start_time + 40min;
  EXPECT_EQ(count_spared_segments("/site/right", cutoff, false), 0);
  for (const std::string_view uri : {"/site/ahead", "/site/delayed"}) {
    EXPECT_EQ(count_spared_segments(uri, cutoff, false), kAnySegment) << uri;
    EXPECT_EQ(count_spared_segments(uri, cutoff, true), 0) << uri;
  }
}

TEST_F(UncertainTimeTest, ErasureSparesAClipWhoseClockWasAheadByItsDelay) {
  // Silent poles got it at 0 s, when its publisher's clock read 1 h.
  run_for(1h);
  add_dated_stream("/site/clip");
  const VersionHistory clip = get_history("/site/clip");
  EXPECT_EQ(count_uncertain_segments(clip, start_time + 30min, get_true_time(), false),
            kAnySegment);
  EXPECT_EQ(count_uncertain_segments(clip, start_time + 30min, get_true_time(), true), 0);
}

TEST_F(UncertainTimeTest, NoRestartMakesAnArrivalTimeLate) {
  const Duration arrival_time = get_true_time();
  add_dated_stream("/site/clip");
  for (const Duration duration : {300ms, 1500ms, 2900ms, 3900ms, 4100ms}) {
    run_for(10s);
    host.store.reset();
    run_for(duration);
    host.open_store();
    const Duration estimate =
        estimate_arrival_time(get_history("/site/clip").revisions.at(0), get_true_time());
    EXPECT_LE(estimate, arrival_time) << to_seconds(duration);
    EXPECT_TRUE(duration > 4s || estimate == arrival_time) << to_seconds(duration);
  }
}

TEST_F(UncertainTimeTest, RevocationThatLacksItsListsStopsWhatFollowedItsCutoff) {
  const Fingerprint clip = add_dated_stream("/site/early");
  const Fingerprint feed = add_dated_stream("/site/feed", 0s, StreamKind::live);
  run_for(22s);
  const Fingerprint uncertain_clip = add_dated_stream("/site/uncertain");
  run_for(20s);
  add_dated_stream("/site/late", -1h);
  run_for(18s);
  // The cutoff is at 20 s.
  replicate_record(sign_revocation(
      {.key_id = crew.get_id(), .generation = 1, .prerequisite_count = 1, .cutoff_delay = 40s},
      site));
  EXPECT_THAT(list_names({}),
              testing::UnorderedElementsAre("/site/early", "/site/feed", "/site/uncertain"));
  EXPECT_EQ(get_status("/site/feed").segment_limit, 12);
  replicate_record(sign_revocation({.key_id = crew.get_id(),
                                    .generation = 1,
                                    .kept_records = {{clip}, {feed, 14}, {uncertain_clip}},
                                    .is_preliminary = true},
                                   site));
  EXPECT_EQ(list_names({}).size(), 3);
  EXPECT_EQ(get_status("/site/feed").segment_limit, 14);
}

}  // namespace
}  // namespace ridgecast::directory
