#pragma once

#include <future>
#include <set>
#include <thread>

#include "runtime/element_stream.hpp"
#include "testbed/emulator/host_protocol.hpp"
#include "testbed/emulator/host_sockets.hpp"

namespace ridgecast::testbed {

/// The first host's view of the others, which run the processes. A thread serves their connections.
class RemoteHosts final : public SiteHosts {
 public:
  RemoteHosts(const EmulatorContext& context, const SiteNetwork& network,
              const HostSockets& sockets);
  ~RemoteHosts() override { loop_.get_io_context().stop(); }

  void apply_action(ProcessIndex index, ProcessAction action, Duration time) override;
  void start_run(TimePoint run_start) override;
  void set_access_rates(const std::map<NodeIndex, double>& mbps_by_pole) override;
  void send_bytes(std::vector<std::pair<ProcessIndex, Bytes>> messages) override;
  void send_notifications(std::vector<Notification> notifications) override;
  HostResult finish_run() override;

 private:
  void post_task(auto task);
  /// Returns the output to the host of `index`.
  Bytes& prepare_output(ProcessIndex index);
  void handle_record(std::size_t host, ByteSpan element);

  const EmulatorContext& context_;
  const SiteNetwork& network_;
  EventLoop loop_;
  std::map<std::size_t, ElementStream> streams_;
  /// It is passed on at the end of each turn of the loop.
  DaemonOutput output_;
  Timer output_timer_;
  std::set<std::size_t> unfinished_hosts_;
  HostResult result_;
  std::promise<void> finish_promise_;
  std::jthread thread_;
};

}  // namespace ridgecast::testbed
