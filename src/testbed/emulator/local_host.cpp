#include "testbed/emulator/local_host.hpp"

#include <csignal>

#include "testbed/emulator/access_links.hpp"
#include "testbed/emulator/site_directory.hpp"
#include "testbed/history/text_file.hpp"

namespace ridgecast::testbed {

LocalHost::LocalHost(const EmulatorContext& context, const SiteNetwork& network,
                     const RunOptions& options, const EmulatorOptions& emulator_options)
    : processes_(context.processes),
      access_(context.plan.settings.access),
      rate_script_path_(options.output_directory / "access-links.tc"),
      cores_(options.thread_count, count_programs(processes_, emulator_options.host_index),
             emulator_options.has_real_gateways),
      multicast_releases_(context.plan.nodes.size()),
      supervisor_(processes_, emulator_options.has_real_gateways ? nullptr : &cores_,
                  context.output) {
  create_site_directory(context.plan, network, processes_, options, emulator_options,
                        multicast_releases_.get_path());
  for (std::size_t group = 0; group < cores_.get_group_count(); ++group) {
    workers_.emplace_back(network, context.auditor, context.output, context.has_backbone_thread);
    // A crowd's bursts need all the cores (journal/real-site.md).
    if (!emulator_options.has_real_gateways) workers_.back().pin_thread(cores_, group);
  }
}

void LocalHost::apply_action(ProcessIndex index, ProcessAction action, Duration time) {
  SocketWorker& worker = workers_[cores_.get_group(index)];
  switch (action) {
    case ProcessAction::start:
      started_processes_.insert(index);
      return worker.attach_daemon(index, supervisor_.start_process(index), run_start_message_);
    case ProcessAction::kill:
      started_processes_.erase(index);
      worker.detach_daemon(index, time);
      return supervisor_.send_signal(index, SIGKILL);
    case ProcessAction::erase_disk:
      return supervisor_.erase_data(index);
    case ProcessAction::pause:
      return supervisor_.send_signal(index, SIGSTOP);
    case ProcessAction::resume:
      return supervisor_.send_signal(index, SIGCONT);
  }
}

void LocalHost::start_run(TimePoint run_start) {
  run_start_ = run_start;
  ByteWriter(run_start_message_).write_integer(run_start.time_since_epoch().count());
  for (const ProcessIndex index : started_processes_) send_bytes({{index, run_start_message_}});
}

void LocalHost::set_access_rates(const std::map<NodeIndex, double>& mbps_by_pole) {
  supervisor_.post_request([this, mbps_by_pole, is_new = !std::exchange(has_access_rates_, true)] {
    limit_access_links(access_, mbps_by_pole, is_new, rate_script_path_);
  });
}

void LocalHost::send_bytes(std::vector<std::pair<ProcessIndex, Bytes>> messages) {
  std::vector<std::vector<std::pair<ProcessIndex, Bytes>>> by_group(workers_.size());
  for (auto& message : messages)
    by_group[cores_.get_group(message.first)].push_back(std::move(message));
  for (std::size_t group = 0; group < workers_.size(); ++group) {
    if (!by_group[group].empty()) workers_[group].send_bytes(std::move(by_group[group]));
  }
}

void LocalHost::send_notifications(std::vector<Notification> notifications) {
  std::vector<std::vector<Notification>> by_group(workers_.size());
  for (Notification& notification : notifications) {
    if (try_release_multicast(notification)) continue;
    by_group[cores_.get_group(notification.node)].push_back(std::move(notification));
  }
  for (std::size_t group = 0; group < workers_.size(); ++group) {
    if (!by_group[group].empty())
      workers_[group].send_notifications(std::move(by_group[group]), run_start_);
  }
}

bool LocalHost::try_release_multicast(const Notification& notification) {
  const std::uint32_t size = notification.drained.buffer_bytes[kMulticastSocket];
  DrainedFrames broadcasts{.count = notification.drained.count};
  broadcasts.buffer_bytes[kMulticastSocket] = size;
  if (size == 0 || notification.drained != broadcasts) return false;
  multicast_releases_.add_bytes(notification.node, notification.face, size);
  return true;
}

HostResult LocalHost::finish_run() {
  HostResult result;
  for (SocketWorker& worker : workers_) {
    socket_lag_.add_counts(worker.stop_thread().encode_counts());
    result.drop_count += worker.get_drop_count();
  }
  workers_.clear();
  return result;
}

void LocalHost::check_exits(const std::vector<ProcessIndex>& exited_processes) const {
  for (const ProcessIndex index : exited_processes) {
    // The socket of a killed process can close before its worker knows of the fault.
    if (!started_processes_.contains(index)) continue;
    const std::filesystem::path log_path = processes_[index].get_file(".log");
    throw std::runtime_error(fmt::format("{} ended unexpectedly; {} has:\n{}",
                                         processes_[index].label, log_path.string(),
                                         read_text_file(log_path)));
  }
}

}  // namespace ridgecast::testbed
