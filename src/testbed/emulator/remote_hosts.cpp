#include "testbed/emulator/remote_hosts.hpp"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>

namespace ridgecast::testbed {
namespace {

/// Each turn of the loop costs a packet for each host.
constexpr Duration kHostWakeupInterval = 500us;
constexpr Duration kResultTimeout = 30s;

}  // namespace

RemoteHosts::RemoteHosts(const EmulatorContext& context, const SiteNetwork& network,
                         const HostSockets& sockets)
    : context_(context),
      network_(network),
      output_timer_(loop_.get_scheduler(), [this] { context_.output.add_output(output_); }) {
  for (std::size_t host = 1; host < sockets.descriptors.size(); ++host) {
    unfinished_hosts_.insert(host);
    const auto on_closed = [this, host](bool /*is_malformed*/) {
      if (!unfinished_hosts_.contains(host)) return;
      context_.output.capture_error([host] {
        throw std::runtime_error(
            fmt::format("host {} has left the run; its own output has the cause", host));
      });
    };
    streams_.try_emplace(host, loop_,
                         StreamSocket(loop_.get_io_context(), {AF_INET, IPPROTO_TCP},
                                      sockets.descriptors[host][HostSockets::radios]),
                         kMaxRecordSize,
                         ElementStream::Handlers{
                             std::bind_front(&RemoteHosts::handle_record, this, host), on_closed});
  }
  thread_ = std::jthread([this] {
    pthread_setname_np(pthread_self(), "hosts");
    const auto work_guard = make_work_guard(loop_.get_io_context());
    context_.output.capture_error([this] { loop_.run_until_stopped(kHostWakeupInterval); });
  });
}

void RemoteHosts::post_task(auto task) {
  post(loop_.get_io_context(), [this, task = std::move(task)] { loop_.call_node(task); });
}

Bytes& RemoteHosts::prepare_output(ProcessIndex index) {
  return streams_.at(context_.processes[index].host).prepare_output();
}

void RemoteHosts::apply_action(ProcessIndex index, ProcessAction action, Duration time) {
  post_task([=, this] {
    write_host_record(HostRecordType::action, prepare_output(index), [&](ByteWriter<>& writer) {
      writer.write_integer(index);
      writer.write_integer(action);
      writer.write_integer(time.count());
    });
  });
}

void RemoteHosts::start_run(TimePoint run_start) {
  post_task([this, run_start] {
    for (auto& [host, stream] : streams_) {
      write_host_record(HostRecordType::run_start, stream.prepare_output(), [&](auto& writer) {
        writer.write_integer(run_start.time_since_epoch().count());
      });
    }
  });
}

void RemoteHosts::set_access_rates(const std::map<NodeIndex, double>& mbps_by_pole) {
  post_task([this, mbps_by_pole] {
    for (auto& [host, stream] : streams_) {
      const auto write_rates = [&, own_host = host](ByteWriter<>& writer) {
        for (const auto& [pole, mbps] : mbps_by_pole) {
          if (context_.processes[pole].host != own_host) continue;
          writer.write_integer(pole);
          writer.write_integer(std::bit_cast<std::uint64_t>(mbps));
        }
      };
      write_host_record(HostRecordType::access_rates, stream.prepare_output(), write_rates);
    }
  });
}

void RemoteHosts::send_bytes(std::vector<std::pair<ProcessIndex, Bytes>> messages) {
  post_task([this, messages = std::move(messages)] {
    for (const auto& [index, bytes] : messages)
      write_process_bytes(index, bytes, prepare_output(index));
  });
}

void RemoteHosts::send_notifications(std::vector<Notification> notifications) {
  post_task([this, notifications = std::move(notifications)] {
    for (const Notification& notification : notifications) {
      // The sender's host adds the payloads, and passes the frames on.
      NodeIndex node = notification.node;
      if (notification.frames) {
        notification.visit_frames([&](const ModelFrame& frame) {
          if (has_stored_payload(frame)) node = notification.sender;
        });
      }
      write_host_notification(notification, prepare_output(node));
    }
  });
}

HostResult RemoteHosts::finish_run() {
  post_task([this] {
    for (auto& [host, stream] : streams_)
      write_host_record(HostRecordType::run_end, stream.prepare_output(), [](auto&) {});
  });
  if (finish_promise_.get_future().wait_for(kResultTimeout) == std::future_status::timeout) {
    context_.output.take_output();  // Throws the cause, if it is known.
    throw std::runtime_error(
        fmt::format("a host has not reported its result in {} s", kResultTimeout / 1s));
  }
  return result_;
}

void RemoteHosts::handle_record(std::size_t host, ByteSpan element) {
  const auto [type, body] = ByteReader(element).read_element();
  ByteReader reader(body);
  output_timer_.start_no_later_than(loop_.get_scheduler().now());
  switch (static_cast<HostRecordType>(type)) {
    case HostRecordType::submission: {
      Submission submission = read_submission(body);
      if (submission.node >= context_.plan.nodes.size()) throw std::out_of_range("unknown node");
      const Port& port = *network_.get_ports(submission.node).at(submission.face);
      return (is_backbone_radio(port) ? output_.backbone_submissions : output_.submissions)
          .push_back(std::move(submission));
    }
    case HostRecordType::event:
      return output_.history.record_event(decode_event(to_string_view(body)));
    case HostRecordType::lag:
      return output_.lag_reports.push_back(read_process_bytes(body));
    case HostRecordType::crowd_report: {
      const auto [index, record] = read_process_bytes(body);
      return output_.crowd_reports.push_back({index, read_crowd_report(read_record(record).body)});
    }
    case HostRecordType::ready:
      return output_.ready_processes.push_back(reader.read_integer<ProcessIndex>());
    case HostRecordType::clock_request:
      return write_host_record(
          HostRecordType::clock_reply, streams_.at(host).prepare_output(),
          [&, request = body](ByteWriter<>& writer) {
            writer.write_bytes(request);
            writer.write_integer(EventLoop::read_clock().time_since_epoch().count());
          });
    case HostRecordType::result:
      result_.drop_count += reader.read_var_number();
      result_.longest_stall = std::max(result_.longest_stall, Duration(reader.read_var_number()));
      if (unfinished_hosts_.erase(host) > 0 && unfinished_hosts_.empty())
        finish_promise_.set_value();
      return;
    default:
      throw std::runtime_error(fmt::format("host {} sent a record of type {}", host, type));
  }
}

}  // namespace ridgecast::testbed
