// Poles capture the symbols that their parent sends to a sibling.

#include <gtest/gtest.h>

#include "forwarder/shared_demand.hpp"
#include "link/erasure_code.hpp"
#include "link/messages.hpp"
#include "support/camera.hpp"

namespace ridgecast::test {
namespace {

/// A camera, one pole, and four children of that pole.
class OverhearingTest : public testing::Test {
 protected:
  OverhearingTest() {
    mesh.set_link(publisher, parent);
    while (children.size() < 4) {
      children.push_back(mesh.add_node(NodeRole::relay, {.custody_bytes = 0}));
      mesh.set_link(parent, children.back());
    }
    mesh.run_for(8s);
    camera.emplace(mesh, publisher);
    mesh.run_for(5s);
  }

  void enable_capture(double loss_ratio) {
    for (const std::size_t child : children) mesh.enable_capture(child, loss_ratio);
  }

  /// Fetches the next segment at all children, checks its bytes, and returns how many symbols the
  /// parent has sent for each packet. `on_requested` runs just before the segment is published.
  double fetch_next_segment(const std::function<void(SegmentKey)>& on_requested = [](auto) {}) {
    const SegmentNumber number = camera->get_segment_count();
    std::vector<Result<Segment>> results;
    std::vector<OperationHandle> fetches;
    for (const std::size_t child : children) {
      fetches.push_back(mesh.get_node(child).get_transport().fetch_segment(
          {.stream = camera->get_stream(), .segment = number, .timeout = 5s},
          [&](Result<Segment> segment) { results.push_back(std::move(segment)); }));
    }
    mesh.run_for(100ms);
    on_requested({camera->get_stream()->id, number});
    const std::size_t sent_count = mesh.get_sent_symbol_count(parent);
    mesh.run_until([&] { return camera->get_segment_count() > number; });
    const TimePoint published_at = mesh.scheduler.now();
    mesh.run_until([&] { return results.size() == children.size(); });
    delay = mesh.scheduler.now() - published_at;
    std::size_t packet_count = 0;
    for (const Result<Segment>& result : results) {
      std::vector<Bytes> payloads;
      packet_count = 0;
      for (const LayerPackets& layer : result.value().layers) {
        payloads.push_back(assemble_layer(*result, payloads.size()));
        packet_count += layer.size();
      }
      EXPECT_TRUE(payloads == expected_payloads || is_warming_up);
    }
    return static_cast<double>(mesh.get_sent_symbol_count(parent) - sent_count) /
           static_cast<double>(packet_count);
  }

  /// Lets the children learn the live edge, and whether they can capture.
  void warm_up() {
    for (int index = 0; index < 6; ++index) fetch_next_segment();
    is_warming_up = false;
  }

  TestMesh mesh;
  std::size_t publisher = mesh.add_node(NodeRole::publisher);
  std::size_t parent = mesh.add_node(NodeRole::relay);
  std::vector<std::size_t> children;
  std::optional<Camera> camera;
  const std::vector<Bytes> expected_payloads = make_payloads(1);
  /// A new branch starts with the base layer alone.
  bool is_warming_up = true;
  /// From the publication of the latest segment until the last child had all of it.
  Duration delay{};
};

TEST_F(OverhearingTest, OneTransmissionServesAllListeners) {
  enable_capture(0);
  warm_up();
  EXPECT_EQ(fetch_next_segment(), 1);
}

TEST_F(OverhearingTest, PolesWithoutAMonitorInterfaceGetTheirOwnCopies) {
  warm_up();
  EXPECT_EQ(fetch_next_segment(), 4);
  EXPECT_EQ(mesh.get_counter(parent, "forwarder.shared_symbols"), 0);
}

TEST_F(OverhearingTest, ThePoleThatCannotCaptureIsAddressed) {
  for (const std::size_t child : {children[0], children[1], children[3]})
    mesh.enable_capture(child);
  warm_up();
  EXPECT_EQ(fetch_next_segment(), 1);
}

TEST_F(OverhearingTest, ListenersShareRepairSymbols) {
  enable_capture(0.4);
  warm_up();
  double symbol_ratio = 0;
  for (int index = 0; index < 5; ++index) symbol_ratio += fetch_next_segment() / 5;
  // Separate repairs of three listeners would take 1 + 3 x 0.4.
  EXPECT_LT(symbol_ratio, 1.95);
  EXPECT_GT(symbol_ratio, 1.3);
}

TEST_F(OverhearingTest, ListenerWhoseCaptureStopsStillGetsEachSegment) {
  enable_capture(0);
  warm_up();
  enable_capture(1);
  for (int index = 0; index < 7; ++index) {
    fetch_next_segment();
    EXPECT_LT(delay, kSegmentDuration);
  }
  const std::uint64_t shared_count = mesh.get_counter(parent, "forwarder.shared_symbols");
  EXPECT_EQ(fetch_next_segment(), 4);
  EXPECT_EQ(mesh.get_counter(parent, "forwarder.shared_symbols"), shared_count);
}

TEST_F(OverhearingTest, PolesThatFallBehindStopCapturingAndLaterResume) {
  enable_capture(0);
  warm_up();
  const auto allow_capture = [&](bool is_allowed) {
    for (const std::size_t child : children)
      mesh.get_node(child).get_environment().cpu_limits.is_capture_allowed = is_allowed;
    for (int index = 0; index < 2; ++index) {
      fetch_next_segment();
      EXPECT_LT(delay, kSegmentDuration);
    }
  };
  const auto count_captured_frames = [&] {
    std::uint64_t count = 0;
    for (const std::size_t child : children)
      count += mesh.get_counter(child, "forwarder.captured_frames");
    return count;
  };
  allow_capture(false);
  const std::uint64_t captured_count = count_captured_frames();
  EXPECT_GE(fetch_next_segment(), 4);
  EXPECT_EQ(count_captured_frames(), captured_count);
  allow_capture(true);
  EXPECT_LT(fetch_next_segment(), 1.5);
}

TEST_F(OverhearingTest, NewViewerStartsFromSymbolsThatItsPoleHadNotRequested) {
  enable_capture(0.3);
  const std::size_t newcomer = children.back();
  children.pop_back();
  warm_up();
  // A pole captures only while it requests some live feed.
  const auto edge = mesh.await_result<SegmentNumber>([&](auto on_done) {
    return mesh.get_node(newcomer).get_transport().find_live_edge(camera->get_stream(), 1s,
                                                                  on_done);
  });
  ASSERT_TRUE(edge);
  fetch_next_segment();
  const std::size_t sent_count = mesh.get_sent_symbol_count(parent);
  const Result<Segment> segment =
      mesh.fetch_segment(newcomer, {.stream = camera->get_stream(),
                                    .segment = camera->get_segment_count() - 1,
                                    .layer_count = 1});
  EXPECT_EQ(assemble_layer(segment.value(), 0), expected_payloads[0]);
  EXPECT_LT(mesh.get_sent_symbol_count(parent) - sent_count, segment->layers[0].size() / 2 + 1);
}

TEST_F(OverhearingTest, ForgedUnrequestedSymbolsCostOnlyOneRepair) {
  enable_capture(0);
  warm_up();
  const std::size_t newcomer = children.back();
  children.pop_back();
  mesh.enable_capture(newcomer, 1);
  fetch_next_segment();
  const SegmentKey key{camera->get_stream()->id, camera->get_segment_count() - 1};
  for (std::uint8_t symbol = 100; symbol < 141; ++symbol) {
    mesh.inject_captured_frame(parent, newcomer,
                               build_symbol_frame({key, 0, symbol, 0, kMaxBlockPackets},
                                                  Buffer(make_payloads(symbol, {1300})[0])));
  }
  const TimePoint start = mesh.scheduler.now();
  const Result<Segment> segment = mesh.fetch_segment(
      newcomer, {.stream = camera->get_stream(), .segment = key.segment, .layer_count = 1});
  EXPECT_EQ(assemble_layer(segment.value(), 0), expected_payloads[0]);
  EXPECT_GT(mesh.get_counter(newcomer, "drop.verification_failed"), 0);
  EXPECT_LT(mesh.scheduler.now() - start, 200ms);
}

TEST_F(OverhearingTest, ListenersOutliveTheAddressee) {
  enable_capture(0.2);
  warm_up();
  while (children.size() > 1) {
    // Its request for the next segment stays with the parent.
    OperationHandle fetch = mesh.get_node(children.front())
                                .get_transport()
                                .fetch_segment({.stream = camera->get_stream(),
                                                .segment = camera->get_segment_count(),
                                                .timeout = 5s},
                                               [](const auto&) {});
    mesh.run_for(50ms);
    mesh.set_link(parent, children.front(), 1);
    children.erase(children.begin());
    fetch_next_segment();
    EXPECT_LT(delay, kSegmentDuration);
  }
}

TEST_F(OverhearingTest, ForgedSymbolsCauseNoWrongByteAndNoStall) {
  enable_capture(0.4);
  warm_up();
  SegmentKey key;
  // One symbol at a time, so that each could pass for progress.
  Timer forger(mesh.scheduler, [&] {
    const SymbolHeader header{key, static_cast<std::uint8_t>(mesh.random.draw_index(5)),
                              static_cast<std::uint8_t>(mesh.random.draw_index(kSymbolCount)),
                              static_cast<std::uint8_t>(mesh.random.draw_index(kMaxLayerCount)),
                              kMaxBlockPackets};
    const Buffer bytes(make_payloads(mesh.random.draw_bits(), {1400})[0]);
    for (const std::size_t child : children)
      mesh.inject_captured_frame(parent, child, build_symbol_frame(header, bytes));
    forger.start_after(15ms);
  });
  for (int index = 0; index < 5; ++index) {
    fetch_next_segment([&](SegmentKey next_key) {
      key = next_key;
      forger.start_after(0s);
    });
    EXPECT_LT(delay, kSegmentDuration);
  }
  EXPECT_GT(mesh.get_counter(children[0], "drop.verification_failed"), 0);
}

class SharedDemandTest : public testing::Test {
 protected:
  void add_flow(double bid, unsigned used_layer_count, bool is_listener = true) {
    Demand& demand = demands.emplace_back(Demand{.used_layer_count = used_layer_count});
    demand.bids.fill(bid);
    ListenerState& listener = listeners.emplace_back();
    listener.is_listener = is_listener;
    siblings.push_back({&demand, &listener});
  }

  std::deque<Demand> demands;
  std::deque<ListenerState> listeners;
  std::vector<SharedDemand> siblings;
  const double repair_ratio = ListenerState().get_repair_ratio();
};

TEST_F(SharedDemandTest, ListenersPayForOneCopyAndTheirRepairs) {
  add_flow(3, 2);
  add_flow(1, 2);
  add_flow(50, 1);
  share_transmissions(siblings);
  EXPECT_NEAR(demands[0].copy_shares[1], repair_ratio + (1 - repair_ratio) * 3 / 4, 1e-6);
  EXPECT_NEAR(demands[0].copy_shares[1] + demands[1].copy_shares[1], 1 + repair_ratio, 1e-6);
  // The third would only add its repairs to a layer that is sent anyway.
  EXPECT_EQ(demands[2].copy_shares[1], repair_ratio);
  EXPECT_NEAR(demands[2].copy_shares[2], repair_ratio + (1 - repair_ratio) * 50 / 54, 1e-6);
}

TEST_F(SharedDemandTest, PoleThatCannotCapturePaysForAWholeCopy) {
  add_flow(1, 2, false);
  add_flow(9, 2);
  share_transmissions(siblings);
  EXPECT_EQ(demands[0].copy_shares[1], 1);
  EXPECT_EQ(demands[1].copy_shares[1], repair_ratio);
}

TEST(ListenerStateTest, RanksAListenerByTheRepairOfWhatItShouldHaveOverheard) {
  ListenerState near_pole;
  ListenerState far_pole;
  near_pole.is_listener = far_pole.is_listener = true;
  for (SegmentNumber segment = 0; segment < 30; ++segment) {
    near_pole.record_overheard(segment, 0, 100);
    near_pole.record_addressed(segment, 0, 10);
    near_pole.record_addressed(segment, 1, 200);
    far_pole.record_overheard(segment, 0, 100);
    far_pole.record_addressed(segment, 0, 60);
  }
  EXPECT_NEAR(near_pole.get_repair_ratio(), 0.1, 0.01);
  EXPECT_NEAR(far_pole.get_repair_ratio(), 0.6, 0.01);
  EXPECT_GT(far_pole.compute_rank(), near_pole.compute_rank());
  near_pole.is_relay = true;
  EXPECT_GT(near_pole.compute_rank(), far_pole.compute_rank());
}

}  // namespace
}  // namespace ridgecast::test
