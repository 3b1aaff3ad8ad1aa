// One phone repeats well-formed requests, which cost it far less airtime than their replies.

#include "link/link_layer.hpp"
#include "link/messages.hpp"
#include "promises/simulation.hpp"

namespace ridgecast::testbed {
namespace {

constexpr std::string_view kScenario = R"(
duration_s = 70
relays.positions = [[0, 0], [80, 0], [160, 0], [240, 0]]
cameras = [{ name = "/hartwell/live/main", position = [-50, 0] }]
clips = [{ name = "/hartwell/replay/goal", position = [-50, 10], publish_at_s = 4, length_s = 60 }]

[[audience]]
name = "viewers"
count = 16
area = { center = [240, 0], radius_m = 20 }
watch = ["/hartwell/live/main", "/hartwell/replay/goal"]
start_s = [15, 40]

[[audience]]
name = "faulty"
count = 1
area = { center = [240, 0], radius_m = 20 }
)";

/// Each `interval`, a request is sent for each of the first `segment_count` segments of the clip.
struct RequestPattern {
  Duration interval = 100ms;
  SegmentNumber segment_count = 24;
  bool is_broadcast = false;
};

class RequestLoop final : public Operation {
 public:
  RequestLoop(Node& node, BlockRequest request, const RequestPattern& pattern)
      : node_(node),
        request_(std::move(request)),
        pattern_(pattern),
        timer_(node.get_environment().scheduler, [this] { send_requests(); }) {
    timer_.start_after(12s);
  }
  ~RequestLoop() override {
    EXPECT_GT(request_count_, pattern_.segment_count * (42s / pattern_.interval));
  }

 private:
  void send_requests() {
    timer_.start_after(pattern_.interval);
    if (!lookup_) {
      lookup_ = node_.get_consumer().resolve_name(
          *ndn::Name::parse_uri("/hartwell/replay/goal"), 2s,
          [this](const Result<StreamPtr>& stream) { request_.key.stream = stream.value()->id; });
    }
    const std::optional<Neighbor> pole = node_.get_router().find_pole();
    if (!pole) return;
    Frame frame;
    for (request_.key.segment = 0; request_.key.segment < pattern_.segment_count;
         ++request_.key.segment) {
      frame.add_message(MessageType::block_request, encode_block_request(request_));
      ++request_count_;
    }
    node_.get_link_layer().send_packet(
        {0, pattern_.is_broadcast ? kBroadcastAddress : pole->address}, frame);
  }

  Node& node_;
  BlockRequest request_;
  RequestPattern pattern_;
  std::size_t request_count_ = 0;
  OperationHandle lookup_;
  Timer timer_;
};

void expect_viewers_unaffected(const BlockRequest& request, const RequestPattern& pattern = {}) {
  const SitePlan plan = build_test_plan(parse_scenario(kScenario));
  const auto start_service = [&](NodeIndex index, Node& node) -> OperationHandle {
    if (plan.nodes[index].group != "faulty") return nullptr;
    return std::make_unique<RequestLoop>(node, request, pattern);
  };
  const CheckResult result = simulate_and_check(plan, start_service);
  expect_no_stall(result, 2s);
  EXPECT_GE(result.summary.at_pointer("/played_kbps/mean").to_number<double>(), 1500);
}

TEST(FaultyPhoneTest, UrgentUnicastRequestsStallNoViewer) {
  expect_viewers_unaffected(
      {.playback_layer_count = 1, .is_urgent = true, .is_unicast_only = true, .lifetime = 500ms});
}

TEST(FaultyPhoneTest, RequestsThatResembleACrowdStallNoViewer) {
  expect_viewers_unaffected(
      {.playback_layer_count = 4, .is_urgent = true, .lifetime = 3s, .viewer_count = 1000});
}

TEST(FaultyPhoneTest, InflatedViewerCountsStallNoViewer) {
  for (const Duration lifetime : {90ms, 3000ms})
    expect_viewers_unaffected(
        {.playback_layer_count = 1, .lifetime = lifetime, .viewer_count = 16});
}

TEST(FaultyPhoneTest, DownloadsStallNoViewer) {
  expect_viewers_unaffected({.transfer_layer_count = 4, .lifetime = 3s});
}

TEST(FaultyPhoneTest, BroadcastRequestsStallNoViewer) {
  expect_viewers_unaffected({.playback_layer_count = 1, .is_urgent = true, .lifetime = 3s},
                            {.is_broadcast = true});
}

// At 1.4 base layers a second the phone is within its segment quota, and at 3 it is not.
TEST(FaultyPhoneTest, ClaimsOfALateBaseLayerDoNotLowerOtherViewersLayers) {
  BlockRequest request{.sequence = 2, .playback_layer_count = 1, .lifetime = 200ms};
  request.pause = 1s;
  for (const bool is_urgent : {false, true}) {
    request.is_urgent = is_urgent;
    for (const Duration interval : {333ms, 700ms})
      expect_viewers_unaffected(request, {.interval = interval, .segment_count = 1});
  }
}

}  // namespace
}  // namespace ridgecast::testbed
