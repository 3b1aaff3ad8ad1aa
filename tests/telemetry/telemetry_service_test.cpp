#include "telemetry/telemetry_service.hpp"

#include <gtest/gtest.h>

#include "security/signed_data.hpp"
#include "support/test_mesh.hpp"

namespace ridgecast::telemetry {
namespace {

Buffer sign_report(const ndn::Name& name, const PoleReport& report, const Identity& signer) {
  return sign_data({name, encode_report({report, signer.certificate->packet})}, signer);
}

/// A publisher (node 0) and a chain of three poles. The operator is at node 1.
class TelemetryServiceTest : public ::testing::Test {
 protected:
  TelemetryServiceTest() {
    mesh.add_chain(3);
    for (const int index : {0, 1, 2, 3}) start_service(index);
    mesh.run_for(15s);
  }

  void start_service(int index) {
    services[index] = std::make_unique<TelemetryService>(mesh.get_node(index),
                                                         PoleDetails{MapPosition{50 * index, -7}});
  }

  Identity get_identity(int index) { return mesh.get_node(index).get_config().identity.value(); }

  /// Reads the map once a second for `duration`, and returns the last status of `pole`.
  PoleStatus watch_pole(const Identity& pole, Duration duration = 5s) {
    PoleStatus last_status;
    for (; duration > 0s; duration -= 1s) {
      mesh.run_for(1s);
      for (const PoleStatus& status : services[1]->get_collector().list_poles()) {
        if (status.id == pole.get_id()) last_status = status;
      }
    }
    return last_status;
  }

  /// Reads the map for `duration`, and returns the causes of its alerts.
  std::vector<AlertCause> watch_alerts(Duration duration = 5s) {
    watch_pole(get_identity(1), duration);
    std::vector<AlertCause> causes;
    for (const Alert& alert : find_alerts(services[1]->get_collector().list_nodes(), 0s)) {
      causes.push_back(alert.cause);
    }
    return causes;
  }

  /// Appends `segment_count` segments in real time, and returns the causes of the alerts.
  std::vector<AlertCause> run_feed(Publication& feed, int segment_count,
                                   bool is_source_lost = false) {
    std::vector<AlertCause> causes;
    for (int index = 0; index < segment_count; ++index) {
      EXPECT_TRUE(feed.append_segment(test::make_payloads(index), is_source_lost));
      causes = watch_alerts(kSegmentDuration);
    }
    return causes;
  }

  /// Makes node 3 answer each Interest with the result of `create_reply`.
  void replace_responder(const std::function<Buffer(const ndn::Name&)>& create_reply) {
    Router& router = mesh.get_node(3).get_router();
    router.set_datagram_handler(
        DatagramPort::telemetry, [=, &router](NodeId source, ByteSpan body) {
          router.send_datagram(source, DatagramPort::telemetry,
                               create_reply(ndn::decode_interest(body).value().name));
        });
  }

  test::TestMesh mesh;
  std::map<int, std::unique_ptr<TelemetryService>> services;
};

TEST_F(TelemetryServiceTest, CollectsTheSignedReportOfADistantPole) {
  mesh.get_node(3).set_battery_level(0.42);
  const PoleStatus status = watch_pole(get_identity(3));
  EXPECT_FALSE(status.is_silent);
  EXPECT_EQ(status.label, get_identity(3).certificate->label);
  const PoleReport& report = status.report.value();
  EXPECT_EQ(report.position, (MapPosition{150, -7}));
  EXPECT_EQ(report.battery_percent, 42);
  EXPECT_EQ(report.links.at(0).neighbor, get_identity(2).get_id());
  EXPECT_EQ(services[1]->get_collector().list_poles().size(), 3);
}

TEST_F(TelemetryServiceTest, InterestsAreSentOnlyWhileTheMapIsRead) {
  unsigned interest_count = 0;
  mesh.get_node(3).get_router().set_datagram_handler(DatagramPort::telemetry,
                                                     [&](NodeId, ByteSpan) { ++interest_count; });
  mesh.run_for(1min);
  EXPECT_EQ(interest_count, 0);
  watch_pole(get_identity(3));
  mesh.run_for(6s);
  EXPECT_GT(std::exchange(interest_count, 0), 0);
  mesh.run_for(1min);
  EXPECT_EQ(interest_count, 0);
}

TEST_F(TelemetryServiceTest, NamesAPoleThatFailedBeforeTheMapWasOpened) {
  const Identity pole = get_identity(3);
  services.erase(3);
  mesh.kill_node(3);
  mesh.run_for(5min);
  const PoleStatus status = watch_pole(pole);
  EXPECT_TRUE(status.is_dead);
  EXPECT_EQ(status.label, pole.certificate->label);
  EXPECT_EQ(status.position, (MapPosition{150, -7}));

  mesh.start_node(3);
  start_service(3);
  EXPECT_FALSE(watch_pole(pole, 20s).is_silent);
}

TEST_F(TelemetryServiceTest, AReportFromAnEarlierVisitIsStale) {
  EXPECT_TRUE(watch_pole(get_identity(3)).has_current_report());
  mesh.run_for(1min);
  EXPECT_TRUE(watch_pole(get_identity(3), 1s).is_stale);
  EXPECT_TRUE(watch_pole(get_identity(3), 2s).has_current_report());
}

TEST_F(TelemetryServiceTest, TracesAFeedFromADistantPoleAndNamesANodeThatDoesNotAnswer) {
  const auto feed = mesh.start_publication(0, "/site/live", StreamKind::live);
  run_feed(*feed, 3);
  const auto trace_feed = [&] {
    mesh.run_for(3s);
    std::optional<PathDiagnosis> diagnosis;
    mesh.run_until([&] {
      diagnosis = services[1]
                      ->get_collector()
                      .poll_path(*ndn::Name::parse_uri("/site/live"), get_identity(3).get_id())
                      .value();
      return diagnosis.has_value();
    });
    return diagnosis.value();
  };
  const PathDiagnosis diagnosis = trace_feed();
  EXPECT_EQ(diagnosis.cause, LimitCause::unwatched);
  ASSERT_EQ(diagnosis.path.size(), 4);
  for (const int index : {0, 1, 2, 3})
    EXPECT_EQ(diagnosis.path[3 - index].id, get_identity(index).get_id());

  mesh.get_node(2).get_router().set_datagram_handler(DatagramPort::telemetry,
                                                     [](NodeId, ByteSpan) {});
  const PathDiagnosis incomplete = trace_feed();
  EXPECT_EQ(incomplete.cause, LimitCause::no_answer);
  EXPECT_EQ(incomplete.sender, get_identity(2).get_id());
}

TEST_F(TelemetryServiceTest, ASourceIsLostIfItsCameraRestartsWithoutIt) {
  auto feed = mesh.start_publication(0, "/site/live", StreamKind::live);
  EXPECT_TRUE(run_feed(*feed, 5).empty());
  services.erase(0);
  mesh.kill_node(0);
  feed.reset();
  mesh.start_node(0);
  start_service(0);
  EXPECT_EQ(watch_alerts(15s), std::vector{AlertCause::lost_source});
  EXPECT_EQ(watch_alerts(2min), std::vector{AlertCause::lost_source});
  feed = mesh.start_publication(0, "/site/live", StreamKind::live);
  EXPECT_TRUE(run_feed(*feed, 3).empty());
}

TEST_F(TelemetryServiceTest, AMapThatOpensAfterAKeyHasExpiredShowsItsCameraUntilTheFeedResumes) {
  const SiteTime key_end = mesh.site.certificate->not_before + 1h;
  const Identity key = issue_identity(mesh.site,
                                      {.role = KeyRole::publisher,
                                       .prefix = *ndn::Name::parse_uri("/site"),
                                       .label = "day-key",
                                       .not_after = key_end},
                                      mesh.random);
  const StreamDescription description{.name = *ndn::Name::parse_uri("/site/live"),
                                      .version = 1,
                                      .kind = StreamKind::live,
                                      .origin = key.get_id(),
                                      .layer_kbps = {300}};
  Directory& directory = mesh.get_node(1).get_directory();
  ASSERT_TRUE(directory.publish_record(sign_stream(description, key).value()->packet,
                                       key.certificate->packet));
  mesh.run_for(10s);
  ASSERT_TRUE(directory.publish_record(*sign_site_time({0, key_end + 1h}, mesh.site), {}));
  mesh.run_for(10s);
  const auto list_expired_keys = [&] {
    std::vector<NodeId> ids;
    for (const Alert& alert :
         find_alerts(services[1]->get_collector().list_nodes(), key_end + 1h)) {
      EXPECT_EQ(alert.cause, AlertCause::key_expiry);
      ids.push_back(alert.pole);
    }
    return ids;
  };
  EXPECT_EQ(list_expired_keys(), std::vector{key.get_id()});
  auto feed = mesh.start_publication(0, "/site/live", StreamKind::live);
  run_feed(*feed, 3);
  EXPECT_TRUE(list_expired_keys().empty());
}

TEST_F(TelemetryServiceTest, AReportShrinksToItsFixedMembersAndKeepsTheReleaseState) {
  PoleReport report{.links = std::vector<LinkReport>(kMaxReportedLinks),
                    .lost_poles{kMaxReportedLostPoles, LostPole{.label = "barn"}},
                    .publishing = {.lost_feed = "/site/live"},
                    .release = {.state = ReleaseState::refused, .error = "unknown key"}};
  while (shrink_report(report)) {
  }
  EXPECT_EQ(report, (PoleReport{.release = {.state = ReleaseState::refused}}));
}

TEST_F(TelemetryServiceTest, ASourceIsLostDuringTheSlateAndAfterACrashButNotAfterItsEnd) {
  auto feed = mesh.start_publication(0, "/site/live", StreamKind::live);
  EXPECT_TRUE(run_feed(*feed, 5).empty());
  EXPECT_EQ(run_feed(*feed, 4, /*is_source_lost=*/true), std::vector{AlertCause::lost_source});
  EXPECT_TRUE(run_feed(*feed, 2).empty());
  feed.reset();
  EXPECT_EQ(watch_alerts(1min), std::vector{AlertCause::lost_source});
  feed = mesh.start_publication(0, "/site/live", StreamKind::live);
  run_feed(*feed, 2);
  ASSERT_TRUE(feed->finish_stream(4s));
  EXPECT_TRUE(watch_alerts(20s).empty());
}

TEST_F(TelemetryServiceTest, ReportsEachFeedsDelayAndAnAlertWhileItIsLate) {
  const auto feed = mesh.start_publication(0, "/site/live", StreamKind::live);
  const auto publish_segments = [&](Duration delay) {
    for (int index = 0; index < 4; ++index) {
      EXPECT_TRUE(feed->append_segment(test::make_payloads(index), false, 0,
                                       FeedDelay{delay, DelayCause::encoder}));
      watch_alerts(kSegmentDuration);
    }
    return find_alerts(services[1]->get_collector().list_nodes(), 0s);
  };
  EXPECT_TRUE(publish_segments(250ms).empty());
  const std::vector<PoleStatus> nodes = services[1]->get_collector().list_nodes();
  EXPECT_EQ(std::ranges::find(nodes, get_identity(0).get_id(), &PoleStatus::id)
                ->report.value()
                .feed_delays,
            (std::vector<FeedDelayReport>{{"/site/live", 250, DelayCause::encoder}}));
  const std::vector<Alert> alerts = publish_segments(19s);
  ASSERT_EQ(alerts.size(), 1);
  EXPECT_EQ(alerts[0].cause, AlertCause::late_feed);
  EXPECT_TRUE(alerts[0].is_critical);
  EXPECT_TRUE(alerts[0].message.starts_with("Late feed: /site/live is 19.0 s late: the encoder"));
  EXPECT_TRUE(publish_segments(250ms).empty());
}

TEST_F(TelemetryServiceTest, AFeedWithTwoPolesBuildsACustodyBacklog) {
  services.erase(3);
  mesh.kill_node(3);
  const auto feed = mesh.start_publication(0, "/site/live", StreamKind::live);
  EXPECT_EQ(run_feed(*feed, 18), (std::vector{AlertCause::dead_pole, AlertCause::custody_backlog}));
  mesh.start_node(3);
  start_service(3);
  EXPECT_TRUE(run_feed(*feed, 15).empty());
}

TEST_F(TelemetryServiceTest, NamesACameraThatFailedBeforeTheMapWasOpened) {
  auto feed = mesh.start_publication(0, "/site/live", StreamKind::live);
  ASSERT_TRUE(feed->append_segment(test::make_payloads(0)));
  mesh.run_for(3s);
  feed.reset();
  services.erase(0);
  mesh.kill_node(0);
  mesh.run_for(2min);
  EXPECT_EQ(watch_alerts(), std::vector{AlertCause::dead_camera});
}

TEST_F(TelemetryServiceTest, APublisherWithNoFeedLeavesWithoutAnAlert) {
  watch_alerts();
  services.erase(0);
  mesh.kill_node(0);
  EXPECT_TRUE(watch_alerts(20s).empty());
}

TEST_F(TelemetryServiceTest, RejectsAReportThatAnotherPoleSigned) {
  watch_pole(get_identity(3));
  replace_responder([&](const ndn::Name& name) { return sign_report(name, {}, get_identity(2)); });
  EXPECT_TRUE(watch_pole(get_identity(3), 15s).is_silent);
  EXPECT_GT(mesh.get_counter(1, "drop.telemetry_bad_signature"), 0);
}

TEST_F(TelemetryServiceTest, RejectsAReplayedReport) {
  watch_pole(get_identity(3));
  Buffer report;
  replace_responder([&](const ndn::Name& name) {
    if (report.empty()) report = sign_report(name, {}, get_identity(3));
    return report;
  });
  EXPECT_TRUE(watch_pole(get_identity(3), 15s).is_silent);
  EXPECT_GT(mesh.get_counter(1, "drop.telemetry_unsolicited"), 0);
}

TEST_F(TelemetryServiceTest, TheLargestReportArrivesUnchanged) {
  PoleReport report{
      .position = MapPosition{-1, 1},
      .battery_percent = 100,
      .custody_limit_bytes = std::uint64_t{1} << 40,
      .links = std::vector<LinkReport>(kMaxReportedLinks),
      .lost_poles = std::vector(kMaxLabeledLostPoles,
                                LostPole{NodeId{1}, std::string(kMaxReportedLabelSize, 'x')}),
      .publishing = {.lost_feed = std::string(kMaxReportedLabelSize, 'x')},
      .release = {.version = "100.100.100", .error = std::string(kMaxReportedErrorSize, 'x')}};
  report.lost_poles.resize(kMaxReportedLostPoles);
  watch_pole(get_identity(3));
  replace_responder(
      [&](const ndn::Name& name) { return sign_report(name, report, get_identity(3)); });
  EXPECT_EQ(watch_pole(get_identity(3)).report, report);
}

TEST_F(TelemetryServiceTest, RemembersACutOffPoleAcrossItsOwnRestart) {
  const Identity pole = get_identity(3);
  watch_pole(pole, 10s);
  for (const int index : {1, 2}) {
    services.erase(index);
    mesh.kill_node(index);
  }
  mesh.start_node(1);
  start_service(1);
  const PoleStatus status = watch_pole(pole, 1s);
  EXPECT_TRUE(status.is_silent);
  EXPECT_FALSE(status.is_cut_off);
  EXPECT_EQ(status.label, pole.certificate->label);
  EXPECT_EQ(status.position, (MapPosition{150, -7}));
  EXPECT_EQ(watch_alerts(10s), (std::vector{AlertCause::dead_pole, AlertCause::cut_off}));
}

TEST_F(TelemetryServiceTest, ACameraMovesOnlyOnceItHasLostAllItsPoles) {
  SiteLayout layout(mesh.get_node(2).get_environment());
  for (const int index : {1, 2, 3})
    layout.set_placement(static_cast<NodeId>(index), {.position = MapPosition{100 * index, 0}});
  const auto estimate_position = [&](const std::vector<LinkReport>& links) {
    layout.estimate_placement(NodeId{9}, "camera", links);
    return layout.get_placement(NodeId{9}).position;
  };
  EXPECT_EQ(estimate_position({{NodeId{1}}, {NodeId{2}}}), (MapPosition{150, 0}));
  EXPECT_EQ(estimate_position({{NodeId{2}}, {NodeId{3}}}), (MapPosition{150, 0}));
  EXPECT_EQ(estimate_position({}), (MapPosition{150, 0}));
  EXPECT_EQ(estimate_position({{NodeId{3}}}), (MapPosition{300, 0}));
}

TEST_F(TelemetryServiceTest, AReportWithTooManyStagesKeepsTheLargestAndTheTotal) {
  audience::AudienceLedger& ledger = mesh.get_node(3).get_audience();
  for (std::uint32_t index = 0; index < 300; ++index)
    ledger.add_ended_session(index,
                             {audience::StageId{std::max(index, 9U)}, {.has_started = true}});
  const auto stages = watch_pole(get_identity(3)).report.value().audience;
  EXPECT_EQ(sum_stages(stages).good_count, 300);
  EXPECT_EQ(stages.at(0).stage, audience::StageId{9});
  EXPECT_EQ(stages.at(0).counts.good_count, 10);
}

TEST_F(TelemetryServiceTest, ManyBadSessionsRaiseAnAlert) {
  for (std::uint32_t index = 0; index < 10; ++index) {
    EXPECT_TRUE(watch_alerts().empty());
    mesh.get_node(3).get_audience().add_ended_session(index, {.outcome = {.startup_time = 3000}});
  }
  EXPECT_EQ(watch_alerts(), std::vector{AlertCause::bad_sessions});
}

TEST_F(TelemetryServiceTest, ALastingShortageOfCpuHasAnAlert) {
  CpuLimits& limits = mesh.get_node(3).get_environment().cpu_limits;
  limits.layer_limit = 2;
  EXPECT_TRUE(watch_alerts(10s).empty());
  EXPECT_EQ(watch_alerts(15s), std::vector{AlertCause::cpu});
  limits = {};
  EXPECT_TRUE(watch_alerts(60s).empty());
}

TEST_F(TelemetryServiceTest, AnEarlierReleaseIsAnsweredInItsOwnFormat) {
  Router& router = mesh.get_node(2).get_router();
  Bytes content;
  router.set_datagram_handler(DatagramPort::telemetry, [&](NodeId, ByteSpan body) {
    const ndn::Data data = ndn::decode_data(Buffer(body)).value();
    content.assign(data.content.begin(), data.content.end());
  });
  const NodeId pole = get_identity(3).get_id();
  const ndn::Name name =
      make_report_prefix(mesh.get_node(2).get_config().site_certificate->prefix, pole)
          .append_number(ndn::component_type::kGeneric, 7);
  router.send_datagram(pole, DatagramPort::telemetry, ndn::encode_interest({.name = name}));
  mesh.run_for(2s);
  EXPECT_EQ(content.at(0), 2);
  const ReportContent decoded = decode_report(content).value();
  EXPECT_EQ(decoded.report.position, (MapPosition{150, -7}));
  EXPECT_TRUE(std::ranges::equal(decoded.certificate, get_identity(3).certificate->packet));
}

TEST_F(TelemetryServiceTest, AKeyThatOnlySignsAFeedHasAnAlertBeforeAndAfterItsExpiry) {
  const SiteTime key_end = mesh.site.certificate->not_before + 100h;
  const Identity key = issue_identity(
      mesh.site, {KeyRole::publisher, *ndn::Name::parse_uri("/site"), "day-key", key_end},
      mesh.random);
  const StreamDescription description{.name = *ndn::Name::parse_uri("/site/live"),
                                      .version = 1,
                                      .kind = StreamKind::live,
                                      .origin = get_identity(0).get_id(),
                                      .layer_kbps = {300}};
  Directory& directory = mesh.get_node(1).get_directory();
  ASSERT_TRUE(directory.publish_record(sign_stream(description, key).value()->packet,
                                       key.certificate->packet));
  const auto list_key_alerts = [&](SiteTime date) {
    watch_pole(get_identity(1), 10s);
    std::vector<Alert> alerts = find_alerts(services[1]->get_collector().list_nodes(), date);
    std::erase_if(alerts, [](const Alert& alert) { return alert.cause != AlertCause::key_expiry; });
    return alerts;
  };
  EXPECT_TRUE(list_key_alerts(key_end - 49h).empty());
  EXPECT_NE(list_key_alerts(key_end - 1h).at(0).message.find("day-key, which signs /site/live"),
            std::string::npos);
  ASSERT_TRUE(directory.publish_record(*sign_site_time({0, key_end + 1h}, mesh.site), {}));
  EXPECT_TRUE(list_key_alerts(key_end + 1h).at(0).is_critical);
}

TEST_F(TelemetryServiceTest, NeighborsRememberAnExpiredKeyAcrossRestartsFor48Hours) {
  Node& node = mesh.get_node(1);
  const SiteTime key_end = mesh.site.certificate->not_before + 1h;
  const Identity key = issue_identity(
      mesh.site, {KeyRole::publisher, *ndn::Name::parse_uri("/site"), "day-key", key_end},
      mesh.random);
  std::optional<ExpiredKeyRoster> roster;
  const auto restart_roster = [&] {
    roster.emplace(node.get_environment(), node.get_trust_store(), node.get_directory());
  };
  restart_roster();
  roster->record_neighbors({{.id = key.get_id(), .certificate = key.certificate}});
  EXPECT_TRUE(roster->list_keys().empty());
  ASSERT_TRUE(
      node.get_directory().publish_record(*sign_site_time({0, key_end + 1h}, mesh.site), {}));
  roster->record_neighbors({});
  for (int hour = 0; hour < 48; ++hour) {
    restart_roster();
    ASSERT_EQ(roster->list_keys().at(0).label, "day-key");
    for (int second = 0; second < 3600; ++second) roster->record_neighbors({});
  }
  restart_roster();
  EXPECT_TRUE(roster->list_keys().empty());
}

TEST(PoleReportTest, FragmentsAreJoinedInAnyOrderAndNeverWithThoseOfAnotherReport) {
  const Bytes packet = test::make_payloads(1, {3000})[0];
  const std::vector<Bytes> fragments = split_report(packet, 1200);
  ASSERT_EQ(fragments.size(), 3);
  ReportAssembler assembler;
  const auto add_datagram = [&](const Bytes& datagram) {
    EXPECT_LE(datagram.size(), 1200);
    return assembler.add_fragment(decode_fragment(datagram).value());
  };
  EXPECT_FALSE(add_datagram(split_report(Bytes(3000, 1), 1200)[1]));
  for (const std::size_t index : {2, 0, 0}) EXPECT_FALSE(add_datagram(fragments[index]));
  EXPECT_EQ(add_datagram(fragments[1]), packet);
}

TEST(PoleReportTest, EveryTruncationIsRejected) {
  const Bytes bytes =
      encode_report({{.battery_percent = 5, .lost_poles = {{NodeId{1}, "pole-1"}}}});
  ASSERT_TRUE(decode_report(bytes));
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode_report(ByteSpan(bytes).first(size))) << size;
  }
}

}  // namespace
}  // namespace ridgecast::telemetry
