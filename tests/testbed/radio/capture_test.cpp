// Rule 14.

#include <gmock/gmock.h>

#include "testbed/radio/capture_command.hpp"
#include "testbed/radio/test_site.hpp"

namespace ridgecast::testbed {
namespace {

using testing::ElementsAre;
using testing::ElementsAreArray;

/// Lossless poles that all have a monitor interface and miss no aggregate. A frame of kSize lasts
/// 100 µs, so frame N of a unicast with no handshake ends 120 + 100 N µs after its start.
struct CaptureSite : TestSite {
  static constexpr std::uint32_t kSize = 1250 - 64;

  explicit CaptureSite(const std::vector<double>& offsets) : TestSite(offsets) {
    backbone.unicast_mbps = backbone.broadcast_mbps = 100;
    backbone.capture_ratio = 1;
    backbone.capture_miss = 0;
  }

  void set_filter(NodeIndex pole, const std::optional<CaptureFilter>& filter, FaceId face = 0) {
    submit_frame(pole, kAllNodes, encode_capture_command(filter), face);
  }
  void submit_frame(NodeIndex sender, NodeIndex destination, Frame frame, FaceId face = 0) {
    Submission submission{now, sender, face};
    submission.frames.push_back(create_model_frame(destination, std::move(frame)));
    submit_frames(submission);
  }
  void start_capture() {
    start_idle_network();
    for (NodeIndex node = 0; node < plan.nodes.size(); ++node) set_filter(node, CaptureFilter{});
  }
  void send_aggregate(NodeIndex sender, NodeIndex destination, std::size_t count) {
    send_frames(sender, destination, count, 0, kSize);
  }
  /// Sends 4,000 aggregates of 10 frames from pole 0 to pole 1, `interval` apart.
  void send_many_aggregates(Duration interval = 2ms) {
    for (int index = 0; index < 4000; ++index) {
      send_aggregate(0, 1, 10);
      run_for(interval);
    }
  }
  /// Returns the mask of each notification for `pole` of frames from `sender`.
  std::vector<std::uint64_t> list_masks(NodeIndex pole, NodeIndex sender = 0) const {
    std::vector<std::uint64_t> masks;
    for (const Notification& capture : captures) {
      if (capture.node == pole && capture.sender == sender) masks.push_back(capture.captured_mask);
    }
    return masks;
  }

  RadioSettings& backbone = plan.settings.backbone;
};

TEST(Capture, ReachesPolesInRangeWithTheSenderAndTheAddressee) {
  CaptureSite site({0, 90, -90, -91});
  site.add_node(DeviceRole::publisher, {{0s, {10, 0}}});
  site.start_capture();
  site.send_aggregate(0, 1, 3);
  site.run_for(5ms);
  EXPECT_THAT(site.captured_counts, ElementsAre(0, 0, 3, 0, 0));
  EXPECT_THAT(site.received_counts, ElementsAre(0, 3, 0, 0, 0));
  const Notification& capture = site.captures.at(0);
  EXPECT_EQ(std::tie(capture.sender, capture.addressee, capture.time),
            std::tuple(0, 1, 1ms + 20us + 300us + 60us + 1ms));
  capture.visit_frames([&](const ModelFrame& frame) {
    EXPECT_THAT(ByteSpan(frame.contents->fragment), ElementsAreArray(to_bytes("payload")));
  });
}

TEST(Capture, OmitsBroadcastsTcpAndAccessChannels) {
  CaptureSite site({0, 20, 10});
  site.plan.settings.access_channel_count = 1;
  site.start_capture();
  site.set_filter(2, CaptureFilter{}, 1);
  site.send_aggregate(0, kAllNodes, 1);
  site.send_frames(0, 1, 1, 1);
  Submission tcp{site.now, 0, 0};
  tcp.frames.push_back(create_model_frame(1, {}));
  tcp.frames[0].kind.first_message = MessageType::gateway_data;
  site.submit_frames(tcp);
  site.run_for(5ms);
  EXPECT_THAT(site.received_counts, ElementsAre(0, 3, 1));
  EXPECT_TRUE(site.captures.empty());
}

TEST(Capture, SplitsAnAggregateOfMoreThan64Frames) {
  CaptureSite site({0, 20, 10});
  site.backbone.aggregation_frames = 130;
  site.start_capture();
  site.send_aggregate(0, 1, 130);
  site.run_for(20ms);
  EXPECT_THAT(site.list_masks(2), ElementsAre(UINT64_MAX, UINT64_MAX, 0b11));
}

TEST(Capture, NeedsAFilterWhichAPowerLossRemoves) {
  CaptureSite site({0, 50, 10, 20, 30, 40, 45, 46});
  site.start_idle_network();
  for (const NodeIndex pole : {3, 4, 5, 6, 7}) site.set_filter(pole, CaptureFilter{});
  site.set_filter(3, std::nullopt);
  site.network->set_power_state(4, PowerState::killed);
  site.network->set_power_state(5, PowerState::paused);
  site.network->start_fault(0, {{FaultAction::partition}, {6}});
  site.send_aggregate(0, 1, 1);
  site.run_for(5ms);
  EXPECT_THAT(site.captured_counts, ElementsAre(0, 0, 0, 0, 0, 0, 0, 1));
  for (const NodeIndex pole : {4, 5}) site.network->set_power_state(pole, PowerState::running);
  site.send_aggregate(0, 1, 1);
  site.run_for(5ms);
  EXPECT_THAT(site.captured_counts, ElementsAre(0, 0, 0, 0, 0, 1, 0, 2));
}

TEST(Capture, PassesOnlyTheSendersAndPrefixesOfTheFilter) {
  CaptureSite site({0, 50, 10, 20, 30, 40});
  site.start_idle_network();
  site.set_filter(2, CaptureFilter{.senders = {to_link_address(1)}});
  site.set_filter(3, CaptureFilter{.senders = {to_link_address(1), to_link_address(0)}});
  site.set_filter(4, CaptureFilter{.field_prefixes = {{1, 2, 3, 4}, {9}}});
  site.set_filter(5, CaptureFilter{.field_prefixes = {{1, 2}}});
  Submission submission{site.now, 0, 0};
  for (const Frame& frame : {Frame{{1, 2, 3, 4}}, Frame{{1, 2, 3, 4}}, Frame{{1, 2, 3, 5}},
                             Frame{{9, 0}}, Frame{{1, 1, 3}}}) {
    submission.frames.push_back(create_model_frame(1, frame));
  }
  site.submit_frames(submission);
  site.run_for(5ms);
  EXPECT_THAT(site.list_masks(2), ElementsAre());
  EXPECT_THAT(site.list_masks(3), ElementsAre(0b11111));
  EXPECT_THAT(site.list_masks(4), ElementsAre(0b01011));
  EXPECT_THAT(site.list_masks(5), ElementsAre(0b00111));
}

TEST(Capture, FiltersTheAlteredBytesOfACorruptFrame) {
  CaptureSite site({0, 50, 10});
  site.start_idle_network();
  site.network->start_fault(0, {{.action = FaultAction::corrupt, .rate = 1}, {0}});
  site.set_filter(2, CaptureFilter{.field_prefixes = {{1, 2, 3, 4}}});
  for (int index = 0; index < 200; ++index) {
    site.submit_frame(0, 1, {{1, 2, 3, 4}, site.payload});
    site.run_for(1ms);
  }
  std::size_t intact_count = 0;
  for (const Notification& reception : site.receptions) {
    const ByteSpan wire = reception.frames->at(0).contents->fragment;
    intact_count += wire[1] != 253 && std::ranges::equal(wire.subspan(2, 4), Bytes{1, 2, 3, 4});
  }
  EXPECT_THAT(intact_count, testing::AllOf(testing::Gt(50), testing::Lt(150)));
  EXPECT_EQ(site.captured_counts[2], intact_count);
  EXPECT_TRUE(site.captures.at(0).frames->at(0).is_altered);
}

TEST(Capture, GivesTheSeededShareOfPolesAMonitorOnEachBackboneRadio) {
  const auto list_capturing_poles = [](double ratio, std::uint64_t seed, FaceId face) {
    CaptureSite site(std::vector<double>(40));
    site.plan.settings.seed = seed;
    site.plan.settings.backbone_channel_count = 2;
    site.backbone.capture_ratio = ratio;
    const NodeIndex camera = site.add_node(DeviceRole::publisher, {{}});
    const NodeIndex crew = site.add_node(DeviceRole::publisher, {{}});
    site.start_idle_network();
    for (NodeIndex pole = 0; pole < 40; ++pole) site.set_filter(pole, CaptureFilter{}, 2 * face);
    site.send_frames(camera, crew, 1, face);
    site.run_for(5ms);
    return site.captured_counts;
  };
  for (const double ratio : {0.0, 0.75, 1.0})
    EXPECT_EQ(std::ranges::count(list_capturing_poles(ratio, 1, 0), 1), 40 * ratio);
  EXPECT_EQ(list_capturing_poles(0.5, 1, 0), list_capturing_poles(0.5, 1, 1));
  EXPECT_NE(list_capturing_poles(0.5, 1, 0), list_capturing_poles(0.5, 2, 0));
}

/// Pole 0 sends five frames to pole 1. Pole 3 is hidden from both, and interferes at pole 2.
/// Returns what pole 2 captures if pole 3 starts a 120 µs broadcast `offset` after pole 0.
std::vector<std::uint64_t> capture_with_hidden_broadcast(Duration offset) {
  CaptureSite site({0, -80, 80, 200});
  site.start_capture();
  if (offset < 0s) site.send_aggregate(3, kAllNodes, 1);
  site.run_for(std::max(-offset, Duration{}));
  site.send_aggregate(0, 1, 5);
  site.run_for(std::max(offset, Duration{}));
  if (offset >= 0s) site.send_aggregate(3, kAllNodes, 1);
  site.run_for(5ms);
  EXPECT_EQ(site.received_counts[1], 5);
  return site.list_masks(2);
}

TEST(Capture, LosesTheFramesThatCollideAtItsOwnPosition) {
  EXPECT_THAT(capture_with_hidden_broadcast(20us), ElementsAre(0b11100));
  EXPECT_THAT(capture_with_hidden_broadcast(220us), ElementsAre(0b10011));
  EXPECT_THAT(capture_with_hidden_broadcast(520us), ElementsAre(0b11111));
}

TEST(Capture, LosesTheWholeAggregateIfThePreambleCollides) {
  EXPECT_THAT(capture_with_hidden_broadcast(19us), ElementsAre());
  EXPECT_THAT(capture_with_hidden_broadcast(-119us), ElementsAre());
  EXPECT_THAT(capture_with_hidden_broadcast(-120us), ElementsAre(0b11111));
}

TEST(Capture, ReceivesEachRetryThatOnlyTheAddresseeNeeds) {
  CaptureSite site({0, -80, 80});
  site.backbone.retry_limit = 2;
  site.start_capture();
  site.network->set_power_state(1, PowerState::killed);
  site.send_aggregate(0, 1, 2);
  site.run_for(50ms);
  EXPECT_THAT(site.list_masks(2), ElementsAre(0b11, 0b11, 0b11));
}

TEST(Capture, GetsNothingFromAFailedHandshake) {
  CaptureSite site({0, -100, 80});
  site.backbone.rts_threshold = 500;
  site.start_capture();
  site.send_aggregate(0, 1, 2);
  site.run_for(1s);
  EXPECT_EQ(site.queue_depths[0], 0);
  EXPECT_TRUE(site.captures.empty());
}

/// Pole 0 sends ten frames to pole 1, and 100 µs later pole 4 sends three to pole 3. Only pole 3
/// is within interference range of pole 2, and pole 4 is beyond any conflict with pole 0.
struct ResponseSite : CaptureSite {
  explicit ResponseSite(std::size_t rts_threshold, double addressee_offset = 200)
      : CaptureSite({0, -80, 80, addressee_offset, 280}) {
    backbone.rts_threshold = rts_threshold;
    start_capture();
  }
  void send_both_aggregates(NodeIndex first_addressee = 1) {
    send_aggregate(0, first_addressee, 10);
    run_for(100us);
    send_aggregate(4, 3, 3);
    run_for(5ms);
  }
};

TEST(Capture, CollidesWithTheAcknowledgementOfAnotherUnicast) {
  // The acknowledgement lasts from 436 to 480 µs, within frame 4.
  ResponseSite site(0);
  site.send_both_aggregates();
  EXPECT_THAT(site.list_masks(2), ElementsAre(0b11111'01111));
}

TEST(Capture, CollidesWithTheClearToSendOfAnotherUnicast) {
  // The preamble lasts from 128 to 148 µs. The CTS, from 168 to 212 µs, is within frame 0, and the
  // acknowledgement, from 564 to 608 µs, within frame 4.
  ResponseSite site(500);
  site.send_both_aggregates();
  EXPECT_THAT(site.list_masks(2), ElementsAre(0b11111'01110));
}

TEST(Capture, IgnoresResponsesThatAreOutOfRangeOrNeverSent) {
  ResponseSite distant(0, 211);
  distant.send_both_aggregates();
  EXPECT_THAT(distant.list_masks(2), ElementsAre(0b11111'11111));
  ResponseSite dead(0);
  dead.network->set_power_state(3, PowerState::killed);
  dead.send_both_aggregates();
  EXPECT_THAT(dead.list_masks(2), ElementsAre(0b11111'11111));
}

TEST(Capture, ResponsesDoNotAffectAnAddressee) {
  ResponseSite site(0);
  site.send_both_aggregates(2);
  EXPECT_EQ(site.receptions.back().frames->size(), 10);
}

TEST(Capture, KeepsAResponseWhileAnyTransmissionOverlapsIt) {
  // 14 responses follow the first, which is enough to start the removal of old ones. Frame N of
  // the 64 lasts from 20 + 100 N µs, and each acknowledgement from 336 + 400 M µs.
  ResponseSite site(0);
  site.send_aggregate(0, 1, 64);
  site.run_for(200us);
  std::uint64_t expected = UINT64_MAX;
  for (int index = 0; index < 15; ++index) {
    site.send_aggregate(4, 3, 1);
    site.run_for(400us);
    expected &= ~(std::uint64_t{1} << (3 + 4 * index));
  }
  site.run_for(5ms);
  EXPECT_THAT(site.list_masks(2), ElementsAre(expected));
}

TEST(Capture, MissesWholeAggregatesWithTheConfiguredProbability) {
  CaptureSite site({0, 20, 10});
  site.backbone.capture_miss = 0.1;
  site.start_capture();
  site.send_many_aggregates();
  EXPECT_THAT(site.list_masks(2), testing::Each(0b11111'11111));
  EXPECT_NEAR(site.captured_counts[2] / 40'000.0, 0.9, 0.02);
}

TEST(Capture, LosesATenthOfTheFramesForEachDecibelBeyondTheAddressee) {
  // 0, 0, 3.52, 6.02 and 10.10 dB.
  CaptureSite site({0, 20, -5, -20, -30, -40, -64});
  site.start_capture();
  site.send_many_aggregates();
  EXPECT_EQ(site.captured_counts[2], 40'000);
  EXPECT_EQ(site.captured_counts[3], 40'000);
  EXPECT_NEAR(site.captured_counts[4] / 40'000.0, 0.648, 0.01);
  EXPECT_NEAR(site.captured_counts[5] / 40'000.0, 0.398, 0.01);
  EXPECT_EQ(site.captured_counts[6], 0);
}

TEST(Capture, HasTheLossOfItsOwnLinkAndMissesAnAggregateThatStartsInAFade) {
  // With p = 0.4, fades cover 0.2 of the time and independent loss is 0.25. Fades of 1 µs are
  // independent from frame to frame, so a frame after the first needs 0.8 twice.
  CaptureSite site({0, 20, 10});
  site.backbone.loss.burst = 1us;
  site.start_capture();
  site.network->start_fault(0, {{.action = FaultAction::loss, .rate = 0.4}, {2}});
  site.send_many_aggregates();
  EXPECT_EQ(site.receptions.size(), 4000);
  EXPECT_NEAR(site.list_masks(2).size() / 4000.0, 0.8, 0.02);
  EXPECT_NEAR(site.captured_counts[2] / 40'000.0, 0.8 * 0.75 * (1 + 9 * 0.8) / 10, 0.02);
}

TEST(Capture, SharesItsFadesWithTheFramesThatAreAddressedToIt) {
  CaptureSite site({0, 20, 10});
  site.backbone.loss.burst = 500ms;
  site.backbone.retry_limit = 0;
  site.start_capture();
  site.network->start_fault(0, {{.action = FaultAction::loss, .rate = 0.6}, {2}});
  std::size_t fade_count = 0;
  std::size_t mismatch_count = 0;
  for (int index = 0; index < 1000; ++index) {
    site.captured_counts[2] = site.received_counts[2] = 0;
    site.send_aggregate(0, 1, 20);
    site.send_aggregate(0, 2, 20);
    site.run_for(100ms);
    fade_count += site.captured_counts[2] == 0;
    mismatch_count += (site.captured_counts[2] == 0) != (site.received_counts[2] == 0);
  }
  // Independent fades would disagree in 2 x 0.3 x 0.7 of the trials.
  EXPECT_NEAR(fade_count, 300, 120);
  EXPECT_LT(mismatch_count, 30);
}

TEST(Capture, ChangesNeitherTheAirtimeNorTheSendersCounters) {
  const auto run_site = [](bool has_filters) {
    CaptureSite site({0, 20, 10, 30});
    site.backbone.loss = {};
    site.backbone.rts_threshold = 0;
    has_filters ? site.start_capture() : site.start_idle_network();
    site.send_many_aggregates();
    EXPECT_EQ(site.captures.empty(), !has_filters);
    const auto& stations = site.get_port(0).statistics.stations;
    return std::tuple(site.network->sum_ledgers().format_csv(), site.receptions.back().time,
                      stations.size(), stations.at(0).attempt_count, stations.at(0).failure_count,
                      site.get_port(2).statistics.busy_time);
  };
  EXPECT_EQ(run_site(true), run_site(false));
}

TEST(CaptureFilter, OnlyWidensAtItsLimits) {
  CaptureFilter filter{std::vector(CaptureFilter::kMaxSenderCount, to_link_address(1)),
                       std::vector(CaptureFilter::kMaxPrefixCount, Bytes(25, 7))};
  filter.widen_to_limits();
  EXPECT_EQ(decode_capture_command(encode_capture_command(filter)), filter);
  EXPECT_FALSE(filter.accepts_sender(to_link_address(2)));
  EXPECT_TRUE(filter.accepts_fields(Bytes(24, 7)));
  EXPECT_FALSE(filter.accepts_fields(Bytes(23, 7)));
  filter.senders.emplace_back();
  filter.field_prefixes.emplace_back(1);
  filter.widen_to_limits();
  EXPECT_EQ(filter, CaptureFilter{});
}

}  // namespace
}  // namespace ridgecast::testbed
