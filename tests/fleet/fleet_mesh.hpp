#pragma once

#include <gtest/gtest.h>

#include "fleet/memory_host.hpp"
#include "fleet/updater.hpp"
#include "support/test_mesh.hpp"

namespace ridgecast::fleet {

/// A chain of poles whose processes are started as the launcher and systemd start them. The text of
/// a release's configuration says how it behaves: "invalid", "crash", "hang", "no reception",
/// "new port", "new channel", "unused channel" and "narrow channel" (the radio stays on another),
/// "channel 40" (see RetuningMesh), "no exchange", "weather channel", "blocked weather channel",
/// "new protocol" or "new format" (after it has run, no other release starts; a fault may follow
/// these words).
class FleetMesh : public testing::Test {
 protected:
  struct Pole {
    explicit Pole(Scheduler& scheduler) : host(scheduler) {}

    std::string get_config() const {
      const auto found = host.staged_files.find(host.running_release);
      return found == host.staged_files.end() ? "" : found->second.config;
    }

    MemoryHost host;
    std::optional<Distributor> distributor;
    std::optional<Updater> updater;
    bool has_power = true;
    bool has_new_format = false;
    bool has_process = false;
    std::vector<TimePoint> start_times;
    /// The configuration whose radio settings the daemon has last written; empty if it had none.
    std::string radio_settings;
  };

  explicit FleetMesh(std::size_t pole_count = 6, std::uint64_t seed = get_test_seed());

  /// Stages a release from pole 0. An empty `package` keeps that of the active release.
  void send_release(const Bytes& package, std::string_view config);
  void order_trial(const std::vector<std::size_t>& indices);
  void order_switch();
  void cut_power(std::size_t index);
  /// Runs until each of `indices`, by default each pole with power, reports `state` on `order_`.
  bool wait_for_state(telemetry::ReleaseState state, std::vector<std::size_t> indices = {});
  std::vector<std::uint32_t> list_running_releases() const;

  test::TestMesh mesh_;
  std::deque<Pole> poles_;
  Order order_{.rejoin_timeout = 20s};
  /// Three blocks, the last of them short.
  Bytes package_ = test::make_payloads(1, {170'001})[0];
  test::TestMesh::FrameFilter extra_filter_;
  /// False for programs of earlier versions, which only exit if they cannot open the store.
  bool has_format_recovery_ = false;

 private:
  void submit_order();
  void supervise_processes();
  void start_process(std::size_t index);
  static void recover_from_format_change(Pole& pole);
  void end_process(std::size_t index);
  bool can_deliver(std::size_t sender, std::size_t receiver, Bytes& wire);

  Timer supervisor_{mesh_.scheduler, [this] { supervise_processes(); }};
};

}  // namespace ridgecast::fleet
