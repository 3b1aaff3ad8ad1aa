// Prints, as JSON, the plan of a site and snapshots of who watches what at each pole. No node runs,
// so the result is the same for every strategy. bench/roofline.py reads it.

#include <fmt/core.h>

#include "testbed/history/history.hpp"
#include "testbed/history/json.hpp"
#include "testbed/radio/site_network.hpp"
#include "testbed/scenario/session_schedule.hpp"
#include "testbed/workload/fault_injector.hpp"

namespace ridgecast::testbed {
namespace {

constexpr Duration kSnapshotPeriod = 5s;

struct Demand {
  std::string name;
  NodeIndex pole = 0;
  std::size_t node_count = 0;
  std::size_t browser_count = 0;
};
BOOST_DESCRIBE_STRUCT(Demand, (), (name, pole, node_count, browser_count))

struct Snapshot {
  Duration time{};
  std::vector<Demand> demands;
};
BOOST_DESCRIBE_STRUCT(Snapshot, (), (time, demands))

struct SiteDemand {
  SitePlan plan;
  std::vector<unsigned> pole_channels;
  /// The time for which viewers had no pole, summed over all of them.
  Duration uncovered_time{};
  std::vector<Snapshot> snapshots;
};
BOOST_DESCRIBE_STRUCT(SiteDemand, (), (plan, pole_channels, uncovered_time, snapshots))

/// An on-site viewer whose sessions start at once and never stall.
struct IdealViewer {
  /// Returns null between sessions. `time` must not decrease between calls.
  const WatchChoice* find_choice(Duration time) {
    while (session && session->get_nominal_end() <= time) {
      session = schedule.draw_next_session(session->get_nominal_end());
    }
    return session && session->period.start <= time ? session->choice : nullptr;
  }

  NodeIndex node = 0;
  SessionSchedule schedule;
  std::optional<ScheduledSession> session = schedule.draw_first_session();
};

/// Runs the movements, faults and associations of a site.
class DemandRecorder final : SiteControl, NotificationSink {
 public:
  explicit DemandRecorder(SitePlan plan) : demand_{std::move(plan)} {
    for (NodeIndex index = 0; index < plan_.nodes.size(); ++index) {
      const PlannedNode& node = plan_.nodes[index];
      if (node.role != DeviceRole::phone || node.is_offsite) continue;
      const PlannedGroup& group = plan_.get_group(node);
      if (group.choices.empty()) continue;
      viewers_.push_back({index, {group, create_workload_spec(plan_, index).seed}});
    }
    for (NodeIndex pole = 0; pole < plan_.pole_count; ++pole) {
      demand_.pole_channels.push_back(
          network_.get_ports(pole)[has_access_radios() ? 1 : 0]->medium_index);
    }
  }

  const SiteDemand& record_demand() {
    for (Duration time{}; time < plan_.settings.duration; time += SiteNetwork::kRefreshPeriod) {
      record_viewers(time);
      injector_.advance_to(time);
      network_.refresh_radios(*this, events_);
    }
    return demand_;
  }

 private:
  bool has_access_radios() const { return plan_.settings.access_channel_count > 0; }

  void record_viewers(Duration time) {
    const bool is_snapshot_due = time % kSnapshotPeriod == kSnapshotPeriod / 2;
    std::map<std::pair<std::string_view, NodeIndex>, Demand> demands;
    for (IdealViewer& viewer : viewers_) {
      const WatchChoice* choice = viewer.find_choice(time);
      if (choice == nullptr || !injector_.is_running(viewer.node)) continue;
      const NodeIndex pole =
          has_access_radios()
              ? network_.get_ports(viewer.node)[0]->device.associated_pole
              : context_.site.find_serving_pole(viewer.node, time).value_or(kNoPole);
      if (pole == kNoPole) {
        demand_.uncovered_time += SiteNetwork::kRefreshPeriod;
      } else if (is_snapshot_due) {
        Demand& demand =
            demands.try_emplace({choice->name, pole}, Demand{choice->name, pole}).first->second;
        ++(plan_.nodes[viewer.node].is_browser ? demand.browser_count : demand.node_count);
      }
    }
    if (demands.empty()) return;
    Snapshot& snapshot = demand_.snapshots.emplace_back(Snapshot{time});
    for (const auto& [key, demand] : demands) snapshot.demands.push_back(demand);
  }

  void kill_node(NodeIndex node) override { network_.set_power_state(node, PowerState::killed); }
  void restart_node(NodeIndex node) override {
    network_.set_power_state(node, PowerState::running);
  }
  void pause_node(NodeIndex node) override { kill_node(node); }
  void resume_node(NodeIndex node) override { restart_node(node); }
  void start_radio_fault(std::size_t index, const PlannedFault& fault) override {
    network_.start_fault(index, fault);
  }
  void end_radio_fault(std::size_t index) override { network_.end_fault(index); }
  void erase_disk(NodeIndex /*node*/) override {}
  void send_command(NodeIndex /*node*/, const WorkloadCommand& /*command*/) override {}
  void add_notification(Notification&& /*notification*/) override {}

  SiteDemand demand_;
  const SitePlan& plan_ = demand_.plan;
  SiteNetwork network_{plan_};
  EventBuffer events_;
  DirectorContext context_{plan_, *this, events_};
  FaultInjector injector_{context_};
  std::vector<IdealViewer> viewers_;
};

}  // namespace
}  // namespace ridgecast::testbed

int main(int argc, char** argv) try {
  using namespace ridgecast::testbed;
  if (argc != 2) throw std::invalid_argument("usage: site_demand SCENARIO|OUTPUT_DIRECTORY");
  const std::filesystem::path path = argv[1];
  SitePlan plan = is_directory(path) ? load_plan(path) : build_site_plan(load_scenario(path));
  // An ideal phone leaves a dead pole at once.
  plan.settings.access.beacon_loss = plan.settings.access.retune = {};
  fmt::print("{}\n", encode_json(DemandRecorder(std::move(plan)).record_demand()));
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
