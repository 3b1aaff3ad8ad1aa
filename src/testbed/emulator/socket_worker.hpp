#pragma once

#include <list>
#include <thread>

#include "runtime/element_stream.hpp"
#include "testbed/emulated_node/lag_histogram.hpp"
#include "testbed/emulated_node/protocol.hpp"
#include "testbed/emulator/core_groups.hpp"
#include "testbed/emulator/daemon_output.hpp"

namespace ridgecast::testbed {

/// A thread that serves the sockets of some of the daemons: it copies, decodes and audits their
/// frames. Its public functions return at once and take effect in call order.
class SocketWorker {
 public:
  /// It reads only those members of the ports of `network` that never change.
  SocketWorker(const SiteNetwork& network, TrafficAuditor& auditor, SharedDaemonOutput& output,
               bool has_backbone_thread);
  ~SocketWorker();

  void pin_thread(const CoreGroups& cores, std::size_t group);
  /// Takes ownership of the descriptor `socket`, and sends `first_bytes` before anything else.
  void attach_daemon(NodeIndex node, int socket, Bytes first_bytes);
  /// Discards what the daemon does after `kill_time`, and expects its socket to close.
  void detach_daemon(NodeIndex node, Duration kill_time);
  void send_notifications(std::vector<Notification> notifications, TimePoint run_start);
  void send_bytes(std::vector<std::pair<NodeIndex, Bytes>> messages);

  /// Returns the number of frames that were dropped because a daemon did not read them.
  std::uint64_t get_drop_count() const { return drop_count_; }
  /// Ends the thread. Returns the lag from when each notification was due until it got here.
  const LagHistogram& stop_thread();

 private:
  struct Connection {
    NodeIndex node = 0;
    Duration kill_time = kNever;
    std::optional<ElementStream> stream;
    /// Notifications of captured frames that have yet to be appended to `stream`.
    Bytes captures;

    void flush_captures();
  };

  void post_task(auto task);
  Connection* find_connection(NodeIndex node);
  void send_notification(Connection& connection, const Notification& notification);
  void flush_all_captures();
  void handle_record(const Connection& connection, const Record& record);
  void handle_frame(const Connection& connection, FrameRecord record);
  /// Returns the output that is passed on at the end of this turn of the loop.
  DaemonOutput& prepare_output();

  const SiteNetwork& network_;
  TrafficAuditor& auditor_;
  bool has_backbone_thread_;
  EventLoop loop_;
  DaemonOutput output_;
  Timer output_timer_;
  std::list<Connection> connections_;
  boost::unordered_flat_map<NodeIndex, Connection*> attached_connections_;
  std::atomic<std::uint64_t> drop_count_ = 0;
  LagHistogram lag_;
  std::vector<NodeIndex> capturing_nodes_;
  Timer capture_timer_{loop_.get_scheduler(), [this] { flush_all_captures(); }};
  std::jthread thread_;
};

}  // namespace ridgecast::testbed
