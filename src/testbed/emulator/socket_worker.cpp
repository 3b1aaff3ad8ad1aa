#include <cstdlib>
#ifndef ENVI
#define ENVI(n,d) ([]{static const long v=getenv(n)?atol(getenv(n)):(d);return v;}())
#endif
#include "testbed/emulator/socket_worker.hpp"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>

#include "testbed/emulator/host_limits.hpp"

namespace ridgecast::testbed {
namespace {

constexpr std::size_t kMaxUnsentBytes = std::size_t{16} << 20;
/// A busy worker polls, so that a daemon which sends a frame does not pay for waking it.
constexpr Duration kWorkerWakeupInterval = 200us;
constexpr Duration kRealGatewayWakeupInterval = 500us;
/// With real gateways, captured frames wait for at most this long for another notification to their
/// daemon. They are most of the notifications, and no queue's refill depends on them. The wait
/// counts as lag.
constexpr Duration kMaxCaptureDelay = 2500us;

}  // namespace

SocketWorker::SocketWorker(const SiteNetwork& network, TrafficAuditor& auditor,
                           SharedDaemonOutput& output, bool has_backbone_thread)
    : network_(network),
      auditor_(auditor),
      has_backbone_thread_(has_backbone_thread),
      output_timer_(loop_.get_scheduler(), [this, &output] { output.add_output(output_); }),
      thread_([this, &output] {
        pthread_setname_np(pthread_self(), "sockets");
        std::optional<RealTimePriority> priority;
        if (has_backbone_thread_) priority.emplace();
        const auto work_guard = make_work_guard(loop_.get_io_context());
        output.capture_error([this] {
          loop_.run_until_stopped(has_backbone_thread_ ? kRealGatewayWakeupInterval
                                                       : kWorkerWakeupInterval);
        });
      }) {}

SocketWorker::~SocketWorker() { loop_.get_io_context().stop(); }

const LagHistogram& SocketWorker::stop_thread() {
  loop_.get_io_context().stop();
  thread_.join();
  return lag_;
}

void SocketWorker::post_task(auto task) {
  post(loop_.get_io_context(), [this, task = std::move(task)] { loop_.call_node(task); });
}

void SocketWorker::pin_thread(const CoreGroups& cores, std::size_t group) {
  post_task([&cores, group] { cores.pin_thread(group); });
}

void SocketWorker::attach_daemon(NodeIndex node, int socket, Bytes first_bytes) {
  post_task([this, node, socket, first_bytes = std::move(first_bytes)] {
    const auto connection = connections_.emplace(connections_.end());
    connection->node = node;
    attached_connections_[node] = &*connection;
    ElementStream::Handlers handlers{
        [this, connection](ByteSpan element) { handle_record(*connection, read_record(element)); },
        [this, connection](bool /*is_malformed*/) {
          if (connection->kill_time == kNever) {
            attached_connections_.erase(connection->node);
            prepare_output().exited_processes.push_back(connection->node);
          }
          connections_.erase(connection);
        }};
    connection->stream.emplace(loop_, StreamSocket(loop_.get_io_context(), {AF_UNIX, 0}, socket),
                               kMaxRecordSize, std::move(handlers));
    if (!first_bytes.empty()) connection->stream->prepare_output() = first_bytes;
  });
}

void SocketWorker::detach_daemon(NodeIndex node, Duration kill_time) {
  post_task([this, node, kill_time] {
    const auto found = attached_connections_.find(node);
    if (found == attached_connections_.end()) return;
    found->second->kill_time = kill_time;
    attached_connections_.erase(found);
  });
}

SocketWorker::Connection* SocketWorker::find_connection(NodeIndex node) {
  const auto found = attached_connections_.find(node);
  return found == attached_connections_.end() ? nullptr : found->second;
}

void SocketWorker::send_notifications(std::vector<Notification> notifications,
                                      TimePoint run_start) {
  post_task([this, notifications = std::move(notifications), run_start] {
    const Duration now = EventLoop::read_clock() - run_start;
    if (now - notifications.front().time > 5ms) fprintf(stderr, "SLAG %ld %ld %d %zu %d\n", (long)now.count()/1000, (long)(now - notifications.front().time).count()/1000, (int)notifications.front().type, notifications.size(), (int)notifications.front().face);
    for (const Notification& notification : notifications) {
      lag_.add_sample(now - notification.time);
      if (Connection* connection = find_connection(notification.node))
        send_notification(*connection, notification);
    }
  });
}

void SocketWorker::send_notification(Connection& connection, const Notification& notification) {
  if (notification.frames && connection.stream->get_unsent_size() > kMaxUnsentBytes) {
    drop_count_ += notification.frames->size();
  } else if (has_backbone_thread_ && notification.type == Notification::Type::frames_captured) {
    if (connection.captures.empty()) capturing_nodes_.push_back(connection.node);
    write_notification(notification, connection.captures);
    if (!capture_timer_.is_running()) capture_timer_.start_after(Duration(ENVI("X_CAPTURE_US",2500)));
  } else {
    connection.flush_captures();
    write_notification(notification, connection.stream->prepare_output());
  }
}

void SocketWorker::Connection::flush_captures() {
  if (captures.empty()) return;
  ByteWriter(stream->prepare_output()).write_bytes(captures);
  captures.clear();
}

void SocketWorker::flush_all_captures() {
  for (const NodeIndex node : capturing_nodes_) {
    if (Connection* connection = find_connection(node)) connection->flush_captures();
  }
  capturing_nodes_.clear();
}

void SocketWorker::send_bytes(std::vector<std::pair<NodeIndex, Bytes>> messages) {
  post_task([this, messages = std::move(messages)] {
    for (const auto& [node, bytes] : messages) {
      if (Connection* connection = find_connection(node))
        ByteWriter(connection->stream->prepare_output()).write_bytes(bytes);
    }
  });
}

DaemonOutput& SocketWorker::prepare_output() {
  output_timer_.start_no_later_than(loop_.get_scheduler().now());
  return output_;
}

void SocketWorker::handle_record(const Connection& connection, const Record& record) {
  if (record.type == RecordType::frame) {
    handle_frame(connection, read_frame(record.body));
  } else if (record.type == RecordType::event) {
    Event event = decode_event(to_string_view(record.body));
    if (event.time < connection.kill_time) prepare_output().history.record_event(std::move(event));
  } else if (record.type == RecordType::lag) {
    prepare_output().lag_reports.emplace_back(connection.node,
                                              Bytes(record.body.begin(), record.body.end()));
  } else if (record.type == RecordType::crowd_report) {
    prepare_output().crowd_reports.emplace_back(connection.node, read_crowd_report(record.body));
  } else {
    prepare_output().ready_processes.push_back(connection.node);
  }
}

void SocketWorker::handle_frame(const Connection& connection, FrameRecord record) {
  if (record.time >= connection.kill_time) return;
  DaemonOutput& output = prepare_output();
  const Port& port = *network_.get_ports(connection.node).at(record.face);
  const bool is_separate = has_backbone_thread_ && is_backbone_radio(port);
  append_submission(is_separate ? output.backbone_submissions : output.submissions, port,
                    record.time,
                    create_audited_frame(auditor_, port, record.time, record.destination,
                                         std::move(record.frame), record.category, output.history));
}

}  // namespace ridgecast::testbed
