// An eavesdropper sends frames under the link address of a node on a viewer's path.

#include <gmock/gmock.h>

#include "directory/messages.hpp"
#include "link/messages.hpp"
#include "support/test_mesh.hpp"

namespace ridgecast::test {
namespace {

enum PathNode : std::size_t { kCamera, kFirstPole, kLastPole, kPhone };

struct ForgedLink {
  std::size_t sender;
  std::size_t receiver;
};

std::ostream& operator<<(std::ostream& output, const ForgedLink& link) {
  constexpr std::array kNames{"Camera", "Pole", "Pole", "Phone"};
  return output << kNames[link.sender] << "To" << kNames[link.receiver];
}

Frame build_forged_frame(MessageType type, ByteSpan body) {
  Frame frame;
  frame.add_message(type, body);
  return frame;
}

Frame build_status(const BlockStatus& status) {
  return build_forged_frame(MessageType::block_status, encode_block_status(status));
}

Frame build_request(const BlockRequest& request) {
  return build_forged_frame(MessageType::block_request, encode_block_request(request));
}

class ForgedAddressTest : public testing::TestWithParam<ForgedLink>, public SessionObserver {
 protected:
  ForgedAddressTest() {
    mesh.add_chain(2, 0.1);
    mesh.set_link(kLastPole, mesh.add_node(NodeRole::phone), 0.1);
    mesh.run_for(5s);
    camera_ = mesh.start_publication(kCamera, "/site/live", StreamKind::live);
    camera_timer_.start_after(0s);
    mesh.run_for(11s);
  }

  void inject_frame(const Frame& frame) {
    const auto [sender, receiver] = GetParam();
    mesh.get_node(receiver).on_frame_received({FaceId(sender == kPhone), LinkAddress{sender}},
                                              frame);
  }

  /// Passes each frame from `sender` to `receiver` to `on_frame` before the receiver gets it.
  void capture_frames(std::size_t sender, std::size_t receiver,
                      const std::function<void(const Frame&)>& on_frame) {
    mesh.frame_filter = [=](std::size_t from, std::size_t to, Bytes& wire) {
      if (from == sender && to == receiver) on_frame(decode_frame(wire).value());
      return true;
    };
  }

  /// Plays the feed, and every 3 ms injects `forge_frame(key)` for each key near the live edge.
  void expect_full_quality(const std::function<Frame(SegmentKey)>& forge_frame) {
    const StreamPtr stream = camera_->get_status().stream;
    const OperationHandle session =
        mesh.get_node(kPhone).get_consumer().start_session(stream->name, *this);
    playback_end_ = mesh.scheduler.now() + 1s;
    for (Duration elapsed{}; elapsed < 20s; elapsed += 3ms) {
      for (SegmentNumber number = published_at_.size() - 4; number < published_at_.size() + 2;
           ++number)
        inject_frame(forge_frame({stream->id, number}));
      mesh.run_for(3ms);
    }
    ASSERT_GE(layer_counts_.size(), 10);
    EXPECT_THAT(std::vector(layer_counts_.begin() + 2, layer_counts_.end()),
                testing::Each(kMaxLayerCount));
  }

  TestMesh mesh;

 private:
  void on_stream_resolved(const StreamPtr& /*stream*/) override {}
  void on_session_ended(const Result<>& /*result*/) override {}
  void on_segment_ready(SegmentNumber number, const Segment& segment) override {
    const TimePoint now = mesh.scheduler.now();
    EXPECT_LE(to_seconds(now - playback_end_), 0) << "stall before segment " << number;
    const TimePoint played_at = layer_counts_.empty() ? now : std::max(now, playback_end_);
    EXPECT_LT(to_seconds(played_at - published_at_.at(number)), 6) << "lag of segment " << number;
    const auto estimate =
        mesh.get_node(kPhone).get_transport().estimate_publication_time(segment.manifest->key);
    EXPECT_NEAR(to_seconds(estimate.value() - published_at_[number]), 0, 0.1);
    playback_end_ = played_at + kSegmentDuration;
    layer_counts_.push_back(segment.layers.size());
  }

  void publish_segment() {
    published_at_.push_back(mesh.scheduler.now());
    camera_->append_segment(make_payloads(published_at_.size()));
    camera_timer_.start_after(kSegmentDuration);
  }

  std::unique_ptr<Publication> camera_;
  Timer camera_timer_{mesh.scheduler, [this] { publish_segment(); }};
  std::vector<TimePoint> published_at_;
  std::vector<std::size_t> layer_counts_;
  TimePoint playback_end_;
};

using ForgedReplyTest = ForgedAddressTest;
using ForgedAccessTest = ForgedAddressTest;
using ForgedRequestTest = ForgedAddressTest;

TEST_P(ForgedReplyTest, CannotLowerTheCeiling) {
  expect_full_quality([](SegmentKey key) { return build_status({.key = key, .ceiling = 1}); });
}

TEST_P(ForgedReplyTest, CannotRefuseARequest) {
  expect_full_quality([](SegmentKey key) { return build_status({key, 1, ErrorCode::no_route}); });
}

TEST_P(ForgedAccessTest, CannotForgeABroadcastNotice) {
  expect_full_quality([](SegmentKey key) {
    return build_status({.key = key, .ceiling = 4, .is_broadcast = true});
  });
}

TEST_P(ForgedReplyTest, CannotAlterTheAgeOfAManifest) {
  capture_frames(GetParam().sender, GetParam().receiver, [&](const Frame& frame) {
    if (find_first_message_type(frame) != MessageType::manifest) return;
    Frame altered = frame;
    altered.fields.end()[-2] ^= 0x80;  // Adds 32 s.
    inject_frame(altered);
  });
  expect_full_quality([](SegmentKey) { return Frame{}; });
}

TEST_P(ForgedReplyTest, CannotReplayStatusesToPostponeRepair) {
  std::map<SegmentKey, Frame> statuses;
  capture_frames(GetParam().sender, GetParam().receiver, [&](const Frame& frame) {
    visit_messages(frame, [&](MessageType type, ByteSpan body) {
      if (type == MessageType::block_status)
        statuses[decode_block_status(body).value().key] = frame;
    });
  });
  expect_full_quality([&](SegmentKey key) { return statuses[key]; });
}

TEST_P(ForgedReplyTest, CannotStallWithJunkSymbols) {
  const Buffer junk(make_payloads(0, {1200})[0]);
  expect_full_quality([&](SegmentKey key) {
    const auto draw_byte = [&](unsigned limit) -> std::uint8_t {
      return mesh.random.draw_index(limit);
    };
    return build_symbol_frame({key, draw_byte(5), draw_byte(64), draw_byte(4), draw_byte(64)},
                              junk);
  });
}

TEST_P(ForgedAccessTest, CannotDenyThatANameExists) {
  capture_frames(GetParam().receiver, GetParam().sender, [&](const Frame& frame) {
    visit_messages(frame, [&](MessageType type, ByteSpan body) {
      if (type != MessageType::name_query) return;
      const directory::QueryReply reply{
          directory::decode_message<directory::QueryRequest>(body).value().nonce,
          ErrorCode::not_found};
      inject_frame(build_forged_frame(MessageType::name_reply, encode_message(reply)));
    });
  });
  expect_full_quality([](SegmentKey) { return Frame{}; });
}

TEST_P(ForgedRequestTest, CannotCancelARequest) {
  expect_full_quality([](SegmentKey key) { return build_request({.key = key}); });
}

TEST_P(ForgedRequestTest, CannotReplaceARequest) {
  expect_full_quality([](SegmentKey key) {
    return build_request(
        {.key = key, .playback_layer_count = 1, .has_manifest = true, .lifetime = 5s});
  });
}

TEST_P(ForgedRequestTest, CannotUseUpAQuota) {
  expect_full_quality([&](SegmentKey key) {
    key.segment += 6 + mesh.random.draw_index(22);
    return build_request({.key = key, .playback_layer_count = 4, .lifetime = kMaxRequestLifetime});
  });
}

INSTANTIATE_TEST_SUITE_P(, ForgedReplyTest,
                         testing::Values(ForgedLink{kCamera, kFirstPole},
                                         ForgedLink{kFirstPole, kLastPole},
                                         ForgedLink{kLastPole, kPhone}),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(, ForgedAccessTest, testing::Values(ForgedLink{kLastPole, kPhone}),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(, ForgedRequestTest,
                         testing::Values(ForgedLink{kFirstPole, kCamera},
                                         ForgedLink{kLastPole, kFirstPole},
                                         ForgedLink{kPhone, kLastPole}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace ridgecast::test
