#include "testbed/emulator/emulator.hpp"

#include <boost/asio/signal_set.hpp>

#include "runtime/wall_clock.hpp"
#include "testbed/emulated_node/lag_histogram.hpp"
#include "testbed/emulated_node/multicast_releases.hpp"
#include "testbed/emulator/fault_listener.hpp"
#include "testbed/emulator/host_limits.hpp"
#include "testbed/emulator/port_reservations.hpp"
#include "testbed/emulator/process_supervisor.hpp"
#include "testbed/emulator/site_directory.hpp"
#include "testbed/emulator/socket_worker.hpp"
#include "testbed/history/text_file.hpp"

namespace ridgecast::testbed {
namespace {

/// The pause between runs of the media. A daemon is woken at most once for each.
constexpr Duration kTickPeriod = 400us;
constexpr Duration kStartupPollPeriod = 10ms;
/// A daemon reports its lag each second, so one that is silent for this long hangs.
constexpr Duration kMaxSilence = 10s;
/// At the end of a run, the emulator waits for the daemons that have missed a report.
constexpr Duration kMaxFinalSilence = 2s;
/// A longer interval between checks is a pause of the emulator or of its host.
constexpr Duration kMaxSilenceStep = 200ms;

/// Runs the media on the calling thread, behind real time by the network's lookahead. A frame that
/// reaches this process within that time enters its queue exactly when its daemon sent it, and the
/// resulting notifications are ready when they are due.
class Emulation final : SiteRun, NotificationSink {
 public:
  Emulation(const SitePlan& plan, const RunOptions& options,
            const EmulatorOptions& emulator_options);

  void run_to_end();

 private:
  void kill_node(NodeIndex node) override {
    get_network().set_power_state(node, PowerState::killed);
    get_worker(node).detach_daemon(node, model_time_);
    is_killed_[node] = true;
    silences_[node].reset();
    supervisor_.send_signal(node, SIGKILL);
  }
  void erase_disk(NodeIndex node) override { supervisor_.erase_data(node); }
  void restart_node(NodeIndex node) override {
    get_network().set_power_state(node, PowerState::running);
    start_daemon(node);
    send_run_start(node);
    if (plan_.nodes[node].role != DeviceRole::phone) return;
    // Its settings file has the association of time 0.
    add_notification({model_time_, node, 0, Notification::Type::retuned,
                      get_network().get_ports(node).front()->device.associated_pole});
  }
  void pause_node(NodeIndex node) override {
    get_network().set_power_state(node, PowerState::paused);
    silences_[node].reset();
    supervisor_.send_signal(node, SIGSTOP);
  }
  void resume_node(NodeIndex node) override {
    get_network().set_power_state(node, PowerState::running);
    if (!is_killed_[node]) silences_[node] = 0s;
    supervisor_.send_signal(node, SIGCONT);
  }
  void send_command(NodeIndex node, const WorkloadCommand& command) override {
    Bytes record;
    write_record({RecordType::command, to_bytes(encode_workload_command(command))}, record);
    get_worker(node).send_bytes({{node, record}});
  }
  void add_notification(Notification&& notification) override {
    if (notification.frames) audit_reception(get_auditor(), notification, history_);
    notifications_[cores_.get_group(notification.node)].push_back(std::move(notification));
  }

  SocketWorker& get_worker(NodeIndex node) { return workers_[cores_.get_group(node)]; }
  Duration read_run_time() const { return EventLoop::read_clock() - run_start_; }
  void add_fault(PlannedFault fault);
  void start_daemon(NodeIndex node);
  void start_all_daemons();
  void send_run_start(NodeIndex node);
  void collect_output();
  /// Returns the longest silence of a running daemon. Throws if it exceeds kMaxSilence.
  Duration check_silences();
  void run_media(Duration end);
  void send_due_notifications();
  /// Returns true if `notification` reports only broadcasts, and has gone to shared memory.
  bool try_release_multicast(const Notification& notification);
  void send_statistics();

  const SitePlan& plan_;
  MulticastReleases multicast_releases_;
  std::vector<std::filesystem::path> directories_;
  /// Polled at each control step, for signals and fault requests.
  EventLoop loop_;
  boost::asio::signal_set signals_{loop_.get_io_context(), SIGINT, SIGTERM};
  std::optional<FaultListener> fault_listener_;
  CoreGroups cores_;
  SharedDaemonOutput output_;
  std::deque<SocketWorker> workers_;
  ProcessSupervisor supervisor_;
  std::vector<bool> is_killed_;
  /// The time since each daemon's last report; absent while a fault has killed or paused it.
  std::vector<std::optional<Duration>> silences_;
  TimePoint silences_checked_at_;
  std::size_t ready_count_ = 0;

  TimePoint run_start_;
  Duration model_time_{};
  std::vector<Submission> submissions_;
  std::vector<std::vector<Notification>> notifications_;  ///< By worker.
  EventBuffer history_;
  LagHistogram submission_lag_;
  LagHistogram notification_lag_;
};

/// Removes the elements whose `time` is before `end`, and returns them in order.
template <typename Element>
std::vector<Element> take_elements_before(std::vector<Element>& elements, Duration end) {
  std::vector<Element> earlier = std::exchange(elements, {});
  const auto later = std::stable_partition(
      earlier.begin(), earlier.end(), [&](const Element& element) { return element.time < end; });
  std::move(later, earlier.end(), std::back_inserter(elements));
  earlier.erase(later, earlier.end());
  return earlier;
}

Emulation::Emulation(const SitePlan& plan, const RunOptions& options,
                     const EmulatorOptions& emulator_options)
    : SiteRun(plan, options),
      plan_(plan),
      multicast_releases_(plan.nodes.size()),
      directories_(create_site_directory(plan, get_network(), options, emulator_options,
                                         multicast_releases_.get_path())),
      cores_(options.thread_count, plan.nodes.size()),
      supervisor_(emulator_options.daemon_program, directories_, cores_, output_),
      is_killed_(plan.nodes.size()),
      silences_(plan.nodes.size()),
      notifications_(cores_.get_group_count()) {
  for (std::size_t group = 0; group < cores_.get_group_count(); ++group) {
    workers_.emplace_back(get_network(), get_auditor(), output_).pin_thread(cores_, group);
  }
  signals_.async_wait([](const boost::system::error_code&, int) {
    throw std::runtime_error("the run was interrupted");
  });
  if (!emulator_options.gateway_addresses.empty()) {
    fault_listener_.emplace(loop_, options.output_directory / kFaultSocketFile, plan,
                            std::bind_front(&Emulation::add_fault, this));
  }
}

void Emulation::add_fault(PlannedFault fault) {
  const Duration start = get_network().get_next_refresh_time();
  fault.period = {start, start + fault.period.get_length()};
  get_director().add_fault(fault);
}

void Emulation::start_daemon(NodeIndex node) {
  is_killed_[node] = false;
  silences_[node] = 0s;
  get_worker(node).attach_daemon(node, supervisor_.start_daemon(node));
}

void Emulation::start_all_daemons() {
  for (NodeIndex node = 0; node < plan_.nodes.size(); ++node) start_daemon(node);
  while (ready_count_ < plan_.nodes.size()) {
    loop_.get_io_context().run_for(kStartupPollPeriod);
    collect_output();
  }
  run_start_ = EventLoop::read_clock();
  for (NodeIndex node = 0; node < plan_.nodes.size(); ++node) send_run_start(node);
}

void Emulation::send_run_start(NodeIndex node) {
  Bytes message;
  ByteWriter(message).write_integer(run_start_.time_since_epoch().count());
  get_worker(node).send_bytes({{node, message}});
}

void Emulation::collect_output() {
  DaemonOutput output = output_.take_output();
  for (const NodeIndex node : output.exited_nodes) {
    if (is_killed_[node]) continue;  // Its socket closed before its worker knew of the fault.
    const std::filesystem::path log_path = directories_[node] / kLogFile;
    throw std::runtime_error(fmt::format("the daemon of {} ended unexpectedly; {} has:\n{}",
                                         plan_.nodes[node].label, log_path.string(),
                                         read_text_file(log_path)));
  }
  ready_count_ += output.ready_nodes.size();
  for (const auto& [node, report] : output.lag_reports) {
    notification_lag_.add_counts(report);
    if (silences_[node]) silences_[node] = 0s;
  }
  move_elements(output.submissions, submissions_);
  move_elements(output.history.events, history_.events);
}

Duration Emulation::check_silences() {
  const TimePoint now = EventLoop::read_clock();
  const Duration step = std::min(now - std::exchange(silences_checked_at_, now), kMaxSilenceStep);
  Duration longest{};
  for (NodeIndex node = 0; node < silences_.size(); ++node) {
    if (!silences_[node]) continue;
    longest = std::max(longest, *silences_[node] += step);
    if (longest <= kMaxSilence) continue;
    throw std::runtime_error(fmt::format(
        "the daemon of {} has not reported for {} s: it hangs, or "
        "the host is overloaded; its log is {}",
        plan_.nodes[node].label, kMaxSilence / 1s, (directories_[node] / kLogFile).string()));
  }
  return longest;
}

void Emulation::run_media(Duration end) {
  SiteNetwork& network = get_network();
  std::vector<std::vector<Submission>> by_medium(network.get_medium_count());
  for (Submission& submission : take_elements_before(submissions_, end)) {
    submission_lag_.add_sample(model_time_ - submission.time);
    const Port& port = *network.get_ports(submission.node)[submission.face];
    by_medium[port.medium_index].push_back(std::move(submission));
  }
  for (std::size_t index = 0; index < by_medium.size(); ++index) {
    network.get_medium(index).run_until(end, by_medium[index], *this);
  }
  model_time_ = end;
}

void Emulation::send_due_notifications() {
  const Duration end = read_run_time() + 1us;
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    std::vector<Notification> due = take_elements_before(notifications_[index], end);
    std::erase_if(due, std::bind_front(&Emulation::try_release_multicast, this));
    if (!due.empty()) workers_[index].send_notifications(std::move(due));
  }
}

bool Emulation::try_release_multicast(const Notification& notification) {
  const std::uint32_t size = notification.drained.buffer_bytes[kMulticastSocket];
  DrainedFrames broadcasts{.count = notification.drained.count};
  broadcasts.buffer_bytes[kMulticastSocket] = size;
  if (size == 0 || notification.drained != broadcasts) return false;
  multicast_releases_.add_bytes(notification.node, notification.face, size);
  return true;
}

void Emulation::send_statistics() {
  std::vector<std::vector<std::pair<NodeIndex, Bytes>>> messages(workers_.size());
  Bytes records;
  for (NodeIndex node = 0; node < plan_.nodes.size(); ++node) {
    records.clear();
    for (const Port* port : get_network().get_ports(node)) {
      if (port->is_active) write_statistics(*port, records);
    }
    if (!records.empty()) messages[cores_.get_group(node)].emplace_back(node, records);
  }
  for (std::size_t group = 0; group < workers_.size(); ++group) {
    workers_[group].send_bytes(std::move(messages[group]));
  }
}

void Emulation::run_to_end() {
  start_all_daemons();
  while (!get_director().is_finished()) {
    const Duration lookahead = get_network().get_lookahead();
    std::this_thread::sleep_for(model_time_ + lookahead + kTickPeriod - read_run_time());
    const Duration end = std::min(read_run_time() - lookahead, get_next_control_time());
    collect_output();
    run_media(end);
    send_due_notifications();
    if (end < get_next_control_time()) continue;
    const bool is_refresh_due = end == get_network().get_next_refresh_time();
    run_control_step(std::exchange(history_.events, {}), *this);
    if (is_refresh_due) send_statistics();
    check_silences();
    loop_.get_io_context().poll();
  }
  while (check_silences() > kMaxFinalSilence) {
    loop_.get_io_context().run_for(kStartupPollPeriod);
    collect_output();
  }
  RunOutcome outcome{.driver = "emulate",
                     .process_count = plan_.nodes.size(),
                     .lag_p99 = std::max(submission_lag_.get_p99(), notification_lag_.get_p99())};
  for (const SocketWorker& worker : workers_) outcome.host_drop_count += worker.get_drop_count();
  workers_.clear();  // They use the auditor, which finish_run() reads.
  finish_run(outcome);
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
  reserve_host_resources(plan.nodes.size());
  // Real browsers compare publication times with their own clocks.
  SitePlan dated_plan = plan;
  dated_plan.wall_clock_start = read_wall_clock();
  // A restarted daemon keeps its URL.
  PortReservations ports;
  EmulatorOptions assigned_options = emulator_options;
  for (auto& [label, address] : assigned_options.gateway_addresses) {
    address = ports.assign_port(address);
  }
  Emulation(dated_plan, options, assigned_options).run_to_end();
}

}  // namespace ridgecast::testbed
