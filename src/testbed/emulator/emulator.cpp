#include "testbed/emulator/emulator.hpp"

#include <sys/prctl.h>

#include <boost/asio/signal_set.hpp>

#include "baselines/baselines.hpp"
#include "runtime/wall_clock.hpp"
#include "testbed/emulator/access_links.hpp"
#include "testbed/emulator/backbone_thread.hpp"
#include "testbed/emulator/crowd_director.hpp"
#include "testbed/emulator/fault_listener.hpp"
#include "testbed/emulator/host_limits.hpp"
#include "testbed/emulator/local_host.hpp"
#include "testbed/emulator/port_reservations.hpp"
#include "testbed/emulator/process_host.hpp"
#include "testbed/emulator/remote_hosts.hpp"
#include "testbed/emulator/site_directory.hpp"
#include "testbed/history/json.hpp"
#include "testbed/history/text_file.hpp"

namespace ridgecast::testbed {
namespace {

constexpr Duration kStartupPollPeriod = 10ms;
/// A process reports at least once a second, so one that is silent for this long hangs.
constexpr Duration kMaxSilence = 10s;
/// At the end of a run, the emulator waits for the processes that have missed a report.
constexpr Duration kMaxFinalSilence = 2s;
/// A longer interval between checks is a pause of the emulator or of its host.
constexpr Duration kMaxSilenceStep = 200ms;
constexpr Duration kLagPeriod = 5s;

/// Runs the faults, the history and the media on the calling thread. With real gateways, the
/// backbone radios run on another.
class Emulation final : SiteRun {
 public:
  Emulation(const SitePlan& plan, const std::vector<ProcessSpec>& processes,
            const RunOptions& options, const EmulatorOptions& emulator_options,
            const std::optional<HostSockets>& sockets);

  void run_to_end();

 private:
  void kill_node(NodeIndex node) override {
    set_power_state(node, PowerState::killed);
    apply_action(node, ProcessAction::kill);
  }
  void erase_disk(NodeIndex node) override { apply_action(node, ProcessAction::erase_disk); }
  void restart_node(NodeIndex node) override {
    set_power_state(node, PowerState::running);
    apply_action(node, ProcessAction::start);
    if (plan_.nodes[node].role != DeviceRole::phone) return;
    // Its settings file has the association of time 0.
    media_.add_notification({media_.get_model_time(), node, 0, Notification::Type::retuned,
                             get_network().get_ports(node).front()->device.associated_pole});
  }
  void pause_node(NodeIndex node) override {
    set_power_state(node, PowerState::paused);
    apply_action(node, ProcessAction::pause);
  }
  void resume_node(NodeIndex node) override {
    set_power_state(node, PowerState::running);
    apply_action(node, ProcessAction::resume);
  }
  void send_command(NodeIndex node, const WorkloadCommand& command) override {
    Bytes record;
    write_record({RecordType::command, to_bytes(encode_workload_command(command))}, record);
    hosts_.send_bytes({{node, record}});
  }
  void start_radio_fault(std::size_t fault_index, const PlannedFault& fault) override {
    SiteRun::start_radio_fault(fault_index, fault);
    if (backbone_) backbone_->start_fault(fault_index, fault);
    if (crowd_) crowd_->start_fault(fault_index, fault);
  }
  void end_radio_fault(std::size_t fault_index) override {
    SiteRun::end_radio_fault(fault_index);
    if (backbone_) backbone_->end_fault(fault_index);
    if (crowd_) crowd_->end_fault(fault_index);
  }
  void amend_radio_events(Duration time, std::vector<Event>& events) override;

  void set_power_state(NodeIndex node, PowerState state);
  void add_fault(PlannedFault fault);
  void apply_action(ProcessIndex index, ProcessAction action);
  void start_all_processes();
  /// Returns the submissions among the processes' output.
  std::vector<Submission> collect_output();
  /// Returns the longest silence of a running process. Throws if it exceeds kMaxSilence.
  Duration check_silences();
  void send_statistics();
  void write_results();

  const SitePlan& plan_;
  const std::vector<ProcessSpec>& processes_;
  std::filesystem::path output_directory_;
  SharedDaemonOutput output_;
  EmulatorContext context_;
  /// Polled at each control step, for signals and fault requests.
  EventLoop loop_;
  boost::asio::signal_set signals_{loop_.get_io_context(), SIGINT, SIGTERM};
  std::optional<FaultListener> fault_listener_;
  std::optional<LocalHost> local_host_;
  std::optional<RemoteHosts> remote_hosts_;
  SiteHosts& hosts_;
  RealTimeMedia media_{context_, get_network(), hosts_};
  std::optional<CrowdDirector> crowd_;
  std::optional<BackboneThread> backbone_;
  /// The time since each process's last report; absent while a fault has killed or paused it.
  std::vector<std::optional<Duration>> silences_;
  TimePoint silences_checked_at_;
  std::size_t process_count_ = std::ranges::count_if(processes_, &ProcessSpec::has_program);
  std::size_t ready_count_ = 0;

  TimePoint run_start_;
  EventBuffer history_;
  LagHistogram notification_lag_;
  std::map<std::int64_t, LagHistogram> period_lags_;  ///< The same, by kLagPeriod.
  std::map<std::int64_t, LagHistogram> period_crowd_lags_;
  Duration longest_crowd_stall_{};
};

Emulation::Emulation(const SitePlan& plan, const std::vector<ProcessSpec>& processes,
                     const RunOptions& options, const EmulatorOptions& emulator_options,
                     const std::optional<HostSockets>& sockets)
    : SiteRun(plan, options),
      plan_(plan),
      processes_(processes),
      output_directory_(options.output_directory),
      context_{plan, processes, get_auditor(), output_, emulator_options.has_real_gateways},
      hosts_(sockets
                 ? static_cast<SiteHosts&>(remote_hosts_.emplace(context_, get_network(), *sockets))
                 : local_host_.emplace(context_, get_network(), options, emulator_options)),
      silences_(processes.size()) {
  signals_.async_wait([](const boost::system::error_code&, int) {
    throw std::runtime_error("the run was interrupted");
  });
  if (!emulator_options.gateway_addresses.empty()) {
    fault_listener_.emplace(loop_, options.output_directory / kFaultSocketFile, plan,
                            std::bind_front(&Emulation::add_fault, this));
  }
  if (!emulator_options.has_real_gateways) return;
  crowd_.emplace(context_, get_network(), hosts_);
  backbone_.emplace(context_, hosts_);
}

void Emulation::set_power_state(NodeIndex node, PowerState state) {
  get_network().set_power_state(node, state);
  if (backbone_) backbone_->set_power_state(node, state);
  if (crowd_) crowd_->set_power(node, state != PowerState::killed);
}

void Emulation::amend_radio_events(Duration time, std::vector<Event>& events) {
  if (!backbone_) return;
  std::erase_if(events, [&](const Event& event) {
    const auto* sample = std::get_if<JamSample>(&event.data);
    return sample != nullptr && plan_.settings.is_backbone_channel(sample->channel);
  });
  crowd_->add_airtime_samples(time, events);
}

void Emulation::add_fault(PlannedFault fault) {
  const Duration start = get_network().get_next_refresh_time();
  fault.period = {start, start + fault.period.get_length()};
  get_director().add_fault(fault);
}

void Emulation::apply_action(ProcessIndex index, ProcessAction action) {
  if (!processes_[index].has_program()) return;
  const bool is_running = action == ProcessAction::start || action == ProcessAction::resume;
  silences_[index] = is_running ? std::optional(Duration()) : std::nullopt;
  hosts_.apply_action(index, action, media_.get_model_time());
}

void Emulation::start_all_processes() {
  for (ProcessIndex index = 0; index < processes_.size(); ++index)
    apply_action(index, ProcessAction::start);
  while (ready_count_ < process_count_) {
    loop_.get_io_context().run_for(kStartupPollPeriod);
    collect_output();
  }
  run_start_ = EventLoop::read_clock();
  hosts_.start_run(run_start_);
  if (backbone_) backbone_->start_thread(run_start_);
}

std::vector<Submission> Emulation::collect_output() {
  DaemonOutput output = output_.take_output();
  if (local_host_) local_host_->check_exits(output.exited_processes);
  ready_count_ += output.ready_processes.size();
  for (const auto& [index, report] : output.lag_reports) {
    notification_lag_.add_counts(report);
    period_lags_[media_.get_model_time() / kLagPeriod].add_counts(report);
    if (silences_[index]) silences_[index] = 0s;
  }
  for (const auto& [index, report] : output.crowd_reports) {
    crowd_->add_report(report);
    longest_crowd_stall_ = std::max(longest_crowd_stall_, report.lateness);
    period_crowd_lags_[media_.get_model_time() / kLagPeriod].add_sample(report.lateness);
    silences_[index] = 0s;
  }
  audit_traced_frames(get_auditor(), output.traced_frames, history_);
  move_elements(output.history.events, history_.events);
  return std::move(output.submissions);
}

Duration Emulation::check_silences() {
  const TimePoint now = EventLoop::read_clock();
  const Duration step = std::min(now - std::exchange(silences_checked_at_, now), kMaxSilenceStep);
  Duration longest{};
  for (ProcessIndex index = 0; index < silences_.size(); ++index) {
    if (!silences_[index]) continue;
    longest = std::max(longest, *silences_[index] += step);
    if (longest <= kMaxSilence) continue;
    const ProcessSpec& process = processes_[index];
    throw std::runtime_error(fmt::format(
        "{} has not reported for {} s: it hangs, or the host is overloaded; its log is {}{}",
        process.label, kMaxSilence / 1s, process.get_file(".log").string(),
        remote_hosts_ ? fmt::format(" on host {}", process.host) : ""));
  }
  return longest;
}

void Emulation::send_statistics() {
  std::vector<std::pair<ProcessIndex, Bytes>> messages;
  for (NodeIndex node = 0; node < plan_.nodes.size(); ++node) {
    if (!processes_[node].has_program()) continue;
    for (const Port* port : get_network().get_ports(node)) {
      if (!port->is_active || (backbone_ && is_backbone_radio(*port))) continue;
      write_statistics(port->face, crowd_ ? crowd_->get_statistics(*port) : port->statistics,
                       messages.emplace_back(node, Bytes()).second);
    }
  }
  hosts_.send_bytes(std::move(messages));
}

void Emulation::run_to_end() {
  start_all_processes();
  if (crowd_) crowd_->update_links();
  // The other threads wait for the locks that this one holds.
  std::optional<RealTimePriority> priority;
  if (backbone_) priority.emplace();
  while (!get_director().is_finished()) {
    const Duration end = std::min(media_.wait_for_tick(run_start_), get_next_control_time());
    media_.run_until(end, collect_output());
    if (end < get_next_control_time()) continue;
    const bool is_refresh_due = end == get_network().get_next_refresh_time();
    run_control_step(std::exchange(history_.events, {}), media_);
    // The step's associations have waited for all of it, and must not also wait for the statistics.
    media_.send_due_notifications();
    if (is_refresh_due && crowd_) crowd_->update_links();
    if (is_refresh_due) send_statistics();
    check_silences();
    loop_.get_io_context().poll();
  }
  priority.reset();
  while (check_silences() > kMaxFinalSilence) {
    loop_.get_io_context().run_for(kStartupPollPeriod);
    collect_output();
  }
  write_results();
}

void Emulation::write_results() {
  RunOutcome outcome{.driver = "emulate",
                     .process_count = process_count_,
                     .longest_stall = std::max(media_.get_longest_stall(), longest_crowd_stall_)};
  std::string lag_text = "direction,from_s,p50_ms,p90_ms,p99_ms,max_ms\n";
  const auto add_lag = [&](std::string_view direction, const LagHistogram& lag,
                           std::optional<Duration> period_start = {}) {
    if (!period_start) outcome.lag_p99 = std::max(outcome.lag_p99, lag.get_p99());
    lag_text +=
        fmt::format("{},{}", direction, period_start ? std::to_string(*period_start / 1s) : "");
    for (const unsigned percent : {50, 90, 99, 100})
      lag_text += fmt::format(",{:.2f}", 1000 * to_seconds(lag.get_percentile(percent)));
    lag_text += '\n';
  };
  add_lag("to_daemons", notification_lag_);
  add_lag("to_model", media_.get_lag());
  AirtimeLedger backbone_airtime;
  if (backbone_) {
    backbone_->stop_thread();
    const RealTimeMedia& media = backbone_->get_media();
    add_lag("to_backbone_model", media.get_lag());
    add_lag("from_backbone_model", media.get_output_lag());
    outcome.longest_stall = std::max(*outcome.longest_stall, media.get_longest_stall());
    backbone_airtime = backbone_->sum_ledgers();
  }
  const HostResult result = hosts_.finish_run();  // Workers use the auditor, which is read next.
  if (local_host_) add_lag("to_sockets", local_host_->get_socket_lag());
  for (const auto& [period, lag] : period_lags_) add_lag("to_daemons", lag, period * kLagPeriod);
  for (const auto& [period, lag] : period_crowd_lags_)
    add_lag("in_crowds", lag, period * kLagPeriod);
  write_text_file(output_directory_ / "lag.csv", lag_text);
  outcome.host_drop_count = result.drop_count;
  outcome.longest_stall = std::max(*outcome.longest_stall, result.longest_stall);
  finish_run(outcome, std::move(backbone_airtime));
}

void check_real_gateway_run(const SitePlan& plan, const RunOptions& options,
                            const EmulatorOptions& emulator_options) {
  if (!emulator_options.gateway_addresses.empty())
    throw_invalid_input("--gateway cannot be combined with --real-gateways");
  if (options.strategy == kCdnStrategy)
    throw_invalid_input("--real-gateways cannot run the strategy cdn, which has no real gateway");
  if (plan.settings.access_channel_count == 0)
    throw_invalid_input("--real-gateways needs access radios, but radio.access.channels is 0");
  for (const PlannedPublication& publication : plan.publications) {
    if (publication.input) continue;
    throw_invalid_input(
        "a real gateway serves only video, and {} has no 'input'; add one, or pass --footage VIDEO",
        publication.name);
  }
}

/// Covers what the hosts of one run must agree on.
Digest compute_run_digest(const SitePlan& plan, const RunOptions& options,
                          const EmulatorOptions& emulator_options) {
  return compute_sha256(
      to_bytes(fmt::format("{} {} {} {}", encode_json(plan), options.strategy, kProtocolVersion,
                           fmt::join(emulator_options.host_addresses, ","))));
}

void check_gateway_labels(const SitePlan& plan, const EmulatorOptions& options) {
  for (const auto& [label, address] : options.gateway_addresses) {
    if (std::ranges::count(plan.nodes, label, &PlannedNode::label) == 0) {
      throw_invalid_input(R"(no node is labelled "{}"; the labels run from "{}" to "{}")", label,
                          plan.nodes.front().label, plan.nodes.back().label);
    }
  }
}

}  // namespace

void run_emulation(const SitePlan& plan, const RunOptions& options,
                   const EmulatorOptions& emulator_options) {
  check_gateway_labels(plan, emulator_options);
  if (emulator_options.has_real_gateways) check_real_gateway_run(plan, options, emulator_options);
  const std::vector<ProcessSpec> processes =
      list_processes(plan, options.output_directory, emulator_options);
  reserve_host_resources(count_programs(processes, emulator_options.host_index));
  // Clearing a huge page stalls its thread for milliseconds. The processes inherit this setting.
  prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  // Real browsers compare publication times with their own clocks.
  SitePlan dated_plan = plan;
  dated_plan.wall_clock_start = read_wall_clock();
  std::optional<HostSockets> sockets;
  if (!emulator_options.host_addresses.empty()) {
    sockets = connect_hosts(emulator_options, compute_run_digest(plan, options, emulator_options),
                            dated_plan.wall_clock_start);
    dated_plan.wall_clock_start = sockets->wall_clock_start;
  }
  // Sockets stay in the namespace in which they were opened.
  if (emulator_options.has_real_gateways && (!sockets || emulator_options.host_index > 0))
    enter_site_namespace(plan.settings.access);
  if (emulator_options.host_index > 0)
    return run_process_host(dated_plan, processes, options, emulator_options, *sockets);
  // A restarted daemon keeps its URL.
  PortReservations ports;
  EmulatorOptions assigned_options = emulator_options;
  for (auto& [label, address] : assigned_options.gateway_addresses) {
    address = ports.assign_port(address);
  }
  Emulation(dated_plan, processes, options, assigned_options, sockets).run_to_end();
}

}  // namespace ridgecast::testbed
