// Poles pass on a live segment in signed parts, and rebuild it from them.

#include "forwarder/part_relay.hpp"

#include <gtest/gtest.h>

#include "support/part_camera.hpp"

namespace ridgecast::test {
namespace {

/// One pole's fetch of a live segment.
struct PartFetch {
  std::vector<ReceivedPart> parts;
  /// When each part had all four layers.
  std::map<std::size_t, TimePoint> arrival_times;
  std::optional<Result<Segment>> result;
  OperationHandle operation;
};

/// A camera, a chain of two poles, and two children of the second.
class PartRelayTest : public testing::TestWithParam<unsigned> {
 protected:
  PartRelayTest() {
    mesh.set_link(publisher, first_pole);
    mesh.set_link(first_pole, parent);
    for (const std::size_t child : children) mesh.set_link(parent, child);
    mesh.run_for(8s);
    camera.emplace(mesh, publisher, GetParam());
    mesh.run_until([&] { return camera->get_segment_count() == 3; });
  }

  std::size_t add_pole() { return mesh.add_node(NodeRole::relay, {.custody_bytes = 0}); }
  SegmentTransport& get_transport(std::size_t node) { return mesh.get_node(node).get_transport(); }

  /// Requests the segment that the camera is capturing.
  PartFetch& start_fetch(std::size_t node, bool needs_parts = true) {
    PartFetch& fetch = fetches.emplace_back();
    FetchRequest request{
        .stream = camera->get_stream(), .segment = camera->get_segment_count(), .timeout = 6s};
    if (needs_parts) {
      request.on_parts = [this, &fetch](std::vector<ReceivedPart> parts) {
        fetch.parts = std::move(parts);
        for (std::size_t index = 0; index < fetch.parts.size(); ++index) {
          if (fetch.parts[index].segment.layers.size() == kMaxLayerCount)
            fetch.arrival_times.emplace(index, mesh.scheduler.now());
        }
      };
    }
    fetch.operation = get_transport(node).fetch_segment(
        std::move(request), [&fetch](Result<Segment> result) { fetch.result = std::move(result); });
    return fetch;
  }

  void wait_for_fetches() {
    ASSERT_TRUE(mesh.run_until([&] {
      return std::ranges::all_of(fetches, [](const PartFetch& fetch) { return !!fetch.result; });
    }));
  }

  void wait_for_next_segment() {
    const SegmentNumber count = camera->get_segment_count();
    mesh.run_until([&] { return camera->get_segment_count() > count; });
  }

  /// Lets the children learn the live edge and whether they can capture, and their ceilings rise.
  void warm_up() {
    for (int index = 0; index < 6; ++index) {
      for (const std::size_t child : children) start_fetch(child);
      wait_for_next_segment();
    }
    wait_for_fetches();
    wait_for_next_segment();
    fetches.clear();
  }

  static std::vector<Bytes> list_payloads(const Segment& segment) {
    std::vector<Bytes> payloads;
    while (payloads.size() < segment.layers.size())
      payloads.push_back(assemble_layer(segment, payloads.size()));
    return payloads;
  }

  /// Checks that `fetch` has got all layers of segment `number`, and of its first `part_count`
  /// parts.
  static void check_bytes(const PartFetch& fetch, SegmentNumber number, unsigned part_count) {
    const std::vector<Bytes> payloads = PartCamera::create_payloads(number);
    EXPECT_TRUE(list_payloads(fetch.result.value().value()) == payloads);
    const auto parts = media::split_into_parts(payloads, GetParam()).value();
    for (unsigned index = 0; index < part_count; ++index)
      EXPECT_TRUE(list_payloads(fetch.parts.at(index).segment) == parts[index])
          << "part " << index << " has " << fetch.parts[index].segment.layers.size() << " layers";
  }

  static double count_packets(const PartFetch& fetch) {
    std::size_t count = 0;
    for (const LayerPackets& layer : fetch.result.value().value().layers) count += layer.size();
    return static_cast<double>(count);
  }

  TestMesh mesh;
  std::size_t publisher = mesh.add_node(NodeRole::publisher);
  std::size_t first_pole = add_pole();
  std::size_t parent = add_pole();
  std::array<std::size_t, 2> children{add_pole(), add_pole()};
  std::optional<PartCamera> camera;
  std::deque<PartFetch> fetches;
};

TEST_P(PartRelayTest, EachPartArrivesWhileItsSegmentIsEncodedAndNoBytesCrossALinkTwice) {
  warm_up();
  const SegmentNumber number = camera->get_segment_count();
  const TimePoint capture_start = mesh.scheduler.now();
  const std::size_t sent_count = mesh.get_sent_symbol_count(parent);
  const PartFetch& fetch = start_fetch(children[0]);
  wait_for_fetches();
  check_bytes(fetch, number, GetParam());
  const Duration part_duration = kSegmentDuration / GetParam();
  for (unsigned index = 0; index < GetParam(); ++index)
    EXPECT_LT(fetch.arrival_times.at(index), capture_start + (index + 2) * part_duration);
  mesh.run_for(3s);
  EXPECT_LT(mesh.get_sent_symbol_count(parent) - sent_count, 1.25 * count_packets(fetch));
}

TEST_P(PartRelayTest, APartCanBeTheFirstManifestOfANewFeed) {
  camera.emplace(mesh, publisher, GetParam());
  ASSERT_TRUE(mesh.run_until([&] { return camera->get_segment_count() == 1; }));
  const PartFetch& fetch = start_fetch(children[0]);
  wait_for_fetches();
  EXPECT_EQ(fetch.parts.size(), GetParam());
  EXPECT_EQ(list_payloads(fetch.result.value().value()).at(0), PartCamera::create_payloads(1)[0]);
}

TEST_P(PartRelayTest, APoleThatNeedsNoPartsGetsTheWholeSegmentAndLaterOnesFindItCached) {
  warm_up();
  const SegmentNumber number = camera->get_segment_count();
  const std::uint64_t parted_count = mesh.get_counter(children[1], "forwarder.parted_segments");
  const std::size_t sent_count = mesh.get_sent_symbol_count(first_pole);
  const PartFetch& part_fetch = start_fetch(children[0]);
  const PartFetch& whole_fetch = start_fetch(children[1], /*needs_parts=*/false);
  wait_for_fetches();
  check_bytes(part_fetch, number, GetParam());
  check_bytes(whole_fetch, number, 0);
  EXPECT_EQ(mesh.get_counter(children[1], "forwarder.parted_segments"), parted_count);
  EXPECT_LT(mesh.get_sent_symbol_count(first_pole) - sent_count, 1.25 * count_packets(whole_fetch));

  mesh.run_for(6s);
  const StreamId id = camera->get_stream()->id;
  const PartId part{number, 0, static_cast<std::uint8_t>(GetParam())};
  for (const std::size_t node : {publisher, first_pole, parent, children[0]}) {
    EXPECT_EQ(get_transport(node).get_cached_layer_count({id, number}), kMaxLayerCount);
    EXPECT_EQ(get_transport(node).get_cached_layer_count({id, part.encode_number()}), 0);
  }
}

TEST_P(PartRelayTest, ASiblingOverhearsTheParts) {
  for (const std::size_t child : children) mesh.enable_capture(child);
  warm_up();
  const SegmentNumber number = camera->get_segment_count();
  const std::size_t sent_count = mesh.get_sent_symbol_count(parent);
  const PartFetch& part_fetch = start_fetch(children[0]);
  const PartFetch& whole_fetch = start_fetch(children[1], /*needs_parts=*/false);
  wait_for_fetches();
  check_bytes(part_fetch, number, GetParam());
  check_bytes(whole_fetch, number, 0);
  EXPECT_LT(mesh.get_sent_symbol_count(parent) - sent_count, 1.25 * count_packets(part_fetch));
}

TEST_P(PartRelayTest, ARequestAfterTheFirstPartGetsAllParts) {
  warm_up();
  const SegmentNumber number = camera->get_segment_count();
  mesh.run_until([&] { return camera->get_part_index() == 1; });
  mesh.run_for(100ms);
  const PartFetch& fetch = start_fetch(children[0]);
  wait_for_fetches();
  check_bytes(fetch, number, GetParam());
}

TEST_P(PartRelayTest, LostAndCorruptFramesAreRepairedAtEachHop) {
  warm_up();
  const SegmentNumber number = camera->get_segment_count();
  unsigned frame_count = 0;
  mesh.frame_filter = [&](std::size_t sender, std::size_t, Bytes& wire) {
    if (wire.size() < 1000 || sender == publisher) return true;
    if (++frame_count % 50 == 0) wire[wire.size() / 2] ^= 1;
    return frame_count % 9 != 0;
  };
  const PartFetch& fetch = start_fetch(children[0]);
  wait_for_fetches();
  check_bytes(fetch, number, GetParam());
  for (const std::size_t node : {parent, children[0]})
    EXPECT_GT(mesh.get_counter(node, "drop.verification_failed"), 0);
}

TEST_P(PartRelayTest, ASegmentThatContradictsItsPartsIsFetchedWhole) {
  warm_up();
  const SegmentNumber number = camera->get_segment_count();
  camera->should_contradict_parts = true;
  const PartFetch& fetch = start_fetch(children[0]);
  wait_for_fetches();
  check_bytes(fetch, number + 1, 0);
  EXPECT_EQ(mesh.get_counter(children[0], "drop.parts_contradict_segment"), 1);
}

TEST_P(PartRelayTest, ASegmentThatIsNeverCompletedLeavesNoPendingState) {
  warm_up();
  const PartFetch& fetch = start_fetch(children[0]);
  mesh.run_until([&] { return camera->get_part_index() == 1; });
  camera->stop_encoder();
  wait_for_fetches();
  EXPECT_FALSE(fetch.result.value());
  EXPECT_EQ(fetch.arrival_times.size(), 1);
  mesh.run_for(kMaxRequestLifetime);
  for (const std::size_t node : {publisher, first_pole, parent, children[0]})
    EXPECT_EQ(get_transport(node).get_usage().pending_count, 0);
}

TEST_P(PartRelayTest, TheRemainingPartsTakeAnotherPathWhenALinkFails) {
  mesh.set_link(first_pole, children[1]);
  mesh.set_link(children[0], children[1]);
  mesh.run_for(8s);
  wait_for_next_segment();
  warm_up();
  const SegmentNumber number = camera->get_segment_count();
  const PartFetch& fetch = start_fetch(children[0]);
  const std::size_t sent_count = mesh.get_sent_symbol_count(parent);
  mesh.run_until([&] { return !fetch.arrival_times.empty(); });
  mesh.set_link(mesh.get_sent_symbol_count(parent) > sent_count ? parent : children[1], children[0],
                /*loss_ratio=*/1);
  wait_for_fetches();
  check_bytes(fetch, number, 1);
  // A new branch may begin with the base layer alone.
  const auto parts = media::split_into_parts(PartCamera::create_payloads(number), GetParam());
  for (unsigned index = 1; index < GetParam(); ++index)
    EXPECT_TRUE(list_payloads(fetch.parts.at(index).segment).at(0) == parts.value()[index][0]);
}

TEST_P(PartRelayTest, EachHopPassesOnTheCamerasOfferAndNoClientCanNameAPart) {
  warm_up();
  EXPECT_EQ(get_transport(children[0]).get_live_path(camera->get_stream()->id).part_count,
            GetParam());
  const PartId part{camera->get_segment_count() - 1, 0, static_cast<std::uint8_t>(GetParam())};
  EXPECT_EQ(
      mesh.fetch_segment(publisher, {camera->get_stream(), part.encode_number()}).error().code,
      ErrorCode::not_found);
}

INSTANTIATE_TEST_SUITE_P(PartCounts, PartRelayTest, testing::Values(2, 4));

TEST(PartOfferTest, ALoadedChannelEndsTheOfferUntilItsLoadHasFallenFurther) {
  const auto choose_count = [](float base_airtime, unsigned previous_count) {
    ChannelState channel;
    channel.neighbor_total.base_airtime = base_airtime;
    return choose_offered_part_count(4, previous_count, channel);
  };
  EXPECT_EQ(choose_count(0.25F, 4), 4);
  EXPECT_EQ(choose_count(0.35F, 4), 1);
  EXPECT_EQ(choose_count(0.25F, 1), 1);
  EXPECT_EQ(choose_count(0.1F, 1), 4);
}

}  // namespace
}  // namespace ridgecast::test
