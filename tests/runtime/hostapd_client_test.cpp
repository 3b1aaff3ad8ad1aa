#include "runtime/hostapd_client.hpp"

#include <gmock/gmock.h>

#include <filesystem>

#include "runtime/station_address.hpp"

namespace ridgecast {
namespace {

using testing::Contains;
using testing::ElementsAre;
using Protocol = boost::asio::local::datagram_protocol;

constexpr LinkAddress kStation{0x001122fffe334455};

/// The fixture is a mock of hostapd.
class HostapdClientTest : public testing::Test {
 protected:
  void SetUp() override {
    start_hostapd();
    loop.call_node([&] {
      client.emplace(loop, counters, path, [&](const StationEvent& event) {
        events.push_back((event.is_associated ? "+" : "-") + format_mac_address(event.station));
      });
    });
    exchange_messages();
  }
  void TearDown() override { std::filesystem::remove(path); }

  void start_hostapd() {
    std::filesystem::remove(path);
    hostapd.emplace(loop.get_io_context(), Protocol::endpoint(path));
  }

  void send_message(std::string_view text) {
    hostapd->send_to(boost::asio::buffer(text), client_endpoint);
    loop.get_io_context().poll();
  }

  /// Answers commands until the client sends no more.
  void exchange_messages() {
    while (hostapd->available() > 0) {
      std::string command(4096, '\0');
      command.resize(hostapd->receive_from(boost::asio::buffer(command), client_endpoint));
      commands.push_back(command);
      send_message(replies.contains(command) ? replies[command] : "OK\n");
    }
  }

  /// Runs the event loop and answers commands.
  void run_until(const std::function<bool()>& is_done) {
    while (!is_done()) {
      loop.get_io_context().run_one();
      exchange_messages();
    }
  }

  std::string path = testing::TempDir() + "ridgecast-hostapd-" + std::to_string(getpid());
  EventLoop loop;
  Counters counters;
  std::optional<Protocol::socket> hostapd;
  Protocol::endpoint client_endpoint;
  std::map<std::string, std::string> replies{
      {"STATUS", "state=ENABLED\nphy=phy1\nfreq=5580\nbss[0]=ap0\nbssid[0]=02:00:00:00:00:01\n"},
      {"SHOW_NEIGHBOR", "02:00:00:00:00:01 ssid=4142 nr=00\n"},
      {"STA-FIRST", "02:00:00:00:01:01\nflags=[AUTH][ASSOC][AUTHORIZED]\n"},
      {"STA-NEXT 02:00:00:00:01:01", "02:00:00:00:01:02\nflags=[AUTH]\n"},
      {"STA-NEXT 02:00:00:00:01:02", ""}};
  std::vector<std::string> commands;
  std::vector<std::string> events;
  std::optional<HostapdClient> client;
};

TEST_F(HostapdClientTest, TransitionRequestRanksItsCandidatesAndReportsThemAsNeighbors) {
  commands.clear();
  const AccessPointId candidates[] = {{LinkAddress{0xfffe00000a}, 5500},
                                      {LinkAddress{0xfffe00000b}, 2437}};
  loop.call_node([&] { client->request_station_move(kStation, candidates); });
  exchange_messages();
  EXPECT_THAT(commands, Contains("BSS_TM_REQ 02:11:22:33:44:55 pref=1 abridged=1 valid_int=255"
                                 " neighbor=02:00:00:00:00:0a,6191,121,100,9,0301ff"
                                 " neighbor=02:00:00:00:00:0b,2095,81,6,7,0301fe"));
  EXPECT_THAT(commands,
              Contains("SET_NEIGHBOR 02:00:00:00:00:0a ssid=4142 nr=02000000000a2f180000796409"));
  EXPECT_THAT(commands,
              Contains("SET_NEIGHBOR 02:00:00:00:00:0b ssid=4142 nr=02000000000b2f080000510607"));
}

TEST_F(HostapdClientTest, ReportsTheStationsThatWereThereAndThoseThatComeAndGo) {
  EXPECT_EQ(client->get_access_point_id(), (AccessPointId{LinkAddress{0xfffe000001}, 5580}));
  send_message("<3>AP-STA-CONNECTED 02:11:22:33:44:55 keyid=1");
  send_message("<3>AP-STA-POLL-OK 02:11:22:33:44:55");
  send_message("<3>AP-STA-DISCONNECTED 02:00:00:00:01:01");
  EXPECT_THAT(events,
              ElementsAre("+02:00:00:00:01:01", "+02:11:22:33:44:55", "-02:00:00:00:01:01"));
}

TEST_F(HostapdClientTest, ARestartedHostapdHasLostItsStations) {
  replies["STA-FIRST"] = "";
  start_hostapd();
  run_until([&] { return events.size() == 2; });
  EXPECT_EQ(events.back(), "-02:00:00:00:01:01");
}

TEST_F(HostapdClientTest, AHostapdThatDoesNotReadCostsOnlyDroppedCommands) {
  loop.call_node([&] {
    for (std::size_t count = 0; count < HostapdSocket::kMaxQueuedCommandCount + 5; ++count)
      client->disassociate_station(kStation);
  });
  // One status request may be queued too.
  EXPECT_THAT(counters.get_value("drop.hostapd_command"), testing::AnyOf(5, 6));
}

}  // namespace
}  // namespace ridgecast
