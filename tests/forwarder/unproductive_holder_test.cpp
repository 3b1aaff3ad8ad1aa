// A request reaches a custodian whatever the origin or one disk does.

#include <gtest/gtest.h>

#include "forwarder/forwarder.hpp"
#include "support/test_mesh.hpp"

namespace ridgecast::test {
namespace {

/// A node's archive in which every background read takes `read_time`.
class SlowArchive final : public SegmentArchive {
 public:
  explicit SlowArchive(Scheduler& scheduler) : scheduler_(scheduler) {}

  Strategy create_strategy() {
    return {.create_transport = [this](const TransportContext& context) {
      archive_ = &context.archive;
      return create_forwarder({context.config, context.environment, context.link, context.router,
                               context.directory, *this, context.cell});
    }};
  }

  void delay_reads(Node& node, Duration read_time) {
    read_time_ = read_time;
    node.get_transport().clear_cache();
    node.get_router().set_holder_prefetcher(
        [this](const HolderQuery& query, const std::function<void()>& on_ready) {
          return prefetch_segment(query.key, query.layer_count, on_ready);
        });
  }

  OperationHandle prefetch_segment(SegmentKey key, unsigned,
                                   const std::function<void()>& on_ready) override {
    if (read_time_ == 0s || get_layer_count(key) == 0) return nullptr;
    auto read = std::make_unique<Read>(scheduler_, on_ready);
    read->timer.start_after(read_time_);
    return read;
  }
  unsigned get_layer_count(SegmentKey key) const override { return archive_->get_layer_count(key); }
  std::optional<SegmentNumber> find_last_segment(StreamId stream) const override {
    return archive_->find_last_segment(stream);
  }
  ManifestPtr load_manifest(const Stream& stream, SegmentNumber number) override {
    return archive_->load_manifest(stream, number);
  }
  std::optional<LayerPackets> load_layer(const Manifest& manifest, unsigned layer) override {
    return archive_->load_layer(manifest, layer);
  }

 private:
  struct Read final : Operation {
    Read(Scheduler& scheduler, std::function<void()> callback)
        : on_ready(std::move(callback)),
          timer(scheduler, [this] { std::exchange(on_ready, {})(); }) {}
    std::function<void()> on_ready;
    Timer timer;
  };

  Scheduler& scheduler_;
  SegmentArchive* archive_ = nullptr;
  Duration read_time_{};
};

/// Three custodians in a chain and two poles without custody, each group on one side of a camera:
/// custodians[2] - custodians[1] - custodians[0] - junction - edge, with the camera at the
/// junction.
class UnproductiveHolderTest : public testing::Test {
 protected:
  UnproductiveHolderTest() {
    for (std::size_t index = 0; index < custodians.size(); ++index) {
      custodians[index] = mesh.add_node(NodeRole::relay, {}, disks[index].create_strategy());
      mesh.set_link(custodians[index], index == 0 ? junction : custodians[index - 1]);
    }
    mesh.set_link(camera, junction);
    mesh.set_link(junction, edge);
    mesh.run_for(8s);
  }

  void publish_feed() {
    feed = mesh.start_publication(camera, "/site/live", StreamKind::live);
    for (SegmentNumber segment = 0; segment < 3; ++segment) {
      feed->append_segment(make_payloads(segment));
      mesh.run_for(kSegmentDuration);
    }
    ASSERT_TRUE(mesh.run_until([&] { return feed->get_status().fully_acknowledged_count == 3; }));
    stream = feed->get_status().stream;
    clear_caches();
  }

  void publish_clip() {
    stream = mesh.publish_clip(camera, "/site/clip", {make_payloads(0), make_payloads(1)});
    mesh.run_for(30s);
    clear_caches();
  }

  void clear_caches() {
    for (std::size_t node = 0; node <= custodians.back(); ++node)
      mesh.get_node(node).get_transport().clear_cache();
  }

  void replace_camera_disk() {
    feed.reset();
    mesh.kill_node(camera);
    mesh.get_storage(camera).erase_all();
    mesh.start_node(camera);
    mesh.run_for(8s);
  }

  void stop_nodes(std::initializer_list<std::size_t> nodes) {
    for (const std::size_t node : nodes) mesh.kill_node(node);
    mesh.run_for(20s);
  }

  void delay_custodian(std::size_t index, Duration read_time) {
    disks[index].delay_reads(mesh.get_node(custodians[index]), read_time);
  }

  void expect_segment(std::size_t node, SegmentNumber number) {
    const Result<Segment> segment = mesh.fetch_segment(
        node, {.stream = stream, .segment = number, .purpose = Purpose::transfer});
    ASSERT_TRUE(segment) << segment.error().message;
    ASSERT_EQ(segment->layers.size(), kMaxLayerCount);
    EXPECT_EQ(assemble_layer(*segment, 3), make_payloads(number)[3]);
  }

  TestMesh mesh;
  std::array<SlowArchive, 3> disks{SlowArchive(mesh.scheduler), SlowArchive(mesh.scheduler),
                                   SlowArchive(mesh.scheduler)};
  SlowArchive camera_disk{mesh.scheduler};
  std::size_t camera = mesh.add_node(NodeRole::publisher, {}, camera_disk.create_strategy());
  std::size_t edge = mesh.add_node(NodeRole::relay, {.custody_bytes = 0});
  std::size_t junction =
      mesh.add_node(NodeRole::relay, {.custody_bytes = 0},
                    {.create_transport = [](const TransportContext& context) {
                      return create_forwarder(context, {.use_nearby_copies = false});
                    }});
  std::array<std::size_t, 3> custodians{};
  std::unique_ptr<Publication> feed;
  StreamPtr stream;
};

TEST_F(UnproductiveHolderTest, OriginWithNoWriterDoesNotHideItsInterruptedFeed) {
  publish_feed();
  replace_camera_disk();
  expect_segment(edge, 1);
  EXPECT_EQ(mesh.await_result<SegmentNumber>([&](auto on_done) {
    return mesh.get_node(edge).get_consumer().find_live_edge(stream, 5s, on_done);
  }),
            2U);
}

TEST_F(UnproductiveHolderTest, OriginWithAFailingDiskDoesNotHideThePastOfItsRunningFeed) {
  mesh.get_storage(camera).set_failing(true);
  publish_feed();
  expect_segment(edge, 1);
}

TEST_F(UnproductiveHolderTest, CutOffOriginReportsNoRouteForASegmentThatItLacks) {
  publish_clip();
  replace_camera_disk();
  mesh.set_link(camera, junction, 1);
  mesh.run_for(20s);
  EXPECT_EQ(mesh.fetch_segment(camera, {.stream = stream}).error().code, ErrorCode::no_route);
}

TEST_F(UnproductiveHolderTest, OriginWithAStalledDiskIsReplacedByACustodian) {
  publish_clip();
  camera_disk.delay_reads(mesh.get_node(camera), 1h);
  expect_segment(edge, 0);
  expect_segment(camera, 1);
}

TEST_F(UnproductiveHolderTest, SearchAndRequestPassTwoCustodiansWithStalledDisks) {
  publish_clip();
  stop_nodes({camera});
  delay_custodian(0, 1h);
  delay_custodian(1, 1h);
  expect_segment(edge, 0);
  expect_segment(custodians[0], 1);
}

TEST_F(UnproductiveHolderTest, RequestLeavesAKnownHolderWhoseDiskStalls) {
  publish_clip();
  stop_nodes({camera});
  expect_segment(edge, 0);
  delay_custodian(0, 1h);
  expect_segment(edge, 1);
}

TEST_F(UnproductiveHolderTest, OnlyCustodianIsAwaitedIfItsDiskIsSlow) {
  publish_clip();
  stop_nodes({camera, custodians[1], custodians[2]});
  delay_custodian(0, 900ms);
  expect_segment(edge, 0);
  delay_custodian(0, 6s);
  expect_segment(edge, 1);
}

}  // namespace
}  // namespace ridgecast::test
