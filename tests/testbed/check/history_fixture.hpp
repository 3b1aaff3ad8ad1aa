#pragma once

#include <gmock/gmock.h>

#include "testbed/check/check.hpp"

namespace ridgecast::testbed {

/// Builds a history by hand: a chain of four poles, a camera, a crew and 40 phones, for 60 s.
class HistoryFixture : public testing::Test {
 protected:
  static constexpr NodeIndex kCamera = 4;
  static constexpr NodeIndex kCrew = 5;
  static constexpr NodeIndex kPhone = 6;
  static constexpr std::uint64_t kLive = 1;
  static constexpr std::uint64_t kClip = 2;
  static constexpr std::uint64_t kNewClip = 3;

  /// Live segment n is published at 2n s. The two versions of the clip have three segments each.
  HistoryFixture() {
    for (NodeIndex pole = 0; pole < 4; ++pole) add_event(0s, pole, NodeStarted{pole});
    publish_stream(kCamera, {kLive, "/site/live", 1, true}, 30);
    publish_stream(kCrew, {kClip, "/site/clip", 1, false, 5s}, 3);
    publish_stream(kCrew, {kNewClip, "/site/clip", 2, false, 8s}, 3);
  }

  static LayerDigests get_digests(SegmentReference segment, unsigned layer_count) {
    LayerDigests digests(layer_count);
    std::iota(digests.begin(), digests.end(), segment.stream * 1000 + segment.segment * 10);
    return digests;
  }

  static std::uint64_t get_thinned_digest(SegmentReference segment) {
    return get_digests(segment, 1)[0] + 9;
  }

  void add_event(Duration time, NodeIndex node, EventData data) {
    history.events.push_back({time, node, std::move(data)});
  }

  void add_fault(FaultAction action, Interval period, NodeIndex target, double rate = 0) {
    history.plan.faults.push_back({{action, period, rate}, {target}});
  }

  void publish_stream(NodeIndex node, const StreamPublished& stream, std::uint32_t segment_count) {
    add_event(stream.submitted_at, node, stream);
    for (SegmentReference segment{stream.stream}; segment.segment < segment_count;
         ++segment.segment) {
      const Duration time = stream.is_live ? segment.segment * kSegmentLength : stream.submitted_at;
      add_event(time, node,
                SegmentPublished{segment,
                                 time,
                                 2s,
                                 get_digests(segment, 4),
                                 {100, 200, 300, 400},
                                 get_thinned_digest(segment)});
    }
  }

  void add_session(Interval period, const std::string& name = "/site/live",
                   NodeIndex phone = kPhone) {
    add_event(period.start, phone, SessionStarted{name, period.start});
    add_event(period.end, phone, SessionEnded{period.end});
  }

  /// Delivers and plays one segment for each digit of `layer_counts`, without a gap.
  void play_segments(Duration time, SegmentReference segment, std::string_view layer_counts,
                     NodeIndex phone = kPhone) {
    for (const char digit : layer_counts) {
      const unsigned layer_count = digit - '0';
      add_event(time, phone, SegmentReceived{segment, get_digests(segment, layer_count)});
      add_event(time, phone, SegmentPlayed{segment, layer_count, time});
      time += kSegmentLength;
      ++segment.segment;
    }
  }

  void acknowledge_segment(Duration time, SegmentReference segment, unsigned layer_count,
                           const std::vector<NodeIndex>& poles = {0, 1, 2}) {
    for (unsigned layer = 0; layer < layer_count; ++layer) {
      for (const NodeIndex pole : poles)
        add_event(time, kCrew, CustodyAcknowledged{segment, layer, pole});
    }
  }

  CheckResult check_history() {
    history.sort_events();
    return check_run(RunIndex(history));
  }

  double get_metric(std::string_view pointer) {
    return check_history().summary.at_pointer(pointer).to_number<double>();
  }

  std::vector<Promise> list_broken_promises() {
    const Violations violations = check_history().violations;
    std::vector<Promise> promises;
    std::ranges::transform(violations.get_examples(), std::back_inserter(promises),
                           &Violation::promise);
    return promises;
  }

  History history{build_site_plan(parse_scenario(R"(
    duration_s = 60
    relays = { positions = [[0, 0], [80, 0], [160, 0], [240, 0]], pending_limit = 10 }
    cameras = [{ name = "/site/live", position = [0, 10] }]
    clips = [{ name = "/site/clip", position = [0, 20] }]
    audience = [{ name = "crowd", count = 40, area = { center = [0, 0], radius_m = 5 } }])"))};
};

}  // namespace ridgecast::testbed
