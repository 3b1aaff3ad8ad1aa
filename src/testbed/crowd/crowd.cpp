#include "testbed/crowd/crowd.hpp"

#include <sys/prctl.h>

#include "base/memory_storage.hpp"
#include "control/key_files.hpp"
#include "runtime/system_random.hpp"
#include "testbed/crowd/phone_link.hpp"
#include "testbed/emulated_node/emulator_socket.hpp"
#include "testbed/history/text_file.hpp"
#include "testbed/workload/workload.hpp"

namespace ridgecast::testbed {
namespace {

/// The period of the drivers' statistics, in which the reported bytes count as busy time.
constexpr Duration kCrowdReportPeriod = 100ms;
/// The kernel acknowledges meanwhile. At 1 ms the crowds take 40% more CPU time.
constexpr Duration kCrowdWakeupInterval = 4ms;

NodeConfig create_phone_config(const CrowdSettings& settings) {
  return {.site_certificate = load_certificate(settings.site_certificate_path),
          .cache_bytes = settings.cache_bytes};
}

class Crowd final : EventSink {
 public:
  Crowd(EventLoop& loop, StreamSocket socket, TimePoint run_start, const CrowdSettings& settings)
      : stream_(loop, std::move(socket), kMaxRecordSize,
                {[this](ByteSpan element) { handle_record(read_record(element)); },
                 [&loop](bool /*is_malformed*/) { loop.get_io_context().stop(); }}),
        context_{loop},
        storage_(loop.get_scheduler()),
        environment_{loop.get_scheduler(), random_, storage_, observer_},
        node_(create_phone_config(settings), environment_, {}),
        report_time_(run_start),
        report_timer_(loop.get_scheduler(), [this] { send_report(); }) {
    for (const WorkloadSpec& spec : settings.workloads)
      start_page(phones_.try_emplace(spec.node, *this, spec, run_start).first->second);
    send_report();
  }

 private:
  struct Phone {
    Phone(Crowd& crowd, const WorkloadSpec& own_spec, TimePoint run_start)
        : spec(own_spec),
          link(crowd.context_, spec.node),
          recorder(spec.node, crowd.environment_.scheduler, run_start, crowd) {}

    const WorkloadSpec& spec;
    PhoneLink link;
    NodeRecorder recorder;
    std::optional<Workload> workload;  ///< Absent while the phone has no power.
  };

  void start_page(Phone& phone) {
    phone.workload.emplace(phone.spec, node_, std::vector<KernelPort*>(), phone.recorder,
                           digest_cache_,
                           std::bind_front(&PhoneLink::open_connection, &phone.link));
  }

  void record_event(Event event) override {
    write_record({RecordType::event, to_bytes(encode_event(event))}, stream_.prepare_output());
  }

  void handle_record(const Record& record) {
    const PhoneState state = read_phone_state(record.body);
    Phone& phone = phones_.at(state.phone);
    phone.link.set_pole(state.pole);
    if (!state.has_power) return phone.workload.reset();
    if (!phone.workload) start_page(phone);
  }

  void send_report() {
    const TimePoint now = EventLoop::read_clock();
    // Timers run between reads, so they stay punctual in a process whose reads fall behind.
    const Duration lateness =
        std::max(now - report_time_, std::exchange(context_.longest_read_delay, {}));
    write_crowd_report({lateness, std::exchange(context_.received_bytes, {})},
                       stream_.prepare_output());
    report_time_ = now + kCrowdReportPeriod;
    report_timer_.start_at(report_time_);
  }

  ElementStream stream_;
  CrowdContext context_;
  SystemRandom random_;
  MemoryStorage storage_;
  NodeObserver observer_;
  Environment environment_;
  /// It has no face. A page uses only its environment and its configuration.
  Node node_;
  PayloadDigestCache digest_cache_;
  std::map<NodeIndex, Phone> phones_;
  TimePoint report_time_;
  Timer report_timer_;
};

}  // namespace

void run_crowd(const std::filesystem::path& settings_path) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const CrowdSettings settings = decode_crowd_settings(read_text_file(settings_path));
  EventLoop loop;
  StreamSocket socket(loop.get_io_context(), {AF_UNIX, 0}, STDIN_FILENO);
  const TimePoint run_start = wait_for_run_start(socket);
  std::optional<Crowd> crowd;
  loop.call_node([&] { crowd.emplace(loop, std::move(socket), run_start, settings); });
  loop.run_until_stopped(kCrowdWakeupInterval);
}

}  // namespace ridgecast::testbed
