#include <gtest/gtest.h>

#include "routing/beacon.hpp"
#include "routing/router_mesh.hpp"

namespace ridgecast::routing::test {
namespace {

/// A phone beside a pole, and beside a device that replays the beacons of distant, busier poles.
class ReplayedBeaconTest : public testing::Test {
 protected:
  ReplayedBeaconTest() { mesh.run_for(2s); }

  void add_recording() {
    recorded_poles.push_back(&mesh.add_pole({1000.0 * (recorded_poles.size() + 1), 0}));
  }
  /// Requests video twice a second. Returns the number of requests that went to a recording.
  int count_diverted_requests(Duration duration) {
    int diverted_count = 0;
    for (const TimePoint end = mesh.now() + duration; mesh.now() < end; mesh.run_for(500ms)) {
      replay_beacons();
      Router& router = phone.get_router();
      const Neighbor neighbor = router.find_pole().value();
      const bool is_recording =
          std::ranges::count(recorded_poles, neighbor, &RouterNode::to_neighbor) > 0;
      is_recording ? router.report_silence(neighbor) : router.report_reply(neighbor);
      diverted_count += is_recording;
    }
    return diverted_count;
  }
  void replay_beacons() {
    ++beacon_counter;
    for (const RouterNode* recorded_pole : recorded_poles) {
      const Identity& identity = recorded_pole->get_identity();
      const LinkAddress address = recorded_pole->get_address();
      phone.receive_message(
          {address, kBroadcastAddress, MessageType::beacon,
           sign_beacon({Nonce{1}, 500 * beacon_counter, {}, 200, identity.certificate}, address,
                       identity.key)});
    }
  }

  RouterMesh mesh;
  RouterNode& pole = mesh.add_pole({});
  RouterNode& phone = mesh.add_phone({});
  std::vector<const RouterNode*> recorded_poles;
  std::uint64_t beacon_counter = 0;
};

TEST_F(ReplayedBeaconTest, RecordingsTakeAPhoneFromItsPoleOnlyOnce) {
  count_diverted_requests(2s);
  for (int index = 0; index < 5; ++index) add_recording();
  EXPECT_LE(count_diverted_requests(120s), 1);
}

TEST_F(ReplayedBeaconTest, AnArrivingPhoneTriesEachRecordingOnce) {
  for (int index = 0; index < 3; ++index) add_recording();
  EXPECT_LE(count_diverted_requests(120s), 3);
}

TEST_F(ReplayedBeaconTest, APhoneReturnsToABusierPoleThatWasSilentAndAnswersAChallenge) {
  RouterNode& busier_pole = mesh.add_pole({10, 0});
  busier_pole.get_router().set_viewer_count(40);
  mesh.run_for(2s);
  ASSERT_EQ(phone.get_router().find_pole(), busier_pole.to_neighbor());
  phone.get_router().report_silence(busier_pole.to_neighbor());
  count_diverted_requests(20s);
  EXPECT_EQ(phone.get_router().find_pole(), busier_pole.to_neighbor());
}

// It is expected to fail: see tests/open_bugs.cmake.
TEST_F(ReplayedBeaconTest, AnArrivingPhoneSendsNoRequestToARecording) {
  for (int index = 0; index < 5; ++index) add_recording();
  EXPECT_EQ(count_diverted_requests(30s), 0);
}

}  // namespace
}  // namespace ridgecast::routing::test
