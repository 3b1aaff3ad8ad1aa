#include <cstdlib>
#ifndef ENVI
#define ENVI(n,d) ([]{static const long v=getenv(n)?atol(getenv(n)):(d);return v;}())
#endif
#include "testbed/emulated_node/emulated_daemon.hpp"

#include <sys/prctl.h>

#include <fstream>
#include <malloc.h>

#include "baselines/baselines.hpp"
#include "daemon/daemon.hpp"
#include "runtime/disk_storage.hpp"
#include "testbed/driver/model_device.hpp"
#include "testbed/emulated_node/emulator_socket.hpp"
#include "testbed/emulated_node/lag_histogram.hpp"
#include "testbed/emulated_node/multicast_releases.hpp"
#include "testbed/emulated_node/site_addresses.hpp"
#include "testbed/history/text_file.hpp"
#include "testbed/workload/workload.hpp"

namespace ridgecast::testbed {
namespace {

constexpr Duration kReportPeriod = 1s;

/// getrusage() would include the peak of the emulator, from which this process was spawned.
std::uint64_t read_peak_rss_bytes() {
  std::ifstream status("/proc/self/status");
  std::uint64_t kibibytes = 0;
  for (std::string word; kibibytes == 0 && status >> word;) {
    if (word == "VmHWM:") status >> kibibytes;
  }
  return kibibytes << 10;
}

class EmulatedDaemon final : EventSink {
 public:
  EmulatedDaemon(EventLoop& loop, StreamSocket socket, TimePoint run_start,
                 const DaemonConfig& config, const EmulationSettings& settings)
      : stream_(loop, std::move(socket), kMaxRecordSize,
                {[this](ByteSpan element) { handle_record(read_record(element)); },
                 [&loop](bool /*is_malformed*/) { loop.get_io_context().stop(); }}),
        node_index_(settings.workload.node),
        multicast_releases_(settings.multicast_releases_path),
        recorder_(settings.workload.node, loop.get_scheduler(), run_start, *this),
        daemon_(loop, config,
                {.device_factories = create_device_factories(settings),
                 .strategy = get_or_throw(create_strategy(settings.strategy)),
                 .observer = &recorder_,
                 .read_wall_clock =
                     [this, start = settings.workload.wall_clock_start] {
                       return recorder_.read_wall_clock(start);
                     }}),
        workload_(settings.workload, daemon_.get_node(), list_kernel_ports(devices_), recorder_,
                  digest_cache_),
        report_timer_(loop.get_scheduler(), [this] { send_reports(); }) {
    report_timer_.start_after(
        daemon_.get_node().get_environment().random.draw_duration(0s, kReportPeriod));
  }

 private:
  struct Device final : ModelDevice {
    Device(EmulatedDaemon& daemon, FaceId face_id, const DeviceSettings& settings,
           const DeviceContext& context)
        : ModelDevice(settings, context.loop.get_scheduler(), context.counters,
                      context.on_queue_drained),
          owner(daemon),
          face(face_id) {
      release_multicast_buffers();  // Those of the node's previous process.
    }
    void release_multicast_buffers() {
      DrainedFrames drained;
      drained.buffer_bytes[kMulticastSocket] =
          owner.multicast_releases_.take_bytes(owner.node_index_, face);
      if (drained.buffer_bytes[kMulticastSocket] > 0) release_buffers(drained);
    }
    std::size_t read_outstanding_bytes(SocketIndex socket) override {
      if (socket == kMulticastSocket) release_multicast_buffers();
      return ModelDevice::read_outstanding_bytes(socket);
    }
    const LinkStatistics& get_radio_sample() const override { return statistics; }
    void submit_frame(NodeIndex destination, Frame&& frame, AccessCategory category) override {
      testbed::write_frame({owner.recorder_.get_run_time() + owner.clock_drift_, face, destination,
                            category, std::move(frame)},
                           owner.stream_.prepare_output());
    }

    EmulatedDaemon& owner;
    FaceId face;
    LinkStatistics statistics;
  };

  decltype(DaemonOverrides::device_factories) create_device_factories(
      const EmulationSettings& settings) {
    const auto create_device = [this, &settings](const DeviceContext& context) {
      const std::size_t face = devices_.size();
      auto device = std::make_unique<Device>(*this, face, settings.devices[face], context);
      devices_.push_back(device.get());
      return device;
    };
    return {settings.devices.size(), create_device};
  }

  void record_event(Event event) override {
    write_record({RecordType::event, to_bytes(encode_event(event))}, stream_.prepare_output());
  }

  void handle_record(const Record& record) {
    if (record.type == RecordType::notification) {
      deliver_notification(read_notification(record.body));
    } else if (record.type == RecordType::statistics) {
      auto [face, statistics] = read_statistics(record.body);
      statistics.sampled_at = recorder_.to_time_point(statistics.sampled_at.time_since_epoch());
      devices_.at(face)->statistics = std::move(statistics);
    } else if (record.type == RecordType::clock_drift) {
      clock_drift_ = read_clock_drift(record.body);
    } else {
      workload_.handle_command(decode_workload_command(to_string_view(record.body)));
    }
  }

  void deliver_notification(const NotificationRecord& record) {
    const Notification& notification = record.notification;
    lag_.add_sample(EventLoop::read_clock() -
                    recorder_.to_time_point(notification.time - clock_drift_));
    { const auto lag = EventLoop::read_clock() - recorder_.to_time_point(notification.time);
      static std::map<std::tuple<long,int,int>,int> late; static long total, flushed;
      ++total;
      if (lag > 10ms) ++late[{notification.time/10ms, notification.face, (int)notification.type}];
      if (notification.time/5s > flushed) { flushed = notification.time/5s; std::string t = fmt::format("TOT {} {}\n", flushed, total); total = 0;
        for (auto& [k,c] : late) t += fmt::format("LATE {} {} {} {}\n", std::get<0>(k), std::get<1>(k), std::get<2>(k), c);
        late.clear(); fputs(t.c_str(), stderr); } }
    Node& node = daemon_.get_node();
    Device& device = *devices_.at(notification.face);
    device.report_device_event(notification, node);
    const Neighbor sender{notification.face, to_link_address(notification.sender)};
    for (ByteReader frames(record.frames); frames.has_more();) {
      const auto [type, wire] = frames.read_element();
      if (static_cast<RecordType>(type) == RecordType::tcp_frame) {
        device.deliver_tcp_frame(sender.address, decode_frame(wire).value());
      } else if (notification.type == Notification::Type::beacon_reported) {
        device.deliver_beacon_report(sender.address, decode_frame(wire).value());
      } else if (notification.type == Notification::Type::frames_captured) {
        device.on_bytes_captured(sender.address, to_link_address(notification.addressee), wire);
      } else {
        node.on_bytes_received(sender, wire);
      }
    }
  }

  void send_reports() {
    report_timer_.start_after(kReportPeriod);
    write_record({RecordType::lag, std::exchange(lag_, {}).encode_counts()},
                 stream_.prepare_output());
    if (daemon_.get_node().get_config().role != NodeRole::relay) return;
    recorder_.record_event(ProcessSample{
        read_peak_rss_bytes(), from_seconds(static_cast<double>(std::clock()) / CLOCKS_PER_SEC)});
  }

  ElementStream stream_;
  std::vector<Device*> devices_;  ///< Owned by `daemon_`.
  NodeIndex node_index_;
  MulticastReleases multicast_releases_;
  NodeRecorder recorder_;
  Daemon daemon_;
  PayloadDigestCache digest_cache_;
  Workload workload_;
  Duration clock_drift_{};
  LagHistogram lag_;
  Timer report_timer_;
};

void apply_settings(const EmulationSettings& settings, DaemonConfig& config) {
  config.node.cache_bytes = settings.cache_bytes;
  config.node.custody_bytes = settings.custody_bytes;
  config.node.pending_limit = settings.pending_limit;
  config.node.has_adaptive_delay = settings.has_adaptive_delay;
  // A socket's path has at most 107 bytes, and the output directory can have any depth.
  config.control_socket = std::filesystem::proximate(config.control_socket);
  config.ndn_socket = std::filesystem::proximate(config.ndn_socket);
  if (config.gateway) config.gateway->fault_socket = settings.fault_socket;
  if (settings.has_real_gateway) config.gateway->find_station = find_site_station;
}

}  // namespace

void run_emulated_daemon(DaemonConfig config, const std::filesystem::path& settings_path) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const EmulationSettings settings = decode_settings(read_text_file(settings_path));
  apply_settings(settings, config);
  if (ENVI("X_PREFAULT",0)) { mallopt(M_MMAP_THRESHOLD, 32<<20); mallopt(M_TRIM_THRESHOLD, 1<<30); std::vector<Bytes> v; for (int i=0;i<ENVI("X_PREFAULT",0);++i) v.emplace_back(1<<20, 1); }
  EventLoop loop;
  // Creating a store takes several disk syncs, which must not delay the first second of the run.
  { const DiskStorage storage(loop, config.data_directory); }
  StreamSocket socket(loop.get_io_context(), {AF_UNIX, 0}, STDIN_FILENO);
  const TimePoint run_start = wait_for_run_start(socket);
  std::optional<EmulatedDaemon> daemon;
  loop.call_node([&] { daemon.emplace(loop, std::move(socket), run_start, config, settings); });
  run_until_signal(loop);
}

}  // namespace ridgecast::testbed
