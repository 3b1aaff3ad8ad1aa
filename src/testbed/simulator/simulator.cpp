#include "testbed/simulator/simulator.hpp"

#include <tbb/parallel_for.h>

#include "baselines/baselines.hpp"
#include "testbed/history/text_file.hpp"
#include "testbed/simulator/node_shard.hpp"
#include "testbed/simulator/shared_buffer_pool.hpp"

namespace ridgecast::testbed {
namespace {

/// With a shorter `delay_ms`, a notification can reach its node up to this much late.
constexpr Duration kMinWindow = 50us;
constexpr Duration kBufferReleasePeriod = 30s;
constexpr std::size_t kMinNodesPerThread = 100;
constexpr std::size_t kShardsPerThread = 4;

/// A conservative parallel discrete-event simulation. Nothing that a medium does reaches a node
/// within the network's lookahead, so all nodes run one window of that length independently, and
/// then all media run the same window independently.
class Simulation final : SiteRun {
 public:
  Simulation(const SitePlan& plan, const RunOptions& options, std::size_t thread_count,
             const ServiceFactory& start_service);

  void run_to_end();

 private:
  struct NodeLocation {
    NodeShard* shard = nullptr;  ///< Null for an idle browser.
    std::uint32_t slot = 0;
  };
  struct alignas(64) MediumConnector final : NotificationSink {
    MediumConnector(const std::vector<NodeLocation>& node_locations, std::size_t index)
        : locations(node_locations), medium_index(index) {}
    void add_notification(Notification&& notification) override {
      const auto [shard, slot] = locations[notification.node];
      if (shard != nullptr) shard->post_notification(medium_index, slot, std::move(notification));
    }
    void add_broadcast(const Notification& notification,
                       std::span<const Recipient> recipients) override {
      for (const auto [node, face] : recipients) {
        const auto [shard, slot] = locations[node];
        if (shard != nullptr) shard->post_broadcast(medium_index, slot, face, notification);
      }
    }

    const std::vector<NodeLocation>& locations;
    std::size_t medium_index;
    std::vector<Submission> submissions;
  };

  void kill_node(NodeIndex index) override {
    update_node(index, [](SimulatedNode& node) { node.power_off(); });
    get_network().set_power_state(index, PowerState::killed);
  }
  void erase_disk(NodeIndex index) override {
    update_node(index, [](SimulatedNode& node) { node.erase_disk(); });
  }
  void restart_node(NodeIndex index) override {
    get_network().set_power_state(index, PowerState::running);
    update_node(index, [&](SimulatedNode& node) { node.power_on(now_); });
  }
  void pause_node(NodeIndex index) override {
    get_network().set_power_state(index, PowerState::paused);
    update_node(index, [](SimulatedNode& node) { node.pause_execution(); });
  }
  void resume_node(NodeIndex index) override {
    get_network().set_power_state(index, PowerState::running);
    update_node(index, [&](SimulatedNode& node) { node.resume_execution(now_); });
  }
  void send_command(NodeIndex index, const WorkloadCommand& command) override {
    update_node(index, [&](SimulatedNode& node) { node.handle_command(now_, command); });
  }
  void update_node(NodeIndex index, const std::function<void(SimulatedNode&)>& update) {
    const auto [shard, slot] = locations_[index];
    if (shard != nullptr) shard->update_node(slot, update);
  }

  void update_all_nodes(const std::function<void(SimulatedNode&)>& update);
  void run_tasks(std::size_t count, tbb::affinity_partitioner& partitioner, const auto& run_task);
  void run_media();
  std::vector<Event> take_events();
  std::string format_counters();

  const SitePlan& plan_;
  std::filesystem::path output_directory_;
  Duration now_{};
  SharedBufferPool buffer_pool_;
  SharedServices services_;
  std::deque<NodeShard> shards_;
  std::vector<NodeLocation> locations_;
  std::vector<MediumConnector> connectors_;
  tbb::affinity_partitioner shard_partitioner_;
  tbb::affinity_partitioner medium_partitioner_;
};

Simulation::Simulation(const SitePlan& plan, const RunOptions& options, std::size_t thread_count,
                       const ServiceFactory& start_service)
    : SiteRun(plan, options),
      plan_(plan),
      output_directory_(options.output_directory),
      services_{options.strategy, get_or_throw(create_strategy(options.strategy)), start_service,
                get_auditor(), buffer_pool_},
      locations_(plan.nodes.size()) {
  const SiteNetwork& network = get_network();
  std::vector<NodeConfig> configs = create_node_configs(plan);
  for (const std::vector<NodeIndex>& members :
       partition_nodes(plan, thread_count == 1 ? 1 : thread_count * kShardsPerThread)) {
    NodeShard& shard = shards_.emplace_back(network.get_medium_count());
    for (const NodeIndex index : members) {
      auto node = std::make_unique<SimulatedNode>(
          plan, std::move(configs[index]), network.get_ports(index), services_, shard.get_output());
      locations_[index] = {&shard, shard.add_node(std::move(node))};
    }
  }
  for (std::size_t index = 0; index < network.get_medium_count(); ++index) {
    connectors_.emplace_back(locations_, index);
  }
}

void Simulation::run_tasks(std::size_t count, tbb::affinity_partitioner& partitioner,
                           const auto& run_task) {
  if (shards_.size() > 1) return tbb::parallel_for(std::size_t{0}, count, run_task, partitioner);
  for (std::size_t index = 0; index < count; ++index) run_task(index);
}

void Simulation::update_all_nodes(const std::function<void(SimulatedNode&)>& update) {
  run_tasks(shards_.size(), shard_partitioner_, [&](std::size_t index) {
    for (std::uint32_t slot = 0; slot < shards_[index].get_node_count(); ++slot) {
      shards_[index].update_node(slot, update);
    }
  });
}

void Simulation::run_media() {
  run_tasks(connectors_.size(), medium_partitioner_, [&](std::size_t index) {
    MediumConnector& connector = connectors_[index];
    for (NodeShard& shard : shards_) {
      move_elements(shard.get_output().submissions[index], connector.submissions);
    }
    get_network().get_medium(index).run_until(now_, connector.submissions, connector);
    connector.submissions.clear();
  });
}

std::vector<Event> Simulation::take_events() {
  std::vector<Event> events;
  for (NodeShard& shard : shards_) move_elements(shard.get_output().history.events, events);
  std::ranges::stable_sort(events, {},
                           [](const Event& event) { return std::pair(event.time, event.node); });
  return events;
}

void Simulation::run_to_end() {
  update_all_nodes([](SimulatedNode& node) { node.power_on(0s); });
  const Duration window = std::max(get_network().get_lookahead(), kMinWindow);
  while (!get_director().is_finished()) {
    const Duration control_time = get_next_control_time();
    while (now_ < control_time) {
      now_ = std::min(now_ + window, control_time);
      run_tasks(shards_.size(), shard_partitioner_,
                [&](std::size_t index) { shards_[index].run_until(now_); });
      run_media();
    }
    run_control_step(take_events(), connectors_.front());
    if (now_ % kBufferReleasePeriod == 0s) buffer_pool_.release_unused_buffers();
  }
  update_all_nodes([](SimulatedNode& node) { node.power_off(); });
  write_text_file(output_directory_ / "counters.csv", format_counters());
  finish_run({.driver = "simulate"});
}

std::string Simulation::format_counters() {
  std::map<std::pair<DeviceRole, std::string_view>, std::uint64_t> totals;
  for (NodeIndex index = 0; index < locations_.size(); ++index) {
    update_node(index, [&](const SimulatedNode& node) {
      for (const auto& [name, value] : node.get_counters().get_values()) {
        totals[{plan_.nodes[index].role, name}] += value;
      }
    });
  }
  std::string text = "role,counter,value\n";
  for (const auto& [key, value] : totals) {
    text += fmt::format("{},{},{}\n", boost::describe::enum_to_string(key.first, ""), key.second,
                        value);
  }
  return text;
}

std::size_t select_thread_count(const SitePlan& plan, const RunOptions& options) {
  const std::size_t requested_count =
      options.thread_count > 0 ? options.thread_count : plan.nodes.size() / kMinNodesPerThread;
  return std::clamp<std::size_t>(requested_count, 1, tbb::info::default_concurrency());
}

}  // namespace

void run_simulation(const SitePlan& plan, const RunOptions& options,
                    const ServiceFactory& start_service) {
  enable_signature_memoisation();
  const std::size_t thread_count = select_thread_count(plan, options);
  tbb::task_arena(static_cast<int>(thread_count)).execute([&] {
    Simulation(plan, options, thread_count, start_service).run_to_end();
  });
}

}  // namespace ridgecast::testbed
