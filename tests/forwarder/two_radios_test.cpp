#include "forwarder/stage_fixture.hpp"
#include "support/test_mesh.hpp"

namespace ridgecast::test {
namespace {

/// A hub with two backbone radios, and one neighbouring pole on the channel of each.
class TwoRadiosTest : public testing::Test {
 protected:
  struct Pole {
    Pole(TestMesh& mesh, std::uint64_t address, std::size_t radio_count)
        : storage(mesh.scheduler),
          environment{mesh.scheduler, mesh.random, storage, observer},
          radios(radio_count) {
      std::vector<LinkDevice*> devices;
      for (FakeRadio& radio : radios) {
        radio.properties.local_address = LinkAddress{address};
        devices.push_back(&radio);
      }
      node.emplace(NodeConfig{NodeRole::relay, mesh.site.certificate,
                              issue_identity(mesh.site, {.label = "pole"}, mesh.random)},
                   environment, devices);
    }

    /// Returns the sum of the reports that `face` has received.
    AirtimeReport get_neighbor_report(FaceId face) {
      return node->get_link_layer().get_face(face).get_channel().neighbor_total;
    }

    MemoryStorage storage;
    NodeObserver observer;
    Environment environment;
    std::vector<FakeRadio> radios;
    std::optional<Node> node;
  };

  static void deliver_frames(Pole& sender, FaceId sender_face, Pole& receiver, FaceId face) {
    FakeRadio& radio = sender.radios[sender_face];
    for (const FakeRadio::SentFrame& sent : std::exchange(radio.frames, {}))
      receiver.node->on_frame_received({face, radio.properties.local_address}, sent.frame);
    sender.node->on_queue_drained(sender_face);
  }

  /// Runs the poles while each radio of the hub measures its item of `busy_ratios`.
  void run_for(Duration duration, std::array<double, 2> busy_ratios) {
    constexpr Duration kStep = 10ms;
    for (; duration > 0s; duration -= kStep) {
      mesh.run_for(kStep);
      for (const FaceId face : {0, 1}) {
        LinkStatistics& statistics = hub.radios[face].statistics;
        statistics.sampled_at = mesh.scheduler.now();
        statistics.busy_time += from_seconds(busy_ratios[face] * to_seconds(kStep));
        deliver_frames(hub, face, neighbors[face], 0);
        deliver_frames(neighbors[face], 0, hub, face);
      }
    }
  }

  TestMesh mesh;
  Pole hub{mesh, 1, 2};
  std::array<Pole, 2> neighbors{Pole{mesh, 2, 1}, Pole{mesh, 3, 1}};
};

TEST_F(TwoRadiosTest, EachRadioReportsItsOwnChannel) {
  for (const std::array busy_ratios : {std::array{0.8, 0.1}, std::array{0.2, 0.6}}) {
    run_for(10s, busy_ratios);
    for (const FaceId face : {0, 1})
      EXPECT_NEAR(neighbors[face].get_neighbor_report(0).busy_ratio, busy_ratios[face], 0.02);
  }
}

TEST_F(TwoRadiosTest, PauseOnOneChannelDoesNotAffectTheOther) {
  run_for(5s, {0.1, 0.1});
  neighbors[1].node->get_router().set_airtime_report(0, encode_airtime_report({.pause = 1s}), true);
  run_for(200ms, {0.1, 0.1});
  LinkLayer& link = hub.node->get_link_layer();
  EXPECT_EQ(link.get_face(0).get_pause().get_end(), TimePoint{});
  EXPECT_GT(link.get_face(1).get_pause().get_end(), mesh.scheduler.now());
}

}  // namespace
}  // namespace ridgecast::test
