#include "testbed/emulator/process_host.hpp"

#include <boost/asio/signal_set.hpp>
#include <boost/circular_buffer.hpp>

#include "testbed/emulator/frame_store.hpp"
#include "testbed/emulator/host_protocol.hpp"
#include "testbed/emulator/local_host.hpp"
#include "testbed/emulator/packet_tunnel.hpp"

namespace ridgecast::testbed {
namespace {

/// Each turn of the loop costs a packet for the first host.
constexpr Duration kOutputPeriod = 500us;
constexpr Duration kClockPeriod = 50ms;
/// Of this many readings of the first host's clock, the one with the shortest round trip counts.
constexpr std::size_t kClockSampleCount = 40;

class ProcessHost {
 public:
  ProcessHost(const SitePlan& plan, const std::vector<ProcessSpec>& processes,
              const RunOptions& options, const EmulatorOptions& emulator_options,
              const HostSockets& sockets)
      : own_host_(emulator_options.host_index),
        network_(plan),
        auditor_(plan),
        context_{plan, processes, auditor_, output_},
        local_host_(context_, network_, options, emulator_options),
        tunnel_(context_, sockets, own_host_, options.output_directory / "tunnel.tc"),
        frames_(plan) {
    signals_.async_wait([](const boost::system::error_code&, int) {
      throw std::runtime_error("the run was interrupted");
    });
    for (std::size_t host = 0; host < sockets.descriptors.size(); ++host) {
      if (host == own_host_) continue;
      // The first host learns of any other that leaves.
      const auto on_closed = [this, host](bool /*is_malformed*/) { is_closed_ |= host == 0; };
      streams_.try_emplace(
          host, loop_,
          StreamSocket(loop_.get_io_context(), {AF_INET, IPPROTO_TCP},
                       sockets.descriptors[host][HostSockets::radios]),
          kMaxRecordSize,
          ElementStream::Handlers{std::bind_front(&ProcessHost::handle_record, this), on_closed});
    }
  }

  void run_to_end() {
    for (TimePoint turn_start = EventLoop::read_clock(); !is_closed_;) {
      std::this_thread::sleep_for(turn_start + kOutputPeriod - EventLoop::read_clock());
      const TimePoint previous_start = std::exchange(turn_start, EventLoop::read_clock());
      if (run_start_) longest_stall_ = std::max(longest_stall_, turn_start - previous_start);
      loop_.get_io_context().poll();
      if (has_ended_) continue;
      local_host_.send_notifications(std::exchange(notifications_, {}));
      loop_.call_node([this] { send_output(); });
    }
    if (!has_ended_)
      throw std::runtime_error("host 0 has left the run; its own output has the cause");
  }

 private:
  struct ClockSample {
    Duration round_trip_time{};
    Duration offset{};  ///< The first host's clock less this one's.
  };

  void write_to_first_host(HostRecordType type, const auto& write_body) {
    write_host_record(type, streams_.at(0).prepare_output(), write_body);
  }

  void write_report(HostRecordType type, ProcessIndex index, ByteSpan report) {
    write_to_first_host(type, [&](ByteWriter<>& writer) {
      writer.write_integer(index);
      writer.write_bytes(report);
    });
  }

  void send_output() {
    DaemonOutput output = output_.take_output();
    local_host_.check_exits(output.exited_processes);
    for (Submission& submission : output.submissions) {
      frames_.store_payloads(*network_.get_ports(submission.node)[submission.face], submission);
      write_submission(submission, streams_.at(0).prepare_output());
    }
    for (const Event& event : output.history.events) {
      write_to_first_host(HostRecordType::event,
                          [&](auto& writer) { writer.write_bytes(to_bytes(encode_event(event))); });
    }
    for (const auto& [index, report] : output.lag_reports)
      write_report(HostRecordType::lag, index, report);
    for (const auto& [index, report] : output.crowd_reports) {
      Bytes record;
      write_crowd_report(report, record);
      write_report(HostRecordType::crowd_report, index, record);
    }
    // The run must not start before this host knows the first host's clock.
    move_elements(output.ready_processes, ready_processes_);
    if (clock_samples_.full()) {
      for (const ProcessIndex index : std::exchange(ready_processes_, {}))
        write_report(HostRecordType::ready, index, {});
    }
    const TimePoint now = EventLoop::read_clock();
    if (now < next_clock_request_) return;
    next_clock_request_ = now + kClockPeriod;
    write_to_first_host(HostRecordType::clock_request, [&](ByteWriter<>& writer) {
      writer.write_integer(now.time_since_epoch().count());
    });
  }

  void handle_record(ByteSpan element) {
    if (has_ended_) return;
    const auto [type, body] = ByteReader(element).read_element();
    ByteReader reader(body);
    switch (static_cast<HostRecordType>(type)) {
      case HostRecordType::notification:
        return handle_notification(body);
      case HostRecordType::process_bytes:
        // Another host can start earlier, and a process must first read time 0.
        if (run_start_) local_host_.send_bytes({read_process_bytes(body)});
        return;
      case HostRecordType::action:
        return handle_action(reader);
      case HostRecordType::access_rates:
        return handle_access_rates(reader);
      case HostRecordType::clock_reply:
        return handle_clock_reply(reader);
      case HostRecordType::run_start:
        initial_offset_ = estimate_clock_offset();
        run_start_ = TimePoint(Duration(reader.read_integer<Duration::rep>())) - initial_offset_;
        return local_host_.start_run(*run_start_);
      case HostRecordType::run_end:
        has_ended_ = true;
        return write_to_first_host(HostRecordType::result, [&](ByteWriter<>& writer) {
          writer.write_var_number(expired_frame_count_ + local_host_.finish_run().drop_count);
          writer.write_var_number(longest_stall_.count());
        });
      default:
        throw std::runtime_error(fmt::format("a host sent a record of type {}", type));
    }
  }

  void handle_notification(ByteSpan body) {
    Notification notification = read_host_notification(body, [this](ByteSpan reference) {
      const Frame* frame = frames_.find_frame(reference);
      if (frame == nullptr) ++expired_frame_count_;
      return frame;
    });
    const std::size_t host = context_.processes.at(notification.node).host;
    if (host == own_host_) return notifications_.push_back(std::move(notification));
    Bytes& output = streams_.at(host).prepare_output();
    write_host_record(HostRecordType::process_bytes, output, [&](ByteWriter<>& writer) {
      writer.write_integer(notification.node);
      write_notification(notification, output);
    });
  }

  void handle_action(ByteReader& reader) {
    const auto index = reader.read_integer<ProcessIndex>();
    const ProcessSpec& process = context_.processes.at(index);
    if (!process.has_program() || process.host != own_host_)
      throw std::runtime_error(fmt::format("host {} has no process {}", own_host_, index));
    const auto action = reader.read_integer<ProcessAction>();
    local_host_.apply_action(index, action, Duration(reader.read_integer<Duration::rep>()));
  }

  void handle_access_rates(ByteReader& reader) {
    std::map<NodeIndex, double> mbps_by_pole;
    while (reader.has_more()) {
      const auto pole = reader.read_integer<NodeIndex>();
      mbps_by_pole[pole] = std::bit_cast<double>(reader.read_integer<std::uint64_t>());
    }
    local_host_.set_access_rates(mbps_by_pole);
  }

  Duration estimate_clock_offset() const {
    return std::ranges::min(clock_samples_, {}, &ClockSample::round_trip_time).offset;
  }

  /// Clocks drift by up to 0.1 s in 15 minutes, which the daemons must not take for lag.
  void handle_clock_reply(ByteReader& reader) {
    const TimePoint sent_at(Duration(reader.read_integer<Duration::rep>()));
    const TimePoint answered_at(Duration(reader.read_integer<Duration::rep>()));
    const Duration round_trip_time = EventLoop::read_clock() - sent_at;
    clock_samples_.push_back({round_trip_time, answered_at - sent_at - round_trip_time / 2});
    if (!run_start_ || ++clock_reply_count_ % (1s / kClockPeriod) != 0) return;
    Bytes record;
    write_clock_drift(estimate_clock_offset() - initial_offset_, record);
    std::vector<std::pair<ProcessIndex, Bytes>> messages;
    for (NodeIndex node = 0; node < context_.plan.nodes.size(); ++node) {
      const ProcessSpec& process = context_.processes[node];
      if (process.has_program() && process.host == own_host_) messages.emplace_back(node, record);
    }
    local_host_.send_bytes(std::move(messages));
  }

  std::size_t own_host_;
  SiteNetwork network_;
  TrafficAuditor auditor_;
  SharedDaemonOutput output_;
  EmulatorContext context_;
  EventLoop loop_;
  boost::asio::signal_set signals_{loop_.get_io_context(), SIGINT, SIGTERM};
  LocalHost local_host_;
  PacketTunnel tunnel_;
  FrameStore frames_;
  std::map<std::size_t, ElementStream> streams_;
  std::vector<Notification> notifications_;
  std::vector<ProcessIndex> ready_processes_;

  boost::circular_buffer<ClockSample> clock_samples_{kClockSampleCount};
  TimePoint next_clock_request_;
  std::int64_t clock_reply_count_ = 0;
  Duration initial_offset_{};
  std::optional<TimePoint> run_start_;

  std::uint64_t expired_frame_count_ = 0;
  Duration longest_stall_{};
  bool has_ended_ = false;
  bool is_closed_ = false;
};

}  // namespace

void run_process_host(const SitePlan& plan, const std::vector<ProcessSpec>& processes,
                      const RunOptions& options, const EmulatorOptions& emulator_options,
                      const HostSockets& sockets) {
  ProcessHost(plan, processes, options, emulator_options, sockets).run_to_end();
}

}  // namespace ridgecast::testbed
